package study

import (
	"fmt"
	"math"

	"ration/internal/portable"
	"ration/internal/query/expr"
)

// Deviations is how many a 95% interval reaches on each side.
const Deviations = 1.959963984540054

func square(x float64) float64 { return float64(x * x) }

// unknown is the cell of an estimate that can't be made.
var unknown = Cell{Value: expr.Null, Low: math.Inf(-1), High: math.Inf(1)}

func text(s string) Cell { return Cell{Value: expr.String(s)} }

// between returns a cell whose interval holds its value.
func between(value, low, high float64) Cell {
	if math.IsNaN(value+low-high) || math.IsInf(value, 0) {
		return unknown
	}
	return Cell{expr.Real(value), min(low, value), max(high, value)}
}

// An estimate has the variances of its two errors.
type estimate struct{ value, sampling, noise float64 }

// normal is the cell of an estimate whose variance does not follow its value.
func (e estimate) normal() Cell {
	reach := float64(Deviations * math.Sqrt(e.sampling+e.noise))
	return between(e.value, e.value-reach, e.value+reach)
}

// within is normal for a quantity that has a range. If noise has put the estimate outside, the interval is about the range's end,
// since the part of its own that is inside would be short or empty.
func (e estimate) within(low, high float64) Cell {
	e.value = min(max(e.value, low), high)
	return e.normal().cut(low, high)
}

func (e estimate) notNegative() Cell { return e.within(0, math.Inf(1)) }

// cut leaves the part of an interval that is in a range. The value must be in it.
func (c Cell) cut(low, high float64) Cell {
	if !c.Value.IsNull() {
		c.Low, c.High = max(c.Low, low), min(c.High, high)
	}
	return c
}

// score is fieller for an x that can't be negative. A negative estimate counts as 0, as in within. The interval is not cut there.
func score(value, noise, linear, quadratic float64) Cell {
	return fieller(max(value, 0), noise, linear, quadratic)
}

// fieller returns the cell of an estimate of x whose variance is noise + linear·x + quadratic·x². The interval has each x that is close enough to it.
// Every division by a noisy number goes through here, with that number's relative variance in quadratic.
func fieller(value, noise, linear, quadratic float64) Cell {
	const z2 = Deviations * Deviations
	a, b, c := 1-float64(z2*quadratic), value+float64(z2/2*linear), square(value)-float64(z2*noise)
	if a <= 0 { // the divisor may be 0
		return between(value, math.Inf(-1), math.Inf(1))
	}
	reach := math.Sqrt(max(0, square(b)-float64(a*c)))
	return between(value, (b-reach)/a, (b+reach)/a)
}

// share is score for a share of so many patients.
func share(value, patients, noise float64) Cell {
	return score(min(value, 1), noise, 1/patients, -1/patients)
}

// jointly returns the cell of a function of two independent estimates. Its interval has the function's values on the ellipse that theirs span.
// Adding variances would not do, as it takes the function for a straight line.
func jointly(of func(x, y float64) float64, x, y Cell) Cell {
	const points = 8 // in each quarter
	value := of(x.Value.Float(), y.Value.Float())
	low, high := value, value
	corners := [][2]float64{{x.Low, y.Low}, {x.Low, y.High}, {x.High, y.Low}, {x.High, y.High}}
	for _, ends := range corners {
		if at := of(ends[0], ends[1]); math.IsInf(at, 0) { // the ellipse could pass just short of such a pole
			low, high = min(low, at), max(high, at)
		}
	}
	for i := range points + 1 {
		length := math.Sqrt(float64(i*i + (points-i)*(points-i)))
		towards := func(c Cell, end float64, part int) float64 {
			return float64(c.Value.Float()*(1-float64(part)/length)) + float64(end*float64(part)/length)
		}
		for _, ends := range corners {
			at := of(towards(x, ends[0], i), towards(y, ends[1], points-i))
			low, high = min(low, at), max(high, at)
		}
	}
	return between(value, low, high)
}

// noiseTally counts the estimates whose error is mostly noise.
type noiseTally struct{ noisy, all int }

func (t *noiseTally) add(e estimate) {
	if t.all++; !(e.noise <= e.sampling) {
		t.noisy++
	}
}

func (t *noiseTally) notes(column string) []string {
	if 2*t.noisy <= t.all {
		return nil
	}
	return []string{fmt.Sprintf("In %d of %d rows, the interval of %s is mostly noise, and not sampling error. A higher cost would narrow it.", t.noisy, t.all, column)}
}

// twoSided returns the chance that a standard normal number is further from 0 than z is.
func twoSided(z float64) float64 {
	const farOut, terms = 3, 80
	z = math.Abs(z)
	density := portable.Exp(-square(z)/2) / math.Sqrt(2*math.Pi)
	if z > farOut { // Laplace's continued fraction for the tail
		fraction := z
		for k := float64(terms); k > 0; k-- {
			fraction = z + k/fraction
		}
		return 2 * density / fraction
	}
	sum, term := 0.0, z // z + z³/3 + z⁵/(3·5) and so on, for the middle
	for k := range terms {
		sum, term = sum+term, term*square(z)/float64(2*k+3)
	}
	return 1 - float64(2*density*sum)
}

// rising returns the list that never falls and is nearest to one that may, by pooling each run that falls. Nil weights are all 1.
func rising(values, weights []float64) []float64 {
	type pool struct {
		sum, weight float64
		count       int
	}
	var pools []pool
	for i, value := range values {
		last := pool{value, 1, 1}
		if weights != nil {
			last = pool{float64(value * weights[i]), weights[i], 1}
		}
		for ; len(pools) > 0; pools = pools[:len(pools)-1] {
			before := pools[len(pools)-1]
			if !(before.sum/before.weight > last.sum/last.weight) {
				break
			}
			last = pool{last.sum + before.sum, last.weight + before.weight, last.count + before.count}
		}
		pools = append(pools, last)
	}
	fitted := make([]float64, 0, len(values))
	for _, p := range pools {
		for range p.count {
			fitted = append(fitted, p.sum/p.weight)
		}
	}
	return fitted
}

// upperLimit returns what to take for a variance that was itself released, with noise of some deviation.
// The margin is what keeps an interval at 95%. It shrinks as that noise becomes small beside the whole variance, of which others is the rest.
func upperLimit(variance, deviation, others float64) float64 {
	if !(deviation > 0) {
		return max(variance, 0)
	}
	margin := 1.5 * square(deviation) / (max(variance, 0) + float64(others) + float64(deviation))
	return max(float64(variance)+margin, margin/2)
}

// reachWith returns how far a 95% interval must reach if its estimate may also have a bias of up to some size.
func reachWith(reach, bias float64) float64 {
	const oneSided = 0.84 // a large bias leaves only one side on which to miss
	if !(reach > 0) {
		return bias
	}
	return bias + float64(reach*(oneSided+(1-oneSided)/square(1+4*bias/reach)))
}

func (e estimate) plus(other estimate) estimate {
	return estimate{e.value + other.value, e.sampling + other.sampling, e.noise + other.noise}
}

func (e estimate) times(factor float64) estimate {
	return estimate{float64(e.value * factor), float64(e.sampling * square(factor)), float64(e.noise * square(factor))}
}
