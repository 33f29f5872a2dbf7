package query

import (
	"math"
	"slices"

	"ration/internal/query/answer"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

// findTinyResults finds the constants that can make a result so small that sampler 1 wrote 0 for it.
func (d *draft) findTinyResults() {
	isExtreme := func(n *expr.Node) bool {
		size := math.Abs(n.Value.Float())
		return n.Op == expr.Constant && n.Type.IsNumber() && (size > 0 && size < 1e-18 || size > 1e18)
	}
	if slices.ContainsFunc(d.result.Columns, func(o answer.Column) bool { return o.Value.Find(isExtreme) != nil }) {
		d.rules.ChangedIn(expr.Sampler030)
	}
}

// checkDigits refuses a key that a JSON number cannot hold, since two groups might show the same.
func (d *draft) checkDigits() {
	isExactKey := func(o answer.Column) bool {
		return !o.Noisy && o.Value.Op != expr.Constant && o.Value.Type.IsNumber() && o.Value.Type != expr.Float
	}
	if !slices.ContainsFunc(d.result.Columns, isExactKey) {
		return
	}
	ranges := make([]expr.Range, d.FirstSlot()+d.result.Slots)
	alike := map[int]bool{} // the slots with two values that are one float
	for i := range d.result.Dimensions {
		dimension := &d.result.Dimensions[i]
		if dimension.Values == nil {
			ranges[dimension.Slots[0]] = d.declaredRange(dimension.Key.Column + 1)
			continue
		}
		for at, v := range dimension.Values {
			slot := dimension.Slots[at%len(dimension.Slots)]
			if before := at - len(dimension.Slots); before >= 0 && v.Float() == dimension.Values[before].Float() && expr.Compare(v, dimension.Values[before]) != 0 {
				alike[slot] = true
			}
			ranges[slot] = ranges[slot].Union(expr.Only(v))
		}
	}
	for _, o := range d.result.Columns {
		if !isExactKey(o) {
			continue
		}
		bound := o.Value.Bound(ranges)
		large := slices.ContainsFunc([]expr.Value{bound.Low, bound.High}, func(v expr.Value) bool { return math.Abs(v.Float()) >= 1<<53 })
		merges := alike[o.Value.Reads]
		if o.Value.Op != expr.Variable {
			merges = d.losesDigits(o.Value)
		}
		if !large && !merges {
			continue
		}
		d.rules.ChangedIn(expr.Sampler030)
		if d.rules.Has(expr.Sampler030) {
			refuseLongKey(o.Value)
		}
	}
}

func refuseLongKey(key *expr.Node) {
	syntax.Refuse(syntax.Unsupported, key.Offset, "this can have more digits than a number in an answer keeps, so two groups might look alike: cast it to text, or select its parts")
}

// losesDigits tries an expression of the keys, which may have no bounds, on the first groups of each key
// in turn. It reports whether it reaches 2^53 there, or has two values that are one float.
func (d *draft) losesDigits(n *expr.Node) bool {
	const groupsPerKey = 16
	values, seen := make([]expr.Value, d.FirstSlot()+d.result.Slots), map[float64]expr.Value{}
	for i := range d.result.Dimensions {
		d.result.LoadKeys(&d.result.Dimensions[i], values, 0)
	}
	for i := range d.result.Dimensions {
		dimension := &d.result.Dimensions[i]
		for group := range min(groupsPerKey, dimension.Key.Groups) {
			d.spend(n, n.Size)
			d.result.LoadKeys(dimension, values, group)
			v := n.Eval(values)
			if earlier, repeated := seen[v.Float()]; math.Abs(v.Float()) >= 1<<53 || repeated && expr.Compare(earlier, v) != 0 {
				return true
			}
			seen[v.Float()] = v
		}
		d.result.LoadKeys(dimension, values, 0)
	}
	return false
}
