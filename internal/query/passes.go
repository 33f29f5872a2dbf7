package query

import (
	"cmp"
	"slices"

	"ration/internal/query/answer"
	"ration/internal/scan"
)

// joinPasses gives the scan fewer measures, for the same statistics.
//
// SUM(cost * age) is planned as a sum of cost for each age, and every measure is a pass
// over the rows. But a statistic's parts are disjoint, so its measures of one kind and
// column can be the bins of a single measure.
func (p *planner) joinPasses() {
	if !slices.ContainsFunc(p.result.Statistics, func(s answer.Statistic) bool { return len(s.Terms) > fewValues }) {
		return
	}
	j := joiner{old: p.Scan.Measures, positions: map[int]int{}}
	terms := make([][]answer.Term, len(p.result.Statistics))
	for i := range p.result.Statistics {
		terms[i] = j.join(p.result.Statistics[i].Terms)
	}
	for i := range p.result.Trees {
		j.keep(p.result.Trees[i].Measure)
	}
	cells := 0
	for _, m := range j.measures {
		cells += p.Scan.Groups() * m.BinCount()
	}
	if len(j.measures) >= len(j.old) || cells > scan.MaxCells030 {
		return
	}
	p.Scan.Measures, p.Cells = j.measures, cells
	for i := range p.result.Statistics {
		p.result.Statistics[i].Terms = terms[i]
	}
	for i := range p.result.Trees {
		p.result.Trees[i].Measure = j.keep(p.result.Trees[i].Measure)
	}
}

// joiner builds the new list of measures.
type joiner struct {
	old, measures []scan.Measure
	positions     map[int]int // of the old measures that are kept
}

func (j *joiner) keep(old int) int {
	if _, kept := j.positions[old]; !kept {
		j.positions[old], j.measures = len(j.measures), append(j.measures, j.old[old])
	}
	return j.positions[old]
}

// join returns one statistic's terms, as they read the new measures.
func (j *joiner) join(terms []answer.Term) (joined []answer.Term) {
	for rest := slices.Clone(terms); len(rest) > 0; {
		first := j.old[rest[0].Measure]
		isAlike := func(t answer.Term) bool {
			return j.old[t.Measure].Kind == first.Kind && j.old[t.Measure].Column == first.Column
		}
		alike := slices.DeleteFunc(slices.Clone(rest), func(t answer.Term) bool { return !isAlike(t) })
		rest = slices.DeleteFunc(rest, isAlike)
		if len(alike) <= fewValues || first.Kind == scan.Histogram {
			for _, t := range alike {
				joined = append(joined, answer.Term{Measure: j.keep(t.Measure), Bin: t.Bin, Weight: t.Weight})
			}
			continue
		}
		m := scan.Measure{Kind: first.Kind, Column: first.Column, Bins: &scan.Key{Groups: len(alike)}}
		if m.Kind == scan.Count {
			m.Kind = scan.Histogram
		}
		for bin, t := range alike {
			when := cmp.Or(j.old[t.Measure].Where, everyRow)
			m.Bins.Cases = append(m.Bins.Cases, scan.Case{When: when, Group: uint32(bin)})
			joined = append(joined, answer.Term{Measure: len(j.measures), Bin: bin, Weight: t.Weight})
		}
		j.measures = append(j.measures, m)
	}
	return joined
}
