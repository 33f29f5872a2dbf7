package pipeline

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger/client"
	"ration/internal/privacy"
	"ration/internal/scan"
	"ration/internal/store/answerstore"
)

// failingAtFirst fails so many scans and writes of answers, and notes the jitter of every scan.
type failingAtFirst struct {
	*fixture
	mutex               sync.Mutex
	badScans, badWrites int
	jitters             []time.Duration
}

func newFailingAtFirst(t *testing.T, badScans, badWrites int) *failingAtFirst {
	f := &failingAtFirst{fixture: newFixture(t, 1, immediate()), badScans: badScans, badWrites: badWrites}
	for i, node := range f.nodes {
		config := node.Config
		config.Rows, config.Answers = f, f
		f.nodes[i] = New(config)
		t.Cleanup(f.nodes[i].Close)
	}
	return f
}

func (f *failingAtFirst) Scan(ctx context.Context, dataset *catalog.Dataset, table int, spec *scan.Scan) (*scan.Partial, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.jitters = append(f.jitters, spec.Jitter); len(f.jitters) <= f.badScans {
		return nil, errors.New("a reply was lost")
	}
	return f.fixture.Scan(ctx, dataset, table, spec)
}

func (f *failingAtFirst) PutThen(ctx context.Context, millis int64, hash [sha256.Size]byte, answer []byte, then func(answerstore.Stored, error)) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.badWrites--; f.badWrites >= 0 {
		go then(answerstore.Stored{}, errors.New("the disks are full"))
		return
	}
	f.fixture.PutThen(ctx, millis, hash, answer, then)
}

func TestAllComputationsOfAJobShareItsPriceOfTime(t *testing.T) {
	t.Parallel()
	f := newFailingAtFirst(t, 2, 0)
	_, _ = f.submit(0, "job", count())
	f.awaitStored("job")
	lost := 0.0 // in units of what the first loses
	for _, jitter := range f.jitters {
		ratio := float64(f.jitters[0]) / float64(jitter)
		lost += ratio * ratio
	}
	if len(f.jitters) < 3 || lost > 16.0/15 {
		t.Errorf("the scans had the jitters %s", f.jitters)
	}
}

func TestANodeScansOnceForAnAnswerThatItCannotStore(t *testing.T) {
	t.Parallel()
	f := newFailingAtFirst(t, 0, 6)
	f.await("an answer", func() bool {
		_, err := f.submit(0, "job", count())
		return err == nil
	})
	if f.awaitStored("job"); len(f.jitters) > len(f.nodes) {
		t.Errorf("there were %d scans", len(f.jitters))
	}
}

func TestAJobThatHasWaitedGetsTheFirstNumber(t *testing.T) {
	t.Parallel()
	f := newFailingAtFirst(t, 0, 0)
	f.answered(0, "prompt", count())
	f.reachable.Store(0)
	other := count()
	other.To--
	_, err := f.submit(0, "waiting", other)
	f.must(err)
	f.reachable.Store(1)
	if f.awaitStored("waiting"); f.jitters[1] != f.jitters[0] {
		t.Errorf("the scans had the jitters %s", f.jitters)
	}
}

func TestAPaidJobIsTriedThoughItsDaysLackSomeFile(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, immediate())
	f.answered(0, "job", count())
	stored, err := f.nodes[0].Ledger.Find(t.Context(), f.user, "job")
	f.must(err)
	plan, err := f.nodes[0].planner.replan(t.Context(), stored.Draw)
	f.must(err)
	stored.Draw.Seed = new(privacy.Seed) // which the ledger drops once the answer is stored
	f.reachable.Store(0)
	stored.Draw.Seed = new(privacy.Seed)
	if _, err := f.nodes[0].executor.scanParts(stored.Draw, f.catalog.View().Dataset("visits"), plan, nil, &turn{ctx: t.Context()}); err != nil {
		t.Error(err)
	}
}

// lackingAnotherTable has all files of the first table.
type lackingAnotherTable struct{ *fixture }

func (lackingAnotherTable) CanRead(_ *catalog.Dataset, _ day.Range, tables []int) bool {
	return slices.Equal(tables, []int{0})
}

func TestAnotherTablesLostFilePutsNoPauseBetweenAJobsTries(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, immediate())
	f.answered(0, "job", count())
	config := f.nodes[0].Config
	config.Rows = lackingAnotherTable{f}
	node := New(config)
	t.Cleanup(node.Close)
	stored, err := node.Ledger.Find(t.Context(), f.user, "job")
	f.must(err)
	plan, err := node.planner.replan(t.Context(), stored.Draw)
	f.must(err)
	stored.Draw.Seed = new(privacy.Seed) // which the ledger drops once the answer is stored
	f.reachable.Store(0)
	stored.Draw.Seed = new(privacy.Seed) // which the home has forgotten, now that the job is answered
	for range 5 {
		_, err := node.executor.scanParts(stored.Draw, f.catalog.View().Dataset("visits"), plan, nil, &turn{ctx: t.Context()})
		f.must(err)
	}
}

func TestALongOutageOfRowsUsesUpFewNumbers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for hasAllFiles, want := range map[bool]int{false: 7, true: 243} {
			shots, tries := new(longShots), 0
			for range 3600 {
				if time.Sleep(time.Second); shots.isDue(&client.Draw{}, hasAllFiles) {
					shots.noteFailure(&client.Draw{})
					tries++
				}
			}
			if tries != want {
				t.Errorf("there were %d tries in an hour, and not %d", tries, want)
			}
		}
	})
}

func TestKnownManyFaultsGiveAPaidJobADelayOfOverFiveMinutes(t *testing.T) {
	if numbered(&scan.Scan{Jitter: 4 * time.Second}, 1, 30).Jitter < 5*time.Minute {
		t.Fatal("the bug has gone, so take it out of the README's known issues")
	}
	t.Skip("KNOWN BUG: each scan of a charge gets a smaller share of its price of time")
}
