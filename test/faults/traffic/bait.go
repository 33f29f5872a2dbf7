package traffic

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"ration/client"
	"ration/test/faults/record"
)

// BaitShard returns the home of the jobs that Bait sends.
func (c *Crowd) BaitShard() int { return record.Shard(c.Days(c.bait).Last, c.shards) }

// Bait sends a stream of three-year jobs through a node, calls strike in the
// middle of it, and retries none of them. Nothing else uses their dataset, so its
// balance shows how long the holds outlive their attempts. Bait returns once none is left.
func (c *Crowd) Bait(ctx context.Context, node int, strike func()) {
	days, start := c.Days(c.bait), c.log.Now()
	var running sync.WaitGroup
	defer running.Wait()
	for range 20 {
		job := c.NewJob(rand.N(Analysts), record.Request{Dataset: c.bait.Name, Days: days, Cost: record.LeastCost})
		running.Go(func() { job.Put(node, 0) })
		time.Sleep(25 * time.Millisecond)
	}
	strike()
	c.log.Add(record.Event{Kind: record.Bait, Start: start, Dataset: c.bait.Name})

	// The reads overlap, so that one through a paused node does not lengthen what is measured.
	watching, stop := context.WithCancel(ctx)
	defer stop()
	for deadline := time.Now().Add(progressTimeout); Sleep(watching, 100*time.Millisecond) && time.Now().Before(deadline); {
		running.Go(func() {
			blocks, err := c.readBudget(record.Balance, c.bait.Name, Last(c.shards*record.RunDays, days))
			if err == nil && !anyHeld(blocks) {
				stop()
			}
		})
	}
}

func anyHeld(blocks []client.Block) bool {
	return slices.ContainsFunc(blocks, func(block client.Block) bool { return block.Held != 0 })
}
