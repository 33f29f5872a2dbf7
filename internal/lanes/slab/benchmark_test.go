package slab

import (
	"flag"
	"slices"
	"testing"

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
