package pipeline

import (
	"cmp"
	"context"
	"crypto/sha256"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"ration/internal/apitypes"
	"ration/internal/audit/receipt"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/ledger/budget"
	"ration/internal/ledger/client"
	"ration/internal/query"
	"ration/internal/tables"
)

// An answer from shared tables is made from released answers alone, so it may come before its
// job is logged. It is then kept as it was made, and a retry reads it and adds nothing up.

const (
	// A node's list of tables may be listLife old, or missLife if the job would have to pay.
	listLife, missLife = time.Minute, 500 * time.Millisecond
	// For up to freshWait after a load, a job waits for that load's tables.
	freshWait, freshPoll = 2 * time.Second, 25 * time.Millisecond
	// mostInlineBytes keeps an answer of about 40 rows in its job's record, which saves it the answer store's wait.
	mostInlineBytes = 2 << 10
	// mostDerivedBytes bounds the cells that one job reads.
	mostDerivedBytes = mostCellBytes / 2
	readsAtOnce      = 16

	tablesNote    = "This answer is added up from shared tables, at no cost."
	rewrittenNote = "Some of the tables are older than the last erasure or update, and count any patients who have been erased since."
)

// match is the best that tables can do for a job.
type match struct {
	*query.Blend
	chains []chain        // one for each of Sources
	tables []*query.Table // likewise
	// rewritten says that some of them were bought before an erasure or an update.
	rewritten bool
}

// matchTables returns nil if the job may not or cannot be answered from tables at any accuracy.
func (s *Service) matchTables(ctx context.Context, p prepared, request apitypes.JobRequest) (m *match) {
	if p.dataset.Settings.GetTables() == nil || !request.MayReuse() && request.EarlierLoad == 0 {
		return nil
	}
	question := p.Question()
	if question == nil {
		return nil
	}
	const dayTime = 2 * time.Microsecond // for 30 tables
	try := func() {
		// If the request has ended, so does its job at its next step.
		_ = s.Admission.Cores.Compute(ctx, dayTime*time.Duration(p.Days.Len()), func() { m = s.stock.match(p, question, request.EarlierLoad) })
	}
	s.listTables(p.dataset, p.Days, listLife)
	try()
	if m == nil || !m.Suffices() {
		if found, _ := s.listTables(p.dataset, p.Days, missLife); found {
			try()
		}
	}
	for (m == nil || !m.Suffices()) && request.EarlierLoad == 0 && s.stock.expects(p, question) && sleep(ctx, freshPoll) {
		if found, _ := s.listTables(p.dataset, p.Days, freshPoll); found {
			try()
		}
	}
	return m
}

// expects reports whether some of a job's days have just been loaded, and have yet to get a
// table that bears on the job. A dashboard that is refreshed as a load ends would otherwise pay.
func (k *stock) expects(p prepared, question *query.Question) bool {
	dataset := p.dataset
	days := dataset.Loads[len(dataset.Loads)-1].Days.Intersect(p.Days)
	if days.Len() == 0 || time.Since(k.loadSeenAt(dataset)) > freshWait {
		return false
	}
	settling, needs := settlingOf(dataset), map[string]bool{}
	for i, of := range k.on(dataset, days, 0) {
		block := budget.Block{Cap: dataset.Schema.DayCap()}
		for _, lack := range tables.Lacks(dataset.Settings, block, int(dataset.Newest-days.First)-i, settling, of.held) {
			needs[lack.Table] = true
		}
	}
	for name := range needs {
		if table := k.table(dataset, dataset.Schema.Revision, name); table != nil && question.Fit(table) != nil {
			return true
		}
	}
	return false
}

func (k *stock) match(p prepared, question *query.Question, asOf uint64) *match {
	stocks, now := k.on(p.dataset, p.Days, asOf), time.Now()
	for i := 0; i < len(stocks) && now.UnixNano()-k.unreadableAt.Load() < int64(unreadablePause); i++ {
		stocks[i] = stocks[i].readable(now)
	}
	blend := tables.Blend(question, p.Days, func(d day.Day) []tables.Purchase { return stocks[d-p.Days.First].held })
	if blend == nil {
		return nil
	}
	m, bytes := &match{Blend: blend}, 0
	for _, source := range blend.Sources {
		of := stocks[source.Day]
		c := of.chains[source.Index]
		m.chains, m.tables = append(m.chains, c), append(m.tables, of.held[source.Index].Table)
		m.rewritten = m.rewritten || c[0].data.Version < of.rewritten
		bytes += readCopies * len(c) * c[0].answer.Bytes // a cell is about 4 bytes of JSON, and 8 in memory
	}
	if bytes > mostDerivedBytes {
		return nil
	}
	return m
}

// derive answers a job from tables, or returns nil if it is to go on as any other job.
func (s *Service) derive(ctx context.Context, dataset *catalog.Dataset, m *match) (*client.Derived, error) {
	if m == nil || !m.Suffices() || s.Admission.MayStore(ctx) != nil {
		return nil, nil
	}
	totals, whole := s.totalsOf(dataset, m)
	if !whole {
		return nil, nil
	}
	derived, notes := m.describe(dataset)
	var answer []byte
	if err := s.Admission.Cores.Compute(ctx, m.Time, func() { answer = m.Release(totals, notes...) }); err != nil {
		return nil, err
	}
	if len(answer) <= mostInlineBytes {
		derived.Inline = answer
		return derived, nil
	}
	key, storedBytes, err := s.Answers.Put(ctx, time.Now().UnixMilli(), sha256.Sum256(answer), answer)
	if err != nil {
		return nil, err
	}
	s.Admission.Stored(ctx, storedBytes)
	derived.Stored = &client.StoredAnswer{Millis: key.Millis, SHA256: key.SHA256, Stripe: key.Stripe, Bytes: len(answer)}
	return derived, nil
}

// totalsOf reports false if some purchase cannot be read.
func (s *Service) totalsOf(dataset *catalog.Dataset, m *match) (totals [][]query.Totals, whole bool) {
	totals = make([][]query.Totals, len(m.chains))
	var reads errgroup.Group
	var failed atomic.Bool
	reads.SetLimit(readsAtOnce)
	for i, c := range m.chains {
		totals[i] = make([]query.Totals, len(c))
		for j, p := range c {
			totals[i][j] = p.known(m.tables[i])
			if totals[i][j] == nil && !failed.Load() {
				reads.Go(func() error {
					totals[i][j] = s.readCells(dataset, p, m.tables[i])
					failed.CompareAndSwap(false, totals[i][j] == nil)
					return nil
				})
			}
		}
	}
	_ = reads.Wait() // none returns an error
	return totals, !failed.Load()
}

// describe returns all that is recorded of an answer but the answer, and the notes that it needs.
func (m *match) describe(dataset *catalog.Dataset) (derived *client.Derived, notes []string) {
	derived = &client.Derived{SettingsVersion: dataset.SettingsVersion}
	var used []receipt.TableCharge
	keys := map[*query.Table]bool{}
	for i, c := range m.chains {
		for _, p := range c {
			used = append(used, receipt.TableCharge{Series: p.series, Day: p.From, Mark: ledger.AnswerMark(p.nonce, p.answer.SHA256[:])})
		}
		derived.DataVersion = max(derived.DataVersion, c.version())
		if !keys[m.tables[i]] {
			keys[m.tables[i]], derived.Tables = true, append(derived.Tables, tableKey(c[0].Table))
		}
	}
	derived.Sources = receipt.AppendTables(nil, used)
	if m.rewritten {
		return derived, []string{tablesNote, rewrittenNote}
	}
	return derived, []string{tablesNote}
}

// decideDerived has the home record an answer from tables, unless it has the job from an earlier try.
func (s *Service) decideDerived(ctx context.Context, user *catalog.User, request *client.Request) (*client.Job, error) {
	stored, err := s.Ledger.Submit(ctx, user, request)
	if err == nil && stored.Created {
		s.Admission.Stored(ctx, recordBytes+len(request.ID)+len(request.Text)+len(request.Derived.Inline)+len(request.Derived.Sources))
	}
	return stored, err
}

// offer returns the cost at which tables would answer a job that asks for more, or nil.
func (m *match) offer(p prepared, request apitypes.JobRequest) *apitypes.FreeOffer {
	if m == nil || m.Suffices() || request.EarlierLoad != 0 {
		return nil
	}
	free := &apitypes.FreeOffer{Errors: columnErrors(m.Errors())}
	if request.Error != "" && request.MinGroupSize == 0 {
		free.Error = m.FreeError()
	} else {
		free.Rho = m.FreeCost()
	}
	if free.Error == 0 && free.Rho <= p.LeastTimeCost {
		return nil
	}
	return free
}

// withFree takes an offer and a free one, either of which may be nil.
func withFree(offer *apitypes.Offer, free *apitypes.FreeOffer) *apitypes.Offer {
	if free == nil {
		return offer
	}
	offer = cmp.Or(offer, &apitypes.Offer{})
	offer.Free = free
	return offer
}

func columnErrors(errors []query.ColumnError) []apitypes.ColumnError {
	shown := []apitypes.ColumnError{}
	for _, column := range errors {
		shown = append(shown, apitypes.ColumnError(column))
	}
	return shown
}
