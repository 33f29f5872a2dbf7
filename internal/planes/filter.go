package planes

import (
	"math/bits"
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
	case c.LooksUp(column, len(spans)) && c.coding(column).planes > scan.WindowBits:
		return c.inWindows(column, spans)
	case c.LooksUp(column, len(spans)) && c.coding(column).planes >= scan.LeastLookupBits && c.lookupBytes < mostLookupBytes:
		members := newLookup(spans, c.largest(column))
		c.lookupBytes += 8 * len(members)
		return c.input(input{kind: inputLookup, column: column, bit: c.coding(column).planes, members: members})
	}
	return c.within(column, c.stored(column), 0, spans)
}

// inWindows is inStored for a column that is too wide for a bitmap. It looks up the spans of the fullest window, and gives the others gates.
func (c *compiler) inWindows(column int, spans []scan.Span) wire {
	const lowBits = 1<<scan.WindowBits - 1
	var from, to int // of the spans that lie within that window
	for first := 0; first < len(spans); {
		end := first + sort.Search(len(spans)-first, func(i int) bool { return spans[first+i].Last > spans[first].First|lowBits })
		if end-first > to-from {
			from, to = first, end
		}
		first = max(end, first+1)
	}
	stored := c.stored(column)
	if to-from < scan.LeastWindowSpans/2 || c.lookupBytes >= mostLookupBytes {
		return c.within(column, stored, 0, spans)
	}
	width := max(scan.LeastLookupBits, bits.Len32(spans[from].First^spans[to-1].Last))
	base, inside := spans[from].First>>width<<width, make([]scan.Span, 0, to-from)
	for _, span := range spans[from:to] {
		inside = append(inside, scan.Span{First: span.First - base, Last: span.Last - base})
	}
	members := newLookup(inside, 1<<width-1)
	c.lookupBytes += 8 * len(members)
	found := c.input(input{kind: inputLookup, column: column, bit: width, members: members})
	found = c.and(found, c.within(column, stored, 0, []scan.Span{{First: base, Last: base | (1<<width - 1)}}))
	return c.or(found, c.within(column, stored, 0, slices.Concat(spans[:from], spans[to:])))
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
	case len(n) > 1 && spans[0].First == spans[0].Last && (len(spans) == 1 || spans[1].First > last) && c.IsConcept(column):
		return c.spells(bitRange{column, 0, len(n), spans[0].First - first})
	}
	top := len(n) - 1
	lower, middle := c.within(column, n[:top], first, spans), first+1<<top
	if middle > largest {
		return lower
	}
	return c.choose(n[top], c.within(column, n[:top], middle, spans), lower)
}

// A bitRange is some of a stored column's bits, and a value for them.
type bitRange struct {
	column, from, count int
	value               uint32
}

// spells passes the rows in which some bits have a value. Scattered IDs share such tests of their bytes, so each takes one or two gates of its own.
func (c *compiler) spells(r bitRange) wire {
	if plane := c.stored(r.column)[r.from]; r.count == 1 && r.value == 1 {
		return plane
	} else if r.count == 1 {
		return plane.not()
	}
	w, isShared := c.spelled[r]
	if isShared {
		return w
	}
	lower := min(8, r.count-1)
	w = c.and(c.spells(bitRange{r.column, r.from, lower, r.value & (1<<lower - 1)}), c.spells(bitRange{r.column, r.from + lower, r.count - lower, r.value >> lower}))
	if r.count <= 8 {
		if c.spelled == nil {
			c.spelled = map[bitRange]wire{}
		}
		c.spelled[r] = w
	}
	return w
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
