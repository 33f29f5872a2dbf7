package circuit

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
)

// A lookupProgram is what kernel.Set.Lookup runs for some bits of functions of numbers of one width.
//
// The simple version: a bit of the result flips at some thresholds, so it is the exclusive or of x ≥ t over them.
// The real one cuts x into a high and a low part. Then x ≥ t is the exclusive or of (high > t's high) and of
// (high = t's high and low ≥ t's low). The first kind cancels in pairs. The second shares its test of the high part
// among neighbours, and its test of the low part with all others. Two thresholds in a row become one test of
// equality. So a scattered code costs one load, and a range two.
//
// The test of the high part is a product of tests of its halves. If those are wide, as a concept's are, few codes
// share one, and their table outgrows the nearest cache. A code with no neighbour then takes the quarters instead.
type lookupProgram struct {
	code    []uint32
	results []lookupBit
	width   int
	vectors int   // in its table
	gates   int64 // for each row
}

// The first vectors of a table.
const (
	tableZero = iota * VectorBytes
	tableOne
	tableBits
)

// maxLowBits keeps the table within the nearest cache.
const maxLowBits = 8

// Beyond mostQuartered thresholds, so many codes share each test of a half that fewer factors are quicker.
const mostQuartered = 1 << 14

// A lookupPlanner makes each vector of the table when it is first needed.
type lookupPlanner struct {
	width, low int
	quarters   bool // whether a code with no neighbour takes four factors
	recipes    []uint32
	made       map[lookupTest]uint32
}

// A lookupTest compares the bits of the number from one up to another with a constant.
type lookupTest struct {
	from, to uint8
	atLeast  bool
	constant uint64
}

// A lookupTerm is the product of two or four factors, and of the exclusive or of some names. With four it has one name.
type lookupTerm struct{ factors, names []uint32 }

func planLookup(results []lookupBit, width int) *lookupProgram {
	program := &lookupProgram{results: results, width: width}
	flips, count := make([][]uint64, len(results)), 0
	for i, result := range results {
		flips[i] = thresholdsOf(result.lookup.spans, int(result.bit), 1<<width-1)
		count += len(flips[i])
	}
	p := lookupPlanner{width: width, low: cheapestCut(flips, width), made: map[lookupTest]uint32{}}
	p.quarters = width-p.low > 2*maxLowBits && count <= mostQuartered
	body := []uint32{uint32(len(flips))}
	for _, thresholds := range flips {
		body = appendTerms(body, p.terms(thresholds))
	}
	program.code = slices.Concat([]uint32{uint32(len(p.recipes) / 3)}, p.recipes, body)
	program.vectors = p.vectors()
	// Nearly each number in the code names a vector to load, and each vector of the table is stored.
	program.gates = int64(len(program.code)+program.vectors) / 2
	return program
}

// appendTerms adds the code of one result.
func appendTerms(code []uint32, terms []lookupTerm) []uint32 {
	// The processor foresees the end of a loop better if its length seldom changes.
	slices.SortStableFunc(terms, func(x, y lookupTerm) int {
		return cmp.Or(cmp.Compare(len(x.names), len(y.names)), cmp.Compare(len(x.factors), len(y.factors)))
	})
	for _, factors := range []int{2, 4} {
		count := len(code)
		for code = append(code, 0); len(terms) > 0 && len(terms[0].names) == 1 && len(terms[0].factors) == factors; terms = terms[1:] {
			code = append(append(code, terms[0].factors...), terms[0].names[0])
			code[count]++
		}
	}
	code = append(code, uint32(len(terms)))
	for _, term := range terms {
		fours := (len(term.names) + 3) / 4
		code = append(append(code, term.factors[0], term.factors[1], uint32(fours)), term.names...)
		code = append(code, make([]uint32, 4*fours-len(term.names))...)
	}
	return code
}

// thresholdsOf lists the numbers up to the greatest at which one bit of a function flips.
func thresholdsOf(spans []Span, bit int, greatest uint64) (thresholds []uint64) {
	for _, s := range spans {
		if s.Value>>bit&1 == 0 || s.First > greatest {
			continue
		}
		thresholds = toggle(thresholds, s.First)
		if s.Last < greatest {
			thresholds = append(thresholds, s.Last+1)
		}
	}
	return thresholds
}

// toggle adds a number to the end of a list, or takes it away if it is there.
func toggle(list []uint64, number uint64) []uint64 {
	if len(list) > 0 && list[len(list)-1] == number {
		return list[:len(list)-1]
	}
	return append(list, number)
}

// cheapestCut returns the size of the low part. A larger one needs more vectors, and a smaller one more terms.
func cheapestCut(flips [][]uint64, width int) (best int) {
	var terms [65]int // by the number of low bits in which a threshold differs from the one before
	thresholds := 0
	for _, list := range flips {
		thresholds += len(list)
		for i := 1; i < len(list); i++ {
			terms[bits.Len64(list[i]^list[i-1])]++
		}
	}
	least := math.MaxInt
	for low := 1; low <= min(width, maxLowBits); low++ {
		cost := 3 * min(1<<low, thresholds)
		for _, count := range terms[low+1:] {
			cost += 7 * count
		}
		if cost < least {
			best, least = low, cost
		}
	}
	return best
}

func (p *lookupPlanner) terms(thresholds []uint64) (terms []lookupTerm) {
	var highs []uint64 // thresholds of the high part alone
	names, mask := make([]uint32, 0, len(thresholds)), uint64(1)<<p.low-1
	for len(thresholds) > 0 {
		high, count := thresholds[0]>>p.low, 1
		for count < len(thresholds) && thresholds[count]>>p.low == high {
			count++
		}
		near := thresholds[:count]
		if thresholds = thresholds[count:]; count == 1 && near[0]&mask == 0 {
			highs = toggle(highs, high)
			continue
		} else if count%2 == 1 && high+1 < 1<<(p.width-p.low) {
			highs = toggle(highs, high+1)
		}
		first := len(names)
		for i := 0; i < count; i++ {
			single := i+1 < count && near[i+1] == near[i]+1
			names = append(names, p.test(0, p.low, !single, near[i]&mask))
			if single {
				i++
			}
		}
		terms = append(terms, lookupTerm{p.factors(high<<p.low, len(names)-first == 1), names[first:]})
	}
	if len(highs) > 0 {
		term := lookupTerm{factors: []uint32{tableOne, tableOne}}
		for _, high := range highs {
			term.names = append(term.names, p.test(p.low, p.width, true, high))
		}
		terms = append(terms, term)
	}
	return terms
}

// factors returns the tests whose product says that the number has the high part of another.
func (p *lookupPlanner) factors(other uint64, isAlone bool) []uint32 {
	equals := func(from, to int) uint32 { return p.test(from, to, false, other>>from&(1<<(to-from)-1)) }
	middle := (p.low + p.width) / 2
	if !isAlone || !p.quarters {
		return []uint32{equals(middle, p.width), equals(p.low, middle)}
	}
	lower, upper := (p.low+middle)/2, (middle+p.width)/2
	return []uint32{equals(upper, p.width), equals(middle, upper), equals(lower, middle), equals(p.low, lower)}
}

func (p *lookupPlanner) vectors() int { return tableBits/VectorBytes + 2*p.width + len(p.recipes)/3 }

// test returns the vector that says whether some bits of the number equal a constant, or are at least that.
func (p *lookupPlanner) test(from, to int, atLeast bool, constant uint64) uint32 {
	if from == to || atLeast && constant == 0 {
		return tableOne
	} else if constant>>(to-from) != 0 {
		return tableZero
	} else if to-from == 1 {
		return uint32(tableBits + (2*from+int(constant))*VectorBytes)
	}
	key := lookupTest{uint8(from), uint8(to), atLeast, constant}
	if name, ok := p.made[key]; ok {
		return name
	}
	middle := (from + to) / 2
	high, low := constant>>(middle-from), constant&(1<<(middle-from)-1)
	if atLeast && low == 0 {
		return p.test(middle, to, true, high)
	}
	recipe := [3]uint32{p.test(middle, to, false, high), p.test(from, middle, atLeast, low), tableZero}
	if atLeast {
		recipe[2] = p.test(middle, to, true, high+1)
	}
	p.made[key] = uint32(p.vectors() * VectorBytes)
	p.recipes = append(p.recipes, recipe[:]...)
	return p.made[key]
}
