package query

import (
	"math"
	"slices"

	"ration/internal/privacy"
	"ration/internal/query/expr"
	"ration/internal/scan"
)

// searchesPerQuantile are for the ranks on either side of it and its interval's ends.
const searchesPerQuantile = 4

// noisyTree is one group's tree. A search reads only the nodes along its path,
// so a node gets its noise when it is first read, which gives the same
// distribution as noising them all. The draws are made beforehand, enough for
// the worst case, so that their number does not depend on the paths.
type noisyTree struct {
	*quantileTree
	below  []uint64 // exact rows before each bin
	levels []noisyLevel
}

type noisyLevel struct {
	span   int // leaves under a node
	counts []privacy.Int128
	// firsts holds the first leaf of each family of siblings that has been read.
	// Family i has its noisy counts at counts[i*fanout:]; the rest are spare draws.
	firsts []int
}

// family returns the noisy counts of the siblings that start at a leaf.
func (t *noisyTree) family(level *noisyLevel, first int) []privacy.Int128 {
	size := min(t.fanout, (t.bins-first+level.span-1)/level.span)
	if i := slices.Index(level.firsts, first); i >= 0 {
		return level.counts[i*t.fanout:][:size]
	}
	counts := level.counts[len(level.firsts)*t.fanout:][:size]
	level.firsts = append(level.firsts, first)
	for i := range counts {
		from := first + i*level.span
		counts[i] = counts[i].Add(privacy.Int128{Low: t.below[min(from+level.span, t.bins)] - t.below[from]})
	}
	return counts
}

func total(counts []privacy.Int128) (sum float64) {
	for _, count := range counts {
		sum += count.Float64()
	}
	return sum
}

// Noisy ranks need not rise, so a rank can be crossed more than once.
type crossing uint8

const (
	firstCrossing crossing = iota
	middleCrossing
	lastCrossing
)

// search returns the value of the row with a rank, counted from 0. On the way
// down, siblings are shifted equally to add up to their parent.
func (t *noisyTree) search(rank, rows float64, which crossing) expr.Value {
	target, first, before := rank+0.5, 0, 0.0
	var edges [maxFanout + 2]float64
	for i := range t.levels {
		counts := t.family(&t.levels[i], first)
		shift := (rows - total(counts)) / float64(len(counts))
		edges[0] = before
		child, crossed := 0, false
		for j, count := range counts {
			edges[j+1] = edges[j] + count.Float64() + shift
			switch {
			case j == 0:
			case edges[j] > target:
				crossed = true
			case which == middleCrossing:
				child++
			case which == lastCrossing || !crossed:
				child = j
			}
		}
		first, before, rows = first+child*t.levels[i].span, edges[child], edges[child+1]-edges[child]
	}
	switch which {
	case firstCrossing:
		return t.valueAt(first, 0)
	case lastCrossing:
		return t.valueAt(first, 1)
	}
	return t.valueAt(first, (target-before)/max(rows, 1))
}

// quantile estimates one aggregate. nodeMargin is the margin of one node's noise.
func (t *noisyTree) quantile(a *aggregate, nodeMargin float64) estimate {
	if t.bins == 0 {
		return estimate{expr.Null, expr.Only(expr.Null)}
	}
	rows := total(t.family(&t.levels[0], 0))
	interval := expr.Between(t.valueAt(0, 0), t.valueAt(t.bins-1, 1))
	interval.HasNull = rows <= nodeMargin*math.Sqrt(float64(t.fanout))
	if rows < 1 {
		return estimate{expr.Null, interval}
	}
	rank := float64(a.fraction * (rows - 1))
	if a.discrete {
		rank = max(math.Ceil(a.fraction*rows)-1, 0)
	}
	if a.descending {
		rank = rows - 1 - rank
	}
	// The error of a rank less its target weighs each top node by the fraction
	// or its complement. At each lower level it is a bridge, pinned at both ends,
	// whose variance is at most a quarter of the family's.
	side := max(a.fraction, 1-a.fraction)
	bridges := float64(float64(len(t.levels)-1) / 4)
	reach := float64(nodeMargin * math.Sqrt(float64(t.fanout)*(float64(side*side)+bridges)))
	if low := math.Floor(rank - reach); low >= 0 {
		interval.Low = t.search(low, rows, firstCrossing)
	}
	if high := math.Ceil(rank + reach); high < rows {
		interval.High = t.search(high, rows, lastCrossing)
	}
	if t.slack > 0 {
		interval.Low, interval.High = expr.Real(interval.Low.Float()-t.slack), expr.Real(interval.High.Float()+t.slack)
	}
	if a.extreme { // a rank within the noise's reach of an end would often be found among the empty bins
		inwards := min(math.Ceil(2*reach), math.Floor((rows-1)/2))
		rank = clamp(rank, inwards, rows-1-inwards)
	}
	value := t.search(math.Floor(rank), rows, middleCrossing)
	if !a.discrete {
		low, high := value.Float(), t.search(math.Ceil(rank), rows, middleCrossing).Float()
		value = expr.Real(low + float64((rank-math.Floor(rank))*(high-low)))
	}
	return estimate{value, interval.Union(expr.Only(value))}
}

// release estimates the tree's aggregates for every group.
func (t *quantileTree) release(cells []scan.Cell, groups int, noises []privacy.Noise, stream *privacy.Stream, estimators []estimator) {
	noisy := noisyTree{quantileTree: t, below: make([]uint64, t.bins+1), levels: make([]noisyLevel, t.levels)}
	for i, span := t.levels-1, 1; i >= 0; i, span = i-1, span*t.fanout {
		families := min((t.bins+span*t.fanout-1)/(span*t.fanout), searchesPerQuantile*len(t.aggregates))
		noisy.levels[i] = noisyLevel{span: span, counts: make([]privacy.Int128, families*t.fanout)}
	}
	for _, a := range t.aggregates {
		estimators[a].given = make([]estimate, groups)
	}
	margins, stride := make([]float64, len(t.aggregates)), len(cells)/groups
	for i, a := range t.aggregates {
		margins[i] = estimators[a].margin(noises[t.firstLevel])
	}
	for group := range groups {
		for bin, cell := range cells[group*stride:][:t.bins] {
			noisy.below[bin+1] = noisy.below[bin] + cell.Low
		}
		for i := range noisy.levels {
			level := &noisy.levels[i]
			level.firsts = level.firsts[:0]
			clear(level.counts)
			noises[t.firstLevel+i].Add(level.counts, stream)
		}
		for i, a := range t.aggregates {
			estimators[a].given[group] = noisy.quantile(estimators[a].aggregate, margins[i])
		}
	}
}
