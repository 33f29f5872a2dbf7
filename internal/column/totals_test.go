package column

import (
	"slices"
	"testing"

	"ration/internal/day"
)

func TestTotalsGiveWhatTheRowsDo(t *testing.T) {
	served := 0
	for seed := range 10 * *seeds {
		m := newMaker(seed)
		days := make([]Rows, m.days)
		for i := range days {
			days[i] = m.rows(m.IntN(300))
		}
		for range 10 {
			scan := m.scan()
			program := must(Compile(m.schema, scan))
			totals, partial := program.Totals(), program.NewPartial()
			if totals == nil || totals.Words > 1<<16 {
				continue
			}
			served++
			adder := totals.NewAdder(partial)
			for first := 0; first < len(days); {
				stretch := day.Range{First: scan.Days.First + day.Day(first), Last: scan.Days.Last}
				for stretch.Len() > 1 && !totals.Suits(stretch) {
					stretch.Last--
				}
				adder.Add(stretch, buildTotal(totals, stretch.First, days[first:][:stretch.Len()]))
				first += stretch.Len()
			}
			adder.Flush()
			compareCells(t, seed, partial, naiveScan(m.schema, scan, days))
		}
	}
	if served < int(*seeds) {
		t.Errorf("only %d scans could use totals", served)
	}
}

func buildTotal(totals *Totals, first day.Day, days []Rows) []uint64 {
	words, always := slices.Repeat([]uint64{7}, totals.Words), func() bool { return true }
	builder := totals.NewBuilder(words, always)
	for i, rows := range days {
		builder.AddWhile(first+day.Day(i), mustBlock(totals.checked.schema, rows), always)
	}
	builder.Finish(always)
	return words
}

func TestOneLargeTotalAnswersAnyConstants(t *testing.T) {
	s, month := tableOf(111, 601, -6, 5_000_001), day.Range{First: 0, Last: 27}
	days := []Rows{randomRows(s, tileRows+100), randomRows(s, 0), randomRows(s, 700)}
	var total []uint64
	var name string
	for _, limit := range []uint32{0, 40, 110} {
		where := &Filter{Op: OpAnd, Children: []*Filter{In(0, Span{limit, 110}), In(1, Span{0, 5 * limit})}}
		scan := &Scan{Days: month, Where: where, Keys: []Key{{Column: 2, Groups: 6}}, Measures: append(moments(3)[1:], Measure{Kind: Count, Where: In(3, Span{0, 5_000_000})})}
		checked := must(Check(s, scan))
		totals, partial := checked.Totals(), checked.NewPartial()
		if total == nil {
			total, name = buildTotal(totals, 0, days), totals.Name
		}
		if totals.Name != name || totals.corners > 3*2*7 || totals.Suits(day.Range{}) || totals.Exposure() <= 1 {
			t.Fatalf("limit %d: name %q, %d corners, exposure %v", limit, totals.Name, totals.corners, totals.Exposure())
		}
		adder := totals.NewAdder(partial)
		adder.Add(month, total)
		adder.Flush()
		compareCells(t, uint64(limit), partial, naiveScan(s, scan, days))
	}
}
