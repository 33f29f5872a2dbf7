package pgwire

import (
	"cmp"
	"slices"
	"time"

	"ration/internal/query"
	"ration/internal/query/syntax"
)

// A job has no session. So a query is respelled until it means by itself what it means in its session.

// parsedQuery is a query whose tables have been found on the search_path.
type parsedQuery struct {
	tokens
	tree       *syntax.Select
	tables     []string       // named so that they need no path
	namespaces map[int]string // that the text needs, by the index of a table's token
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
	var fault error
	q := parsedQuery{tokens: sql}
	views := s.Catalog.View().ViewsFor(s.user).Finder().On(s.today().String())
	ended := s.compute(sql, func() { q.tree, fault = syntax.ParseWith(sql.String(), views) })
	if err := cmp.Or(ended, fault); err != nil {
		return q, err
	}
	if zone := s.settings.get("timezone"); q.tree.CountsHours && fixedZone(zone) == nil {
		return q, refuse(stateUnsupported, "in the time zone %.80q, days may differ in length: write the interval in days, or SET timezone = 'UTC'", zone)
	}
	if q.tree.ReadsClock {
		if _, err := zoneOf(s.settings.get("timezone")); err != nil {
			return q, err
		}
	}
	for _, source := range q.tree.Tables {
		q.tables = append(q.tables, qualified(source.Dataset, source.Table))
	}
	if s.settings.get("search_path") == publicNamespace {
		return q, nil
	}
	err := s.findTables(&q)
	return q, err
}

// questionIn returns what a query asks in this session.
func (s *session) questionIn(sql tokens) (question, error) {
	parsed, err := s.parseQuery(forPlanner(sql))
	if err != nil {
		return question{}, err
	}
	sql, moved, err := s.inLocalTime(parsed)
	if err != nil {
		return question{}, err
	}
	if sql, err = moved.ages.respell(withNamespaces(sql, parsed.namespaces)); err != nil {
		return question{}, err
	}
	q := questionOf(sql)
	if earlier := withEarlierTypes(sql); earlier != nil {
		q.earlier = new(questionOf(earlier))
	}
	q.implied, q.moves = parsed.implied, moved
	err = s.compute(sql, func() {
		if query.ShowsNoRow(parsed.tree) {
			q.limit = 0
		}
	})
	return q, err
}
