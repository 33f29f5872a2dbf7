package query

import (
	"cmp"
	"math"
	"slices"

	"ration/internal/query/domain"
	"ration/internal/query/expr"
	"ration/internal/scan"
)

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
func (x *evaluator) tabulate(n *expr.Node, most int) []piece {
	t := tabulation{evaluator: x, node: n, most: most, pieces: make([]piece, 0, 8)}
	if n.Op != expr.Apply || n.Name() == "" || n.Args[0].Op != expr.Variable || !x.IsCategory(n.Reads) || n.Rounds {
		return t.all()
	}
	stepsAfter := x.steps - n.Size*int(x.Size(n.Reads))
	pieces := memoryOf(&x.Schema.Columns[n.Reads-1]).functions.Get(x.rules.Audience, n.Name(), func() ([]piece, int) {
		t.most = math.MaxInt
		pieces := t.all()
		return pieces, len(pieces)
	})
	if x.spend(n, x.steps-stepsAfter); len(pieces)-1 > most {
		return nil
	}
	return slices.Clone(pieces)
}

func (t *tabulation) all() []piece {
	n, size := t.node, t.Size(t.node.Reads)
	if t.last = size - 1; !t.coverConcept() && !t.cover(0, t.last) || len(t.pieces) > t.most && t.IsConcept(n.Reads) {
		return nil
	}
	if n.Reads != domain.Day {
		t.pieces = append(t.pieces, t.pieceAt(n, size))
	}
	return t.pieces
}

func (x *evaluator) evalAt(n *expr.Node, code uint32) expr.Value { return x.pieceAt(n, code).value }

func (x *evaluator) pieceAt(n *expr.Node, code uint32) piece {
	x.values[n.Reads] = x.Decode(n.Reads, code)
	return x.recheck(n, scan.Span{First: code, Last: code}, n.Eval(x.values))
}

type tabulation struct {
	*evaluator
	node    *expr.Node
	most    int
	pieces  []piece
	last    uint32 // of the codes to be covered
	guessed int    // the number of pieces at the last guess of repeat
}

// coverConcept spares a concept the halving of its two billion codes, if n only looks it up in public tables, or WHERE lists its IDs.
// A code that WHERE rules out then shares the piece of one that it allows.
func (t *tabulation) coverConcept() bool {
	n := t.node
	if !t.IsConcept(n.Reads) {
		return false
	}
	add := func(first, last, at uint32) {
		t.spend(n, n.Size)
		next := t.pieceAt(n, at)
		next.Span = scan.Span{First: first, Last: last}
		t.add(next)
	}
	if exceptions, found := n.Exceptions(); found {
		for first, last := range expr.Runs(exceptions, 0, int64(t.last)) {
			add(uint32(first), uint32(last), uint32(first))
		}
		return true
	}
	var codes []uint32
	for _, span := range intersection(t.allowed(cmp.Or(t.passing, everyRow), n.Reads), complement(nil, t.last+1)) {
		if len(codes)+int(span.Last-span.First) > MaxGroups {
			return false
		}
		for code := span.First; code <= span.Last; code++ {
			codes = append(codes, code)
		}
	}
	first := uint32(0)
	for i, code := range codes {
		last := code
		if i == len(codes)-1 {
			last = t.last
		}
		add(first, last, code)
		first = code + 1
	}
	return codes != nil
}

func (t *tabulation) cover(first, last uint32) bool {
	n, variable := t.node, t.node.Reads
	if count := len(t.pieces); count > 0 {
		first = t.pieces[count-1].Last + 1 // repeat may have gone ahead
	}
	if first > last {
		return true
	}
	if last-first < leastBisected || t.IsCategory(variable) {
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
	t.ranges[n.Reads] = expr.Between(t.Decode(n.Reads, first), t.Decode(n.Reads, last))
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
		if width <= leastBisected || width != t.pieces[count-2].First-t.pieces[count-3].First || t.IsCategory(t.node.Reads) ||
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
