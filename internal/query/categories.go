package query

import (
	"fmt"
	"slices"
	"sort"
	"strings"

	"ration/internal/query/expr"
	"ration/internal/query/memo"
	"ration/internal/scan"
	"ration/internal/schema"
)

// A lookup can have a row for each of 74,000 codes, and many queries join the same one. So what its sets and functions come to
// for a category is remembered. A plan spends the same steps whether that is found or not, so every node refuses the same queries.

// categoryMemory is what has been worked out for one category.
type categoryMemory struct {
	sets      memo.Recent[codeSet]
	functions memo.Recent[[]piece]
}

var memoryOf = memo.Of(func(c *schema.Column) *categoryMemory {
	m := &categoryMemory{}
	m.sets.Capacity, m.functions.Capacity = 4*len(c.Values), 2*len(c.Values)
	return m
})

// codeSet is a set of texts as a category's codes.
type codeSet struct {
	codes      []scan.Span
	undeclared []string // as many, and as much of each, as notes can show
}

// codesIn returns the codes of a category that pass an In.
func codesIn(c *schema.Column, in *expr.Node, audience memo.Audience) codeSet {
	find := func() (set codeSet, size int) {
		set.codes = make([]scan.Span, 0, len(in.Set))
		next := 0
		for _, value := range in.Set {
			code, found := next, next < len(c.Values) && c.Values[next] == value.Text() // a lookup often has every code
			if !found {
				code, found = codeOf(c, value.Text())
			}
			if found {
				next = code + 1
				set.codes = append(set.codes, scan.Span{First: uint32(code), Last: uint32(code)})
			} else if len(set.undeclared) <= maxNotes {
				set.undeclared = slices.Compact(append(set.undeclared, fmt.Sprintf("%.40s", value.Text())))
			}
		}
		set.codes = slices.Clone(asSet(set.codes))
		return set, len(set.codes)
	}
	const longSet = 256
	if len(in.Set) >= longSet {
		return memoryOf(c).sets.Get(audience, in.Name(), find)
	}
	set, _ := find()
	return set
}

func codeOf(c *schema.Column, value string) (code int, found bool) {
	// Long code lists are nearly always sorted, and a hit is right either way.
	if code, found = slices.BinarySearch(c.Values, value); !found {
		code, found = codesOf(c)[value]
	}
	return code, found
}

var codesOf = memo.Of(func(c *schema.Column) map[string]int {
	codes := make(map[string]int, len(c.Values))
	for code, value := range c.Values {
		codes[value] = code
	}
	return codes
})

// codesByText lists a category's codes in the order of their values.
var codesByText = memo.Of(func(c *schema.Column) []uint32 {
	codes := make([]uint32, len(c.Values))
	for code := range codes {
		codes[code] = uint32(code)
	}
	slices.SortFunc(codes, func(a, b uint32) int { return strings.Compare(c.Values[a], c.Values[b]) })
	return codes
})

// codesStartingWith returns the codes whose values start with a text, in ascending order.
func codesStartingWith(c *schema.Column, prefix string) []uint32 {
	codes := codesByText(c)
	codes = codes[sort.Search(len(codes), func(i int) bool { return c.Values[codes[i]] >= prefix }):]
	codes = codes[:sort.Search(len(codes), func(i int) bool { return !strings.HasPrefix(c.Values[codes[i]], prefix) })]
	return slices.Sorted(slices.Values(codes))
}
