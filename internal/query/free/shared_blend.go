package free

import (
	"cmp"
	"math"
	"slices"
	"time"

	"ration/internal/privacy"
	"ration/internal/query"
	"ration/internal/query/answer"
	"ration/internal/query/expr"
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

// UsedPurchase names a purchase that an answer reads.
type UsedPurchase struct {
	Day   int // counted from the question's first
	Index int // among that day's purchases
}

// Blend is a way to answer a question from purchases. Its weights follow from the sizes of their noises, and from no cell.
type Blend struct {
	// Used is in order of day.
	Used []UsedPurchase
	// Time estimates the work of Release.
	Time time.Duration

	question  *Question
	variances []float64       // by statistic; no group has more
	steps     []steps         // likewise
	noises    []privacy.Noise // likewise
	// addUp writes each statistic of each group, given the totals of each of Used.
	addUp func(totals []Totals, results [][]float64)
}

// Blend takes the purchases of each of the question's days. It returns nil if some day has none that fits, or if they are too large to read.
func (q *Question) Blend(held [][]Purchase) *Blend {
	b := q.blendAll(held)
	if b != nil && b.cellsOf(held) > MostBlendCells {
		return q.blendWithinBound(held, b)
	}
	return b
}

func (q *Question) blendAll(held [][]Purchase) *Blend {
	b := &Blend{question: q, Time: q.plan.Work.ReleaseTime, variances: make([]float64, len(q.plan.result.Statistics)), steps: make([]steps, len(q.plan.result.Statistics))}
	blend := b.blendCells
	if q.box != nil {
		blend = b.blendByLeastSquares
	}
	if !blend(held) || len(b.Used) == 0 {
		return nil
	}
	rules := *q.plan.result.Rules // a copy, since the plan's paid answers are as they were
	for i, variance := range b.variances {
		if b.steps[i].largest > 1 && rules.Mends(expr.Sampler050) {
			variance = b.steps[i].widen(variance, q.plan.result.ShowsOnlyPlainTotals())
		}
		b.noises = append(b.noises, privacy.Noise{Mechanism: privacy.Gaussian, Sensitivity: 1, Scale: math.Sqrt(variance + roundingVariance)})
	}
	return b
}

// steps bounds what one unit of a cell's noise adds to a statistic.
type steps struct{ least, largest float64 }

func (s *steps) include(step float64) {
	if step > 0 {
		s.least, s.largest = min(cmp.Or(s.least, step), step), max(s.largest, step)
	}
}

// widen returns a variance whose margin, which allows for steps of 1, covers a noise that moves in these steps.
// That reaches half a step further than a smooth noise. If it is shown as it is and all steps are equal, it ends on one.
func (s steps) widen(variance float64, isShown bool) float64 {
	halfWidth := float64(answer.Normal95*math.Sqrt(variance)) + float64(s.largest/2)
	if isShown && s.least == s.largest {
		halfWidth = float64(math.Floor(halfWidth/s.largest) * s.largest)
	}
	return max(variance, float64(halfWidth*halfWidth)/(answer.Normal95*answer.Normal95))
}

func (b *Blend) use(day, index, addends int) {
	b.Used, b.Time = append(b.Used, UsedPurchase{day, index}), b.Time+addendTime*time.Duration(addends)
}

// Suffices reports whether every statistic is at least as accurate as the job would have paid for.
func (b *Blend) Suffices() bool { return b.SufficesFor(b.question.plan.Plan) }

// SufficesFor is Suffices for the same query at another price.
func (b *Blend) SufficesFor(plan *query.Plan) bool {
	return slices.EqualFunc(b.noises, plan.Noises, func(got, paid privacy.Noise) bool {
		return got.Variance() <= paid.Variance() && got.HalfWidth95() <= paid.HalfWidth95()
	})
}

// Shortfall returns how many times the variance that the job asks for the blend has.
func (b *Blend) Shortfall() (times float64) {
	for i, got := range b.noises {
		times = max(times, got.Variance()/b.question.askedVariance(i))
	}
	return times
}

func (q *Question) askedVariance(statistic int) float64 {
	return max(q.plan.Noises[statistic].Variance(), roundingVariance)
}

// Errors returns the accuracy of each noisy column, as Plan.Errors does.
func (b *Blend) Errors() []answer.ColumnError {
	result := *b.question.plan.result
	if !b.Suffices() {
		result.QuotientError = 0
	}
	return result.Errors(b.noises)
}

// Release returns the answer, as Plan.Release does, from the totals of each of Used.
// It reads nothing but what was released before, and draws no noise.
func (b *Blend) Release(totals []Totals, notes ...string) []byte {
	plan := b.question.plan
	sums, noisy := make([][]float64, len(b.noises)), make([][]privacy.Int128, len(b.noises))
	for i := range sums {
		sums[i], noisy[i] = make([]float64, plan.Scan.Groups()), make([]privacy.Int128, plan.Scan.Groups())
	}
	b.addUp(totals, sums)
	for i := range sums {
		for group, sum := range sums[i] {
			noisy[i][group] = privacy.NearestInt128(sum)
		}
	}
	return plan.result.FromTotals(b.noises, noisy, slices.Concat(plan.Notes, notes))
}
