package query

import (
	"math"
	"slices"

	"ration/internal/query/answer"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

// noteUndeclared writes a note for each value or pattern that no row of its category can match,
// wherever in the query it stands.
func (p *planner) noteUndeclared() {
	if !p.rules.Has(expr.Sampler030) {
		return
	}
	before := len(p.Notes)
	p.noteSteps = stepsFor(p.table)
	for _, whole := range p.expressions {
		whole.Find(func(n *expr.Node) bool {
			if len(n.Args) == 0 || n.Args[0].Type != expr.Text || n.Reads < 0 || n.Reads >= p.FirstSlot() || !p.IsCategory(n.Reads) {
				return false
			}
			switch {
			case n.Op == expr.In && n.Args[0].Op == expr.Variable:
				p.listed(n)
			case n.Op == expr.In:
				p.noteUnreached(n)
			case n.Function == expr.Like:
				p.noteUnmatched(n)
			}
			return false
		})
	}
	if len(p.Notes) > before {
		p.rules.ChangedIn(expr.Sampler030)
	}
}

// maySearch takes steps from an allowance of their own, so that a note is given up and never the query.
func (p *planner) maySearch(steps int) bool {
	p.noteSteps -= steps
	p.pauser.count(steps)
	return p.noteSteps >= 0
}

func (p *planner) noteUnmatched(like *expr.Node) {
	c, pattern := &p.table.Columns[like.Reads-1], like.Args[1].Value.Text()
	if like.Args[0].Op == expr.Variable && isPrefixPattern(pattern) {
		if p.maySearch(p.prefixSteps(like)) {
			p.prefixed(like)
		}
		return
	}
	for code := range c.Size() + 1 {
		if !p.maySearch(like.Size) || p.evalAt(like, code).IsTrue() {
			return
		}
	}
	p.noteOf(c, "No declared value of %s is like %.40q.", c.Name, pattern)
}

// noteUnreached is for a list that is compared with an expression of a category.
func (p *planner) noteUnreached(in *expr.Node) {
	set := slices.Compact(slices.Clone(in.Set))
	c, reached := &p.table.Columns[in.Reads-1], make([]bool, len(set))
	for code, left := uint32(0), len(set); code <= c.Size() && left > 0; code++ {
		if !p.maySearch(in.Args[0].Size) {
			return
		}
		if i, found := slices.BinarySearchFunc(set, p.evalAt(in.Args[0], code), expr.Compare); found && !reached[i] {
			reached[i], left = true, left-1
		}
	}
	for i, value := range set {
		if !reached[i] {
			p.noteOf(c, "No declared value of %s comes to %.40q, so no row does.", c.Name, value.Text())
		}
	}
}

// findTinyResults finds the constants that can make a result so small that sampler 1 wrote 0 for it.
func (p *planner) findTinyResults() {
	isExtreme := func(n *expr.Node) bool {
		size := math.Abs(n.Value.Float())
		return n.Op == expr.Constant && n.Type.IsNumber() && (size > 0 && size < 1e-18 || size > 1e18)
	}
	if slices.ContainsFunc(p.result.Columns, func(o answer.Column) bool { return o.Value.Find(isExtreme) != nil }) {
		p.rules.ChangedIn(expr.Sampler030)
	}
}

// checkDigits refuses a key that a JSON number cannot hold, since two groups might show the same.
func (p *planner) checkDigits() {
	isExactKey := func(o answer.Column) bool {
		return !o.Noisy && o.Value.Op != expr.Constant && o.Value.Type.IsNumber() && o.Value.Type != expr.Float
	}
	if !slices.ContainsFunc(p.result.Columns, isExactKey) {
		return
	}
	ranges := make([]expr.Range, p.FirstSlot()+p.result.Slots)
	alike := map[int]bool{} // the slots with two values that are one float
	for i := range p.result.Dimensions {
		d := &p.result.Dimensions[i]
		if d.Values == nil {
			ranges[d.Slots[0]] = p.declaredRange(d.Key.Column + 1)
			continue
		}
		for at, v := range d.Values {
			slot := d.Slots[at%len(d.Slots)]
			if before := at - len(d.Slots); before >= 0 && v.Float() == d.Values[before].Float() && expr.Compare(v, d.Values[before]) != 0 {
				alike[slot] = true
			}
			ranges[slot] = ranges[slot].Union(expr.Only(v))
		}
	}
	for _, o := range p.result.Columns {
		if !isExactKey(o) {
			continue
		}
		bound := o.Value.Bound(ranges)
		large := slices.ContainsFunc([]expr.Value{bound.Low, bound.High}, func(v expr.Value) bool { return math.Abs(v.Float()) >= 1<<53 })
		merges := alike[o.Value.Reads]
		if o.Value.Op != expr.Variable {
			merges = p.losesDigits(o.Value)
		}
		if !large && !merges {
			continue
		}
		p.rules.ChangedIn(expr.Sampler030)
		if p.rules.Has(expr.Sampler030) {
			refuseLongKey(o.Value)
		}
	}
}

func refuseLongKey(key *expr.Node) {
	syntax.Refuse(syntax.Unsupported, key.Offset, "this can have more digits than a number in an answer keeps, so two groups might look alike: cast it to text, or select its parts")
}

// losesDigits tries an expression of the keys, which may have no bounds, on the first groups of each key
// in turn. It reports whether it reaches 2^53 there, or has two values that are one float.
func (p *planner) losesDigits(n *expr.Node) bool {
	const groupsPerKey = 16
	values, seen := make([]expr.Value, p.FirstSlot()+p.result.Slots), map[float64]expr.Value{}
	for i := range p.result.Dimensions {
		p.result.LoadKeys(&p.result.Dimensions[i], values, 0)
	}
	for i := range p.result.Dimensions {
		d := &p.result.Dimensions[i]
		for group := range min(groupsPerKey, d.Key.Groups) {
			p.spend(n, n.Size)
			p.result.LoadKeys(d, values, group)
			v := n.Eval(values)
			if earlier, repeated := seen[v.Float()]; math.Abs(v.Float()) >= 1<<53 || repeated && expr.Compare(earlier, v) != 0 {
				return true
			}
			seen[v.Float()] = v
		}
		p.result.LoadKeys(d, values, 0)
	}
	return false
}

// declaredRange holds every value of a variable.
func (p *planner) declaredRange(variable int) expr.Range {
	values := expr.Range{HasValue: true, HasNull: true}
	if !p.IsCategory(variable) {
		values.Low, values.High = p.Decode(variable, 0), p.Decode(variable, p.Size(variable)-1)
	}
	return values
}

func (p *planner) declaredRanges() []expr.Range {
	ranges := make([]expr.Range, p.FirstSlot())
	for variable := range ranges {
		ranges[variable] = p.declaredRange(variable)
	}
	return ranges
}
