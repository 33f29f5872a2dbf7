package planes

import (
	"slices"
	"sort"

	"ration/internal/scan"
)

// stored returns a column's planes.
func (c *compiler) stored(column int) number {
	planes := &c.planes[column-scan.DayColumn]
	if *planes == nil {
		kind := inputPlane
		switch column {
		case c.sorting.runColumn:
			kind = inputRunBit
		case scan.DayColumn:
			kind = inputDayBit
		}
		*planes = c.inputPlanes(kind, column, c.coding(column).planes)
	}
	return *planes
}

// patientPlanes returns the planes of a period's patients.
func (c *compiler) patientPlanes() number {
	if c.patientNumber == nil {
		c.patientNumber = c.inputPlanes(inputPlane, patientColumn, c.patients)
	}
	return c.patientNumber
}

func (c *compiler) inputPlanes(kind inputKind, column, count int) number {
	planes := make(number, count)
	for bit := range planes {
		planes[bit] = c.input(input{kind: kind, column: column, bit: bit})
	}
	return planes
}

// in passes the rows whose code lies in one of the spans.
func (c *compiler) in(column int, spans ...scan.Span) wire {
	return c.inStored(column, c.storedSpans(column, spans))
}

// inStored passes the rows whose stored number lies in one of the spans.
func (c *compiler) inStored(column int, spans []scan.Span) wire {
	switch {
	case column == c.sorting.runColumn:
		return c.input(input{kind: inputRuns, column: column, spans: spans})
	case column == scan.DayColumn && c.dayTests < mostDayTests:
		c.dayTests++
		return c.input(input{kind: inputDays, column: column, spans: spans})
	case c.LooksUp(column, len(spans)) && c.coding(column).planes >= scan.LeastLookupBits && c.lookupBytes < mostLookupBytes:
		members := newLookup(spans, c.largest(column))
		c.lookupBytes += 8 * len(members)
		return c.input(input{kind: inputLookup, column: column, members: members})
	}
	return c.within(column, c.stored(column), 0, spans)
}

// mostDayTests is how many tests of the day are filled in directly. Further ones share the day's planes.
const mostDayTests = 8

// within tests whether first+n lies in one of the spans, by a decision diagram
// on n, which is a column's low bits. It may answer either way past the largest stored number.
func (c *compiler) within(column int, n number, first uint32, spans []scan.Span) wire {
	largest := c.largest(column)
	spans = spans[sort.Search(len(spans), func(i int) bool { return spans[i].Last >= first }):]
	last := uint32(min(uint64(largest), uint64(first)+1<<len(n)-1))
	switch {
	case len(spans) == 0 || spans[0].First > last || c.tooLarge:
		return low
	case spans[0].First <= first && last <= spans[0].Last:
		return high
	case len(n) <= pageBits && c.suitsPage(column, spans, last):
		return c.input(input{kind: inputPage, column: column, bit: len(n), page: newPage(spans, first, last)})
	}
	top := len(n) - 1
	lower, middle := c.within(column, n[:top], first, spans), first+1<<top
	if middle > largest {
		return lower
	}
	return c.choose(n[top], c.within(column, n[:top], middle, spans), lower)
}

// declared passes the rows in which a column is not NULL.
func (c *compiler) declared(column int) wire {
	return c.in(column, scan.Span{First: 0, Last: c.Null(column) - 1})
}

func (c *compiler) filter(f *scan.Filter) wire { return c.test(f, false) }

// placedFilter is a filter, and whether an odd number of negations lie above it.
type placedFilter struct {
	filter  *scan.Filter
	negated bool
}

// test builds a filter. A value that the plan's revision lacks must pass neither a test of its column nor
// that test's negation. So for such a value, a test is false, or true if it will be negated.
func (c *compiler) test(f *scan.Filter, negated bool) wire {
	if f == nil {
		return high
	}
	w, built := c.filters[placedFilter{f, negated}]
	if built {
		return w
	}
	switch f.Op {
	case scan.OpTrue:
		w = high
	case scan.OpAnd:
		w = high
		for _, child := range f.Children {
			w = c.and(w, c.test(child, negated))
		}
	case scan.OpOr:
		for _, child := range f.Children {
			w = c.or(w, c.test(child, negated))
		}
	case scan.OpNot:
		w = c.test(f.Children[0], !negated && c.meetsNewer).not()
	case scan.OpIn:
		if w = c.in(f.Column, f.Spans...); negated {
			w = c.or(w, c.unknown(f.Column))
		}
	case scan.OpAtMost:
		w = c.compare(f.Terms, f.Bound)
		for _, term := range f.Terms {
			if negated {
				w = c.or(w, c.unknown(term.Column))
			}
		}
	}
	c.filters[placedFilter{f, negated}] = w
	return w
}

// compare stays unsigned, since a code is its planes' largest value less its
// complement: a negative term becomes a positive one and a rise in the bound.
func (c *compiler) compare(terms []scan.Term, bound int64) wire {
	var sum number
	rise, declared := uint64(0), high
	for _, term := range terms {
		codes := slices.Clone(c.codes(term.Column))
		if term.Factor < 0 {
			for i := range codes {
				codes[i] = codes[i].not()
			}
			rise += scan.Magnitude(term.Factor) * (1<<len(codes) - 1)
		}
		sum = c.addTimes(sum, codes, scan.Magnitude(term.Factor))
		declared = c.and(declared, c.declared(term.Column))
	}
	if bound < 0 && scan.Magnitude(bound) > rise {
		return low
	}
	return c.and(declared, c.atMost(sum, rise+uint64(bound)))
}
