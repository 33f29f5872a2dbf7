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

func (p *planner) binder(resolve func(*syntax.Expr) *expr.Node) expr.Binder {
	binder := expr.Binder{Steps: &p.bindSteps, Spent: p.countBinding, Rules: &p.rules, Declared: p.declaredRanges, Resolve: resolve}
	if !p.accepted && !p.seeksDays {
		binder.CheckCast = func(cast expr.TextCast) {
			if !slices.ContainsFunc(p.casts, func(other expr.TextCast) bool { return cast.To == other.To && expr.Equal(cast.From, other.From) }) {
				p.casts = append(p.casts, cast)
			}
		}
	}
	return binder
}

// rowBinder binds expressions of one row, which stand in the named clause.
func (p *planner) rowBinder(clause string) expr.Binder {
	return p.binder(func(e *syntax.Expr) *expr.Node {
		if e.Kind == syntax.Column {
			return p.column(e)
		}
		if _, ok := lookUpAggregate(e); ok {
			syntax.Refuse(syntax.Misplaced, e.Offset, "an aggregate cannot stand in %s: select it, and test it with HAVING", clause)
		}
		return nil
	})
}

// groupBinder binds expressions that may hold aggregates.
func (p *planner) groupBinder() expr.Binder {
	return p.binder(func(e *syntax.Expr) *expr.Node {
		if e.Kind == syntax.Column {
			return p.column(e)
		}
		if form, ok := lookUpAggregate(e); ok {
			return p.bindAggregate(e, form)
		}
		return nil
	})
}

func (p *planner) isColumn(name string) bool {
	return strings.EqualFold(name, p.table.Day.Column) || p.table.Index(name) >= 0
}

func (p *planner) isUnit(e *syntax.Expr) bool {
	if resolved := tree.ColumnOf(e); resolved != nil {
		return resolved.Position == tree.PatientPosition
	}
	return e.Kind == syntax.Column && strings.EqualFold(e.Text, p.table.Unit.Column) && (e.Table == "" || e.Table == p.tree.From.Alias)
}

// column binds a column that the tree has resolved, or one that a flat statement names.
func (p *planner) column(e *syntax.Expr) *expr.Node {
	switch resolved := tree.ColumnOf(e); {
	case p.isUnit(e):
		syntax.Refuse(syntax.ProtectedColumn, e.Offset, "%s is the protected unit and can only be counted: use COUNT(DISTINCT %[1]s)", e.Text)
	case resolved != nil:
		return p.variable(resolved.Position-tree.DayPosition, e.Offset)
	case e.Table != "" && e.Table != p.tree.From.Alias:
		syntax.Refuse(syntax.UnknownColumn, e.Offset, "%s is not in FROM: write %s.%s, or the column alone", e.Table, p.tree.From.Alias, e.Text)
	case strings.EqualFold(e.Text, p.table.Day.Column):
		return p.variable(domain.Day, e.Offset)
	}
	if i := p.table.Index(e.Text); i >= 0 {
		return p.variable(i+1, e.Offset)
	}
	if itemNamed(p.tree, e) != nil && itemNamed(p.tree, e).Kind != syntax.Column {
		syntax.Refuse(syntax.UnknownColumn, e.Offset, "the result column %s can be named only on its own, in GROUP BY or ORDER BY: repeat its expression here", e.Text)
	}
	names := []string{p.table.Day.Column}
	for i := range p.table.Columns {
		names = append(names, p.table.Columns[i].Name)
	}
	tree.RefuseUnknownColumn(e, p.table.Name, names)
	return nil
}

// variable returns a reference to the day or a column. The first one to a category of long values earns more steps.
func (p *planner) variable(number, offset int) *expr.Node {
	if number == domain.Day {
		return expr.NewVariable(domain.Day, expr.Date, 0, offset)
	}
	c := &p.table.Columns[number-1]
	n := tree.VariableOf(c, number, offset)
	if !p.named[number-1] {
		earned := len(c.Values) * (n.Width / bytesPerExtraStep)
		p.steps, p.named[number-1] = max(p.steps, min(p.steps+earned, maxSteps+maxStepsForValues)), true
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
func (p *planner) referent(e *syntax.Expr) *syntax.Expr {
	if e.Kind == syntax.Number {
		return p.tree.Items[tree.ItemAt(e, len(p.tree.Items))].Expr
	}
	if item := itemNamed(p.tree, e); item != nil {
		return item
	}
	return e
}

// hidesAlias reports whether a term of GROUP BY names a column, which there, unlike in ORDER BY, comes
// before an alias. Columns are in lower case, so a quoted "Age" is the column only if it is no alias.
func (p *planner) hidesAlias(e *syntax.Expr) bool {
	if e.Kind != syntax.Column || !p.isColumn(e.Text) {
		return false
	}
	item := itemNamed(p.tree, e)
	if e.Text == strings.ToLower(e.Text) || item == nil || item.Kind == syntax.Column && strings.EqualFold(item.Text, e.Text) {
		return true
	}
	p.rules.ChangedIn(expr.Sampler030)
	return !p.rules.Has(expr.Sampler030)
}

// bindResult binds all that is computed per group, and returns the distinct keys.
func (p *planner) bindResult() (keys []*expr.Node) {
	binder := p.groupBinder()
	p.result.Columns = make([]answer.Column, len(p.tree.Items))
	for i, item := range p.tree.Items {
		p.result.Columns[i] = answer.Column{Name: item.Name, Value: binder.Bind(item.Expr)}
	}
	p.result.Having = binder.Condition(p.tree.Having)
	for _, o := range p.tree.OrderBy {
		p.result.Order = append(p.result.Order, answer.SortKey{Value: binder.Bind(p.referent(o.Expr)), Descending: o.Descending, NullsFirst: o.NullsFirst})
	}
	if len(p.aggregates) == 0 {
		syntax.Refuse(syntax.RawRows, p.tree.Items[0].Expr.Offset, "rows cannot be selected, only statistics about them: add COUNT(*), SUM or AVG, and GROUP BY the other columns")
	}

	for _, e := range p.tree.GroupBy {
		if !p.hidesAlias(e) {
			e = p.referent(e)
		}
		key := p.rowBinder("GROUP BY").Bind(e)
		p.groupBy = append(p.groupBy, key)
		if i := slices.IndexFunc(keys, func(other *expr.Node) bool { return expr.Equal(key, other) }); i >= 0 {
			p.recheckSame(key, keys[i])
		} else if key.Op != expr.Constant {
			keys = append(keys, key)
			p.bindsWhole(key)
		}
		p.spend(key, len(keys)*key.Size)
	}
	p.result.Slots = len(p.aggregates) + len(keys)

	for i := range p.result.Columns {
		o := &p.result.Columns[i]
		o.Noisy = o.Value.Find(func(n *expr.Node) bool { return n.Reads >= p.FirstSlot() }) != nil
		o.Value = p.grouped(o.Value, keys)
	}
	for i := range p.result.Order {
		p.result.Order[i].Value = p.grouped(p.result.Order[i].Value, keys)
	}
	if p.result.Having != nil {
		p.result.Having = p.grouped(p.result.Having, keys)
	}
	return keys
}

// bindsWhole lists an expression, which may be nil, for noteUndeclared, and checks its constant parts.
func (p *planner) bindsWhole(n *expr.Node) {
	if n != nil {
		p.refuseRounded(n, n.Folded)
		p.expressions = append(p.expressions, n)
	}
}

// grouped makes n read the keys in place of the columns.
func (p *planner) grouped(n *expr.Node, keys []*expr.Node) *expr.Node {
	p.bindsWhole(n)
	p.spend(n, n.Size*max(1, len(keys)))
	return n.Rewrite(func(part *expr.Node) *expr.Node {
		for i, key := range keys {
			if expr.Equal(part, key) {
				p.recheckSame(part, key)
				return part.StandIn(p.result.KeySlot(i))
			}
		}
		if part.Op == expr.Variable && part.Reads < p.FirstSlot() {
			syntax.Refuse(syntax.Ungrouped, part.Offset, "this column has many values in a group: add it to GROUP BY, or put it inside an aggregate")
		}
		return nil
	})
}
