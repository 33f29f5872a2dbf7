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

func TestLongListsOfConceptsAreLookedUpInOneWindow(t *testing.T) {
	s := scantest.TableOf(schema.MaxConceptID + 1)
	s.Columns[0].Type = schema.Concept
	for _, shape := range []struct{ first, step uint32 }{{3, 15_013}, {2_000_000_000, 3}, {1<<26 - 9000, 7}, {schema.MaxConceptID - 3*4000, 3}} {
		list := scan.In(0, scan.Span{First: 0, Last: 1})
		for i := range uint32(4000) {
			list.Spans = append(list.Spans, scan.Span{First: shape.first + i*shape.step, Last: shape.first + i*shape.step + 1})
		}
		list.Spans = append(list.Spans, scan.Span{First: s.Columns[0].Null(), Last: s.Columns[0].Null()})
		spec := scan.Scan{Where: list, Measures: []scan.Measure{{Kind: scan.Count}}}
		if inputs := compile(s, &spec, fastest).computed; !slices.ContainsFunc(inputs, func(in input) bool { return in.kind == inputLookup }) {
			t.Fatal("the list is not looked up")
		}
		// The rows have members, their neighbours, and IDs with the same last bits in other windows.
		checkScan(t, s, spec, scantest.RowsOf(s, 9*len(list.Spans), func(row, _ int) uint32 {
			return min(list.Spans[row/9].First+uint32(row%3)^[]uint32{0, 1 << 26, 1 << 16}[row/3%3], s.Columns[0].Null())
		}))
	}
}

func TestScatteredConceptsAreToldFromThoseThatDifferInAnyBit(t *testing.T) {
	s := scantest.TableOf(schema.MaxConceptID + 1)
	s.Columns[0].Type = schema.Concept
	list, key := scan.In(0), scan.Key{Groups: 300}
	for i := range uint32(key.Groups) {
		id := i * i * 23_977
		list.Spans, key.Bands = append(list.Spans, scan.Span{First: id, Last: id}), append(key.Bands, scan.Band{First: id, Last: id, Group: i, Width: 1})
	}
	rows := scantest.RowsOf(s, 33*key.Groups, func(row, _ int) uint32 {
		return min(list.Spans[row/33].First^uint32(uint64(1)<<(row%33)), s.Columns[0].Null())
	})
	checkScan(t, s, scan.Scan{Where: list, Measures: []scan.Measure{{Kind: scan.Count}}}, rows)
	checkScan(t, s, scan.Scan{Keys: []scan.Key{key}, Measures: []scan.Measure{{Kind: scan.Count}}}, rows)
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
