package study

import "math"

const daysInYear = 365.25

// An incidence is some events in some time, and their rate in events a year.
type incidence struct {
	events, years estimate
	// The rate's variance is noise + linear·rate + quadratic·rate².
	rate, noise, linear, quadratic float64
}

func (i incidence) estimate() estimate {
	return estimate{i.rate, i.linear * max(0, i.rate), i.noise + float64(i.quadratic*square(i.rate))}
}

// cell returns the rate in events for so many years.
func (i incidence) cell(per float64) Cell {
	return score(per*i.rate, square(per)*i.noise, per*i.linear, i.quadratic).cut(0, math.Inf(1))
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

// A linearRate is a rate that follows from some tallies, taken as a straight line in each one's events and years.
type linearRate struct {
	rate float64
	// level is the rate if no tally's events were negative. Variances are scaled from it.
	level float64
	// The variance of sampling, as if events were Poisson's and time were fixed, and what the tallies show beyond that.
	poisson, beyond estimate
	// The variances of the noise in the events, and in the years.
	ofEvents, ofYears float64
	// heaviest is the most that one event adds to the rate.
	heaviest float64
}

// add takes in a tally, with the rate's slopes in its events and its years. A patient's influence is the same line in their own.
func (l *linearRate) add(t tally, byEvent, byYear float64) {
	l.ofEvents += float64(square(byEvent) * t[events].noise)
	l.ofYears += float64(square(byYear) * t[years].noise)
	l.poisson = l.poisson.plus(t[squaredEvents].times(square(byEvent)))
	l.beyond = l.beyond.plus(t[eventYears].times(2 * byEvent * byYear)).plus(t[squaredYears].times(square(byYear)))
	l.heaviest = max(l.heaviest, byEvent*t.eventWeight())
}

// incidence takes the variance of sampling to grow with the rate, as it stands to it now.
func (l linearRate) incidence(of tally) incidence {
	// The tally whose events weigh most may have had none by chance, so that ratio counts two more of them.
	const unseen = 2
	measured := max(l.poisson.value, 0) + l.beyond.value
	// The noise of unweighted events moves the variance and the level alike, so only the rest is a doubt.
	doubt := l.beyond.noise
	if of[squaredEvents] != of[events] {
		doubt += l.poisson.noise
	}
	sampling := upperLimit(measured, math.Sqrt(doubt), l.ofEvents+l.ofYears)
	// Where noise hides the events, it must not divide their variance by next to nothing.
	level := max(l.level, math.Sqrt(l.ofEvents))
	sampling += float64((level - l.level) * l.heaviest)
	return incidence{
		events: of[events], years: of[years], rate: l.rate, noise: l.ofEvents, quadratic: l.ofYears / square(l.level),
		linear: (sampling + float64(unseen*square(l.heaviest))) / (level + float64(unseen*l.heaviest)),
	}
}

func unknownIncidence(of tally) incidence {
	return incidence{events: of[events], years: of[years], rate: math.NaN()}
}

func (t tally) incidence() incidence { return underWeights([]tally{t}, []float64{1}) }

// underWeights returns the mean of some strata's rates.
func underWeights(strata []tally, weights []float64) incidence {
	var total float64
	for _, weight := range weights {
		total += weight
	}
	var l linearRate
	for s, t := range strata {
		if weights[s] == 0 {
			continue
		} else if !t.hasTime(Deviations) {
			return unknownIncidence(sumOf(strata))
		}
		byEvent := weights[s] / total / t[years].value
		l.rate, l.level = l.rate+float64(byEvent*t[events].value), l.level+float64(byEvent*t.someEvents())
		l.add(t, byEvent, -byEvent*t.someEvents()/t[years].value)
	}
	return l.incidence(sumOf(strata))
}

// underTime returns one group's rate if it had the time of all groups in each stratum.
//
// That is its own events, and those that its rates would give the others' time. Where noise hides its time, its rate is unknown.
// The others' events there then stand in, times the ratio that the remaining strata show. Nothing bounds that guess,
// so it must be small beside the rate's other errors, and twice its size counts as one more.
func underTime(own, all []tally) incidence {
	const clear, mostHidden, misjudged = 3, 0.25, 2
	everyone := sumOf(all)
	if !sumOf(own).hasTime(Deviations) || !everyone.hasTime(Deviations) {
		return unknownIncidence(sumOf(own))
	}
	var hidden, hiddenOthers, shownOthers tally
	// These are events in the others' time. fewest is what the group's own events show of its hidden rates.
	var expected, level, fewest float64
	for s, t := range own {
		if others := all[s].minus(t); t.hasTime(clear) {
			part := others[years].value / t[years].value
			expected, level = expected+float64(part*t[events].value), level+float64(max(part, 0)*t.someEvents())
			shownOthers = shownOthers.plus(others)
		} else {
			hidden, hiddenOthers = hidden.plus(t), hiddenOthers.plus(others)
			fewest += float64(t.leastRate() * max(others[years].value, 0))
		}
	}
	total := everyone[years].value
	if hiddenOthers[years].value > mostHidden*total {
		return unknownIncidence(sumOf(own))
	}
	doubt := 1 + math.Sqrt(shownOthers[events].noise)
	ratio := (level + doubt) / (shownOthers.someEvents() + doubt)
	borrowed := float64(ratio * hiddenOthers[events].value)
	l := linearRate{rate: (sumOf(own)[events].value + expected + borrowed) / total}
	l.level = (sumOf(own).someEvents() + level + max(borrowed, 0)) / total
	for s, t := range own {
		if others := all[s].minus(t); t.hasTime(clear) {
			part, rate := max(others[years].value, 0)/t[years].value, t.someEvents()/t[years].value
			l.add(t, (1+part)/total, -(l.level+float64(part*rate))/total)
			l.add(others, 0, (rate-l.level)/total)
		}
	}
	l.add(hidden, 1/total, -l.level/total)
	if hiddenOthers != (tally{}) {
		l.add(hiddenOthers, ratio/total, -l.level/total)
	}
	found, guess := l.incidence(sumOf(own)), max(borrowed, fewest, 0)/total
	if e := found.estimate(); square(guess) > square(Deviations)*(float64(e.sampling)+e.noise) {
		return unknownIncidence(sumOf(own))
	}
	found.noise += square(misjudged * guess)
	return found
}
