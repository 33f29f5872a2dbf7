package segmentstore

import (
	"slices"
	"testing"
	"time"

	"ration/internal/cohort"
	"ration/internal/scan"
)

var sumOfAllDays = &scan.Scan{Days: allDays, Measures: []scan.Measure{{Kind: scan.Sum}}}

// bytesRead scans a bucket, and returns what that reads from the disk before its first row and after each delay.
func (c *cluster) bytesRead(q *question, meanwhile func()) (early int64, late []int64) {
	n, dataset := c.node(1), c.dataset()
	at, always := headOf(dataset), func() bool { return true }
	l, w := (&gather{store: n.store, question: q}).newLocalScan(at.base), &worker{partial: q.result.NewPartial()}
	c.must(l.addBucket(n.ctx, dataset, at, firstBucket, n.store.scannables(n.ctx, dataset, at, []bucketID{firstBucket}, q.reads)[firstBucket]))

	opened := n.readBytes.Load()
	if !l.prepare(w, always) {
		if n.readBytes.Load() != opened {
			c.t.Error("the disk was read in the scan's turn")
		}
		if c.must(n.store.warm(n.ctx, l.pieces)); !l.prepare(w, always) {
			c.t.Fatal("the scan is not ready after its wait")
		}
	}
	prepared := n.readBytes.Load()
	meanwhile()
	counted := prepared
	note := func() {
		late, counted = append(late, n.readBytes.Load()-counted), n.readBytes.Load()
	}
	l.beginLegs(w, note)
	for piece := range l.pieces {
		l.do(w, piece, always)
	}
	w.finish()
	l.endLegs()
	c.must(w.err)
	if note(); late[0] > 0 || n.store.localFiles.lentBytes.Load() != 0 {
		c.t.Errorf("%d bytes were read with no delay, and %d are still lent", late[0], n.store.localFiles.lentBytes.Load())
	}
	return prepared - opened, late[1:]
}

// bothQuestions returns a plain scan and a program, which read the same column.
func (c *cluster) bothQuestions() []*question {
	program := &cohort.Program{Root: &cohort.Node{Days: allDays, Columns: []int{0}}, Columns: []cohort.Column{{Value: cohort.At(0), Size: 10}}, Scan: sumOfAllDays}
	return []*question{must(plainQuestion(c.dataset().Schema, 0, sumOfAllDays)), must(cohortQuestion(c.dataset().Schema, program))}
}

func TestAScanWithRoomReadsTheDiskOnlyBeforeItsFirstRow(t *testing.T) {
	simulate(t, 1, 1, func(c *cluster) {
		c.fill()
		emptyCache := func() {
			for _, held := range c.node(1).store.localFiles.list() {
				held.sections.list.Store(nil)
			}
		}
		for _, q := range c.bothQuestions() {
			if early, late := c.bytesRead(q, emptyCache); early == 0 || len(late) > 0 {
				c.t.Errorf("%d bytes were read before the first row, and %d after", early, late)
			}
		}
	})
}

func TestAScanWithNoRoomReadsTheDiskOnlyAfterADelay(t *testing.T) {
	simulate(t, 1, 1, func(c *cluster) {
		c.fill()
		for _, legs := range []int{1, 3} {
			for _, q := range c.bothQuestions() {
				if early, late := c.bytesRead(q, func() {}); early > 0 || len(late) != legs || slices.Min(late) == 0 {
					c.t.Errorf("%d bytes were read twice, and %d in what should be %d legs", early, late, legs)
				}
			}
			c.node(1).store.localFiles.mostLentBytes = 0 // so that each segment is a leg
		}
	}, func(c *cluster) { c.memoryBytes = 0 })
}

func TestLegsThatSpanBucketsCountEachPatientOnce(t *testing.T) {
	simulate(t, 1, 1, func(c *cluster) {
		c.fill()
		n, dataset, spec := c.node(1), c.dataset(), scanOf(allDays)
		spec.Jitter = time.Second
		q, at, always, delays := must(plainQuestion(dataset.Schema, 0, spec)), headOf(dataset), func() bool { return true }, 0
		l, w := (&gather{store: n.store, question: q}).newLocalScan(at.base), &worker{partial: q.result.NewPartial()}
		for b, rows := range n.store.scannables(n.ctx, dataset, at, bucketsOf(dataset), q.reads) {
			c.must(l.addBucket(n.ctx, dataset, at, b, rows))
		}
		l.prepare(w, always)
		l.beginLegs(w, func() { delays++ })
		for piece := range l.pieces {
			l.do(w, piece, always)
		}
		c.must(w.err)
		for measure, want := range c.model.totals(dataset, allDays) {
			if got := w.partial.Cells(measure)[0].Low; got != want || delays != 1 {
				c.t.Errorf("measure %d is %d after %d delays, want %d after one", measure, got, delays, want)
			}
		}
	}, func(c *cluster) { c.memoryBytes = 0 })
}

func TestManyLegsShareTheMemoryThatIsLent(t *testing.T) {
	simulate(t, 1, 1, func(c *cluster) {
		c.fill()
		s, q := c.node(1).store.localFiles, c.bothQuestions()[0]
		_, alone := c.bytesRead(q, func() {})
		s.legs.Store(s.mostLentBytes)
		if _, crowded := c.bytesRead(q, func() {}); len(crowded) <= len(alone) || s.legs.Load() != s.mostLentBytes || !s.isShortOfRoom() {
			c.t.Errorf("a scan read %d alone, and %d among others; the node is short of room: %t", alone, crowded, s.isShortOfRoom())
		}
	}, func(c *cluster) { c.memoryBytes = 0 })
}

func TestSectionsInUseMakeWayForSlabs(t *testing.T) {
	simulate(t, 1, 1, func(c *cluster) {
		c.fill()
		s, q := c.node(1).store.localFiles, c.bothQuestions()[0]
		kept := func() (sections int) {
			for _, file := range s.list() {
				sections += len(file.sections.all())
			}
			return sections
		}
		c.bytesRead(q, func() {})
		before := kept()
		_, release, err := s.memory.Take(int(s.memory.Limit()))
		c.must(err)
		defer release()
		if s.evict(); before == 0 || kept() > 0 {
			c.t.Errorf("of %d sections that a scan has just used, %d stay in memory that slabs have filled", before, kept())
		}
	})
}
