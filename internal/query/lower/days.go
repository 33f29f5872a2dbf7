package lower

import (
	"slices"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/query/bounding"
	"ration/internal/scan"
)

// narrowest narrows a program until that takes away no more days, since what one Read loses can narrow another.
func (l *lowering) narrowest(root *cohort.Node) *cohort.Node {
	const mostPasses = 12
	for pass, before := 0, -1; pass < mostPasses; pass++ {
		root = l.narrowed(root, l.analysis.Columns(root))
		days := 0
		for _, read := range bounding.Reads(root) {
			days += read.Days.Len()
		}
		if days == before {
			break
		}
		before = days
	}
	return root
}

// narrowed returns a copy of a node in which each Read has only the days that can matter. Only the node's rows whose
// values lie in wanted matter, and the copy yields all of those. So if a visit must be in 2026, and a prescription
// within the 90 days before it, prescriptions are read from 3 October 2025.
func (l *lowering) narrowed(node *cohort.Node, wanted []bounding.Domain) *cohort.Node {
	l.spend(20)
	l.series.noteWanted(node, wanted)
	narrower := *node
	if i := slices.Index(node.Columns, scan.DayColumn); i >= 0 && hasOwnDays(l.dataset, node) {
		if first, last := wanted[i].Ends(); wanted[i].HasValues() {
			narrower.Days = day.Range{First: day.Day(first), Last: day.Day(last)}
		} else {
			narrower.Stored = noStoredRow
		}
	}
	if l.seeksDays && node.Op == cohort.Read && l.dataset.Tables[node.Table].HasSpans() {
		narrower.Days = l.daysOfSpans(node, wanted)
	}
	narrower.Inputs = nil
	for i, input := range node.Inputs {
		own := slices.Clone(l.analysis.Columns(input))
		for position, domain := range l.wantedOfInput(node, i, wanted) {
			own[position] = own[position].Within(domain)
		}
		narrower.Inputs = append(narrower.Inputs, l.narrowed(input, own))
	}
	return &narrower
}

// wantedOfInput returns the domains of the rows of one input that can matter, or nil if all can.
func (l *lowering) wantedOfInput(node *cohort.Node, input int, wanted []bounding.Domain) []bounding.Domain {
	left := l.analysis.Columns(node.Inputs[0])
	switch node.Op {
	case cohort.Union:
		return wanted
	case cohort.Expand, cohort.LeftExpand:
		return wanted[:len(left)]
	case cohort.Filter:
		passing, _ := l.analysis.Given(node.Where, wanted)
		return passing
	case cohort.Project, cohort.Group:
		for i, value := range node.Values {
			if wanted[i].Null == bounding.NeverNull {
				left = l.analysis.Requiring(value, wanted[i], left)
			}
		}
		return left
	case cohort.Window, cohort.Top, cohort.FullJoin: // in which any row can change another
		return nil
	}
	pair := slices.Concat(wanted[:len(left)], l.analysis.Columns(node.Inputs[1]))
	if node.Op == cohort.Join {
		pair = wanted
	}
	matching, _ := l.analysis.Given(node.Where, pair)
	switch {
	case input == 1:
		return matching[len(left):]
	case node.Op == cohort.Join || node.Op == cohort.Semi:
		return matching[:len(left)]
	}
	return wanted[:len(left)]
}

// daysRead returns the shortest range that has the days of every Read which can yield a row. It is empty if none can.
// It gives the other Reads the first of those days.
func daysRead(root *cohort.Node) day.Range {
	days, reads := day.Range{First: 1, Last: 0}, bounding.Reads(root)
	for _, read := range reads {
		if read.Stored == noStoredRow || read.Days == day.UndatedRange {
			continue
		}
		if days.Len() == 0 {
			days = read.Days
		}
		days = day.Range{First: min(days.First, read.Days.First), Last: max(days.Last, read.Days.Last)}
	}
	for _, read := range reads {
		if read.Stored == noStoredRow {
			read.Days = day.Range{First: days.First, Last: days.First}
		}
	}
	return days
}
