package cohort

import (
	"math/rand/v2"
	"slices"

	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/schema"
)

// Rows are stored by day, and operators need them by patient. So a reading deals its rows onto shelves, each of
// which is for 1,024 patients. A shelf's rows then fit the core's cache, where they are put in order.
const (
	shelfBits     = 10
	shelfPatients = 1 << shelfBits
	pageRows      = 128
)

// Reading is the rows of a stored table that pass one filter. It serves all the Reads that differ only in their columns.
type Reading struct {
	Table   *schema.Schema
	Days    day.Range
	Where   *column.Filter
	Columns []int // never column.DayColumn

	index, position int // among the program's readings, and of the table
	identity        string
	shelved         bool // whether any step needs the rows themselves
	usesDays        bool
	folds           []*fold
}

func hasDays(table *schema.Schema) bool { return !table.IsUndated() }

func daysOf(table *schema.Schema, n *Node) day.Range {
	if !hasDays(table) {
		return day.UndatedRange
	}
	return n.Days
}

// days bounds the days on which one patient has rows in the reading.
func (r *Reading) days() amount { return amount{1, int64(r.Table.MostDays(r.Days))} }

func (r *Reading) rows() amount { return r.days().times(int64(max(1, r.Table.Unit.RowsPerDay))) }

// reading returns the reading that serves a Read, and the places of the Read's columns in it.
func (c *compiler) reading(n *Node) (*Reading, []int) {
	table := c.tables[n.Table]
	r := &Reading{Table: table, Days: daysOf(table, n), Where: n.Stored, index: len(c.readings), position: n.Table, identity: string(record(nil).rows(n))}
	if at := slices.IndexFunc(c.readings, func(other *Reading) bool { return other.identity == r.identity }); at >= 0 {
		r = c.readings[at]
	} else {
		c.readings = append(c.readings, r)
	}
	return r, each(n.Columns, func(stored int) (place int) {
		if stored == column.DayColumn {
			r.usesDays = true
			return stored
		}
		r.Columns, place = include(r.Columns, stored)
		return place
	})
}

// readingOfRows returns the reading that serves a Read, and asks it for no column.
func (c *compiler) readingOfRows(n *Node) *Reading {
	r, _ := c.reading(&Node{Table: n.Table, Days: n.Days, Stored: n.Stored})
	return r
}

func (r *Reading) shape(places []int) shape {
	return shape{r.rows(), each(places, func(place int) facts {
		if place == column.DayColumn {
			return facts{least: int64(r.Days.First), most: int64(r.Days.Last), alike: r.rows().perDay, distinct: r.days().total, ascending: true}
		}
		return between(0, int64(r.Table.Columns[r.Columns[place]].Size()), true)
	})}
}

// codeOf turns a stored value number into what a Read yields.
func codeOf(number uint32, size int64) int64 {
	return choose(number == 0, Null, min(int64(number)-1, size))
}

// shelf holds rows in the order in which they were read. A row is one word for its day and patient, and then its value numbers.
type shelf struct {
	page []uint32
	used int
	full [][]uint32
}

// shelve deals out the rows of a chunk whose patients are still wanted.
func (w *worker) shelve(r *Reading, chunk *Chunk) {
	rows, count := w.positions.take(len(chunk.Patients)), 0
	wanted, seen, shelves, width := w.wanted, w.seen[r.index], w.shelves[r.index], 1+len(r.Columns)
	for i, patient := range chunk.Patients {
		rows[count] = uint32(i)
		count += int(wanted[patient])
	}
	for _, row := range rows[:count] {
		patient := chunk.Patients[row]
		s := &shelves[patient>>shelfBits]
		if s.used == len(s.page) {
			w.turnPage(s, width)
		}
		words := s.page[s.used:][:width]
		words[0] = uint32(chunk.Days[row]-r.Days.First)<<shelfBits | patient%shelfPatients
		for c, values := range chunk.Values {
			words[1+c] = values[row]
		}
		s.used += width
		seen[patient] = 1
	}
}

// turnPage gives a shelf an empty page. The first has a random length, so that no one row is sure to cause this step.
func (w *worker) turnPage(s *shelf, width int) {
	rows := pageRows
	if s.page == nil {
		rows = 1 + rand.IntN(pageRows)
	} else {
		s.full = append(s.full, s.page)
	}
	s.page, s.used = w.state.positions.zeros(rows*width), 0
}

// makeRoomToUnshelve gives each shelved reading room for its fullest shelf. A random
// number of further rows keeps any one row from deciding how much memory that takes.
func (w *worker) makeRoomToUnshelve() {
	w.rooms = each(w.shelved, func(r *Reading) relation {
		width, rows := 1+len(r.Columns), 0
		for _, s := range w.shelves[r.index] {
			rows = max(rows, (len(s.full)+1)*pageRows)
		}
		rows += 1 + rand.IntN(shelfPatients+rows/4)
		room := relation{cleared(w.pacer, make([]uint32, rows)), make([]vector, width)}
		for c := range room.columns {
			room.columns[c] = cleared(w.pacer, make(vector, rows))
		}
		return room
	})
}

// unshelve returns the wanted patients' rows on the worker's shelf: their days, and then the reading's columns.
// The sort is by counting, so each patient's rows stay in the order of their days.
func (w *worker) unshelve(r *Reading, room relation) relation {
	s, width := &w.shelves[r.index][w.firstPatient>>shelfBits], 1+len(r.Columns)
	s.full = append(s.full, s.page[:s.used])
	var next [shelfPatients]uint32
	for _, page := range paced(w.pacer, s.full, pageRows*loopTime) {
		for at := 0; at < len(page); at += width {
			next[page[at]%shelfPatients]++
		}
	}
	wanted, rows := (*[shelfPatients]uint8)(w.wanted[w.firstPatient:]), uint32(0)
	for patient, count := range &next {
		mask := -uint32(wanted[patient])
		next[patient] = (rows + 1) & mask // other patients' rows all go to row 0, which is cut off
		rows += count & mask
		w.patientRows[patient] += count & mask
	}
	patients, columns := room.patients[:rows+1], room.columns
	sizes := w.values.take(len(columns))
	for c, stored := range r.Columns {
		sizes[1+c] = int64(r.Table.Columns[stored].Size())
	}
	days, firstDay := columns[0], int64(r.Days.First)
	for _, page := range paced(w.pacer, s.full, pageRows*2*width*loopTime) {
		for ; len(page) > 0; page = page[len(columns):] {
			patient := page[0] % shelfPatients
			at := next[patient]
			next[patient], patients[at], days[at] = at+uint32(wanted[patient]), patient, firstDay+int64(page[0]>>shelfBits)
			for c := 1; c < len(columns); c++ {
				columns[c][at] = codeOf(page[c], sizes[c])
			}
		}
	}
	return relation{patients, columns}.part(1, len(patients))
}

func (r relation) part(from, to int) relation {
	return relation{r.patients[from:to], each(r.columns, func(v vector) vector { return v[from:to] })}
}

func (c *compiler) read(n *Node) *step {
	r, places := c.reading(n)
	r.shelved, r.usesDays = true, true
	return &step{r.shape(places), [][]*Reading{{r}}, func(w *worker) relation {
		all := w.unshelved[r.index]
		from, _ := slices.BinarySearch(all.patients, uint32(w.from))
		to, _ := slices.BinarySearch(all.patients, uint32(w.to))
		return relation{all.patients[from:to], each(places, func(place int) vector { return all.columns[place-column.DayColumn][from:to] })}
	}}
}
