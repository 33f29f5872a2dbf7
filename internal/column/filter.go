package column

import (
	"math/bits"
	"slices"
	"sort"
)

// codes returns a column's planes.
func (c *compiler) codes(column int) number {
	planes := &c.planes[column-DayColumn]
	if *planes == nil {
		kind := inputPlane
		if column == c.sorting.runColumn {
			kind = inputRunBit
		}
		*planes = make(number, bits.Len32(c.null(column)))
		for bit := range *planes {
			(*planes)[bit] = c.input(input{kind: kind, column: column, bit: bit})
		}
	}
	return *planes
}

func (c *compiler) in(column int, spans ...Span) wire {
	switch {
	case column == c.sorting.runColumn:
		return c.input(input{kind: inputRuns, column: column, spans: spans})
	case c.looksUp(column, len(spans)) && c.lookupBytes < mostLookupBytes:
		members := newLookup(spans, c.null(column))
		c.lookupBytes += 8 * len(members)
		return c.input(input{kind: inputLookup, column: column, members: members})
	}
	return c.within(column, c.codes(column), 0, spans)
}

// within tests whether first+n lies in one of the spans, by a decision diagram
// on n, which is a column's low bits. It may answer either way past the code of NULL.
func (c *compiler) within(column int, n number, first uint32, spans []Span) wire {
	largest := c.null(column)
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
func (c *compiler) declared(column int) wire { return c.in(column, Span{0, c.null(column) - 1}) }

func (c *compiler) filter(f *Filter) wire {
	if f == nil {
		return high
	}
	w, built := c.filters[f]
	if built {
		return w
	}
	switch f.Op {
	case OpTrue:
		w = high
	case OpAnd:
		w = high
		for _, child := range f.Children {
			w = c.and(w, c.filter(child))
		}
	case OpOr:
		for _, child := range f.Children {
			w = c.or(w, c.filter(child))
		}
	case OpNot:
		w = c.filter(f.Children[0]).not()
	case OpIn:
		w = c.in(f.Column, f.Spans...)
	case OpAtMost:
		w = c.compare(f.Terms, f.Bound)
	}
	c.filters[f] = w
	return w
}

// compare stays unsigned, since a code is its planes' largest value less its
// complement: a negative term becomes a positive one and a rise in the bound.
func (c *compiler) compare(terms []Term, bound int64) wire {
	var sum number
	rise, declared := uint64(0), high
	for _, term := range terms {
		codes := slices.Clone(c.codes(term.Column))
		if term.Factor < 0 {
			for i := range codes {
				codes[i] = codes[i].not()
			}
			rise += magnitude(term.Factor) * (1<<len(codes) - 1)
		}
		sum = c.addTimes(sum, codes, magnitude(term.Factor))
		declared = c.and(declared, c.declared(term.Column))
	}
	if bound < 0 && magnitude(bound) > rise {
		return low
	}
	return c.and(declared, c.atMost(sum, rise+uint64(bound)))
}
