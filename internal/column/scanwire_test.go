package column

import (
	"reflect"
	"testing"
	"time"
)

func TestScansSurviveTheWire(t *testing.T) {
	for seed := range uint64(200) {
		sent := newMaker(seed).scan()
		sent.Jitter = time.Duration(seed)
		data := must(sent.MarshalBinary())
		var got Scan
		if err := got.UnmarshalBinary(data); err != nil || !reflect.DeepEqual(&got, sent) {
			t.Fatalf("seed %d: the scan changed: %v", seed, err)
		}
		if err := got.UnmarshalBinary(data[:len(data)-1]); err == nil {
			t.Fatalf("seed %d: a scan cut short was accepted", seed)
		}
	}
}

func TestSharedFiltersAreSentAndCompiledOnce(t *testing.T) {
	f := In(0, Span{1, 2})
	for range 90 {
		f = Or(Not(f), f)
	}
	var got Scan
	if err := got.UnmarshalBinary(must((&Scan{Where: f}).MarshalBinary())); err != nil {
		t.Fatal(err)
	}
	if err := got.Weigh(tableOf(5), MaxProgramBytes); err != nil {
		t.Fatal(err)
	}
}

// FuzzScan checks that whatever is read and compiled also runs, and agrees with the naive evaluator.
func FuzzScan(f *testing.F) {
	m := newMaker(3)
	m.schema, m.days = tableOf(-40, 7, 601, 5_000_001), 1
	rows := m.rows(600)
	stored := store(m.schema, rows)
	for range 20 {
		m.filters = nil
		f.Add(must(m.scan().MarshalBinary()))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var scan Scan
		if scan.UnmarshalBinary(data) != nil {
			return
		}
		if scan.Weigh(m.schema, MaxProgramBytes) == nil {
			compareCells(t, 0, scanOnAnotherNode(m.schema, &scan, stored, fastest), naiveScan(m.schema, &scan, []Rows{rows}))
		}
	})
}
