package cohort_test

import (
	"bytes"
	"testing"

	. "ration/internal/cohort"
	"ration/internal/cohort/cohorttest"
)

// FuzzProgram checks that any bytes are refused, or are a program that gives the naive twin's result.
func FuzzProgram(f *testing.F) {
	m := cohorttest.NewMaker(5)
	for range 100 {
		data, _ := m.Program().MarshalBinary()
		f.Add(data)
		f.Add(data[:len(data)/2])
	}
	bucket := m.Bucket()
	for table, rows := range bucket {
		bucket[table] = rows[:min(len(rows), 20)]
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var p, again Program
		if p.UnmarshalBinary(data) != nil {
			return
		}
		checked, err := Check(m.Tables, &p)
		if err != nil || checked.OutputBytes() > 1<<20 {
			return
		}
		first, _ := p.MarshalBinary()
		err = again.UnmarshalBinary(first)
		if second, _ := again.MarshalBinary(); err != nil || !bytes.Equal(first, second) {
			t.Fatalf("the program changed on its way: %v", err)
		}
		agreesWithNaive(t, m.Tables, &p, checked, bucket)
	})
}
