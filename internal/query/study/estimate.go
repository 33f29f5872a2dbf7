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

// within cuts a cell to the values that its quantity can have.
func (c Cell) within(low, high float64) Cell {
	if c.Value.IsNull() {
		return c
	}
	cut := func(x float64) float64 { return min(max(x, low), high) }
	return Cell{expr.Real(cut(c.Value.Float())), cut(c.Low), cut(c.High)}
}

// An estimate has the variances of its two errors.
type estimate struct{ value, sampling, noise float64 }

// normal is the cell of an estimate whose variance does not follow its value.
func (e estimate) normal() Cell {
	reach := float64(Deviations * math.Sqrt(e.sampling+e.noise))
	return between(e.value, e.value-reach, e.value+reach)
}

// score returns the cell of an estimate of x whose variance is noise + linear·x + quadratic·x². The interval has each x that is close enough to it.
func score(value, noise, linear, quadratic float64) Cell {
	const z2 = Deviations * Deviations
	a, b, c := 1-float64(z2*quadratic), value+float64(z2/2*linear), square(value)-float64(z2*noise)
	if a <= 0 { // the divisor may be 0
		return between(value, math.Inf(-1), math.Inf(1))
	}
	reach := math.Sqrt(max(0, square(b)-float64(a*c)))
	return between(value, (b-reach)/a, (b+reach)/a)
}

// share is the cell of a share of so many patients.
func share(value, patients, noise float64) Cell {
	return score(value, noise, 1/patients, -1/patients).within(0, 1)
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

// rising returns the list that never falls and is nearest to one that may, by pooling each run that falls.
func rising(values []float64) []float64 {
	type pool struct{ sum, count float64 }
	var pools []pool
	for _, value := range values {
		last := pool{value, 1}
		for ; len(pools) > 0 && pools[len(pools)-1].sum/pools[len(pools)-1].count > last.sum/last.count; pools = pools[:len(pools)-1] {
			last = pool{last.sum + pools[len(pools)-1].sum, last.count + pools[len(pools)-1].count}
		}
		pools = append(pools, last)
	}
	fitted := make([]float64, 0, len(values))
	for _, p := range pools {
		for range int(p.count) {
			fitted = append(fitted, p.sum/p.count)
		}
	}
	return fitted
}
