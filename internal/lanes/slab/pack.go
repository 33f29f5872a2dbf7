package slab

import (
	"errors"
	"math"
	"slices"
	"sort"
)

// A field is the place of a day or a column in the words of a packed row.
type field struct {
	Place
	word, shift int
}

// fields returns the places of a table's day and then of its columns, and the number of words of a row.
// The day is in the top bits of the first word, and the columns follow in order, so that rows compare as their words do.
func (l *Layout) fields(table int) (fields []field, width int) {
	word, free := 0, 64
	for _, place := range l.Places(table)[1:] {
		if place.Bits > free {
			word, free = word+1, 64
		}
		free -= place.Bits
		fields = append(fields, field{place, word, free})
	}
	return fields, word + 1
}

// RowWords returns the number of words that a table's row takes while slabs are built.
func (l *Layout) RowWords(table int) int {
	_, width := l.fields(table)
	return width
}

// packedRows has one table's rows of some patients, by patient.
type packedRows struct {
	layout *Layout
	table  int
	fields []field
	width  int
	// A patient's rows are those from starts[patient] up to starts[patient+1]. A patient who is left out has none.
	starts []uint32
	words  []uint64
}

var (
	errMiscounted = errors.New("its rows are not those that were counted")
	errOutOfRange = errors.New("a row has a day, a column or a code that the layout lacks")
	errOutOfOrder = errors.New("its days are out of order")
	errPastLimits = errors.New("a patient has more rows than the schema allows")
)

// newPackedRows returns room for the rows of some patients, in some words.
func newPackedRows(l *Layout, table int, counts Counts, patients []uint32, words []uint64, proceed func() bool) (*packedRows, error) {
	p := &packedRows{layout: l, table: table, starts: make([]uint32, counts.Patients()+1)}
	p.fields, p.width = l.fields(table)
	rows, isWanted := 0, make([]uint64, counts.Patients()/64+1) // which stays in the cache, as the counts would not
	for lane := range paced(len(patients), proceed) {
		if patient := patients[lane]; patient != nobody {
			isWanted[patient/64] |= 1 << (patient % 64)
		}
	}
	for patient := range paced(counts.Patients(), proceed) {
		rows += counts.rows[patient*counts.tables+table] * int(isWanted[patient/64]>>(patient%64)&1)
		p.starts[patient+1] = uint32(rows)
	}
	if rows*p.width > len(words) || rows >= leftOut {
		return nil, errors.New("there is no memory for its rows")
	}
	p.words = words[:rows*p.width]
	return p, nil
}

// leftOut is the next place of a patient whose rows are not wanted.
const leftOut = math.MaxUint32

// A dealer puts one source's rows into their places. Those follow the places of all earlier sources' rows.
type dealer struct {
	*packedRows
	next, ends []uint32 // by patient
	// The numbers of the first and the last day that has rows. The first is above the last while there is none.
	firstDay, lastDay int

	packed []uint64
	moves  []move // of one batch
}

type move struct{ from, to uint32 }

// dealers returns one for each source that was counted.
func (p *packedRows) dealers(counts Counts, proceed func() bool) (dealers []*dealer) {
	starts := p.starts
	for _, tables := range counts.bySource {
		d := &dealer{packedRows: p, next: make([]uint32, counts.Patients()), ends: make([]uint32, counts.Patients()), firstDay: math.MaxInt}
		for patient := range paced(counts.Patients(), proceed) {
			if d.next[patient], d.ends[patient] = starts[patient], starts[patient]+tables[p.table][patient]; p.starts[patient+1] == p.starts[patient] {
				d.next[patient], d.ends[patient] = leftOut, leftOut
			}
		}
		starts, dealers = d.ends, append(dealers, d)
	}
	return dealers
}

func (d *dealer) read(source Source) error {
	l := d.layout
	err := source.Batches(d.table, func(batch Batch) (err error) {
		dayNumber := int(batch.Day - l.Days.First)
		switch {
		case l.Tables[d.table].IsUndated():
			dayNumber = 0
		case !l.Days.Contains(batch.Day):
			return errOutOfRange
		case dayNumber < d.lastDay:
			return errOutOfOrder
		}
		d.firstDay, d.lastDay = min(d.firstDay, dayNumber), dayNumber
		if d.packed, err = d.pack(d.packed, dayNumber, batch); err != nil {
			return err
		}
		return d.deal(batch.Patients)
	})
	if err == nil && !slices.Equal(d.next, d.ends) {
		return errMiscounted
	}
	return err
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
func (d *dealer) deal(patients []uint32) error {
	d.moves = slices.Grow(d.moves[:0], len(patients))
	next, moves, packed, words, width := d.next, d.moves[:len(patients)], d.packed, d.words, d.width
	wanted := 0
	for row, patient := range patients {
		if int(patient) >= len(next) {
			return errMiscounted
		}
		to, isWanted := next[patient], uint32(0)
		if to != leftOut {
			isWanted = 1
		}
		moves[wanted], next[patient], wanted = move{uint32(row), to}, to+isWanted, wanted+int(isWanted)
	}
	for word := range width {
		for _, m := range moves[:wanted] {
			to := int(m.to)*width + word
			if to >= len(words) {
				return errMiscounted
			}
			words[to] = packed[int(m.from)*width+word]
		}
	}
	return nil
}

// of returns a patient's rows.
func (p *packedRows) of(patient uint32) []uint64 {
	return p.words[int(p.starts[patient])*p.width : int(p.starts[patient+1])*p.width]
}

// sorted returns a patient's rows, after sorting those of each day.
func (p *packedRows) sorted(patient uint32) []uint64 {
	rows, width, dayShift := p.of(patient), p.width, p.fields[0].shift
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
