package query

import (
	"cmp"
	"slices"

	"ration/internal/scan"
)

// joinPasses gives the scan fewer measures, for the same statistics.
//
// SUM(cost * age) is planned as a sum of cost for each age, and every measure is a pass
// over the rows. But a statistic's parts are disjoint, so its measures of one kind and
// column can be the bins of a single measure.
func (p *planner) joinPasses() {
	if !slices.ContainsFunc(p.statistics, func(s statistic) bool { return len(s.terms) > fewValues }) {
		return
	}
	j := joiner{old: p.Scan.Measures, places: map[int]int{}}
	terms := make([][]term, len(p.statistics))
	for i := range p.statistics {
		terms[i] = j.join(p.statistics[i].terms)
	}
	for i := range p.trees {
		j.keep(p.trees[i].measure)
	}
	cells := 0
	for _, m := range j.measures {
		cells += p.Scan.Groups() * m.BinCount()
	}
	if len(j.measures) >= len(j.old) || cells > scan.MaxCells030 {
		return
	}
	p.Scan.Measures, p.Cells = j.measures, cells
	for i := range p.statistics {
		p.statistics[i].terms = terms[i]
	}
	for i := range p.trees {
		p.trees[i].measure = j.keep(p.trees[i].measure)
	}
}

// joiner builds the new list of measures.
type joiner struct {
	old, measures []scan.Measure
	places        map[int]int // of the old measures that are kept
}

func (j *joiner) keep(old int) int {
	if _, kept := j.places[old]; !kept {
		j.places[old], j.measures = len(j.measures), append(j.measures, j.old[old])
	}
	return j.places[old]
}

// join returns one statistic's terms, as they read the new measures.
func (j *joiner) join(terms []term) (joined []term) {
	for rest := slices.Clone(terms); len(rest) > 0; {
		first := j.old[rest[0].measure]
		isAlike := func(t term) bool {
			return j.old[t.measure].Kind == first.Kind && j.old[t.measure].Column == first.Column
		}
		alike := slices.DeleteFunc(slices.Clone(rest), func(t term) bool { return !isAlike(t) })
		rest = slices.DeleteFunc(rest, isAlike)
		if len(alike) <= fewValues || first.Kind == scan.Histogram {
			for _, t := range alike {
				joined = append(joined, term{j.keep(t.measure), t.bin, t.weight})
			}
			continue
		}
		m := scan.Measure{Kind: first.Kind, Column: first.Column, Bins: &scan.Key{Groups: len(alike)}}
		if m.Kind == scan.Count {
			m.Kind = scan.Histogram
		}
		for bin, t := range alike {
			when := cmp.Or(j.old[t.measure].Where, everyRow)
			m.Bins.Cases = append(m.Bins.Cases, scan.Case{When: when, Group: uint32(bin)})
			joined = append(joined, term{len(j.measures), bin, t.weight})
		}
		j.measures = append(j.measures, m)
	}
	return joined
}
