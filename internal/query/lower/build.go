package lower

import (
	"slices"

	"ration/internal/cohort"
	"ration/internal/query/bounding"
)

// These build a program's expressions, and leave out what constants decide.

var always, never, null = cohort.Number(1), cohort.Number(0), cohort.Number(cohort.Null)

func isConstant(e *cohort.Expr, value int64) bool {
	return e.Kind == cohort.Constant && e.Value == value
}

func isNumber(e *cohort.Expr) bool { return e.Kind == cohort.Constant && e.Value != cohort.Null }

func truth(holds bool) *cohort.Expr {
	if holds {
		return always
	}
	return never
}

// withoutOffset splits x + 3 into x and 3.
func withoutOffset(e *cohort.Expr) (*cohort.Expr, int64) {
	if e.Kind == cohort.Add && isNumber(e.Args[1]) {
		return e.Args[0], e.Args[1].Value
	}
	return e, 0
}

func plus(a, b *cohort.Expr) *cohort.Expr {
	if isNumber(a) {
		a, b = b, a
	}
	if !isNumber(b) {
		return cohort.Apply(cohort.Add, a, b)
	}
	a, offset := withoutOffset(a)
	if offset = product(offset+b.Value, 1); offset == 0 {
		return a
	}
	return cohort.Apply(cohort.Add, a, cohort.Number(offset))
}

func minus(a, b *cohort.Expr) *cohort.Expr {
	if isNumber(b) {
		return plus(a, cohort.Number(-b.Value))
	}
	return cohort.Apply(cohort.Subtract, a, b)
}

func times(e *cohort.Expr, factor int64) *cohort.Expr {
	switch {
	case factor == 1 || isConstant(e, cohort.Null):
		return e
	case isNumber(e):
		return cohort.Number(product(e.Value, factor))
	}
	return cohort.Apply(cohort.Multiply, e, cohort.Number(factor))
}

// clamped moves a number into a range. It makes NULL into low.
func clamped(e *cohort.Expr, low, high int64) *cohort.Expr {
	return cohort.Apply(cohort.Least, cohort.Apply(cohort.Greatest, e, cohort.Number(low)), cohort.Number(high))
}

func equal(a, b *cohort.Expr) *cohort.Expr {
	if isNumber(a) && isNumber(b) {
		return truth(a.Value == b.Value)
	}
	return cohort.Apply(cohort.Equal, a, b)
}

func isNull(e *cohort.Expr) *cohort.Expr {
	if e.Kind == cohort.Constant {
		return truth(e.Value == cohort.Null)
	}
	e, _ = withoutOffset(e)
	return cohort.Apply(cohort.IsNull, e)
}

func not(test *cohort.Expr) *cohort.Expr {
	if isNumber(test) {
		return truth(test.Value == 0)
	}
	return cohort.Apply(cohort.Not, test)
}

// choose returns CASE WHEN test THEN a ELSE b END.
func choose(test, a, b *cohort.Expr) *cohort.Expr {
	switch {
	case isConstant(test, 1):
		return a
	case test.Kind == cohort.Constant:
		return b
	case b.Kind == cohort.Case:
		return cohort.Apply(cohort.Case, slices.Concat([]*cohort.Expr{test, a}, b.Args)...)
	}
	return cohort.Apply(cohort.Case, test, a, b)
}

func all(tests ...*cohort.Expr) *cohort.Expr { return logic(cohort.And, always, never, tests) }

func either(tests ...*cohort.Expr) *cohort.Expr { return logic(cohort.Or, never, always, tests) }

// logic also makes one test of all the lists of one argument.
func logic(kind cohort.Kind, neutral, decisive *cohort.Expr, tests []*cohort.Expr) *cohort.Expr {
	var terms []*cohort.Expr
	for tests = slices.Clone(tests); len(tests) > 0; tests = tests[1:] {
		test := tests[0]
		alike := slices.IndexFunc(terms, func(term *cohort.Expr) bool {
			return term.Kind == cohort.In && test.Kind == cohort.In && term.Args[0] == test.Args[0]
		})
		switch {
		case isConstant(test, decisive.Value):
			return decisive
		case isConstant(test, neutral.Value):
		case test.Kind == kind:
			tests = append(tests, test.Args...)
		case alike < 0:
			terms = append(terms, test)
		case kind == cohort.Or:
			terms[alike] = among(test.Args[0], bounding.Listing(slices.Concat(terms[alike].Spans, test.Spans)).Spans)
		default:
			terms[alike] = among(test.Args[0], bounding.Domain{Spans: terms[alike].Spans}.Within(bounding.Domain{Spans: test.Spans}).Spans)
		}
	}
	switch len(terms) {
	case 0:
		return neutral
	case 1:
		return terms[0]
	}
	return cohort.Apply(kind, terms...)
}

func among(e *cohort.Expr, spans []cohort.Span) *cohort.Expr { return withSpans(cohort.In, e, spans) }

func mapped(e *cohort.Expr, steps []cohort.Span) *cohort.Expr { return withSpans(cohort.Map, e, steps) }

func withSpans(kind cohort.Kind, e *cohort.Expr, spans []cohort.Span) *cohort.Expr {
	e, offset := withoutOffset(e)
	spans = slices.Clone(spans)
	for i := range spans {
		spans[i].First, spans[i].Last = spans[i].First-offset, spans[i].Last-offset
	}
	return &cohort.Expr{Kind: kind, Args: []*cohort.Expr{e}, Spans: spans}
}

// shifted returns an expression as it reads a row that has so many more columns in front.
func shifted(e *cohort.Expr, by int) *cohort.Expr {
	moved := *e
	if moved.Args = nil; e.Kind == cohort.Field {
		moved.Value += int64(by)
	}
	for _, arg := range e.Args {
		moved.Args = append(moved.Args, shifted(arg, by))
	}
	return &moved
}

// asWhere returns a test as a node holds it, where nil is true.
func asWhere(test *cohort.Expr) *cohort.Expr {
	if isConstant(test, 1) {
		return nil
	}
	return test
}
