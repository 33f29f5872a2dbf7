package query

import (
	"slices"
	"strings"
	"sync"

	"ration/internal/query/answer"
	"ration/internal/query/domain"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/scan"
)

func (p *planner) planKeys(keys []*expr.Node, where *expr.Node) {
	cutPeriods := sync.OnceValue(func() [2]scan.Span { return p.cutPeriods(keys, where) })
	mayRetry := !p.omitsGroups && p.where != everyRow && p.rules.Has(expr.Sampler040)
	groups := 1
	for i, key := range keys {
		alike := func(other *expr.Node) bool {
			return other == key || other.Reads == key.Reads && key.Reads != expr.ManyVariables
		}
		if slices.IndexFunc(keys, alike) < i {
			continue
		}
		var together []*expr.Node
		var slots []int
		for j, other := range keys {
			if alike(other) {
				together, slots = append(together, other), append(slots, p.result.KeySlot(j))
			}
		}
		d, ok := dimensionOf(p, together, slots)
		groups *= d.Key.Groups
		ok = ok && groups <= p.mostGroups()
		if mayRetry && (!ok || groups > MaxGroups || min(groups, p.result.Limit)*len(p.result.Columns) > MaxResultCells) {
			p.omitsGroups, p.result.Dimensions, p.Scan.Keys = true, nil, nil
			p.planKeys(keys, where)
			return
		}
		if !ok {
			syntax.Refuse(syntax.TooLarge, key.Offset, "every declared value that WHERE allows gets a row, which here makes too many. The limit is %d, or %d for several keys with a LIMIT: "+
				"add a LIMIT, keep fewer of a key's values with WHERE, group by fewer columns, or use bands such as FLOOR(cost / 1000)", MaxGroups, scan.MaxCells)
		}
		if d.Slots = slots; key.Reads == domain.Day {
			cutPeriods() // its notes have their place among those of the keys
		}
		p.result.Dimensions, p.Scan.Keys = append(p.result.Dimensions, d), append(p.Scan.Keys, d.Key)
	}
	for i := range p.result.Dimensions {
		p.markGroups(&p.result.Dimensions[i], cutPeriods())
	}
}

// dimensionOf returns the groups of keys that read one variable, or of one that reads several. It returns false if they are too many.
func dimensionOf(p *planner, keys []*expr.Node, slots []int) (d answer.Dimension, ok bool) {
	variable := keys[0].Reads
	if len(keys) > 1 || keys[0].Op != expr.Variable {
		return p.partition(keys, MaxGroups, slots...)
	}
	d.Key = p.PlainKey(variable - 1)
	if p.omitsGroups {
		all := complement(nil, uint32(d.Key.Groups))
		if codes := intersection(all, p.codesWithRows(variable)); len(codes) > 0 && !slices.Equal(codes, all) {
			return p.someCodes(variable, codes)
		}
	}
	return d, true
}

// omitRuledOut unlists the classes of which WHERE passes no row.
func omitRuledOut(p *planner, classes []class, variable int) {
	var allowed []scan.Span
	if variable >= 0 {
		allowed = p.codesWithRows(variable)
	}
	for i := range classes {
		c := &classes[i]
		c.listed = c.listed && (overlaps(allowed, c.span) || variable < 0 && p.all(p.where, c.when) != noRow)
	}
	if variable == expr.ManyVariables && p.statement.isPart && p.where != everyRow {
		p.omitUnreachable(classes)
	}
}

// omitUnreachable also sees that a test of a sum of columns rules out a band of that sum. That takes a search, so it
// is only for the groups that an outer query would count. A search that is too long leaves the remaining groups in.
func (p *planner) omitUnreachable(classes []class) {
	isEmpty, hasRows := make([]bool, len(classes)), map[expr.Value]bool{}
	p.search(maxSteps/4, func() {
		for i, c := range classes {
			if c.listed && !hasRows[c.tuple[0]] {
				isEmpty[i] = !p.mayPass(p.where, c.when)
				hasRows[c.tuple[0]] = !isEmpty[i]
			}
		}
	})
	for i, c := range classes {
		if isEmpty[i] && !hasRows[c.tuple[0]] && p.rules.Mends(expr.Sampler050) {
			classes[i].listed = false
		}
	}
}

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
	group  int // −1 if none
}

// partition groups rows by the values of expressions, in ascending order. They
// must read one and the same variable, unless there is only one. It returns
// false if there are more than about most groups. Only keys have slots.
func (p *planner) partition(nodes []*expr.Node, most int, slots ...int) (d answer.Dimension, ok bool) {
	var classes []class
	variable := nodes[0].Reads
	if variable >= 0 {
		classes = p.classesOfCodes(nodes, most)
	} else {
		classes = p.classesOfRows(nil, everyRow, nodes[0])
	}
	if classes == nil {
		return d, false
	}
	for i, slot := range slots {
		p.recheckKey(nodes[i], slot, i, classes)
	}

	if slots != nil && p.omitsGroups {
		omitRuledOut(p, classes, variable)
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
		if slices.ContainsFunc(sorted[:equal], func(c *class) bool { return c.listed }) || equal == len(sorted) && d.Values == nil {
			group = d.Key.Groups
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
	return d, d.Key.Groups <= most
}

func (p *planner) classesOfCodes(nodes []*expr.Node, most int) (classes []class) {
	tables := make([][]piece, len(nodes))
	for i, n := range nodes {
		// Several pieces can share a group, as a week's days do.
		if tables[i] = p.tabulate(n, max(most, 50_000)); tables[i] == nil {
			return nil
		}
	}
	variable := nodes[0].Reads
	classes = make([]class, 0, len(tables[0]))
	tuples := make([]expr.Value, 0, min(len(tables[0])*len(nodes), p.steps)) // each value takes a step
	rounds := slices.ContainsFunc(nodes, func(n *expr.Node) bool { return n.Rounds })
	for len(tables[0]) > 0 {
		p.spend(nodes[0], len(nodes))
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
		c.listed = c.listed || c.span.First < p.Size(variable) || p.IsNullable(variable)
		classes = append(classes, c)
	}
	return classes
}

// classesOfRows splits n until it is constant.
func (p *planner) classesOfRows(classes []class, when *scan.Filter, n *expr.Node) []class {
	var branches []branch
	switch {
	case when == noRow:
	case n.Op == expr.Constant:
		return append(classes, class{when: when, tuple: []expr.Value{n.Value}, truths: []expr.Range{n.Truth()}, listed: !n.Value.IsNull() || p.declared(when)})
	case n.Type == expr.Boolean:
		for _, v := range []expr.Value{expr.Bool(false), expr.Bool(true), expr.Null} {
			branches = append(branches, branch{p.filter(n, v.Truth()), expr.NewConstant(v, n.Type, n.Offset)})
		}
	case n.Reads == expr.ManyVariables:
		branches = p.split(n)
	default:
		branches = p.splitOn(n, n)
	}
	for _, b := range branches {
		classes = p.classesOfRows(classes, p.all(when, b.when), b.value)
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
