package segmentstore

import (
	"testing"

	"golang.org/x/sync/errgroup"

	"ration/internal/cohort"
	"ration/internal/column"
)

var sumOfAllDays = &column.Scan{Days: allDays, Measures: []column.Measure{{Kind: column.Sum}}}

// bytesRead scans a bucket, and returns what that reads from the disk before its first row and after.
func (c *cluster) bytesRead(q *question) (early, late int64) {
	n, dataset := c.node(1), c.dataset()
	at, always := headOf(dataset), func() bool { return true }
	l, w := (&gather{store: n.store, question: q}).newLocalScan(at.base), &worker{partial: q.result.NewPartial()}
	c.must(l.addBucket(n.ctx, dataset, at, firstBucket, n.store.scannables(n.ctx, dataset, at, []bucketID{firstBucket}, q.reads)[firstBucket]))

	opened, widenings := n.readBytes.Load(), int64(0)
	for range 2 {
		l.prepare(w, always, func(do func(func() bool) error) error {
			widenings++
			var cores errgroup.Group
			for range 3 {
				cores.Go(func() error { return do(always) })
			}
			return cores.Wait()
		})
	}
	prepared := n.readBytes.Load()
	if widenings != min(1, prepared-opened) {
		c.t.Errorf("other cores were woken %d times for %d bytes", widenings, prepared-opened)
	}
	for piece := range l.pieces {
		l.do(w, piece, always)
	}
	w.finish()
	c.must(w.err)
	return prepared - opened, n.readBytes.Load() - prepared
}

func TestAPlainScanReadsTheDiskOnlyBeforeItsFirstRow(t *testing.T) {
	simulate(t, 1, 1, func(c *cluster) {
		c.fill()
		if early, late := c.bytesRead(must(plainQuestion(c.dataset().Schema, 0, sumOfAllDays))); early == 0 || late > 0 {
			c.t.Errorf("%d bytes were read before the first row, and %d after", early, late)
		}
	})
}

func TestACohortScanReadsTheDiskOnlyBeforeItsFirstRow(t *testing.T) {
	program := &cohort.Program{Root: &cohort.Node{Days: allDays, Columns: []int{0}}, Columns: []cohort.Column{{Value: cohort.At(0), Size: 10}}, Scan: sumOfAllDays}
	simulate(t, 1, 1, func(c *cluster) {
		c.fill()
		if early, late := c.bytesRead(must(cohortQuestion(c.dataset().Schema, program))); early == 0 || late > 0 {
			c.t.Errorf("%d bytes were read before the first row, and %d after", early, late)
		}
	})
}

func TestKnownAScanWithNoRoomReadsTheDiskAmongItsRows(t *testing.T) {
	simulate(t, 1, 1, func(c *cluster) {
		c.fill()
		if early, late := c.bytesRead(must(plainQuestion(c.dataset().Schema, 0, sumOfAllDays))); late == 0 {
			c.t.Error("the bug has gone, so take it out of the README's known issues")
		} else if early > 0 {
			c.t.Errorf("%d bytes were read twice", early)
		}
	}, func(c *cluster) { c.memoryBytes = 0 })
	t.Skip("KNOWN BUG: a scan waits for the disk between its rows, and cannot pause meanwhile")
}
