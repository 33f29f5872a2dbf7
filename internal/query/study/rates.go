package study

import (
	"math"
	"slices"

	"ration/internal/cohort"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

const daysInYear = 365.25

// rates gives events for each unit of person-time, by group and stratum, and standardised over the strata.
//
// A patient's vector has two coordinates of their cell: 0 or 1 for the event, and up to timeWeight for their time.
type rates struct {
	followUp
	by, strata groups
	weights    []float64 // of the strata, or nil for their person-time in all groups
	per        float64   // person-years
	pass       Pass
}

// timeWeight is low because events are rare, so the same noise moves their count by a larger part.
const timeWeight = 0.35

func newRates(c *call) Method {
	r := &rates{followUp: c.followUp(), by: c.groups("by"), strata: c.groups("strata"), weights: c.numbers("weights"), per: float64(c.whole("per", 1000))}
	if r.weights != nil && !c.isOutline {
		r.spreadWeights(c.argument("weights").Offset)
	}
	cells := r.by.count() * r.strata.count()
	r.pass = Pass{Cells: cells, Sizes: []uint32{2, uint32(r.until + 1)}, Released: 2 * cells, Bound: one * math.Sqrt(1+timeWeight*timeWeight), Share: 1}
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

func (r *rates) dayWeight() int64 { return int64(timeWeight * one / float64(r.until)) }

func (r *rates) weigh(add func(released, total int, weight int64)) {
	for cell := range r.pass.Cells {
		add(2*cell, r.pass.Total(cell, 0), one)
		add(2*cell+1, r.pass.Total(cell, 1), r.dayWeight())
	}
}

func (r *rates) Passes() []Pass { return []Pass{r.pass} }
func (r *rates) MostRows() int  { return r.pass.Cells + 2*r.by.count() }

func (r *rates) Row([]Noisy) Row {
	cell := choose(r.isKnown(), digits(r.by.index(), r.strata.count(), r.strata.index()), null)
	return Row{Cell: cell, Values: []*cohort.Expr{r.hasEvent(), r.time.value}, Weigh: r.weigh}
}

func (r *rates) Accuracy() Accuracy {
	ifAll := r.per * daysInYear / float64(r.until)
	return Accuracy{"rate", ifAll / one, ifAll * math.Sqrt(usualRisk), "a tenth have the event, and all are followed to the end"}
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

// An incidence is some events in some time, and their rate in events a year.
type incidence struct {
	events, years estimate
	// The rate's variance is noise + linear·rate + quadratic·rate².
	rate, noise, linear, quadratic float64
}

func incidenceOf(events, years estimate) incidence {
	i := incidence{events: events, years: years, rate: math.NaN()}
	if years.value > 0 && square(years.value) > Deviations*Deviations*years.noise {
		i.rate, i.noise, i.linear, i.quadratic = events.value/years.value, events.noise/square(years.value), 1/years.value, years.noise/square(years.value)
	}
	return i
}

func (i incidence) estimate() estimate {
	return estimate{i.rate, i.linear * max(0, i.rate), i.noise + float64(i.quadratic*square(i.rate))}
}

// cell returns the rate in events for so many years.
func (i incidence) cell(per float64) Cell {
	return score(per*i.rate, square(per)*i.noise, per*i.linear, i.quadratic).cut(0, math.Inf(1))
}

func (e estimate) plus(other estimate) estimate {
	return estimate{e.value + other.value, e.sampling + other.sampling, e.noise + other.noise}
}

// pooled returns the crude incidence of some strata.
func pooled(strata []incidence) incidence {
	var events, years estimate
	for _, i := range strata {
		events, years = events.plus(i.events), years.plus(i.years)
	}
	return incidenceOf(events, years)
}

// weighted returns the same, with the mean of their rates under some weights.
func weighted(strata []incidence, weights []float64) incidence {
	var total, spread, level, heaviest float64
	for _, weight := range weights {
		total += weight
	}
	mean := pooled(strata)
	mean.rate, mean.noise, mean.quadratic = 0, 0, 0
	for s, i := range strata {
		if w := weights[s] / total; w > 0 {
			e := i.estimate()
			mean.rate, mean.noise = mean.rate+float64(w*i.rate), mean.noise+float64(square(w)*e.noise)
			part := float64(w * max(0, i.rate))
			spread, level, heaviest = spread+float64(w*i.linear*part), level+part, max(heaviest, w*i.linear)
		}
	}
	// The variance of sampling is taken to grow with the mean as it stands to it now. The stratum whose events weigh most
	// may have had none by chance, so that ratio counts two more of them.
	const unseen = 2
	mean.linear = (spread + float64(unseen*square(heaviest))) / (level + float64(unseen*heaviest))
	return mean
}

func (r *rates) Result(passes []Noisy) (table Table) {
	vector, noise := passes[0].counts()
	toYears := one / (daysInYear * float64(r.dayWeight()))
	var cells []incidence
	for pair := range slices.Chunk(vector, 2) {
		cells = append(cells, incidenceOf(estimate{value: pair[0], noise: noise}, estimate{value: toYears * pair[1], noise: square(toYears) * noise}))
	}
	byGroup, weights := slices.Collect(slices.Chunk(cells, r.strata.count())), r.weights
	for s := 0; r.weights == nil && s < r.strata.count(); s++ {
		var years estimate
		for _, strata := range byGroup {
			years = years.plus(strata[s].years)
		}
		if weights = append(weights, years.value); math.IsNaN(incidenceOf(estimate{}, years).rate) {
			weights[s] = 0 // it may well be empty
		}
	}

	var tally noiseTally
	addRow := func(group int, stratum []Cell, of func([]incidence) incidence) {
		i := of(byGroup[group])
		row := slices.Concat(r.by.cells(group), stratum, []Cell{i.events.notNegative(), i.years.notNegative(), i.cell(r.per)})
		if r.by != nil && group > 0 {
			row = append(row, ratioOf(i, of(byGroup[0])))
		} else if r.by != nil {
			row = append(row, unknown)
		}
		table.Rows = append(table.Rows, row)
		tally.add(i.estimate())
	}
	for group := range byGroup {
		if r.strata == nil {
			addRow(group, nil, pooled)
			continue
		}
		all, crude := slices.Repeat([]Cell{{Value: expr.Null}}, len(r.strata)), Cell{Value: expr.Bool(false)}
		addRow(group, append(all, crude), pooled)
		addRow(group, append(all, Cell{Value: expr.Bool(true)}), func(strata []incidence) incidence { return weighted(strata, weights) })
		for s := range r.strata.count() {
			addRow(group, append(r.strata.cells(s), crude), func(strata []incidence) incidence { return strata[s] })
		}
	}
	table.Notes = tally.notes("rate")
	return table
}

// ratioOf returns the ratio of two rates. Its interval has each x for which a − x·b is close to 0, if a's true rate were x times b's.
func ratioOf(a, b incidence) Cell {
	if !(b.rate > 0) {
		return unknown
	}
	// Under that ratio, events that are divided between the two have this variance of a − x·b, to first order.
	linear := (float64(a.linear*b.rate) + float64(b.linear*max(0, a.rate))) / square(b.rate)
	return score(a.rate/b.rate, a.estimate().noise/square(b.rate), linear, b.estimate().noise/square(b.rate)).cut(0, math.Inf(1))
}
