package pipeline

import (
	"testing"
	"time"

	"ration/internal/ledger/client"
)

func TestAnyNodeGivesAJobTheJitterThatItPaidFor(t *testing.T) {
	f, request := newFixture(t, 1, immediate()), count()
	request.SQL, request.Rho = "SELECT COUNT(DISTINCT patient) FROM visits", "0.0025"
	p, err := f.nodes[0].planner.prepareWith(t.Context(), f.catalog.View(), f.user, request)
	f.must(err)
	finished, err := planCharged(&client.Draw{Request: *p.request(f.user, "job")}, p.dataset, unshared{})
	f.must(err)
	if p.Scan.Jitter == 0 || finished.Scan.Jitter != p.Scan.Jitter {
		t.Errorf("it paid for %v, and another node gives it %v", p.Scan.Jitter, finished.Scan.Jitter)
	}
}

// unshared plans without giving way.
type unshared struct{}

func (unshared) User() uint32 { return 0 }

func (unshared) Pause() error { return nil }

func (unshared) Compute(_ time.Duration, work func()) error {
	work()
	return nil
}
