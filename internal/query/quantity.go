package query

import (
	"cmp"
	"math"
	"slices"

	"ration/internal/query/answer"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/scan"
)

// quantity is the argument of a sum, as a whole number of units for each row.
// Its parts are disjoint, and a row in none of them is left out.
type quantity struct {
	parts []part
	answer.Bounds
}

// part gives the rows that pass a filter a linear form, or else the value that
// a table has for their bin.
type part struct {
	when  *scan.Filter
	rows  *scan.Filter // when and WHERE together, for its bounds
	form  linear
	bins  *scan.Key
	table []expr.Value // may hold NULL
}

const (
	// These keep a row's amount within 64 bits, and a sum of 2^34 squares within 128.
	maxUnits, maxSquaredUnits = 1 << 59, 1 << 45
	// minRoundedUnits keeps seven digits of a factor that has to be rounded.
	minRoundedUnits = 1e7
	// Small values get finer units than maxScale, until the largest has ampleUnits. The noise follows
	// that one, and has to dwarf the rounding of many millions of rows.
	ampleUnits, finestScale = 1e9, 1e18
	maxTable                = 5000
	// A table of so few values is scanned faster as filtered counts.
	fewValues = 4
)

// quantifier turns the argument of a sum into a quantity.
type quantifier struct{ draft }

// quantify plans n on the rows that pass when. With squares set, no part has
// more than one column, since a scan does not multiply columns.
func (p *quantifier) quantify(n *expr.Node, when *scan.Filter, squares bool) (q quantity) {
	q.parts = p.narrow(p.appendParts(nil, n, when, squares))
	limit := float64(maxUnits)
	if squares {
		limit = maxSquaredUnits
	}
	if q.Scale = p.chooseScale(q.parts, limit); q.Scale == 0 {
		syntax.Refuse(syntax.TooComplex, n.Offset, "these values have too many digits to be added exactly: scale or round them inside the aggregate, and scale the result outside it")
	}

	q.Low, q.High = math.MaxInt64, math.MinInt64
	for _, part := range q.parts {
		if part.form.terms != nil {
			low, high := p.narrowed(part, q.Bounds)
			q.Low, q.High = min(q.Low, low), max(q.High, high)
		}
		for _, v := range part.constants() {
			if !v.IsNull() {
				q.Low, q.High = min(q.Low, q.Units(v)), max(q.High, q.Units(v))
			}
		}
	}
	if q.Low > q.High {
		p.rules.ChangedIn(expr.Sampler030)
		q.Low, q.High, q.Empty = 0, 0, p.rules.Has(expr.Sampler030)
	}
	return q
}

// chooseScale returns units in which the parts are whole and within limit. If
// there are none, as for logarithms, it returns the finest decimal units within
// limit, to which they are rounded, or 0 if those are too coarse.
func (p *quantifier) chooseScale(parts []part, limit float64) int64 {
	scale, magnitude, leastFactor := int64(1), 0.0, 1.0
	for _, part := range parts {
		if part.form.terms != nil {
			scale, magnitude = part.form.widenScale(scale), max(magnitude, p.magnitude(part.form))
		}
		for _, t := range part.form.terms {
			if factor := math.Abs(t.factor.Float()); factor > 0 {
				leastFactor = min(leastFactor, factor)
			}
		}
		for _, v := range part.constants() {
			if !v.IsNull() {
				scale, magnitude = widenScale(scale, v), max(magnitude, math.Abs(v.Float()))
			}
		}
	}
	if scale = nearPowerOfTen(scale); scale > 0 && magnitude*float64(scale) <= limit {
		return scale
	}
	if scale = maxScale; magnitude*maxScale < ampleUnits {
		p.rules.ChangedIn(expr.Sampler030)
		if p.rules.Has(expr.Sampler030) {
			for scale < finestScale && magnitude*float64(scale) < ampleUnits {
				scale *= 10
			}
			leastFactor = min(leastFactor, magnitude)
		}
	}
	for ; leastFactor*float64(scale) >= minRoundedUnits; scale /= 10 {
		if magnitude*float64(scale) <= limit {
			return scale
		}
	}
	return 0
}

// nearPowerOfTen returns a multiple of scale that is a power of ten, or at most
// 1% above one, since an error is priced in decimal places.
func nearPowerOfTen(scale int64) int64 {
	for power := int64(1); scale > 0; power *= 10 {
		if power%scale == 0 || power >= 100*scale {
			return (power + scale - 1) / scale * scale
		}
	}
	return 0
}

// constants returns the values of a part that reads no code.
func (part part) constants() []expr.Value {
	if part.bins != nil || part.form.terms != nil {
		return part.table
	}
	return []expr.Value{part.form.constant}
}

// codeRange returns the declared codes that a variable can have in the rows
// that pass WHERE and when, or false if there are none.
func (d *draft) codeRange(variable int, when *scan.Filter) (scan.Span, bool) {
	set := intersection(complement(nil, d.Size(variable)), intersection(d.allowed(d.where, variable), d.allowed(when, variable)))
	if len(set) == 0 {
		return scan.Span{}, false
	}
	return scan.Span{First: set[0].First, Last: set[len(set)-1].Last}, true
}

// extremes bounds a form on the rows that pass when, in units. A filter on a column narrows its
// bounds, and so the noise.
func (p *quantifier) extremes(form linear, when *scan.Filter, b answer.Bounds) (low, high int64) {
	low = b.Units(form.constant)
	high = low
	for _, t := range form.terms {
		codes, _ := p.codeRange(t.variable, when)
		first, last := b.Units(t.factor)*int64(codes.First), b.Units(t.factor)*int64(codes.Last)
		low, high = low+min(first, last), high+max(first, last)
	}
	return low, high
}

func (p *quantifier) appendParts(parts []part, n *expr.Node, when *scan.Filter, squares bool) []part {
	p.spend(n, 4*n.Size)
	if len(parts) > maxMeasures {
		refuseMeasures(n.Offset)
	}
	switch {
	case when == noRow || n.Op == expr.Constant && n.Value.IsNull():
		return parts
	case n.Op == expr.Constant:
		return append(parts, part{when: when, form: linear{constant: asDecimal(n.Value)}})
	}
	if form, ok := p.linearize(n, true); ok && (!squares || len(form.terms) == 1) {
		if slices.ContainsFunc(form.terms, func(t linearTerm) bool { _, any := p.codeRange(t.variable, when); return !any }) {
			return parts
		}
		if n.Folded.Long {
			p.recheckDecimals(n)
		}
		return append(parts, part{when: when, form: form})
	}

	var branches []branch
	factor := p.cappedFactor(n)
	if factor != nil {
		p.rules.ChangedIn(expr.Sampler030)
	}
	if factor != nil && p.rules.Has(expr.Sampler030) {
		branches = p.splitOn(n, factor)
	} else if choice := n.Find((*expr.Node).IsChoice); choice != nil {
		branches = p.splitChoice(n, choice, true)
	} else if n.Reads == expr.ManyVariables {
		branches = p.split(n)
	} else if d, ok := p.partition(n, maxTable); !ok {
		syntax.Refuse(syntax.TooComplex, n.Offset, "a wide column can be scaled, shifted and capped inside a sum, but not put through this: apply it to the result, or band the column first, as in FLOOR(cost / 100)")
	} else if d.Key.Groups <= fewValues && len(d.Key.Bands) < maxBranches/fewValues {
		branches = p.splitOn(n, n)
	} else {
		for i, v := range d.Values {
			d.Values[i] = asDecimal(v)
		}
		return append(parts, part{when: when, bins: new(d.Key), table: d.Values})
	}
	for _, b := range branches {
		parts = p.appendParts(parts, b.value, p.all(when, b.when), squares)
	}
	return parts
}

// cappedFactor returns the narrower side of a product of two columns inside LEAST or GREATEST, or nil.
// Were the cap split first, each value of that side would carry a filter with all of its values.
func (p *quantifier) cappedFactor(n *expr.Node) *expr.Node {
	isProduct := func(part *expr.Node) bool {
		return part.Function == expr.Times && part.Reads == expr.ManyVariables && part.Args[0].Reads >= 0 && part.Args[1].Reads >= 0
	}
	limit := n.Find(func(part *expr.Node) bool {
		return part.IsChoice() && part.Op != expr.Case && part.Reads == expr.ManyVariables
	})
	if limit == nil || limit.Find(isProduct) == nil {
		return nil
	}
	return slices.MinFunc(limit.Find(isProduct).Args, func(a, b *expr.Node) int { return cmp.Compare(p.breadth(a), p.breadth(b)) })
}

func refuseMeasures(offset int) {
	syntax.Refuse(syntax.TooComplex, offset, "the aggregates need more than %d totals of each group: ask for fewer, and avoid multiplying or dividing one column by another inside them", maxMeasures)
}
