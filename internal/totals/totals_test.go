package totals

import (
	"flag"
	"slices"
	"testing"
	"time"

	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/privacy"
	"ration/internal/query"
	"ration/internal/scan"
	"ration/internal/scan/scantest"
	"ration/internal/schema"
	"ration/internal/segment"
	"ration/internal/segment/segmenttest"
)

var seeds = flag.Uint64("seeds", 40, "random histories to try against the naive evaluator")

func always() bool { return true }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// buildTotal returns nil if the segments are of a later revision than the scan.
func buildTotal(plan *Plan, days day.Range, segments []*segment.Segment) []uint64 {
	words := slices.Repeat([]uint64{7}, plan.Words)
	pass := segment.Pass{Pass: plan.StartBuilding(days, words, always)}
	for _, s := range segments {
		if pass.Add(s) != nil {
			return nil
		}
	}
	if pass.Finish() != nil || plan.Accumulate(words, always) != nil {
		return nil
	}
	return words
}

func TestTotalsGiveWhatTheRowsDo(t *testing.T) {
	t.Parallel()
	served := uint64(0)
	for seed := range *seeds {
		h := segmenttest.NewHistory(3*seed + 1)
	questions:
		for range 40 {
			table, spec, days := h.Ask()
			checked := must(scan.Check(table, spec))
			plan, partial := For(checked, 1e9), checked.NewPartial()
			if plan == nil || plan.Words > 1<<16 {
				continue
			}
			adder := plan.NewAdder(partial)
			for left := spec.Days; left.Len() > 0; {
				stretch := left
				for stretch.Len() > 1 && !plan.Suits(stretch) {
					stretch.Last--
				}
				words := buildTotal(plan, stretch, h.Segments)
				if words == nil {
					continue questions
				}
				adder.Add(stretch, words)
				left.First = stretch.Last + 1
			}
			adder.Flush()
			scantest.CompareCells(t, seed, partial, scantest.NaiveScan(table, spec, days))
			served++
		}
	}
	if served < *seeds {
		t.Errorf("only %d scans could use totals", served)
	}
}

func TestOneKindOfTotalServesAnyConstantsAndHidesItsRows(t *testing.T) {
	visits, threeYears := synth.Schema(), day.Range{Last: 1094}
	totalsOf := func(where string) *Plan {
		statement := must(query.Parse("SELECT payer, AVG(cost) FROM visits WHERE " + where + " GROUP BY 1"))
		spec := must(query.Prepare(statement, schema.Of(visits), threeYears, privacy.Ask{Rho: "0.001"})).Scan
		spec.Jitter = time.Millisecond
		return For(must(scan.Check(visits, spec)), 50_000)
	}
	first, second := totalsOf("age >= 41 AND wait_minutes < 91"), totalsOf("wait_minutes > 7 OR age IN (3, 5)")
	if first.Name != second.Name || first.Name == totalsOf("age >= 41").Name {
		t.Error("a total's name doesn't follow from its columns alone")
	}
	if first.BuildJitter() < 5*time.Millisecond {
		t.Errorf("a total that no cache holds is built with a jitter of %v", first.BuildJitter())
	}
	if totalsOf("cost > 5") != nil || first.Suits(day.Range{First: threeYears.First - 1, Last: threeYears.First + 110}) {
		t.Error("a total was offered for five million codes, or for a day that the scan lacks")
	}
}
