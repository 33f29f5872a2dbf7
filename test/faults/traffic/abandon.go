package traffic

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"ration/client"
	"ration/test/faults/record"
)

// AbandonedDays are loaded into no datasets but those of NewAbandoned.
var AbandonedDays = client.Range{First: client.Date(2020, 1, 1), Last: client.Date(2020, 2, 9)}

// NewAbandoned loads a dataset that only Abandon sends jobs to, and that only Settle reads them from.
func (s *Session) NewAbandoned(ctx context.Context) (*Dataset, error) {
	return s.create(ctx, &Dataset{days: AbandonedDays, abandoned: true}, LargestCap, "immediate")
}

// Abandon sends a dense stream of jobs through a node, and calls strike while some are
// between their charges and their answers. Half of the clients hang up, and none returns.
func (s *Session) Abandon(d *Dataset, node int, strike func()) {
	const jobs, interval, longestStay = 60, 4 * time.Millisecond, 100 * time.Millisecond
	var running sync.WaitGroup
	defer running.Wait()
	for range jobs {
		days := Last(1+rand.N(AbandonedDays.Len()), AbandonedDays)
		request := record.Request{Dataset: d.Name, Days: days, Cost: record.LeastCost, Reuse: chance(30)}
		job := s.NewJob(rand.N(Analysts), request)
		stay := replyTimeout
		if chance(50) {
			stay = rand.N(longestStay)
		}
		running.Go(func() { job.ask(http.MethodPut, node, &job.request, 0, stay) })
		time.Sleep(interval)
	}
	strike()
}
