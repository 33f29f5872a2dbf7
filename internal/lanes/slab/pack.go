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
	places []int // in words, of the rows of one batch
}

var (
	errMiscounted = errors.New("its rows are not those that were counted")
	errOutOfRange = errors.New("a row has a day, a column or a code that the layout lacks")
	errOutOfOrder = errors.New("its days are out of order")
)

// newPackedRows returns room for the largest table. Fresh memory is slow, so all tables use it in turn.
func newPackedRows(l *Layout, counts Counts) *packedRows {
	p, most := &packedRows{layout: l}, 0
	for table := range l.Tables {
		p.layOut(table, counts)
		most = max(most, p.starts[counts.Patients()]*p.width)
	}
	p.words = make([]uint64, most)
	return p
}

// read replaces the rows with those of a table.
func (p *packedRows) read(table int, source Source, counts Counts) error {
	p.layOut(table, counts)
	l := p.layout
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

func (p *packedRows) layOut(table int, counts Counts) {
	p.table, p.fields, p.starts = table, nil, append(p.starts[:0], 0)
	for patient := range counts.Patients() {
		p.starts = append(p.starts, p.starts[patient]+counts.Of(patient)[table])
	}
	word, free := 0, 64
	for _, place := range p.layout.places(table)[1:] {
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

// deal puts each packed row at the next place of its patient. Both the patient's entry and the place miss the cache.
// With a short loop for each, many of those misses overlap.
func (p *packedRows) deal(packed []uint64, patients []uint32, next []int) error {
	p.places = slices.Grow(p.places[:0], len(patients))[:len(patients)]
	words, places, width := p.words, p.places, p.width
	for row, patient := range patients {
		if int(patient) >= len(next) || next[patient]*width >= len(words) {
			return errMiscounted
		}
		places[row] = next[patient] * width
		next[patient]++
	}
	for word := range width {
		for row, to := range places {
			words[to+word] = packed[row*width+word]
		}
	}
	return nil
}

// sorted returns a patient's rows, after sorting those of each day.
func (p *packedRows) sorted(patient uint32) []uint64 {
	rows, width, dayShift := p.words[p.starts[patient]*p.width:p.starts[patient+1]*p.width], p.width, p.fields[0].shift
	for first := 0; first < len(rows); {
		end := first + width
		for end < len(rows) && (rows[first]^rows[end])>>dayShift == 0 {
			end += width
		}
		switch {
		case end == first+width:
		case width == 1:
			slices.Sort(rows[first:end])
		default:
			sort.Sort(wideRows{rows[first:end], width})
		}
		first = end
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
