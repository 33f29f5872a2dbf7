package query

import (
	"math/bits"
	"slices"

	"ration/internal/portable"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/scan"
)

// quantileTree answers quantiles from a histogram. Ranks read off a noisy histogram of
// B bins err by √B draws, so the bins are the leaves of a tree whose
// every level is a noisy histogram of its own, and a rank takes a few draws
// from each level.
type quantileTree struct {
	measure, bins  int
	fanout, levels int
	firstLevel     int   // index of a statistic; the others follow
	aggregates     []int // that read it

	// A bin holds one of values, or else the codes that bands give it, which
	// stand for values by a rising form.
	values []expr.Value
	bands  []scan.Band
	form   linear
	// slack is how far a value can be from the one that its code stands for.
	slack float64
}

const (
	// With maxBins, a bin of a column with millions of codes is at most
	// 0.4% of its value wide. Many groups get fewer, down to minBins.
	maxBins, minBins = 4608, 128
	maxTreeCells     = 1 << 20
	maxFanout        = 12
)

func (p *planner) planQuantile(index int, when *scan.Filter) {
	a := &p.aggregates[index]
	most := p.binsPerTree()
	var t quantileTree
	var key scan.Key
	if form, ok := p.linearize(a.argument, true); ok && len(form.terms) == 1 && form.terms[0].factor.Float() > 0 {
		variable := form.terms[0].variable
		codes, possible := p.codeRange(variable, when)
		if !possible {
			p.rules.ChangedIn(expr.Sampler030)
			a.empty = p.rules.Has(expr.Sampler030)
		}
		key = bandedKey(codes, most, p.table.Columns[variable-1].Min >= 0)
		key.Column, t.bands, t.form = variable-1, key.Bands, form
		if slices.Contains(p.rounded, p.table.Columns[variable-1].Name) && p.rules.Mends(expr.Sampler050) {
			t.slack = form.terms[0].factor.Float() / 2
		}
	} else {
		d, ok := p.partition([]*expr.Node{a.argument}, maxBins)
		if !ok {
			syntax.Refuse(syntax.TooComplex, a.argument.Offset, "this has more than %d values: take the percentile of the plain column, and apply the rest to the result", maxBins)
		}
		key, t.values = d.key, d.values
		// NULL is the last value if it is one. Its rows stay out of the tree.
		if t.bins = key.Groups; t.values[key.Groups-1].IsNull() {
			t.bins--
		}
	}
	if t.values == nil {
		t.bins = key.Groups
	}
	t.measure = p.measure(scan.Measure{Kind: scan.Histogram, Where: when, Bins: &key})
	if i := slices.IndexFunc(p.trees, func(other quantileTree) bool {
		return other.measure == t.measure && expr.Equal(p.aggregates[other.aggregates[0]].argument, a.argument)
	}); i >= 0 {
		p.trees[i].aggregates = append(p.trees[i].aggregates, index)
		return
	}

	covers := func(fanout, levels int) bool {
		return portable.Pow(float64(fanout), float64(levels)) >= float64(t.bins)
	}
	t.levels, t.fanout = 1, 1
	for !covers(maxFanout, t.levels) {
		t.levels++
	}
	for !covers(t.fanout, t.levels) {
		t.fanout++
	}
	t.firstLevel, t.aggregates = len(p.statistics), []int{index}
	level := statistic{sensitivity: p.perRow(1)}
	level.sensitivity.Weight = min(1, 2/float64(t.levels)) // a tree gets no more of the cost than a mean
	for range t.levels {
		p.statistics = append(p.statistics, level)
	}
	p.trees = append(p.trees, t)
}

// binsPerTree shares out the cells, leaving a quarter of a scan's to other aggregates.
func (p *planner) binsPerTree() int {
	trees := 0
	for i := range p.aggregates {
		if a := &p.aggregates[i]; a.kind == ranked && !slices.ContainsFunc(p.aggregates[:i], func(other aggregate) bool { return other.kind == ranked && a.sameRows(&other) }) {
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

// valueAt returns the value that lies a fraction of the way through a bin.
func (t *quantileTree) valueAt(bin int, fraction float64) expr.Value {
	if t.values != nil {
		return t.values[bin]
	}
	i, _ := slices.BinarySearchFunc(t.bands, bin+1, func(b scan.Band, group int) int { return int(b.Group) - group })
	band := t.bands[i-1]
	first := int64(band.First) + int64(bin-int(band.Group))*int64(band.Width)
	width := min(int64(band.Width), int64(band.Last)-first+1)
	code := first + int64(clamp(fraction*float64(width), 0, float64(width-1)))
	return expr.Add(t.form.constant, expr.Multiply(t.form.terms[0].factor, expr.Whole(code)))
}
