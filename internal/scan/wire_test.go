package scan_test

import (
	"reflect"
	"testing"
	"time"

	"ration/internal/scan"
	"ration/internal/scan/scantest"
)

func TestScansSurviveTheWire(t *testing.T) {
	for seed := range uint64(200) {
		sent := scantest.NewMaker(seed).Scan()
		sent.Jitter, sent.Gates = time.Duration(seed), int64(seed%3)
		data := must(sent.MarshalBinary())
		var got scan.Scan
		if err := got.UnmarshalBinary(data); err != nil || !reflect.DeepEqual(&got, sent) {
			t.Fatalf("seed %d: the scan changed: %v", seed, err)
		}
		if err := got.UnmarshalBinary(data[:len(data)-1]); err == nil {
			t.Fatalf("seed %d: a scan cut short was accepted", seed)
		}
	}
}

func TestSharedFiltersAreSentAndCheckedOnce(t *testing.T) {
	f := scan.In(0, scan.Span{First: 1, Last: 2})
	for range 90 {
		f = scantest.Or(scantest.Not(f), f)
	}
	var got scan.Scan
	if err := got.UnmarshalBinary(must((&scan.Scan{Where: f}).MarshalBinary())); err != nil {
		t.Fatal(err)
	}
	if _, err := scan.Check(scantest.TableOf(5), &got); err != nil {
		t.Fatal(err)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
