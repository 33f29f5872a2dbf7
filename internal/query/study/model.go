package study

import (
	"math"
	"slices"

	"ration/internal/cohort"
)

// A model is fitted by Newton's method, from noisy totals. Its first pass surveys the terms and the outcome. Each later one releases the
// score, which is the sum of weight·residual·z over the patients, and the curvature, which is that of weight·curvature·z·zᵀ.
// There z is a patient's scaled terms. fit.go searches for the coefficients, and certificate.go judges them by the closing passes.
// The variance's pass has the squared residual in the curvature's place, cut to the same bound.
//
// The bound on a later pass follows from design.weight, since weight·|z|² is at most radius² and the weight is at most 1:
// a patient adds at most mostResidual·radius to the score, mostCurvature·radius to the curvature's moments, and mostCurvature·radius² to its entries.
type model struct {
	design
	*family
	passes []Pass
	// scoreWeights has the weight of the score in each later pass, against that of the curvature.
	scoreWeights []int64
	// products finds the total of a later pass that adds up an amount times two terms.
	products map[product]int
	factors  []product // that each of that pass's values is, after one for each term
	// hasBands says that the closing pass has those of bands.go.
	hasBands bool
}

// The amounts that a later pass adds up. No value can be negative, so a residual is in two parts.
const (
	gains = iota
	losses
	curvatures
	squaredResiduals
)

// A product is an amount times the values of two terms, of which the first is not the greater. One that would pass a column is in two limbs.
type product struct {
	amount, first, second int
	isHighLimb            bool
}

const limb = 1 << 24

// A squared residual is counted in squareUnit, which is small since an outcome may fill little of its range.
const squareUnit, mostSquare = 1 << 8, mostResidual * mostResidual / squareUnit

// A passShare divides a later pass's part of the cost.
type passShare struct{ score, curvature float64 }

// The survey's share, the search's and those of either closing add up to 1.
const surveyShare = 0.05

var (
	searchShares = []passShare{{0.015, 0.04}, {0.02, 0.015}, {0.03, 0.04}, {0.05, 0.01}, {0.09, 0.06}}
	// A regression closes with two passes, of which the second is for the variance. A propensity score needs none.
	regressionShares = slices.Concat(searchShares, []passShare{{0.24, 0.12}, {0.17, 0.05}})
	scoreShares      = slices.Concat(searchShares, []passShare{{0.41, 0.17}})
)

// These count from the survey, which is 0. Numbers may be scaled again before scaledPass.
const scaledPass, closingPass, variancePass = 4, 6, 7

// The weights in a later pass. Entries off the diagonal stand for two, and 2·5² is over 7².
const (
	onDiagonal, offDiagonal = 5, 7
	curvatureBound          = onDiagonal * mostCurvature * radius * radius
	// These are over the score's: the weight of the squared residuals, that of the patients' own curvatures, and that of their products with z.
	spreadWeight, totalWeight, momentWeight = radius / 4, radius, 2
	// squareWeight is the first of those for a squareUnit.
	squareWeight = spreadWeight * mostResidual / mostSquare
)

// A later pass's vector has the squared residuals, the total curvature, the score, the curvature's moments, and its entries by rows up to the diagonal.
// The last two leave out the constant.
const firstScore = 2

func (m *model) firstMoment() int { return firstScore + len(m.terms) }
func (m *model) firstEntry() int  { return m.firstMoment() + len(m.terms) - 1 }

// newModel returns one that takes a part of the cost.
func newModel(d design, f *family, part float64, shares []passShare) *model {
	m := &model{design: d, family: f, products: map[product]int{}}
	later := m.layOut()
	m.passes = []Pass{m.surveyPass(part * surveyShare)}
	if d.is060 {
		m.passes[0].Share = part * surveyShare060
	}
	for _, share := range shares {
		weight := int64(math.Sqrt(share.score/share.curvature) * curvatureBound / (mostResidual * radius))
		scoreBound := float64(weight) * mostResidual
		later.Bound = math.Sqrt(square(curvatureBound) + square(scoreBound*radius) + square(scoreBound*spreadWeight) +
			square(float64(weight)*mostCurvature*totalWeight) + square(float64(weight)*(mostCurvature*momentWeight*radius)))
		later.Share = part * (share.score + share.curvature)
		m.passes, m.scoreWeights = append(m.passes, later), append(m.scoreWeights, weight)
	}
	return m
}

// layOut returns a later pass's totals. Numbers are multiplied in, and tests choose the patients of a partial sum.
func (m *model) layOut() Pass {
	pass := Pass{Cells: 1, Released: m.firstEntry() + len(m.terms)*(len(m.terms)-1)/2}
	var all []product
	for k, t := range m.terms {
		pass.Sizes, all = append(pass.Sizes, uint32(t.steps+1)), append(all, product{amount: gains, second: k}, product{amount: losses, second: k})
		for j := range k + 1 {
			all = append(all, product{amount: curvatures, first: j, second: k})
		}
	}
	all = append(all, product{amount: squaredResiduals})
	for _, p := range all {
		most := m.terms[p.first].steps * m.terms[p.second].steps * mostResidual
		switch p.amount {
		case curvatures:
			most /= mostResidual / mostCurvature
		case squaredResiduals:
			most = mostSquare
		}
		if _, tests := m.split(p); tests != nil {
			continue
		} else if high := (product{p.amount, p.first, p.second, true}); most > math.MaxInt32 {
			m.products[high], m.factors, pass.Sizes, most = len(pass.Sizes), append(m.factors, high), append(pass.Sizes, uint32(most/limb+1)), limb-1
		}
		m.products[p], m.factors, pass.Sizes = len(pass.Sizes), append(m.factors, p), append(pass.Sizes, uint32(most+1))
	}
	for _, p := range all {
		if numbers, tests := m.split(p); tests != nil {
			m.products[p], pass.Partial = len(pass.Sizes)+len(pass.Partial), append(pass.Partial, PartialSum{m.products[numbers], tests})
		}
	}
	return pass
}

// split takes a product's tests out of it. The constant is none.
func (m *model) split(p product) (numbers product, tests []int) {
	kept := []int{p.first, p.second}
	for i, j := range kept {
		if j > 0 && m.terms[j].isTest() {
			kept[i], tests = 0, append(tests, j)
		}
	}
	return product{amount: p.amount, first: slices.Min(kept), second: slices.Max(kept)}, slices.Compact(tests)
}

// A survey has each of its values' place in its range, from −½ to ½, and the count. So its squared bound is 1, and ¼ for each value.
// They are the outcome, the exposure, and each term but the constant, a number also squared. A line's outcome is squared last.
func (m *model) surveyed() (values []*cohort.Expr, most []int64) {
	values, most = []*cohort.Expr{clamp(m.outcome, 0, m.most), m.exposure}, []int64{m.most, m.mostExposure}
	for _, t := range m.terms[1:] {
		if values, most = append(values, t.value), append(most, t.steps); !t.isTest() {
			fromMiddle := plus(times(t.value, number(2)), number(-t.steps))
			values, most = append(values, times(fromMiddle, fromMiddle)), append(most, t.steps*t.steps)
		}
	}
	if m.surveysSpread() {
		fromMiddle := plus(times(values[0], number(2)), number(-m.most))
		values, most = append(values, times(fromMiddle, fromMiddle)), append(most, m.most*m.most)
	}
	return values, most
}

func (m *model) surveysSpread() bool { return m.ratio == "" && !m.is060 }

func (m *model) surveyPass(share float64) Pass {
	_, most := m.surveyed()
	pass := Pass{Cells: 1, Released: 1 + len(most), Bound: one * math.Sqrt(float64(4+len(most))) / 2, Share: share}
	for _, size := range most {
		pass.Sizes = append(pass.Sizes, uint32(size+1))
	}
	return pass
}

func (m *model) cell() *cohort.Expr {
	return choose(apply(cohort.And, m.isComplete, m.isKnown), number(0), null)
}

func (m *model) surveyRow() Row {
	values, most := m.surveyed()
	return Row{Cell: m.cell(), Values: values, Weigh: func(add func(released, total int, weight int64)) {
		add(0, 0, one)
		for i, size := range most {
			half := one / 2 / size
			add(1+i, 1+i, 2*half)
			add(1+i, 0, -half*size)
		}
	}}
}

// predicted returns the steps that compute a patient's terms, their weight and their predictor under a fit.
func (m *model) predicted(f *fit) (s *steps, values []*cohort.Expr, weight, predictor *cohort.Expr) {
	s = &steps{width: m.inputs}
	for _, t := range m.terms {
		values = append(values, t.value)
	}
	values = s.let(values...)
	both := s.let(m.weight(f.scaling, values), m.predictor(f.raw(f.coefficients), values))
	return s, values, both[0], both[1]
}

// Row is that of Method, for one of the model's own passes.
func (m *model) Row(earlier []Noisy) Row {
	if len(earlier) == 0 {
		return m.surveyRow()
	}
	f := m.fitTo(earlier)
	s, values, weight, predictor := m.predicted(f)
	residual, curvature := m.fit(predictor, f.room, f.magnified, s)
	if m.mostExposure > 1 && !m.is060 {
		curvature = times(curvature, number(f.forExposure))
	}
	weighted := s.let(m.weighted(weight, residual, -mostResidual, mostResidual), m.weighted(weight, curvature, 0, mostCurvature))
	if len(earlier) == variancePass {
		squared := times(times(weighted[0], weighted[0]), number(m.magnifiedSquares(f, earlier[closingPass])))
		weighted[1] = apply(cohort.Least, nearest(squared, mostResidual*mostResidual/mostCurvature), times(weight, number(mostCurvature/wholeWeight)))
	}
	amounts := s.let(clamp(weighted[0], 0, mostResidual), clamp(times(weighted[0], number(-1)), 0, mostResidual), weighted[1], nearest(times(weighted[0], weighted[0]), squareUnit))

	row := Row{Steps: s.list, Cell: m.cell(), Values: slices.Clone(values)}
	for _, p := range m.factors {
		value := amounts[p.amount]
		for _, j := range []int{p.first, p.second} {
			if j > 0 {
				value = times(value, values[j])
			}
		}
		if _, hasLimbs := m.products[product{p.amount, p.first, p.second, true}]; p.isHighLimb {
			value = over(value, limb)
		} else if hasLimbs {
			value = apply(cohort.Remainder, value, number(limb))
		}
		row.Values = append(row.Values, value)
	}
	row.Weigh = func(add func(released, total int, weight int64)) {
		m.weigh(f.scaling, m.scoreWeights[len(earlier)-1], add)
	}
	if m.hasBands && len(earlier) == closingPass {
		return m.inBands(row)
	}
	return row
}

// weighted cuts an amount to a range, and multiplies it by a weight. The range's ends are multiples of wholeWeight, so rounding can't pass them.
func (m *model) weighted(weight, amount *cohort.Expr, least, most int64) *cohort.Expr {
	product := times(weight, clamp(amount, least, most))
	if m.is060 {
		return over(product, wholeWeight)
	}
	return apply(cohort.FloorDivide, plus(product, number(wholeWeight/2)), number(wholeWeight))
}

// weigh turns the totals of the terms' values into those of the scaled terms.
func (m *model) weigh(s scaling, scoreWeight int64, add func(released, total int, weight int64)) {
	released := 0
	addProduct := func(amount, j, k int, weight int64) {
		p := product{amount: amount, first: min(j, k), second: max(j, k)}
		add(released, 1+m.products[p], weight)
		if high, hasLimbs := m.products[product{p.amount, p.first, p.second, true}]; hasLimbs {
			add(released, 1+high, weight*limb)
		}
	}
	addProduct(squaredResiduals, 0, 0, scoreWeight*squareWeight)
	released++
	addProduct(curvatures, 0, 0, scoreWeight*totalWeight)
	for j := range m.terms {
		released++
		for amount, sign := range []int64{gains: scoreWeight, losses: -scoreWeight} {
			addProduct(amount, 0, j, sign*s.slopes[j])
			addProduct(amount, 0, 0, -sign*s.shifts[j])
		}
	}
	for j := 1; j < len(m.terms); j++ {
		released++
		addProduct(curvatures, 0, j, scoreWeight*momentWeight*s.slopes[j])
		addProduct(curvatures, 0, 0, -scoreWeight*momentWeight*s.shifts[j])
	}
	for k := 1; k < len(m.terms); k++ {
		for j := 1; j <= k; j++ {
			released++
			weight := int64(offDiagonal)
			if j == k {
				weight = onDiagonal
			}
			addProduct(curvatures, j, k, weight*s.slopes[j]*s.slopes[k])
			addProduct(curvatures, j, 0, -weight*s.slopes[j]*s.shifts[k])
			addProduct(curvatures, k, 0, -weight*s.shifts[j]*s.slopes[k])
			addProduct(curvatures, 0, 0, weight*s.shifts[j]*s.shifts[k])
		}
	}
}
