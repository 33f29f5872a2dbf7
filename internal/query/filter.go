package query

import (
	"math"
	"slices"
	"sort"
	"strings"

	"ration/internal/query/domain"
	"ration/internal/query/expr"
	"ration/internal/scan"
)

// condition returns the rows that pass a WHERE, which may be nil.
func (p *planner) condition(n *expr.Node) *scan.Filter {
	if n == nil {
		return everyRow
	}
	return p.filter(n, expr.True)
}

// filter returns the rows for which a boolean has one of the wanted truth
// values. Asking for a set is what turns three-valued logic into two-valued.
func (p *planner) filter(n *expr.Node, wanted expr.Truths) *scan.Filter {
	p.spend(n, 8)
	switch {
	case n.Op == expr.Constant && n.Value.Truth()&wanted != 0:
		return everyRow
	case n.Op == expr.Constant:
		return noRow
	case n.Function == expr.Not:
		return p.filter(n.Args[0], wanted.Negated())
	case n.Op == expr.In && n.Args[0].Op == expr.Variable && p.IsCategory(n.Reads):
		return p.among(n.Reads, p.listed(n), wanted)
	case n.Op == expr.In && n.Args[0].Op == expr.Variable && n.Reads > domain.Day:
		return p.among(n.Reads, p.listedNumbers(n), wanted)
	case n.Function == expr.Like && n.Args[0].Op == expr.Variable && isPrefixPattern(n.Args[1].Value.Text()):
		p.spend(n, p.prefixSteps(n))
		return p.among(n.Reads, p.prefixed(n), wanted)
	case (n.Function == expr.Less || n.Function == expr.AtMost) && isPlain(n.Args[0]) && isPlain(n.Args[1]) && n.Reads > domain.Day && !p.IsCategory(n.Reads):
		return p.among(n.Reads, p.beyondThreshold(n), wanted)
	case n.Op != expr.And && n.Op != expr.Or && n.Reads != expr.ManyVariables:
		var set []scan.Span
		for _, piece := range p.tabulate(n, math.MaxInt) {
			if piece.value.Truth()&wanted != 0 {
				set = extend(set, piece.Span)
			}
		}
		return p.in(n.Reads, set)
	case wanted == expr.Unknown:
		return p.all(p.filter(n, expr.True|expr.Unknown), p.filter(n, expr.False|expr.Unknown))
	case wanted == expr.True|expr.False:
		return p.any(p.filter(n, expr.True), p.filter(n, expr.False))
	case n.Op == expr.And || n.Op == expr.Or:
		// AND is the least of its terms and OR the greatest, with NULL between
		// false and true, and what is wanted is now one end of that order.
		children := make([]*scan.Filter, len(n.Args))
		for i, arg := range n.Args {
			children[i] = p.filter(arg, wanted)
		}
		if (n.Op == expr.And) == (wanted&expr.True != 0) {
			return p.all(children...)
		}
		return p.any(children...)
	}
	if f := p.inequality(n, wanted); f != nil {
		return f
	}
	var options []*scan.Filter
	for _, b := range p.split(n) {
		options = append(options, p.all(b.when, p.filter(b.value, wanted)))
	}
	return p.any(options...)
}

// listed returns the codes of a category that are in a list. It looks up the
// list rather than evaluate the domain, which may be far longer.
func (p *planner) listed(n *expr.Node) []scan.Span {
	if set, known := p.lists[n]; known {
		return slices.Clone(set)
	}
	c := &p.table.Columns[n.Reads-1]
	set := codesIn(c, n)
	p.pauser.count(len(n.Set))
	for _, value := range set.undeclared {
		p.noteOf(c, "%.40q is not a declared value of %s, so no row has it.", value, c.Name)
	}
	if p.lists == nil {
		p.lists = map[*expr.Node][]scan.Span{}
	}
	p.lists[n] = set.codes
	return slices.Clone(p.lists[n])
}

// listedNumbers is listed for a column whose values ascend with its codes.
func (p *planner) listedNumbers(n *expr.Node) (set []scan.Span) {
	const stepsPerSearch = 12
	p.spend(n, stepsPerSearch*len(n.Set))
	for _, value := range n.Set {
		code, found := sort.Find(int(p.Size(n.Reads)), func(code int) int { return expr.Compare(value, p.Decode(n.Reads, uint32(code))) })
		if n.Rounds {
			p.evalAt(n, uint32(code))
			p.evalAt(n, uint32(max(code-1, 0)))
		}
		if found {
			set = append(set, scan.Span{First: uint32(code), Last: uint32(code)})
		}
	}
	return asSet(set)
}

func isPlain(n *expr.Node) bool { return n.Op == expr.Variable || n.Op == expr.Constant }

// beyondThreshold returns the codes that pass a comparison of a column with a
// constant. They lie at one end, so a binary search finds them.
func (p *planner) beyondThreshold(n *expr.Node) []scan.Span {
	p.spend(n, 100)
	size, atStart := p.Size(n.Reads), p.evalAt(n, 0).IsTrue()
	flip := uint32(sort.Search(int(size), func(code int) bool { return p.evalAt(n, uint32(code)).IsTrue() != atStart }))
	if atStart {
		return complement(nil, flip)
	}
	return complement(complement(nil, flip), size)
}

func isPrefixPattern(pattern string) bool {
	return strings.HasSuffix(pattern, "%") && !strings.ContainsAny(pattern[:len(pattern)-1], `%_\`)
}

func (p *planner) prefixSteps(n *expr.Node) int { return len(p.table.Columns[n.Reads-1].Values) / 8 }

// prefixed returns the codes of a category that are LIKE a prefix and a %.
func (p *planner) prefixed(n *expr.Node) (set []scan.Span) {
	c, prefix := &p.table.Columns[n.Reads-1], strings.TrimSuffix(n.Args[1].Value.Text(), "%")
	for _, code := range codesStartingWith(c, prefix) {
		set = extend(set, scan.Span{First: code, Last: code})
	}
	if set == nil {
		p.noteOf(c, "No declared value of %s starts with %.40q.", c.Name, prefix)
	}
	return set
}

// among is filter for a test that is true for the named codes of a column, NULL
// for NULL, and otherwise false.
func (p *planner) among(variable int, named []scan.Span, wanted expr.Truths) *scan.Filter {
	c := &p.table.Columns[variable-1]
	var set []scan.Span
	switch wanted &^ expr.Unknown {
	case expr.True:
		set = named
	case expr.False:
		set = complement(named, c.Size())
	case expr.True | expr.False:
		set = complement(nil, c.Size())
	}
	if wanted&expr.Unknown != 0 {
		set = extend(set, scan.Span{First: c.Null(), Last: c.Null()})
	}
	return p.in(variable, set)
}

// beyondWhere drops the tests that every row of the scan passes anyway, so that
// aggregates over the same rows are seen to be so.
func (p *planner) beyondWhere(f *scan.Filter) *scan.Filter {
	switch {
	case p.where == everyRow:
	case f.Op == scan.OpAnd:
		children := make([]*scan.Filter, len(f.Children))
		for i, child := range f.Children {
			children[i] = p.beyondWhere(child)
		}
		return p.all(children...)
	case f.Op == scan.OpIn:
		if passing := p.allowed(p.where, f.Column+1); slices.Equal(intersection(passing, f.Spans), passing) {
			return everyRow
		}
	}
	return f
}
