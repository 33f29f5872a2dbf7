package answerstore

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
)

const dayLength = 24 * time.Hour

// putAged stores an answer that was charged some time ago.
func (c *cluster) putAged(random *rand.Rand, age time.Duration, flags uint16) Key {
	key, answer := testAnswer(random, 100)
	key.Millis, key.Stripe = time.Now().Add(-age).UnixMilli(), flags|(1+c.stores[1].nextStripe())
	must(c.t, c.despiteFalseAlarms(1, func() error {
		_, _, err := c.stores[1].putUnder(c.t.Context(), key, answer)
		return err
	}))
	c.answers[key] = answer
	return key
}

func (c *cluster) isInAFile(node transport.NodeID, answer []byte) bool {
	files := &segments{fs: c.disks[node], dir: testDir}
	numbers, err := files.list()
	must(c.t, err)
	for _, number := range numbers {
		data, err := files.readAll(number)
		if err != nil || bytes.Contains(data, answer) { // after an error it was being deleted
			return true
		}
	}
	return false
}

func TestAPeriodDropsOldAnswersAndNobodyMissesThem(t *testing.T) {
	c, random := newCluster(t, 4, 3), rand.New(rand.NewPCG(1, 2))
	old := map[Key][]byte{}
	for range 8 { // too few to make a quarter of a file dead
		key := c.putAged(random, 11*dayLength, 0)
		old[key] = c.answers[key]
		c.putAged(random, 11*dayLength, lastingBit)
		for range 8 {
			c.putAged(random, 9*dayLength, 0)
		}
	}
	c.settle()
	backup := c.synced(2)
	must(t, c.Catalog(1).SetRetention(t.Context(), "admin", uint32(10*dayLength/time.Second)))
	for key := range old {
		delete(c.answers, key)
	}
	expectDropped := func() {
		t.Helper()
		c.settle()
		for node, store := range c.stores {
			for key, answer := range old {
				c.eventually("a dropped answer has left the disk", func() bool { return !c.isInAFile(node, answer) })
				if _, err := store.Get(t.Context(), key); !errors.Is(err, ErrDropped) {
					t.Fatalf("through node %d, got %v", node, err)
				}
			}
		}
		c.getAll(3)
	}
	expectDropped()

	// A disk from before the drop brings nothing back, also when its node must hand everything over.
	c.setState(catalog.Draining, 2)
	c.open(2, backup)
	expectDropped()

	must(t, c.Catalog(1).SetRetention(t.Context(), "admin", 0))
	expectDropped()
	never, _ := testAnswer(random, 100)
	never.Millis = time.Now().Add(-9 * dayLength).UnixMilli()
	err := c.despiteFalseAlarms(1, func() error {
		_, err := c.stores[1].Get(t.Context(), never)
		return err
	})
	if !errors.Is(err, ErrLost) {
		t.Errorf("an answer that is missing within its period gave %v", err)
	}
}

func TestANodeThatIsCutOffDropsNothingMore(t *testing.T) {
	view, now := &catalog.View{Retention: catalog.Retention{Period: 10 * dayLength}}, time.Now()
	key := recordKey{millis: now.Add(-11 * dayLength).UnixMilli()}
	for confirmed, want := range map[time.Time]bool{now: true, now.Add(-2 * dayLength): false, {}: false} {
		if got := (&round{expired: expiredBy(view, confirmed)}).isExpired(key); got != want {
			t.Errorf("with a catalog of %v, dropping is %v", confirmed, got)
		}
	}
}
