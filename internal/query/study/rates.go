package study

import (
	"math"
	"slices"

	"ration/internal/cohort"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

// rates gives events for each unit of person-time, by group and stratum, and standardised over the strata.
// A patient's vector has the tally of their cell.
type rates struct {
	followUp
	by, strata groups
	weights    []float64 // of the strata, or nil for their person-time in all groups
	per        float64   // person-years
	pass       Pass
}

func newRates(c *call) Method { return c.rates() }

func (c *call) rates() *rates {
	r := &rates{followUp: c.followUp(), by: c.groups("by"), strata: c.groups("strata"), weights: c.numbers("weights"), per: float64(c.whole("per", 1000))}
	if r.weights != nil && !c.isOutline {
		r.spreadWeights(c.argument("weights").Offset)
	}
	cells := r.by.count() * r.strata.count()
	r.pass = Pass{Cells: cells, Sizes: r.tallySizes()[:unweightedSums], Released: unweightedSums * cells, Share: 1}
	r.pass.Bound = whole * math.Sqrt(squaredTallyBound(unweightedSums))
	return r
}

// spreadWeights gives the stated weights to the strata that have no NULL, and 0 to the others.
func (r *rates) spreadWeights(offset int) {
	stated, known := r.weights, 0
	r.weights = make([]float64, r.strata.count())
	for s := range r.weights {
		if !slices.ContainsFunc(r.strata.cells(s), func(c Cell) bool { return c.Value.IsNull() }) {
			r.weights[s], known = stated[min(known, len(stated)-1)], known+1
		}
	}
	if r.strata == nil || known != len(stated) || slices.Max(stated) == 0 {
		syntax.Refuse(syntax.WrongType, offset, "give one weight for each of the %d strata that are not NULL, in the order of the result's rows, and not all 0", known)
	}
}

func (r *rates) Passes() []Pass { return []Pass{r.pass} }
func (r *rates) MostRows() int  { return r.pass.Cells + 2*r.by.count() }

func (r *rates) Accuracy() Accuracy { return r.accuracyAt(whole) }

// accuracyAt takes the weight of an event.
func (r *rates) accuracyAt(event float64) Accuracy {
	ifAll := r.per * daysInYear / float64(r.until)
	return Accuracy{"rate", ifAll / event, ifAll * math.Sqrt(usualRisk), "a tenth have the event, and all are followed to the end"}
}

func (r *rates) Columns() []Column {
	columns := slices.Concat(r.by.columns(), r.strata.columns())
	if r.strata != nil {
		columns = append(columns, Column{Name: "standardised", Type: expr.Boolean})
	}
	if columns = append(columns, estimated("events"), estimated("person_years"), estimated("rate")); r.by != nil {
		columns = append(columns, estimated("rate_ratio"))
	}
	return columns
}

func (r *rates) cell() *cohort.Expr {
	return choose(r.isKnown(), digits(r.by.index(), r.strata.count(), r.strata.index()), null)
}

func (r *rates) Row([]Noisy) Row {
	return Row{Cell: r.cell(), Values: r.tallyValues(number(matchUnit))[:unweightedSums], Weigh: func(add func(released, total int, weight int64)) {
		for cell := range r.pass.Cells {
			for i, weight := range r.tallyWeights()[:unweightedSums] {
				add(cell*unweightedSums+i, r.pass.Total(cell, i), weight)
			}
		}
	}}
}

func (r *rates) Result(passes []Noisy) Table {
	var cells []tally
	for released := range slices.Chunk(passes[0].Vector, unweightedSums) {
		cells = append(cells, r.tallyOf(released, passes[0].Deviation))
	}
	byGroup := slices.Collect(slices.Chunk(cells, r.strata.count()))
	all := slices.Clone(byGroup[0])
	for i, t := range cells[len(all):] {
		all[i%len(all)] = all[i%len(all)].plus(t)
	}
	return r.table(func(group, stratum int) incidence {
		switch strata := byGroup[group]; {
		case stratum == crudeRow:
			return sumOf(strata).incidence()
		case stratum != standardisedRow:
			return strata[stratum].incidence()
		case r.weights != nil:
			return underWeights(strata, r.weights)
		default:
			return underTime(strata, all)
		}
	})
}

// These stand for the stratum of a row that covers them all.
const crudeRow, standardisedRow = -1, -2

func (r *rates) table(incidenceOf func(group, stratum int) incidence) (table Table) {
	var tally noiseTally
	addRow := func(group, stratum int, labels []Cell) {
		i := incidenceOf(group, stratum)
		row := slices.Concat(r.by.cells(group), labels, []Cell{i.events.notNegative(), i.years.notNegative(), i.cell(r.per)})
		if r.by != nil && group > 0 {
			row = append(row, ratioOf(i, incidenceOf(0, stratum)))
		} else if r.by != nil {
			row = append(row, unknown)
		}
		table.Rows = append(table.Rows, row)
		tally.add(i.estimate())
	}
	for group := range r.by.count() {
		if r.strata == nil {
			addRow(group, crudeRow, nil)
			continue
		}
		all, crude := slices.Repeat([]Cell{{Value: expr.Null}}, len(r.strata)), Cell{Value: expr.Bool(false)}
		addRow(group, crudeRow, append(all, crude))
		addRow(group, standardisedRow, append(all, Cell{Value: expr.Bool(true)}))
		for s := range r.strata.count() {
			addRow(group, s, append(r.strata.cells(s), crude))
		}
	}
	table.Notes = tally.notes("rate")
	return table
}
