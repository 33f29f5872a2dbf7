package expr

import "slices"

// Range holds every value that an expression can take, and perhaps more. The
// zero Range holds nothing.
type Range struct {
	// Low and High are included. NULL stands for no bound on that side.
	Low, High         Value
	HasValue, HasNull bool
}

var anything = Range{HasValue: true, HasNull: true}

// Between returns the values from low to high, without NULL.
func Between(low, high Value) Range { return Range{Low: low, High: high, HasValue: true} }

// Only returns the Range of one value, which may be NULL.
func Only(v Value) Range { return Range{v, v, !v.IsNull(), v.IsNull()} }

// Single returns the only value in r, or false if there may be several.
func (r Range) Single() (Value, bool) {
	return r.Low, !r.HasValue || !r.HasNull && r.Low == r.High && !r.Low.IsNull()
}

func (r Range) isOpen() bool { return r.Low.IsNull() || r.High.IsNull() }

// Union returns the smallest Range that holds both.
func (r Range) Union(other Range) Range {
	if !r.HasValue {
		r, other = other, r
	}
	r.HasNull = r.HasNull || other.HasNull
	if other.HasValue {
		if other.Low.IsNull() || !r.Low.IsNull() && Compare(other.Low, r.Low) < 0 {
			r.Low = other.Low
		}
		if Compare(other.High, r.High) > 0 {
			r.High = other.High
		}
	}
	return r
}

// Truths is a set of SQL's three truth values.
type Truths uint8

// The truth values.
const (
	True Truths = 1 << iota
	False
	Unknown
)

// Truth returns the truth value of a boolean.
func (v Value) Truth() Truths {
	switch {
	case v.IsNull():
		return Unknown
	case v.IsTrue():
		return True
	}
	return False
}

// Negated swaps True and False.
func (t Truths) Negated() Truths { return t&Unknown | t&True<<1 | t&False>>1 }

// Truths returns the truth values in the Range of a boolean.
func (r Range) Truths() (t Truths) {
	if r.HasValue && r.High != Bool(false) {
		t |= True
	}
	if r.HasValue && r.Low != Bool(true) {
		t |= False
	}
	if r.HasNull {
		t |= Unknown
	}
	return t
}

func (t Truths) toRange() Range {
	if t&(True|False) == 0 {
		return Only(Null)
	}
	return Range{Bool(t&False == 0), Bool(t&True != 0), true, t&Unknown != 0}
}

// Bound returns a Range that holds n's value whenever each variable is in its own.
func (n *Node) Bound(variables []Range) Range { return n.bound(variables, nil) }

// bound keeps every digit if it has a Doubt to report to.
func (n *Node) bound(variables []Range, d *Doubt) Range {
	if d != nil && !n.Rounds && !d.ofTotals {
		d = nil
	}
	switch n.Op {
	case Constant:
		if d != nil {
			return n.Truth()
		}
		return Only(n.Value)
	case Variable:
		return variables[n.Reads]
	case And, Or:
		return n.boundLogic(variables, d).toRange()
	case Case:
		return n.boundCase(variables, d)
	}
	first := n.Args[0].bound(variables, d)
	switch {
	case n.Op == IsNull:
		return Between(Bool(!first.HasValue), Bool(first.HasNull))
	case !first.HasValue:
		return first
	case n.Op == In && d != nil && n.preciseSet != nil:
		return boundIn(n.preciseSet, first)
	case n.Op == In:
		return boundIn(n.Set, first)
	}
	second := Only(Whole(0))
	if len(n.Args) > 1 {
		if second = n.Args[1].bound(variables, d); !second.HasValue {
			return second
		}
	}
	var result Range
	if d == nil {
		result = n.function().bound(first, second)
	} else if result = d.bound(n, first, second); n.eitherWay && result.Low != result.High {
		return n.Bound(variables)
	}
	result.HasNull = result.HasNull || first.HasNull || second.HasNull
	return result
}

// boundLogic treats OR as the negation of an AND of negations.
func (n *Node) boundLogic(variables []Range, d *Doubt) Truths {
	some, allTrue, noneFalse := Truths(0), true, true
	for _, arg := range n.Args {
		t := arg.bound(variables, d).Truths()
		if n.Op == Or {
			t = t.Negated()
		}
		some, allTrue, noneFalse = some|t, allTrue && t&True != 0, noneFalse && t != False
	}
	if !allTrue {
		some &^= True
	}
	if !noneFalse {
		some &^= Unknown
	}
	if n.Op == Or {
		return some.Negated()
	}
	return some
}

func (n *Node) boundCase(variables []Range, d *Doubt) (result Range) {
	arms := n.Args
	for ; len(arms) > 1; arms = arms[2:] {
		t := arms[0].bound(variables, d).Truths()
		if t&True != 0 {
			result = result.Union(arms[1].bound(variables, d))
		}
		if t == True {
			return result
		}
	}
	return result.Union(arms[0].bound(variables, d))
}

func boundIn(set []Value, r Range) Range {
	result := Range{Bool(false), Bool(true), true, r.HasNull}
	if !r.isOpen() {
		next, found := slices.BinarySearchFunc(set, r.Low, Compare)
		result.Low = Bool(found && r.Low == r.High)
		result.High = Bool(next < len(set) && Compare(set[next], r.High) <= 0)
	}
	return result
}

// bound uses that a function which is monotone in each argument, whichever
// way, has its extremes at the corners.
func (f *Function) bound(a, b Range) Range {
	switch {
	case a.isOpen() || b.isOpen():
		return anything
	case a.Low == a.High && b.Low == b.High:
		return Only(f.apply(a.Low, b.Low))
	case f.monotone == nil || !f.monotone(a, b):
		return anything
	}
	result := Only(f.apply(a.Low, b.Low)).Union(Only(f.apply(a.High, b.High)))
	if a.Low != a.High && b.Low != b.High {
		result = result.Union(Only(f.apply(a.Low, b.High))).Union(Only(f.apply(a.High, b.Low)))
	}
	if result.HasNull {
		return anything
	}
	return result
}
