package expr

import (
	"math"

	"ration/internal/portable"
)

// terms bound the numerator and the denominator of a number. Neither is below 1.
type terms struct{ above, below float64 }

var (
	unbounded = terms{math.Inf(1), math.Inf(1)}
	small     = terms{1 << 24, 1} // fits a date, any part of one, and the length of a text
)

// fit reports whether arithmetic within the terms is exact.
func (t terms) fit() bool { return max(t.above, t.below) < 0x1p61 }

func (v Value) terms() terms {
	if v.denominator == formFloat {
		return unbounded
	}
	return terms{max(1, float64(magnitude(v.numerator))), max(1, float64(v.denominator))}
}

func (t terms) plus(u terms) terms {
	return terms{float64(t.above*u.below) + float64(u.above*t.below), t.below * u.below}
}

func (t terms) times(u terms) terms { return terms{t.above * u.above, t.below * u.below} }

func (t terms) over(u terms) terms { return t.times(terms{u.below, u.above}) }

// terms bound a number that f returns, and every number on the way to it.
func (f *Function) terms(a, b terms) terms {
	half := terms{1, 2}
	switch f {
	case Plus, Minus:
		return a.plus(b)
	case Times:
		return a.times(b)
	case Over, quotient:
		return a.over(b)
	case remainder:
		return a.plus(b.times(terms{a.over(b).above, 1}))
	case toWhole:
		return a.plus(half)
	case roundAt, truncateAt:
		unit := math.Pow10(int(min(b.above, 99)))
		return a.plus(half).times(terms{unit, unit})
	case numericPower:
		if b.below > 1 {
			return unbounded
		}
		most := portable.Pow(max(a.above, a.below, 2), b.above)
		return terms{most, most}
	case ToNumeric, textToNumber:
		return unbounded
	}
	if f.results != nil {
		return f.results.terms
	}
	if exactFunctions[f] != nil { // a step to a whole number
		return terms{a.above, 1}
	}
	if irrational[f] {
		return unbounded
	}
	return small
}

// Within tells a new variable its largest size, in units of its last place, and returns it.
func (n *Node) Within(units int64) *Node {
	n.terms, n.reach = terms{max(1, float64(units)), math.Pow10(n.places)}, float64(units)/math.Pow10(n.places)
	return n
}

// MayPassInt32 reports whether n is an Integer that can lie outside PostgreSQL's type of that name. Ration's has 64 bits.
func (n *Node) MayPassInt32() bool { return n.Type == Integer && n.terms.above > math.MaxInt32 }

// MayLoseDigits reports whether n is a whole number or a decimal that can have more digits than a float.
func (n *Node) MayLoseDigits() bool {
	return (n.Type.isWhole() || n.Type == Numeric && n.Op == Variable && n.places >= 0) && n.terms.above >= 1<<53 && n.terms.fit()
}

// noteRounding sets what a node with arguments knows of rounding, from theirs.
func (n *Node) noteRounding() {
	n.Rounds, n.terms = n.preciseSet != nil, terms{1, 1}
	for _, arg := range n.Args {
		n.Rounds = n.Rounds || arg.Rounds
		if n.IsChoice() || n.Function == shortened {
			n.terms = terms{max(n.terms.above, arg.terms.above), max(n.terms.below, arg.terms.below)}
		}
	}
	switch {
	case n.Type == Float:
		n.terms = unbounded
	case n.Function == textToWhole:
		n.terms = terms{min(math.Pow10(n.Args[0].Width), 0x1p62), 1}
	case n.Type == Date:
		n.terms = small
	case n.Type.IsNumber() && n.Op == Apply && !n.IsChoice() && n.Function != shortened:
		n.terms = n.Function.terms(n.Args[0].terms, n.Args[len(n.Args)-1].terms)
		n.Rounds = n.Rounds || !n.terms.fit()
	}
}
