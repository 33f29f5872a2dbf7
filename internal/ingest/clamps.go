package ingest

import (
	"math"
	"slices"

	"ration/internal/day"
	"ration/internal/schema"
	"ration/internal/trim"
)

// A clampedValue is a number that was out of its column's bounds.
type clampedValue struct {
	row    int // among the batch's selected rows
	column *schema.Column
	cut    float64 // how far it was moved, in units of the column's last place
}

// dayClamps are the clamped values of one day.
type dayClamps struct {
	lines []int64 // of the rows that have any
	cuts  map[*schema.Column]float64
}

func (c *dayClamps) has(line int64) (found bool) {
	if c != nil {
		_, found = slices.BinarySearch(c.lines, line)
	}
	return found
}

type clampsByDay map[day.Day]*dayClamps

func (c clampsByDay) on(of day.Day) *dayClamps {
	if c[of] == nil {
		c[of] = &dayClamps{cuts: map[*schema.Column]float64{}}
	}
	return c[of]
}

// noteClampedText notes a field's text if its problem is that it was clamped.
func (c *coder) noteClampedText(row int, f *field, problem Problem, text []byte, decimalMark byte) {
	if problem == BelowMin || problem == AboveMax || problem == MissingCode {
		value, _ := (&numberReader{mark: decimalMark}).read(plainText(text), f, 1)
		c.noteClamped(row, f.column, problem, value)
	}
}

// noteClamped notes a value that is out of bounds. A code for no value, such as 9999, was never part of a true sum.
// A literal column has such codes too, and nothing tells them from real values.
func (c *coder) noteClamped(row int, column *schema.Column, problem Problem, value int64) {
	cut := math.Abs(float64(value) - float64(min(max(value, column.Min), column.Max)))
	if problem == MissingCode || column.Literal {
		cut = 0
	}
	c.clamped = append(c.clamped, clampedValue{row, column, cut})
}

// keepClamps remembers the clamped values of a batch of the patient file, since they count for each visit that gets them.
func (t *patientTable) keepClamps(c *coder) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, value := range c.clamped {
		patient := c.hashes[value.row]
		if !slices.ContainsFunc(t.clamped[patient], func(other clampedValue) bool { return other.column == value.column }) {
			t.clamped[patient] = append(t.clamped[patient], value)
		}
	}
	c.clamped = c.clamped[:0]
}

// keepClamps adds a batch's clamped values, and those of its patients, to their days.
func (v *visitCoder) keepClamps() {
	if v.patients != nil && len(v.patients.clamped) > 0 {
		for row, patient := range v.hashes {
			for _, value := range v.patients.clamped[patient] {
				v.clamped = append(v.clamped, clampedValue{row, value.column, value.cut})
			}
		}
	}
	for _, value := range v.clamped {
		clamps := v.clamps.on(day.Day(v.vectors[0][value.row]))
		clamps.lines = append(clamps.lines, v.lines[value.row])
		clamps.cuts[value.column] += value.cut
	}
	v.clamped = v.clamped[:0]
}

// gatherClamps joins what the workers found. Each day's lines are then sorted and distinct.
func gatherClamps(workers []*visitCoder) clampsByDay {
	all := clampsByDay{}
	for _, worker := range workers {
		for of, found := range worker.clamps {
			clamps := all.on(of)
			clamps.lines = append(clamps.lines, found.lines...)
			for column, cut := range found.cuts {
				clamps.cuts[column] += cut
			}
		}
		worker.clamps = nil
	}
	for _, clamps := range all {
		slices.Sort(clamps.lines)
		clamps.lines = slices.Compact(clamps.lines)
	}
	return all
}

// Clamps says what the columns' bounds took from each day of the file.
func (d *Days) Clamps() []trim.Clamps {
	all, declared := make([]trim.Clamps, d.spill.days.Len()), d.plan.schema
	for of, found := range d.clamps {
		clamps := &all[of-d.spill.days.First]
		clamps.Rows = int64(len(found.lines))
		for _, position := range declared.NumericColumns() {
			clamps.Cuts = append(clamps.Cuts, float32(found.cuts[&declared.Columns[position]]))
		}
	}
	return all
}
