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
	// of is the gap that it states, or nil. It is needed only if that is used.
	of *gap
	// relates says that it comes from tryBan.
	relates bool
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
	if r.canState(b) {
		r.bans = append(r.bans, b)
	} else if onlyOrders {
		r.leaveOut(b.relation, terms...)
	} else if r.around == nil { // otherwise the chosen row has the same ban, or only counts those that pass it
		r.leaveOutAbsence(b.relation, terms...)
	}
}

func (r *row) canState(b ban) bool {
	steps := b.steps()
	return steps[len(steps)-1].Op == tree.Table && r.around == nil
}

// tryBan adds a ban that only relates one fact to another, and reports whether it could.
func (r *row) tryBan(b ban) bool {
	if r.reading == EachFactAlone || !r.canState(b) {
		return false
	}
	b.relates = true
	r.bans = append(r.bans, b)
	return true
}

// applyBans holds the rows that have been chosen from stored tables to each ban on the same table. Every fact that some row exists has chosen one,
// and every fact that none does is a ban. So if those rows pass, a patient with just those makes all the facts true together.
func (r *row) applyBans() {
	for i := 0; i < len(r.bans); i++ { // a test may read a further MIN
		b, rows := r.bans[i], []*row{r}
		if b.of != nil && b.of.isUnused {
			continue
		} else if r.reading != EachFactAlone {
			rows = append(rows, r.others...)
		}
		for _, held := range rows {
			for _, chosen := range held.tables {
				held.holdTo(b, chosen)
			}
		}
	}
}

// holdTo requires that the row's choice from a table does not pass a ban's test.
func (r *row) holdTo(b ban, chosen *tree.Relation) {
	steps := b.steps()
	stored := steps[len(steps)-1]
	if stored.Table != chosen.Table || stored == chosen && (r.reading == EachFactAlone || b.of != nil && r == b.around) {
		return
	}
	same := r.newRow(b.around)
	if stored == chosen {
		same.original = r
	}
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
		r.relating[r.conditions[len(r.conditions)-1]] = b.relates || r.around != nil || stored == chosen
	}
}

// beyond has the comparison that no value passes against each kind of extreme.
var beyond = map[string]string{"min": "<", "bool_and": "<", "every": "<", "max": ">", "bool_or": ">"}

// banBeyond says that no row of a group lies beyond its MIN or MAX, which BOOL_AND and BOOL_OR are too.
func (r *row) banBeyond(c *tree.Column, extreme, when *tree.Expr) {
	order := beyond[c.Value.Text]
	if order == "" || r.around != nil {
		return
	}
	isBeyond := func(other *row) *tree.Expr {
		return both(operator(order, other.of(c.Value.Args[0]), extreme), r.isAggregated(c, other))
	}
	if c.Of.Op == tree.Group {
		r.ban(ban{around: r, relation: c.Of.Inputs[0], when: when, test: isBeyond}, true, c.Value)
	} else if over := c.Value.Over; over.From <= 0 && over.To >= 0 { // the frame has the row itself
		r.require(when, isNotTrue(isBeyond(r)))
	}
}

// banAll says that a group has no row from which an aggregate could take its value.
func (r *row) banAll(c *tree.Column, when *tree.Expr) {
	r.ban(r.banOfValues(c, when), false, c.Value)
}

func (r *row) banOfValues(c *tree.Column, when *tree.Expr) ban {
	return ban{around: r, relation: c.Of.Inputs[0], when: when, test: func(other *row) *tree.Expr {
		hasValue := always
		if len(c.Value.Args) > 0 {
			hasValue = operator("not", operator("is null", other.of(c.Value.Args[0])))
		}
		return both(hasValue, r.isAggregated(c, other))
	}}
}

// isAggregated tests whether another row is in this one's group, and passes an aggregate's FILTER.
func (r *row) isAggregated(c *tree.Column, other *row) (test *tree.Expr) {
	// The search would have to try each day to see that a row which was chosen from the group has its keys.
	held := other.original
	if isMember := held == r || held != nil && held.around == r && held.chosenFor == c.Of; !isMember || r.reading == EachFactAlone {
		for _, key := range c.Of.Columns[:c.Of.Keys] {
			test = both(test, operator("=", other.of(key.Value), r.column(key)))
		}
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
	r.ban(ban{around: r, relation: input, when: when, test: func(other *row) *tree.Expr {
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
