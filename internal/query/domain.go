package query

import (
	"math"
	"slices"

	"ration/internal/day"
	"ration/internal/query/expr"
	"ration/internal/scan"
	"ration/internal/schema"
)

// tableDays returns the range of the scanned table's day. That of a derived table can be narrower than the days that pay.
func (p *Plan) tableDays() day.Range {
	if p.Program != nil {
		return p.Scan.Days
	}
	return p.Days
}

// size returns the number of a variable's declared codes. It is also the code
// of NULL, which only the day never has.
func (p *Plan) size(variable int) uint32 {
	if variable == dayVariable {
		return uint32(p.tableDays().Len())
	}
	return p.table.Columns[variable-1].Size()
}

// lastCode returns the largest code that a row can have.
func (p *Plan) lastCode(variable int) uint32 {
	if variable == dayVariable {
		return p.size(variable) - 1
	}
	return p.size(variable)
}

func (p *Plan) isCategory(variable int) bool {
	return variable != dayVariable && p.table.Columns[variable-1].Type == schema.Category
}

func (p *Plan) isNullable(variable int) bool {
	return variable != dayVariable && p.table.Columns[variable-1].Nullable
}

// decode returns the value that a code stands for.
func (p *Plan) decode(variable int, code uint32) expr.Value {
	if variable == dayVariable {
		return expr.Whole(int64(p.tableDays().First) + int64(code))
	}
	switch c := &p.table.Columns[variable-1]; {
	case code == c.Size():
		return expr.Null
	case c.Type == schema.Category:
		return expr.String(c.Values[code])
	case c.Places == 0:
		return expr.Whole(c.Min + int64(code))
	default:
		return expr.Fraction(c.Min+int64(code), expr.PowerOfTen(c.Places))
	}
}

// piece is a run of codes over which an expression has one value.
type piece struct {
	scan.Span
	value expr.Value
	truth *expr.Range // see recheck
}

// tabulate returns the value at every code of the one variable that n reads,
// or nil if that takes more than most pieces. NULL's code has its own piece.
//
// Numbers and days are bisected until n's bounds show that it is constant, so a
// step function of a column with millions of codes takes a few dozen
// evaluations a step, or two if the steps are of one width.
func (p *planner) tabulate(n *expr.Node, most int) []piece {
	t := tabulation{planner: p, node: n, most: most, pieces: make([]piece, 0, 8)}
	if n.Op != expr.Apply || n.Name() == "" || n.Args[0].Op != expr.Variable || !p.isCategory(n.Reads) || n.Rounds {
		return t.all()
	}
	stepsAfter := p.steps - n.Size*int(p.size(n.Reads))
	pieces := memoryOf(&p.table.Columns[n.Reads-1]).functions.Get(n.Name(), func() ([]piece, int) {
		t.most = math.MaxInt
		pieces := t.all()
		return pieces, len(pieces)
	})
	if p.spend(n, p.steps-stepsAfter); len(pieces)-1 > most {
		return nil
	}
	return slices.Clone(pieces)
}

func (t *tabulation) all() []piece {
	n, size := t.node, t.size(t.node.Reads)
	if t.last = size - 1; !t.cover(0, t.last) {
		return nil
	}
	if n.Reads != dayVariable {
		t.pieces = append(t.pieces, t.pieceAt(n, size))
	}
	return t.pieces
}

func (p *planner) evalAt(n *expr.Node, code uint32) expr.Value { return p.pieceAt(n, code).value }

func (p *planner) pieceAt(n *expr.Node, code uint32) piece {
	p.values[n.Reads] = p.decode(n.Reads, code)
	return p.recheck(n, scan.Span{First: code, Last: code}, n.Eval(p.values))
}

type tabulation struct {
	*planner
	node    *expr.Node
	most    int
	pieces  []piece
	last    uint32 // of the codes to be covered
	guessed int    // the number of pieces at the last guess of repeat
}

func (t *tabulation) cover(first, last uint32) bool {
	n, variable := t.node, t.node.Reads
	if count := len(t.pieces); count > 0 {
		first = t.pieces[count-1].Last + 1 // repeat may have gone ahead
	}
	if first > last {
		return true
	}
	if last-first < leastBisected || t.isCategory(variable) {
		for code := first; code <= last; code++ {
			t.spend(n, n.Size)
			t.add(t.pieceAt(n, code))
		}
		return t.repeat()
	}
	if t.addIfConstant(first, last) {
		return t.repeat()
	}
	middle := first + (last-first)/2
	return t.cover(first, middle) && t.cover(middle+1, last)
}

const leastBisected = 4

func (t *tabulation) addIfConstant(first, last uint32) bool {
	n := t.node
	t.spend(n, 2*n.Size)
	t.ranges[n.Reads] = expr.Between(t.decode(n.Reads, first), t.decode(n.Reads, last))
	value, constant := n.Bound(t.ranges).Single()
	if constant {
		t.add(t.recheck(n, scan.Span{First: first, Last: last}, value))
	}
	return constant
}

// repeat adds pieces for as long as they prove as wide as the two before. It
// returns false if there are too many.
func (t *tabulation) repeat() bool {
	for count := len(t.pieces); count >= 3 && count <= t.most && count > t.guessed; count++ {
		t.guessed = count
		open, width := t.pieces[count-1], t.pieces[count-1].First-t.pieces[count-2].First
		if width <= leastBisected || width != t.pieces[count-2].First-t.pieces[count-3].First || t.isCategory(t.node.Reads) ||
			width > t.last-open.First || open.Last-open.First >= width {
			break
		}
		next := open.First + width
		if open.Last+1 < next && !t.addIfConstant(open.Last+1, next-1) {
			break
		}
		t.spend(t.node, t.node.Size)
		if t.add(t.pieceAt(t.node, next)); len(t.pieces) != count+1 {
			break
		}
	}
	return len(t.pieces) <= t.most
}

func (t *tabulation) add(next piece) {
	if count := len(t.pieces); count > 0 && t.pieces[count-1].value == next.value {
		open := &t.pieces[count-1]
		if open.Last = next.Last; next.truth != nil {
			open.truth = new(open.bounds().Union(*next.truth))
		}
	} else {
		t.pieces = append(t.pieces, next)
	}
}
