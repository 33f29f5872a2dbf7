package pgcatalog

import (
	"cmp"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

// A relation can be run any number of times. Nobody changes the rows that it returns.
type relation struct {
	columns []Column
	rows    func() [][]expr.Value
}

// A name is a column that a SELECT can read.
type name struct {
	Column
	table string
	slot  int
	// needsTable is set for the other side's column of a USING, and isHidden keeps that and tableoid out of a star.
	needsTable, isHidden bool
}

// A source is one loop of a SELECT's nested loops.
type source struct {
	rows  func() [][]expr.Value
	slots []int
	// needs are the slots that its rows depend on. Without any, it runs once, and can have an index.
	needs []int
	// The right side of a LEFT JOIN is padded: it gives NULLs if no row passes on.
	isPadded bool
	on       []condition

	// Once the loops are in order, filters are the conditions of WHERE that this one completes, and key may be an equality that finds its rows.
	filters []formula
	key     *[2]formula
	index   map[expr.Value][][]expr.Value
}

// A condition is one term of an AND.
type condition struct {
	formula
	sides *[2]formula // of an equality that an index can serve
}

// from is a FROM with its WHERE. The conditions of inner joins are among the latter's.
type from struct {
	sources    []*source
	conditions []condition
}

func (m *machine) conditions(e *syntax.Expr, in *scope) (all []condition) {
	if e == nil {
		return nil
	}
	if e.Kind == syntax.Operator && e.Text == "and" {
		for _, term := range e.Args {
			all = append(all, m.conditions(term, in)...)
		}
		return all
	}
	c := condition{formula: m.compileAs(e, in, pgtype.BoolOID)}
	if e.Kind == syntax.Operator && e.Text == "=" && e.Find(func(part *syntax.Expr) bool { return part.Kind == syntax.Nested }) == nil {
		left, right := m.compile(e.Args[0], in), m.compile(e.Args[1], in)
		common := expr.Common(left.node, right.node).Type
		if left.node, right.node = expr.Coerce(left.node, common), expr.Coerce(right.node, common); common < expr.Numeric { // so equal values are ==
			c.sides = &[2]formula{left, right}
		}
	}
	return []condition{c}
}

// addTo adds an item of FROM to some loops, and its columns to a scope.
func (m *machine) addTo(f *from, item *syntax.FromItem, in *scope) {
	first := len(in.names)
	if item.Join == "" {
		f.sources = append(f.sources, m.source(item, in))
	} else {
		m.addJoin(f, item, in)
	}
	names := in.names[first:]
	for i := range names {
		if names[i].table = cmp.Or(item.Alias, names[i].table); i < len(item.Columns) {
			names[i].Name = item.Columns[i]
		}
	}
}

func (m *machine) addJoin(f *from, join *syntax.FromItem, in *scope) {
	if join.Join == "full" || join.Natural {
		syntax.Refuse(syntax.Unsupported, join.Offset, "the catalog takes no FULL or NATURAL join: write LEFT JOIN, with ON or USING")
	}
	var left, right from
	first, firstRead, firstSlot := len(in.names), len(m.reads), len(m.slots)
	m.addTo(&left, join.Left, in)
	middle, middleRead, middleSlot := len(in.names), len(m.reads), len(m.slots)
	m.addTo(&right, join.Right, in)
	kept, padded, needs := &left, &right, below(m.reads[middleRead:], middleSlot)
	if join.Join == "right" {
		kept, padded, needs = &right, &left, below(m.reads[firstRead:middleRead], firstSlot)
	}
	on := m.conditions(join.On, &scope{parent: in.parent, names: in.names[first:]})
	for _, shared := range slices.Backward(join.Using) {
		sides := [2]*name{findIn(in.names[first:middle], "", shared, join.Offset), findIn(in.names[middle:], "", shared, join.Offset)}
		if sides[0] == nil || sides[1] == nil {
			syntax.Refuse(syntax.UnknownColumn, join.Offset, "both sides of this join need a column %.80q", shared)
		}
		equal := &syntax.Expr{Kind: syntax.Operator, Offset: join.Offset, Text: "=", Args: []*syntax.Expr{sides[0].at(join.Offset), sides[1].at(join.Offset)}}
		on = append(on, m.conditions(equal, in)...)
		merged := *sides[0]
		if join.Join == "right" {
			merged = *sides[1]
		}
		for _, side := range sides {
			side.needsTable, side.isHidden = true, true
		}
		merged.table, middle = "", middle+1
		in.names = slices.Insert(in.names, first, merged)
	}
	f.sources, f.conditions = append(f.sources, kept.sources...), append(f.conditions, kept.conditions...)
	if join.Join == "inner" {
		f.sources, f.conditions = append(f.sources, padded.sources...), slices.Concat(f.conditions, padded.conditions, on)
		return
	}
	side := padded.sources[0]
	if len(padded.sources) > 1 {
		side = m.joined(padded, needs)
	}
	side.isPadded, side.on = true, on
	f.sources = append(f.sources, side)
}

// below returns the slots that were made before some other. Those are an outer query's, or an earlier source's.
func below(slots []int, limit int) []int {
	return slices.DeleteFunc(slices.Clone(slots), func(slot int) bool { return slot >= limit })
}

// joined makes one source of several.
func (m *machine) joined(f *from, needs []int) *source {
	s, each := &source{slots: f.slots(), needs: needs}, m.loops(f)
	s.rows = onceUnless(len(needs) > 0, func() (rows [][]expr.Value) {
		each(func() { rows = append(rows, m.save(s.slots)) })
		return rows
	})
	return s
}

func (f *from) slots() (all []int) {
	for _, s := range f.sources {
		all = append(all, s.slots...)
	}
	return all
}

func onceUnless(varies bool, run func() [][]expr.Value) func() [][]expr.Value {
	var rows [][]expr.Value
	hasRun := false
	return func() [][]expr.Value {
		if varies || !hasRun {
			rows, hasRun = run(), true
		}
		return rows
	}
}

func (m *machine) source(item *syntax.FromItem, in *scope) *source {
	firstRead, firstSlot, visible := len(m.reads), len(m.slots), in.parent
	if item.Lateral || item.Call != nil {
		visible = &scope{parent: in.parent, names: in.names}
	}
	var r relation
	switch {
	case item.Query != nil:
		r = m.query(item.Query, visible)
	case item.Common != nil:
		r = m.query(item.Common.Query, visible)
		for i, renamed := range item.Common.Columns[:min(len(item.Common.Columns), len(r.columns))] {
			r.columns[i].Name = renamed
		}
	case item.Call != nil:
		r = m.rowsOfCall(item, visible)
	default:
		r = m.table(item.Dataset, item.Table, item.Offset)
	}
	s := &source{needs: below(m.reads[firstRead:], firstSlot)}
	s.rows = onceUnless(len(s.needs) > 0, r.rows)
	for _, c := range r.columns {
		s.slots = append(s.slots, m.newSlot())
		in.names = append(in.names, name{Column: Column{Name: c.Name, Type: known(c.Type)}, slot: len(m.slots) - 1, isHidden: c == tableOID})
	}
	return s
}

// loops returns a function that visits each row of a FROM that passes its conditions.
// It takes next any source that an equality leads to, so a list of tables with commas costs what its joins would.
func (m *machine) loops(f *from) func(visit func()) {
	open := map[int]bool{} // the slots of the sources that are not yet in order
	for _, slot := range f.slots() {
		open[slot] = true
	}
	isReady := func(reads, own []int) bool {
		m.compiled(1 + len(reads)/8)
		return !slices.ContainsFunc(reads, func(slot int) bool { return open[slot] && !slices.Contains(own, slot) })
	}
	canRun := func(s *source) bool {
		return isReady(s.needs, nil) && !slices.ContainsFunc(s.on, func(c condition) bool { return !isReady(c.reads, s.slots) })
	}
	rest, conditions := slices.Clone(f.sources), slices.Clone(f.conditions)
	takeReady := func() (ready []formula) {
		conditions = slices.DeleteFunc(conditions, func(c condition) bool {
			if isReady(c.reads, nil) {
				ready = append(ready, c.formula)
			}
			return isReady(c.reads, nil)
		})
		return ready
	}
	constants := takeReady()
	var order []*source
	for len(rest) > 0 {
		at := slices.IndexFunc(rest, func(s *source) bool {
			return canRun(s) && s.findKey(conditions, func(reads []int) bool { return isReady(reads, nil) })
		})
		next := rest[max(at, 0)] // a source needs only earlier ones
		rest, order = slices.Delete(rest, max(at, 0), max(at, 0)+1), append(order, next)
		for _, slot := range next.slots {
			delete(open, slot)
		}
		next.filters = takeReady()
	}
	return func(visit func()) {
		if m.allHold(constants) {
			m.loop(order, visit)
		}
	}
}

// findKey looks for an equality of the source's own columns with values that are ready.
func (s *source) findKey(conditions []condition, isReady func(reads []int) bool) bool {
	if s.isPadded {
		conditions = s.on
	}
	isOthers := func(slot int) bool { return !slices.Contains(s.slots, slot) }
	for _, c := range conditions {
		for i := 0; i < 2 && c.sides != nil && len(s.needs) == 0; i++ {
			own, other := c.sides[i], c.sides[1-i]
			// A column is likelier than a constant to pick few rows.
			if len(own.reads) > 0 && !slices.ContainsFunc(own.reads, isOthers) && isReady(other.reads) && (s.key == nil || len(s.key[1].reads) == 0) {
				s.key = &[2]formula{own, other}
			}
		}
	}
	return s.key != nil
}

func (m *machine) loop(sources []*source, visit func()) {
	if len(sources) == 0 {
		visit()
		return
	}
	s, isMatched := sources[0], false
	for _, row := range m.candidates(s) {
		if m.restore(s.slots, row); slices.ContainsFunc(s.on, func(c condition) bool { return !m.value(c.formula).IsTrue() }) {
			continue
		}
		if isMatched = true; m.allHold(s.filters) {
			m.loop(sources[1:], visit)
		}
	}
	if s.isPadded && !isMatched {
		if m.restore(s.slots, make([]expr.Value, len(s.slots))); m.allHold(s.filters) {
			m.loop(sources[1:], visit)
		}
	}
}

// candidates returns at least those of a source's rows that pass its conditions.
func (m *machine) candidates(s *source) [][]expr.Value {
	if s.key == nil {
		return s.rows()
	}
	if s.index == nil {
		s.index = map[expr.Value][][]expr.Value{}
		for _, row := range s.rows() {
			m.restore(s.slots, row)
			key := m.keep([]expr.Value{m.value(s.key[0])})[0]
			s.index[key] = append(s.index[key], row)
		}
		delete(s.index, expr.Null)
	}
	return s.index[m.value(s.key[1])]
}
