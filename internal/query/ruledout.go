package query

import (
	"slices"

	"ration/internal/query/answer"
	"ration/internal/query/expr"
	"ration/internal/query/ruledout"
	"ration/internal/query/syntax"
)

// An outer AVG or COUNT sees a row for each group that the conditions allow, also an empty one. A part lists its groups by the domains of
// single columns, which may allow more. So where that matters, each listed group is shown to be allowed, or is left out, or the query is refused.

// mostRuledOutSteps limits that search. A step takes about 40 ns.
const mostRuledOutSteps = 10_000_000

// findRuledOut sets the plan's ruledOut. For onlyNull, see keyPlanner.
func (p *planner) findRuledOut(keys []*expr.Node, onlyNull map[int]int) {
	if !p.statement.countsGroups || len(keys) == 0 || p.accepted && !p.rules.Has(expr.Sampler060) {
		return
	}
	unnamed := p.ruleOutGroups(keys)
	if beyond := p.furtherGroups(keys, ruledout.SpansInRange); beyond != nil && p.rules.Mends(expr.Sampler070) {
		p.result.RuledOut = alsoMarking(p.result.RuledOut, p.Scan.Groups(), beyond)
	}
	more := slices.Concat(p.unnamedGroupsOfOneColumn(keys, onlyNull), p.furtherGroups(keys, ruledout.UsualRows), p.furtherGroups(keys, ruledout.UsualSpans))
	if len(more) > 0 && p.rules.Mends(expr.Sampler070) {
		unnamed = slices.Compact(slices.Sorted(slices.Values(append(unnamed, more...))))
	}
	p.listIfOccupied(unnamed)
}

// ruleOutGroups leaves out the groups that no row can have. It returns the unnamed ones among the rest.
func (p *planner) ruleOutGroups(keys []*expr.Node) (unnamed []int) {
	// Only the longest search counts against the limit on planning. Sampler 5 made just the first, so the others get more room.
	const laterRoom = 16
	start, all := p.pauser.total, slices.Repeat([]bool{true}, p.Scan.Groups())
	search := func(reading ruledout.Reading, among []bool) ([]bool, bool) {
		before := p.pauser.total
		ruledOut, isDecided := p.ruledOutAmong(keys, reading, among)
		steps := p.pauser.total - before
		if reading != ruledout.EachFactAlone {
			steps /= laterRoom
		}
		p.pauser.total = max(before, start+steps)
		return ruledOut, isDecided
	}
	ruledOut, isDecided := search(ruledout.EachFactAlone, all)
	if (!isDecided || slices.Contains(ruledOut, true)) && !p.rules.Mends(expr.Sampler060) {
		return nil
	}
	if ruledout.HasFacts(p.statement.Aggregates[0]) {
		if more, isSure := search(ruledout.DeclaredNulls, all); (isSure != isDecided || !slices.Equal(more, ruledOut)) && p.rules.Mends(expr.Sampler070) {
			ruledOut, isDecided = more, isSure
		}
	}
	if isDecided && !slices.Contains(ruledOut, true) {
		return nil
	} else if isDecided { // a group that needs an empty value can have rows too
		fewer, isSure := search(ruledout.StoredNulls, ruledOut)
		if (!isSure || !slices.Equal(fewer, ruledOut)) && p.rules.Mends(expr.Sampler070) {
			if isSure {
				unnamed = p.unnamedGroups(keys, ruledOut, fewer)
			}
			ruledOut, isDecided = fewer, isSure
		}
	}
	if !isDecided {
		p.refuseUndecided()
	}
	p.result.RuledOut = ruledOut
	for group, isOut := range ruledOut {
		if !isOut && !p.result.IsStray(group) {
			return unnamed
		}
	}
	refuseNoRows(nil)
	return nil
}

func (p *planner) refuseUndecided() {
	syntax.Refuse(syntax.TooComplex, p.statement.Aggregates[0].Select.GroupBy[0].Offset, "the outer query would count empty groups too, and it is too hard to tell which groups the conditions allow: "+
		"test the keys themselves in WHERE, group more coarsely, or select the groups and combine them yourself")
}

// alsoMarking returns a list of marks for so many groups, which may be nil, with those of some more set.
func alsoMarking(marks []bool, groups int, more []int) []bool {
	all := make([]bool, groups)
	copy(all, marks)
	for _, group := range more {
		all[group] = true
	}
	return all
}

// furtherGroups returns those that a reading rules out, and that are allowed so far. UsualRows gives those that only two rows with one value
// of their table's key can fill, or a count that empty values make 0.
func (p *planner) furtherGroups(keys []*expr.Node, reading ruledout.Reading) (groups []int) {
	if _, isDerived := p.source.(*derivedRows); !isDerived {
		return nil
	}
	before, allowed := p.pauser.total, make([]bool, p.Scan.Groups())
	for group := range allowed {
		allowed[group] = p.result.RuledOut == nil || !p.result.RuledOut[group]
	}
	further, isDecided := p.ruledOutAmong(keys, reading, allowed)
	if p.pauser.total = before; !isDecided && p.rules.Mends(expr.Sampler070) {
		p.refuseUndecided()
	}
	for group, isOut := range further {
		if isOut {
			groups = append(groups, group)
		}
	}
	return groups
}

// unnamedGroupsOfOneColumn finds those among the keys that searchGroups skips. The planner has tried each code of their column, so this takes no search.
func (p *planner) unnamedGroupsOfOneColumn(keys []*expr.Node, onlyNull map[int]int) []int {
	if _, isDerived := p.source.(*derivedRows); isDerived || len(onlyNull) == 0 {
		return nil
	}
	needsNull, ruledOut := make([]bool, p.Scan.Groups()), make([]bool, p.Scan.Groups())
	copy(ruledOut, p.result.RuledOut)
	stride := len(needsNull)
	for _, key := range p.Scan.Keys {
		stride /= key.Groups
		if digit, has := onlyNull[key.Column+1]; has && key.Cases == nil {
			for group := range needsNull {
				needsNull[group] = needsNull[group] || group/stride%key.Groups == digit
			}
		}
	}
	before := p.pauser.total
	groups := p.unnamedGroups(keys, needsNull, ruledOut)
	p.pauser.total = before // so that no query which sampler 5 planned passes the limit on planning
	return groups
}

const occupiedNote = "A group that only a repeated key reaches, or a span that ends before it starts, or only empty values that have no label of their own, counts only if its rows stand clear of the noise."

// listIfOccupied lets a noisy count decide whether the outer query sees each of some groups. Such a group is usually empty, and then spoils a mean.
func (p *planner) listIfOccupied(groups []int) {
	if groups == nil {
		return
	}
	count := slices.IndexFunc(p.binding.aggregates, func(a aggregate) bool { return a.Kind == answer.Count && a.argument == nil && a.filter == nil })
	if count < 0 {
		syntax.Refuse(syntax.TooComplex, p.statement.Aggregates[0].Select.GroupBy[0].Offset, "only empty values, a table's repeated key or a span that ends before it starts can give some combination of these keys, "+
			"and with no count the outer query can't tell whether that group has rows: add IS NOT NULL tests or a least end to WHERE, or give empty values a label of their own")
	}
	p.result.IfOccupied = answer.IfOccupied{Groups: groups, Count: count}
	p.note(occupiedNote)
}

// unnamedGroups returns those that need an empty value and have no key of their own, as COALESCE(payer, 'unknown') gives one. No query asks for them.
func (p *planner) unnamedGroups(keys []*expr.Node, ruledOut, ruledOutEvenIfEmpty []bool) (groups []int) {
	listed, hasOwnKey := make([]bool, len(ruledOut)), make([]bool, len(ruledOut))
	for group, isOut := range ruledOutEvenIfEmpty {
		listed[group] = !isOut
	}
	var valueOf []int
	for position := range p.binding.groupBy {
		var values [][]expr.Value
		values, valueOf = p.listsOfValues(keys, []int{position}, listed, p.pauser.count)
		isOrdinary := make([]bool, len(values))
		for group, value := range valueOf {
			if value >= 0 && !ruledOut[group] {
				isOrdinary[value] = true
			}
		}
		for group, value := range valueOf {
			hasOwnKey[group] = hasOwnKey[group] || value >= 0 && !isOrdinary[value]
		}
	}
	for group, value := range valueOf {
		if value >= 0 && ruledOut[group] && !hasOwnKey[group] {
			groups = append(groups, group)
		}
	}
	return groups
}

// ruledOutAmong returns those of some groups that no row can have.
func (p *planner) ruledOutAmong(keys []*expr.Node, reading ruledout.Reading, among []bool) (ruledOut []bool, isDecided bool) {
	ruledOut = make([]bool, len(among))
	syntax.RefuseOnlyIf(func() bool { return false }, func() { p.searchGroups(keys, reading, among, ruledOut, &isDecided) })
	return ruledOut, isDecided
}

// searchGroups sets isDecided once it has tried all keys. Conditions that bear on none are then taken to allow some row, if it runs out of steps.
func (p *planner) searchGroups(keys []*expr.Node, reading ruledout.Reading, among, ruledOut []bool, isDecided *bool) {
	spend, days := p.limitedSteps(), p.Days
	source, isDerived := p.source.(*derivedRows)
	if isDerived {
		days = source.derived.Days
	}
	for _, problem := range ruledout.Problems(p.statement.Aggregates[0], days, reading, spend) {
		if *isDecided = problem.Keys == nil; !isDerived && problem.ReadsOneColumn() { // whose codes the planner has tried
			continue
		} else if isDerived && source.derived.RoundsKey && problem.IsOneFact() { // whose values can't be looked for, and which nothing else restricts
			continue
		} else if problem.IsInDoubt || isDerived && source.derived.RoundsKey && problem.Keys != nil {
			return
		}
		p.markRuledOut(keys, problem, among, ruledOut, spend)
	}
	*isDecided = true
}

// limitedSteps returns a function that counts the steps of one search, and refuses the query when they are too many.
func (p *planner) limitedSteps() func(int) {
	steps := 0
	return func(more int) {
		if steps += more; steps > mostRuledOutSteps {
			syntax.Refuse(syntax.TooComplex, syntax.Nowhere, "too many groups")
		}
		p.pauser.count(more)
	}
}

func (p *planner) markRuledOut(keys []*expr.Node, problem *ruledout.Problem, among, ruledOut []bool, spend func(int)) {
	lists, listOf := p.listsOfValues(keys, problem.Keys, among, spend)
	allowed := problem.Allowed(lists)
	for group, list := range listOf {
		ruledOut[group] = ruledOut[group] || list >= 0 && !allowed[list]
	}
}

// listsOfValues returns the different lists of values that the terms of GROUP BY at some positions have, and which of them each group has.
// That is -1 for a group that is not among those to try, that is stray, or that groupTests leave out.
func (p *planner) listsOfValues(keys []*expr.Node, positions []int, among []bool, spend func(int)) (lists [][]expr.Value, listOf []int) {
	terms := make([]*expr.Node, len(positions))
	for i, position := range positions {
		terms[i] = p.binding.groupBy[position] // which stays if it is a constant
		if key := slices.IndexFunc(keys, func(key *expr.Node) bool { return expr.Equal(key, terms[i]) }); key >= 0 {
			terms[i] = terms[i].StandIn(p.result.KeySlot(key))
		}
	}
	values, known := make([]expr.Value, p.FirstSlot()+p.result.Slots), map[string]int{}
	for group := range p.Scan.Groups() {
		spend(2 * len(keys))
		digits := group
		for _, d := range slices.Backward(p.result.Dimensions) {
			p.result.LoadKeys(&d, values, digits%d.Key.Groups)
			digits /= d.Key.Groups
		}
		if !among[group] || p.result.IsStray(group) || !p.result.PassesGroupTests(values) {
			listOf = append(listOf, -1)
			continue
		}
		list, name := make([]expr.Value, len(terms)), []byte(nil)
		for i, term := range terms {
			list[i] = term.Eval(values)
			name = list[i].Append(name)
		}
		if _, isKnown := known[string(name)]; !isKnown {
			known[string(name)], lists = len(lists), append(lists, list)
		}
		listOf = append(listOf, known[string(name)])
	}
	return lists, listOf
}
