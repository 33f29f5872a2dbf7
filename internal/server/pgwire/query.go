package pgwire

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"ration/internal/query/syntax"
	"ration/internal/query/tree"
)

// A job has no session. So a query is respelled until it means by itself what it means in its session.

// parsedQuery is a query whose tables are named so that they need no search_path.
type parsedQuery struct {
	tokens
	tree *syntax.Select
}

// isQuery reports whether a statement is for the planner.
func isQuery(sql tokens) bool {
	return slices.ContainsFunc([]string{"select", "with", "values", "("}, sql.at(0).Is) && !isAboutServer(sql)
}

// compute does work that is in proportion to a statement's length.
func (s *session) compute(sql tokens, work func()) error {
	const tokenTime = 200 * time.Nanosecond
	return s.Admission.Cores.Compute(s.request.ctx, tokenTime*time.Duration(len(sql)), work)
}

func (s *session) parseTokens(sql tokens) (parsedQuery, error) {
	var fault error
	q := parsedQuery{tokens: sql}
	ended := s.compute(sql, func() { q.tree, fault = syntax.Parse(sql.String()) })
	return q, cmp.Or(ended, fault)
}

func (s *session) parseQuery(sql tokens) (parsedQuery, error) {
	q, err := s.parseTokens(sql)
	if err != nil || s.settings.get("search_path") == publicNamespace {
		return q, err
	}
	if sql, err = s.withNamespaces(q); err != nil {
		return q, err
	}
	return s.parseTokens(sql)
}

// questionIn returns what a query asks in this session.
func (s *session) questionIn(sql tokens) (question, error) {
	parsed, err := s.parseQuery(forPlanner(sql))
	if err == nil {
		sql, err = s.inLocalTime(parsed)
	}
	if err != nil {
		return question{}, err
	}
	q := questionOf(sql)
	err = s.compute(sql, func() {
		if hasNoRows(parsed.tree) {
			q.limit = 0
		}
	})
	return q, err
}

// hasNoRows recognises the queries by which tools learn another query's columns, such as SELECT * FROM (...) q WHERE 0 = 1.
func hasNoRows(q *syntax.Select) bool {
	if q.Limit == 0 {
		return true
	}
	if q.Where == nil || q.From == nil || q.From.Query == nil && q.From.Common == nil || q.Having != nil || q.Sets != nil || q.OrderBy != nil {
		return false
	}
	met := map[*syntax.Expr]bool{}
	var mayAggregate func(e *syntax.Expr) bool
	mayAggregate = func(e *syntax.Expr) bool {
		isNew := !met[e] // parts are shared
		met[e] = true
		return isNew && (tree.IsAggregate(e) || e.Kind == syntax.Nested || slices.ContainsFunc(e.Parts(), mayAggregate))
	}
	return isNeverTrue(q.Where) && !slices.ContainsFunc(q.Items, func(item syntax.Item) bool { return mayAggregate(item.Expr) })
}

// isNeverTrue knows FALSE, and comparisons of whole numbers such as 0 = 1.
func isNeverTrue(condition *syntax.Expr) bool {
	if condition.Kind != syntax.Operator || len(condition.Args) < 2 {
		return condition.Kind == syntax.Boolean && condition.Text == "false"
	}
	if condition.Text == "and" {
		return slices.ContainsFunc(condition.Args, isNeverTrue)
	}
	var sides [2]int
	for i, side := range condition.Args[:2] {
		var err error
		if sides[i], err = strconv.Atoi(side.Text); err != nil || side.Kind != syntax.Number {
			return false
		}
	}
	a, b := sides[0], sides[1]
	return map[string]bool{"=": a != b, "<>": a == b, "<": a >= b, "<=": a > b, ">": a <= b, ">=": a < b}[condition.Text]
}
