package query

import (
	"math"
	"slices"
	"time"

	"ration/internal/privacy"
)

const (
	// roundingVariance is what rounding a weighted mean to a whole number adds.
	roundingVariance = 1.0 / 12
	addendTime       = 3 * time.Nanosecond
)

// Purchase is one draw of a shared table's noisy cells, for one day.
type Purchase struct {
	// Shared is as the question's schema has it. Purchases of one shared table have the same pointer.
	Shared   *SharedTable
	Cost     privacy.Rho
	Variance float64 // of each count's noise
}

// PurchasePlace names a purchase that an answer reads.
type PurchasePlace struct {
	Day   int // counted from the question's first
	Index int // among that day's purchases
}

// Blend is a way to answer a question from purchases. Its weights follow from the sizes of their noises, and from no cell.
type Blend struct {
	// Places are in order of day.
	Places []PurchasePlace
	// Time estimates the work of Release.
	Time time.Duration

	question  *Question
	variances []float64       // by statistic; no group has more
	noises    []privacy.Noise // likewise
	// addUp writes each statistic of each group, given the totals of each of Places.
	addUp func(totals []Totals, results [][]float64)
}

// Blend takes the purchases of each of the question's days. It returns nil if some day has none that fits.
func (q *Question) Blend(held [][]Purchase) *Blend {
	b := &Blend{question: q, Time: q.plan.Work.ReleaseTime, variances: make([]float64, len(q.plan.statistics))}
	blend := b.blendCells
	if q.box != nil {
		blend = b.blendByLeastSquares
	}
	if !blend(held) || len(b.Places) == 0 {
		return nil
	}
	for _, variance := range b.variances {
		b.noises = append(b.noises, privacy.Noise{Mechanism: privacy.Gaussian, Sensitivity: 1, Scale: math.Sqrt(variance + roundingVariance)})
	}
	return b
}

func (b *Blend) addPlace(day, index, addends int) {
	b.Places, b.Time = append(b.Places, PurchasePlace{day, index}), b.Time+addendTime*time.Duration(addends)
}

// Suffices reports whether every statistic is at least as accurate as the job would have paid for.
func (b *Blend) Suffices() bool { return b.SufficesFor(b.question.plan) }

// SufficesFor is Suffices for the same query at another price.
func (b *Blend) SufficesFor(plan *Plan) bool {
	return slices.EqualFunc(b.noises, plan.Noises, func(got, paid privacy.Noise) bool {
		return got.Variance() <= paid.Variance() && got.HalfWidth95() <= paid.HalfWidth95()
	})
}

// Shortfall returns how many times the variance that the job asks for the blend has.
func (b *Blend) Shortfall() (times float64) {
	for i, paid := range b.question.plan.Noises {
		times = max(times, b.noises[i].Variance()/max(paid.Variance(), roundingVariance))
	}
	return times
}

// Errors returns the accuracy of each noisy column, as Plan.Errors does.
func (b *Blend) Errors() []ColumnError {
	plan := *b.question.plan
	plan.Noises = b.noises
	if !b.Suffices() {
		plan.quotientError = 0
	}
	return plan.Errors()
}

// Release returns the answer, as Plan.Release does, from the totals of each of Places.
// It reads nothing but what was released before, and draws no noise.
func (b *Blend) Release(totals []Totals, notes ...string) []byte {
	plan := *b.question.plan
	plan.Noises = b.noises
	r, sums := plan.newResult(), make([][]float64, len(plan.statistics))
	for i := range sums {
		sums[i], r.noisy[i] = make([]float64, r.groups), make([]privacy.Int128, r.groups)
	}
	b.addUp(totals, sums)
	for i := range sums {
		for group, sum := range sums[i] {
			r.noisy[i][group] = privacy.NearestInt128(sum)
		}
	}
	r.estimate()
	return r.answer(slices.Concat(plan.Notes, notes))
}
