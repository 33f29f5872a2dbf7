package query

import (
	_ "embed"
	"strings"
	"testing"

	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/synth"
)

// shapesFile names queries on the synthetic visits. The first four are the
// standard mix's shapes. bench/peer-duckdb times the same ones.
//
//go:embed testdata/shapes.tsv
var shapesFile string

var shapes = func() (shapes []struct{ name, sql string }) {
	for line := range strings.Lines(shapesFile) {
		name, sql, _ := strings.Cut(strings.TrimSpace(line), "\t")
		shapes = append(shapes, struct{ name, sql string }{name, sql})
	}
	return shapes
}()

var (
	threeYears = day.Range{First: day.Date(2024, 1, 3), Last: day.Date(2027, 1, 1)}
	modestRho  = privacy.Ask{Rho: "0.001"}
)

func BenchmarkParseAndPrepare(b *testing.B) {
	visits := synth.Schema()
	for _, shape := range shapes {
		b.Run(shape.name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				must(prepare(shape.sql, visits, threeYears, modestRho))
			}
		})
	}
}

// BenchmarkRelease has a million rows behind each answer.
func BenchmarkRelease(b *testing.B) {
	visits := must(synth.New(synth.Spec{From: threeYears.First, Days: 1, Rows: 1000, Seed: 1}))
	data := newDataset(synth.Schema(), day.Range{First: threeYears.First, Last: threeYears.First}, visits.Day)
	for data.days.Last < threeYears.Last {
		data.days.Last, data.blocks = data.days.Last+1, append(data.blocks, data.blocks[0])
	}
	for _, shape := range shapes {
		b.Run(shape.name, func(b *testing.B) {
			plan := data.plan(b, shape.sql, modestRho)
			exact := data.scan(plan)
			b.ReportAllocs()
			for b.Loop() {
				plan.Release(exact)
			}
		})
	}
}

// BenchmarkWholeQuery plans, scans and releases each shape over 60 million rows, on one core.
func BenchmarkWholeQuery(b *testing.B) {
	visits := must(synth.New(synth.Spec{From: threeYears.First, Days: threeYears.Len(), Rows: 60_000_000, Seed: 1}))
	data := &dataset{table: synth.Schema(), days: threeYears}
	for today := threeYears.First; today <= threeYears.Last; today++ {
		data.blocks = append(data.blocks, must(column.Open(data.table, must(column.Build(data.table, visits.Day(today))))))
	}
	for _, shape := range shapes {
		b.Run(shape.name, func(b *testing.B) {
			for b.Loop() {
				plan := data.plan(b, shape.sql, modestRho)
				plan.Release(data.scan(plan))
			}
		})
	}
}
