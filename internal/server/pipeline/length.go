package pipeline

import (
	"context"
	"time"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/ledger/client"
	"ration/internal/query"
)

// demandOf returns what a plan asks of each holder, if its scans take so long there.
func demandOf(dataset uint32, plan *query.Plan, scans time.Duration) admission.Demand {
	return admission.Demand{Dataset: dataset, Time: scans + plan.Work.ReleaseTime, IsCohort: runsProgram(plan) || plan.UsesLanes()}
}

// prepareInTurn plans a job, which leaves its short place if that takes long. It is refused if there is no room elsewhere.
func (s *Service) prepareInTurn(ctx context.Context, user *catalog.User, request apitypes.JobRequest, t *turn) (prepared, error) {
	ctx, refuse := context.WithCancelCause(ctx)
	defer refuse(nil)
	return s.planner.prepare(admission.OnStepAside(ctx, func() {
		if !t.leaveShortPlace(s.Admission, len(request.SQL)) {
			refuse(admission.ErrTooManyOpen)
		}
	}), user, request)
}

// weigh has a job that has just been planned count for what it is, and reserves its memory.
func (s *Service) weigh(ctx context.Context, p prepared, request *client.Request, t *turn) error {
	t.demand = demandOf(p.dataset.ID, p.Plan, p.TimeOn(s.Rows.DayRows(p.dataset.ID)))
	// A job carries its views to its home, so they count as the text that was sent did.
	hasGrown := p.asked.Views != nil && admission.PlacesFor(len(request.Text)) > 1+admission.PlacesFor(len(p.asked.SQL))
	if hasGrown {
		admission.Expanded(ctx, len(request.Text)-len(p.asked.SQL))
		t.slot.Release()
	}
	if hasGrown || t.isAside {
		if err := t.enterWindow(ctx, s.Admission, len(request.Text)); err != nil {
			return err
		}
	}
	// Much memory may be free only once long jobs have ended, so the job must not wait for it in a short one's place.
	if s.Admission.Memory.IsLarge(s.memoryFor(p.Plan)) && !t.leaveShortPlace(s.Admission, len(request.Text)) {
		return admission.ErrTooManyOpen
	}
	return s.executor.reserveMemory(ctx, t, p.Plan)
}

// lengthen gives a job that is not short a place and memory of its own length. Only the wait for that place ends with the request.
func (s *Service) lengthen(asking, deciding context.Context, user *catalog.User, p prepared, request *client.Request, t *turn) error {
	t.length = admission.LengthOf(t.demand.Time)
	if t.slot.TryLengthen(asking, t.length) && t.memory.TryLengthen(asking, t.length) {
		return nil
	}
	t.stepAside(s.Admission, len(request.Text)) // even if it is not held, since it may yet be charged
	return s.hold(deciding, user, p, request, t, func() error { return t.enterWindow(asking, s.Admission, len(request.Text)) })
}

// planInBackground returns a charged job's plan, once its turn has a place of its length. A job that must wait for that keeps no plan meanwhile.
func (ex *executor) planInBackground(draw *client.Draw, t *turn) (plan *query.Plan, err error) {
	for {
		if t.slot, err = ex.Admission.Background(t.ctx, t.length); err != nil {
			return nil, err
		}
		if plan, err = ex.planner.replan(t.ctx, draw); err != nil || t.length != admission.Short {
			return plan, err
		}
		scans, err := ex.planner.chargedTime(t.ctx, draw, plan)
		if err != nil {
			return nil, err
		}
		t.demand = demandOf(draw.Request.Dataset, plan, scans)
		if t.length = admission.LengthOf(t.demand.Time); t.slot.TryLengthen(t.ctx, t.length) {
			return plan, nil
		}
		t.slot.Release()
	}
}

func (pl *planner) chargedTime(ctx context.Context, draw *client.Draw, plan *query.Plan) (scans time.Duration, err error) {
	newest := pl.Catalog.View().DatasetByID(draw.Request.Dataset)
	if newest == nil || newest.SchemaAt(draw.Request.Revision()) == nil {
		return 0, nil // its computation fails at once
	}
	err = pl.Admission.Plan(ctx, func(planning *admission.Planning) (err error) {
		scans, err = plan.ChargedTimeOn(pl.Rows.DayRows(newest.ID), lanesOf(newest), newest.SchemaAt(draw.Request.Revision()), planning)
		return err
	})
	return scans, err
}
