package pipeline

import (
	"encoding/json"
	"testing"
	"time"

	"ration/internal/ledger/client"
)

func TestAnyNodeGivesAJobTheJitterThatItPaidFor(t *testing.T) {
	f, request, seen := newFixture(t, 1, immediate()), count(), map[time.Duration]bool{0: true}
	for _, rho := range []json.Number{"0.0025", "0.000001"} { // which buy different jitters, so that no default passes
		request.SQL, request.Rho = "SELECT COUNT(DISTINCT patient) FROM visits", rho
		p, err := f.nodes[0].planner.prepareWith(t.Context(), f.catalog.View(), f.user, request)
		f.must(err)
		finished, err := planCharged(&client.Draw{Request: *p.request(f.user, "job")}, p.dataset, unshared{})
		f.must(err)
		if seen[p.Scan.Jitter] || finished.Scan.Jitter != p.Scan.Jitter {
			t.Errorf("at %s it paid for %v, and another node gives it %v", rho, p.Scan.Jitter, finished.Scan.Jitter)
		}
		seen[p.Scan.Jitter] = true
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
