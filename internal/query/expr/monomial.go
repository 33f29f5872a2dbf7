package expr

import "slices"

// Monomial is a constant times some variables, over some other variables.
type Monomial struct {
	Factor       float64
	Above, Below []int // numbers of variables
}

// AsMonomial returns n as a Monomial, if it is one apart from casts, ROUND and NULLIF.
func (n *Node) AsMonomial() (Monomial, bool) {
	switch {
	case !n.Type.IsNumber():
		return Monomial{}, false
	case n.Op == Constant:
		return Monomial{Factor: n.Value.Float()}, !n.Value.IsNull()
	case n.Op == Variable:
		return Monomial{Factor: 1, Above: []int{n.Reads}}, true
	case n.Function == ToFloat || n.Function == ToNearestFloat || n.Function == ToNumeric || n.Function == toWhole || n.Function == roundAt:
		return n.Args[0].AsMonomial()
	case n.Op == Case && len(n.Args) == 3 && n.Args[1].Op == Constant && n.Args[1].Value.IsNull():
		return n.Args[2].AsMonomial()
	case n.Function != Times && n.Function != Over:
		return Monomial{}, false
	}
	a, aOK := n.Args[0].AsMonomial()
	b, bOK := n.Args[1].AsMonomial()
	if n.Function == Over {
		b = Monomial{Factor: 1 / b.Factor, Above: b.Below, Below: b.Above}
	}
	return Monomial{a.Factor * b.Factor, append(a.Above, b.Above...), append(a.Below, b.Below...)}, aOK && bOK
}

// IsSmooth reports whether n is a function of one sum, product or quotient of the variables that
// are noisy. Their errors then partly cancel, where a choice or a step may pick the worst of them.
func (n *Node) IsSmooth(noisy func(*Node) bool) bool {
	if _, ok := n.AsMonomial(); ok || n.isArithmetic(noisy) {
		return true
	}
	varying := slices.DeleteFunc(slices.Clone(n.Args), func(arg *Node) bool { return arg.Find(noisy) == nil })
	if n.Function == quotient {
		return n.Args[0].isArithmetic(noisy) && n.Args[1].isArithmetic(noisy)
	}
	return len(varying) == 1 && varying[0].IsSmooth(noisy)
}

func (n *Node) isArithmetic(noisy func(*Node) bool) bool {
	switch {
	case n.Op == Variable || n.Find(noisy) == nil:
		return true
	case n.Op == Case && len(n.Args) == 3 && n.Args[1].Op == Constant && n.Args[1].Value.IsNull(): // NULLIF
		return n.Args[2].isArithmetic(noisy)
	}
	return slices.Contains([]*Function{Plus, Minus, Times, Over, ToFloat, ToNearestFloat, ToNumeric}, n.Function) &&
		!slices.ContainsFunc(n.Args, func(arg *Node) bool { return !arg.isArithmetic(noisy) })
}
