package answer

import (
	"math"
	"slices"

	"ration/internal/privacy"
	"ration/internal/query/expr"
	"ration/internal/scan"
)

// QuantileTree answers quantiles from a histogram. Ranks read off a noisy histogram of
// B bins err by √B draws, so the bins are the leaves of a tree whose
// every level is a noisy histogram of its own, and a rank takes a few draws
// from each level.
type QuantileTree struct {
	Measure, Bins  int
	Fanout, Levels int
	FirstLevel     int   // index of a statistic; the others follow
	Aggregates     []int // that read it

	// A bin holds one of Values. If those are nil, it holds the codes that Bands give it, and a code stands for Origin + code·Step.
	Values       []expr.Value
	Bands        []scan.Band
	Origin, Step expr.Value // Step is positive
	// Slack is how far a value can be from the one that its code stands for.
	Slack float64
}

// valueAt returns the value that lies a fraction of the way through a bin.
func (t *QuantileTree) valueAt(bin int, fraction float64) expr.Value {
	if t.Values != nil {
		return t.Values[bin]
	}
	i, _ := slices.BinarySearchFunc(t.Bands, bin+1, func(b scan.Band, group int) int { return int(b.Group) - group })
	band := t.Bands[i-1]
	first := int64(band.First) + int64(bin-int(band.Group))*int64(band.Width)
	width := min(int64(band.Width), int64(band.Last)-first+1)
	code := first + int64(clamp(fraction*float64(width), 0, float64(width-1)))
	return expr.Add(t.Origin, expr.Multiply(t.Step, expr.Whole(code)))
}

// MaxFanout bounds the children of a node.
const MaxFanout = 12

// searchesPerQuantile are for the ranks on either side of it and its interval's ends.
const searchesPerQuantile = 4

// noisyTree is one group's tree. A search reads only the nodes along its path,
// so a node gets its noise when it is first read, which gives the same
// distribution as noising them all. The draws are made beforehand, enough for
// the worst case, so that their number does not depend on the paths.
type noisyTree struct {
	*QuantileTree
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
	size := min(t.Fanout, (t.Bins-first+level.span-1)/level.span)
	if i := slices.Index(level.firsts, first); i >= 0 {
		return level.counts[i*t.Fanout:][:size]
	}
	counts := level.counts[len(level.firsts)*t.Fanout:][:size]
	level.firsts = append(level.firsts, first)
	for i := range counts {
		from := first + i*level.span
		counts[i] = counts[i].Add(privacy.Int128{Low: t.below[min(from+level.span, t.Bins)] - t.below[from]})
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
	var edges [MaxFanout + 2]float64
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
func (t *noisyTree) quantile(a *Aggregate, nodeMargin float64) estimate {
	if t.Bins == 0 {
		return estimate{expr.Null, expr.Only(expr.Null)}
	}
	rows := total(t.family(&t.levels[0], 0))
	interval := expr.Between(t.valueAt(0, 0), t.valueAt(t.Bins-1, 1))
	interval.HasNull = rows <= nodeMargin*math.Sqrt(float64(t.Fanout))
	if rows < 1 {
		return estimate{expr.Null, interval}
	}
	rank := float64(a.Fraction * (rows - 1))
	if a.Discrete {
		rank = max(math.Ceil(a.Fraction*rows)-1, 0)
	}
	if a.Descending {
		rank = rows - 1 - rank
	}
	// The error of a rank less its target weighs each top node by the fraction
	// or its complement. At each lower level it is a bridge, pinned at both ends,
	// whose variance is at most a quarter of the family's.
	side := max(a.Fraction, 1-a.Fraction)
	bridges := float64(float64(len(t.levels)-1) / 4)
	margin := float64(nodeMargin * math.Sqrt(float64(t.Fanout)*(float64(side*side)+bridges)))
	if low := math.Floor(rank - margin); low >= 0 {
		interval.Low = t.search(low, rows, firstCrossing)
	}
	if high := math.Ceil(rank + margin); high < rows {
		interval.High = t.search(high, rows, lastCrossing)
	}
	if t.Slack > 0 {
		interval.Low, interval.High = expr.Real(interval.Low.Float()-t.Slack), expr.Real(interval.High.Float()+t.Slack)
	}
	if a.Extreme { // a rank within the noise's margin of an end would often be found among the empty bins
		inwards := min(math.Ceil(2*margin), math.Floor((rows-1)/2))
		rank = clamp(rank, inwards, rows-1-inwards)
	}
	value := t.search(math.Floor(rank), rows, middleCrossing)
	if !a.Discrete {
		low, high := value.Float(), t.search(math.Ceil(rank), rows, middleCrossing).Float()
		value = expr.Real(low + float64((rank-math.Floor(rank))*(high-low)))
	}
	return estimate{value, interval.Union(expr.Only(value))}
}

// release estimates the tree's aggregates for every group.
func (t *QuantileTree) release(cells []scan.Cell, groups int, noises []privacy.Noise, stream *privacy.Stream, estimators []estimator) {
	noisy := noisyTree{QuantileTree: t, below: make([]uint64, t.Bins+1), levels: make([]noisyLevel, t.Levels)}
	for i, span := t.Levels-1, 1; i >= 0; i, span = i-1, span*t.Fanout {
		families := min((t.Bins+span*t.Fanout-1)/(span*t.Fanout), searchesPerQuantile*len(t.Aggregates))
		noisy.levels[i] = noisyLevel{span: span, counts: make([]privacy.Int128, families*t.Fanout)}
	}
	ranked := make([]float64, groups)
	for _, a := range t.Aggregates {
		estimators[a].given, estimators[a].tree, estimators[a].ranked = make([]estimate, groups), t, ranked
	}
	margins, stride := make([]float64, len(t.Aggregates)), len(cells)/groups
	for i, a := range t.Aggregates {
		margins[i] = estimators[a].Margin(noises[t.FirstLevel])
	}
	for group := range groups {
		for bin, cell := range cells[group*stride:][:t.Bins] {
			noisy.below[bin+1] = noisy.below[bin] + cell.Low
		}
		for i := range noisy.levels {
			level := &noisy.levels[i]
			level.firsts = level.firsts[:0]
			clear(level.counts)
			noises[t.FirstLevel+i].Add(level.counts, stream)
		}
		for i, a := range t.Aggregates {
			estimators[a].given[group] = noisy.quantile(estimators[a].Aggregate, margins[i])
		}
		if t.Bins > 0 {
			ranked[group] = total(noisy.family(&noisy.levels[0], 0))
		}
	}
}
