package study

import (
	"math"
	"slices"

	"ration/internal/cohort"
)

// rates060 releases only events and time, and takes the events for Poisson's.
type rates060 struct{ *rates }

func newRates060(c *call) Method {
	r := c.rates()
	r.pass.Sizes, r.pass.Released, r.pass.Bound = []uint32{2, uint32(r.until + 1)}, 2*r.pass.Cells, one*math.Sqrt(1+timeWeight060*timeWeight060)
	return rates060{r}
}

func (r rates060) Accuracy() Accuracy { return r.accuracyAt(one) }

// timeWeight060 is low because events are rare, so the same noise moves their count by a larger part.
const timeWeight060 = 0.35

func (r rates060) dayWeight() int64 { return int64(timeWeight060 * one / float64(r.until)) }

func (r rates060) weigh(add func(released, total int, weight int64)) {
	for cell := range r.pass.Cells {
		add(2*cell, r.pass.Total(cell, 0), one)
		add(2*cell+1, r.pass.Total(cell, 1), r.dayWeight())
	}
}

func (r rates060) Row([]Noisy) Row {
	return Row{Cell: r.cell(), Values: []*cohort.Expr{r.hasEvent(), r.time.value}, Weigh: r.weigh}
}

func incidence060(events, years estimate) incidence {
	i := incidence{events: events, years: years, rate: math.NaN()}
	if years.value > 0 && square(years.value) > Deviations*Deviations*years.noise {
		i.rate, i.noise, i.linear, i.quadratic = events.value/years.value, events.noise/square(years.value), 1/years.value, years.noise/square(years.value)
	}
	return i
}

// pooled060 returns the crude incidence of some strata.
func pooled060(strata []incidence) incidence {
	var events, years estimate
	for _, i := range strata {
		events, years = events.plus(i.events), years.plus(i.years)
	}
	return incidence060(events, years)
}

// weighted060 returns the same, with the mean of their rates under some weights.
func weighted060(strata []incidence, weights []float64) incidence {
	var total, spread, level, heaviest float64
	for _, weight := range weights {
		total += weight
	}
	mean := pooled060(strata)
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

func (r rates060) Result(passes []Noisy) Table {
	vector, noise := passes[0].counts()
	toYears := one / (daysInYear * float64(r.dayWeight()))
	var cells []incidence
	for pair := range slices.Chunk(vector, 2) {
		cells = append(cells, incidence060(estimate{value: pair[0], noise: noise}, estimate{value: toYears * pair[1], noise: square(toYears) * noise}))
	}
	byGroup, weights := slices.Collect(slices.Chunk(cells, r.strata.count())), r.weights
	for s := 0; r.weights == nil && s < r.strata.count(); s++ {
		var years estimate
		for _, strata := range byGroup {
			years = years.plus(strata[s].years)
		}
		if weights = append(weights, years.value); math.IsNaN(incidence060(estimate{}, years).rate) {
			weights[s] = 0 // it may well be empty
		}
	}

	return r.table(func(group, stratum int) incidence {
		switch stratum {
		case crudeRow:
			return pooled060(byGroup[group])
		case standardisedRow:
			return weighted060(byGroup[group], weights)
		}
		return byGroup[group][stratum]
	})
}
