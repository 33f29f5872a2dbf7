package query

import (
	"errors"
	"maps"
	"math"
	"math/bits"
	"slices"

	"ration/internal/privacy"
	"ration/internal/query/answer"
	"ration/internal/scan"
	"ration/internal/schema"
	"ration/internal/slicing"
)

const (
	// A job is charged on the base if a day's cap has room for this many like it. Counters would
	// then cost the ledger time, and save nothing that anybody needs.
	plentyOfJobs = 1_000_000
	// A slice of a number is rounded outwards to one of at most 2^numberBits steps, which bounds that column's counters.
	numberBits = 12
	// A slice that makes a count of patients dearer must be narrow enough to repay that this many times.
	leastGain = 4
	// mostSliceSteps bounds the search for a slice. What it has not read by then restricts nothing.
	mostSliceSteps = 1 << 20
)

// sliceOf returns the narrowest slice that has every row which can add to a scan, or none if no column gives one that is worth having.
func sliceOf(table *schema.Schema, spec *scan.Scan) (narrowest slicing.Slice) {
	measured := &scan.Filter{Op: scan.OpOr}
	for _, measure := range spec.Measures {
		measured.Children = append(measured.Children, measure.Where)
	}
	steps := mostSliceSteps
	codes := codesPassing(&scan.Filter{Op: scan.OpAnd, Children: []*scan.Filter{spec.Where, measured}}, &steps)
	for _, index := range slices.Sorted(maps.Keys(codes)) {
		if index == scan.DayColumn || len(codes[index]) == 0 {
			continue
		}
		if slice := toSlice(table, index, codes[index]); breadthOf(table, slice) < breadthOf(table, narrowest) && !onlySeemsNarrow(&table.Columns[index], slice) {
			narrowest = slice
		}
	}
	return narrowest
}

// onlySeemsNarrow reports whether a slice of concepts has many IDs. Most IDs are unused, so a small share of them can hold all of the rows.
func onlySeemsNarrow(c *schema.Column, slice slicing.Slice) bool {
	ids := 0
	for _, r := range slice.Ranges() {
		ids += int(r.Last-r.First) + 1
	}
	return c.Type == schema.Concept && ids > schema.MaxValues
}

// codesPassing returns, by column, codes among which every row that passes a filter has its own.
// A column that is left out may have any code.
func codesPassing(f *scan.Filter, steps *int) map[int][]scan.Span {
	codes := map[int][]scan.Span{}
	if *steps--; f == nil || *steps < 0 {
		return codes
	}
	switch f.Op {
	case scan.OpIn:
		codes[f.Column] = f.Spans
	case scan.OpAnd:
		for _, child := range f.Children {
			for index, own := range codesPassing(child, steps) {
				if others, restricted := codes[index]; restricted {
					*steps -= len(own) + len(others)
					own = intersection(own, others)
				}
				codes[index] = own
			}
		}
	case scan.OpOr:
		for i, child := range f.Children {
			own := codesPassing(child, steps)
			if i == 0 {
				codes = own
				continue
			}
			for index, others := range codes {
				if _, restricted := own[index]; restricted {
					*steps -= len(own[index]) + len(others)
					codes[index] = union(own[index], others)
				} else {
					delete(codes, index)
				}
			}
		}
	}
	return codes
}

// toSlice renumbers a column's codes, whose NULL comes last, as a slice's values, whose NULL comes first.
func toSlice(table *schema.Schema, index int, codes []scan.Span) slicing.Slice {
	c := &table.Columns[index]
	var step uint32 // less 1
	if c.Numeric() || c.Type == schema.Date {
		step = 1<<max(0, bits.Len32(c.Size())-numberBits) - 1
	}
	var values []slicing.Range
	for _, span := range codes {
		if span.Last == c.Null() {
			values = append(values, slicing.Range{})
		}
		if span.First < c.Null() {
			values = append(values, slicing.Range{First: max(1, (span.First+1)&^step), Last: min((span.Last+1)|step, c.Size())})
		}
	}
	return slicing.New(table.ColumnNumber(index), values...)
}

// positionOf returns the position of a slice's column in a table, or -1.
func positionOf(table *schema.Schema, slice slicing.Slice) int {
	for position := range table.Columns {
		if table.ColumnNumber(position) == slice.Column() {
			return position
		}
	}
	return -1
}

// filterOf passes the rows of a slice.
func filterOf(table *schema.Schema, slice slicing.Slice) *scan.Filter {
	index, values := positionOf(table, slice), slice.Ranges()
	var codes []scan.Span
	for _, r := range values {
		if r.Last > 0 {
			codes = append(codes, scan.Span{First: max(r.First, 1) - 1, Last: r.Last - 1})
		}
	}
	if null := table.Columns[index].Null(); values[0].First == 0 {
		codes = extend(codes, scan.Span{First: null, Last: null})
	}
	return scan.In(index, codes...)
}

var errOtherSlice = errors.New("the job was charged on values that its table does not have")

func checkSlice(table *schema.Schema, slice slicing.Slice) error {
	if _, err := slicing.Parse([]byte(slice)); err != nil {
		return err
	}
	if values := slice.Ranges(); positionOf(table, slice) < 0 || values[len(values)-1].Last > table.Columns[positionOf(table, slice)].Size() {
		return errOtherSlice
	}
	return nil
}

// breadthOf returns the part of its column's values that a slice has, NULL included. It is 1 for no slice.
func breadthOf(table *schema.Schema, slice slicing.Slice) float64 {
	if slice == "" {
		return 1
	}
	values := 0.0
	for _, r := range slice.Ranges() {
		values += float64(r.Last-r.First) + 1
	}
	return values / (float64(table.Columns[positionOf(table, slice)].Size()) + 1)
}

// slicedPatients is the sensitivity of a count of patients that is charged on a slice. Each of a day's
// rows pays an equal part of a sliced price, and one row alone can move the count by a whole patient.
func slicedPatients(unit schema.Unit, unsliced privacy.Sensitivity) privacy.Sensitivity {
	unsliced.L1, unsliced.L2 = float64(unit.RowsPerDay), math.Sqrt(float64(unit.RowsPerDay))
	return unsliced
}

func (p *Plan) countsPatients(s answer.Statistic) bool {
	return slices.ContainsFunc(s.Terms, func(t answer.Term) bool { return p.Scan.Measures[t.Measure].Kind == scan.Distinct })
}

// worthwhileSlice returns the slice that a plan which has been priced without one should have, if any, as bestSlice does.
func (p *pricer) worthwhileSlice() (_ slicing.Slice, dearer float64) {
	if p.Cost <= p.table.DayCap()/plentyOfJobs {
		return "", 1
	}
	return p.source.bestSlice()
}

func (p storedRows) bestSlice() (slice slicing.Slice, dearer float64) {
	slice, dearer = sliceOf(p.table, p.Scan), 1
	for _, s := range p.result.Statistics {
		if p.countsPatients(s) {
			dearer = slicedPatients(p.table.Unit, s.Sensitivity).L1 / s.Sensitivity.L1
		}
		// Beside other statistics it would also change how their noises compare, which all plans of one fingerprint must share.
		if dearer > 1 && (leastGain*dearer*breadthOf(p.table, slice) > 1 || len(p.result.Statistics) > 1) {
			return "", 1
		}
	}
	return slice, dearer
}

// restrictTo has the scan test the slice by itself, whatever
// its other filters are, so a mistake in finding a slice can give a wrong answer but never a leak.
func (p storedRows) restrictTo(slice slicing.Slice) error {
	if err := checkSlice(p.table, slice); err != nil {
		return err
	}
	filter := filterOf(p.table, slice)
	if p.Scan.Where != nil {
		filter = &scan.Filter{Op: scan.OpAnd, Children: []*scan.Filter{p.Scan.Where, filter}}
	}
	p.Slice, p.Scan.Where = slice, filter
	for i, s := range p.result.Statistics {
		if p.countsPatients(s) {
			p.result.Statistics[i].Sensitivity = slicedPatients(p.table.Unit, s.Sensitivity)
		}
	}
	p.weigh()
	return nil
}

// Sliced returns the part of the cost that is charged on the slice. Every row can move a scan's time, so time is not.
func (p *Plan) Sliced() slicing.Part {
	if p.Slice == "" {
		return slicing.Part{}
	}
	return slicing.Part{Slice: p.Slice, Cost: p.Cost - p.TimeCost}
}
