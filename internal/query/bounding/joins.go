package bounding

import (
	"encoding/binary"

	"ration/internal/cohort"
)

// The rules of the operators that have two inputs. See question.

// The sides of a join.
const left, right = 0, 1

// fromSide bounds a join's pairs from one side, the driver. It returns the driver's own count, and the
// count of the other side's rows that can match any one of those. The pairs are at most the first times the second's total.
//
// Proof: where the condition equates a column of the other side with an expression of the driver's wanted
// and fixed columns, all rows that match one list of the driver's values agree on that column. So it is fixed for them.
// Where it keeps a kept day within some distance of such a column, those rows lie on at most MostDays days of so short a range.
func (a *Analysis) fromSide(node *cohort.Node, driver int, q question) (own, matches Count) {
	row, width := a.inputColumns(node), len(a.Columns(node.Inputs[left]))
	from, to := [2]int{0, width}, [2]int{width, len(row)}
	known := q.fixed
	for position := from[driver]; position < to[driver]; position++ {
		if q.rows || q.wanted.has(position) {
			known = known.with(position)
		}
	}
	matching := q
	for _, pair := range equalities(node.Where) {
		if position, found := a.renumbered(pair[0], row); found && fieldsOf(len(row), pair[1]).without(known).isEmpty() {
			matching.fixed = matching.fixed.with(position)
		}
	}
	other := left + right - driver
	matchesGiven := func(fixed set) Count {
		return a.most(node.Inputs[other], question{q.rows, q.wanted, fixed}.part(from[other], to[other]))
	}
	matches = matchesGiven(matching.fixed)
	tested := fieldsOf(len(row), node.Where).positions()
	for _, date := range tested {
		for _, origin := range tested {
			if !row[date].KeptDay || matching.fixed.has(date) || date < from[other] || date >= to[other] || !known.has(origin) {
				continue
			}
			if days := a.distance(node.Where, date, origin, row).Size(); days < row[date].Size() {
				matches = matches.capped(matchesGiven(matching.fixed.with(date)).Total * float64(a.dataset.Unit.MostDays(int(days))))
			}
		}
	}
	return a.most(node.Inputs[driver], q.part(from[driver], to[driver])), matches
}

// MostMatches bounds the right rows that match one left row of a node with two inputs.
func (a *Analysis) MostMatches(node *cohort.Node) float64 {
	_, matches := a.fromSide(node, left, rowsGiven(noColumns(len(a.inputColumns(node)))))
	return matches.Total
}

// join can be driven from either side, and has no pair unless both sides have a row.
func (a *Analysis) join(node *cohort.Node, q question) Count {
	lefts, forLeft := a.fromSide(node, left, q)
	rights, forRight := a.fromSide(node, right, q)
	// A bound on the matches of one row holds for each of the driver's rows, so it may be the one that is multiplied.
	return lefts.times(forLeft.Total).and(forLeft.times(lefts.Total)).and(rights.times(forRight.Total)).and(forRight.times(rights.Total))
}

// semi yields some of its left rows, and none unless the right side has a row. They are also
// at most the left rows that match each list of values of the right columns that the condition reads.
func (a *Analysis) semi(node *cohort.Node, q question) Count {
	tested := fieldsOf(len(a.inputColumns(node)), node.Where)[len(q.fixed):]
	rights, matches := a.fromSide(node, right, question{q.rows, q.wanted + tested, q.fixed + noColumns(len(tested))})
	return a.most(node.Inputs[left], q).and(rights.times(matches.Total)).needing(rights)
}

// attach yields each left row once. Within a patient, its aggregates are functions of the left columns that they and the condition read.
func (a *Analysis) attach(node *cohort.Node, q question) Count {
	width := len(a.Columns(node.Inputs[left]))
	below := q.part(0, width)
	if q.rows || q.wanted[width:].isEmpty() {
		return a.most(node.Inputs[left], below)
	}
	// Each list of the wanted left values also has at most as many lists of aggregates as their domains allow.
	count := a.most(node.Inputs[left], below).times(a.combinations(a.Columns(node)[width:], q.wanted[width:]).Total)
	read := []*cohort.Expr{node.Where}
	for _, aggregate := range node.Aggregates {
		read = append(read, aggregate.Value)
	}
	below.wanted = below.wanted.union(fieldsOf(len(a.inputColumns(node)), read...)[:width])
	return count.and(a.most(node.Inputs[left], below))
}

// leftJoin yields each left row's matches, or else one padded row. Rows that share their wanted values may do both, which adds one list of values.
// A left row needs no right row, so the right side is no anchor.
func (a *Analysis) leftJoin(node *cohort.Node, q question) Count {
	lefts, matches := a.fromSide(node, left, q)
	if width := len(a.Columns(node.Inputs[left])); q.rows || q.wanted[width:].isEmpty() {
		return lefts.times(max(1, matches.Total)).and(lefts.plus(matches.times(lefts.Total)))
	}
	return lefts.times(matches.Total + 1).and(lefts.plus(matches.times(lefts.Total)))
}

// fullJoin yields the rows of a left join, and some right rows once each. With no condition, it pads a side only if that has no row.
func (a *Analysis) fullJoin(node *cohort.Node, q question) Count {
	width := len(a.Columns(node.Inputs[left]))
	lefts, rights := a.most(node.Inputs[left], q.part(0, width)), a.most(node.Inputs[right], q.part(width, len(q.fixed)))
	count := a.leftJoin(node, q).plus(rights)
	if node.Where == nil {
		count = count.capped(max(1, lefts.Total) * max(1, rights.Total))
	}
	return count
}

// expand yields, for each row, the public rows that have its key, or else at most one padded row. Those rows are known, so they are counted.
func (a *Analysis) expand(node *cohort.Node, q question) Count {
	width := len(a.Columns(node.Inputs[0]))
	below, public := q.part(0, width), q.part(width, len(q.fixed))
	if !q.rows && public.wanted.isEmpty() {
		return a.most(node.Inputs[0], below)
	}
	below.wanted = below.wanted.union(fieldsOf(width, node.Values...))
	public.fixed = public.fixed.union(allColumns(len(node.Values)))
	return a.most(node.Inputs[0], below).times(a.mostPublic(node.Public, public))
}

// mostPublic answers a question about at least one known row.
func (a *Analysis) mostPublic(rows [][]int64, q question) (most float64) {
	a.spend(3 * len(rows))
	name := func(row []int64, positions []int) string {
		var text []byte
		for _, position := range positions {
			text = binary.AppendVarint(text, row[position])
		}
		return string(text)
	}
	fixed, wanted := q.fixed.positions(), q.wanted.positions()
	counts, seen := map[string]float64{}, map[[2]string]bool{}
	for _, row := range rows {
		class := name(row, fixed)
		if !q.rows {
			values := [2]string{class, name(row, wanted)}
			if seen[values] {
				continue
			}
			seen[values] = true
		}
		counts[class]++
		most = max(most, counts[class])
	}
	return most
}
