package pipeline

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"reflect"
	"slices"
	"time"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/bug"
	"ration/internal/catalog"
	"ration/internal/ledger/client"
	"ration/internal/query"
	"ration/internal/query/free"
)

// An excerpt is an answer that is worked out from one that was paid for, such as its top ten. See journal/excerpts.md.

const (
	// A job waits up to wholePatience for a whole answer that is still to be stored, and asks again after at least wholePoll.
	wholePatience, wholePoll = 5 * time.Second, 20 * time.Millisecond
	// Reading an answer's cells takes about this much for each of its bytes.
	readGrowth, readByteTime = 16, 30 * time.Nanosecond

	excerptNote = "This answer is worked out from an earlier one, at no cost, and has the same noise."
)

// decideOrExcerpt is decide, for a job whose home may reply with a whole answer that holds it.
func (s *Service) decideOrExcerpt(ctx context.Context, user *catalog.User, p prepared, request *client.Request, free *freeAnswer) (*client.Job, error) {
	for start := time.Now(); ; {
		stored, err := s.decide(ctx, user, p, request, free)
		whole, isHeld := errors.AsType[client.HasWhole](err)
		switch {
		case !isHeld:
			return stored, err
		case whole.Stored == nil && time.Since(start) < wholePatience:
			err = admission.Sleep(ctx, max(wholePoll, time.Since(start)/2))
		default:
			free, err = s.excerpt(ctx, p, whole.Draw)
			isOutOfReach := errors.Is(err, errNoAnswer) || whole.Stored == nil
			if isOutOfReach && !request.ReuseOnly { // one that may only reuse cannot wait
				request.AwaitsFree, err = true, nil
			} else if isOutOfReach || err == nil && free == nil {
				request.UntriedWholes, err = new(p.stricterWholes(*cmp.Or(request.UntriedWholes, &request.Wholes))), nil
			}
		}
		if err != nil {
			return nil, err
		}
	}
}

// stricterWholes returns the search to try once another has found an answer that will not do. It is empty if there is none.
// A home names only one answer, so one that is nearly accurate enough may hide a better one.
func (p prepared) stricterWholes(tried client.Search) client.Search {
	if strict := client.Search(free.AsAccurateWholes(p.Plan, p.dataset.FirstDeclared)); !reflect.DeepEqual(strict, tried) {
		return strict
	}
	return client.Search{}
}

// outlivesItsLoads reports whether an answer is stored, and the catalog has forgotten the loads that it read. It may still be in use, if all later ones were of other tables.
func (c *Config) outlivesItsLoads(draw *client.Draw) bool {
	dataset := c.Catalog.View().DatasetByID(draw.Request.Dataset)
	return draw.Stored != nil && dataset != nil && draw.Data.Version < dataset.ForgottenUpTo()
}

// excerpt returns nil if the job is to go on as any other. A node that is busy, or cannot read the whole answer, gives an error, since that is no reason to pay.
func (s *Service) excerpt(ctx context.Context, p prepared, whole *client.Draw) (*freeAnswer, error) {
	if whole.Stored == nil {
		return nil, nil
	}
	plan, err := s.planner.replan(ctx, whole)
	if err == nil && free.AsExcerpt(p.Plan, plan, whole.Request.Claim.Cost) == nil {
		return nil, nil
	}
	var paid client.Answer
	notes := p.notesOfFree(excerptNote, whole.Data.Version)
	if err == nil {
		paid, err = s.readAnswer(ctx, *whole.Stored, time.Time{})
	}
	if err == nil {
		paid.JSON, err = s.Excerpt(ctx, p.Plan, plan, paid.JSON, notes...)
	}
	if errors.Is(err, free.ErrNoExcerpt) || errors.Is(err, client.ErrHopeless) || bug.In(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	derived := &client.Derived{SettingsVersion: p.dataset.SettingsVersion}
	whole.NameAsOriginal(derived)
	return newFreeAnswer(p.dataset, derived, paid.JSON, whole.Stored.Millis), nil
}

// quoteWholes is quoteExcerpt for each answer that decideOrExcerpt would try, given the first.
func (s *Service) quoteWholes(ctx context.Context, quote *apitypes.Quote, user *catalog.User, p prepared, first *client.Draw) error {
	if err := s.quoteExcerpt(ctx, quote, p, first); err != nil || quote.Reused {
		return err
	}
	request := p.request(user, "")
	if request.Wholes = p.stricterWholes(request.Wholes); request.Wholes.Fingerprints == nil {
		return nil
	}
	prospect, err := s.Ledger.Check(ctx, user, p.dataset, request)
	if err != nil || prospect.Whole == nil {
		return err
	}
	return s.quoteExcerpt(ctx, quote, p, prospect.Whole)
}

// quoteExcerpt says in a quote whether its job would get an excerpt of a whole answer, and how accurate that is.
func (s *Service) quoteExcerpt(ctx context.Context, quote *apitypes.Quote, p prepared, whole *client.Draw) error {
	excerpt, err := s.excerpt(ctx, p, whole)
	if err != nil || excerpt == nil && whole.Stored != nil {
		return err
	}
	paid, err := s.planner.replan(ctx, whole)
	if errors.Is(err, client.ErrHopeless) {
		return nil
	} else if err != nil {
		return err
	}
	if plan := free.AsExcerpt(p.Plan, paid, whole.Request.Claim.Cost); plan != nil {
		quote.Reused, quote.Errors = true, columnErrors(plan.Errors())
	}
	return nil
}

// addExcerpt gives a job that has waited its excerpt of a whole answer, if it has one.
func (w worker) addExcerpt(ctx context.Context, job *client.Request, whole *client.Draw) error {
	free, err := w.excerptWaiting(ctx, job, whole)
	if err != nil {
		return err
	}
	return free.addTo(ctx, job, &w.Config)
}

// excerptWaiting is excerpt for a job that has waited, perhaps through an update of its schema.
func (w worker) excerptWaiting(ctx context.Context, job *client.Request, whole *client.Draw) (free *freeAnswer, err error) {
	if _, err := w.planner.pinnedData(ctx, whole); err != nil && !w.outlivesItsLoads(whole) { // so that the notes are those of its data
		return nil, err
	}
	request, p, err := w.planner.prepareAgain(ctx, &client.Job{Request: *job})
	if p.Plan == nil {
		return nil, err
	}
	if p.dataset.Revision == job.Revision() || slices.ContainsFunc(p.filedUnder(), func(own []byte) bool { return bytes.Equal(own, job.Fingerprint) }) {
		return w.excerpt(ctx, p, whole)
	}
	first := p
	if first.dataset = p.dataset.Under(job.Revision()); first.dataset == nil {
		return nil, client.ErrBehind
	}
	if first.Plan, err = w.planner.planOn(ctx, first.dataset, request); err != nil {
		return nil, err
	}
	if first.asksTheSameOf(p.dataset) != nil {
		free, err = w.excerpt(ctx, p, whole)
	}
	if free == nil && err == nil && whole.Request.Revision() <= job.Revision() { // it was paid for before the update
		return w.excerpt(ctx, first, whole)
	}
	return free, err
}

// Excerpt is query.Plan.Excerpt, in the caller's turn.
func (s *Service) Excerpt(ctx context.Context, plan, whole *query.Plan, answer []byte, notes ...string) (excerpt []byte, err error) {
	if err := s.Admission.Reserve(ctx, readGrowth*int64(len(answer))); err != nil {
		return nil, err
	}
	ended := s.Admission.Cores.Compute(ctx, plan.Work.ReleaseTime+readByteTime*time.Duration(len(answer)), func() {
		excerpt, err = free.Excerpt(plan, whole, answer, notes...)
	})
	return excerpt, errors.Join(ended, err)
}
