package pipeline

import (
	"errors"
	"testing"
	"time"

	"ration/internal/catalog"
	"ration/internal/ledger/client"
)

func TestAJobPaysForALongJitterOnlyOnceEveryNodeGivesIt(t *testing.T) {
	f, request := newFixture(t, 1, immediate()), count()
	request.SQL, request.Rho = "SELECT COUNT(DISTINCT patient) FROM visits", "0.0025"
	for _, release := range []catalog.Release{catalog.Release030, catalog.Release040} {
		view := *f.catalog.View()
		view.Release = release
		p, err := f.nodes[0].prepareWith(t.Context(), &view, f.user, request)
		f.must(err)
		if long := p.Scan.Jitter > 64*time.Microsecond; long != (release == catalog.Release040) {
			t.Errorf("under release %d the job pays for a jitter of %v", release, p.Scan.Jitter)
		}
		finished, err := planCharged(&client.Draw{Request: *p.request(f.user, "job")}, p.dataset, unshared{})
		f.must(err)
		if got := finished.Scan.Jitter; got < p.Scan.Jitter || release == catalog.Release040 && got != p.Scan.Jitter {
			t.Errorf("under release %d another node gives it %v for %v", release, got, p.Scan.Jitter)
		}
	}
}

func TestNoNewJobGetsAnAnswerThatTheUpgradeWillMend(t *testing.T) {
	f, request := newFixture(t, 1, immediate()), count()
	request.SQL = "SELECT COUNT(*) FROM visits HAVING COUNT(*) > 5"
	for release, want := range map[catalog.Release]error{catalog.Release030: errUpgrading, catalog.Release040: nil} {
		view := *f.catalog.View()
		view.Release = release
		if _, err := f.nodes[0].prepareWith(t.Context(), &view, f.user, request); !errors.Is(err, want) {
			t.Errorf("under release %d: got %v", release, err)
		}
	}
}

// unshared plans without giving way.
type unshared struct{}

func (unshared) Pause() error { return nil }

func (unshared) Compute(_ time.Duration, work func()) error {
	work()
	return nil
}
