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

// applyBans holds the rows that have been chosen from stored tables to each ban on the same table. One on a join or a group is left out.
func (r *row) applyBans() {
	for i := 0; i < len(r.bans); i++ { // a test may read a further MIN
		b, steps := r.bans[i], []*tree.Relation{r.bans[i].relation}
		for last := b.relation; last.Op == tree.Filter || last.Op == tree.Compute; last = last.Inputs[0] {
			steps = append(steps, last.Inputs[0])
		}
		stored := steps[len(steps)-1]
		for _, chosen := range r.tables {
			if stored.Op != tree.Table || stored.Table != chosen.Table || stored == chosen {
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

// banBeyond says that no row of a group lies beyond its MIN or MAX.
func (r *row) banBeyond(c *tree.Column, extreme, when *tree.Expr) {
	order := map[string]string{"min": "<", "max": ">"}[c.Value.Text]
	if order == "" || r.around != nil {
		return
	}
	isBeyond := func(other *row) *tree.Expr {
		test := operator(order, other.of(c.Value.Args[0]), extreme)
		for _, key := range c.Of.Columns[:c.Of.Keys] {
			test = both(test, operator("=", other.of(key.Value), r.column(key)))
		}
		if c.Value.Clauses != nil && c.Value.Filter != nil {
			test = both(test, other.of(c.Value.Filter))
		}
		return test
	}
	if c.Of.Op == tree.Group {
		r.bans = append(r.bans, ban{r, c.Of.Inputs[0], when, isBeyond})
	} else if over := c.Value.Over; over.From <= 0 && over.To >= 0 { // the frame has the row itself
		r.require(when, isNotTrue(isBeyond(r)))
	}
}

// banEarlier says that this row is the first of its partition, by the first key of an order.
func (r *row) banEarlier(input *tree.Relation, partition []*tree.Expr, order []syntax.Order, when *tree.Expr) {
	if len(order) == 0 || r.around != nil {
		return
	}
	r.bans = append(r.bans, ban{r, input, when, func(other *row) *tree.Expr {
		test := operator(map[bool]string{false: "<", true: ">"}[order[0].Descending], other.of(order[0].Expr), r.of(order[0].Expr))
		for _, key := range partition {
			test = both(test, operator("=", other.of(key), r.of(key)))
		}
		return test
	}})
}

// orderInWindow says on which side of this row lies the other, whose value a call gives. It goes by the first key of the order.
func (r *row) orderInWindow(call *tree.Expr, other *row, when *tree.Expr) {
	over := call.Over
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
	r.require(when, isNotTrue(operator(wrongSide, other.of(key.Expr), r.of(key.Expr))))
}

func allOf(tests []*tree.Expr) (all *tree.Expr) {
	for _, test := range tests {
		all = both(all, test)
	}
	return all
}

func isNotTrue(test *tree.Expr) *tree.Expr { return operator("is null", ifExists(test, number(1))) }
