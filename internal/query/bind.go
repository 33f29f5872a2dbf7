package query

import (
	"slices"
	"strings"

	"ration/internal/query/answer"
	"ration/internal/query/domain"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/query/tree"
)

// selectBinder gives the expressions of one SELECT their variables and types, and fills in the answer's columns, aggregates, HAVING and order.
type selectBinder struct {
	*evaluator
	tree   *syntax.Select
	result *answer.Select

	aggregates  []aggregate  // in the order of the result's
	groupBy     []*expr.Node // each of its terms, also one that repeats another
	expressions []*expr.Node // all that were bound, whole

	casts                 []expr.TextCast // that checkCasts has yet to try
	named                 []bool          // by column, see variable
	stepsLeft, stepsTaken int
}

func (b *selectBinder) binder(resolve func(*syntax.Expr) *expr.Node) expr.Binder {
	binder := expr.Binder{Steps: &b.stepsLeft, Spent: b.countBinding, Rules: b.rules, Declared: b.declaredRanges, Resolve: resolve}
	if !b.accepted && !b.seeksDays {
		binder.CheckCast = func(cast expr.TextCast) {
			if !slices.ContainsFunc(b.casts, func(other expr.TextCast) bool { return cast.To == other.To && expr.Equal(cast.From, other.From) }) {
				b.casts = append(b.casts, cast)
			}
		}
	}
	return binder
}

// rowBinder binds expressions of one row, which stand in the named clause.
func (b *selectBinder) rowBinder(clause string) expr.Binder {
	return b.binder(func(e *syntax.Expr) *expr.Node {
		if e.Kind == syntax.Column {
			return b.column(e)
		}
		if _, ok := lookUpAggregate(e); ok {
			syntax.Refuse(syntax.Misplaced, e.Offset, "an aggregate cannot stand in %s: select it, and test it with HAVING", clause)
		}
		return nil
	})
}

// groupBinder binds expressions that may hold aggregates.
func (b *selectBinder) groupBinder() expr.Binder {
	return b.binder(func(e *syntax.Expr) *expr.Node {
		if e.Kind == syntax.Column {
			return b.column(e)
		}
		if form, ok := lookUpAggregate(e); ok {
			return b.bindAggregate(e, form)
		}
		return nil
	})
}

func (b *selectBinder) isColumn(name string) bool {
	return strings.EqualFold(name, b.Schema.Day.Column) || b.Schema.Index(name) >= 0
}

func (b *selectBinder) isUnit(e *syntax.Expr) bool {
	if resolved := tree.ColumnOf(e); resolved != nil {
		return resolved.Position == tree.PatientPosition
	}
	return e.Kind == syntax.Column && strings.EqualFold(e.Text, b.Schema.Unit.Column) && (e.Table == "" || e.Table == b.tree.From.Alias)
}

// column binds a column that the tree has resolved, or one that a flat statement names.
func (b *selectBinder) column(e *syntax.Expr) *expr.Node {
	switch resolved := tree.ColumnOf(e); {
	case b.isUnit(e):
		syntax.Refuse(syntax.ProtectedColumn, e.Offset, "%s is the protected unit and can only be counted: use COUNT(DISTINCT %[1]s)", e.Text)
	case resolved != nil:
		return b.variable(resolved.Position-tree.DayPosition, e.Offset)
	case e.Table != "" && e.Table != b.tree.From.Alias:
		syntax.Refuse(syntax.UnknownColumn, e.Offset, "%s is not in FROM: write %s.%s, or the column alone", e.Table, b.tree.From.Alias, e.Text)
	case strings.EqualFold(e.Text, b.Schema.Day.Column):
		return b.variable(domain.Day, e.Offset)
	}
	if i := b.Schema.Index(e.Text); i >= 0 {
		return b.variable(i+1, e.Offset)
	}
	if itemNamed(b.tree, e) != nil && itemNamed(b.tree, e).Kind != syntax.Column {
		syntax.Refuse(syntax.UnknownColumn, e.Offset, "the result column %s can be named only on its own, in GROUP BY or ORDER BY: repeat its expression here", e.Text)
	}
	names := []string{b.Schema.Day.Column}
	for i := range b.Schema.Columns {
		names = append(names, b.Schema.Columns[i].Name)
	}
	tree.RefuseUnknownColumn(e, b.Schema.Name, names)
	return nil
}

// variable returns a reference to the day or a column. The first one to a category of long values earns more steps.
func (b *selectBinder) variable(number, offset int) *expr.Node {
	if number == domain.Day {
		return expr.NewVariable(domain.Day, expr.Date, 0, offset)
	}
	c := &b.Schema.Columns[number-1]
	n := tree.VariableOf(c, number, offset)
	if !b.named[number-1] {
		earned := len(c.Values) * (n.Width / bytesPerExtraStep)
		b.steps, b.named[number-1] = max(b.steps, min(b.steps+earned, maxSteps+maxStepsForValues)), true
	}
	return n
}

// itemNamed returns the selected expression that a bare name stands for, or nil.
func itemNamed(s *syntax.Select, e *syntax.Expr) *syntax.Expr {
	for _, item := range s.Items {
		if e.Kind == syntax.Column && e.Table == "" && e.Bound == nil && item.Name == e.Text {
			return item.Expr
		}
	}
	return nil
}

// referent returns the selected expression that a term of GROUP BY or ORDER BY
// names by position or alias, or else the term itself.
func (b *selectBinder) referent(e *syntax.Expr) *syntax.Expr {
	if e.Kind == syntax.Number {
		return b.tree.Items[tree.ItemAt(e, len(b.tree.Items))].Expr
	}
	if item := itemNamed(b.tree, e); item != nil {
		return item
	}
	return e
}

// hidesAlias reports whether a term of GROUP BY names a column, which there, unlike in ORDER BY, comes
// before an alias. Columns are in lower case, so a quoted "Age" is the column only if it is no alias.
func (b *selectBinder) hidesAlias(e *syntax.Expr) bool {
	if e.Kind != syntax.Column || !b.isColumn(e.Text) {
		return false
	}
	item := itemNamed(b.tree, e)
	if e.Text == strings.ToLower(e.Text) || item == nil || item.Kind == syntax.Column && strings.EqualFold(item.Text, e.Text) {
		return true
	}
	b.rules.ChangedIn(expr.Sampler030)
	return !b.rules.Has(expr.Sampler030)
}

// bindResult binds all that is computed per group, and returns the distinct keys.
func (b *selectBinder) bindResult() (keys []*expr.Node) {
	binder := b.groupBinder()
	b.result.Columns = make([]answer.Column, len(b.tree.Items))
	for i, item := range b.tree.Items {
		b.result.Columns[i] = answer.Column{Name: item.Name, Value: binder.Bind(item.Expr)}
	}
	b.result.Having = binder.Condition(b.tree.Having)
	for _, o := range b.tree.OrderBy {
		b.result.Order = append(b.result.Order, answer.SortKey{Value: binder.Bind(b.referent(o.Expr)), Descending: o.Descending, NullsFirst: o.NullsFirst})
	}
	if len(b.aggregates) == 0 {
		syntax.Refuse(syntax.RawRows, b.tree.Items[0].Expr.Offset, "rows cannot be selected, only statistics about them: add COUNT(*), SUM or AVG, and GROUP BY the other columns")
	}

	for _, e := range b.tree.GroupBy {
		if !b.hidesAlias(e) {
			e = b.referent(e)
		}
		key := b.rowBinder("GROUP BY").Bind(e)
		b.groupBy = append(b.groupBy, key)
		if i := slices.IndexFunc(keys, func(other *expr.Node) bool { return expr.Equal(key, other) }); i >= 0 {
			b.recheckSame(key, keys[i])
		} else if key.Op != expr.Constant {
			keys = append(keys, key)
			b.bindsWhole(key)
		}
		b.spend(key, len(keys)*key.Size)
	}
	b.result.Slots = len(b.aggregates) + len(keys)

	for i := range b.result.Columns {
		o := &b.result.Columns[i]
		o.Noisy = o.Value.Find(func(n *expr.Node) bool { return n.Reads >= b.FirstSlot() }) != nil
		if o.Value = b.grouped(o.Value, keys); o.Noisy && answer.IsRanked(o.Value) {
			b.rules.ChangedIn(expr.Sampler070)
		}
	}
	for i := range b.result.Order {
		b.result.Order[i].Value = b.grouped(b.result.Order[i].Value, keys)
	}
	if b.result.Having != nil {
		b.result.Having = b.grouped(b.result.Having, keys)
	}
	return keys
}

// bindsWhole lists an expression, which may be nil, for noteUndeclared, and checks its constant parts.
func (b *selectBinder) bindsWhole(n *expr.Node) {
	if n != nil {
		b.refuseRounded(n, n.Folded)
		b.expressions = append(b.expressions, n)
	}
}

// grouped makes n read the keys in place of the columns.
func (b *selectBinder) grouped(n *expr.Node, keys []*expr.Node) *expr.Node {
	isTotal := func(part *expr.Node) bool { return part.Reads >= b.FirstSlot() }
	if n.MovesDateBy(isTotal) { // a total can take it past the year 9999
		b.rules.ChangedIn(expr.Sampler060)
	}
	if n.ComputesWith(isTotal) && buysAny(b.Schema.Cap, leastNoises) {
		b.rules.ChangedIn(expr.Sampler070)
	}
	b.bindsWhole(n)
	b.spend(n, n.Size*max(1, len(keys)))
	return n.Rewrite(func(part *expr.Node) *expr.Node {
		for i, key := range keys {
			if expr.Equal(part, key) {
				b.recheckSame(part, key)
				return part.StandIn(b.result.KeySlot(i))
			}
		}
		if part.Op == expr.Variable && part.Reads < b.FirstSlot() {
			syntax.Refuse(syntax.Ungrouped, part.Offset, "this column has many values in a group: add it to GROUP BY, or put it inside an aggregate")
		}
		return nil
	})
}

func (b *selectBinder) countBinding(steps int) {
	b.stepsTaken += steps
	b.pauser.count(stepsPerBinding * steps)
}

// checkCasts tries each text cast that was bound since the last call on every value that it can meet.
func (b *selectBinder) checkCasts() {
	casts := b.casts
	if b.casts = nil; casts == nil {
		return
	}
	finished := b.search(2*stepsFor(b.Schema), func() {
		for _, cast := range casts {
			if cast.From.Find(func(n *expr.Node) bool { return n.Reads >= b.FirstSlot() }) == nil {
				b.forEachCase(singleParts(cast.From), func() {
					b.spend(cast.From, cast.From.Size)
					cast.Check(b.values)
				})
			} else if cast.To != expr.Text {
				syntax.Refuse(syntax.Unsupported, cast.From.Offset, "text that is made from an aggregate cannot be cast: cast the aggregate itself")
			}
		}
	})
	if !finished {
		syntax.Refuse(syntax.TooComplex, casts[0].From.Offset, "the casts to or from text have too many values to check: band wide columns first, with FLOOR or CASE")
	}
}
