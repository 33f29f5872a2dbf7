package segmentstore

import (
	"testing"

	"ration/internal/cohort"
	"ration/internal/column"
)

func TestAScanReadsTheDiskBeforeItsFirstRowIfThereIsRoom(t *testing.T) {
	scan := &column.Scan{Days: allDays, Measures: []column.Measure{{Kind: column.Sum}}}
	program := &cohort.Program{Root: &cohort.Node{Days: allDays, Columns: []int{0}}, Columns: []cohort.Column{{Value: cohort.At(0), Size: 10}}, Scan: scan}
	for _, kind := range []struct{ isCohort, hasRoom bool }{{false, true}, {true, true}, {false, false}, {true, false}} {
		t.Run("", func(t *testing.T) {
			simulate(t, 1, 1, func(c *cluster) {
				c.fill()
				n, dataset := c.node(1), c.dataset()
				q := must(plainQuestion(dataset.Schema, 0, scan))
				if kind.isCohort {
					q = must(cohortQuestion(dataset.Schema, program))
				}
				at, always := headOf(dataset), func() bool { return true }
				l, w := (&gather{store: n.store, question: q}).newLocalScan(at.base), &worker{partial: q.result.NewPartial()}
				c.must(l.addBucket(n.ctx, dataset, at, firstBucket))

				opened := n.readBytes.Load()
				l.prepare(w, always)
				prepared := n.readBytes.Load()
				for piece := range l.pieces {
					l.do(w, piece, always)
				}
				w.finish()
				c.must(w.err)
				if early, late := prepared-opened, n.readBytes.Load()-prepared; (early > 0) != kind.hasRoom || (late > 0) == kind.hasRoom {
					c.t.Errorf("%+v: %d bytes were read before the first row, and %d after", kind, early, late)
				}
			}, func(c *cluster) {
				if !kind.hasRoom {
					c.memoryBytes = 0
				}
			})
		})
	}
}
