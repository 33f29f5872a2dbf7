package column_test

import (
	"slices"
	"testing"
	"time"

	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/segment"
)

// buildTotal returns nil if the segments are of a later revision than the scan.
func buildTotal(totals *column.Totals, days day.Range, segments []*segment.Segment) []uint64 {
	words := slices.Repeat([]uint64{7}, totals.Words)
	pass := segment.Pass{Pass: totals.StartBuilding(days, words, always)}
	for _, s := range segments {
		if pass.Add(s) != nil {
			return nil
		}
	}
	if pass.Finish() != nil || totals.Accumulate(words, always) != nil {
		return nil
	}
	return words
}

func TestTotalsGiveWhatTheRowsDo(t *testing.T) {
	t.Parallel()
	served := uint64(0)
	for seed := range seeds() {
		h := newHistory(3*seed + 1)
	questions:
		for range 40 {
			table, scan, days := h.ask()
			checked := must(column.Check(table, scan))
			totals, partial := checked.Totals(1e9), checked.NewPartial()
			if totals == nil || totals.Words > 1<<16 {
				continue
			}
			adder := totals.NewAdder(partial)
			for left := scan.Days; left.Len() > 0; {
				stretch := left
				for stretch.Len() > 1 && !totals.Suits(stretch) {
					stretch.Last--
				}
				words := buildTotal(totals, stretch, h.segments)
				if words == nil {
					continue questions
				}
				adder.Add(stretch, words)
				left.First = stretch.Last + 1
			}
			adder.Flush()
			column.CompareCells(t, seed, partial, column.NaiveScan(table, scan, days))
			served++
		}
	}
	if served < seeds() {
		t.Errorf("only %d scans could use totals", served)
	}
}

func TestOneKindOfTotalServesAnyConstantsAndHidesItsRows(t *testing.T) {
	totalsOf := func(where string) *column.Totals {
		scan := plan("SELECT payer, AVG(cost) FROM visits WHERE "+where+" GROUP BY 1", threeYears)
		scan.Jitter = time.Millisecond
		table := *visits
		return must(column.Check(&table, scan)).Totals(50_000)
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
