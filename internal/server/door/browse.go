package door

import (
	"context"
	"errors"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/query"
	"ration/internal/query/syntax"
	"ration/internal/server/pipeline"
)

// IsForBrowsing reports whether a query could not become a job because it reads only lookups.
func IsForBrowsing(err error) bool {
	fault, ok := errors.AsType[*query.Error](err)
	return ok && fault.Code == syntax.OnlyPublic || apitypes.HasCode(err, syntax.OnlyPublic)
}

// Browse answers a query of lookups alone, if the caller may query them. It charges and stores nothing, and the outcome has no ID or days.
func (c Checks) Browse(ctx context.Context, request apitypes.JobRequest) (pipeline.Outcome, error) {
	if err := c.ConfirmStanding(ctx, catalog.ActorOf(ctx)); err != nil {
		return pipeline.Outcome{}, err
	}
	var answer func() []byte
	var work query.Work
	err := c.Admission.Plan(ctx, func(planning *admission.Planning) error {
		statement, dataset, err := c.permitted(ctx, request, planning)
		if err == nil {
			answer, work, err = statement.Browse(dataset.Schema)
		}
		return err
	})
	if err == nil {
		err = c.Admission.Grow(ctx, work.PlanBytes) // which has the rows, and is held while the request waits below
	}
	if err == nil {
		err = c.Admission.Reserve(ctx, work.ReleaseBytes)
	}
	outcome := pipeline.Outcome{Job: apitypes.Job{State: apitypes.Answered}}
	if err == nil {
		err = c.Admission.Cores.Compute(ctx, work.ReleaseTime, func() { outcome.Answer = answer() })
	}
	return outcome, err
}
