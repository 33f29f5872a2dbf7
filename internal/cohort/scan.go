package cohort

import (
	"ration/internal/scan"
)

// The limits on a patient need each row's group, so the engine computes a scan's filters and keys itself. This file
// restates them as expressions of a row that has the day's code, and then each column's.

// codes lists the sizes of such a row's columns, which are also their codes for NULL.
type codes []int64

func codeAt(position int) *Expr { return At(position - scan.DayColumn) }

func within(e *Expr, spans ...Span) *Expr { return &Expr{Kind: In, Args: []*Expr{e}, Spans: spans} }

// onlyIf returns Null where a test fails.
func onlyIf(test, e *Expr) *Expr { return Apply(Case, test, e, Number(Null)) }

func (sizes codes) declared(position int) *Expr {
	return within(codeAt(position), Span{Last: sizes[position-scan.DayColumn] - 1})
}

func (sizes codes) filter(f *scan.Filter) *Expr {
	switch {
	case f == nil:
		return Number(1)
	case f.Op == scan.OpNot:
		return Apply(Not, sizes.filter(f.Children[0]))
	case f.Op == scan.OpAnd && len(f.Children) > 0:
		return Apply(And, each(f.Children, sizes.filter)...)
	case f.Op == scan.OpOr && len(f.Children) > 0:
		return Apply(Or, each(f.Children, sizes.filter)...)
	case f.Op == scan.OpIn:
		return within(codeAt(f.Column), each(f.Spans, func(s scan.Span) Span { return Span{First: int64(s.First), Last: int64(s.Last)} })...)
	case f.Op == scan.OpAtMost:
		sum, tests := Number(0), []*Expr(nil)
		for _, t := range f.Terms {
			sum, tests = Apply(Add, sum, Apply(Multiply, codeAt(t.Column), Number(t.Factor))), append(tests, sizes.declared(t.Column))
		}
		return AllOf(append(tests, Apply(AtMost, sum, Number(min(max(f.Bound, -MaxValue), MaxValue)))))
	default:
		return Number(truth(f.Op == scan.OpTrue || f.Op == scan.OpAnd))
	}
}

// key returns a row's group, or Null.
func (sizes codes) key(k *scan.Key) *Expr {
	if len(k.Cases) > 0 {
		var arms []*Expr
		for _, c := range k.Cases {
			arms = append(arms, sizes.filter(c.When), Number(int64(c.Group)))
		}
		return Apply(Case, append(arms, Number(Null))...)
	}
	code := codeAt(k.Column)
	if len(k.Bands) == 0 {
		return onlyIf(within(code, Span{Last: int64(k.Groups) - 1}), code)
	}
	// A band gives Group + (code-First)/Width. One with no Width takes no steps.
	var stepped, wide bool
	ofBand := func(part func(scan.Band) uint32) *Expr {
		return &Expr{Kind: Map, Args: []*Expr{code}, Spans: each(k.Bands, func(b scan.Band) Span {
			stepped, wide = stepped || b.Width > 0, wide || b.Width > 1
			return Span{int64(b.First), int64(b.Last), int64(part(b))}
		})}
	}
	group := ofBand(func(b scan.Band) uint32 { return b.Group })
	if !stepped {
		return group
	}
	steps := Apply(Subtract, code, ofBand(func(b scan.Band) uint32 { return b.First }))
	if wide {
		steps = Apply(Coalesce, Apply(Divide, steps, ofBand(func(b scan.Band) uint32 { return b.Width })), Number(0))
	} else {
		steps = Apply(Multiply, steps, ofBand(func(b scan.Band) uint32 { return b.Width }))
	}
	return Apply(Add, group, steps)
}

// cell returns the number whose digits are those of an earlier number, which may be nil, and then a key's group.
func (sizes codes) cell(earlier *Expr, k *scan.Key) *Expr {
	if earlier == nil {
		return sizes.key(k)
	}
	return Apply(Add, Apply(Multiply, earlier, Number(int64(k.Groups))), sizes.key(k))
}
