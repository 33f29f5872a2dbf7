package answer

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"ration/internal/privacy"
	"ration/internal/query/expr"
	"ration/internal/query/tree"
)

// Outer is the answer of a query that sees only the noisy results of its parts. With no parts it reads only lookups, and is exact.
type Outer struct {
	Heading // has the Program's columns
	Program *tree.Program
	Parts   []Part
	Cells   int // in the results of all the parts' scans
}

// Part is one SELECT of aggregates under an outer query. Its columns are keys, aggregates and constants.
type Part struct {
	*Select
	Input *tree.Aggregate // as the Program names it
}

// PicksRows is that of Form.
func (o *Outer) PicksRows() bool { return o.Program.Joint }

// noisesOf returns those of all the noises that belong to a part.
func (o *Outer) noisesOf(part int, noises []privacy.Noise) []privacy.Noise {
	for _, earlier := range o.Parts[:part] {
		noises = noises[len(earlier.Statistics):]
	}
	return noises[:len(o.Parts[part].Statistics)]
}

// Errors is that of Form. A column has the widest error of the aggregates that it shows as they are.
func (o *Outer) Errors(noises []privacy.Noise) []ColumnError {
	return o.errors(func(column int) (widest *float64) {
		for _, shown := range o.Program.Columns[column].Shows {
			i := slices.IndexFunc(o.Parts, func(part Part) bool { return part.Input == shown.Of.Aggregate })
			own := o.Parts[i].errorOf(shown.Position, o.noisesOf(i, noises))
			if own == nil {
				return nil
			}
			widest = new(max(*own, *cmp.Or(widest, own)))
		}
		return widest
	})
}

// Release adds noise to each part's result, and runs the outer query on those.
func (o *Outer) Release(job Job) []byte {
	results := map[*tree.Aggregate][]tree.Row{}
	added := 0
	if o.Program.AddsNoise && o.Rules.Has(expr.Sampler050) {
		added = o.Cells
	}
	for i, part := range o.Parts {
		// Two parts can have the same hash and the same exact result, and must still not share their draws.
		seed := sha256.Sum256(append(job.Seed[:], byte(i)))
		results[part.Input] = part.addNoise(Job{Scans: job.Scans[i : i+1], Noises: o.noisesOf(i, job.Noises), Seed: seed, Data: job.Data}).rows(added)
	}
	rows := o.Program.Run(func(a *tree.Aggregate) []tree.Row { return results[a] })
	notes := slices.Concat(job.Notes, emptyRowsNotes(o, len(rows), func(row int) bool { return !rows[row].Occupied }))
	return o.encode(len(rows), notes, func(values, intervals []byte, index int) ([]byte, []byte, bool) {
		row := rows[index]
		for i, c := range o.Columns {
			if values = append(o.appendValue(values, row.Values[i], c.Value.Type), ','); o.hasInterval(c) {
				intervals = append(o.appendInterval(intervals, row.Intervals()[i], c.Value.Type), ',')
			} else {
				intervals = append(intervals, "null,"...)
			}
		}
		return values, intervals, row.Partial
	})
}

// rows returns the result of a part.
//
// The outer query adds the intervals of up to added totals. One of no width holds for a total
// alone if noise is rare, but not for their sum. So it stays only if noise is rare among them all.
func (r *result) rows(added int) []tree.Row {
	widths := make([]float64, len(r.estimators))
	for i, e := range r.estimators {
		if widths[i] = e.halfWidth; widths[i] == 0 && added > 0 && (e.Kind == Count || e.Kind == Sum) {
			together := *e.Aggregate
			together.Picked, together.Joint = true, added
			widths[i] = together.totalMargin(r.noises)
		}
	}
	rows := make([]tree.Row, 0, r.groups)
	empty, hasNoise := r.takenForEmpty(), slices.ContainsFunc(widths, func(width float64) bool { return width > 0 })
	for group := range r.groups {
		isHidden := empty[group] || r.isHidden(group)
		if r.loadKeys(group); !r.isListed(group) || isHidden && !hasNoise {
			continue
		}
		r.loadAggregates(group)
		row := tree.Row{Values: make([]expr.Value, len(r.Columns)), Ranges: make([]expr.Range, len(r.Columns)), Partial: r.isPartial(), Hidden: isHidden}
		for i, o := range r.Columns {
			row.Values[i] = o.Value.Eval(r.values)
			if row.Ranges[i] = expr.Only(row.Values[i]); o.Noisy {
				row.Ranges[i] = o.Value.Bound(r.ranges)
			}
			if index, plain := r.PlainTotal(o); plain {
				row.Ranges[i] = r.estimators[index].total(group, widths[index]).interval
			}
		}
		row.Occupied = r.PicksRows() && !r.mayBeEmpty(int32(group))
		rows = append(rows, row)
	}
	return rows
}

// isListed takes the group whose keys are loaded.
func (r *result) isListed(group int) bool {
	return r.PassesGroupTests(r.values) && (r.RuledOut == nil || !r.RuledOut[group])
}

// KeysAlone returns the rows that an outer query could see, with NULL for all that is noisy.
func (s *Select) KeysAlone() (rows []tree.Row) {
	r := s.newKeys()
	for group := range r.groups {
		if r.loadKeys(group); r.isListed(group) {
			row := tree.Row{Values: make([]expr.Value, len(r.Columns))}
			for i, o := range r.Columns {
				row.Values[i] = o.Value.Eval(r.values)
			}
			rows = append(rows, row)
		}
	}
	return rows
}

// IfOccupied has the groups that an outer query sees only if the aggregate at Count shows that they have rows.
type IfOccupied struct {
	Groups []int
	Count  int
}

// takenForEmpty returns those of them that it doesn't see. Noise alone shows any of them in at most one answer in 2,000.
func (r *result) takenForEmpty() map[int]bool {
	const rarer = 50 // than an interval misses
	if r.IfOccupied.Groups == nil {
		return nil
	}
	hasRows, empty := r.testOfRows(r.IfOccupied.Count, rarer*len(r.IfOccupied.Groups)), map[int]bool{}
	for _, group := range r.IfOccupied.Groups {
		empty[group] = !hasRows(group)
	}
	return empty
}
