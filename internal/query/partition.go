package query

import (
	"slices"
	"strings"

	"ration/internal/query/answer"
	"ration/internal/query/expr"
	"ration/internal/scan"
)

// class is a set of rows that agree on some expressions.
type class struct {
	span  scan.Span    // if the expressions read one variable
	when  *scan.Filter // if not
	tuple []expr.Value
	// truths has the bounds of each value with every digit, or is nil if no expression rounds.
	truths []expr.Range
	// listed says that the class gets a group even if no other shares its tuple.
	// It is false where only an undeclared NULL would make the group.
	listed bool
	// isStray says that a class which is not listed gets a group all the same, as the answer's stray one.
	isStray bool
	group   int // −1 if none
}

// partition groups rows by the values of an expression, in ascending order. It returns false if there are more than about most groups.
func (x *evaluator) partition(n *expr.Node, most int) (d answer.Dimension, ok bool) {
	return groupClasses(x.classesOf([]*expr.Node{n}, most), n.Reads, most)
}

// classesOf takes expressions that read one and the same variable, or only one expression. It returns nil if the classes are too many.
func (x *evaluator) classesOf(nodes []*expr.Node, most int) []class {
	if nodes[0].Reads >= 0 {
		return x.classesOfCodes(nodes, most)
	}
	return x.classesOfRows(nil, everyRow, nodes[0])
}

// groupClasses makes one group of all the classes that have the same values. It returns false if classes is nil, or if there are more than most groups.
func groupClasses(classes []class, variable, most int) (d answer.Dimension, ok bool) {
	if classes == nil {
		return d, false
	}
	sorted := make([]*class, len(classes))
	for i := range classes {
		sorted[i] = &classes[i]
	}
	order := func(a, b *class) int { return slices.CompareFunc(a.tuple, b.tuple, expr.Compare) }
	slices.SortFunc(sorted, order)
	for len(sorted) > 0 {
		equal := 1
		for equal < len(sorted) && order(sorted[0], sorted[equal]) == 0 {
			equal++
		}
		group := -1
		isListed := slices.ContainsFunc(sorted[:equal], func(c *class) bool { return c.listed }) || equal == len(sorted) && d.Values == nil
		if isListed || slices.ContainsFunc(sorted[:equal], func(c *class) bool { return c.isStray }) {
			group, d.HasStray = d.Key.Groups, !isListed // its values are all NULL, and so sort last
			for _, v := range sorted[0].tuple {
				if v.Text() != "" { // which may be a small part of a long text
					v = expr.String(strings.Clone(v.Text()))
				}
				d.Values = append(d.Values, v)
			}
			d.Key.Groups++
		}
		for _, c := range sorted[:equal] {
			c.group = group
		}
		sorted = sorted[equal:]
	}

	for _, c := range classes {
		switch {
		case c.group < 0:
		case variable >= 0:
			d.Key.Column, d.Key.Bands = variable-1, appendBand(d.Key.Bands, c.span, uint32(c.group))
		default:
			d.Key.Cases = append(d.Key.Cases, scan.Case{When: c.when, Group: uint32(c.group)})
		}
	}
	return d, d.DeclaredGroups() <= most
}

func (x *evaluator) classesOfCodes(nodes []*expr.Node, most int) (classes []class) {
	tables := make([][]piece, len(nodes))
	for i, n := range nodes {
		// Several pieces can share a group, as a week's days do.
		if tables[i] = x.tabulate(n, max(most, 50_000)); tables[i] == nil {
			return nil
		}
	}
	variable := nodes[0].Reads
	classes = make([]class, 0, len(tables[0]))
	tuples := make([]expr.Value, 0, min(len(tables[0])*len(nodes), x.steps)) // each value takes a step
	rounds := slices.ContainsFunc(nodes, func(n *expr.Node) bool { return n.Rounds })
	for len(tables[0]) > 0 {
		x.spend(nodes[0], len(nodes))
		c := class{span: tables[0][0].Span}
		for _, table := range tables {
			c.span = scan.Span{First: max(c.span.First, table[0].First), Last: min(c.span.Last, table[0].Last)}
		}
		for i, table := range tables {
			tuples, c.listed = append(tuples, table[0].value), c.listed || !table[0].value.IsNull()
			if rounds {
				c.truths = append(c.truths, table[0].bounds())
			}
			if table[0].Last == c.span.Last {
				tables[i] = table[1:]
			}
		}
		c.tuple = tuples[len(tuples)-len(nodes):]
		c.listed = c.listed || c.span.First < x.Size(variable) || x.IsNullable(variable)
		classes = append(classes, c)
	}
	return classes
}

// classesOfRows splits n until it is constant.
func (x *evaluator) classesOfRows(classes []class, when *scan.Filter, n *expr.Node) []class {
	var branches []branch
	switch {
	case when == noRow:
	case n.Op == expr.Constant:
		return append(classes, class{when: when, tuple: []expr.Value{n.Value}, truths: []expr.Range{n.Truth()}, listed: !n.Value.IsNull() || x.passesWith(x.IsNullable, when)})
	case n.Type == expr.Boolean:
		for _, v := range []expr.Value{expr.Bool(false), expr.Bool(true), expr.Null} {
			branches = append(branches, branch{x.filter(n, v.Truth()), expr.NewConstant(v, n.Type, n.Offset)})
		}
	case n.Reads == expr.ManyVariables:
		branches = x.split(n)
	default:
		branches = x.splitOn(n, n)
	}
	for _, b := range branches {
		classes = x.classesOfRows(classes, x.all(when, b.when), b.value)
	}
	return classes
}

// appendBand adds the next span, as one more stride of the last band if it can.
func appendBand(bands []scan.Band, span scan.Span, group uint32) []scan.Band {
	width := span.Last - span.First + 1
	if len(bands) > 0 {
		last := &bands[len(bands)-1]
		stride, covered := last.Width, last.Last-last.First+1
		if stride == 0 {
			stride = covered
		}
		if span.First == last.Last+1 && width <= stride && covered%stride == 0 && group == last.Group+covered/stride {
			last.Last, last.Width = span.Last, stride
			return bands
		}
	}
	return append(bands, scan.Band{First: span.First, Last: span.Last, Group: group})
}
