package query

import (
	"crypto/sha256"
	"slices"

	"ration/internal/column"
	"ration/internal/privacy"
	"ration/internal/query/expr"
	"ration/internal/query/tree"
)

// releaseParts adds noise to each part's result, and runs the outer query on those.
func (p *Plan) releaseParts(exact []*column.Partial, seed privacy.Seed, scanned []byte, notes []string) []byte {
	results := map[*tree.Aggregate][]tree.Row{}
	for i, part := range p.parts {
		// Two parts can have the same hash and the same exact result, and must still not share their draws.
		results[p.query.Aggregates[i]] = part.addNoise(exact[i], sha256.Sum256(append(seed[:], byte(i))), scanned).rows()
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
func (r *result) rows() []tree.Row {
	rows := make([]tree.Row, r.groups)
	for group := range rows {
		r.loadKeys(group)
		r.loadAggregates(group)
		row := tree.Row{Values: make([]expr.Value, len(r.outputs)), Ranges: make([]expr.Range, len(r.outputs)), Partial: r.isPartial()}
		for i, o := range r.outputs {
			row.Values[i] = o.value.Eval(r.values)
			if row.Ranges[i] = expr.Only(row.Values[i]); o.noisy {
				row.Ranges[i] = o.value.Bound(r.ranges)
			}
			if index, plain := r.plainTotal(o); plain {
				row.Ranges[i] = r.estimators[index].total(group, r.estimators[index].halfWidth).interval
			}
		}
		row.Occupied = r.hasPickedIntervals() && !r.mayBeEmpty(int32(group))
		rows[group] = row
	}
	return rows
}
