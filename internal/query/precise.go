package query

import (
	"slices"

	"ration/internal/query/answer"
	"ration/internal/query/domain"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/scan"
)

// A new query is refused unless it is proved, for every declared value, that rounding to a float changes no
// condition, step or group. That is all that happens here: a plan is the same with these checks and without them.

// maxRecheckSteps is an allowance of its own, so that the checks take no steps from planning.
const maxRecheckSteps = 1_200_000

const roundedNote = "This job was accepted before an upgrade, and would now be refused: it needs more than 18 digits, and rounding may have put rows on the wrong side of a boundary."

func (p *planner) checks(n *expr.Node) bool { return n != nil && n.Rounds && !p.unchecked }

func (p *planner) refuseRounded(n *expr.Node, doubt expr.Doubt) {
	if p.unchecked {
		return
	}
	p.pauser.count(doubt.Work)
	if p.recheckSteps += doubt.Work; !doubt.Wrong && p.recheckSteps <= maxRecheckSteps {
		return
	}
	const instead = "write shorter constants, or a fraction as a division, as in age / 3.0; or allow the rounding with floats, as in LN(cost::float) / LN(2)"
	switch {
	case p.accepted:
		p.unchecked, p.Notes = true, append(p.Notes, roundedNote)
	case doubt.Wrong:
		syntax.Refuse(syntax.Unsupported, n.Offset, "this needs more than 18 digits, and rounding could put a row on the wrong side of a boundary: %s", instead)
	default:
		syntax.Refuse(syntax.TooComplex, n.Offset, "this may need more than 18 digits, and has too many values to check their rounding: group more coarsely, %s", instead)
	}
}

// recheck checks the value that an expression of one variable was found to have over a run of codes.
// The piece has a truth only if the expression rounds.
func (p *planner) recheck(n *expr.Node, run scan.Span, value expr.Value) piece {
	if !p.checks(n) {
		return piece{run, value, nil}
	}
	p.ranges[n.Reads] = expr.Only(p.Decode(n.Reads, run.First)).Union(expr.Only(p.Decode(n.Reads, run.Last)))
	truth, doubt := n.Recheck(value, p.ranges)
	p.refuseRounded(n, doubt)
	return piece{run, value, new(truth)}
}

func (run piece) bounds() expr.Range {
	if run.truth != nil {
		return *run.truth
	}
	return expr.Only(run.value)
}

// recheckKey checks that a key, the ith of its classes, has the groups that it would have with every digit.
func (p *planner) recheckKey(key *expr.Node, slot, i int, classes []class) {
	if !p.checks(key) {
		return
	}
	pieces, truths := make([]piece, len(classes)), map[expr.Value]expr.Range{}
	for j, c := range classes {
		if _, known := c.truths[i].Single(); !known { // which is so of a root, but also of many values
			p.refuseRounded(key, expr.Doubt{Wrong: key.Reads < 0 || p.pieceAt(key, c.span.First).bounds() != c.truths[i]})
		}
		pieces[j], truths[c.tuple[i]] = piece{value: c.tuple[i], truth: &c.truths[i]}, c.truths[i]
	}
	p.recheckOrder(key, pieces)
	if p.keyTruths == nil {
		p.keyTruths = map[int]map[expr.Value]expr.Range{}
	}
	p.keyTruths[slot] = truths
}

// recheckOrder checks that values are equal, and are in order, just where their truths are.
func (p *planner) recheckOrder(n *expr.Node, pieces []piece) {
	slices.SortFunc(pieces, func(a, b piece) int { return expr.Compare(a.value, b.value) })
	for i := 1; i < len(pieces); i++ {
		a, b := pieces[i-1].bounds(), pieces[i].bounds()
		if expr.Compare(pieces[i-1].value, pieces[i].value) == 0 {
			p.refuseRounded(n, expr.Doubt{Wrong: a != b})
		} else {
			p.refuseRounded(n, expr.Doubt{Wrong: expr.Compare(a.High, b.Low) >= 0})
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

// recheckDropped checks that WHERE, if it seems to, rules out all of the planner's ranges.
func (p *planner) recheckDropped(where *expr.Node, dropped bool) {
	if dropped && p.checks(where) {
		truth, doubt := where.Recheck(expr.Null, p.ranges)
		p.refuseRounded(where, expr.Doubt{Wrong: truth.Truths()&expr.True != 0, Work: doubt.Work})
	}
}

// recheckBeyond checks the day before and the day after those asked for, since WHERE may have chosen them.
func (p *planner) recheckBeyond(where *expr.Node) {
	for _, d := range []int64{int64(p.Days.First) - 1, int64(p.Days.Last) + 1} {
		if p.checks(where) {
			p.ranges[domain.Day] = expr.Only(expr.Whole(d))
			p.recheckDropped(where, where.Bound(p.ranges).Truths()&expr.True == 0)
		}
	}
}

// recheckResults checks what is computed for each group.
func (p *planner) recheckResults() {
	p.recheckParts(p.result.Having)
	for _, o := range p.result.Columns {
		p.recheckParts(o.Value)
	}
	for _, o := range p.result.Order {
		p.recheckOrder(o.Value, p.recheckParts(o.Value))
	}
}

// recheckParts checks the largest parts of n, which may be nil, that read only keys. It returns
// the values of n if that is one. Nothing can be proved of a long constant beside a noisy value, so
// it may only scale one.
func (p *planner) recheckParts(n *expr.Node) (pieces []piece) {
	if !p.checks(n) || n.Op == expr.Variable {
		return nil
	}
	p.pauser.count(n.Size)
	if n.Find(p.result.IsNoisy) != nil {
		for _, arg := range n.Args {
			p.refuseRounded(arg, expr.Doubt{Wrong: !n.Scales() && arg.Folded.Long && arg.Type.IsNumber() && arg.Type != expr.Float})
			p.recheckParts(arg)
		}
		return nil
	}
	read, groups := []*answer.Dimension(nil), 1
	for i := range p.result.Dimensions {
		if d := &p.result.Dimensions[i]; n.Find(func(v *expr.Node) bool { return slices.Contains(d.Slots, v.Reads) }) != nil {
			read, groups = append(read, d), groups*d.Key.Groups
		}
	}
	values, ranges := make([]expr.Value, p.FirstSlot()+p.result.Slots), make([]expr.Range, p.FirstSlot()+p.result.Slots)
	for group := 0; group < groups && !p.unchecked; group++ {
		rest := group
		for _, d := range read {
			p.result.LoadKeys(d, values, rest%d.Key.Groups)
			rest /= d.Key.Groups
			for _, slot := range d.Slots {
				var rounds bool
				if ranges[slot], rounds = p.keyTruths[slot][values[slot]]; !rounds {
					ranges[slot] = expr.Only(values[slot])
				}
			}
		}
		value := n.Eval(values)
		truth, doubt := n.Recheck(value, ranges)
		doubt.Work += n.Size
		p.refuseRounded(n, doubt)
		pieces = append(pieces, piece{value: value, truth: &truth})
	}
	return pieces
}
