package pgwire

import (
	"errors"
	"slices"
	"time"

	"ration/internal/query"
	"ration/internal/query/syntax"
	"ration/internal/server/pipeline"
)

// A job has no session. So a query is respelled until it means by itself what it means in its session.

// parsedQuery is a query whose tables and views have been found on the search_path.
type parsedQuery struct {
	tokens
	tree       *syntax.Select
	tables     []string       // named so that they need no path
	namespaces map[int]string // that the text needs, by the index of a name's token
	implied    implied
}

// isQuery reports whether a statement is a SELECT.
func isQuery(sql tokens) bool {
	return slices.ContainsFunc([]string{"select", "with", "values", "("}, sql.at(0).Is)
}

// compute does work that is in proportion to a statement's length.
func (s *session) compute(sql tokens, work func()) error {
	const tokenTime = 200 * time.Nanosecond
	return s.Admission.Cores.Compute(s.request.ctx, tokenTime*time.Duration(len(sql)), work)
}

func (s *session) parseQuery(sql tokens) (parsedQuery, error) {
	q, err := s.parseOnPath(sql)
	if err != nil {
		return q, err
	}
	if zone := s.settings.get("timezone"); q.tree.CountsHours && fixedZone(zone) == nil {
		return q, refuse(stateUnsupported, "in the time zone %.80q, days may differ in length: write the interval in days, or SET timezone = 'UTC'", zone)
	}
	return q, s.checkClock(q.tree)
}

// questionIn returns what a query asks in this session.
func (s *session) questionIn(written tokens) (question, error) {
	parsed, err := s.parseQuery(forPlanner(written))
	if err != nil {
		return question{}, err
	}
	local, err := s.inLocalTime(parsed)
	if err != nil {
		return question{}, err
	}
	q := questionOf(local.sql)
	if earlier := withEarlierTypes(local.sql); earlier != nil {
		q.earlier = new(questionOf(earlier))
	}
	q.written, q.views, q.implied, q.moves = written, local.views, parsed.implied, local.moves
	err = s.compute(local.sql, func() {
		if query.ShowsNoRow(parsed.tree) {
			q.limit = 0
		}
	})
	return q, err
}

// ask runs a question, and reads it anew if a view that it reads has changed since it was last read.
func (s *session) ask(q question, run func(q question, isNew bool) ([]row, error)) ([]row, error) {
	const mostTries = 4
	for try := 1; ; try++ {
		rows, err := run(q, try > 1)
		if !errors.Is(err, pipeline.ErrViewsChanged) || try == mostTries {
			return rows, err
		}
		if q, err = s.questionIn(q.written); err != nil {
			return nil, err
		}
	}
}
