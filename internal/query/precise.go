package query

import (
	"math"
	"slices"

	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

// A new query is refused if rounding to a float would change a condition or a step for some declared
// value. That is all that happens here: a plan is the same with these checks and without them.

// maxRecheckSteps is an allowance of its own, so that the checks take no steps from planning.
const maxRecheckSteps = 400_000

func (p *planner) refuseRounded(n *expr.Node, doubt expr.Doubt) {
	if p.accepted || doubt == (expr.Doubt{}) {
		return
	}
	p.pauser.count(doubt.Work)
	if p.recheckSteps += doubt.Work; doubt.Wrong || p.recheckSteps > maxRecheckSteps {
		syntax.Refuse(syntax.Unsupported, n.Offset, "this needs more than 18 digits, and rounding could put a row on the wrong side of a boundary: "+
			"write shorter constants, or a fraction as a division, as in age / 3.0")
	}
}

// recheck checks an expression of one variable at a code. It is called wherever the planner takes a value
// for a code or for both ends of a run of codes, and so on each side of every boundary.
func (p *planner) recheck(n *expr.Node, code uint32) {
	if n.Decides && !p.accepted {
		p.values[n.Reads] = p.decode(n.Reads, code)
		p.refuseRounded(n, n.Recheck(p.values))
	}
}

// fixedAt returns a constant for the value that an expression of one variable has at a code.
func (p *planner) fixedAt(n *expr.Node, code uint32, value expr.Value) *expr.Node {
	p.values[n.Reads] = p.decode(n.Reads, code)
	return n.Fixed(value, p.values)
}

// recheckRuns checks that no run of codes has one value only because several were rounded to it.
func (p *planner) recheckRuns(n *expr.Node, pieces []piece) {
	if p.accepted || !n.Type.IsNumber() || n.Type == expr.Float {
		return
	}
	for _, run := range pieces {
		if _, _, exact := run.value.Exact(); !exact && run.First < run.Last {
			first, last := p.fixedAt(n, run.First, run.value), p.fixedAt(n, run.Last, run.value)
			p.refuseRounded(n, expr.Doubt{Wrong: !expr.SameDigits(first, last), Work: first.Folded.Work + last.Folded.Work})
		}
	}
}

// recheckSame checks two expressions, or nils, that are planned as one because they are Equal.
func (p *planner) recheckSame(n, earlier *expr.Node) {
	if n != nil && earlier != nil {
		p.refuseRounded(n, expr.Doubt{Wrong: n.Folded.Wrong || !expr.SameDigits(n, earlier)})
	}
}

// recheckDecimals checks the constants that a linear form took for short decimals.
func (p *planner) recheckDecimals(n *expr.Node) {
	rounded := n.Find(func(part *expr.Node) bool { return part.Op == expr.Constant && !part.Means(asDecimal(part.Value)) })
	p.refuseRounded(n, expr.Doubt{Wrong: rounded != nil})
}

// recheckParts checks the largest parts of n, which may be nil, that read only the variables from first
// to last, on each of the values that load gives them. It stops when noteSteps run out.
func (p *planner) recheckParts(n *expr.Node, first, last int, load func(part *expr.Node, values []expr.Value, i int) bool) {
	if n == nil || !n.Decides || p.accepted || !p.maySearch(n.Size) {
		return
	}
	if n.Find(func(v *expr.Node) bool { return v.Op == expr.Variable && (v.Reads < first || v.Reads > last) }) != nil {
		for _, arg := range n.Args {
			p.recheckParts(arg, first, last, load)
		}
		return
	}
	values := make([]expr.Value, p.firstSlot()+p.slots)
	for i := 0; load(n, values, i) && p.maySearch(2*n.Size); i++ {
		doubt := n.Recheck(values)
		p.maySearch(doubt.Work)
		p.refuseRounded(n, expr.Doubt{Wrong: doubt.Wrong})
	}
}

// recheckDays checks the days that were asked for, of which WHERE is about to drop some.
func (p *planner) recheckDays(where *expr.Node) {
	p.noteSteps = maxRecheckSteps
	p.recheckParts(where, dayVariable, dayVariable, func(_ *expr.Node, values []expr.Value, i int) bool {
		values[dayVariable] = p.decode(dayVariable, uint32(i))
		return i < p.Days.Len()
	})
}

// recheckResults checks what is computed from the keys.
func (p *planner) recheckResults() {
	load := func(part *expr.Node, values []expr.Value, group int) bool {
		for i := range p.dimensions {
			d := &p.dimensions[i]
			if d.key.Groups > 0 && part.Find(func(v *expr.Node) bool { return slices.Contains(d.slots, v.Reads) }) != nil {
				d.load(p.Plan, values, group%d.key.Groups)
				group /= d.key.Groups
			}
		}
		return group == 0
	}
	p.noteSteps = maxRecheckSteps
	p.recheckParts(p.having, p.keySlot(0), math.MaxInt, load)
	for _, o := range p.outputs {
		p.recheckParts(o.value, p.keySlot(0), math.MaxInt, load)
	}
	for _, o := range p.order {
		p.recheckParts(o.value, p.keySlot(0), math.MaxInt, load)
	}
}
