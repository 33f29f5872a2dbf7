package pipeline

import (
	"testing"

	"ration/internal/admission"
	"ration/internal/apitypes"
)

func TestAJobThatAnotherRequestPaidForCountsAgainstItsAnalyst(t *testing.T) {
	f := newFixture(t, 1, immediate())
	f.answered(0, "job", count())
	stored, err := f.nodes[1].submit(t.Context(), f.user, func(apitypes.JobRequest) string { return "job" }, count())
	f.must(err)
	own := &turn{ctx: admission.For(t.Context(), f.user.ID)}
	defer own.end()
	if _, err := f.nodes[1].executor.prepareCharged(stored.Draw, own); err != nil || admission.UserOf(own.ctx) != f.user.ID {
		t.Errorf("it counts against user %d, with %v", admission.UserOf(own.ctx), err)
	}
}
