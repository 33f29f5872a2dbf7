package blockstore

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"ration/internal/admission"
	"ration/internal/column"
	"ration/internal/day"
)

func TestCoresAreSharedAndReturnedWhateverIsCancelled(t *testing.T) {
	const rows, cores = 20_000, 4
	c := newCluster(t, 1, 1, func(c *cluster) { c.cores = cores })
	store, days := c.stores[1], day.Range{First: 0, Last: 99}
	block, blocks := testBlock(t, c.dataset().Schema.Tables[0], 1, rows), map[day.Day][]byte{}
	for d := range days.Last + 1 {
		blocks[d] = block
	}
	c.must(store.Put(t.Context(), c.dataset(), Draft{ID: 1}, blocks))
	c.commit(1, days)
	scan := &column.Scan{Days: days, Measures: []column.Measure{{Kind: column.Count}, {Kind: column.Distinct}}}
	for _, parallel := range []int{1, 2, 12} {
		var scans sync.WaitGroup
		for range parallel {
			scans.Go(func() {
				for _, timeout := range []time.Duration{time.Hour, rand.N(5 * time.Millisecond), 0} {
					ctx, cancel := context.WithTimeout(t.Context(), timeout)
					defer cancel()
					partial, err := store.Scan(ctx, c.dataset(), scan)
					if timeout < time.Hour && errors.Is(err, context.DeadlineExceeded) {
						continue
					}
					if err != nil || timeout == 0 || partial.Cells(0)[0].Low != 100*rows || partial.Cells(1)[0].Low != rows {
						t.Errorf("a scan with %v to run went wrong: %v", timeout, err)
					}
				}
			})
		}
		scans.Wait()
		c.eventually("all cores and memory are given back", func() bool {
			return store.admission.Cores.Usage() == admission.Usage{Capacity: cores} &&
				store.admission.Patients.Usage().Used == 0
		})
	}
}
