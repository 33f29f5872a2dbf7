package slab

import (
	"errors"
	"slices"
	"sort"
)

// A field is the place of a day or a column in the words of a packed row.
type field struct {
	Place
	word, shift int
}

// packedRows has one table's rows, by patient. A row is a few words. The day is in the top bits of the first, and the
// columns follow in order, so that rows compare as their words do.
type packedRows struct {
	layout *Layout
	table  int
	fields []field // the day, and then the columns
	width  int     // the words of a row
	// A patient's rows are those from starts[patient] up to starts[patient+1].
	starts []int
	words  []uint64
}

var (
	errMiscounted = errors.New("its rows are not those that were counted")
	errOutOfRange = errors.New("a row has a day, a column or a code that the layout lacks")
	errOutOfOrder = errors.New("its days are out of order")
)

// read replaces the rows with those of a table, in the same memory if that is large enough.
func (p *packedRows) read(l *Layout, table int, source Source, counts Counts) error {
	p.layOut(l, table)
	p.starts = append(p.starts[:0], 0)
	for patient := range counts.Patients() {
		p.starts = append(p.starts, p.starts[patient]+counts.Of(patient)[table])
	}
	size := p.starts[counts.Patients()] * p.width
	p.words = slices.Grow(p.words[:0], size)[:size]

	next, latest := slices.Clone(p.starts[:counts.Patients()]), 0
	var packed []uint64
	err := source.Batches(table, func(batch Batch) (err error) {
		dayNumber := int(batch.Day - l.Days.First)
		switch {
		case l.Tables[table].IsUndated():
			dayNumber = 0
		case !l.Days.Contains(batch.Day):
			return errOutOfRange
		case dayNumber < latest:
			return errOutOfOrder
		}
		latest = dayNumber
		if packed, err = p.pack(packed, dayNumber, batch); err != nil {
			return err
		}
		return p.deal(packed, batch.Patients, next)
	})
	if err == nil && !slices.Equal(next, p.starts[1:]) {
		return errMiscounted
	}
	return err
}

func (p *packedRows) layOut(l *Layout, table int) {
	p.layout, p.table, p.fields = l, table, nil
	word, free := 0, 64
	for _, place := range l.places(table)[1:] {
		if place.Bits > free {
			word, free = word+1, 64
		}
		free -= place.Bits
		p.fields = append(p.fields, field{place, word, free})
	}
	p.width = word + 1
}

// pack returns a batch's rows as words, in the memory of a buffer.
func (p *packedRows) pack(buffer []uint64, dayNumber int, batch Batch) ([]uint64, error) {
	columns, width := p.layout.Tables[p.table].Columns, p.width
	if len(batch.Values) > len(columns) {
		return nil, errOutOfRange
	}
	packed := append(buffer[:0], make([]uint64, len(batch.Patients)*width)...)
	for row := range batch.Patients {
		packed[row*width] = uint64(dayNumber) << p.fields[0].shift
	}
	for column, values := range batch.Values {
		f, most := p.fields[1+column], uint32(0)
		for row, value := range values {
			packed[row*width+f.word] |= uint64(value) << (f.shift & 63)
			most = max(most, value)
		}
		if most > columns[column].Size() {
			return nil, errOutOfRange
		}
	}
	return packed, nil
}

// deal puts each packed row at the next place of its patient.
func (p *packedRows) deal(packed []uint64, patients []uint32, next []int) error {
	words, width := p.words, p.width
	for row, patient := range patients {
		if int(patient) >= len(next) || next[patient]*width >= len(words) {
			return errMiscounted
		}
		to := next[patient] * width
		next[patient]++
		for word := range width {
			words[to+word] = packed[row*width+word]
		}
	}
	return nil
}

// sorted returns a patient's rows, after sorting those of each day.
func (p *packedRows) sorted(patient uint32) []uint64 {
	rows, width, dayShift := p.words[p.starts[patient]*p.width:p.starts[patient+1]*p.width], p.width, p.fields[0].shift
	for first, end := 0, 0; first < len(rows); first = end {
		for end = first + width; end < len(rows) && (rows[first]^rows[end])>>dayShift == 0; {
			end += width
		}
		if end == first+width {
			continue
		} else if width == 1 {
			slices.Sort(rows[first:end])
		} else {
			sort.Sort(wideRows{rows[first:end], width})
		}
	}
	return rows
}

// wideRows sorts rows of several words.
type wideRows struct {
	words []uint64
	width int
}

func (w wideRows) row(i int) []uint64 { return w.words[i*w.width:][:w.width] }
func (w wideRows) Len() int           { return len(w.words) / w.width }
func (w wideRows) Less(i, j int) bool { return slices.Compare(w.row(i), w.row(j)) < 0 }

func (w wideRows) Swap(i, j int) {
	a, b := w.row(i), w.row(j)
	for word := range a {
		a[word], b[word] = b[word], a[word]
	}
}
