package scan

import (
	"math/bits"
	"slices"
	"time"

	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/schema"
)

// Narrowing says that a scan needs only the rows that have certain numbers in its table's indexed column.
// It follows from the scan and the schema. journal/index-by-code.md argues why a scan may then skip the others.
type Narrowing struct {
	Column int
	Spans  []Span // of stored numbers; ascending and disjoint
	// BinShift is the column's under the scan's revision, and shift is what reading those bins adds to a patient-day's.
	BinShift int
	shift    time.Duration
}

// A row that is taken from an index takes several times as long as a row that is scanned, and each span takes two reads of memory.
const leastNarrowing, mostNarrowingSpans = 8, 128

// These are part of the format of a segment.
const (
	// MostRunCodes is the widest category that rows are sorted by. A wider one gets an index.
	MostRunCodes = 1024
	mostBinBits  = 12
)

// IndexedColumn returns the first of the widest categories, and whether it has an index. sizes has 0 for every other kind of column.
func IndexedColumn(sizes []uint32) (column int, isIndexed bool) {
	widest := slices.Max(append(slices.Clip(sizes), 0))
	return slices.Index(sizes, widest), widest > MostRunCodes
}

// BinShift says that an index of a category of some size has a value number in the bin number>>BinShift.
func BinShift(size uint32) int { return max(0, bits.Len32(size)-mostBinBits) }

// savedEachDay is about what an index saves a node: a nanosecond for each of its 10,000 rows of a day.
const savedEachDay = 10 * time.Microsecond

// Narrowing returns nil for a scan that decodes no patient. Such a scan is about as fast as the index, and no filter changes its work.
// A scan with no measures stands for the reading of the rows that pass its filter.
func (s *Scan) Narrowing(table *schema.Schema) *Narrowing {
	if len(s.Measures) == 0 {
		return NarrowingOf(table, s.Days, s.Where)
	}
	if !slices.ContainsFunc(s.Measures, func(m Measure) bool { return m.Kind == Distinct }) {
		return nil
	}
	counted := &Filter{Op: OpOr}
	for _, m := range s.Measures {
		counted.Children = append(counted.Children, m.Where)
	}
	return NarrowingOf(table, s.Days, &Filter{Op: OpAnd, Children: []*Filter{s.Where, counted}})
}

// NarrowingOf returns nil unless an index is worth reading for the rows that pass a filter. It must also save more than the delay that it adds.
func NarrowingOf(table *schema.Schema, days day.Range, f *Filter) *Narrowing {
	sizes := make([]uint32, len(table.Columns))
	for c := range sizes {
		if table.Columns[c].Type == schema.Category {
			sizes[c] = table.Columns[c].Size()
		}
	}
	column, isIndexed := IndexedColumn(sizes)
	if !isIndexed {
		return nil
	}
	n, finder := &Narrowing{Column: column}, binFinder{column, sizes[column], BinShift(sizes[column]), map[*Filter]*binSet{}}
	bins, count := finder.passing(f), uint32(0)
	if bins == nil {
		return nil
	}
	for bin := range finder.null>>finder.shift + 1 {
		if bins[bin/64]>>(bin%64)&1 == 1 {
			n.Spans, count = AppendSpan(n.Spans, Span{bin << finder.shift, (bin+1)<<finder.shift - 1}), count+1
		}
	}
	if len(n.Spans) > mostNarrowingSpans || leastNarrowing*count > finder.null>>finder.shift {
		return nil
	}
	rows := table.Unit.RowsPerDay
	n.BinShift = finder.shift
	n.shift = time.Duration(rows)*remnantShift + time.Duration(min(rows, len(n.Spans)))*remnantSpanShift + time.Duration(min(rows, int(count)))*remnantBinShift
	added := privacy.Exposure{Shift: n.shift, Days: table.Unit.MergedDays(days.Len())}
	if added.UsualDelay(table.DayCap()) > time.Duration(days.Len())*savedEachDay {
		return nil
	}
	return n
}

// binSet has a bit for each bin. A nil set has them all.
type binSet [1 << mostBinBits / 64]uint64

type binFinder struct {
	column int
	null   uint32
	shift  int
	found  map[*Filter]*binSet // since filters may be shared
}

// passing returns the bins in which a row may pass a filter.
func (b *binFinder) passing(f *Filter) (bins *binSet) {
	bins, known := b.found[f]
	switch {
	case f == nil || known:
		return bins
	case f.Op == OpIn && f.Column == b.column:
		bins = b.binsOf(f.Spans)
	case f.Op == OpAnd:
		bins = b.passingAll(f.Children)
	case f.Op == OpOr:
		bins = b.passingAny(f.Children)
	case f.Op == OpFalse:
		bins = new(binSet)
	}
	b.found[f] = bins
	return bins
}

func (b *binFinder) binsOf(codes []Span) *binSet {
	bins := new(binSet)
	for _, span := range ValueSpans(codes, b.null) {
		for bin := span.First >> b.shift; bin <= span.Last>>b.shift; bin++ {
			bins[bin/64] |= 1 << (bin % 64)
		}
	}
	return bins
}

func (b *binFinder) passingAll(filters []*Filter) (bins *binSet) {
	for _, f := range filters {
		own := b.passing(f)
		if own == nil {
			continue
		}
		if bins == nil {
			bins = new(*own)
		}
		for at := range bins {
			bins[at] &= own[at]
		}
	}
	return bins
}

func (b *binFinder) passingAny(filters []*Filter) *binSet {
	bins := new(binSet)
	for _, f := range filters {
		own := b.passing(f)
		if own == nil {
			return nil
		}
		for at := range bins {
			bins[at] |= own[at]
		}
	}
	return bins
}
