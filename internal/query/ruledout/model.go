package ruledout

import (
	"slices"
	"strconv"

	"ration/internal/day"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/query/tree"
	"ration/internal/schema"
)

// This file writes an aggregate's operators as conditions on unknowns. Where it leaves something out, such as how two aggregates of a patient relate,
// it only allows more rows. So a group that it rules out has none, and gaps.go says when one that it allows is in doubt.

// unknown is a value to be chosen, such as a column of one row. Its choices ascend with their numbers, and NULL follows the last.
type unknown struct {
	first, last int64
	nullable    bool
	value       func(choice int64) expr.Value
	variable    *expr.Node
	isTimestamp bool
	// isUsuallyFilled says that it is a stored column that is not nullable.
	isUsuallyFilled bool
	// isNarrowed says that it is an end of a span, of which the reading allows fewer dates than the one before it.
	isNarrowed bool
	// Its choice matters only if its row exists, which is nil if it always does. mayExist is that test once it is bound.
	exists   *tree.Expr
	mayExist *expr.Node
	// It is a row's value in a stored column, or else a gap decides it, or neither.
	row    *row
	stored *tree.Column
	gap    *gap
}

func (u *unknown) IsTimestamp() bool { return u.isTimestamp }

type model struct {
	days       day.Range
	reading    Reading
	spend      func(steps int)
	unknowns   []*unknown
	conditions []*tree.Expr
	gaps       []*gap
	others     []*row // that aggregates have chosen
	counts     []rowCount
	relating   map[*tree.Expr]bool           // the conditions that EachFactAlone lacks
	ofPatient  map[*schema.Column]*tree.Expr // which are the same wherever a table of patients is read
}

// add returns a new unknown with the type of a variable.
func (m *model) add(like *expr.Node, u unknown) *tree.Expr {
	m.spend(20)
	u.variable, m.unknowns = like.StandIn(len(m.unknowns)), append(m.unknowns, &u)
	return &tree.Expr{Kind: syntax.Column, Bound: &u}
}

func (m *model) whole(first, last int64) *tree.Expr {
	return m.add(expr.NewVariable(0, expr.Bigint, 0, 0), unknown{first: first, last: last, value: expr.Whole})
}

func (m *model) flag() *tree.Expr {
	return m.add(expr.NewVariable(0, expr.Boolean, 0, 0), unknown{last: 1, value: func(choice int64) expr.Value { return expr.Bool(choice == 1) }})
}

// listed returns an unknown that has one of a column's values. It reorders them.
func (m *model) listed(c *tree.Column, values []expr.Value) *tree.Expr {
	m.spend(len(values))
	u := unknown{nullable: slices.Contains(values, expr.Null), isTimestamp: c.IsTimestamp()}
	slices.SortFunc(values, expr.Compare)
	values = slices.DeleteFunc(slices.Compact(values), expr.Value.IsNull)
	u.last, u.value = int64(len(values))-1, func(choice int64) expr.Value { return values[choice] }
	return m.add(c.Variable, u)
}

// stored returns an unknown for a column of a table.
func (m *model) stored(c *tree.Column) *tree.Expr {
	table := c.Of.Table
	switch {
	case c.Role == tree.Patient:
		return expr.ComputedValue(expr.String("a"), c.Variable).Of(0)
	case c.Position == tree.DayPosition:
		return m.add(c.Variable, unknown{first: int64(m.days.First), last: int64(m.days.Last), value: expr.Whole})
	}
	position := c.Position - tree.FirstDeclared
	declared := &table.Columns[position]
	if known := m.ofPatient[declared]; known != nil {
		return known
	}
	start, end, lasts := table.Ends()
	nullable := declared.Nullable || m.reading >= StoredNulls && (!lasts || position != start)
	u := unknown{first: declared.Min, last: declared.Min + int64(declared.Size()) - 1, nullable: nullable}
	if m.reading >= SpansInRange && declared.Name == table.Day.Span.Start {
		u.last, u.isNarrowed = max(u.first, min(u.last, int64(m.days.Last))), m.reading == SpansInRange
	}
	if (m.reading == UsualSpans || m.reading == SpansInRange && !lasts) && declared.Name == table.Day.Span.End {
		u.first, u.isNarrowed = min(u.last, max(u.first, int64(m.days.First))), true
	}
	u.value = func(choice int64) expr.Value {
		switch {
		case declared.Type == schema.Boolean:
			return expr.Bool(choice == 1)
		case lasts && position == end && choice == declared.Max:
			return expr.Whole(int64(expr.LastDay))
		}
		return expr.Fraction(choice, expr.PowerOfTen(declared.Places))
	}
	var e *tree.Expr
	if texts := declared.Values; c.Variable.Type == expr.Text {
		if c.Role != tree.Plain {
			texts = []string{"a", "b", "c", "d"}
		}
		var values []expr.Value
		if nullable || c.Role != tree.Plain {
			values = append(values, expr.Null)
		}
		for _, text := range texts {
			values = append(values, expr.String(text))
		}
		e = m.listed(c, values)
	} else {
		e = m.add(c.Variable, u)
	}
	if e.Bound.(*unknown).isUsuallyFilled = !declared.Nullable; table.IsUndated() {
		m.ofPatient[declared] = e
	}
	return e
}

// total returns an unknown for a sum or a mean, which can be any number. A fraction's steps hold thirds and sevenths too.
func (m *model) total(c *tree.Column) *tree.Expr {
	const most, fine, steps = 1 << 60, 1_000_000_000, 720_720_000
	u := unknown{first: -most, last: most, nullable: true, value: expr.Whole}
	if c.Variable.Type >= expr.Numeric {
		u.first, u.last = -most-fine*steps, most+fine*steps
		u.value = func(choice int64) expr.Value {
			within := min(max(choice, -fine*steps), fine*steps)
			v := expr.Add(expr.Fraction(within, steps), expr.Whole(choice-within))
			if c.Variable.Type == expr.Float {
				return expr.Real(v.Float())
			}
			return v
		}
	}
	return m.add(c.Variable, u)
}

// row is a choice of one row from a relation, and of the rows under it that make that one.
type row struct {
	*model
	around *row // that has the columns of an enclosing query, or nil
	// exists says, for each relation, when it has a row here, as the right side of a left join may not. Nil is always.
	exists map[*tree.Relation]*tree.Expr
	values map[*tree.Column]*tree.Expr
	picks  map[*tree.Relation]*tree.Expr // the number of a Union's arm, or of a public row
	tables []*tree.Relation              // the stored ones
	bans   []ban
	// unmatched has, for each relation on the right of an outer or a marking join, the gap that the join may lack a match.
	unmatched map[*tree.Relation]*gap
	// copies, unless it is nil, gives the stored columns, since the row is one that was chosen elsewhere.
	copies func(*tree.Column) *tree.Expr
	// original is that row, if it was chosen from the same reading of the table.
	original *row
	// chosenFor is the Group or the Window whose aggregate chose it, or nil.
	chosenFor *tree.Relation
}

func (m *model) newRow(around *row) *row {
	return &row{model: m, around: around, exists: map[*tree.Relation]*tree.Expr{}, values: map[*tree.Column]*tree.Expr{}, picks: map[*tree.Relation]*tree.Expr{},
		unmatched: map[*tree.Relation]*gap{}}
}

// choose adds the conditions for a relation to have a row, if when is true.
func (r *row) choose(relation *tree.Relation, when *tree.Expr) {
	r.spend(20)
	r.exists[relation] = when
	switch inputs, matches := relation.Inputs, when; {
	case relation.Op == tree.Table:
		r.tables = append(r.tables, relation)
	case relation.Op == tree.Union:
		r.picks[relation] = r.whole(0, int64(len(inputs))-1)
		for i, arm := range inputs {
			r.choose(arm, both(when, operator("=", r.picks[relation], number(i))))
		}
	case relation.Op == tree.Group && relation.Keys == 0: // which has a row even if its input has none
	case relation.Op == tree.Join && relation.Kind == tree.Full:
		left, right := r.flag(), r.flag()
		r.choose(inputs[0], both(when, left))
		r.choose(inputs[1], both(when, right))
		r.require(when, operator("or", left, right))
		r.require(both(when, both(left, right)), r.all(relation.Conditions)...)
	case relation.Op == tree.Join:
		if r.choose(inputs[0], when); relation.Kind == tree.Anti {
			r.ban(ban{around: r, relation: inputs[1], when: when, test: func(other *row) *tree.Expr { return allOf(other.all(relation.Conditions)) }}, false, relation.Conditions...)
			return
		}
		var found *tree.Expr
		if relation.Kind == tree.Left || relation.Kind == tree.Mark {
			found = r.flag()
			if matches = both(when, found); r.reading != EachFactAlone && alwaysMatches(relation) {
				r.require(when, found)
			}
		}
		if relation.Kind == tree.Mark {
			r.values[relation.Columns[0]] = ifExists(when, matches)
		}
		r.choose(inputs[1], matches)
		if r.require(matches, r.all(relation.Conditions)...); found != nil && !alwaysMatches(relation) {
			g := r.leaveOutAbsence(inputs[1], relation.Conditions...)
			g.isUnused, found.Bound.(*unknown).gap, r.unmatched[relation] = true, g, g
			if r.reading != EachFactAlone {
				g.addNumbersOfRows()
				g.isStated = r.tryBan(ban{around: r, relation: inputs[1], when: both(when, operator("not", found)), of: g, test: func(other *row) *tree.Expr {
					return both(allOf(other.all(relation.Conditions)), always)
				}})
			}
			for under := range inputs[1].Walk {
				r.unmatched[under] = g
			}
		}
	case inputs != nil:
		r.choose(inputs[0], when)
		r.require(when, r.all(relation.Conditions)...)
		if relation.Op == tree.Top && relation.Limit == 1 && relation.Skip == 0 {
			r.banEarlier(inputs[0], relation.Partition, slices.DeleteFunc(slices.Clone(relation.Order), func(key syntax.Order) bool {
				return slices.ContainsFunc(relation.Partition, func(e *tree.Expr) bool { return tree.Same(e, key.Expr) })
			}), when)
		}
	}
}

// alwaysMatches reports whether a join is a scalar subquery of aggregates, which has a row even if its input has none.
func alwaysMatches(join *tree.Relation) bool {
	right := join.Inputs[1]
	for right.Op == tree.Compute {
		right = right.Inputs[0]
	}
	return join.Conditions == nil && right.Op == tree.Group && right.Keys == 0
}

func (m *model) require(when *tree.Expr, conditions ...*tree.Expr) {
	for _, condition := range conditions {
		if condition.Kind == syntax.Operator && condition.Text == "and" {
			m.require(when, condition.Args...)
		} else if when != nil {
			m.conditions = append(m.conditions, operator("or", operator("not", when), condition))
		} else {
			m.conditions = append(m.conditions, condition)
		}
	}
}

// of returns an expression with unknowns in place of its columns.
func (r *row) of(e *tree.Expr) *tree.Expr {
	return e.Rewrite(func(part *tree.Expr) *tree.Expr {
		if r.spend(1); tree.ColumnOf(part) != nil {
			return r.column(tree.ColumnOf(part))
		}
		return nil
	})
}

func (r *row) all(exprs []*tree.Expr) (rewritten []*tree.Expr) {
	for _, e := range exprs {
		rewritten = append(rewritten, r.of(e))
	}
	return rewritten
}

func (r *row) column(c *tree.Column) *tree.Expr {
	if g := r.unmatched[c.Of]; g != nil {
		g.isUnused = false
	}
	when, isOwn := r.exists[c.Of]
	if r.values[c] == nil && !isOwn {
		return r.around.column(c)
	} else if r.values[c] == nil {
		r.values[c] = ifExists(when, r.define(c, when))
	}
	return r.values[c]
}

func (r *row) define(c *tree.Column, when *tree.Expr) *tree.Expr {
	switch of := c.Of; {
	case of.Op == tree.Table && r.copies != nil:
		return r.copies(c)
	case of.Op == tree.Table:
		e := r.stored(c)
		if u, is := e.Bound.(*unknown); is && !of.Table.IsUndated() {
			u.exists, u.row, u.stored = when, r, c
		}
		return e
	case of.Op == tree.Public:
		return r.public(c)
	case of.Op == tree.Union:
		choice := &tree.Expr{Kind: syntax.Case}
		for i, arm := range of.Arms {
			choice.Args = append(choice.Args, operator("=", r.picks[of], number(i)), r.of(arm[c.Position]))
		}
		choice.Args = append(choice.Args, nullLike(c))
		return choice
	case of.Op == tree.Window || of.Op == tree.Group && c.Position >= of.Keys:
		return r.aggregate(c, when)
	}
	return r.of(c.Value)
}

func (r *row) public(c *tree.Column) *tree.Expr {
	position, values := slices.Index(c.Of.Columns, c), make([]expr.Value, len(c.Of.Rows))
	for i, listed := range c.Of.Rows {
		values[i] = listed[position]
	}
	if len(values) == 0 {
		return nullLike(c)
	} else if len(c.Of.Columns) == 1 {
		return r.listed(c, values)
	}
	if r.spend(len(values)); r.picks[c.Of] == nil {
		r.picks[c.Of] = r.whole(0, int64(len(values))-1)
	}
	function := expr.ComputedFunction(expr.Digest(values), c.Variable, func(at expr.Value) expr.Value { return values[at.Int()] })
	function.Timestamp = c.IsTimestamp()
	return function.Of(0, r.picks[c.Of])
}

// aggregate defines a column of a Group or a Window by other rows of its input.
func (r *row) aggregate(c *tree.Column, when *tree.Expr) *tree.Expr {
	const mostRows = 1 << 44
	call := c.Value
	mayHaveNoRow := c.Of.Keys == 0 || call.Clauses != nil && call.Filter != nil
	switch {
	case call.Text == "count" || len(call.Args) == 0:
		count := r.whole(0, mostRows)
		g := r.leaveOutTotal(count, c)
		if c.Of.Op == tree.Group && c.Of.Keys > 0 {
			r.counts = append(r.counts, rowCount{r, c, count, when})
		}
		if mayHaveNoRow && c.Of.Op == tree.Group {
			r.another(c, both(when, operator(">", count, number(0))))
			g.statesNone = r.tryBan(r.banOfValues(c, both(when, operator("=", count, number(0)))))
		} else if call.Text == "row_number" || call.Text == "rank" || call.Text == "dense_rank" {
			r.banEarlier(c.Of.Inputs[0], call.Over.Partition, call.Over.Order, both(when, operator("<=", count, number(1))))
			if len(call.Over.Order) > 0 && (call.Text != "row_number" || hasNoTies(c)) { // a later rank needs earlier values
				g.unlessFirst = r.leaveOut(c.Of.Inputs[0], tree.SortKeys(call.Over.Order)...)
				g.unlessFirst.bindsOwnRows = true
			}
		}
		if most, isKnown := r.mostDifferent(call); isKnown {
			r.require(when, operator("<=", count, number(most)))
		}
		return count
	case call.Text == "sum" || call.Text == "avg":
		total := r.total(c)
		if r.leaveOutTotal(total, c); !readsSeveralColumns(call.Args[0]) { // then that column's domain has bounded the total
			return total
		}
		// A mean lies between two of its values. A sum can also pass one that lies on its own side of 0.
		hasValue := both(when, operator("not", operator("is null", total)))
		for _, order := range []string{"<", ">"} {
			term := r.another(c, hasValue).of(call.Args[0])
			bounds := operator(order+"=", term, total)
			if call.Text == "sum" {
				bounds = operator("or", bounds, operator(order, term, number(0)))
			}
			r.require(hasValue, bounds)
		}
		return total
	}
	// The others give the value of one row.
	var found *tree.Expr
	if mayHaveNoRow {
		found = r.flag()
		if c.Of.Op == tree.Window {
			r.leaveOutTotal(found, c).isUnused = true // so only a rank or a count can contradict it
		} else {
			r.banAll(c, both(when, operator("not", found)))
		}
	}
	other := r.another(c, both(when, found))
	value := other.of(call.Args[0])
	if r.banBeyond(c, value, both(when, found)); c.Of.Op == tree.Window {
		r.orderInWindow(c, other, both(when, found))
	}
	if len(call.Args) == 3 { // the default of LAG or LEAD
		return &tree.Expr{Kind: syntax.Case, Args: []*tree.Expr{found, value, r.of(call.Args[2])}}
	}
	if r.orderExtremes(c, value); c.Of.Op == tree.Group && beyond[call.Text] != "" {
		r.tryBan(r.banOfValues(c, both(both(when, found), operator("is null", value))))
	}
	return ifExists(found, value)
}

// mostDifferent bounds a count of different values. The domain of such a count has room for NULL, and for values that are declared later.
func (m *model) mostDifferent(call *tree.Expr) (most int, isKnown bool) {
	if call.Clauses == nil || !call.Distinct {
		return 0, false
	}
	counted := call.Args[0]
	if c := tree.ColumnOf(counted); c != nil && c.Of.Op == tree.Table && c.Position >= tree.FirstDeclared {
		declared := &c.Of.Table.Columns[c.Position-tree.FirstDeclared]
		return int(declared.Size()), declared.Type == schema.Category || m.reading != EachFactAlone && c.Role == tree.Plain
	}
	tests := []string{"=", "<>", "<", "<=", ">", ">=", "and", "or", "not", "in", "like", "ilike", "is null"}
	return 2, m.reading != EachFactAlone && counted.Kind == syntax.Operator && slices.Contains(tests, counted.Text)
}

// orderExtremes says that a Group's MIN is at most its MAX, if it has both of one value.
func (r *row) orderExtremes(c *tree.Column, value *tree.Expr) {
	isPlain := func(call *tree.Expr) bool {
		return (call.Text == "min" || call.Text == "max") && (call.Clauses == nil || call.Filter == nil)
	}
	for _, other := range c.Of.Columns[c.Of.Keys:] {
		if c.Of.Op != tree.Group || r.values[other] == nil || !isPlain(c.Value) || !isPlain(other.Value) || !tree.Same(c.Value.Args[0], other.Value.Args[0]) {
			continue
		}
		order := map[string]string{"min": "<=", "max": ">="}[c.Value.Text]
		test := operator(order, value, r.values[other])
		r.require(nil, operator("or", operator("is null", value), operator("is null", r.values[other]), test))
	}
}

// another chooses a further row that an aggregate sees beside this one.
func (r *row) another(c *tree.Column, when *tree.Expr) *row {
	keys := c.Of.Columns[:c.Of.Keys]
	var shared []*tree.Expr
	for _, key := range keys {
		shared = append(shared, key.Value)
	}
	if c.Of.Op == tree.Window {
		shared = c.Value.Over.Partition
	}
	other := r.newRow(r)
	other.chosenFor, r.others = c.Of, append(r.others, other)
	for _, key := range shared {
		if column := tree.ColumnOf(key); column != nil {
			other.values[column] = r.column(column)
		}
	}
	other.choose(c.Of.Inputs[0], when)
	for _, key := range shared {
		if a, b := r.of(key), other.of(key); tree.ColumnOf(key) == nil {
			r.require(when, isSame(a, b))
		}
	}
	if c.Value.Clauses != nil && c.Value.Filter != nil {
		r.require(when, other.of(c.Value.Filter))
	}
	return other
}

func readsSeveralColumns(e *tree.Expr) bool { return !tree.KeyTest{Condition: e}.ReadsOneColumn() }

func operator(name string, args ...*tree.Expr) *tree.Expr {
	return &tree.Expr{Kind: syntax.Operator, Text: name, Args: args}
}

func number(n int) *tree.Expr { return &tree.Expr{Kind: syntax.Number, Text: strconv.Itoa(n)} }

var always = &tree.Expr{Kind: syntax.Boolean, Text: "true"}

func isSame(a, b *tree.Expr) *tree.Expr {
	return operator("or", operator("=", a, b), operator("and", operator("is null", a), operator("is null", b)))
}

func nullLike(c *tree.Column) *tree.Expr { return expr.ComputedValue(expr.Null, c.Variable).Of(0) }

// both is AND, where nil is true.
func both(a, b *tree.Expr) *tree.Expr {
	switch {
	case a == nil:
		return b
	case b == nil:
		return a
	}
	return operator("and", a, b)
}

func ifExists(when, value *tree.Expr) *tree.Expr {
	if when == nil {
		return value
	}
	return &tree.Expr{Kind: syntax.Case, Args: []*tree.Expr{when, value, {Kind: syntax.Null}}}
}
