package query

import (
	"math"
	"math/big"
	"slices"

	"ration/internal/query/answer"
	"ration/internal/query/expr"
	"ration/internal/scan"
)

// A sum's noise follows from the most that a row can add, so the filters that a part's rows
// pass narrow its bounds. All here is read from the very filters that the scan runs.

// narrow returns the parts that some row can be in, with only the values of a table that one can have.
// What it takes out adds nothing to the sum, so the bounds hold whatever the rows are.
func (p *quantifier) narrow(parts []part) (kept []part) {
	for _, part := range parts {
		part.rows = p.settled(p.all(p.where, part.when, p.defined(part.form)))
		if part.rows == noRow {
			p.rules.ChangedIn(expr.Sampler030)
			if p.rules.Has(expr.Sampler030) {
				continue
			}
		}
		if part.bins != nil {
			part.table = p.reachable(part)
		}
		kept = append(kept, part)
	}
	return kept
}

// reachable returns a part's table, with NULL for the bins that none of its rows can be in.
func (p *quantifier) reachable(part part) []expr.Value {
	table, codes := make([]expr.Value, len(part.table)), p.allowed(part.rows, part.bins.Column+1)
	for _, band := range part.bins.Bands {
		for len(codes) > 0 && codes[0].Last < band.First {
			codes = codes[1:]
		}
		for _, span := range intersection(codes, []scan.Span{{First: band.First, Last: band.Last}}) {
			for bin := band.GroupOf(span.First); bin <= band.GroupOf(span.Last); bin++ {
				table[bin] = part.table[bin]
			}
		}
	}
	if slices.Equal(table, part.table) {
		return part.table
	}
	p.rules.ChangedIn(expr.Sampler030)
	if !p.rules.Has(expr.Sampler030) {
		return part.table
	}
	return table
}

// narrowed returns the extremes of a linear part, given all that its rows pass. If none can, low is above high.
func (p *quantifier) narrowed(part part, b answer.Bounds) (low, high int64) {
	wideLow, wideHigh := p.extremes(part.form, part.when, b)
	low, high = p.extremes(part.form, part.rows, b)
	conditions := []*scan.Filter{part.rows}
	if part.rows.Op == scan.OpAnd {
		conditions = part.rows.Children
	}
	for _, f := range conditions {
		ratio := ratioOf(part.form, b, f)
		if ratio == nil {
			continue
		}
		// The form's terms are the comparison's times the ratio, so they stop at its bound times the ratio.
		limit := new(big.Int).Mul(ratio.Num(), big.NewInt(f.Bound))
		limit.Add(limit.Quo(limit, ratio.Denom()), big.NewInt(b.Units(part.form.constant)))
		switch {
		case !limit.IsInt64():
		case ratio.Sign() > 0:
			high = min(high, limit.Int64())
		default:
			low = max(low, limit.Int64())
		}
	}
	if low > high {
		low, high = math.MaxInt64, math.MinInt64
	}
	if low == wideLow && high == wideHigh {
		return wideLow, wideHigh
	}
	p.rules.ChangedIn(expr.Sampler030)
	if !p.rules.Has(expr.Sampler030) {
		return wideLow, wideHigh
	}
	return low, high
}

// ratioOf returns what a comparison's terms must be multiplied by to give a form's, in units, or nil.
func ratioOf(form linear, b answer.Bounds, comparison *scan.Filter) (ratio *big.Rat) {
	if len(comparison.Terms) != len(form.terms) {
		return nil
	}
	for _, t := range form.terms {
		i := slices.IndexFunc(comparison.Terms, func(other scan.Term) bool { return other.Column == t.variable-1 })
		if i < 0 || comparison.Terms[i].Factor == 0 || b.Units(t.factor) == 0 {
			return nil
		}
		own := big.NewRat(b.Units(t.factor), comparison.Terms[i].Factor)
		if ratio != nil && ratio.Cmp(own) != 0 {
			return nil
		}
		ratio = own
	}
	return ratio
}
