package query

import (
	"math"
	"slices"
	"time"

	"ration/internal/day"
	"ration/internal/privacy"
)

const (
	// LeastWeight leaves out a source that would add next to nothing to a day's precision.
	LeastWeight = 0.01
	// roundingVariance is what rounding a weighted mean to a whole number adds.
	roundingVariance = 1.0 / 12
	addendTime       = 3 * time.Nanosecond
)

// Source is one purchase of a table that bears on a question, for one of its days.
type Source struct {
	Fit      *Fit
	Day      int     // counted from the question's first
	Variance float64 // of each count's noise
	// Index is the caller's own name for it.
	Index int
}

// Blend answers a question from purchases of tables. Their noises are independent, so it
// weighs each day's by the inverses of their variances, which are public.
type Blend struct {
	// Sources are those that the answer needs, in order of day.
	Sources []Source
	// Time estimates the work of Release.
	Time time.Duration

	question *Question
	parts    []blendPart
	weights  []float64       // by part and statistic
	noises   []privacy.Noise // no group of a statistic has more
}

// blendPart is one sum of the cells of one of Sources.
type blendPart struct {
	*cellSum
	source int
}

// Precision is the inverse of the variance that tables give each of a Fit's three sums.
type Precision struct{ Own, Rest, Total float64 }

// Combined returns the precision of the best mean of the own sum, and the total less the rest.
func (p Precision) Combined() float64 { return p.Own + p.difference() }

func (p Precision) difference() float64 {
	if p.Rest <= 0 || p.Total <= 0 {
		return 0
	}
	return 1 / (1/p.Rest + 1/p.Total)
}

// Blend takes sources in order of day. It returns nil if a day has none that answers alone.
func (q *Question) Blend(sources []Source) *Blend {
	statistics := len(q.plan.statistics)
	b := &Blend{question: q, Time: q.plan.Work.ReleaseTime}
	variances, precisions := map[int][]float64{}, make([]Precision, statistics) // the first by offset
	for d, offset := range q.offsets {
		count := 0
		for count < len(sources) && sources[count].Day == d {
			count++
		}
		if !slices.ContainsFunc(sources[:count], func(s Source) bool { return s.Fit.Alone() }) {
			return nil
		}
		b.addDay(sources[:count], precisions)
		sources = sources[count:]
		if variances[offset] == nil {
			variances[offset] = make([]float64, statistics)
		}
		for i, precision := range precisions {
			variances[offset][i] += 1 / precision.Combined()
		}
	}
	delete(variances, -1)
	for i := range statistics {
		largest := 0.0
		for _, ofGroup := range variances {
			largest = max(largest, ofGroup[i])
		}
		b.noises = append(b.noises, privacy.Noise{Mechanism: privacy.Gaussian, Sensitivity: 1, Scale: math.Sqrt(largest + roundingVariance)})
	}
	return b
}

// precision is 0 for a sum that is nil.
func (c *cellSum) precision(statistic int, variance float64) float64 {
	if c == nil {
		return 0
	}
	return 1 / (variance * c.spread[statistic])
}

func (f *Fit) precision(statistic int, variance float64) Precision {
	return Precision{f.own.precision(statistic, variance), f.rest.precision(statistic, variance), f.total.precision(statistic, variance)}
}

// Plus returns the precision with some times another's added.
func (p Precision) Plus(times float64, other Precision) Precision {
	return Precision{p.Own + float64(times*other.Own), p.Rest + float64(times*other.Rest), p.Total + float64(times*other.Total)}
}

// addDay adds one day's sources with their weights, and sums their precisions.
func (b *Blend) addDay(sources []Source, precisions []Precision) {
	before := len(b.Sources)
	b.keepWeighty(sources, precisions)
	clear(precisions)
	for _, s := range b.Sources[before:] {
		for i := range precisions {
			precisions[i] = precisions[i].Plus(1, s.Fit.precision(i, s.Variance))
		}
	}
	add := func(source int, sum *cellSum, part func(Precision) float64) {
		b.parts, b.Time = append(b.parts, blendPart{sum, source}), b.Time+addendTime*time.Duration(len(sum.addends))
		for i, all := range precisions {
			b.weights = append(b.weights, sum.precision(i, b.Sources[source].Variance)*part(all)/all.Combined())
		}
	}
	for source := before; source < len(b.Sources); source++ {
		fit := b.Sources[source].Fit
		if fit.own != nil {
			add(source, fit.own, func(Precision) float64 { return 1 })
		}
		if fit.rest != nil && precisions[0].difference() > 0 {
			add(source, fit.rest, func(all Precision) float64 { return -all.difference() / all.Rest })
		}
		if fit.total != nil && precisions[0].difference() > 0 {
			add(source, fit.total, func(all Precision) float64 { return all.difference() / all.Total })
		}
	}
}

// keepWeighty adds those of one day's sources that matter to some statistic.
func (b *Blend) keepWeighty(sources []Source, best []Precision) {
	clear(best)
	for _, s := range sources {
		for i, most := range best {
			p := s.Fit.precision(i, s.Variance)
			best[i] = Precision{max(most.Own, p.Own), max(most.Rest, p.Rest), max(most.Total, p.Total)}
		}
	}
	for _, s := range sources {
		for i, most := range best {
			p := s.Fit.precision(i, s.Variance)
			if p.Own >= LeastWeight*most.Own || most.Rest > 0 && p.Total > LeastWeight*max(most.Total, most.Rest) {
				b.Sources = append(b.Sources, s)
				break
			}
		}
	}
}

// Suffices reports whether every statistic is at least as accurate as the job would have paid for.
func (b *Blend) Suffices() bool {
	return slices.EqualFunc(b.noises, b.question.plan.Noises, func(got, paid privacy.Noise) bool {
		return got.Variance() <= paid.Variance() && got.HalfWidth95() <= paid.HalfWidth95()
	})
}

// FreeCost returns a rho at which the blend would suffice for the plan, which divides it equally among its statistics.
func (b *Blend) FreeCost() privacy.Rho {
	const margin = 0.999 // for the roundings of a price
	plan, each := b.question.plan, math.Inf(1)
	for i, s := range plan.statistics {
		bound := s.sensitivity.Bound(privacy.Gaussian)
		each = min(each, float64(max(1, s.sensitivity.Days))*bound*bound/(2*b.noises[i].Variance()))
	}
	return privacy.WithTime(plan.LeastTimeCost, privacy.Rho(margin*min(each*float64(len(plan.statistics)), privacy.MaxRho.Float64())*float64(privacy.One)))
}

// FreeError returns an error at which the blend would suffice for a plan of counts and sums.
func (b *Blend) FreeError() (widest float64) {
	for i, s := range b.question.plan.statistics {
		widest = max(widest, b.noises[i].HalfWidth95()/math.Pow10(s.sensitivity.Places))
	}
	return widest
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

// Release returns the answer, as Plan.Release does, from the totals of each of Sources, which may come in parts that add up.
// It reads nothing but what was released before, and draws no noise.
func (b *Blend) Release(totals [][]Totals, notes ...string) []byte {
	plan := *b.question.plan
	plan.Noises = b.noises
	statistics, groups := len(plan.statistics), plan.Scan.Groups()
	sums := make([]float64, statistics*groups)
	for i, part := range b.parts {
		offset, weights := b.question.offsets[b.Sources[part.source].Day], b.weights[i*statistics:]
		if offset < 0 {
			continue
		}
		for _, cells := range totals[part.source] {
			for _, a := range part.addends {
				sums[int(a.statistic)*groups+offset+int(a.group)] += float64(weights[a.statistic] * a.weight * cells[a.measure][a.cell])
			}
		}
	}
	r := plan.newResult()
	for i := range r.noisy {
		for _, sum := range sums[i*groups:][:groups] {
			r.noisy[i] = append(r.noisy[i], privacy.NearestInt128(sum))
		}
	}
	r.estimate()
	return r.encode(r.selectGroups(), slices.Concat(plan.Notes, notes))
}

// Width returns the most days that any group adds up, if each counts for its weight.
func (q *Question) Width(weight func(day.Day) float64) float64 {
	widths, widest := map[int]float64{}, 1.0
	for d, offset := range q.offsets {
		if offset >= 0 {
			widths[offset] += weight(q.plan.Days.First + day.Day(d))
			widest = max(widest, widths[offset])
		}
	}
	return widest
}

// Progress returns the precision that one day of a table gives, if its counts have some variance,
// over that which the job asks for. A job is answered once Combined reaches its Width.
func (q *Question) Progress(fit *Fit, variance float64) (least Precision) {
	for i, paid := range q.plan.Noises {
		p := Precision{}.Plus(max(0, paid.Variance()-roundingVariance), fit.precision(i, variance))
		if i == 0 || p.Own < least.Own {
			least = p
		}
	}
	return least
}
