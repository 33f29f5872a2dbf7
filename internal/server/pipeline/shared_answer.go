package pipeline

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/budget"
	"ration/internal/bug"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/ledger/client"
	"ration/internal/query/free"
	"ration/internal/sharedtable"
	"ration/internal/sharedtable/stock"
)

// An answer from shared tables is made from released answers alone, so it may be made before its
// job is logged. The job's record then keeps it or names it, and a retry reads it from there.

const (
	// A node's list of purchases may be listLife old, or missLife if the job would have to pay and no order for it is unfilled.
	listLife, missLife = time.Minute, 100 * time.Millisecond
	// For up to freshWait after a load, a job waits for that load's shared tables.
	freshWait = 2 * time.Second
	// matchTimePerDay is for 30 shared tables.
	matchTimePerDay = 2 * time.Microsecond

	sharedNote = "This answer is worked out from shared tables, at no cost."
)

// sharedQuestion returns nil if the job may not be answered from shared tables, or no shared table could answer it.
func (p prepared) sharedQuestion(user *catalog.User, request apitypes.JobRequest) *free.Question {
	if !p.mayShare(user, request) {
		return nil
	}
	return free.QuestionOf(p.Plan, p.dataset.Schema)
}

func (p prepared) mayShare(user *catalog.User, request apitypes.JobRequest) bool {
	limit, isLimited := p.dataset.Settings.Limit(budget.Analyst(user.ID))
	return p.dataset.Settings.GetSharing().GetHasOrdered() && request.MayReuse() && !p.isForfeited && (!isLimited || limit > 0 || p.ignoresLimit())
}

// sharedTables answers jobs from the tables that were bought, and weighs the demand for more.
// It works only on released answers. A round buys them.
type sharedTables struct {
	*Config
	ctx      context.Context // the Service's
	planner  *planner
	executor *executor // only to reserve a turn's memory
	stock    stock.Stock
}

// match returns the best that shared tables can do for a question, which may be nil. It returns nil if they can do nothing.
func (st *sharedTables) match(ctx context.Context, p prepared, question *free.Question) (m *stock.Match) {
	if question == nil {
		return nil
	}
	began, known := time.Now(), 0
	try := func() {
		known = st.stock.Count(p.dataset.ID, p.Days)
		// If the request has ended, so does its job at its next step. After a bug it goes on without shared tables.
		_ = st.Admission.Cores.Compute(ctx, question.MatchTime()+matchTimePerDay*time.Duration(p.Days.Len()), func() { m = st.stock.Match(p.dataset, p.Days, question) })
	}
	st.stock.Refresh(st.ctx, p.dataset.ID, p.Days, listLife)
	try()
	for maxAge := missLife; m == nil || !m.Suffices(); maxAge = listedPoll {
		if found, _ := st.stock.Refresh(st.ctx, p.dataset.ID, p.Days, maxAge); found {
			try()
		} else if !st.expectsPurchase(p, question) || admission.Sleep(ctx, listedPoll) != nil {
			break
		}
	}
	if m == nil || !m.Suffices() { // another node may have quoted it free a moment ago
		st.stock.CatchUp(st.ctx, p.dataset.ID, st.unfilledDays(p, question), began)
		if st.stock.Count(p.dataset.ID, p.Days) != known {
			try()
		}
	}
	return m
}

// unfilledDays spans those of a job's days that may yet buy more of a shared table which fits it.
func (st *sharedTables) unfilledDays(p prepared, question *free.Question) day.Range {
	unfilled := day.Range{First: p.Days.Last + 1, Last: p.Days.First - 1}
	for _, order := range p.dataset.Orders() {
		shared := st.stock.Parse(p.dataset.Schema, order.Name)
		if shared == nil || !question.Fits(shared) {
			continue
		}
		for i, has := range st.stock.Days(p.dataset, p.Days) {
			if of := p.Days.First + day.Day(i); order.Covers(of, p.dataset.Newest) && !sharedtable.IsFilled(order, has.Bought) {
				unfilled = day.Range{First: min(unfilled.First, of), Last: max(unfilled.Last, of)}
			}
		}
	}
	return unfilled
}

// expectsPurchase reports whether one of a job's last days has just been loaded, and is about to get a shared
// table that fits the job. A dashboard that is refreshed as a load ends would otherwise pay.
func (st *sharedTables) expectsPurchase(p prepared, question *free.Question) bool {
	dataset, table := p.dataset, question.Position()
	fits := func(purchase free.Purchase) bool { return question.Fits(purchase.Shared) }
	for of := p.Days.Last; of >= p.Days.First; of-- {
		if _, loadedAt := dataset.LastLoadOf(table, of); time.Since(loadedAt).Abs() > freshWait || !dataset.HasExpectedSources(table, of) {
			return false
		}
		has := st.stock.Days(dataset, day.Range{First: of, Last: of})[0]
		if slices.ContainsFunc(has.Bought, fits) {
			continue
		}
		isDue := dataset.Settings.Sharing.Percent > 0 && purchaseDue(dataset, table, dataset.RhythmOf(table), of, has).Before(time.Now())
		return isDue && slices.ContainsFunc(dataset.Orders(), func(order *budget.Order) bool {
			shared := st.stock.Parse(dataset.Schema, order.Name)
			return shared != nil && question.Fits(shared) && order.Covers(p.Days.First, dataset.Newest) && order.Covers(of, dataset.Newest)
		})
	}
	return false
}

// derive answers a job from shared tables, or returns nil if it is to go on as any other job.
func (st *sharedTables) derive(ctx context.Context, p prepared, question *free.Question) (*freeAnswer, error) {
	_, free, err := st.deriveIf(ctx, p, question, (*stock.Match).Suffices)
	return free, err
}

// mayMissPurchases reports whether a question that derive has just failed to answer may yet be free, since some purchases could not be read or listed.
func (st *sharedTables) mayMissPurchases(p prepared, question *free.Question) bool {
	if question == nil {
		return false
	}
	if st.stock.AwaitsCells(p.dataset, p.Days, question) {
		return true
	}
	isListed := func(days day.Range) bool {
		_, isWhole := st.stock.Refresh(st.ctx, p.dataset.ID, days, listLife)
		return isWhole
	}
	if isListed(p.Days) {
		return false
	}
	unfilled := st.unfilledDays(p, question)
	return unfilled.First <= unfilled.Last && !isListed(unfilled)
}

// deriveIf returns the best match that can be read, if any. If that is wanted, it also returns its answer, unless that cannot be kept.
func (st *sharedTables) deriveIf(ctx context.Context, p prepared, question *free.Question, isWanted func(*stock.Match) bool) (*stock.Match, *freeAnswer, error) {
	const tries = 2 // the second does without the purchases that could not be read
	for range tries {
		restores := client.RestoresOf(st.Catalog.View())
		m := st.match(ctx, p, question)
		if m == nil || !isWanted(m) {
			return m, nil, nil
		}
		if totals, err := st.stock.Totals(st.ctx, m); err == nil {
			free, err := st.deriveFrom(ctx, p, m, totals)
			if free != nil {
				free.derived.Restores = restores
			}
			return m, free, err
		}
	}
	return nil, nil, nil
}

func (st *sharedTables) deriveFrom(ctx context.Context, p prepared, m *stock.Match, totals []free.Totals) (free *freeAnswer, err error) {
	derived := &client.Derived{SettingsVersion: p.dataset.SettingsVersion}
	err = st.Admission.Cores.Compute(ctx, m.Time, func() {
		derived.Purchases, derived.Keys = m.Names()
		free = newFreeAnswer(p.dataset, derived, m.Release(totals, p.notesOfFree(sharedNote, m.OldestVersion())...), m.ChargedMillis())
	})
	if err != nil || len(derived.Purchases) > mostDerivedBytes {
		return nil, err
	}
	return free, nil
}

// answerWaiting tries every job that waits for a dataset's budget against its shared tables.
// A shard that is down does not hold up the others. A change of the dataset ends it, since buying comes first.
func (st *sharedTables) answerWaiting(ctx context.Context, dataset *catalog.Dataset) (failure error) {
	for _, home := range ledger.ShardsOf(dataset.LoadedDays(), st.Ledger.Shards()) {
		for next := uint64(1); next != 0 && st.isNewest(dataset); {
			var jobs []*client.Job
			var err error
			jobs, next, err = st.Ledger.Waiting(ctx, home, dataset.ID, next)
			var tries errgroup.Group
			tries.SetLimit(listsAtOnce)
			for _, waiting := range jobs {
				tries.Go(bug.Contained(func() error { return st.deriveWaiting(ctx, waiting) }))
			}
			failure = errors.Join(failure, err, tries.Wait())
		}
	}
	return failure
}

// deriveWaiting returns an error only if another try may answer the job.
func (st *sharedTables) deriveWaiting(ctx context.Context, waiting *client.Job) error {
	user := st.Catalog.View().User(uint32(waiting.Claim.Analyst))
	request, p, err := st.planner.prepareAgain(ctx, waiting)
	if user == nil || p.Plan == nil {
		return err
	}
	question := p.sharedQuestion(user, request)
	if question == nil {
		return nil
	}
	t := &turn{ctx: ctx}
	defer t.end()
	if err := st.executor.reserveMemory(ctx, t, p.Plan); err != nil {
		return err
	}
	planned := p.request(user, waiting.ID)
	planned.Text = waiting.Text
	free, err := st.derive(ctx, p, question)
	if free == nil {
		if err == nil && st.mayMissPurchases(p, question) {
			return errNoAnswer
		}
		return err
	}
	if err := free.addTo(ctx, planned, st.Config); err != nil {
		return err
	}
	// The home takes the answer only if no update has changed the question.
	meant := st.planner.asFirstMeant(ctx, waiting, p.resolved)
	for _, planned.Fingerprint = range meant.filedUnder() {
		if _, err = st.Ledger.Submit(ctx, user, planned); err != nil {
			return err
		}
	}
	return nil
}

// asFirstMeant returns a waiting job under its own revision, if a later one has only added values that it rules out. Otherwise it returns later.
func (pl *planner) asFirstMeant(ctx context.Context, waiting *client.Job, later resolved) resolved {
	dataset := later.dataset.Under(waiting.Revision())
	if dataset == nil || dataset.Revision == later.dataset.Revision {
		return later
	}
	plan, err := pl.planOn(ctx, dataset, later.asked)
	if first := (resolved{Plan: plan, asked: later.asked, dataset: dataset}); err == nil && first.asksTheSameOf(later.dataset) != nil {
		return first
	}
	return later
}

// prepareAgain plans a stored job as if it were new. The plan is nil if that fails, or if it would be about other data.
// It returns an error only if the node is too busy to tell.
func (pl *planner) prepareAgain(ctx context.Context, job *client.Job) (request apitypes.JobRequest, _ prepared, _ error) {
	request, err := requestOf(job.Text)
	if err != nil {
		return request, prepared{}, nil //nolint:nilerr // No other try could read it.
	}
	p, err := pl.prepareOn(ctx, job.Dataset, request)
	if _, isBusy := errors.AsType[*admission.Error](err); isBusy || ctx.Err() != nil {
		return request, prepared{}, cmp.Or(err, ctx.Err())
	}
	if err != nil || p.Days != job.Claim.Days {
		return request, prepared{}, nil //nolint:nilerr // An update has changed the question.
	}
	return request, p, nil
}
