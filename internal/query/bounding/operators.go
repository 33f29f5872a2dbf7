package bounding

import (
	"slices"

	"ration/internal/cohort"
	"ration/internal/scan"
)

// question is all that an operator is ever asked. Take any of one patient's rows that agree on the fixed columns, with NULL equal to NULL.
// How many of them can there be, or, unless rows is set, how many different lists of values can they have in the wanted columns?
//
// Wanting more columns, or fixing fewer, can only raise the answer. So a rule may always pass on such a question in place of its own.
type question struct {
	rows          bool
	wanted, fixed set
}

type asked struct {
	node *cohort.Node
	question
}

func rowsGiven(fixed set) question { return question{true, noColumns(len(fixed)), fixed} }

// part returns the question about some adjacent columns alone.
func (q question) part(from, to int) question {
	return question{q.rows, q.wanted[from:to], q.fixed[from:to]}
}

// Rows bounds the rows that a node yields for one patient.
func (a *Analysis) Rows(node *cohort.Node) Count {
	return a.most(node, rowsGiven(noColumns(len(a.Columns(node)))))
}

// most answers a question by the operator's own rule, and by what the domains of its columns add to that.
func (a *Analysis) most(node *cohort.Node, q question) Count {
	row := a.Columns(node)
	a.spend(4 + len(row))
	for i, domain := range row {
		if len(domain.Spans) <= 1 && domain.Size() <= 1 { // all rows agree on it
			q.fixed = q.fixed.with(i)
		}
	}
	if q.wanted = q.wanted.without(q.fixed); q.rows {
		q = rowsGiven(q.fixed)
	}
	count, known := a.counts[asked{node, q}]
	if known {
		return count
	}
	if count = a.byRule(node, q); !q.rows {
		count = count.and(a.most(node, rowsGiven(q.fixed))).and(a.combinations(row, q.wanted))
	}
	a.counts[asked{node, q}] = count
	return count
}

// combinations multiplies the numbers of values of some columns. A patient with j days has at most j values in a column of kept days.
func (a *Analysis) combinations(row []Domain, wanted set) Count {
	count, hasDay := Count{Total: 1, PerDay: 1}, false
	for _, position := range wanted.positions() {
		perDay, domain := count.PerDay, row[position]
		if count = count.times(a.mostValues(domain)); domain.KeptDay && domain.Null == NeverNull && !hasDay {
			count.PerDay, hasDay = perDay, true
		}
	}
	return count
}

// byRule applies an operator's rule. No operator makes a row for a patient whose inputs have none, so a patient with no day has no row.
func (a *Analysis) byRule(node *cohort.Node, q question) Count {
	switch node.Op {
	case cohort.Read:
		return a.read(node, q)
	case cohort.Filter:
		return a.filter(node, q)
	case cohort.Anti: // which yields some of its left rows
		return a.most(node.Inputs[0], q)
	case cohort.Project:
		return a.project(node.Inputs[0], node.Values, q)
	case cohort.Union:
		return a.union(node, q)
	case cohort.Semi:
		return a.semi(node, q)
	case cohort.Attach:
		return a.attach(node, q)
	case cohort.Join:
		return a.join(node, q)
	case cohort.LeftJoin:
		return a.leftJoin(node, q)
	case cohort.FullJoin:
		return a.fullJoin(node, q)
	case cohort.Expand, cohort.LeftExpand:
		return a.expand(node, q)
	case cohort.Group:
		return a.group(node, q)
	case cohort.Window:
		return a.window(node, q)
	case cohort.Top:
		return a.top(node, q)
	}
	panic("an operator has no rule that bounds a patient")
}

// read: loading keeps at most RowsPerDay rows of each of a patient's days, and at most MostDays days of a range.
// A table of patients yields its one row only for a patient who has a day in another read. That row is on no day, so it is no anchor.
func (a *Analysis) read(node *cohort.Node, q question) Count {
	if node.Stored != nil && node.Stored.Op == scan.OpFalse {
		return Count{}
	}
	table := a.dataset.Tables[node.Table]
	if table.IsUndated() {
		return Count{Total: 1, PerDay: 1}
	}
	days, values := float64(table.MostDays(node.Days)), 1.0
	for i, position := range node.Columns {
		if position == scan.DayColumn && q.fixed.has(i) {
			days = min(days, 1)
		} else if position != scan.DayColumn && q.wanted.has(i) {
			values = min(values*a.Columns(node)[i].Size(), beyond)
		}
	}
	perDay := float64(table.Unit.RowsPerDay)
	if !q.rows {
		perDay = min(perDay, values)
	}
	return Count{perDay * days, perDay, []Anchor{{[]*cohort.Node{node}, 1}}}
}

// filter yields some of its input's rows. Two kinds of condition give a lower bound. Each divides the rows into classes, and
// bounds one class by fixing a column.
//
//   - A column that is left with k values, as by row_number <= k, gives k classes.
//   - A column that equals an expression, as in day = last_day, gives a class for each value that the patient has of the expression.
func (a *Analysis) filter(node *cohort.Node, q question) Count {
	input, row := node.Inputs[0], a.Columns(node)
	count := a.most(input, q)
	class := func(position int) Count { return a.most(input, question{q.rows, q.wanted, q.fixed.with(position)}) }
	for _, position := range fieldsOf(len(row), node.Where).without(q.fixed).positions() {
		if values := row[position].Size(); values < count.Total && values < a.Columns(input)[position].Size()/2 {
			count = count.and(class(position).times(values))
		}
	}
	for _, pair := range equalities(node.Where) {
		if position, found := a.renumbered(pair[0], row); found {
			classes := a.most(input, question{wanted: fieldsOf(len(row), pair[1]), fixed: q.fixed})
			count = count.and(class(position).times(classes.Total))
		}
	}
	return count
}

// project yields one row for each of its input's. A value is a function of the columns that it reads, so it has no more values than they
// have. Fixing a value fixes a column only if it renumbers that column.
func (a *Analysis) project(input *cohort.Node, values []*cohort.Expr, q question) Count {
	row := a.Columns(input)
	below := question{q.rows, noColumns(len(row)), noColumns(len(row))}
	for i, value := range values {
		if !q.fixed.has(i) {
			if q.wanted.has(i) {
				below.wanted = below.wanted.union(fieldsOf(len(row), value))
			}
		} else if position, found := a.renumbered(value, row); found {
			below.fixed = below.fixed.with(position)
		}
	}
	return a.most(input, below)
}

// union yields the rows of all its arms, so it has at most their sum.
func (a *Analysis) union(node *cohort.Node, q question) Count {
	count := a.most(node.Inputs[0], q)
	for _, arm := range node.Inputs[1:] {
		count = count.plus(a.most(arm, q))
	}
	return count
}

// group yields one row for each list of keys, and within a patient the aggregates are functions of the keys.
func (a *Analysis) group(node *cohort.Node, q question) Count {
	keys := len(node.Values)
	below := question{wanted: q.wanted[:keys], fixed: q.fixed[:keys]}
	if q.rows || !q.wanted[keys:].isEmpty() {
		below.wanted = allColumns(keys)
	}
	return a.project(node.Inputs[0], node.Values, below)
}

// window yields each row once. Equal rows can get different values, so wanting one of those is wanting rows.
//
// Rows that agree on a row number are all in different partitions. Rows that agree on a rank and a partition tie on the order.
func (a *Analysis) window(node *cohort.Node, q question) Count {
	width := len(a.Columns(node.Inputs[0]))
	below := q.part(0, width)
	below.rows = q.rows || !q.wanted[width:].isEmpty()
	count := a.most(node.Inputs[0], below)
	for _, i := range q.fixed[width:].positions() {
		switch node.Aggregates[i].Function {
		case cohort.RowNumber:
			count = count.and(a.partitions(node, below.fixed))
		case cohort.Rank, cohort.DenseRank:
			tied := slices.Clone(node.Values)
			for _, key := range node.Order {
				tied = append(tied, key.Value)
			}
			ties := a.project(node.Inputs[0], tied, rowsGiven(allColumns(len(tied))))
			count = count.and(a.partitions(node, below.fixed).times(ties.Total))
		}
	}
	return count
}

// top yields some of its input's rows, and at most Count of each partition.
func (a *Analysis) top(node *cohort.Node, q question) Count {
	return a.most(node.Inputs[0], q).and(a.partitions(node, q.fixed).times(float64(node.Count)))
}

// partitions bounds the partitions of a node that have rows which agree on some columns of its input.
func (a *Analysis) partitions(node *cohort.Node, fixed set) Count {
	return a.most(node.Inputs[0], question{wanted: fieldsOf(len(fixed), node.Values...), fixed: fixed})
}

// mostInPartition bounds the rows of one group, or of one partition of a window.
func (a *Analysis) mostInPartition(node *cohort.Node) float64 {
	return a.project(node.Inputs[0], node.Values, rowsGiven(allColumns(len(node.Values)))).Total
}
