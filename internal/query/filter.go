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
func (x *evaluator) condition(n *expr.Node) *scan.Filter {
	if n == nil {
		return everyRow
	}
	return x.filter(n, expr.True)
}

// filter returns the rows for which a boolean has one of the wanted truth
// values. Asking for a set is what turns three-valued logic into two-valued.
func (x *evaluator) filter(n *expr.Node, wanted expr.Truths) *scan.Filter {
	x.spend(n, 8)
	switch {
	case n.Op == expr.Constant && n.Value.Truth()&wanted != 0:
		return everyRow
	case n.Op == expr.Constant:
		return noRow
	case n.Function == expr.Not:
		return x.filter(n.Args[0], wanted.Negated())
	case n.Op == expr.In && n.Args[0].Op == expr.Variable && x.IsCategory(n.Reads):
		return x.among(n.Reads, x.listed(n), wanted)
	case n.Op == expr.In && n.Args[0].Op == expr.Variable && n.Reads > domain.Day && !x.IsConcept(n.Reads):
		return x.among(n.Reads, x.listedNumbers(n), wanted)
	case n.Function == expr.Like && n.Args[0].Op == expr.Variable && isPrefixPattern(n.Args[1].Value.Text()):
		x.spend(n, x.prefixSteps(n))
		return x.among(n.Reads, x.prefixed(n), wanted)
	case (n.Function == expr.Less || n.Function == expr.AtMost) && isPlain(n.Args[0]) && isPlain(n.Args[1]) && n.Reads > domain.Day && !x.IsCategory(n.Reads):
		return x.among(n.Reads, x.beyondThreshold(n), wanted)
	case n.Op != expr.And && n.Op != expr.Or && n.Reads != expr.ManyVariables:
		var set []scan.Span
		for _, piece := range x.tabulate(n, math.MaxInt) {
			if piece.value.Truth()&wanted != 0 {
				set = extend(set, piece.Span)
			}
		}
		return x.in(n.Reads, set)
	case wanted == expr.Unknown:
		return x.all(x.filter(n, expr.True|expr.Unknown), x.filter(n, expr.False|expr.Unknown))
	case wanted == expr.True|expr.False:
		return x.any(x.filter(n, expr.True), x.filter(n, expr.False))
	case n.Op == expr.And || n.Op == expr.Or:
		// AND is the least of its terms and OR the greatest, with NULL between
		// false and true, and what is wanted is now one end of that order.
		children := make([]*scan.Filter, len(n.Args))
		for i, arg := range n.Args {
			children[i] = x.filter(arg, wanted)
		}
		if (n.Op == expr.And) == (wanted&expr.True != 0) {
			return x.all(children...)
		}
		return x.any(children...)
	}
	if f := x.inequality(n, wanted); f != nil {
		return f
	}
	var options []*scan.Filter
	for _, b := range x.split(n) {
		options = append(options, x.all(b.when, x.filter(b.value, wanted)))
	}
	return x.any(options...)
}

// listed returns the codes of a category that are in a list. It looks up the
// list rather than evaluate the domain, which may be far longer.
func (x *evaluator) listed(n *expr.Node) []scan.Span {
	if set, known := x.lists[n]; known {
		return slices.Clone(set)
	}
	c := &x.Schema.Columns[n.Reads-1]
	set := codesIn(c, n, x.rules.Audience)
	x.pauser.count(len(n.Set))
	for _, value := range set.undeclared {
		x.noteOf(c, "%.40q is not a declared value of %s, so no row has it.", value, c.Name)
	}
	if x.lists == nil {
		x.lists = map[*expr.Node][]scan.Span{}
	}
	x.lists[n] = set.codes
	return slices.Clone(x.lists[n])
}

// listedNumbers is listed for a column whose values ascend with its codes.
func (x *evaluator) listedNumbers(n *expr.Node) (set []scan.Span) {
	const stepsPerSearch = 12
	x.spend(n, stepsPerSearch*len(n.Set))
	for _, value := range n.Set {
		code, found := sort.Find(int(x.Size(n.Reads)), func(code int) int { return expr.Compare(value, x.Decode(n.Reads, uint32(code))) })
		if n.Rounds {
			x.evalAt(n, uint32(code))
			x.evalAt(n, uint32(max(code-1, 0)))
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
func (x *evaluator) beyondThreshold(n *expr.Node) []scan.Span {
	x.spend(n, 100)
	size, atStart := x.Size(n.Reads), x.evalAt(n, 0).IsTrue()
	flip := uint32(sort.Search(int(size), func(code int) bool { return x.evalAt(n, uint32(code)).IsTrue() != atStart }))
	if atStart {
		return complement(nil, flip)
	}
	return complement(complement(nil, flip), size)
}

func isPrefixPattern(pattern string) bool {
	return strings.HasSuffix(pattern, "%") && !strings.ContainsAny(pattern[:len(pattern)-1], `%_\`)
}

func (x *evaluator) prefixSteps(n *expr.Node) int { return len(x.Schema.Columns[n.Reads-1].Values) / 8 }

// prefixed returns the codes of a category that are LIKE a prefix and a %.
func (x *evaluator) prefixed(n *expr.Node) (set []scan.Span) {
	c, prefix := &x.Schema.Columns[n.Reads-1], strings.TrimSuffix(n.Args[1].Value.Text(), "%")
	for _, code := range codesStartingWith(c, prefix) {
		set = extend(set, scan.Span{First: code, Last: code})
	}
	if set == nil {
		x.noteOf(c, "No declared value of %s starts with %.40q.", c.Name, prefix)
	}
	return set
}

// among is filter for a test that is true for the named codes of a column, NULL
// for NULL, and otherwise false.
func (x *evaluator) among(variable int, named []scan.Span, wanted expr.Truths) *scan.Filter {
	c := &x.Schema.Columns[variable-1]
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
	return x.in(variable, set)
}

// beyondWhere drops the tests that every row of the scan passes anyway, so that
// aggregates over the same rows are seen to be so.
func (d *draft) beyondWhere(f *scan.Filter) *scan.Filter {
	switch {
	case d.where == everyRow:
	case f.Op == scan.OpAnd:
		children := make([]*scan.Filter, len(f.Children))
		for i, child := range f.Children {
			children[i] = d.beyondWhere(child)
		}
		return d.all(children...)
	case f.Op == scan.OpIn:
		if passing := d.allowed(d.where, f.Column+1); slices.Equal(intersection(passing, f.Spans), passing) {
			return everyRow
		}
	}
	return f
}
