package store

import (
	"encoding/binary"
	"testing"
)

func TestFilterHasEveryKeyAndFewOthers(t *testing.T) {
	const count = 1_000_000
	hash := func(i int) uint64 { return hashKey(binary.BigEndian.AppendUint64(nil, uint64(i))) }
	var f filter
	for i := range count {
		f.add(hash(i))
	}
	falsePositives := 0
	for i := range count {
		if !f.mayHave(hash(i)) {
			t.Fatalf("key %d is missing", i)
		}
		if f.mayHave(hash(count + i)) {
			falsePositives++
		}
	}
	if falsePositives > count/100 {
		t.Errorf("%d false positives in %d", falsePositives, count)
	}
}
