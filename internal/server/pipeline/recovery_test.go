package pipeline

import (
	"context"
	"sync/atomic"
	"testing"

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
