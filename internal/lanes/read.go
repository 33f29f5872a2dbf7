package lanes

import (
	"math"
	"reflect"
	"slices"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/lanes/circuit"
	"ration/internal/lanes/integer"
	"ration/internal/lanes/slab"
	"ration/internal/scan"
)

func (c *compiler) read(n *cohort.Node) relation {
	if n.Table >= len(c.layout.Tables) || c.heights[n.Table] == 0 {
		return emptyRelation(len(n.Columns))
	}
	table, stored, height := c.tables[n.Table], c.layout.Tables[n.Table], c.heights[n.Table]
	perDay := max(1, table.Unit.RowsPerDay, stored.Unit.RowsPerDay)
	mostDays := func(days day.Range) int { return max(1, table.MostDays(days), stored.MostDays(days)) }
	mostRows := func(days day.Range) int { return min(height, mostDays(days)*perDay) }
	// A lane's newest rows come last, so the limits on a patient say which slots are too early to be read.
	// All Reads of a table leave out the same ones, so that their rows can be compared in place.
	early, first := 0, c.firstDays[n.Table]
	fromFirst := day.Range{First: first, Last: max(first, c.layout.Days.Last)}
	if !table.IsUndated() && c.methods != generalMethods {
		early = height - mostRows(fromFirst)
	}
	input := func(p slab.Place) circuit.Value { return c.b.Input(p.Position, height, p.Bits).Slice(early, height) }
	r := relation{mask: input(c.layout.Real(n.Table)), whole: circuit.Yes, most: 1}
	var days integer.Int
	if !table.IsUndated() {
		days = integer.FromBits(input(c.layout.Day(n.Table)), int64(c.layout.Days.First), int64(max(c.layout.Days.First, c.layout.Days.Last)))
		if c.ascentOf(days) == nil {
			c.ascents = append(c.ascents, ascent{bits: days.Bits, span: days.Most - days.Least, ties: perDay, values: mostDays(fromFirst)})
		}
		if at := slices.Index(c.marks, c.markOf(n)); at >= 0 {
			r.mask = input(c.markPlace(at))
		} else {
			r.mask = c.b.And(r.mask, c.Within(days, int64(n.Days.First), int64(n.Days.Last)))
		}
		r.most = min(r.height(), mostRows(n.Days))
		r = r.bounded([]integer.Int{days}, perDay)
	}
	code := func(position int) integer.Code {
		if position == scan.DayColumn {
			return integer.Coded(days.Plus(-int64(n.Days.First)), int64(n.Days.Len()))
		}
		return c.storedCodes(n.Table, input)(position)
	}
	unmarked := &scan.Filter{Op: scan.OpAnd}
	for _, f := range conjuncts(n.Stored) {
		if at, isMarked := c.filterMarks[tableFilter{n.Table, f}]; isMarked {
			r.mask = c.b.And(r.mask, input(c.markPlace(at)))
		} else {
			unmarked.Children = append(unmarked.Children, f)
		}
	}
	r.mask = c.b.And(r.mask, c.Filter(unmarked, code))
	for _, position := range c.columnsWithLaterCodes(n) {
		later := c.b.Within(input(c.layout.Column(n.Table, position)), uint64(table.Columns[position].Size())+1, math.MaxUint32)
		r.mask = c.b.AndNot(r.mask, later)
	}
	r.columns = each(n.Columns, func(position int) integer.Int {
		if position == scan.DayColumn {
			return days
		}
		return c.Read(code(position))
	})
	return r
}

// storedCodes returns the codes of a table's columns, given their planes. A column that the layout lacks is NULL.
func (p *plan) storedCodes(table int, input func(slab.Place) circuit.Value) func(position int) integer.Code {
	planned, stored := p.tables[table].Columns, p.layout.Tables[table].Columns
	return func(position int) integer.Code {
		if position >= len(stored) {
			return integer.Stored(circuit.Zero, int64(planned[position].Size()), 0)
		}
		return integer.Stored(input(p.layout.Column(table, position)), int64(planned[position].Size()), int64(stored[position].Size()))
	}
}

// columnsWithLaterCodes lists the categories in which a code that was declared after the program's revision removes a row from
// a Read. The program has no number for such a code, and would take it for another. Reads that differ only in their columns
// have the same rows.
func (p *plan) columnsWithLaterCodes(n *cohort.Node) (positions []int) {
	planned, stored := p.tables[n.Table].Columns, p.layout.Tables[n.Table].Columns
	for _, other := range p.nodes {
		if other.Op != cohort.Read || other.Table != n.Table || other.Days != n.Days {
			continue
		}
		for _, at := range other.Columns {
			if at != scan.DayColumn && at < len(stored) && stored[at].Size() > planned[at].Size() && reflect.DeepEqual(other.Stored, n.Stored) {
				positions = append(positions, at)
			}
		}
	}
	return positions
}
