package pipeline

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"ration/internal/catalog"
	"ration/internal/store/answerstore"
)

// lostAtFirst has no copy of any answer until it has been asked once.
type lostAtFirst struct {
	*fixture
	asked atomic.Bool
}

func (a *lostAtFirst) Get(ctx context.Context, key answerstore.Key) ([]byte, error) {
	if !a.asked.Swap(true) {
		return nil, answerstore.ErrLost
	}
	return a.fixture.Get(ctx, key)
}

func TestARetryWaitsForAnAnswerThatARestoreComputesAgain(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, immediate())
	f.answered(0, "job", count())
	f.awaitStored("job")
	f.must(f.catalog.AttachVault(t.Context(), "admin", catalog.Attachment("file:///vault", "id", catalog.Allowance{})))
	config, answers := f.nodes[1].Config, &lostAtFirst{fixture: f}
	config.Answers = answers
	f.nodes[1] = New(config)
	t.Cleanup(f.nodes[1].Close)
	if f.answered(1, "job", count()); !answers.asked.Load() {
		t.Error("the answer was not read from the store")
	}
}

// attachVault lets answers leave before they are stored.
func (f *fixture) attachVault() {
	f.must(f.catalog.AttachVault(f.t.Context(), "admin", catalog.Attachment("file:///vault", "id", catalog.Allowance{})))
	f.must(f.catalog.EndBackfill(f.t.Context(), f.catalog.View().Vault.BackfillStarted))
}

func TestWithNoVaultAnAnswerLeavesOnlyOnceItsHomeKnowsWhereItIs(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, immediate())
	f.storing.Lock()
	time.AfterFunc(200*time.Millisecond, f.storing.Unlock)
	f.answered(0, "job", count())
	stored, err := f.nodes[1].Ledger.Find(t.Context(), f.user, "job")
	if f.must(err); stored.Draw.Stored == nil {
		t.Error("the answer is out, and would be lost with its rows")
	}
}
