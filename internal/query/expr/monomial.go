package expr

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
	case n.Function == ToFloat || n.Function == toWhole || n.Function == roundAt:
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
