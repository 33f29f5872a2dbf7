package slab

import (
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/lab/bench"
	"ration/internal/lab/synth"
	"ration/internal/lanes/shape"
)

var benchmarkPatients = flag.Int("patients", 24000, "patients in the benchmark's bucket")

// decoded is a Source whose batches are in memory.
type decoded struct {
	Source
	tables [][]Batch
}

func (d decoded) Owners(table int, use func([]uint32)) error {
	for _, batch := range d.tables[table] {
		use(batch.Patients)
	}
	return nil
}

func (d decoded) Batches(table int, use func(Batch) error) error {
	return changed{batches: d.tables[table]}.Batches(table, use)
}

// BenchmarkHealth counts the rows of ten years, draws a shape and builds its slabs.
func BenchmarkHealth(b *testing.B) {
	dataset, days := synth.HealthSchema(), day.Range{First: someDay, Last: someDay + 3651}
	bucket, err := bench.HealthBucket(synth.HealthSpec{Days: days, Patients: *benchmarkPatients, Seed: 1, WithinLimits: true})
	if err != nil {
		b.Fatal(err)
	}
	l, ladder := NewLayout(dataset.Tables, days), shape.NewLadder(dataset)
	inMemory, rows := decoded{Segments(bucket), make([][]Batch, len(bucket))}, 0
	for table := range bucket {
		err := inMemory.Source.Batches(table, func(batch Batch) error {
			batch.Patients, batch.Values = slices.Clone(batch.Patients), slices.Clone(batch.Values)
			for i, values := range batch.Values {
				batch.Values[i] = slices.Clone(values)
			}
			inMemory.tables[table], rows = append(inMemory.tables[table], batch), rows+len(batch.Patients)
			return nil
		})
		if err != nil {
			b.Fatal(err)
		}
	}
	run := func(source Source) func(*testing.B) {
		return func(b *testing.B) {
			b.ReportAllocs()
			var tiers shape.Shape
			for b.Loop() {
				counts, err := Count(l, source)
				if err != nil {
					b.Fatal(err)
				}
				var census shape.Census
				for patient := range counts.Patients() {
					census[ladder.ClassOf(counts.Of(patient))]++
				}
				tiers = shape.Start([]byte("seed"), nil, 0, census).Shape(ladder, days)
				if _, err := Build(l, source, counts, tiers, [32]byte{}); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rows), "ns/row")
			b.ReportMetric(float64(tiers.Slots())/float64(rows), "slots/row")
		}
	}
	b.Run("decoded", run(inMemory))
	b.Run("segments", run(inMemory.Source))
}

// BenchmarkNights derives slabs after each further day of a thousand, in a shape that grows.
func BenchmarkNights(b *testing.B) {
	random, tables := rand.New(rand.NewPCG(0, 1)), oneTable(b)
	rates, had := make([]float64, *benchmarkPatients), make([]int, *benchmarkPatients)
	for patient := range rates {
		rates[patient] = min(.08, math.Exp(-5+1.1*random.NormFloat64()))
	}
	var earlier *Earlier
	moved, days := 0, 0
	load := func(newDays int) {
		b.StopTimer()
		added := make(cohort.Memory, 1)
		for range newDays {
			for patient, rate := range rates {
				if random.Float64() < rate && had[patient] < driftHeights[0] {
					added[0] = append(added[0], cohort.Row{Patient: uint32(patient), Day: someDay + day.Day(days), Codes: []uint32{1}})
					had[patient]++
				}
			}
			days++
		}
		l := NewLayout(tables, day.Range{First: someDay, Last: someDay + 2000})
		tiers, _ := roomyShape(had)
		source, slabs := withPatients{Memory(l, added), len(had)}, newSlabs(l, tiers)
		_, words := Words(l, tiers)
		builder := Builder{Layout: l, Shape: tiers, Sources: []Source{source}, Cores: 1, Do: unpaused, Words: make([]uint64, words), Earlier: earlier}
		builder.Place = func(_, slab int, fill Fill) error { return fill(slabs[slab].Planes) }
		counts, err := Count(l, source)
		if b.StartTimer(); err == nil {
			err = builder.Build(counts)
		}
		if err != nil {
			b.Fatal(err)
		}
		for lane := 0; earlier != nil && lane < min(len(earlier.Seats), len(builder.Seats)); lane++ {
			if earlier.Seats[lane] != builder.Seats[lane] {
				moved++
			}
		}
		earlier = &Earlier{Slabs: slabs, Seats: builder.Seats, KeptDays: []int{days}}
	}
	load(1000)
	b.ResetTimer()
	for range b.N {
		load(1)
	}
	b.ReportMetric(float64(moved)/float64(b.N), "moves/op")
}
