// Package ruledout finds the groups of an aggregate that its conditions rule out, however those are spelt.
//
// A group stays if some choice of declared values passes the conditions and gives its keys. The search halves the ranges of those values, and drops
// each part in which bounds show that there is no such choice. It reads only the query and the schema, so its result tells nothing of any row.
// Its caller limits its work, and it reports faults through syntax.Refuse. See journal/ruled-out-groups.md.
package ruledout

import (
	"math"
	"math/rand/v2"
	"slices"

	"ration/internal/day"
	"ration/internal/query/expr"
	"ration/internal/query/tree"
	"ration/internal/schema"
)

// Problem is some keys, with all the conditions that bear on them. No other key or condition reads its unknowns.
type Problem struct {
	// Keys are positions in the aggregate's GROUP BY.
	Keys []int
	// IsInDoubt says that something which the conditions leave out could rule out groups that they allow.
	IsInDoubt bool

	keys, conditions []formula
	unknowns         []*unknown // of all the aggregate's problems
	ofKeys           []int      // the unknowns that the keys read
	spend            func(steps int)

	box    []choices    // by unknown
	ranges []expr.Range // of their values
	passed []int64      // a choice of the last range that passed, which is likely to pass again
}

// choices are those of an unknown from first to last.
type choices struct{ first, last int64 }

// A Reading says how closely the model follows the rows.
type Reading uint8

const (
	// EachFactAlone is that of sampler 5. It is like DeclaredNulls, but does not relate one fact about a patient's rows to another, as two EXISTS of one table.
	EachFactAlone Reading = iota
	// DeclaredNulls allows NULL only in a column that is nullable.
	DeclaredNulls
	// StoredNulls allows it wherever a load does, which is in any column but the start of a span.
	StoredNulls
	// UsualRows is StoredNulls, but lets no two rows of a table have one key, which two sources or a steward can allow.
	// Nor do the empty values of columns that are not nullable make a count 0.
	UsualRows
	// SpansInRange is StoredNulls, but no span starts after the days, since a job leaves such a one out.
	SpansInRange
	// UsualSpans is SpansInRange, but no span ends before the days. One that ends before it starts can.
	UsualSpans
)

func readsSpans(a *tree.Aggregate) bool {
	return a.Input.Find(func(r *tree.Relation) bool { return r.Op == tree.Table && r.Table.HasSpans() }) != nil
}

// HasFacts reports whether EachFactAlone can differ from DeclaredNulls.
func HasFacts(a *tree.Aggregate) bool {
	return a.Input.Find(func(r *tree.Relation) bool {
		return r.Op == tree.Group || r.Op == tree.Window || r.Op == tree.Top || r.Op == tree.Join && (r.Kind == tree.Left || r.Kind == tree.Mark || r.Kind == tree.Anti)
	}) != nil
}

// Problems returns those of an aggregate over some days, but for a key that is all alone with one column. Those with no key come last.
// spend is told of all work, and may end it by a panic.
func Problems(a *tree.Aggregate, days day.Range, reading Reading, spend func(steps int)) (problems []*Problem) {
	if reading >= SpansInRange && !readsSpans(a) {
		return nil
	}
	m := &model{days: days, reading: reading, spend: spend, relating: map[*tree.Expr]bool{}, ofPatient: map[*schema.Column]*tree.Expr{}}
	r := m.newRow(nil)
	if r.choose(a.Input, nil); a.Select.Where != nil {
		m.require(nil, r.of(a.Select.Where))
	}
	keys := r.all(a.Select.GroupBy)
	hasCounts := reading == UsualRows && m.applyCounts(keys)
	if r.applyBans(); reading == UsualRows && !r.applyKeys() && !hasCounts {
		return nil // which rules out no more than the other readings
	}

	binder := expr.Binder{Steps: new(math.MaxInt32), Spent: spend, Rules: &expr.Rules{Sampler: expr.Sampler060}, CheckCast: func(expr.TextCast) {}}
	binder.Resolve = func(e *tree.Expr) *expr.Node {
		if u, is := e.Bound.(*unknown); is {
			return new(*u.variable)
		}
		return nil
	}
	for _, u := range m.unknowns {
		u.mayExist = binder.Condition(u.exists)
	}
	var formulas []formula
	for position, key := range keys {
		formulas = append(formulas, newFormula(binder.Bind(key), position, len(m.unknowns)))
	}
	for _, condition := range m.conditions {
		formulas = append(formulas, newFormula(binder.Condition(condition), -1, len(m.unknowns)))
		formulas[len(formulas)-1].relates = m.relating[condition]
	}
	m.excuseFirstRanks(formulas)
	for len(formulas) > 0 {
		var linked []formula
		linked, formulas = takeLinked(formulas, func(int) bool { return true }, spend)
		p := &Problem{unknowns: m.unknowns, spend: spend}
		for _, f := range linked {
			if f.key < 0 {
				p.conditions = append(p.conditions, f)
			} else {
				p.Keys, p.keys, p.ofKeys = append(p.Keys, f.key), append(p.keys, f), append(p.ofKeys, f.reads...)
			}
		}
		p.ofKeys = slices.Compact(slices.Sorted(slices.Values(p.ofKeys)))
		isConstant := p.ofKeys == nil && reading != EachFactAlone && HasFacts(a) // as BOOL_OR(true) is, whose domain has both values
		if reading >= SpansInRange {                                             // under which any other problem rules out what it did before
			if p.Keys != nil && slices.ContainsFunc(linked, m.readsEndOfSpan) {
				problems = append(problems, p)
			}
		} else if p.IsInDoubt = p.Keys != nil && m.isInDoubt(p, r); p.IsInDoubt || isConstant || p.conditions != nil || len(p.ofKeys) > 1 || len(p.keys) > 1 {
			problems = append(problems, p)
		}
	}
	return problems
}

func (m *model) readsEndOfSpan(f formula) bool {
	return slices.ContainsFunc(f.reads, func(u int) bool { return m.unknowns[u].isNarrowed })
}

// takeLinked splits off the first formula, and all that it is linked to through unknowns that count.
func takeLinked(formulas []formula, counts func(unknown int) bool, spend func(int)) (linked, rest []formula) {
	linked, rest = []formula{formulas[0]}, slices.Clone(formulas[1:])
	for i := 0; i < len(linked); i++ {
		spend(len(rest))
		rest = slices.DeleteFunc(rest, func(f formula) bool {
			shares := slices.ContainsFunc(f.reads, func(u int) bool { return counts(u) && slices.Contains(linked[i].reads, u) })
			if shares {
				linked = append(linked, f)
			}
			return shares
		})
	}
	return linked, rest
}

// ReadsOneColumn reports whether the problem has a single unknown.
func (p *Problem) ReadsOneColumn() bool {
	return len(p.ofKeys) == 1 && !slices.ContainsFunc(p.conditions, func(f formula) bool { return len(f.reads) > 1 })
}

// IsOneFact reports whether the problem is a key of a single unknown, which EachFactAlone would not search at all.
func (p *Problem) IsOneFact() bool {
	return !p.IsInDoubt && len(p.keys) == 1 && len(p.ofKeys) <= 1 && !slices.ContainsFunc(p.conditions, func(f formula) bool { return !f.relates })
}

// Allowed reports, for each of some different lists of the keys' values, whether the conditions allow a row to have it.
func (p *Problem) Allowed(groups [][]expr.Value) []bool {
	p.allowAll()
	// A region is a range for each unknown of the keys, with the groups that it may still give. The largest are tried first.
	type region struct {
		box    []choices
		groups []int32
	}
	whole := region{groups: make([]int32, len(groups))}
	for i := range groups {
		whole.groups[i] = int32(i)
	}
	for _, u := range p.ofKeys {
		whole.box = append(whole.box, p.box[u])
	}
	allowed, random := make([]bool, len(groups)), rand.NewPCG(1, 1)
	// possible returns those of some groups that are not yet allowed, and that the present ranges may give.
	possible := func(among []int32) (left []int32) {
		p.spend(4 + len(among)/2)
		bounds := make([]expr.Range, len(p.keys))
		for i, key := range p.keys {
			bounds[i] = p.bound(key)
		}
		for _, group := range among {
			if !allowed[group] && p.liesIn(groups[group], bounds) {
				left = append(left, group)
			}
		}
		if left == nil || !p.mayPass(p.conditions) {
			return nil
		}
		return left
	}
	for queue := []region{whole}; len(queue) > 0; queue = queue[1:] {
		r := queue[0]
		for i, u := range p.ofKeys {
			p.set(u, r.box[i])
		}
		if r.groups = possible(r.groups); r.groups == nil {
			continue
		}
		widest := p.nextOfKeys()
		for i, u := range p.ofKeys { // one point of the region, at which the bounds are exact
			choice := r.box[i].first + int64(random.Uint64()%uint64(r.box[i].last-r.box[i].first+1))
			p.set(u, choices{choice, choice})
		}
		for _, group := range possible(r.groups) {
			allowed[group] = true
		}
		if i := slices.Index(p.ofKeys, widest); i >= 0 {
			for _, half := range p.unknowns[widest].halves(r.box[i]) {
				queue = append(queue, region{slices.Replace(slices.Clone(r.box), i, i+1, half), r.groups})
			}
		}
	}
	return allowed
}

// allowAll gives every unknown its whole range.
func (p *Problem) allowAll() {
	p.box, p.ranges, p.passed = make([]choices, len(p.unknowns)), make([]expr.Range, len(p.unknowns)), make([]int64, len(p.unknowns))
	for i, u := range p.unknowns {
		if p.box[i] = (choices{u.first, u.last}); u.nullable {
			p.box[i].last++
		}
		p.set(i, p.box[i])
	}
}

func (p *Problem) set(unknown int, c choices) {
	u := p.unknowns[unknown]
	p.box[unknown], p.ranges[unknown] = c, expr.Range{}
	if c.first <= u.last {
		p.ranges[unknown] = expr.Between(u.value(c.first), u.value(min(c.last, u.last)))
	}
	p.ranges[unknown].HasNull = c.last > u.last
}

// halves parts NULL from the values, or else some values from the others.
func (u *unknown) halves(c choices) [2]choices {
	middle := c.first + (c.last-c.first)/2
	if c.last > u.last {
		middle = u.last
	}
	return [2]choices{{c.first, middle}, {middle + 1, c.last}}
}

// liesIn allows for the last digits of a float, which a program takes to be exact.
func (p *Problem) liesIn(values []expr.Value, bounds []expr.Range) bool {
	for i, v := range values {
		exceeds := func(a, b expr.Value) bool {
			const slack = 1e-12
			return !a.IsNull() && !b.IsNull() && expr.Compare(a, b) > 0 && (p.keys[i].Type != expr.Float || a.Float()-b.Float() > slack*math.Abs(v.Float()))
		}
		if r := bounds[i]; v.IsNull() && !r.HasNull || !v.IsNull() && (!r.HasValue || exceeds(r.Low, v) || exceeds(v, r.High)) {
			return false
		}
	}
	return true
}

// next returns which of some unknowns to halve: one that has few choices or may be NULL, or else the widest. It is -1 if each has one choice left.
func (p *Problem) next(unknowns []int, mayHalve func(int) bool) int {
	best, most := -1, int64(0)
	for _, u := range unknowns {
		width := p.box[u].last - p.box[u].first
		if own := p.unknowns[u]; width > 0 && (own.last-own.first <= 3 || p.box[u].last > own.last) {
			width = math.MaxInt64
		}
		if width > most && mayHalve(u) {
			best, most = u, width
		}
	}
	return best
}

// nextOfKeys prefers the unknowns of a key that has several values yet.
func (p *Problem) nextOfKeys() int {
	matters := func(u int) bool {
		test := p.unknowns[u].mayExist
		return test == nil || p.bound(formula{Node: test}).Truths()&expr.True != 0
	}
	for _, key := range p.keys {
		if _, isSingle := p.bound(key).Single(); !isSingle {
			if u := p.next(key.reads, matters); u >= 0 {
				return u
			}
		}
	}
	return p.next(p.ofKeys, matters)
}

// mayPass reports whether some choice of the other unknowns may pass some conditions, given the present ranges of those of the keys.
func (p *Problem) mayPass(conditions []formula) bool {
	isFree := func(u int) bool { return p.box[u].first < p.box[u].last && !slices.Contains(p.ofKeys, u) }
	var open []formula
	for _, condition := range conditions {
		truths := p.bound(condition).Truths()
		if truths&expr.True == 0 {
			return false
		} else if truths != expr.True && slices.ContainsFunc(condition.reads, isFree) {
			open = append(open, condition)
		}
	}
	for len(open) > 0 {
		var linked []formula
		linked, open = takeLinked(open, isFree, p.spend)
		var reads []int
		for _, condition := range linked {
			reads = append(reads, condition.reads...)
		}
		u := p.next(reads, isFree)
		before := p.box[u]
		halves := p.unknowns[u].halves(before)
		if p.passed[u] >= halves[1].first {
			slices.Reverse(halves[:])
		}
		passes := slices.ContainsFunc(halves[:], func(half choices) bool {
			p.set(u, half)
			passes := p.mayPass(linked)
			if passes {
				p.passed[u] = min(max(p.passed[u], half.first), half.last)
			}
			return passes
		})
		if p.set(u, before); !passes {
			return false
		}
	}
	return true
}
