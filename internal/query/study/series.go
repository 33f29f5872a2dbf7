package study

import (
	"math"
	"slices"

	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

// series are the counts that survival curves are drawn from.
//
// A patient is in one cell of a histogram: by group, by how their follow-up ended, and by the place in time at which it did. A curve needs running
// sums of those counts, whose noise would grow with the places. So each series of counts is released through the square root of the matrix
// of running sums, and the noise of a running sum then grows only as their logarithm. A patient's vector is a column of that root.
type series struct {
	followUp
	competing *Input // may be nil
	by        groups
	every     int64 // days in a step, but for the last
	steps     int
	root      []int64 // the root's first column, with a last place for the patients who outlast the others
	pass      Pass
}

// How follow-up ends. Each ending is a series of a group's histogram.
const (
	censored = iota
	hadEvent
	hadCompeting
)

// mostCurvePoints bounds the steps of all groups. The work on a result grows as their square.
const mostCurvePoints = 2400

func (c *call) series() *series {
	k := &series{followUp: c.followUp(), competing: c.optional("competing").mustBeTest(), by: c.groups("by")}
	const usualSteps = 24
	for _, k.every = range []int64{1, 7, 30, 90, 365, 1826, 3653} {
		if k.until <= usualSteps*k.every {
			break
		}
	}
	k.every = c.whole("every", k.every)
	if k.steps = int((k.until + k.every - 1) / k.every); k.steps*max(2, k.by.count()) > mostCurvePoints {
		syntax.Refuse(syntax.TooLarge, c.Offset, "these curves may have %d steps each, and would have %d: raise every, or lower until", mostCurvePoints/max(2, k.by.count()), k.steps)
	}
	return k
}

// layOut sets the root and the pass, for some places up to until.
func (k *series) layOut(places int) {
	var squaredBound float64
	for i, entry := 0, float64(one); i <= places; i++ {
		k.root, squaredBound = append(k.root, int64(entry)), squaredBound+square(entry)
		entry = entry * float64(2*i+1) / float64(2*i+2)
	}
	cells := k.by.count() * k.endings() * len(k.root)
	k.pass = Pass{Cells: cells, Released: cells, Bound: math.Sqrt(squaredBound), Share: 1}
}

func (k *series) endings() int {
	if k.competing == nil {
		return hadCompeting
	}
	return hadCompeting + 1
}

func (k *series) weigh(add func(released, total int, weight int64)) {
	for cell := range k.pass.Cells {
		for later, weight := range k.root[:len(k.root)-cell%len(k.root)] {
			add(cell+later, k.pass.Total(cell, Patients), weight)
		}
	}
}

func (k *series) Passes() []Pass { return []Pass{k.pass} }
func (k *series) MostRows() int  { return k.by.count() * k.steps }

func (k *series) Accuracy() Accuracy {
	return Accuracy{"risk", k.pass.Bound / one / one, math.Sqrt(usualRisk * (1 - usualRisk)), "it is a tenth at the last step, and few are censored before that"}
}

func (k *series) Columns() []Column {
	columns := append(k.by.columns(), Column{Name: "day", Type: expr.Integer}, estimated("at_risk"), estimated("survival"), estimated("risk"))
	if k.by != nil {
		columns = append(columns, Column{Name: "log_rank_p", Type: expr.Float})
	}
	return columns
}

// A histogram is one group's counts, series after series.
type histogram []float64

// riskSet is one place of a histogram.
type riskSet struct {
	entering float64 // patients who were followed into it
	// atRisk counts those who were censored in it for the part of its days that they were followed, if those ends are spread evenly.
	atRisk, events, ended float64
	// exposed is atRisk for the event alone, to which a competing event is one more way to leave.
	exposed float64
}

func (k *series) dayOf(step int) int64 { return min(k.until, int64(step+1)*k.every) }

// The quantities of a group's curve, each of which has a value for every step.
const (
	followed = iota
	failed   // 1 − survival
	risk
	quantities
)

func (k *series) inverseRoot() []float64 {
	inverse := []float64{1}
	for i := 1; i < len(k.root); i++ {
		inverse = append(inverse, inverse[i-1]*float64(2*i-3)/float64(2*i))
	}
	return inverse
}

// histograms undoes the root. It also returns the nearest counts that are not negative.
func (k *series) histograms(vector []float64) (counts, smooth []histogram) {
	inverse := k.inverseRoot()
	var all, allSmooth histogram
	for series := range slices.Chunk(vector, len(k.root)) {
		sums, sum := make([]float64, len(series)), 0.0
		for step := range series {
			count := 0.0
			for back, by := range inverse[:step+1] {
				count += float64(by * series[step-back])
			}
			sum += count
			all, sums[step] = append(all, count), sum
		}
		before := 0.0
		for _, sum := range rising(sums, nil) {
			allSmooth, before = append(allSmooth, max(0, sum)-before), max(0, sum)
		}
	}
	size := k.endings() * len(k.root)
	return slices.Collect(slices.Chunk(all, size)), slices.Collect(slices.Chunk(allSmooth, size))
}

// fewestAtRisk is below any true number that is not 0.
const fewestAtRisk = 0.25
