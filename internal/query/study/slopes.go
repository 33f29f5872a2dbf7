package study

import "slices"

// The errors of a curve follow from its slopes: in the counts, which are sampled as Poisson's are, and in the released coordinates, which have the noise.
// Nudging each coordinate and tracing the whole curve again would take the square of the places, in divisions. But one step depends only on its own counts,
// and on the sum of all later ones. So only those are nudged, and the chain rule does the rest.

// A sloping is a value with its slopes in each count of one or two groups, and then in each of their released coordinates.
type sloping struct {
	value  float64
	slopes []float64
}

func newSloping(value float64, h histogram) sloping { return sloping{value, make([]float64, 2*len(h))} }

// mix sets the slopes to a sum of multiples of those of two numbers, which may include itself.
func (s sloping) mix(byFirst float64, first sloping, bySecond float64, second sloping) {
	xs, ys := first.slopes[:len(s.slopes)], second.slopes[:len(s.slopes)]
	for i := range s.slopes {
		s.slopes[i] = float64(byFirst*xs[i]) + float64(bySecond*ys[i])
	}
}

// estimate takes smoothed counts, and the variance of the noise.
func (s sloping) estimate(smooth histogram, noise float64) estimate {
	e, byCount, byReleased := estimate{value: s.value}, s.slopes[:len(smooth)], s.slopes[len(smooth):][:len(smooth)]
	for cell, count := range smooth {
		e.sampling, e.noise = e.sampling+float64(count*square(byCount[cell])), e.noise+square(byReleased[cell])
	}
	e.noise *= noise
	return e
}

// A stepOutcome sets some values from the risk sets of one step's places in each group. It also takes the first of those places.
type stepOutcome func(values []float64, first int, sets [][]riskSet)

// eachStep calls take with the values of an outcome at each step in turn. The histograms of its groups are side by side.
func (k *curves) eachStep(counts histogram, outcomes int, of stepOutcome, take func([]sloping)) {
	const nudge = 1e-3
	size, places, inverse := k.endings()*len(k.root), len(k.lastDays), k.inverseRoot()
	groups, values, nudged := slices.Collect(slices.Chunk(slices.Clone(counts), size)), make([]float64, outcomes), make([]float64, outcomes)
	whole, sets, beyond, results := make([][]riskSet, len(groups)), make([][]riskSet, len(groups)), make([]float64, len(groups)), make([]sloping, outcomes)
	for group, h := range groups {
		whole[group] = append(k.riskSets(h, evenly), riskSet{entering: h[places]})
	}
	for i := range results {
		results[i] = newSloping(0, counts)
	}
	first := 0
	for _, last := range k.lastPlaces {
		evaluate := func(into []float64) {
			for group, h := range groups {
				sets[group] = k.someRiskSets(h, evenly, first, last, beyond[group], sets[group])
			}
			of(into, first, sets)
		}
		// slopesIn leaves them in nudged.
		slopesIn := func(x *float64) {
			before := *x
			*x += nudge
			evaluate(nudged)
			for i := range nudged {
				nudged[i] = (nudged[i] - values[i]) / nudge
			}
			*x = before
		}
		for group := range groups {
			beyond[group] = whole[group][last+1].entering
		}
		evaluate(values)
		for group, h := range groups {
			for series := 0; series < size; series += len(k.root) {
				ofResult := func(i int) (byCount, byReleased []float64) {
					at := group*size + series
					return results[i].slopes[at:][:len(k.root)], results[i].slopes[len(counts)+at:][:len(k.root)]
				}
				end := places - 1
				if series == censored { // only it has the patients who outlast the others
					end = places
				}
				slopesIn(&beyond[group])
				for i, slope := range nudged {
					byCount, byReleased := ofResult(i)
					k.setRun(byCount, byReleased, last+1, end, slope)
				}
				for place := first; place <= last; place++ {
					slopesIn(&h[series+place])
					for i, slope := range nudged {
						byCount, byReleased := ofResult(i)
						byCount[place] = slope
						for back, by := range inverse[:place+1] {
							byReleased[place-back] += float64(slope * by)
						}
					}
				}
			}
		}
		for i, value := range values {
			results[i].value = value
		}
		take(results)
		first = last + 1
	}
}

// setRun sets one series' slopes to those of a multiple of the sum of some counts. The running sums of the root's inverse are the root.
func (k *series) setRun(byCount, byReleased []float64, first, last int, slope float64) {
	clear(byCount)
	clear(byReleased)
	for place := range last + 1 {
		weight := k.root[last-place]
		if place < first {
			weight -= k.root[first-1-place]
		} else {
			byCount[place] = slope
		}
		byReleased[place] = float64(weight) * (slope / one)
	}
}
