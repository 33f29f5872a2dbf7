package cohort

import "slices"

// condition is the Where of an operator with two inputs, taken apart so that few pairs of rows need testing.
//
// For example, l.kind = 1 AND r.visit = l.visit AND r.day - l.day <= 30 has one test of the left row, an equality on the
// key r.visit, and the upper limit l.day + 30 on the key r.day. If the right rows are sorted by those
// keys, then the ones that match a left row are one stretch.
//
// Expressions of the right row alone count its columns from 0.
type condition struct {
	left, right []*Expr // tests of one row
	equalities  []limit
	limits      []limit // all on one key
	others      []limit // on further keys, so they cannot narrow the stretch
	rest        []*Expr // any other tests of both rows
}

// limit compares a key of the right row with a value of the left row.
type limit struct {
	kind   Kind // Equal, Same, NotEqual or AtMost
	lower  bool // with AtMost: that the value is at most the key, and not the reverse
	key    *Expr
	base   *Expr // the value is base + offset
	offset int64
	test   *Expr // as it was written
}

func (l limit) value() *Expr {
	if l.offset == 0 {
		return l.base
	}
	return Apply(Add, l.base, Number(l.offset))
}

// paired returns the test that each pair in a stretch must still pass, or nil.
func (d *condition) paired() *Expr {
	return allOf(slices.Concat(d.rest, each(d.others, func(l limit) *Expr { return l.test })))
}

func allOf(tests []*Expr) *Expr {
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

// renumbered returns an expression that finds each column at another position.
func renumbered(e *Expr, position func(int) int) *Expr {
	if e == nil {
		return nil
	}
	if e.Kind == Field {
		return At(position(int(e.Value)))
	}
	return &Expr{e.Kind, each(e.Args, func(arg *Expr) *Expr { return renumbered(arg, position) }), e.Value, e.Spans}
}

func ofRight(e *Expr, width int) *Expr { return renumbered(e, func(at int) int { return at - width }) }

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
	condition
	width int   // of the left row
	pair  shape // the columns of both rows
}

func split(where *Expr, left, right shape) *condition {
	s := &splitter{width: len(left.columns), pair: shape{columns: slices.Concat(left.columns, right.columns)}}
	for _, test := range conjuncts(where) {
		s.add(test)
	}
	// The key with the most limits narrows the stretch.
	all := s.others
	for _, l := range all {
		onKey := func(other limit) bool { return other.kind == AtMost && sameExpr(other.key, l.key) }
		if others := slices.DeleteFunc(slices.Clone(all), onKey); len(others) < len(s.others) {
			s.others, s.limits = others, slices.DeleteFunc(slices.Clone(all), func(other limit) bool { return !onKey(other) })
		}
	}
	return &s.condition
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
		s.left = append(s.left, test)
	case read != readsBoth:
		s.right = append(s.right, ofRight(test, s.width))
	case !ok || len(s.others) == mostLimits:
		s.rest = append(s.rest, test)
	case l.kind == Equal || l.kind == Same:
		s.equalities = append(s.equalities, l)
	default:
		s.others = append(s.others, l)
	}
}

// limit moves the right row's terms of a comparison to one side, and the rest to the other.
func (s *splitter) limit(test *Expr) (limit, bool) {
	if test.Kind < Equal || test.Kind > Same {
		return limit{}, false
	}
	a, b := test.Args[0], test.Args[1]
	if test.Kind == Same {
		if sides(a, s.width) == readsLeft {
			a, b = b, a
		}
		return limit{kind: Same, key: ofRight(a, s.width), base: b}, sides(a, s.width) == readsRight && sides(b, s.width) == readsLeft
	}
	difference := sum{width: s.width}
	difference.add(a, 1)
	difference.add(b, -1)
	l := limit{kind: test.Kind, test: test}
	if l.kind == Less {
		l.kind, difference.constant = AtMost, difference.constant+1
	}
	left, right := difference.terms[readsLeft], difference.terms[readsRight]
	if difference.failed || len(left) == 0 || len(right) == 0 {
		return limit{}, false
	}
	l.lower = right[0].factor < 0
	sign := choose(l.lower, -1, 1)
	key := total(right, sign)
	l.key, l.base, l.offset = ofRight(key, s.width), total(left, -sign), -sign*difference.constant
	trial := &compiler{} // since a sum that was in range can leave it when its terms are taken in another order
	trial.values([]*Expr{key, l.value()}, s.pair)
	return l, trial.err == nil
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
