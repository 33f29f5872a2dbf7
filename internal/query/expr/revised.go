package expr

import (
	"cmp"
	"math"
	"slices"

	"ration/internal/query/syntax"
)

// convert is the package's convert, with the revised casts.
func (b Binder) convert(n *Node, to Type) *Node {
	converted := convert(n, to)
	b.noteCast(n, to)
	switch {
	case n.Type == Float && to == Numeric && n.Op != Variable: // a variable is a noisy aggregate
		b.Rules.ChangedIn(Sampler030)
		if b.Rules.Has(Sampler030) {
			return withPlaces(apply(ToNumeric, to, n), unknownPlaces)
		}
	case n.Type.IsNumber() && n.Type != Float && to == Text:
		places := 0
		if n.Type == Numeric {
			places = n.places
		}
		if !b.isShort(n, places) {
			b.Rules.ChangedIn(Sampler030)
			if b.Rules.Has(Sampler030) {
				return apply(exactToText, Text, n, integer(int64(places), n.Offset))
			}
		}
	}
	return converted
}

// mayMisread reports whether a number has so many digits that ToFloat can miss the nearest float.
func (n *Node) mayMisread() bool {
	if n.Op == Constant {
		const fewestBytes, mostBytes = 16, 40
		v := n.Value
		if len(v.text) >= fewestBytes && len(v.text) <= mostBytes {
			v = readNumber(v)
		}
		return v.denominator > 0 && nearestFloat(v) != Real(v.Float())
	}
	largest := max(n.terms.above, n.terms.below)
	return n.Type == Numeric && n.terms.below > 1 && largest >= 1<<53 && !math.IsInf(largest, 1)
}

// noteFloats lets a number become the nearest float under the samplers that do so, and records that one has.
func (b Binder) noteFloats(n *Node) {
	rules := cmp.Or(b.OfQuery, b.Rules)
	mayMisread := n.mayMisread()
	if n.Folded.misread || mayMisread && n.Op == Constant { // since a list keeps only the values of its constants
		rules.ChangedIn(Sampler050)
	}
	if mayMisread && rules.Has(Sampler050) {
		n.Folded.roundsOnce = true
	}
}

// nearestFloat rounds once, where Value.Float rounds a long numerator and then the quotient.
func nearestFloat(v Value) Value {
	if v.denominator <= 1 || max(magnitude(v.numerator), uint64(v.denominator)) <= 1<<53 {
		return Real(v.Float())
	}
	nearest, _ := v.rat().Float64()
	return Real(nearest)
}

// asFloat converts a number.
func asFloat(n *Node) *Node {
	if !n.mayMisread() {
		return apply(ToFloat, Float, n)
	}
	marked := *n
	if marked.Folded.misread = true; n.Folded.roundsOnce {
		return apply(ToNearestFloat, Float, &marked)
	}
	return apply(ToFloat, Float, &marked)
}

// isShort reports whether a float is known to keep all of a number's digits.
func (b Binder) isShort(n *Node, places int) bool {
	if b.Declared == nil {
		return false
	}
	ranges := b.Declared()
	if n.Find(func(part *Node) bool { return part.Reads >= len(ranges) }) != nil {
		return true // a noisy aggregate's last digits say nothing
	}
	bound := n.Bound(ranges)
	return !bound.isOpen() && max(-bound.Low.Float(), bound.High.Float())*math.Pow10(places) < ShortDigits
}

// asText converts the numbers among the arguments of a concatenation, in place.
func (b Binder) asText(args []*Node) []*Node {
	for i, arg := range args {
		if arg.Type.IsNumber() {
			args[i] = b.convert(arg, Text)
		}
	}
	return args
}

func (b Binder) raised(base, exponent *Node) *Node {
	first := arithmetic("^", base, exponent) // which also refuses what is no number
	base, exponent = Coerce(base, first.Type), Coerce(exponent, first.Type)
	b.Rules.ChangedIn(Sampler030)
	if !b.Rules.Has(Sampler030) {
		return first
	}
	if first.Type == Float {
		return apply(floatPower, Float, base, exponent)
	}
	return withPlaces(apply(numericPower, Numeric, base, exponent), unknownPlaces)
}

// revisedCall returns nil unless a call of a builtin is bound here. It may convert the arguments in place.
func (b Binder) revisedCall(name string, args []*Node) *Node {
	switch name {
	case "power", "pow":
		return b.raised(args[0], args[1])
	case "date":
		b.noteCast(args[0], Date)
	case "concat":
		b.asText(args)
	case "round", "trunc":
		if args[0].Type == Float {
			args[0] = b.convert(args[0], Numeric)
		}
	case "least", "greatest":
		return b.capped(map[string]*Function{"least": smaller, "greatest": larger}[name], args)
	case "substring":
		isQuoted := func(n *Node) bool { return n.Type == Untyped && !n.Value.IsNull() }
		if isQuoted(args[1]) && isQuoted(args[len(args)-1]) {
			b.Rules.ChangedIn(Sampler030)
			if b.Rules.Has(Sampler030) {
				syntax.Refuse(syntax.Unsupported, args[1].Offset, "SUBSTRING would take quoted text for a regular expression, and those are not supported: use LIKE, or give a position without quotes")
			}
		}
	}
	return nil
}

// capped binds the lesser or greater of a constant and an expression of several variables, and
// returns nil for anything else. The general form has an arm for the expression alone, which no
// row takes here, but which would keep the constant from bounding a sum.
func (b Binder) capped(f *Function, args []*Node) *Node {
	limit := slices.IndexFunc(args, func(n *Node) bool { return n.Op == Constant && !n.Value.IsNull() })
	if len(args) != 2 || limit < 0 || args[1-limit].Reads != ManyVariables {
		return nil
	}
	b.Rules.ChangedIn(Sampler030)
	if !b.Rules.Has(Sampler030) {
		return nil
	}
	t := unify(args)
	return coalesce([]*Node{withPlaces(apply(f, t, args...), unknownPlaces), args[limit]})
}
