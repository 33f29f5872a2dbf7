package blockstore

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"ration/internal/admission"
	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/store/blockstore/blockstorepb"
)

func TestScansMakeFewCalls(t *testing.T) {
	c := newCluster(t, 12, 3)
	c.load(1, allDays)
	c.must(c.scan(12, c.dataset(), allDays)) // while copies are still spreading
	c.settle(0)
	for node, store := range c.stores {
		before := store.Status()
		c.must(c.scan(node, c.dataset(), day.Range{First: allDays.Last - 29, Last: allDays.Last}))
		if calls := store.Status().Calls - before.Calls; calls != 0 {
			t.Errorf("node %d made %d calls for the newest month", node, calls)
		}
		c.must(c.scan(node, c.dataset(), allDays))
		if after := store.Status(); after.Hedges == before.Hedges && after.Calls-before.Calls >= stripes {
			t.Errorf("node %d made %d calls for all days", node, after.Calls-before.Calls)
		}
	}
}

func TestScanReadsTheVersionItWasGiven(t *testing.T) {
	c := newCluster(t, 5, 3)
	c.load(1, allDays)
	old := c.dataset()
	c.load(2, day.Range{First: 10, Last: 50})
	for node := range c.stores {
		c.must(errors.Join(c.scan(node, old, allDays), c.scan(node, c.dataset(), allDays)))
	}
	if err := c.scan(1, old, day.Range{First: 290, Last: 300}); err == nil {
		t.Error("a day that is not loaded was scanned")
	}
}

func TestScanFailsOverUntilNoCopyIsLeft(t *testing.T) {
	c := newCluster(t, 6, 3)
	c.load(1, allDays)
	c.settle(0)
	holders := c.holders(c.awayFromNode1())
	for _, node := range holders[:2] {
		c.stores[node].transport.Serve(transport.Scan, func(context.Context, transport.NodeID, []byte) ([]byte, error) {
			c.Network.Isolate(node, true) // dies in the middle of the call
			return nil, errors.New("dead")
		})
	}
	c.must(c.scan(1, c.dataset(), allDays))
	c.Network.Isolate(holders[2], true)
	if err := c.scan(1, c.dataset(), allDays); !errors.Is(err, ErrUnavailable) {
		t.Errorf("got %v, want ErrUnavailable", err)
	}
}

func TestScanGivesUpStuckCalls(t *testing.T) {
	c := newCluster(t, 6, 3, func(c *cluster) { c.limits.stuck = 50 * time.Millisecond })
	c.load(1, allDays)
	c.settle(0) // after a slow write, node 1 may hold a substitute's copy
	d := c.awayFromNode1()
	var stuck, released atomic.Int32
	c.delayScans(func(ctx context.Context) {
		if stuck.Add(1) <= 2 {
			<-ctx.Done()
			released.Add(1)
		}
	}, func() time.Duration { return time.Hour })
	c.must(c.scan(1, c.dataset(), day.Range{First: d, Last: d}))
	c.eventually("the stuck calls are cancelled", func() bool { return released.Load() == 2 })
}

// Slow and failing calls overlap in every way, while copies move.
func TestEveryBlockIsCountedOnceUnderChurn(t *testing.T) {
	c := newCluster(t, 7, 3)
	c.load(1, allDays)
	for node, store := range c.stores {
		store.transport.Serve(transport.Scan, func(ctx context.Context, from transport.NodeID, payload []byte) ([]byte, error) {
			time.Sleep(time.Duration(rand.IntN(4)/3) * rand.N(60*time.Millisecond))
			if node == 3 && rand.IntN(2) == 0 {
				return nil, errors.New("failed")
			}
			return store.serveScan(ctx, from, payload)
		})
	}
	var scans sync.WaitGroup
	var done atomic.Bool
	for node := range c.stores {
		scans.Go(func() {
			for !done.Load() {
				first := allDays.First + rand.N[day.Day](100)
				if err := c.scan(node, c.dataset(), day.Range{First: first, Last: first + rand.N[day.Day](240)}); err != nil {
					t.Error(err)
				}
			}
		})
	}
	defer scans.Wait()
	defer done.Store(true)
	for _, state := range []catalog.NodeState{catalog.Draining, catalog.Active} {
		c.setState(state, 5, 6, 7)
		c.settle(0)
	}
}

// countScans makes every node count the blocks that it is asked for, and take this long over them.
func (c *cluster) countScans(delay time.Duration) map[transport.NodeID]*atomic.Int64 {
	counts := map[transport.NodeID]*atomic.Int64{}
	for node, store := range c.stores {
		count := new(atomic.Int64)
		counts[node] = count
		store.transport.Serve(transport.Scan, func(ctx context.Context, from transport.NodeID, payload []byte) ([]byte, error) {
			request := new(blockstorepb.ScanRequest)
			c.must(proto.Unmarshal(payload, request))
			count.Add(int64(len(decodeKeys(request.Keys))))
			time.Sleep(delay)
			return store.serveScan(ctx, from, payload)
		})
	}
	return counts
}

// A charge pays for the time of one scan, and an overload must not feed itself.
func TestASlowCallIsNotRepeated(t *testing.T) {
	c := newCluster(t, 6, 3)
	c.load(1, allDays)
	c.settle(0)
	counts, d, asked := c.countScans(200*time.Millisecond), c.awayFromNode1(), int64(0)
	c.must(c.scan(1, c.dataset(), day.Range{First: d, Last: d}))
	for _, count := range counts {
		asked += count.Load()
	}
	if asked != 1 {
		t.Errorf("one block was asked for %d times", asked)
	}
}

func TestSparedNodesScanOnlyWhatNobodyElseCan(t *testing.T) {
	c := newCluster(t, 4, 3, func(c *cluster) { c.spared = func(node transport.NodeID) bool { return node <= 2 } })
	c.load(1, allDays)
	c.settle(0)
	counts := c.countScans(0)
	c.must(c.scan(1, c.dataset(), allDays))
	if others := counts[3].Load() + counts[4].Load(); others != int64(allDays.Len()) {
		t.Errorf("the other nodes scanned %d of %d days", others, allDays.Len())
	}
	c.Network.Isolate(3, true)
	c.Network.Isolate(4, true)
	c.must(c.scan(1, c.dataset(), allDays))
}

func TestLargeRepliesAreSplit(t *testing.T) {
	c := newCluster(t, 3, 1)
	c.load(1, allDays)
	for _, store := range c.stores {
		store.transport.Serve(transport.Scan, func(ctx context.Context, from transport.NodeID, payload []byte) ([]byte, error) {
			request := new(blockstorepb.ScanRequest)
			if proto.Unmarshal(payload, request) == nil && len(decodeKeys(request.Keys)) > 10 {
				return proto.Marshal(&blockstorepb.ScanReply{Outcome: blockstorepb.ScanReply_TOO_LARGE})
			}
			return store.serveScan(ctx, from, payload)
		})
	}
	c.must(c.scan(1, c.dataset(), allDays))
}

func TestScansForOtherNodesCountAgainstTheirUser(t *testing.T) {
	const flooder, other = 7, 8
	c := newCluster(t, 3, 1)
	c.load(1, allDays)
	c.settle(0)
	serving, flooding := c.stores[2].admission.Serving, admission.For(t.Context(), flooder)
	share := serving.Count(flooding, serving.Usage().Capacity/2)
	scanAs := func(ctx context.Context) error {
		_, err := c.stores[1].Scan(ctx, c.dataset(), &column.Scan{Days: allDays, Measures: []column.Measure{{}}})
		return err
	}
	flooded := make(chan error)
	go func() { flooded <- scanAs(flooding) }()
	c.eventually("the flooder's scan waits on node 2", func() bool { return serving.Usage().Waiting > 0 })
	c.must(scanAs(admission.For(t.Context(), other)))
	share.Release()
	c.must(<-flooded)
}

func TestANodeThatScansForAnotherAddsTheJitter(t *testing.T) {
	c := newCluster(t, 5, 3)
	c.load(1, allDays)
	away := c.awayFromNode1()
	scan := sumByDay(day.Range{First: away, Last: away})
	scan.Jitter = 5 * time.Millisecond
	// Ten draws add up to 35 jitters, give or take 3.2. A busy machine only adds to that.
	start := time.Now()
	for range 10 {
		_, err := c.stores[1].Scan(t.Context(), c.dataset(), scan)
		c.must(err)
	}
	if took := time.Since(start); took < 10*scan.Jitter {
		t.Errorf("ten scans took %v", took)
	}
}

func TestFewLargeResultsAreFetchedAtOnce(t *testing.T) {
	c := newCluster(t, 8, 1)
	c.load(1, allDays)
	c.settle(0)
	var underWay atomic.Int32
	for _, store := range c.stores {
		store.transport.Serve(transport.Scan, func(ctx context.Context, from transport.NodeID, payload []byte) ([]byte, error) {
			if calls := underWay.Add(1); calls > leastCallsAtOnce {
				t.Errorf("%d results are on their way", calls)
			}
			defer underWay.Add(-1)
			time.Sleep(50 * time.Millisecond) // so that calls which can overlap do
			return store.serveScan(ctx, from, payload)
		})
	}
	large := &column.Scan{Days: allDays, Keys: []column.Key{{Column: column.DayColumn, Groups: 1 << 19}}, Measures: []column.Measure{{}}}
	_, err := c.stores[1].Scan(t.Context(), c.dataset(), large)
	c.must(err)
}
