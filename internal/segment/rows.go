package segment

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/planes"
	"ration/internal/schema"
)

// Rows holds one day's rows, column by column. Apart from Patients, a nil list stands for all zeros.
type Rows struct {
	Patients []uint32 // dense numbers within the bucket
	Sources  []uint32
	Keys     []uint64
	// Values has each column's value numbers: 0 for NULL, and otherwise the code plus 1.
	// Columns past its end are all NULL.
	Values [][]uint32
	// AreFurther has Build keep the earlier segment's rows of the day beside these. It needs CanSplice.
	AreFurther bool
}

// Rows decodes a day. It has the columns of the revision that the segment was built under, and
// Keys is nil if no row of the segment has a key. A day outside the segment has no rows.
func (s *Segment) Rows(d day.Day) (Rows, error) {
	first, count := s.rowsOf(day.Range{First: d, Last: d})
	var failure error
	get := func(section *section) []uint32 {
		if failure != nil || count == 0 {
			return nil
		}
		var planes planes.Planes
		if planes, failure = s.planes(section); failure != nil {
			return nil
		}
		return planes.Get(first, count)
	}
	rows := Rows{Patients: get(s.patients), Sources: get(s.labels[labelSource])}
	for c, shape := range s.period.Shape {
		rows.Values = append(rows.Values, get(s.columns[0][c]))
		shape.ToValues(rows.Values[c])
	}
	if s.widths[labelKeyLow]+s.widths[labelKeyHigh] > 0 {
		low, high := get(s.labels[labelKeyLow]), get(s.labels[labelKeyHigh])
		rows.Keys = make([]uint64, len(high))
		for row := range high {
			rows.Keys[row] = uint64(high[row])<<32 | uint64(low[row])
		}
	}
	if failure != nil {
		return Rows{}, failure
	}
	return rows, nil
}

// Owners decodes only the patients and the sources, of all days.
func (s *Segment) Owners() (Rows, error) {
	count := s.Len(s.Days)
	if count == 0 {
		return Rows{}, nil
	}
	patients, patientsErr := s.planes(s.patients)
	sources, sourcesErr := s.planes(s.labels[labelSource])
	if err := cmp.Or(patientsErr, sourcesErr); err != nil {
		return Rows{}, err
	}
	return Rows{Patients: patients.Get(0, count), Sources: sources.Get(0, count)}, nil
}

// storedRows is Rows as the planes hold them, with no list missing.
type storedRows struct {
	patients []uint32
	labels   [labels][]uint32
	columns  [][]uint32
}

// stored checks the rows against a table and a limit on patients' numbers, and converts them.
func (r Rows) stored(table *schema.Schema, patients uint32) (*storedRows, error) {
	count := len(r.Patients)
	if len(r.Values) > len(table.Columns) {
		return nil, fmt.Errorf("the rows have %d columns, and the table has %d", len(r.Values), len(table.Columns))
	}
	misfits := func(list []uint32) bool { return len(list) != 0 && len(list) != count }
	if misfits(r.Sources) || slices.ContainsFunc(r.Values, misfits) || len(r.Keys) != 0 && len(r.Keys) != count {
		return nil, errors.New("the lists of a day's rows differ in length")
	}
	if count > 0 && column.Largest(r.Patients) >= patients {
		return nil, errors.New("a patient's number is past the bucket's limit")
	}
	// It shares the lists that need no change.
	stored, zeros := &storedRows{patients: r.Patients}, make([]uint32, count)
	for label := range stored.labels {
		stored.labels[label] = zeros
	}
	if len(r.Sources) > 0 {
		stored.labels[labelSource] = r.Sources
	}
	if len(r.Keys) > 0 {
		low, high := make([]uint32, count), make([]uint32, count)
		for row, key := range r.Keys {
			low[row], high[row] = uint32(key), uint32(key>>32)
		}
		stored.labels[labelKeyLow], stored.labels[labelKeyHigh] = low, high
	}
	for c, shape := range planes.ShapeOf(table) {
		numbers := zeros
		if c < len(r.Values) && len(r.Values[c]) > 0 {
			if numbers = r.Values[c]; column.Largest(numbers) > shape.Size {
				return nil, fmt.Errorf("column %s holds a code outside its declared values", table.Columns[c].Name)
			}
		}
		if !shape.Category {
			numbers = slices.Clone(numbers)
			shape.ToStored(numbers)
		}
		stored.columns = append(stored.columns, numbers)
	}
	return stored, nil
}

// canonical returns the rows' positions, sorted by patient and then by all else. So the order
// in which the rows were given changes no byte of a file.
func (r *storedRows) canonical() []uint32 {
	sorted := sortedPositions(r.patients)
	others := slices.Concat(r.columns, r.labels[:])
	compare := func(a, b uint32) int {
		for _, numbers := range others {
			if numbers[a] != numbers[b] {
				return cmp.Compare(numbers[a], numbers[b])
			}
		}
		return 0
	}
	for first, end := 0, 0; first < len(sorted); first = end {
		for end < len(sorted) && r.patients[sorted[end]] == r.patients[sorted[first]] {
			end++
		}
		if end-first > 1 {
			slices.SortFunc(sorted[first:end], compare)
		}
	}
	return sorted
}

// sortedPositions returns the positions of some numbers, in ascending order of the numbers.
// It is a radix sort, which is several times as fast here as comparing.
func sortedPositions(numbers []uint32) []uint32 {
	const digitBits = 11
	sorted := make([]uint32, len(numbers))
	var union uint32
	for position, number := range numbers {
		sorted[position], union = uint32(position), union|number
	}
	if slices.IsSorted(numbers) { // as those of a single load are
		return sorted
	}
	spare := make([]uint32, len(numbers))
	for shift := 0; union>>shift != 0; shift += digitBits {
		var next [1<<digitBits + 1]uint32
		for _, number := range numbers {
			next[number>>shift%(1<<digitBits)+1]++
		}
		for digit := range 1 << digitBits {
			next[digit+1] += next[digit]
		}
		for _, position := range sorted {
			digit := numbers[position] >> shift % (1 << digitBits)
			spare[next[digit]] = position
			next[digit]++
		}
		sorted, spare = spare, sorted
	}
	return sorted
}
