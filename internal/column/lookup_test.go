package column

import (
	"slices"
	"testing"

	"ration/internal/schema"
)

func TestLongListsOnAWideColumn(t *testing.T) {
	s := tableOf(9000)
	list := In(0)
	for first, length := uint32(0), uint32(0); first < 9100; first, length = first+length+2, (length+1)%131 {
		list.Spans = append(list.Spans, Span{first, first + length})
	}
	scan := Scan{Where: list, Keys: []Key{{Groups: 9001}}, Measures: []Measure{{Kind: Count}}}
	if inputs := compile(s, &scan, fastest).computed; !slices.ContainsFunc(inputs, func(in input) bool { return in.kind == inputLookup }) {
		t.Fatal("the list is not looked up")
	}
	checkScan(t, s, scan, rowsOf(s, 9001, func(row, _ int) uint32 { return uint32(row) }))
}

func TestLongListsOnNarrowColumnsTakeEveryCode(t *testing.T) {
	for _, size := range []int64{61, 200, 1023} {
		s := tableOf(size)
		var spans []Span
		for code := uint32(0); code <= uint32(size); code += 2 + code%3/2 {
			spans = append(spans, Span{code, code})
		}
		every := rowsOf(s, tileRows+700, func(row, _ int) uint32 { return uint32(row) % uint32(size+1) })
		checkScan(t, s, Scan{Where: In(0, spans...), Keys: []Key{{Groups: int(size + 1)}}, Measures: []Measure{{Kind: Count}}}, every)
	}
}

func TestAProgramStaysWithinItsMemory(t *testing.T) {
	table, scan := &schema.Schema{Columns: []schema.Column{{Type: schema.Integer, Max: 10_000_000}}}, &Scan{}
	for list := range uint32(400) { // each would like a bitmap of 2 MiB
		where := In(0)
		for i := range uint32(leastLookupSpans) {
			where.Spans = append(where.Spans, Span{1000*i + list, 1000*i + list})
		}
		scan.Measures = append(scan.Measures, Measure{Where: where})
	}
	if err := scan.Weigh(table, MaxProgramBytes); err != nil || scan.ProgramBytes > 4*mostLookupBytes {
		t.Errorf("it takes %d bytes (%v)", scan.ProgramBytes, err)
	}
	if err := scan.Weigh(table, scan.ProgramBytes-1); err == nil {
		t.Error("a program passed its limit")
	}
}
