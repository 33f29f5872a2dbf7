package cohort

import "slices"

// Condition is the Where of an operator with two inputs, taken apart so that few pairs of rows need testing.
//
// For example, l.Kind = 1 AND r.visit = l.visit AND r.day - l.day <= 30 has one test of the left row, an equality on the
// key r.visit, and the upper limit l.day + 30 on the key r.day. If the right rows are sorted by those
// keys, then the ones that match a left row are one stretch.
//
// Expressions of the right row alone count its columns from 0.
type Condition struct {
	Left, Right []*Expr // tests of one row
	Equalities  []Comparison
	Limits      []Comparison // all on one key
	Others      []Comparison // on further keys, so they cannot narrow the stretch
	Rest        []*Expr      // any other tests of both rows
}

// Comparison compares a key of the right row with a value of the left row.
type Comparison struct {
	Kind   Kind // Equal, Same, NotEqual or AtMost
	Lower  bool // with AtMost: that the value is at most the key, and not the reverse
	Key    *Expr
	Base   *Expr // the value is Base + Offset
	Offset int64
	Test   *Expr // as it was written
}

// Value returns the expression of the left row.
func (l Comparison) Value() *Expr {
	if l.Offset == 0 {
		return l.Base
	}
	return Apply(Add, l.Base, Number(l.Offset))
}

// paired returns the test that each pair in a stretch must still pass, or nil.
func (d *Condition) paired() *Expr {
	return AllOf(slices.Concat(d.Rest, each(d.Others, func(l Comparison) *Expr { return l.Test })))
}

// AllOf returns a test that is true where all of the tests are, or nil if there are none.
func AllOf(tests []*Expr) *Expr {
	switch len(tests) {
	case 0:
		return nil
	case 1:
		return tests[0]
	default:
		return Apply(And, tests...)
	}
}

// The rows that an expression reads.
const (
	readsLeft = 1 << iota
	readsRight
	readsBoth = readsLeft | readsRight
)

// sides says which rows an expression reads, if the left row has so many columns.
func sides(e *Expr, width int) (read int) {
	if e == nil {
		return 0
	}
	if e.Kind == Field {
		return int(choose(e.Value < int64(width), readsLeft, readsRight))
	}
	for _, arg := range e.Args {
		read |= sides(arg, width)
	}
	return read
}

// Renumbered returns an expression that finds each column at another position.
func Renumbered(e *Expr, position func(int) int) *Expr {
	if e == nil {
		return nil
	}
	if e.Kind == Field {
		return At(position(int(e.Value)))
	}
	return &Expr{e.Kind, each(e.Args, func(arg *Expr) *Expr { return Renumbered(arg, position) }), e.Value, e.Spans}
}

func ofRight(e *Expr, width int) *Expr { return Renumbered(e, func(at int) int { return at - width }) }

func sameExpr(a, b *Expr) bool {
	return a == b || a != nil && b != nil && a.Kind == b.Kind && a.Value == b.Value &&
		slices.Equal(a.Spans, b.Spans) && slices.EqualFunc(a.Args, b.Args, sameExpr)
}

// conjuncts lists tests that are all true just when e is.
func conjuncts(e *Expr) []*Expr {
	switch {
	case e == nil:
		return nil
	case e.Kind == And:
		return slices.Concat(each(e.Args, conjuncts)...)
	case e.Kind == Not && (e.Args[0].Kind == Less || e.Args[0].Kind == AtMost):
		return []*Expr{Apply(Less+AtMost-e.Args[0].Kind, e.Args[0].Args[1], e.Args[0].Args[0])}
	case e.Kind == Not && (e.Args[0].Kind == Equal || e.Args[0].Kind == NotEqual):
		return []*Expr{Apply(Equal+NotEqual-e.Args[0].Kind, e.Args[0].Args...)}
	default:
		return []*Expr{e}
	}
}

// splitter takes a condition apart.
type splitter struct {
	Condition
	width int // of the left row
	fits  func(...*Expr) bool
}

func split(where *Expr, left, right shape) *Condition {
	return Split(where, len(left.columns), func(list ...*Expr) bool {
		trial := &compiler{}
		trial.values(list, shape{columns: slices.Concat(left.columns, right.columns)})
		return trial.err == nil
	})
}

// Split takes apart the Where of an operator whose left row has so many columns. A sum that was in range can leave
// it when its terms are taken in another order, so fits must say whether some expressions of both rows are in range.
func Split(where *Expr, width int, fits func(...*Expr) bool) *Condition {
	s := &splitter{width: width, fits: fits}
	for _, test := range conjuncts(where) {
		s.add(test)
	}
	// The key with the most limits narrows the stretch.
	all := s.Others
	for _, l := range all {
		onKey := func(other Comparison) bool { return other.Kind == AtMost && sameExpr(other.Key, l.Key) }
		if others := slices.DeleteFunc(slices.Clone(all), onKey); len(others) < len(s.Others) {
			s.Others, s.Limits = others, slices.DeleteFunc(slices.Clone(all), func(other Comparison) bool { return !onKey(other) })
		}
	}
	return &s.Condition
}

func (s *splitter) add(test *Expr) {
	const mostLimits = 16
	read := sides(test, s.width)
	if read == readsBoth && test.Kind == In && len(test.Spans) == 1 && -MaxValue <= test.Spans[0].First && test.Spans[0].Last <= MaxValue {
		s.add(Apply(AtMost, Number(test.Spans[0].First), test.Args[0]))
		s.add(Apply(AtMost, test.Args[0], Number(test.Spans[0].Last)))
		return
	}
	switch l, ok := s.limit(test); {
	case read == readsLeft:
		s.Left = append(s.Left, test)
	case read != readsBoth:
		s.Right = append(s.Right, ofRight(test, s.width))
	case !ok || len(s.Others) == mostLimits:
		s.Rest = append(s.Rest, test)
	case l.Kind == Equal || l.Kind == Same:
		s.Equalities = append(s.Equalities, l)
	default:
		s.Others = append(s.Others, l)
	}
}

// limit moves the right row's terms of a comparison to one side, and the rest to the other.
func (s *splitter) limit(test *Expr) (Comparison, bool) {
	if test.Kind < Equal || test.Kind > Same {
		return Comparison{}, false
	}
	a, b := test.Args[0], test.Args[1]
	if test.Kind == Same {
		if sides(a, s.width) == readsLeft {
			a, b = b, a
		}
		return Comparison{Kind: Same, Key: ofRight(a, s.width), Base: b}, sides(a, s.width) == readsRight && sides(b, s.width) == readsLeft
	}
	difference := sum{width: s.width}
	difference.add(a, 1)
	difference.add(b, -1)
	l := Comparison{Kind: test.Kind, Test: test}
	if l.Kind == Less {
		l.Kind, difference.constant = AtMost, difference.constant+1
	}
	left, right := difference.terms[readsLeft], difference.terms[readsRight]
	if difference.failed || len(left) == 0 || len(right) == 0 {
		return Comparison{}, false
	}
	l.Lower = right[0].factor < 0
	sign := choose(l.Lower, -1, 1)
	key := total(right, sign)
	l.Key, l.Base, l.Offset = ofRight(key, s.width), total(left, -sign), -sign*difference.constant
	return l, s.fits(key, l.Value())
}

// sum is a constant plus terms that each read one row.
type sum struct {
	width    int
	constant int64
	terms    [readsBoth][]term
	failed   bool
}

type term struct {
	*Expr
	factor int64
}

func (s *sum) add(e *Expr, factor int64) {
	isNumber := func(e *Expr) bool { return e.Kind == Constant && e.Value != Null }
	switch read := sides(e, s.width); {
	case s.failed || factor > MaxValue:
		s.failed = true
	case isNumber(e):
		part := product(e.Value, factor)
		s.constant += part
		s.failed = max(part, s.constant, -s.constant) >= MaxValue
	case e.Kind == Add || e.Kind == Subtract:
		s.add(e.Args[0], factor)
		s.add(e.Args[1], choose(e.Kind == Add, factor, -factor))
	case e.Kind == Multiply && isNumber(e.Args[0]):
		s.add(e.Args[1], product(factor, e.Args[0].Value))
	case e.Kind == Multiply && isNumber(e.Args[1]):
		s.add(e.Args[0], product(factor, e.Args[1].Value))
	case read == readsBoth:
		s.failed = true
	default:
		read = max(read, readsLeft)
		s.terms[read] = append(s.terms[read], term{e, factor})
	}
}

// total returns the sum of some terms, times a sign.
func total(terms []term, sign int64) (all *Expr) {
	for _, t := range terms {
		e := t.Expr
		if t.factor*sign != 1 {
			e = Apply(Multiply, e, Number(t.factor*sign))
		}
		if all != nil {
			e = Apply(Add, all, e)
		}
		all = e
	}
	return all
}
