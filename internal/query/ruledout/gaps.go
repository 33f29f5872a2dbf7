package ruledout

import (
	"slices"

	"ration/internal/query/expr"
	"ration/internal/query/tree"
	"ration/internal/schema"
)

// The model leaves some things out, such as how a patient's count relates to their other rows. A group that it allows may then still be
// impossible. This file notes what was left out, and which stored columns that could restrict, so that a key which reads one can be refused.

// storedColumn is a column of a table, however often the table is read.
type storedColumn struct {
	table    *schema.Schema
	position int // as in tree.Column, or howManyRows
}

// howManyRows stands for the number of a patient's rows in a table, which their counts, sums and ranks share.
const howManyRows = -1

// A gap is a fact about all of a patient's rows in a relation, which the conditions do not state.
type gap struct {
	relation *tree.Relation
	columns  map[storedColumn]bool // only of the relation's tables
	// bindsOwnRows says that it can also restrict the row that was chosen from its own relation, as a count under FILTER can.
	bindsOwnRows bool
	// isUnused says that no key or condition has asked about it.
	isUnused bool
	// isStated says that it is the lack of a match, and that a ban states it after all. statesNone says that one states what a count of 0 means.
	isStated, statesNone bool
	isTotal              bool
	// unlessFirst is a further gap about a rank, which is unused if the rank may as well be 1.
	unlessFirst *gap
}

// leaveOut notes a gap about what some expressions say of a relation's rows.
func (m *model) leaveOut(relation *tree.Relation, terms ...*tree.Expr) *gap {
	g, met := &gap{relation: relation, columns: map[storedColumn]bool{}}, map[*tree.Expr]bool{nil: true}
	for i := 0; i < len(terms); i++ {
		e := terms[i]
		if m.spend(1); met[e] {
			continue
		}
		met[e], terms = true, append(slices.Clip(terms), e.Parts()...)
		switch c := tree.ColumnOf(e); {
		case c == nil || c.Role == tree.Patient:
		case c.Of.Op == tree.Table:
			if g.covers(c.Of) {
				g.columns[storedColumn{c.Of.Table, c.Position}] = true
			}
		case c.Of.Op == tree.Union:
			for _, arm := range c.Of.Arms {
				terms = append(terms, arm[c.Position])
			}
		default:
			terms = append(terms, c.Value)
		}
	}
	m.gaps = append(m.gaps, g)
	return g
}

// leaveOutAbsence notes that a patient may have no row of a relation which passes some conditions.
func (m *model) leaveOutAbsence(relation *tree.Relation, conditions ...*tree.Expr) *gap {
	for under := range relation.Walk {
		conditions = slices.Concat(conditions, under.Conditions)
	}
	return m.leaveOut(relation, conditions...)
}

// leaveOutTotal notes that an unknown follows from how many rows a column's input has, and from some of their values.
func (m *model) leaveOutTotal(total *tree.Expr, c *tree.Column) *gap {
	input, terms := c.Of.Inputs[0], slices.Clone(c.Value.Args)
	if c.Value.Clauses != nil {
		terms = append(terms, c.Value.Filter)
	}
	var g *gap
	if c.Of.Op == tree.Group && c.Of.Keys == 0 {
		g = m.leaveOutAbsence(input, terms...)
	} else { // the input's conditions hold of the chosen row too
		g = m.leaveOut(input, terms...)
		g.bindsOwnRows = true
	}
	g.addNumbersOfRows()
	g.isTotal, total.Bound.(*unknown).gap = true, g
	return g
}

func (g *gap) addNumbersOfRows() {
	for under := range g.relation.Walk {
		if under.Op == tree.Table && !under.Table.IsUndated() {
			g.columns[storedColumn{under.Table, howManyRows}] = true
		}
	}
}

func (g *gap) covers(read *tree.Relation) bool {
	for under := range g.relation.Walk {
		if under == read {
			return true
		}
	}
	return false
}

// joinsTotal reports whether the gap is a join's lack of a match, and another is a total on its right side. That total exists only where there is a match.
func (g *gap) joinsTotal(other *gap) bool {
	return !g.isTotal && other.isTotal && g.covers(other.relation)
}

// excuseFirstRanks marks the gaps that are unused because no key reads their rank, and every condition lets it be 1.
func (m *model) excuseFirstRanks(formulas []formula) {
	p := &Problem{unknowns: m.unknowns, spend: m.spend}
	for index, u := range m.unknowns {
		if u.gap == nil || u.gap.unlessFirst == nil {
			continue
		}
		p.allowAll()
		p.set(index, choices{1, 1})
		u.gap.unlessFirst.isUnused = !slices.ContainsFunc(formulas, func(f formula) bool {
			return slices.Contains(f.reads, index) && (f.key >= 0 || p.bound(f).Truths()&expr.True == 0)
		})
	}
}

// isInDoubt reports whether a gap could rule out some value of a problem's keys. top is the row that gives those.
func (m *model) isInDoubt(p *Problem, top *row) bool {
	read := slices.Clone(p.ofKeys)
	for _, condition := range p.conditions {
		if !condition.relates {
			read = append(read, condition.reads...)
		}
	}
	for _, index := range slices.Compact(slices.Sorted(slices.Values(read))) {
		u := m.unknowns[index]
		if !slices.Contains(p.ofKeys, index) && u.row != top {
			continue
		}
		// Two rows of one table can be one row, unless the patient has several.
		needsSeveral := u.stored != nil && slices.ContainsFunc(p.ofKeys, func(other int) bool {
			v := m.unknowns[other]
			return v.stored != nil && v.stored.Of == u.stored.Of && v.row != u.row && slices.Contains(p.ofKeys, index)
		})
		m.spend(len(m.gaps) + len(p.ofKeys))
		if slices.ContainsFunc(m.gaps, func(g *gap) bool { return g.restricts(u, needsSeveral) }) {
			return true
		}
	}
	return false
}

func (g *gap) restricts(u *unknown, needsSeveralRows bool) bool {
	switch {
	case g.isUnused || u.gap == g || g.isStated && (u.gap == nil || u.gap.isStated):
		return false
	case u.gap != nil:
		onlyAsksForAny := g.isStated && u.gap.statesNone || g.statesNone && u.gap.isStated
		ignoresNumbers := onlyAsksForAny || g.joinsTotal(u.gap) || u.gap.joinsTotal(g)
		for column := range u.gap.columns {
			if g.columns[column] && (column.position != howManyRows || !ignoresNumbers) {
				return true
			}
		}
		return false
	case u.stored == nil:
		return false
	}
	read := u.stored.Of
	return g.columns[storedColumn{read.Table, u.stored.Position}] && (g.bindsOwnRows || !g.covers(read)) ||
		needsSeveralRows && g.isTotal && g.columns[storedColumn{read.Table, howManyRows}]
}
