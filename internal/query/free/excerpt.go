package free

import (
	"bytes"
	"slices"

	"ration/internal/privacy"
	"ration/internal/query"
	"ration/internal/query/answer"
)

// Nothing in this file sees an exact number or draws noise: it reads an answer that has been released.

// ErrNoExcerpt says that a plan's answer cannot be worked out from the one that was given.
var ErrNoExcerpt = answer.ErrNoExcerpt

// AsExcerpt returns a plan with the noise of a whole plan that holds it. It returns nil if there is no such excerpt,
// or if the whole answer both paid less than the plan offers and has more noise than that buys. A wide charge counts as its daily cost.
func AsExcerpt(plan, whole *query.Plan, paid privacy.Rho) *query.Plan {
	noises := excerptable(plan).noisesIn(excerptable(whole))
	if noises == nil || max(paid, whole.DailyCost) < plan.DailyCost && len(plan.Searches) > 0 && !privacy.ScalesOf(noises).Within(plan.Searches[0].Limits) {
		return nil
	}
	excerpt := *plan
	excerpt.Noises = noises
	return &excerpt
}

// noisesIn returns the noises that a whole plan has for the plan's statistics, or nil if it lacks one. Either plan may be nil.
func (p *selectPlan) noisesIn(whole *selectPlan) (noises []privacy.Noise) {
	if p == nil || whole == nil || !whole.isWhole() {
		return nil
	}
	theirs := whole.signature()
	for _, statistic := range p.signature().statistics {
		same := slices.Index(theirs.statistics, statistic)
		if same < 0 {
			return nil
		}
		noises = append(noises, whole.Noises[same])
	}
	return noises
}

// Excerpt returns the plan's answer, as Plan.Release does, from the answer of a whole plan. That plan has the noise that was drawn.
func Excerpt(plan, wholePlan *query.Plan, text []byte, notes ...string) ([]byte, error) {
	p, whole := excerptable(plan), excerptable(wholePlan)
	noises := p.noisesIn(whole)
	if noises == nil {
		return nil, ErrNoExcerpt
	}
	own, theirs := p.signature(), whole.signature()
	groups := p.groupsIn(whole, own, theirs)
	if groups == nil {
		return nil, ErrNoExcerpt
	}
	source := answer.Source{Select: whole.result, Noises: whole.Noises, Text: text, Groups: groups}
	for _, a := range own.aggregates {
		source.Aggregates = append(source.Aggregates, slices.Index(theirs.aggregates, a))
	}
	return p.result.Excerpt(noises, source, slices.Concat(p.Notes, notes))
}

// groupsIn returns, for each of the plan's groups, the same group of a whole plan, or −1 if WHERE leaves it no row.
// It returns nil if the whole plan adds up something else.
func (p *selectPlan) groupsIn(whole *selectPlan, own, theirs signature) []int {
	openedKey, codes := -1, []int(nil)
	meaning := p.meaningSince(whole.table, p.table)
	name := theirs.name(whole, query.MeaningOf(whole.table))
	if p.table.Name != whole.table.Name {
		return nil
	} else if !bytes.Equal(own.name(p, meaning), name) {
		openable := p.openable()
		at := slices.IndexFunc(openable, func(condition int) bool { return bytes.Equal(p.opened(own, condition).name(p, meaning), name) })
		if at < 0 {
			return nil
		}
		condition := p.Conditions()[openable[at]]
		own, codes, openedKey = p.opened(own, openable[at]), p.codesOfGroups(condition), p.keyOn(condition.Column)
		if openedKey < 0 {
			openedKey = len(own.keys) - 1
		}
	}
	groups, unmatched := []int{0}, slices.Clone(theirs.keys)
	for i, key := range own.keys {
		same, stride := slices.Index(unmatched, key), 1
		unmatched[same] = digest{}
		for _, later := range whole.Scan.Keys[same+1:] {
			stride *= later.Groups
		}
		digits := codes
		if i != openedKey {
			digits = make([]int, whole.Scan.Keys[same].Groups)
			for digit := range digits {
				digits[digit] = digit
			}
		}
		longer := make([]int, 0, len(groups)*len(digits))
		for _, group := range groups {
			for _, digit := range digits {
				if group < 0 || digit < 0 {
					longer = append(longer, -1)
				} else {
					longer = append(longer, group+stride*digit)
				}
			}
		}
		groups = longer
	}
	return groups
}
