package pgwire

import (
	"encoding/json"
	"errors"
	"slices"
	"strconv"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/query"
	"ration/internal/query/free"
	"ration/internal/query/syntax"
	"ration/internal/server/pipeline"
)

// question is a job's query. A tool such as dbplyr prints a result by adding LIMIT 21, and then collects it
// without. So where it can, a session runs the whole query as the job, and cuts the answer itself.
type question struct {
	sql   string
	whole string // without the LIMIT at its end
	limit int
	// earlier has only those three, as release 0.4.0 may have written them. It is nil if that makes no difference.
	earlier *question

	written                 tokens
	views                   []apitypes.PinnedView
	implied                 implied
	moves                   moves
	isSorted, withIntervals bool
}

func questionOf(sql tokens) question {
	text := sql.String()
	isSorted := slices.ContainsFunc(sql, func(t syntax.Token) bool { return t.Is("order") })
	whole, limit := cutLimit(sql)
	return question{sql: text, whole: whole.String(), limit: limit, isSorted: isSorted}
}

// cutLimit takes LIMIT 5, LIMIT ALL or FETCH FIRST 5 ROWS ONLY from the end of a query that has been parsed.
func cutLimit(sql tokens) (whole tokens, limit int) {
	last := len(sql) - 1
	start, count := last-1, sql.at(last).String()
	switch isFetch := sql.at(last).Is("only"); {
	case isFetch && sql.at(last-3).Is("fetch"):
		return sql[:last-3], 1
	case isFetch && sql.at(last-4).Is("fetch"):
		start, count = last-4, sql.at(last-2).String()
	case !sql.at(start).Is("limit"):
		return sql, syntax.NoLimit
	case sql.at(last).Is("all"):
		return sql[:start], syntax.NoLimit
	}
	if limit, err := strconv.Atoi(count); err == nil {
		return sql[:start], limit
	}
	return sql, syntax.NoLimit
}

// A cut is the job that answers a question.
type cut struct {
	request apitypes.JobRequest
	// top is set if noisy values pick the question's rows from the answer of whole. Those rows need wider intervals than it has.
	top, whole *query.Plan
}

// cutFor chooses between a request's own query and the whole one.
func (s *session) cutFor(request apitypes.JobRequest, q question) (c cut, err error) {
	ctx, isLimited := s.request.ctx, q.whole != q.sql
	limited, whole := request, request
	if whole.SQL = q.whole; isLimited {
		if quote, err := s.Jobs.Quote(ctx, s.user, request); err != nil || quote.Reused {
			return cut{request: request}, err // an earlier answer to the query as it is written will do
		}
		if whole.ReuseOnly {
			whole = s.Jobs.AtLeastCost(ctx, s.user, whole)
		}
	} else if limited.SQL += " LIMIT 1"; request.Error == "" || !s.maySort(q) {
		return cut{request: request}, nil
	}
	if c.top, err = s.Jobs.Plan(ctx, s.user, limited); err == nil {
		c.whole, err = s.Jobs.Plan(ctx, s.user, whole)
	}
	if fault, ok := errors.AsType[*apitypes.Error](err); ok && !fault.Retryable() {
		return cut{request: request}, nil // the whole answer would be too large, or the job is to say what is wrong
	}
	if err != nil || c.whole.PicksRows() || !c.top.PicksRows() && !isLimited {
		return cut{request: whole}, err
	}
	if !c.top.PicksRows() { // so its rows are the first of the whole answer, which a smaller LIMIT may have bought
		q.sql = q.whole
		return s.cutFor(whole, q)
	}
	if c.request = whole; request.Error != "" {
		c.request, err = s.eitherError(whole, c.top, isLimited)
	}
	if err != nil || !isLimited {
		return cut{request: c.request}, err
	}
	c.whole, err = s.Jobs.Plan(ctx, s.user, c.request)
	return c, err
}

// maySort reports whether a question may have an ORDER BY, in its own text or in a view's. If so, its plan decides.
func (s *session) maySort(q question) bool {
	return q.isSorted || s.Catalog.View().ViewsFor(s.user) != catalog.Scope{}
}

// eitherError returns a whole query at its own error, or with the lesser noise that its top rows need. It takes the one
// that the analyst has paid for, if there is one. It joins one that waits only if its own would not run now either.
func (s *session) eitherError(whole apitypes.JobRequest, top *query.Plan, showsTop bool) (apitypes.JobRequest, error) {
	ctx, wanted, other := s.request.ctx, whole, whole
	if other.Error = top.PricedError(); other.Error == "" { // no one error buys that noise, as with several SELECTs
		other.Rho, other.MinGroupSize = json.Number(top.DailyCost.String()), 0
	}
	if showsTop {
		wanted, other = other, wanted
	}
	state, err := s.Jobs.StateOfUnnamed(ctx, s.user, other)
	if state == "" || err != nil {
		return wanted, err
	}
	own, err := s.Jobs.StateOfUnnamed(ctx, s.user, wanted)
	if own == state || own != "" && own != apitypes.Waiting || err != nil {
		return wanted, err
	}
	if state == apitypes.Waiting {
		if quote, err := s.Jobs.Quote(ctx, s.user, wanted); err != nil || quote.RunsNow {
			return wanted, err
		}
	}
	if showsTop {
		s.notice("These rows are from the whole answer that you have paid for, so their error is above ration.error.")
	}
	return other, nil
}

// topRows returns the outcome of a cut's job with the answer of its question, if it can. It reports whether that has intervals.
func (s *session) topRows(c cut, q question, outcome pipeline.Outcome) (_ pipeline.Outcome, hasIntervals bool, err error) {
	if c.top == nil {
		return outcome, true, nil
	}
	isOfSameDays := outcome.From != nil && c.whole.Days == day.Range{First: *outcome.From, Last: *outcome.To} // a load can move an open end
	if !outcome.Reused && isOfSameDays {                                                                      // so it has the noise that was planned
		var paid struct{ Notes []string }
		_ = json.Unmarshal(outcome.Answer, &paid) // a node wrote it
		ofData := slices.DeleteFunc(paid.Notes, func(note string) bool { return slices.Contains(c.whole.Notes, note) })
		top, err := s.Jobs.Excerpt(s.request.ctx, c.top, c.whole, outcome.Answer, ofData...)
		if !errors.Is(err, free.ErrNoExcerpt) {
			outcome.Answer = top
			return outcome, true, err
		}
	}
	s.notice("Noisy values pick the rows, so they tend to be those with the most noise, and some may be empty.")
	if q.withIntervals {
		s.notice("The intervals of these rows are NULL. For true ones, add OFFSET 0 at the end, which makes a job of its own.")
	}
	return outcome, false, nil
}
