package lower

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/query/bounding"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/query/tree"
	"ration/internal/schema"
)

func needOf(a *tree.Aggregate) need {
	wanted := need{distinct: true}.reading(a.Expressions()...)
	forEachPart(a.Expressions(), func(part *tree.Expr) {
		wanted.distinct = wanted.distinct && (!tree.IsAggregate(part) || clausesOf(part).Distinct)
	})
	return wanted
}

// deriver rewrites an aggregate to read a derived table, and adds that table's columns as it meets the need for them.
type deriver struct {
	*lowering
	root    rows
	keys    []*tree.Expr
	day     *tree.Column // that is the table's day, or nil
	table   *schema.Schema
	program *cohort.Program

	neverNull   []bool       // see Derived
	rounded     []string     // see Derived
	roundedKeys []*tree.Expr // that stand for cut values
	replaced    []replacement
	references  []*tree.Expr // to the table's columns, which are bound once the table is complete
}

// use is what an aggregate does with an expression.
type use uint8

const (
	asKey use = iota
	asAmount
	asRank // the argument of a percentile
)

type replacement struct {
	of  *expr.Node
	use use
	by  *tree.Expr
}

// derivedDay is the name of the derived table's day.
const derivedDay = "derived day"

func (l *lowering) newDeriver(root rows, keys []*tree.Expr) *deriver {
	d := &deriver{lowering: l, root: root, keys: keys, program: &cohort.Program{}}
	// The aggregate's sensitivities are then those of one row. The planner scales them by the program's reach.
	unit := l.dataset.Unit
	unit.RowsPerDay = 1
	d.table = &schema.Schema{Name: l.dataset.Name, Cap: l.dataset.Cap, Unlock: l.dataset.Unlock, Unit: unit, Day: schema.Day{Column: derivedDay}}
	return d
}

// derive builds the derived table on root. Its day is that of counted, if that is not nil.
func (l *lowering) derive(root rows, original *syntax.Select, counted *tree.Column) *Derived {
	if original.Statistic != nil {
		return l.deriveInputs(root, original)
	}
	d := l.newDeriver(root, original.GroupBy)
	derived := &Derived{Program: d.program, TableDays: d.chooseDay(counted)}
	if c := d.on(root); d.day != nil && l.omitsGroups {
		if spans := c.domainOf(c.column(d.day)).Spans; len(spans) > 1 && l.rules.Mends(expr.Sampler050) {
			derived.DaysWithRows = spans
		}
	}
	derived.CountsByDay = counted != nil && d.day == counted

	s := *original
	s.Where, s.Items, s.GroupBy, s.OrderBy = nil, slices.Clone(s.Items), slices.Clone(s.GroupBy), slices.Clone(s.OrderBy)
	d.keys = s.GroupBy
	for i, key := range d.keys {
		d.keys[i] = d.withPlaces(key)
	}
	s.GroupBy = nil
	for _, key := range d.keys {
		s.GroupBy = append(s.GroupBy, d.ofRow(key, asKey))
	}
	for i := range s.Items {
		s.Items[i].Expr = d.ofGroup(d.withPlaces(s.Items[i].Expr))
	}
	for i := range s.OrderBy {
		s.OrderBy[i].Expr = d.ofGroup(d.withPlaces(s.OrderBy[i].Expr))
	}
	if l.omitsGroups {
		derived.KeyTests = slices.DeleteFunc(l.aggregate.KeyTests(), d.isNeedless)
		for position, key := range d.keys {
			if values := d.valuesRuledOut(key); values != nil {
				derived.KeyTests = append(derived.KeyTests, tree.Excluding(key, position, values))
			}
		}
	}
	s.Having = d.ofGroup(d.withPlaces(s.Having))

	derived.NeverNull = d.neverNull
	if derived.Rounded, derived.RoundsKey = d.rounded, d.roundedKeys != nil; derived.RoundsKey {
		d.checkRoundedKeys(&s)
	}
	d.program.Root, derived.Aggregate = d.root.node, &tree.Aggregate{Input: tree.NewTable(d.table), Select: &s}
	for _, reference := range d.references {
		columns := derived.Aggregate.Input.Columns
		reference.Bound = columns[slices.IndexFunc(columns, func(column *tree.Column) bool { return column.Name == reference.Text })]
	}
	return derived
}

// checkRoundedKeys refuses a test or a rounding of a key after GROUP BY, if the derived table has only its first places.
func (d *deriver) checkRoundedKeys(s *syntax.Select) {
	isRounded := func(e *tree.Expr) bool { return slices.Contains(d.roundedKeys, e) }
	exprs := append(tree.SortKeys(s.OrderBy), s.Having)
	for _, item := range s.Items {
		exprs = append(exprs, item.Expr)
	}
	step := cmp.Or(tree.FindStep(isRounded, exprs...), d.aggregate.FindOuterStep(func(i int) bool { return s.Items[i].Expr.Find(isRounded) != nil }))
	if step != nil && d.rules.Mends(expr.Sampler060) {
		syntax.Refuse(syntax.Unsupported, step.Offset, "a quotient or a function's result keeps only nine decimal places as a key, so this could put a group on the wrong side: "+
			"test it in WHERE before GROUP BY, or group by its ROUND")
	}
}

// isNeedless reports whether a column's domain already reflects a test. It also drops the test of a key that is rounded in the derived table.
func (d *deriver) isNeedless(test tree.KeyTest) bool {
	isReflected := test.ReadsOneColumn()
	for key := range test.Keys {
		if v := d.on(d.root).compile(key); v.cut || d.isEndless(v) {
			return true
		}
		isReflected = isReflected && key.Kind == syntax.Column && d.bind(key).Type != expr.Boolean
	}
	return isReflected
}

// chooseDay gives the table a day if a limit or a key goes by a kept day, and returns its range. A key of
// the day lowers the price, since a patient has few days in a group, and its periods are marked if they are partial.
func (d *deriver) chooseDay(counted *tree.Column) day.Range {
	candidates := []*tree.Column{counted}
	for _, key := range d.keys {
		if columns := columnsOf(key); len(columns) == 1 {
			candidates = append(candidates, columns[0])
		}
	}
	c := d.on(d.root)
	for _, column := range candidates {
		if column == nil {
			continue
		}
		if domain := c.domainOf(c.column(column)); domain.KeptDay && domain.Null == bounding.NeverNull {
			first, last := domain.Ends()
			d.day, d.program.Day = column, c.column(column).number
			return day.Range{First: day.Day(first), Last: day.Day(last)}
		}
	}
	return day.Range{First: d.days.First, Last: d.days.First}
}

// withPlaces writes out the places of each decimal that becomes text. Its derived column has only those that its values need.
func (d *deriver) withPlaces(e *tree.Expr) *tree.Expr {
	return e.Rewrite(func(part *tree.Expr) *tree.Expr {
		if (part.Kind != syntax.Cast || part.Text == "interval") && !isOperator(part, "||") && part.Text != "concat" || part.Find(tree.IsAggregate) != nil || d.bind(part).Type != expr.Text {
			return nil
		}
		return part.Map(func(arg *tree.Expr) *tree.Expr {
			n := d.bind(arg)
			if arg = d.withPlaces(arg); n.Type != expr.Numeric || n.Op == expr.Constant || n.Places() <= 0 || !d.rules.Mends(expr.Sampler050) {
				return arg
			}
			places := &tree.Expr{Kind: syntax.Number, Offset: arg.Offset, Text: strconv.Itoa(n.Places())}
			return &tree.Expr{Kind: syntax.Call, Offset: arg.Offset, Text: "round", Args: []*tree.Expr{arg, places}}
		})
	})
}

// ofGroup rewrites an expression of keys and aggregates.
func (d *deriver) ofGroup(e *tree.Expr) *tree.Expr {
	return e.Rewrite(func(part *tree.Expr) *tree.Expr {
		d.spend(4)
		isKey := func(key *tree.Expr) bool {
			return key.Kind == part.Kind && part.Find(tree.IsAggregate) == nil && expr.Equal(d.bind(key), d.bind(part))
		}
		switch {
		case tree.IsAggregate(part):
			return d.ofAggregate(part)
		case tree.ColumnOf(part) != nil || len(columnsOf(part)) > 0 && slices.ContainsFunc(d.keys, isKey):
			return d.ofRow(part, asKey)
		}
		return nil
	})
}

func (d *deriver) ofAggregate(call *tree.Expr) *tree.Expr {
	if call.Text != "count" || len(call.Args) != 1 || tree.RoleOf(call.Args[0]) == tree.Plain {
		purpose := asAmount
		if clausesOf(call).Within != nil || call.Text == "median" || call.Text == "min" || call.Text == "max" {
			purpose = asRank
		} else if call.Text != "count" && len(call.Args) == 1 {
			d.noteWideBound(call.Args[0])
		}
		if rewritten := d.ofEndlessAggregate(call, purpose); rewritten != nil {
			return rewritten
		}
		return call.Map(func(part *tree.Expr) *tree.Expr { return d.ofRow(part, purpose) })
	}
	c, clauses := d.on(d.root), clausesOf(call)
	d.noteUndeclared(call)
	identifier, count := c.compile(call.Args[0]), &tree.Expr{Kind: syntax.Call, Offset: call.Offset, Text: "count", Clauses: &syntax.Clauses{Star: true}}
	counts := all(c.test(clauses.Filter), not(isNull(identifier.number)))
	switch {
	case !clauses.Distinct:
	case identifier.role == tree.Patient:
		count.Args, count.Clauses = []*tree.Expr{d.reference(d.table.Unit.Column, call.Offset)}, &syntax.Clauses{Distinct: true}
	case identifier.role == tree.SharedID:
		syntax.Refuse(syntax.CrossesPatients, call.Offset, "several patients share this ID, so its different values cannot be counted: "+
			"count pairs, as in COUNT(DISTINCT (%s, ...)), or declare the column as a category and group by it", d.dataset.Unit.Column)
	default:
		d.noteTrustedID(call.Args[0])
		counts = all(counts, d.isFirstInGroup(identifier.number, counts))
	}
	if asWhere(counts) != nil {
		count.Filter = d.booleanColumn(counts, call.Offset)
	}
	return count
}

// noteWideBound notes an amount whose only bound is the most rows that a patient can have.
func (d *deriver) noteWideBound(amount *tree.Expr) {
	c := d.on(d.root)
	isCapped := func(part *expr.Node) bool {
		return part.Op == expr.In || part.Function == expr.Smaller || part.Function == expr.Less || part.Function == expr.AtMost
	}
	for _, column := range columnsOf(amount) {
		if v := c.column(column); v.grows && d.bind(amount).Find(isCapped) == nil {
			_, high := c.domainOf(v).Ends()
			d.note("One patient's %s can reach %s, and the noise is in proportion. Cap it with LEAST for less noise.", strings.ToUpper(column.Name), expr.AppendNumber(nil, v.decode(high)))
		}
	}
}

// isFirstInGroup returns a test that one row passes of all those in a group that agree on some values. Counting those counts different IDs.
func (d *deriver) isFirstInGroup(values ...*cohort.Expr) *cohort.Expr {
	place := cohort.At(d.width(d.root))
	d.root = d.sorted(cohort.Window, d.root, d.keys, nil)
	d.root.node.Values, d.root.node.Aggregates = append(d.root.node.Values, values...), []cohort.Aggregate{{Function: cohort.RowNumber}}
	return equal(place, always)
}

// ofRow rewrites an expression of one row. One that reads a single column stays as it is, over a derived copy of
// that column, since the aggregate's own planner knows best what to do with it. The program computes any other.
func (d *deriver) ofRow(e *tree.Expr, purpose use) *tree.Expr {
	columns := columnsOf(e)
	if len(columns) == 0 {
		return e
	}
	if len(columns) == 1 {
		if by := d.ofOpenEnd(e, columns[0], purpose); by != nil {
			return by
		}
	}
	c, n := d.on(d.root), d.bind(e)
	if i := slices.IndexFunc(d.replaced, func(r replacement) bool { return r.use == purpose && r.of.Type == n.Type && expr.Equal(r.of, n) }); i >= 0 {
		return d.replaced[i].by
	}
	d.spend(len(d.replaced))
	d.noteUndeclared(e)
	var by *tree.Expr
	only := c.column(columns[0])
	switch {
	case d.day != nil && tree.ColumnOf(e) == d.day:
		by = d.reference(derivedDay, e.Offset)
	case len(columns) == 1 && c.looksUpConcept(n, only):
		by = d.computedByProgram(e, purpose)
	case len(columns) == 1 && e.Kind != syntax.Column && !expr.IsPartOfPeriod(e) && only.role == tree.Plain && !only.cut && fitsColumn(c.domainOf(only)):
	case purpose != asKey && (isOperator(e, "and") || isOperator(e, "or")): // so that a rate's dividend is seen to be part of its divisor
	case isOperator(e, "||") || e.Kind == syntax.Call && e.Text == "concat":
	default:
		by = d.computedByProgram(e, purpose)
	}
	if by == nil && e.Kind == syntax.Column {
		syntax.Refuse(syntax.NeedsBound, e.Offset, "one patient can make this so large that hiding them would drown the answer in noise: cap it, as in LEAST(total, 10000)")
	}
	if by == nil {
		by = e.Map(func(part *tree.Expr) *tree.Expr { return d.ofRow(part, purpose) })
	}
	d.replaced = append(d.replaced, replacement{n, purpose, by})
	return by
}
