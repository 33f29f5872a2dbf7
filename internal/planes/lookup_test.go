package planes

import (
	"slices"
	"testing"

	"ration/internal/scan"
	"ration/internal/scan/scantest"
	"ration/internal/schema"
)

func TestLongListsOnAWideColumn(t *testing.T) {
	s := scantest.TableOf(9000)
	list := scan.In(0)
	for first, length := uint32(0), uint32(0); first < 9100; first, length = first+length+2, (length+1)%131 {
		list.Spans = append(list.Spans, scan.Span{First: first, Last: first + length})
	}
	spec := scan.Scan{Where: list, Keys: []scan.Key{{Groups: 9001}}, Measures: []scan.Measure{{Kind: scan.Count}}}
	if inputs := compile(s, &spec, fastest).computed; !slices.ContainsFunc(inputs, func(in input) bool { return in.kind == inputLookup }) {
		t.Fatal("the list is not looked up")
	}
	checkScan(t, s, spec, scantest.RowsOf(s, 9001, func(row, _ int) uint32 { return uint32(row) }))
}

func TestLongListsOnNarrowColumnsTakeEveryCode(t *testing.T) {
	for _, size := range []int64{61, 200, 1023} {
		s := scantest.TableOf(size)
		var spans []scan.Span
		for code := uint32(0); code <= uint32(size); code += 2 + code%3/2 {
			spans = append(spans, scan.Span{First: code, Last: code})
		}
		every := scantest.RowsOf(s, tileRows+700, func(row, _ int) uint32 { return uint32(row) % uint32(size+1) })
		checkScan(t, s, scan.Scan{Where: scan.In(0, spans...), Keys: []scan.Key{{Groups: int(size + 1)}}, Measures: []scan.Measure{{Kind: scan.Count}}}, every)
	}
}

func TestAProgramStaysWithinItsMemory(t *testing.T) {
	table, spec := &schema.Schema{Columns: []schema.Column{{Type: schema.Integer, Max: 10_000_000}}}, &scan.Scan{}
	for list := range uint32(400) { // each would like a bitmap of 2 MiB
		where := scan.In(0)
		for i := range uint32(scan.LeastLookupSpans) {
			where.Spans = append(where.Spans, scan.Span{First: 1000*i + list, Last: 1000*i + list})
		}
		spec.Measures = append(spec.Measures, scan.Measure{Where: where})
	}
	if err := Weigh(table, spec, scan.MaxProgramBytes); err != nil || spec.ProgramBytes > 4*mostLookupBytes {
		t.Errorf("it takes %d bytes (%v)", spec.ProgramBytes, err)
	}
	if err := Weigh(table, spec, spec.ProgramBytes-1); err == nil {
		t.Error("a program passed its limit")
	}
}
