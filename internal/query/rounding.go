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

// roundingCheck refuses a query when a proof about its rounding fails, or when the proofs take too long.
type roundingCheck struct {
	work         *allowance
	book         *notebook
	recheckSteps int                               // taken so far
	unchecked    bool                              // no more proofs are wanted
	keyTruths    map[int]map[expr.Value]expr.Range // by slot, see recheckKey
}

func (c *roundingCheck) checks(n *expr.Node) bool { return n != nil && n.Rounds && !c.unchecked }

func (c *roundingCheck) refuseRounded(n *expr.Node, doubt expr.Doubt) {
	if c.unchecked {
		return
	}
	c.work.pauser.count(doubt.Work)
	if c.recheckSteps += doubt.Work; !doubt.Wrong && c.recheckSteps <= maxRecheckSteps {
		return
	}
	const instead = "write shorter constants, or a fraction as a division, as in age / 3.0; or allow the rounding with floats, as in LN(cost::float) / LN(2)"
	switch {
	case c.work.accepted:
		c.unchecked, *c.book.notes = true, append(*c.book.notes, roundedNote)
	case doubt.Wrong:
		syntax.Refuse(syntax.Unsupported, n.Offset, "this needs more than 18 digits, and rounding could put a row on the wrong side of a boundary: %s", instead)
	default:
		syntax.Refuse(syntax.TooComplex, n.Offset, "this may need more than 18 digits, and has too many values to check their rounding: group more coarsely, %s", instead)
	}
}

// recheck checks the value that an expression of one variable was found to have over a run of codes.
// The piece has a truth only if the expression rounds.
func (x *evaluator) recheck(n *expr.Node, run scan.Span, value expr.Value) piece {
	if !x.checks(n) {
		return piece{run, value, nil}
	}
	x.ranges[n.Reads] = expr.Only(x.Decode(n.Reads, run.First)).Union(expr.Only(x.Decode(n.Reads, run.Last)))
	truth, doubt := n.Recheck(value, x.ranges)
	x.refuseRounded(n, doubt)
	return piece{run, value, new(truth)}
}

func (run piece) bounds() expr.Range {
	if run.truth != nil {
		return *run.truth
	}
	return expr.Only(run.value)
}

// recheckKey checks that a key, the ith of its classes, has the groups that it would have with every digit.
func (x *evaluator) recheckKey(key *expr.Node, slot, i int, classes []class) {
	if !x.checks(key) {
		return
	}
	pieces, truths := make([]piece, len(classes)), map[expr.Value]expr.Range{}
	for j, c := range classes {
		if _, known := c.truths[i].Single(); !known { // which is so of a root, but also of many values
			x.refuseRounded(key, expr.Doubt{Wrong: key.Reads < 0 || x.pieceAt(key, c.span.First).bounds() != c.truths[i]})
		}
		pieces[j], truths[c.tuple[i]] = piece{value: c.tuple[i], truth: &c.truths[i]}, c.truths[i]
	}
	x.recheckOrder(key, pieces)
	if x.keyTruths == nil {
		x.keyTruths = map[int]map[expr.Value]expr.Range{}
	}
	x.keyTruths[slot] = truths
}

// recheckOrder checks that values are equal, and are in order, just where their truths are.
func (c *roundingCheck) recheckOrder(n *expr.Node, pieces []piece) {
	slices.SortFunc(pieces, func(a, b piece) int { return expr.Compare(a.value, b.value) })
	for i := 1; i < len(pieces); i++ {
		a, b := pieces[i-1].bounds(), pieces[i].bounds()
		if expr.Compare(pieces[i-1].value, pieces[i].value) == 0 {
			c.refuseRounded(n, expr.Doubt{Wrong: a != b})
		} else {
			c.refuseRounded(n, expr.Doubt{Wrong: expr.Compare(a.High, b.Low) >= 0})
		}
	}
}

// recheckSame checks two expressions, or nils, that are planned as one because they are Equal.
func (c *roundingCheck) recheckSame(n, earlier *expr.Node) {
	if n != nil && earlier != nil {
		c.refuseRounded(n, expr.Doubt{Wrong: n.Folded.Wrong || !expr.SameDigits(n, earlier)})
	}
}

// recheckDecimals checks the constants that a linear form took for short decimals.
func (c *roundingCheck) recheckDecimals(n *expr.Node) {
	rounded := n.Find(func(part *expr.Node) bool { return part.Op == expr.Constant && !part.Means(asDecimal(part.Value)) })
	c.refuseRounded(n, expr.Doubt{Wrong: rounded != nil})
}

// recheckDropped checks that WHERE, if it seems to, rules out all of the evaluator's ranges.
func (x *evaluator) recheckDropped(where *expr.Node, dropped bool) {
	if dropped && x.checks(where) {
		truth, doubt := where.Recheck(expr.Null, x.ranges)
		x.refuseRounded(where, expr.Doubt{Wrong: truth.Truths()&expr.True != 0, Work: doubt.Work})
	}
}

// recheckBeyond checks the day before and the day after those asked for, since WHERE may have chosen them.
func (x *evaluator) recheckBeyond(where *expr.Node) {
	for _, d := range []int64{int64(x.TableDays.First) - 1, int64(x.TableDays.Last) + 1} {
		if x.checks(where) {
			x.ranges[domain.Day] = expr.Only(expr.Whole(d))
			x.recheckDropped(where, where.Bound(x.ranges).Truths()&expr.True == 0)
		}
	}
}

// recheckResults checks what is computed for each group.
func (d *draft) recheckResults() {
	d.recheckParts(d.result.Having)
	for _, o := range d.result.Columns {
		d.recheckParts(o.Value)
	}
	for _, o := range d.result.Order {
		d.recheckOrder(o.Value, d.recheckParts(o.Value))
	}
}

// recheckParts checks the largest parts of n, which may be nil, that read only keys. It returns
// the values of n if that is one. Nothing can be proved of a long constant beside a noisy value, so
// it may only scale one.
func (d *draft) recheckParts(n *expr.Node) (pieces []piece) {
	if !d.checks(n) || n.Op == expr.Variable {
		return nil
	}
	d.pauser.count(n.Size)
	if n.Find(d.result.IsNoisy) != nil {
		for _, arg := range n.Args {
			d.refuseRounded(arg, expr.Doubt{Wrong: !n.Scales() && arg.Folded.Long && arg.Type.IsNumber() && arg.Type != expr.Float})
			d.recheckParts(arg)
		}
		return nil
	}
	read, groups := []*answer.Dimension(nil), 1
	for i := range d.result.Dimensions {
		if dimension := &d.result.Dimensions[i]; n.Find(func(v *expr.Node) bool { return slices.Contains(dimension.Slots, v.Reads) }) != nil {
			read, groups = append(read, dimension), groups*dimension.Key.Groups
		}
	}
	values, ranges := make([]expr.Value, d.FirstSlot()+d.result.Slots), make([]expr.Range, d.FirstSlot()+d.result.Slots)
	for group := 0; group < groups && !d.unchecked; group++ {
		rest := group
		for _, dimension := range read {
			d.result.LoadKeys(dimension, values, rest%dimension.Key.Groups)
			rest /= dimension.Key.Groups
			for _, slot := range dimension.Slots {
				var rounds bool
				if ranges[slot], rounds = d.keyTruths[slot][values[slot]]; !rounds {
					ranges[slot] = expr.Only(values[slot])
				}
			}
		}
		value := n.Eval(values)
		truth, doubt := n.Recheck(value, ranges)
		doubt.Work += n.Size
		d.refuseRounded(n, doubt)
		pieces = append(pieces, piece{value: value, truth: &truth})
	}
	return pieces
}
