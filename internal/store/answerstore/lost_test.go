package answerstore

import (
	"math/rand/v2"
	"os"
	"testing"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
)

// loseOnlyCopies gives a node answers that no other has, in a file that is then deleted.
func (c *cluster) loseOnlyCopies(node transport.NodeID, count int) {
	random, records := rand.New(rand.NewPCG(uint64(node), 2)), make([]record, count)
	for i := range records {
		key, answer := testAnswer(random, 50)
		records[i] = newRecord(key.recordKey(), answer)
	}
	must(c.t, c.stores[node].withShelf(func(s *shelf) error {
		must(c.t, s.write(records))
		must(c.t, c.disks[node].Remove(s.segments.path(1)))
		s.intact(keysOf(records)) // which notes the damage
		return nil
	}))
}

func (c *cluster) awaitNothingLeftToDo() {
	c.t.Helper()
	arranged := c.Catalog(1).View().Arranged
	for _, store := range c.stores {
		for range 2 { // so that a round has begun since the call
			last := store.report.Load()
			c.eventually("a round has ended", func() bool { return store.report.Load() != last })
		}
		c.eventually("a node has nothing to fetch or hand over", func() bool {
			status := store.Status()
			return status == Status{Version: max(status.Version, arranged)}
		})
	}
}

func TestNoNodeWaitsForAnAnswerWhoseOnlyCopyIsGone(t *testing.T) {
	c := newCluster(t, 4, 3)
	for _, node := range []transport.NodeID{2, 3} {
		c.isolate(node, true)
		c.loseOnlyCopies(node, 50)
		c.isolate(node, false)
	}
	c.awaitNothingLeftToDo()
	c.setState(catalog.Draining, 2)
	c.awaitNothingLeftToDo()
	c.eventually("the handover has ended", func() bool { return !c.stores[2].HandedOver().IsZero() })
}

func TestAnUnreadableAnswerIsMissingWhileAKeeperIsSilent(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.isolate(2, true)
	c.isolate(3, true)
	c.loseOnlyCopies(2, 5)
	c.isolate(2, false)
	c.eventually("the node misses them", func() bool { return c.stores[2].Status().Missing == 5 })
	c.isolate(3, false)
	c.awaitNothingLeftToDo()
}

func TestAFileThatIsGoneStartsAScrubAfterAnEarlierLoss(t *testing.T) {
	s := newRealShelf(t)
	first, lost := s.store(), s.store()
	must(t, os.Truncate(s.segments.path(1), int64(len(first))))
	s.intact(keysOf([]record{lost}))
	must(t, os.Remove(s.segments.path(1)))
	if s.intact(keysOf([]record{first})); s.damagedCount() != 2 || len(s.scrubDue) == 0 {
		t.Fatalf("%d records count as damaged, and %d scrubs are due", s.damagedCount(), len(s.scrubDue))
	}
	<-s.scrubDue
	if s.scrub(); len(s.scrubDue) > 0 {
		t.Error("damage that was known has started another scrub")
	}
}

func TestAFileThatIsGoneIsNoFaultOnceMostOfItIsFetchedAgain(t *testing.T) {
	s := newRealShelf(t)
	lost, fetched := s.store(), s.store()
	must(t, os.Rename(s.segments.path(1), s.dir+".away"))
	must(t, s.write([]record{fetched}))
	must(t, s.reclaim())
	must(t, os.Rename(s.dir+".away", s.segments.path(1)))
	s.want(lost, fetched)
}

func TestANodeEndsItsFetchingAfterLosingVeryManyOnlyCopies(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.limits.segmentBytes = standardLimits.segmentBytes
	c.open(1, c.disks[1])
	c.loseOnlyCopies(1, maxDamaged)
	c.awaitNothingLeftToDo()
}
