package planes

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"ration/internal/scan"
)

func TestARowThatCountsIsMarkedAmongOtherReads(t *testing.T) {
	marks, lanes := newPatientMarks(64, 1<<16, steady()), make([]uint32, fetchRows)
	marked := func() (count int) {
		for _, word := range marks.seen {
			count += bits.OnesCount64(word)
		}
		return count
	}
	for call := range uint32(3 * leastBatch) {
		for row := range lanes {
			lanes[row] = rand.Uint32N(1<<22) << 1
		}
		lanes[call%fetchRows] = call*1000<<1 | 1
		if marks.set(lanes, 0); marks.queue.length < dummyMarks || call == leastBatch-2 && marked() > 0 {
			t.Fatalf("after %d rows that count, %d are marked, and the batch has %d entries", call+1, marked(), marks.queue.length)
		}
	}
	if marks.queue.flush(); marked() != 3*leastBatch {
		t.Errorf("%d rows were marked", marked())
	}
}

// BenchmarkAQueuedMark reports what one row with a cold cache line adds to a batch that has only its dummies.
func BenchmarkAQueuedMark(b *testing.B) {
	const batches = 100 // in each timing
	for _, groups := range []int{64, scan.MostMarkedGroups} {
		b.Run(fmt.Sprint(groups, "groups"), func(b *testing.B) {
			marks, lanes := newPatientMarks(groups, 1<<20, steady()), make([]uint32, fetchRows)
			var added []time.Duration
			for b.Loop() {
				var took [2]time.Duration
				for counts := range uint32(2) {
					began := time.Now()
					for range batches {
						lanes[0] = uint32(rand.IntN(64*len(marks.seen)))<<1 | counts
						marks.set(lanes, 0)
						marks.queue.flush()
					}
					took[counts] = time.Since(began)
				}
				added = append(added, took[1]-took[0])
				b.ReportMetric(float64(took[0])/batches, "ns/batch")
			}
			slices.Sort(added)
			b.ReportMetric(float64(added[len(added)/2])/batches, "ns/row")
		})
	}
}
