package answerstore

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"ration/internal/cluster/transport"
	"ration/internal/tally"
)

// A plainList is a List that counts how many keys it has given out.
type plainList struct {
	keys   []tally.Key
	listed int
}

func (c *cluster) list() *plainList {
	l := new(plainList)
	for key := range c.answers {
		l.keys = append(l.keys, tally.NewKey(key.Millis, key.SHA256[:], key.Stripe))
	}
	return l
}

func (l *plainList) Tallies(_ context.Context, within tally.Period) (map[tally.Period]tally.Tally, error) {
	tallies := map[tally.Period]tally.Tally{}
	for _, key := range l.keys {
		if p := tally.PeriodOf(within.Level-1, key.Millis()); tally.PeriodOf(within.Level, key.Millis()) == within {
			tallies[p] = tallies[p].Plus(key.Tally())
		}
	}
	return tallies, nil
}

func (l *plainList) Keys(_ context.Context, within tally.Period) (keys []tally.Key, _ error) {
	for _, key := range l.keys {
		if tally.PeriodOf(within.Level, key.Millis()) == within {
			keys = append(keys, key)
		}
	}
	l.listed += len(keys)
	return keys, nil
}

func (c *cluster) check(checker *Checker, list List, nodes ...transport.NodeID) (missing Missing) {
	must(c.t, c.despiteFalseAlarms(1, func() (err error) {
		missing, err = checker.Check(c.t.Context(), list, nodes, time.Time{})
		return err
	}))
	return missing
}

// missingFrom is the naive twin of Check.
func (c *cluster) missingFrom(nodes ...transport.NodeID) (missing Missing) {
	left := maps.Clone(c.answers)
	for _, node := range nodes {
		intact := c.intact(node)
		maps.DeleteFunc(left, func(key Key, _ []byte) bool { return intact[key] })
	}
	for key := range left {
		missing = missing.plus(Missing{1, key.Millis, key.Millis})
	}
	return missing
}

func TestACheckFindsExactlyWhatAnySetOfNodesLacks(t *testing.T) {
	c := newCluster(t, 5, 3)
	c.put(1, 3000)
	c.settle()
	for i, key := range slices.Collect(maps.Keys(c.answers))[:6] {
		if i%2 == 0 {
			delete(c.answers, key) // it is stored, and not listed
			continue
		}
		key.SHA256[1]++
		c.answers[key] = nil // it is listed, and on no node
	}
	checker, list := c.stores[1].NewChecker(), c.list()
	list.keys = append(list.keys, list.keys[:3]...) // two shards list these
	for _, set := range rand.Perm(1 << 5) {
		var nodes []transport.NodeID
		for _, bit := range rand.Perm(5) {
			if set>>bit&1 == 1 {
				nodes = append(nodes, transport.NodeID(bit+1))
			}
		}
		if got, want := c.check(checker, list, nodes...), c.missingFrom(nodes...); got != want {
			t.Fatalf("nodes %v lack %+v, and the check found %+v", nodes, want, got)
		}
	}
}

func TestACheckListsOnlyThePeriodsThatHaveChanged(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.put(1, 3000)
	checker, list := c.stores[1].NewChecker(), c.list()
	if missing := c.check(checker, list, 1); missing.Count+list.listed > 0 {
		t.Fatalf("with all well, %d keys were listed, and %+v are missing", list.listed, missing)
	}
	newest := slices.MaxFunc(list.keys, func(a, b tally.Key) int { return slices.Compare(a[:], b[:]) })
	newest[tally.KeyBytes-1]++
	list.keys = append(list.keys, newest)
	for _, most := range []int{fewKeys, 0} {
		list.listed = 0
		if missing := c.check(checker, list, 1); missing.Count != 1 || list.listed > most {
			t.Fatalf("with one lost, %d keys were listed, and %+v are missing", list.listed, missing)
		}
	}
}

func TestADamagedCopyDoesNotCount(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.put(1, 300)
	c.settle()
	must(t, c.stores[1].withShelf(func(s *shelf) error { return s.db.Flush(nil) }))
	c.stores[1].Close()
	rewrite(t, c.disks[1], testDir, ".answers", flipBits)
	c.open(1, c.disks[1])
	c.eventually("the node has read its answers", c.stores[1].Scrubbed)
	if got, want := c.check(c.stores[1].NewChecker(), c.list(), 1), c.missingFrom(1); got != want || want.Count == 0 {
		t.Fatalf("%+v are damaged, and the check found %+v", want, got)
	}
}
