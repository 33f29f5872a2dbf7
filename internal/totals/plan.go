// Package totals is the engine that answers a scan from running totals, in place of the rows. It has no clock, disk or network.
//
// A total holds a scan's measures over some days, with no filter, in a cell for every
// combination of codes in the columns that its filters and keys read. It answers any scan
// that has those measures and reads those columns, whatever its constants are.
//
// A cell counts the rows whose codes are at most its own in every column. A scan cuts
// each column into a few intervals, whose codes it treats alike, and needs only the cells
// at their ends: the corners. "age >= 41 AND wait < 91" reads 9 cells of 67,000. Which
// they are follows from the scan and the schema, so the time does not depend on the rows.
package totals

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
	"time"

	"ration/internal/day"
	"ration/internal/planes"
	"ration/internal/scan"
)

// noColumn stands for no column in a total's name.
const noColumn = -2

const (
	// A word of a cell adds up LimbBits of each row's value. It cannot overflow in
	// mostTotalDays of MaxRows each, so a wider value takes several words.
	mostTotalDays = 1 << 13

	// A total takes at most 64 MiB, and two words for each row that it is expected to have.
	mostTotalWords, mostWordsPerRow = 1 << 23, 2
	// mostCornerWords keeps the work on one total's corners near 100 µs, since it cannot pause.
	mostCornerWords = 1 << 16
	// mostTotalTests bounds the filters that are evaluated for each corner.
	mostTotalTests = 64

	// Measured times, which only choose between totals and rows. For each row:
	planePicoseconds   = 11     // reading one plane
	scatterPicoseconds = 200    // the least that squares or a histogram add to that
	digitPicoseconds   = 800    // an axis or a word of a cell, while a total is built
	missPicoseconds    = 10_000 // and reaching that cell, if the total has over cachedWords
	cachedWords        = 1 << 17

	cornerTime = 2 * time.Nanosecond  // one word of a corner, or one test of it
	wordTime   = 10 * time.Nanosecond // a word of fresh memory, and its running sums
)

// A Plan answers one scan from totals. It is safe for concurrent use.
type Plan struct {
	// Name is the same for the scans of a schema that the same totals answer.
	Name string
	// Words is the length of one total.
	Words int

	checked   *scan.Checked
	axes      []axis         // the widest first, so that the cells of narrow keys lie together
	measures  []scan.Measure // with no filter, unless it is that a column is not NULL
	cellWords int
	corners   int
	dayKeys   []scan.Digit
	dayRows   int64         // an estimate
	dayTime   time.Duration // of scanning those rows instead
}

// axis is one of a total's columns.
type axis struct {
	column, codes int
	ends          []uint32 // the last code of each interval
}

// For returns nil if the scan reads too many combinations of codes, counts
// patients, or tests the day. dayRows is an estimate, which must not tell of the rows.
func For(c *scan.Checked, dayRows int64) *Plan {
	t := &Plan{checked: c, corners: 1, dayRows: dayRows}
	t.dayKeys = slices.DeleteFunc(t.digits(), func(d scan.Digit) bool { return !d.Reads(scan.DayColumn) })
	r := c.NewUsage()
	t.visitGrid(r.AddFilter, r.AddKey)
	for _, m := range c.Scan.Measures {
		total := scan.Measure{Kind: scan.Count, Column: noColumn}
		switch m.Kind {
		case scan.Distinct:
			return nil
		case scan.Sum, scan.SumOfSquares:
			total.Kind, total.Column = m.Kind, m.Column
		}
		if t.isDeclared(m.Where) {
			total.Where = m.Where
		}
		t.measures, t.cellWords = append(t.measures, total), t.cellWords+t.limbs(total)
	}
	if r.Day || r.Tests > mostTotalTests || c.Days > mostTotalDays || !t.chooseAxes(r.Columns) {
		return nil
	}
	t.cutAxes()
	picoseconds := max(1, c.Planes()) * planePicoseconds
	for _, m := range c.Scan.Measures {
		if m.Kind == scan.SumOfSquares || m.Bins != nil {
			picoseconds += scatterPicoseconds
		}
	}
	t.dayTime = rowsTime(picoseconds, dayRows)
	routing := time.Duration(t.corners*(r.Tests+len(t.axes)*t.cellWords)) * cornerTime
	if t.corners*t.cellWords > mostCornerWords || routing > t.ScanTime(c.Days) {
		return nil
	}
	t.Name = t.name()
	return t
}

// visitGrid visits the filters and keys that are evaluated on a total's cells. A filter may be nil.
func (t *Plan) visitGrid(filter func(*scan.Filter), key func(*scan.Key)) {
	c := t.checked
	filter(c.Scan.Where)
	for i := range c.Scan.Keys {
		if k := &c.Scan.Keys[i]; !k.Reads(scan.DayColumn) {
			key(k)
		}
	}
	for _, m := range c.Scan.Measures {
		if m.Bins != nil {
			key(m.Bins)
		}
		if !t.isDeclared(m.Where) {
			filter(m.Where)
		}
	}
}

// isDeclared reports whether a filter passes just the rows in which one column is not NULL.
func (t *Plan) isDeclared(f *scan.Filter) bool {
	return f != nil && f.Op == scan.OpIn && f.Column != scan.DayColumn && len(f.Spans) == 1 && f.Spans[0] == scan.Span{First: 0, Last: t.checked.Null(f.Column) - 1}
}

// limbs returns the words that a total's measure takes in each cell.
func (t *Plan) limbs(m scan.Measure) int {
	switch m.Kind {
	case scan.Sum:
		return (bits.Len32(t.checked.Null(m.Column)) + planes.LimbBits - 1) / planes.LimbBits
	case scan.SumOfSquares:
		return (2*bits.Len32(t.checked.Null(m.Column)) + planes.LimbBits - 1) / planes.LimbBits
	}
	return 1
}

// chooseAxes reports whether a total of these columns is small enough for the scan's days.
func (t *Plan) chooseAxes(columns []bool) bool {
	t.Words = t.cellWords
	for column, read := range columns {
		if !read {
			continue
		}
		codes := int(t.checked.Null(column)) + 1
		t.axes, t.Words = append(t.axes, axis{column: column, codes: codes}), t.Words*codes
		if codes > mostCornerWords || !t.fits(t.checked.Days) {
			return false
		}
	}
	slices.SortStableFunc(t.axes, func(a, b axis) int { return cmp.Compare(b.codes, a.codes) })
	return t.Words > 0
}

func (t *Plan) fits(days int) bool {
	return int64(t.Words) <= min(mostTotalWords, int64(days)*t.dayRows*mostWordsPerRow)
}

func (t *Plan) cutAxes() {
	ends := cuts{}
	for _, a := range t.axes {
		ends[a.column] = make([]bool, a.codes)
	}
	t.visitGrid(ends.filter, ends.key)
	for i := range t.axes {
		a := &t.axes[i]
		for code, ends := range ends[a.column] {
			if ends || code == a.codes-1 {
				a.ends = append(a.ends, uint32(code))
			}
		}
		t.corners *= len(a.ends)
	}
}

func (t *Plan) name() string {
	name := binary.AppendVarint(make([]byte, 0, 32), int64(len(t.axes)))
	for _, a := range t.axes {
		name = binary.AppendVarint(name, int64(a.column))
	}
	for _, m := range t.measures {
		declared := noColumn
		if m.Where != nil {
			declared = m.Where.Column
		}
		name = binary.AppendVarint(binary.AppendVarint(append(name, byte(m.Kind)), int64(m.Column)), int64(declared))
	}
	return string(name)
}

// ScanTime estimates the time that a total saves, in place of the rows of this many days.
func (t *Plan) ScanTime(days int) time.Duration { return time.Duration(days) * t.dayTime }

// BuildTime estimates the time that a total of this many days costs.
func (t *Plan) BuildTime(days int) time.Duration {
	picoseconds := (len(t.axes) + t.cellWords) * digitPicoseconds
	if t.Words > cachedWords {
		picoseconds += missPicoseconds
	}
	return rowsTime(picoseconds, int64(days)*t.dayRows) + time.Duration(t.Words)*wordTime
}

// Suits reports whether a total of these days is of use: the scan has them all, in
// one group, and its corners are quicker to read than the rows.
func (t *Plan) Suits(days day.Range) bool {
	scanned, reading := t.checked.Scan.Days, time.Duration(t.corners*t.cellWords)*cornerTime
	if len(t.dayKeys) > 0 {
		reading *= time.Duration(2 + len(t.axes)) // each total may be routed by itself
	}
	if !scanned.Contains(days.First) || !scanned.Contains(days.Last) || !t.fits(days.Len()) || reading > t.ScanTime(days.Len()) {
		return false
	}
	group := t.groupOf(days.First)
	for d := days.First; len(t.dayKeys) > 0 && d <= days.Last; d++ {
		if t.groupOf(d) != group {
			return false
		}
	}
	return true
}

// groupOf returns what a day adds to a group's number, or NoCell.
func (t *Plan) groupOf(d day.Day) int {
	return scan.SumOffsets(t.dayKeys, uint32(d-t.checked.Scan.Days.First))
}

// digits returns the scan's keys, with their strides in groups.
func (t *Plan) digits() (digits []scan.Digit) {
	c := t.checked
	stride := c.Groups
	for i := range c.Scan.Keys {
		stride /= c.Scan.Keys[i].Groups
		digits = append(digits, scan.Digit{Key: &c.Scan.Keys[i], Stride: stride})
	}
	return digits
}

// rowsTime returns the time for some rows, each of which takes so many picoseconds.
func rowsTime(picoseconds int, rows int64) time.Duration {
	const picosecondsPerNanosecond = 1000
	return time.Duration(float64(picoseconds) * float64(rows) / picosecondsPerNanosecond)
}
