// Package scan says what to compute from a table's rows, and what that costs. A Scan has a filter, keys and measures, and its exact
// result is a Partial. The planner sees only this package, and engines such as planes and totals do the computing.
// It knows no SQL, and has no clock, disk or network.
//
// Every value is a code from 0 to its column's Size, and the code Size is NULL.
package scan

import (
	"errors"
	"math"
	"sort"
	"time"

	"ration/internal/day"
)

// DayColumn stands for a row's day wherever a column index is expected,
// except in a sum. Its code is the day minus Scan.Days.First, and is never NULL.
const DayColumn = -1

// Limits on a Scan. Check refuses anything past them.
const (
	// MaxCells bounds groups times bins, summed over the measures.
	MaxCells = 1 << 24
	// MaxCells030 is that bound in release 0.3.0. Only a query with a LIMIT may pass it.
	MaxCells030 = 1 << 22
	// MaxFilterDepth bounds the nesting of filters.
	MaxFilterDepth = 200
	// MaxProgramBytes bounds ProgramBytes, so that no scan can run a node out of memory. With more groups than half of
	// MaxCells, the running totals take twice the room, and any such bound leaves out the groups' slots.
	MaxProgramBytes = 384 << 20
)

// Scan asks for measures of the rows that pass a filter, by group.
//
// Groups are numbered like the digits of a number, the first key being the
// most significant. With no keys there is one group.
type Scan struct {
	Days     day.Range
	Where    *Filter // nil passes every row
	Keys     []Key
	Measures []Measure
	// Jitter sizes the random delay that each core which runs the scan must add: see privacy.Delay.
	Jitter time.Duration
	// Gates, unless it is 0, says that the scan is a program's which must run in lanes, since it has not paid for the time of any
	// other engine. Jitter is then for a circuit of so many gates. See JitterFor.
	Gates int64
	// An engine sets these when it weighs the scan. A node reserves ProgramBytes before it compiles.
	ProgramBytes int64
	Instructions int // for each tile
}

// InLanes reports whether the scan's program must run in lanes.
func (s *Scan) InLanes() bool { return s.Gates > 0 }

// JitterFor returns the jitter of a scan in lanes for a circuit of so many gates. A patient's shift is in proportion to those.
func (s *Scan) JitterFor(gates int64) time.Duration {
	return time.Duration(math.Ceil(float64(s.Jitter) * float64(gates) / float64(s.Gates)))
}

// Op says what a Filter tests.
type Op uint8

// Filters are two-valued: whoever builds one decides what NULL means.
const (
	OpTrue   Op = iota
	OpFalse     // no row passes
	OpAnd       // all of Children; true if there are none
	OpOr        // any of Children; false if there are none
	OpNot       // the opposite of the only child
	OpIn        // Column's code is in one of Spans, which may hold the NULL code
	OpAtMost    // no column of Terms is NULL, and the terms add up to Bound or less
)

// Filter is a test of one row. A Filter may be shared between parents.
type Filter struct {
	Op       Op
	Children []*Filter
	Column   int
	Spans    []Span // ascending and disjoint
	Terms    []Term
	Bound    int64
}

// Span holds the codes from First to Last, both included.
type Span struct {
	First, Last uint32
}

// Term is a column's code times a factor. The largest magnitudes of a filter's
// terms must add up to less than 2^62.
type Term struct {
	Column int
	Factor int64
}

// In passes the rows whose code in column lies in one of the spans.
func In(column int, spans ...Span) *Filter { return &Filter{Op: OpIn, Column: column, Spans: spans} }

// AtMost passes the rows whose terms are not NULL and add up to bound or less.
func AtMost(bound int64, terms ...Term) *Filter {
	return &Filter{Op: OpAtMost, Terms: terms, Bound: bound}
}

// Key gives a row a group from 0 to Groups-1, or none, which leaves it out.
//
// If there are Cases, the first that passes decides. Otherwise Column's code
// does, NULL being a code like any other: through Bands if there are any, or
// else each code below Groups is its own group.
type Key struct {
	Groups int
	Column int
	Bands  []Band // ascending and disjoint
	Cases  []Case
}

// Band puts the codes from First to Last in Group, or, if Width is not 0, each
// run of Width codes in a group of its own: Group + (code-First)/Width. Bands
// may share groups.
type Band struct {
	First, Last  uint32
	Group, Width uint32
}

// Case puts the rows that pass a filter in a group. Cases may share a group.
type Case struct {
	When  *Filter
	Group uint32
}

// Kind says what a Measure computes.
type Kind uint8

// The kinds of Measure. Sums skip the rows whose code is NULL.
const (
	Count        Kind = iota // rows
	Sum                      // codes of Column
	SumOfSquares             // squared codes of Column
	Histogram                // rows in each group of Bins
	Distinct                 // different patients, over all the days
)

// Measure is one aggregate. It has a cell for each group, or if it has Bins,
// one for each group and bin, at group*Bins.Groups + bin. A Histogram
// must have them, and sums may.
type Measure struct {
	Kind   Kind
	Where  *Filter // applies on top of Scan.Where; nil passes every row
	Column int
	Bins   *Key
}

// Groups returns the number of groups of a scan that Check accepts.
func (s *Scan) Groups() int {
	groups := 1
	for _, key := range s.Keys {
		groups *= key.Groups
	}
	return groups
}

// GroupOf returns the group of a code in the band.
func (b Band) GroupOf(code uint32) uint32 {
	if b.Width == 0 {
		return b.Group
	}
	return b.Group + (code-b.First)/b.Width
}

// Reads reports whether the key goes by a column's code, and not by cases.
func (k *Key) Reads(column int) bool { return len(k.Cases) == 0 && k.Column == column }

// AppendSpan joins a span to the last if they touch.
func AppendSpan(spans []Span, span Span) []Span {
	if last := len(spans) - 1; last >= 0 && spans[last].Last+1 == span.First {
		spans[last].Last = span.Last
		return spans
	}
	return append(spans, span)
}

// Holds reports whether a code lies in one of the spans.
func Holds(spans []Span, code uint32) bool {
	at := sort.Search(len(spans), func(i int) bool { return spans[i].Last >= code })
	return at < len(spans) && spans[at].First <= code
}

// ValueSpans returns the value numbers of the codes in some spans. A value number is 0 for NULL, and otherwise the code plus 1.
func ValueSpans(spans []Span, null uint32) []Span {
	stored := make([]Span, 0, len(spans)+1)
	if Holds(spans, null) {
		stored = append(stored, Span{})
	}
	for _, span := range spans {
		if span.First < null {
			stored = AppendSpan(stored, Span{span.First + 1, min(span.Last, null-1) + 1})
		}
	}
	return stored
}

// ErrStopped says that the caller's function ended a scan early.
var ErrStopped = errors.New("the scan was stopped")
