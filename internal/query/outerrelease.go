package query

import (
	"crypto/sha256"
	"slices"

	"ration/internal/privacy"
	"ration/internal/query/expr"
	"ration/internal/query/tree"
	"ration/internal/scan"
)

// releaseParts adds noise to each part's result, and runs the outer query on those.
func (p *Plan) releaseParts(exact []*scan.Partial, seed privacy.Seed, scanned []byte, notes []string) []byte {
	results := map[*tree.Aggregate][]tree.Row{}
	added := 0
	if p.outer.AddsNoise && p.rules.Has(expr.Sampler050) {
		added = p.Cells
	}
	for i, part := range p.parts {
		// Two parts can have the same hash and the same exact result, and must still not share their draws.
		results[p.query.Aggregates[i]] = part.addNoise(exact[i], sha256.Sum256(append(seed[:], byte(i))), scanned).rows(added)
	}
	rows := p.outer.Run(func(a *tree.Aggregate) []tree.Row { return results[a] })
	notes = slices.Concat(notes, p.emptyRowsNotes(len(rows), func(row int) bool { return !rows[row].Occupied }))
	return p.encode(len(rows), notes, func(values, intervals []byte, index int) ([]byte, []byte, bool) {
		row := rows[index]
		for i, o := range p.outputs {
			if values = append(p.appendValue(values, row.Values[i], o.value.Type), ','); o.noisy && o.value.Type.IsNumber() {
				intervals = append(p.appendRoundedEnds(intervals, row.Intervals()[i]), ',')
			} else {
				intervals = append(intervals, "null,"...)
			}
		}
		return values, intervals, row.Partial
	})
}

// rows returns the result of a part, whose outputs are keys, aggregates and constants.
//
// The outer query adds the intervals of up to added totals. One of no width holds for a total
// alone if noise is rare, but not for their sum. So it stays only if noise is rare among them all.
func (r *result) rows(added int) []tree.Row {
	widths := make([]float64, len(r.estimators))
	for i, e := range r.estimators {
		if widths[i] = e.halfWidth; widths[i] == 0 && added > 0 && (e.kind == counted || e.kind == summed) {
			together := *e.aggregate
			together.picked, together.joint = true, added
			widths[i] = together.totalMargin(r.Noises)
		}
	}
	rows := make([]tree.Row, 0, r.groups)
	for group := range r.groups {
		if r.loadKeys(group); !r.passesGroupTests(r.values) || r.ruledOut != nil && r.ruledOut[group] {
			continue
		}
		r.loadAggregates(group)
		row := tree.Row{Values: make([]expr.Value, len(r.outputs)), Ranges: make([]expr.Range, len(r.outputs)), Partial: r.isPartial()}
		for i, o := range r.outputs {
			row.Values[i] = o.value.Eval(r.values)
			if row.Ranges[i] = expr.Only(row.Values[i]); o.noisy {
				row.Ranges[i] = o.value.Bound(r.ranges)
			}
			if index, plain := r.plainTotal(o); plain {
				row.Ranges[i] = r.estimators[index].total(group, widths[index]).interval
			}
		}
		row.Occupied = r.hasPickedIntervals() && !r.mayBeEmpty(int32(group))
		rows = append(rows, row)
	}
	return rows
}
