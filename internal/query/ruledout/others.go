package ruledout

import (
	"slices"
	"strings"

	"ration/internal/query/syntax"
	"ration/internal/query/tree"
)

// This file has what one row's place says of another's: the order of a window, and the tests that no row of a relation may pass.

// A ban is a test that no row of a relation passes, as under NOT EXISTS, or for being less than their MIN.
type ban struct {
	around   *row
	relation *tree.Relation
	when     *tree.Expr
	test     func(*row) *tree.Expr
}

// steps returns the ban's relation, and those under it down to the first that does more than filter and compute.
func (b ban) steps() []*tree.Relation {
	steps := []*tree.Relation{b.relation}
	for last := b.relation; last.Op == tree.Filter || last.Op == tree.Compute; last = last.Inputs[0] {
		steps = append(steps, last.Inputs[0])
	}
	return steps
}

// ban adds a ban whose test reads some terms. One that is on a join or a group, or that comes of another row than the chosen one, is left out.
func (r *row) ban(b ban, onlyOrders bool, terms ...*tree.Expr) {
	if steps := b.steps(); steps[len(steps)-1].Op == tree.Table && r.around == nil {
		r.bans = append(r.bans, b)
	} else if onlyOrders {
		r.leaveOut(b.relation, terms...)
	} else if r.around == nil { // otherwise the chosen row has the same ban, or only counts those that pass it
		r.leaveOutAbsence(b.relation, terms...)
	}
}

// applyBans holds the rows that have been chosen from stored tables to each ban on the same table.
func (r *row) applyBans() {
	for i := 0; i < len(r.bans); i++ { // a test may read a further MIN
		b, steps := r.bans[i], r.bans[i].steps()
		stored := steps[len(steps)-1]
		for _, chosen := range r.tables {
			if stored.Table != chosen.Table || stored == chosen {
				continue
			}
			same := r.newRow(b.around)
			same.copies = func(c *tree.Column) *tree.Expr { return r.column(chosen.Columns[slices.Index(stored.Columns, c)]) }
			for _, step := range steps {
				same.exists[step] = nil
			}
			passes := b.test(same)
			for _, step := range steps {
				passes = both(passes, allOf(same.all(step.Conditions)))
			}
			if passes != nil {
				r.require(both(b.when, r.exists[chosen]), isNotTrue(passes))
			}
		}
	}
}

// banBeyond says that no row of a group lies beyond its MIN or MAX, which BOOL_AND and BOOL_OR are too.
func (r *row) banBeyond(c *tree.Column, extreme, when *tree.Expr) {
	order := map[string]string{"min": "<", "bool_and": "<", "every": "<", "max": ">", "bool_or": ">"}[c.Value.Text]
	if order == "" || r.around != nil {
		return
	}
	isBeyond := func(other *row) *tree.Expr {
		return both(operator(order, other.of(c.Value.Args[0]), extreme), r.isAggregated(c, other))
	}
	if c.Of.Op == tree.Group {
		r.ban(ban{r, c.Of.Inputs[0], when, isBeyond}, true, c.Value)
	} else if over := c.Value.Over; over.From <= 0 && over.To >= 0 { // the frame has the row itself
		r.require(when, isNotTrue(isBeyond(r)))
	}
}

// banAll says that a group has no row from which an aggregate could take its value.
func (r *row) banAll(c *tree.Column, when *tree.Expr) {
	r.ban(ban{r, c.Of.Inputs[0], when, func(other *row) *tree.Expr {
		return both(operator("not", operator("is null", other.of(c.Value.Args[0]))), r.isAggregated(c, other))
	}}, false, c.Value)
}

// isAggregated tests whether another row is in this one's group, and passes an aggregate's FILTER.
func (r *row) isAggregated(c *tree.Column, other *row) (test *tree.Expr) {
	for _, key := range c.Of.Columns[:c.Of.Keys] {
		test = both(test, operator("=", other.of(key.Value), r.column(key)))
	}
	if c.Value.Clauses != nil && c.Value.Filter != nil {
		test = both(test, other.of(c.Value.Filter))
	}
	return test
}

// banEarlier says that this row is the first of its partition, by the first key of an order.
func (r *row) banEarlier(input *tree.Relation, partition []*tree.Expr, order []syntax.Order, when *tree.Expr) {
	if len(order) == 0 || r.around != nil {
		return
	}
	r.ban(ban{r, input, when, func(other *row) *tree.Expr {
		test := operator(map[bool]string{false: "<", true: ">"}[order[0].Descending], other.of(order[0].Expr), r.of(order[0].Expr))
		for _, key := range partition {
			test = both(test, operator("=", other.of(key), r.of(key)))
		}
		return test
	}}, true, order[0].Expr)
}

// orderInWindow says on which side of this row lies the other, whose value a call gives. It goes by the first key of the order.
func (r *row) orderInWindow(c *tree.Column, other *row, when *tree.Expr) {
	call, over := c.Value, c.Value.Over
	isBefore := over.To <= 0 || call.Text == "first_value" && over.From <= 0
	isAfter := over.From >= 0 || call.Text == "last_value" && over.To >= 0
	if call.Text == "lag" || call.Text == "lead" {
		isPlain := len(call.Args) == 1 || call.Args[1].Kind == syntax.Number && !strings.HasPrefix(call.Args[1].Text, "-")
		isBefore, isAfter = isPlain && call.Text == "lag", isPlain && call.Text == "lead"
	}
	if len(over.Order) == 0 || isBefore == isAfter {
		return
	}
	key, wrongSide := over.Order[0], "<"
	if isBefore != key.Descending {
		wrongSide = ">"
	}
	if (call.Text == "lag" || call.Text == "lead") && (len(call.Args) == 1 || strings.Trim(call.Args[1].Text, "0") != "") && hasNoTies(c) {
		wrongSide += "="
	}
	r.require(when, isNotTrue(operator(wrongSide, other.of(key.Expr), r.of(key.Expr))))
}

// hasNoTies reports whether a window's partition and the first key of its order tell all its rows apart, as they do after DISTINCT.
func hasNoTies(c *tree.Column) bool {
	over, input := c.Value.Over, c.Of.Inputs[0]
	for input.Op == tree.Filter || input.Op == tree.Compute || input.Op == tree.Window {
		input = input.Inputs[0]
	}
	return input.Op == tree.Group && !slices.ContainsFunc(input.Columns[:input.Keys], func(key *tree.Column) bool {
		isKey := func(e *tree.Expr) bool { return tree.ColumnOf(e) == key }
		return !isKey(over.Order[0].Expr) && !slices.ContainsFunc(over.Partition, isKey)
	})
}

func allOf(tests []*tree.Expr) (all *tree.Expr) {
	for _, test := range tests {
		all = both(all, test)
	}
	return all
}

func isNotTrue(test *tree.Expr) *tree.Expr { return operator("is null", ifExists(test, number(1))) }
