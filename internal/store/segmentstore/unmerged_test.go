package segmentstore

import (
	"sync"
	"testing"
	"time"

	"ration/internal/bucket"
	"ration/internal/day"
)

// firstScanTime returns how long the first scan after a load takes, if each read of the disk takes some time.
// Those reads stand for the load's work, since computing takes no virtual time.
func (c *cluster) firstScanTime(days day.Range, kind bucket.Kind, readTime, afterTick time.Duration) time.Duration {
	n := c.node(1)
	c.settle()
	c.must(c.load(1, days, kind))
	pinned, finish := c.charge()
	defer finish()
	c.must(n.Await(n.ctx, pinned.Version))
	time.Sleep(longTick - time.Since(n.store.opened)%longTick + afterTick)
	for _, b := range bucketsOf(c.dataset()) { // as on a keeper that has yet to apply the load
		n.store.states.forget(bucketKey{1, b})
	}
	n.readNanoseconds.Store(int64(readTime))
	defer n.readNanoseconds.Store(0)
	began := time.Now()
	c.must(c.scan(1, pinned, newDays))
	return time.Since(began)
}

func TestTheFirstScanAfterALoadDoesNotShowHowLongItsWorkTook(t *testing.T) {
	simulate(t, 1, 1, func(c *cluster) {
		c.fill()
		for i, kind := range []bucket.Kind{bucket.Replace, bucket.Replace, bucket.Erase} {
			days := []day.Range{newDays, allDays, allDays}[i]
			if less, more := c.firstScanTime(days, kind, time.Millisecond, 1), c.firstScanTime(days, kind, 2*time.Millisecond, 1); less != more {
				c.t.Errorf("after a load of kind %v a scan took %s, and with more work %s", kind, less, more)
			}
		}
	})
}

func TestTheMomentOfAJobDoesNotChooseWhatIsSeenOfLongWork(t *testing.T) {
	simulate(t, 1, 1, func(c *cluster) {
		c.fill()
		n, ends := c.node(1), map[time.Duration]bool{}
		for range cap(n.store.states.longWork) { // so that no merge begins
			n.store.states.longWork <- struct{}{}
		}
		c.must(c.load(1, newDays, bucket.AppendRepeats))
		for afterTick := time.Millisecond; afterTick < shortTick; afterTick += shortTick / 5 {
			for _, b := range bucketsOf(c.dataset()) {
				n.store.states.forget(bucketKey{1, b})
			}
			time.Sleep(time.Minute - time.Since(n.store.opened)%shortTick + afterTick)
			n.readNanoseconds.Store(int64(75 * time.Millisecond)) // for each of five buckets
			began := time.Now()
			c.must(c.scan(1, c.view(), newDays))
			ends[afterTick+time.Since(began)] = true
			n.readNanoseconds.Store(0)
		}
		time.Sleep(time.Minute)
		began := time.Now()
		if c.must(c.scan(1, c.view(), newDays)); len(ends) > 1 || time.Since(began) > 0 {
			c.t.Errorf("the scans ended at %v, and one after an idle minute took %s", ends, time.Since(began))
		}
	})
}

func TestAJobThatACheckpointOvertakesDoesNotRepeatAnErasure(t *testing.T) {
	simulate(t, 1, 1, func(c *cluster) {
		c.fill()
		c.settle()
		c.must(c.load(1, allDays, bucket.Erase))
		pinned, finish := c.charge()
		defer finish()
		var jobs sync.WaitGroup
		for ; headOf(c.dataset()).isDerived(); time.Sleep(50 * time.Millisecond) {
			for _, b := range bucketsOf(c.dataset()) { // so that the last job before the checkpoint has to apply the erasure
				c.node(1).store.states.forget(bucketKey{1, b})
			}
			jobs.Go(func() { c.must(c.scan(1, pinned, allDays)) })
		}
		longWork := c.node(1).store.states.longWork
		for range cap(longWork) { // so that an erasure would now take a minute
			longWork <- struct{}{}
		}
		mend := time.AfterFunc(time.Minute, func() {
			for range cap(longWork) {
				<-longWork
			}
		})
		if jobs.Wait(); !mend.Stop() {
			c.t.Error("a job waited to apply an erasure that was merged already")
		}
	})
}

func TestOnlyTheFirstScanOfALoadWaits(t *testing.T) {
	simulate(t, 1, 1, func(c *cluster) {
		c.fill()
		for way := range waysToScan {
			c.must(c.scanIn(way, 1, c.view(), allDays)) // so that the old days are warm
			c.must(c.load(1, newDays, bucket.Replace))
			c.must(c.scanIn(way, 1, c.view(), newDays))
			began := time.Now()
			c.must(c.scanIn(way, 1, c.view(), allDays))
			if took := time.Since(began); took > 0 || !headOf(c.dataset()).isDerived() {
				c.t.Errorf("in way %d the second scan took %s, or came after the merge", way, took)
			}
			c.settle()
		}
	})
}

func TestScansOfManyShortRangesKeepFewSegmentsInTheHeap(t *testing.T) {
	simulate(t, 1, 1, func(c *cluster) {
		n, year := c.node(1), day.Range{Last: 363}
		c.must(c.load(1, year, bucket.Replace))
		pinned, finish := c.charge()
		defer finish()
		c.must(n.Await(n.ctx, pinned.Version))
		c.lagging.Store(1) // so that it hears of no checkpoint
		for _, days := range year.Runs() {
			c.must(c.scan(1, pinned, days))
		}
		at := headOf(pinned.DatasetByID(1))
		if shown := n.store.states.shown(n.store.states.line(1, firstBucket, at.base), at.version); len(shown.built) > mostBuiltSegments {
			c.t.Errorf("%d are kept", len(shown.built))
		}
	})
}

func TestKnownWorkOfOverATickShowsInWholeTicks(t *testing.T) {
	simulate(t, 1, 1, func(c *cluster) {
		c.fill()
		more := c.firstScanTime(newDays, bucket.Replace, 200*time.Millisecond, 1) - c.firstScanTime(newDays, bucket.Replace, time.Millisecond, 1)
		if more == 0 {
			c.t.Error("the bug has gone, so take it out of the README's known issues")
		} else if more%shortTick != 0 {
			c.t.Errorf("the scan took %s more", more)
		}
	})
	t.Skip("KNOWN BUG: a job that waits for a long load's work shows how many ticks that took")
}
