package column

import (
	"slices"
	"testing"
)

func TestLongListsOnAWideColumn(t *testing.T) {
	s := tableOf(9000)
	list := In(0)
	for first, length := uint32(0), uint32(0); first < 9100; first, length = first+length+2, (length+1)%131 {
		list.Spans = append(list.Spans, Span{first, first + length})
	}
	scan := Scan{Where: list, Keys: []Key{{Groups: 9001}}, Measures: []Measure{{Kind: Count}}}
	if inputs := must(Compile(s, &scan)).machine.inputs; !slices.ContainsFunc(inputs, func(in input) bool { return in.kind == inputLookup }) {
		t.Fatal("the list is not looked up")
	}
	checkScan(t, s, scan, rowsOf(s, 9001, func(row, _ int) uint32 { return uint32(row) }))
}
