package column

import (
	"math/bits"
	"slices"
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
	case c.looksUp(column, spans):
		return c.input(input{kind: inputLookup, column: column, members: newLookup(spans, c.null(column))})
	}
	return c.within(c.codes(column), 0, c.null(column), spans)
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
