package pipeline

import (
	"testing"

	"ration/internal/apitypes"
)

func TestAChargeThatNoNodeCanComputeHasAnEnd(t *testing.T) {
	f := newFixture(t, 2, immediate())
	f.faulty.Store(true)
	f.await("the job's end", func() bool {
		outcome, _ := f.submit(0, "job", count())
		return outcome.State == apitypes.Abandoned
	})
	f.wantSpent("0.5")
	f.faulty.Store(false)
	if f.answered(1, "anew", count()).Reused {
		t.Error("an abandoned job is reused")
	}
}
