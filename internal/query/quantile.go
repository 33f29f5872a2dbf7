package query

import (
	"math/bits"
	"slices"
	"sort"

	"ration/internal/portable"
	"ration/internal/query/answer"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/scan"
	"ration/internal/schema"
)

const (
	// With maxBins, a bin of a column with millions of codes is at most
	// 0.4% of its value wide. Many groups get fewer, down to minBins.
	maxBins, minBins = 4608, 128
	maxTreeCells     = 1 << 20
	// A column that can be negative has bins of one width only if that is at most so many codes.
	widestEvenBin = 16
)

func (p *statisticPlanner) planQuantile(index int, when *scan.Filter) {
	a := &p.aggregates[index]
	most := p.binsPerTree()
	var t answer.QuantileTree
	var key scan.Key
	if form, ok := p.linearize(a.argument, true); ok && len(form.terms) == 1 && form.terms[0].factor.Float() > 0 {
		variable := form.terms[0].variable
		codes, possible := p.codeRange(variable, when)
		if !possible {
			p.rules.ChangedIn(expr.Sampler030)
			a.Empty = p.rules.Has(expr.Sampler030)
		}
		column := &p.Schema.Columns[variable-1]
		key = bandedKey(codes, most, column.Min >= 0)
		if column.Min < 0 && column.Type != schema.Date && key.Bands[0].Width > widestEvenBin && p.rules.Mends(expr.Sampler070) {
			key = keyAround(-column.Min, codes, most)
		}
		key.Column, t.Bands, t.Origin, t.Step = variable-1, key.Bands, form.constant, form.terms[0].factor
		if slices.Contains(p.rounded, p.Schema.Columns[variable-1].Name) && p.rules.Mends(expr.Sampler050) {
			t.Slack = form.terms[0].factor.Float() / 2
		}
	} else {
		d, ok := p.partition(a.argument, maxBins)
		if !ok {
			syntax.Refuse(syntax.TooComplex, a.argument.Offset, "this has more than %d values: take the percentile of the plain column, and apply the rest to the result", maxBins)
		}
		key, t.Values = d.Key, d.Values
		// NULL is the last value if it is one. Its rows stay out of the tree.
		if t.Bins = key.Groups; t.Values[key.Groups-1].IsNull() {
			t.Bins--
		}
	}
	if t.Values == nil {
		t.Bins = key.Groups
	}
	t.Measure = p.measure(scan.Measure{Kind: scan.Histogram, Where: when, Bins: &key})
	if i := slices.IndexFunc(p.result.Trees, func(other answer.QuantileTree) bool {
		return other.Measure == t.Measure && expr.Equal(p.aggregates[other.Aggregates[0]].argument, a.argument)
	}); i >= 0 {
		p.result.Trees[i].Aggregates = append(p.result.Trees[i].Aggregates, index)
		return
	}

	covers := func(fanout, levels int) bool {
		return portable.Pow(float64(fanout), float64(levels)) >= float64(t.Bins)
	}
	t.Levels, t.Fanout = 1, 1
	for !covers(answer.MaxFanout, t.Levels) {
		t.Levels++
	}
	for !covers(t.Fanout, t.Levels) {
		t.Fanout++
	}
	t.FirstLevel, t.Aggregates = len(p.result.Statistics), []int{index}
	level := answer.Statistic{Sensitivity: p.perRow(1)}
	level.Sensitivity.Weight = min(1, 2/float64(t.Levels)) // a tree gets no more of the cost than a mean
	for range t.Levels {
		p.result.Statistics = append(p.result.Statistics, level)
	}
	p.result.Trees = append(p.result.Trees, t)
}

// binsPerTree shares out the cells, leaving a quarter of a scan's to other aggregates.
func (p *statisticPlanner) binsPerTree() int {
	trees := 0
	for i := range p.aggregates {
		if a := &p.aggregates[i]; a.Kind == answer.Quantile && !slices.ContainsFunc(p.aggregates[:i], func(other aggregate) bool { return other.Kind == answer.Quantile && a.sameRows(&other) }) {
			trees++
		}
	}
	return min(max(min(maxTreeCells, scan.MaxCells030/4*3/trees)/p.Scan.Groups(), minBins), maxBins)
}

// bandedKey divides codes into at most most bins, whose widths are powers of
// two. With growing set they widen with the code, as floats do, which suits
// amounts: most are small and a few are huge.
func bandedKey(codes scan.Span, most int, growing bool) (key scan.Key) {
	for precision := bits.Len(uint(most)); ; precision-- {
		key = scan.Key{}
		for first := uint64(codes.First); first <= uint64(codes.Last); {
			length, last := max(bits.Len32(codes.Last-codes.First), precision), uint64(codes.Last)
			if growing && codes.Last-codes.First >= uint32(most) {
				length = max(bits.Len64(first), precision)
				last = min(last, 1<<length-1)
			}
			width := uint64(1) << (length - precision)
			first &^= width - 1
			key.Bands = append(key.Bands, scan.Band{First: uint32(first), Last: uint32(last), Group: uint32(key.Groups), Width: uint32(width)})
			key.Groups += int((last-first)/width) + 1
			first = last + 1
		}
		if key.Groups <= most {
			return key
		}
	}
}

// keyAround is bandedKey for bins that widen on both sides of the code of zero, which may lie outside the codes.
// The widest are those that half as many even bins would have, or wider if the narrow ones need the room.
func keyAround(zero int64, codes scan.Span, most int) scan.Key {
	widest := int64(bandedKey(codes, most/2, false).Bands[0].Width)
	for widening(zero, codes, widest, 1).Groups > most {
		widest *= 2
	}
	bins := sort.Search(most, func(fewer int) bool { return widening(zero, codes, widest, int64(fewer)+1).Groups > most })
	return widening(zero, codes, widest, int64(bins))
}

// widening gives each width to the codes from about so many times that width from zero. A band starts at a multiple of its width.
func widening(zero int64, codes scan.Span, widest, bins int64) (key scan.Key) {
	add := func(first, end, width int64) {
		first, last := max(first, int64(codes.First)), min(end-1, int64(codes.Last))
		if first <= last {
			first &^= width - 1
			key.Bands = append(key.Bands, scan.Band{First: uint32(first), Last: uint32(last), Group: uint32(key.Groups), Width: uint32(width)})
			key.Groups += int((last-first)/width) + 1
		}
	}
	below := func(width int64) int64 { return (zero - bins*width) &^ (width - 1) }
	above := func(width int64) int64 { return (zero + bins*width + width - 1) &^ (width - 1) }
	add(0, below(widest), widest)
	for width := widest / 2; width > 1; width /= 2 {
		add(below(2*width), below(width), width)
	}
	add(below(2), above(2), 1)
	for width := int64(2); width < widest; width *= 2 {
		add(above(width), above(2*width), width)
	}
	add(above(widest), int64(codes.Last)+1, widest)
	return key
}
