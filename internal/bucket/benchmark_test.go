package bucket

import (
	"flag"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"ration/internal/day"
	"ration/internal/schema"
)

var benchmarkRuns = flag.Int("runs", 13, "runs of 28 days in the benchmark's bucket; 130 are ten years")

var benchmarkShapes = flag.Bool("shapes", true, "whether the benchmark's bucket counts its patients by class")

// An exchange invents one bucket of a large exchange. Its patients' rates of visits are log-normal.
type exchange struct {
	population
	table   *schema.Schema
	random  *rand.Rand
	weights []float64 // cumulative
}

type population struct {
	patients, dayRows int
	unit              schema.Unit
}

const exchangeSources = 200

func newExchange(p population) *exchange {
	x := &exchange{population: p, random: rand.New(rand.NewPCG(1, 1)), table: &schema.Schema{Unit: p.unit, ReservesShapes: *benchmarkShapes}}
	for _, size := range []int64{74_000, 500, 110, 2, 8, 5_000_000} {
		x.table.Columns = append(x.table.Columns, schema.Column{Type: schema.Integer, Max: size - 1})
	}
	sum := 0.0
	for range x.patients {
		sum += math.Exp(1.1 * x.random.NormFloat64())
		x.weights = append(x.weights, sum)
	}
	return x
}

func (x *exchange) rows(days day.Range, dayRows int) (all []DayRows) {
	for of := days.First; of <= days.Last; of++ {
		one := DayRows{Day: of}
		for len(one.Patients) < dayRows {
			patient, _ := slices.BinarySearch(x.weights, x.random.Float64()*x.weights[x.patients-1])
			one.Patients = append(one.Patients, slices.Repeat([]uint64{hashOf(patient)}, 1+x.random.IntN(min(5, x.unit.RowsPerDay)))...)
		}
		for _, declared := range x.table.Columns {
			codes := make([]uint32, len(one.Patients))
			for i := range codes {
				codes[i] = x.random.Uint32N(declared.Size())
			}
			one.Codes = append(one.Codes, codes)
		}
		all = append(all, one)
	}
	return all
}

// inventedFiles makes each parcel of the first load when it is read, and keeps only the newest segments.
// So the memory that the benchmark reports is the bucket's own.
type inventedFiles struct {
	*memoryFiles
	*exchange
	segments    []Name
	inventing   time.Duration
	mostHeapMiB float64
}

func (f *inventedFiles) Read(name Name) ([]byte, error) {
	if name != (Name{name[0]}) {
		return f.memoryFiles.Read(name)
	}
	defer func(start time.Time) { f.inventing += time.Since(start) }(time.Now())
	f.mostHeapMiB = max(f.mostHeapMiB, heapMiB())
	days := day.Run(name[0]).Days()
	return EncodeParcel(f.table, ParcelHeader{Hashes: allHashes, Days: days}, f.rows(days, f.dayRows))
}

func (f *inventedFiles) Write(data []byte) (Name, error) {
	name, err := f.memoryFiles.Write(data)
	if isSegment := len(data) > 8<<20; isSegment {
		if f.segments = append(f.segments, name); len(f.segments) > 2 {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			delete(f.files, f.segments[len(f.segments)-3])
		}
	}
	return name, err
}

func heapMiB() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc >> 20)
}

// BenchmarkFirstLoadAndNight loads all runs at once, restarts, and then lets each source append to the last three days.
func BenchmarkFirstLoadAndNight(b *testing.B) {
	b.Run("labs", func(b *testing.B) {
		benchmarkLoads(b, population{500_000, 34_000, schema.Unit{RowsPerDay: 16, DaysPerYear: 100, Burst: 8}})
	})
	b.Run("visits", func(b *testing.B) {
		benchmarkLoads(b, population{2_000_000, 11_000, schema.Unit{RowsPerDay: 1, DaysPerYear: 24, Burst: 3}})
	})
}

func benchmarkLoads(b *testing.B, p population) {
	for b.Loop() {
		files := &inventedFiles{memoryFiles: newFiles(), exchange: newExchange(p)}
		load := Load{Table: files.table, Kind: ReplaceAll, Days: day.Range{Last: day.Day(*benchmarkRuns*day.RunDays - 1)}}
		for run, days := range load.Days.Runs() {
			load.Parcels = append(load.Parcels, Parcel{Name{byte(run)}, days})
		}
		start := time.Now()
		state := restarted(must(Empty(allHashes).Apply(load, files)), files)
		b.ReportMetric(float64(load.Days.Len()*p.dayRows)/(time.Since(start)-files.inventing).Seconds(), "rows/s")
		b.ReportMetric(files.mostHeapMiB, "first-MiB")
		b.ReportMetric(float64(state.Numbers())/float64(state.Patients()), "numbers/patient")

		night := make([]Load, exchangeSources)
		for i := range night {
			rows := files.rows(day.Range{First: load.Days.Last - 2, Last: load.Days.Last}, p.dayRows/exchangeSources)
			night[i] = loadOf(files.table, Append, files.memoryFiles, rows...)
			night[i].Source = uint32(i + 1)
		}
		before := heapMiB()
		states := []*State{state}
		files.writtenBytes, start = 0, time.Now()
		for i, load := range night {
			next, _ := try(b, states[i], load, files)
			states = append(states, next)
		}
		manifestOf(states[exchangeSources], files)
		b.ReportMetric(time.Since(start).Seconds(), "night-s")
		b.ReportMetric(float64(files.writtenBytes>>20), "night-written-MiB")
		b.ReportMetric(heapMiB()-before, "night-MiB")
		runtime.KeepAlive(states)
		runtime.KeepAlive(files)
	}
}

// BenchmarkHistoryInParts gives one bucket the pasts of 60 hospitals, twice over, as two tables would.
func BenchmarkHistoryInParts(b *testing.B) {
	const parts, patients = 60, 2500
	for b.Loop() {
		x, files := newExchange(population{patients, 0, schema.Unit{RowsPerDay: 2, DaysPerYear: 100, Burst: 14}}), newFiles()
		state, days, applying := Empty(allHashes), day.Range{Last: day.Day(*benchmarkRuns*day.RunDays - 1)}, time.Duration(0)
		for part := range 2 * parts {
			rows, table := x.rows(days, 50), *x.table
			for _, one := range rows {
				for i := range one.Patients {
					one.Patients[i] += hashOf(patients * (part % parts))
				}
			}
			table.Position = part / parts
			load := loadOf(&table, Replace, files, rows...)
			load.Source, load.StatedPatients = uint32(1+part%parts), parts*patients
			start := time.Now()
			state = must(state.Apply(load, files))
			applying += time.Since(start)
		}
		b.ReportMetric(applying.Seconds()*1000/(2*parts), "ms/part")
	}
}

// BenchmarkFirstScanAfterALoad times the work that such a scan can wait for, if the load is empty and if it has one new patient.
func BenchmarkFirstScanAfterALoad(b *testing.B) {
	x, files := newExchange(population{2_000_000, 11_000, schema.Unit{RowsPerDay: 1, DaysPerYear: 24, Burst: 3}}), newFiles()
	days := day.Run(1).Days()
	state := must(must(Empty(allHashes).Apply(loadOf(x.table, ReplaceAll, files, x.rows(day.Range{Last: days.Last}, x.dayRows)...), files)).Merge(files))
	last := day.Range{First: days.Last, Last: days.Last}
	rows := x.rows(last, 1)
	rows[0].Patients[0] = hashOf(x.patients)
	loads := map[string]Load{"empty": loadOf(x.table, Append, files, x.rows(last, 0)...), "patient": loadOf(x.table, Append, files, rows...)}
	times := map[string][]time.Duration{}
	for b.Loop() {
		for name, load := range loads {
			start := time.Now()
			after := must(state.Apply(load, files))
			applying := time.Since(start)
			must(must(after.Segments(0, last))[0].Build(files))
			times[name+"-build"] = append(times[name+"-build"], time.Since(start)-applying)
			times[name+"-apply"] = append(times[name+"-apply"], applying)
		}
	}
	for name, list := range times {
		slices.Sort(list)
		b.ReportMetric(list[len(list)/2].Seconds()*1000, name+"-ms")
	}
}
