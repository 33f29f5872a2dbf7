package free

import (
	"maps"
	"slices"
	"time"

	"ration/internal/query"
	"ration/internal/scan"
	"ration/internal/schema"
)

// Bounds on the work of matching one plan with one shared table. A plan past them pays.
const (
	maxQuestionTests = 256
	maxFitSteps      = 1 << 18
)

// Question is a plan as shared tables see it: which codes it tells apart, and what it adds up.
// It depends on no row.
type Question struct {
	plan *selectPlan
	// starts has, for each column that is read, the codes that the plan may treat otherwise than the one before.
	starts           map[int][]uint32
	summed, measures int // as in SharedTable
	tests            int
	// box is set if the plan is a single count whose conditions and keys each read one column.
	box *box

	// The day may be read only by conditions of the whole scan, and by a key of its own.
	where []*scan.Filter // the other conditions
	// offsets has, for each day, what its key adds to a group's number, or −1 if the day is left out.
	offsets []int
}

// QuestionOf returns nil for a plan that no shared table can answer: one with distinct patients, ranks,
// sums of two columns, or comparisons between columns.
func QuestionOf(plan *query.Plan, dataset *schema.Dataset) *Question {
	p := selectOf(plan)
	if p == nil || p.Program != nil || !slices.Contains(dataset.Tables, p.table) {
		return nil // it is more than a scan of stored rows
	}
	q := &Question{plan: p, starts: map[int][]uint32{}, measures: 1, offsets: make([]int, p.Days.Len())}
	if len(p.result.Trees) > 0 || p.Scan.Groups()*len(p.result.Statistics) > maxFitSteps || !q.readWhere() || !q.readKeys() {
		return nil
	}
	for _, m := range p.Scan.Measures {
		if m.Kind == scan.Distinct || !q.readFilter(m.Where) || m.Bins != nil && !q.readKey(m.Bins) {
			return nil
		}
		if m.Kind != scan.Sum && m.Kind != scan.SumOfSquares {
			continue
		}
		if q.measures > 1 && q.summed != m.Column || p.table.Columns[m.Column].Size() < 2 {
			return nil
		}
		q.summed, q.measures = m.Column, max(q.measures, 2)
		if m.Kind == scan.SumOfSquares {
			q.measures = 3
		}
		q.cut(m.Column, 0)
	}
	for index, starts := range q.starts {
		if !canBeAxis(&p.table.Columns[index]) {
			return nil
		}
		starts = append(starts, 0)
		slices.Sort(starts)
		q.starts[index] = slices.Compact(starts)
	}
	q.box = q.findBox()
	return q
}

func (q *Question) cut(index int, code uint32) {
	q.starts[index] = append(q.starts[index], min(code, q.plan.table.Columns[index].Null()))
}

func (q *Question) readWhere() bool {
	var conditions []*scan.Filter
	if where := q.plan.Scan.Where; where != nil && where.Op == scan.OpAnd {
		conditions = where.Children
	} else if where != nil {
		conditions = []*scan.Filter{where}
	}
	for _, f := range conditions {
		if f.Op != scan.OpIn || f.Column != scan.DayColumn {
			q.where = append(q.where, f)
			continue
		}
		for d := range q.offsets {
			if !isAmong(f.Spans, uint32(d)) {
				q.offsets[d] = -1
			}
		}
	}
	return !slices.ContainsFunc(q.where, func(f *scan.Filter) bool { return !q.readFilter(f) })
}

func isDayKey(key *scan.Key) bool { return key.Cases == nil && key.Column == scan.DayColumn }

func (q *Question) readKeys() bool {
	stride := q.plan.Scan.Groups()
	for i := range q.plan.Scan.Keys {
		key := &q.plan.Scan.Keys[i]
		stride /= key.Groups
		if !isDayKey(key) {
			if !q.readKey(key) {
				return false
			}
			continue
		}
		for d, offset := range q.offsets {
			group := groupOfCode(key, uint32(d))
			q.offsets[d] = offset + stride*group
			if offset < 0 || group < 0 {
				q.offsets[d] = -1
			}
		}
	}
	return true
}

func (q *Question) readKey(key *scan.Key) bool {
	if key.Cases != nil {
		return !slices.ContainsFunc(key.Cases, func(c scan.Case) bool { return !q.readFilter(c.When) })
	}
	if isDayKey(key) || key.Groups > maxSharedCells {
		return false
	}
	bands := key.Bands
	if bands == nil {
		bands = []scan.Band{{Last: uint32(key.Groups - 1), Width: 1}}
	}
	for _, band := range bands {
		q.cut(key.Column, band.First)
		q.cut(key.Column, band.Last+1)
		for code := uint64(band.First); band.Width > 0 && code <= uint64(band.Last); code += uint64(band.Width) {
			q.cut(key.Column, uint32(code))
		}
	}
	return true
}

func (q *Question) readFilter(f *scan.Filter) bool {
	if f == nil {
		return true
	}
	q.tests++
	if q.tests > maxQuestionTests || f.Op == scan.OpAtMost || f.Op == scan.OpIn && f.Column == scan.DayColumn {
		return false
	}
	for _, span := range f.Spans {
		q.cut(f.Column, span.First)
		q.cut(f.Column, span.Last+1)
	}
	return !slices.ContainsFunc(f.Children, func(child *scan.Filter) bool { return !q.readFilter(child) })
}

// SharedTable returns the shared table that answers the question and those like it: all of a category's values
// or of its first letters, and the question's own bands of a number. It is nil if that is too large.
func (q *Question) SharedTable() *SharedTable {
	var axes []axis
	for _, index := range slices.Sorted(maps.Keys(q.starts)) {
		next, err := q.axisFor(index)
		if err != nil {
			return nil
		}
		axes = append(axes, next)
	}
	table, _ := newSharedTable(q.plan.table, axes, q.summed, q.measures) // nil after an error
	return table
}

// mostPrefixLetters is as far as lists of codes, such as ICD-10's, have chapters and categories.
const mostPrefixLetters = 3

func (q *Question) axisFor(index int) (axis, error) {
	table := q.plan.table
	c := &table.Columns[index]
	if c.Numeric() {
		return bandedAxis(table, index, q.starts[index]), nil
	}
	for letters := 1; c.Type == schema.Category && letters <= mostPrefixLetters; letters++ {
		// A prefix that leaves most of the classes would only split the demand between two tables.
		if a := prefixAxis(table, index, letters); a.separates(q.starts[index]) && 2*len(a.starts) <= len(c.Values) {
			return a, nil
		}
	}
	return wholeAxis(table, index)
}

// Position returns that of the table whose rows it asks about.
func (q *Question) Position() int { return q.plan.table.Position }

// MatchTime estimates the part of Blend's work that does not grow with the days.
func (q *Question) MatchTime() time.Duration {
	const usualCells = 1000
	return addendTime * time.Duration(min(maxFitSteps, (1+q.tests)*usualCells))
}

// tellsApart reports whether all codes in each of a shared table's classes of a column count alike for the question.
func (q *Question) tellsApart(t *SharedTable, column int) bool {
	at := t.axisOf(column)
	return at >= 0 && t.axes[at].separates(q.starts[column])
}

// Fits reports whether a shared table can answer the question without any other.
func (q *Question) Fits(t *SharedTable) bool {
	if t.schema != q.plan.table || q.measures > t.measures || q.measures > 1 && q.summed != t.summed || len(q.starts) > len(t.axes) {
		return false
	}
	for column := range q.starts {
		if !q.tellsApart(t, column) {
			return false
		}
	}
	return true
}

// separates reports whether each of some codes starts a class.
func (a *axis) separates(codes []uint32) bool {
	return !slices.ContainsFunc(codes, func(code uint32) bool { return a.starts[a.classOf(code)] != code })
}

func isAmong(spans []scan.Span, code uint32) bool {
	at, _ := slices.BinarySearchFunc(spans, code, func(span scan.Span, code uint32) int { return int(span.Last) - int(code) })
	return at < len(spans) && spans[at].First <= code
}

// passesCodes tests a row's codes, by column, as a scan would.
func passesCodes(f *scan.Filter, codes []uint32) bool {
	if f == nil {
		return true
	}
	switch f.Op {
	case scan.OpIn:
		return isAmong(f.Spans, codes[f.Column])
	case scan.OpAnd:
		return passesAll(f.Children, codes)
	case scan.OpOr:
		return slices.ContainsFunc(f.Children, func(child *scan.Filter) bool { return passesCodes(child, codes) })
	case scan.OpNot:
		return !passesCodes(f.Children[0], codes)
	}
	return f.Op == scan.OpTrue
}

func passesAll(filters []*scan.Filter, codes []uint32) bool {
	return !slices.ContainsFunc(filters, func(f *scan.Filter) bool { return !passesCodes(f, codes) })
}

// groupOfCodes returns the group that a key gives a row's codes, or −1.
func groupOfCodes(key *scan.Key, codes []uint32) int {
	if key.Cases == nil {
		return groupOfCode(key, codes[key.Column])
	}
	for _, c := range key.Cases {
		if passesCodes(c.When, codes) {
			return int(c.Group)
		}
	}
	return -1
}

func groupOfCode(key *scan.Key, code uint32) int {
	if key.Bands == nil && int(code) < key.Groups {
		return int(code)
	}
	at, _ := slices.BinarySearchFunc(key.Bands, code, func(band scan.Band, code uint32) int { return int(band.Last) - int(code) })
	if at == len(key.Bands) || code < key.Bands[at].First {
		return -1
	}
	band := key.Bands[at]
	if band.Width == 0 {
		return int(band.Group)
	}
	return int(band.Group + (code-band.First)/band.Width)
}
