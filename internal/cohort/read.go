package cohort

import (
	"math/rand/v2"
	"slices"

	"ration/internal/day"
	"ration/internal/planes"
	"ration/internal/scan"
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
	Where   *scan.Filter
	Columns []int // never column.DayColumn

	index, position int // among the program's readings, and of the table
	identity        string
	shelved         bool // whether any step needs the rows themselves
	usesDays        bool
	single          bool // as in compiler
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
func (r *Reading) days() amount {
	if r.single {
		return once
	}
	return amount{1, int64(r.Table.MostDays(r.Days))}
}

func (r *Reading) rows() amount {
	if r.single {
		return once
	}
	return r.days().times(int64(max(1, r.Table.Unit.RowsPerDay)))
}

// reading returns the reading that serves a Read, and the places of the Read's columns in it.
func (c *compiler) reading(n *Node) (*Reading, []int) {
	table := c.tables[n.Table]
	r := &Reading{Table: table, Days: daysOf(table, n), Where: n.Stored, index: len(c.readings), position: n.Table, identity: string(record(nil).rows(n)), single: c.single}
	if at := slices.IndexFunc(c.readings, func(other *Reading) bool { return other.identity == r.identity }); at >= 0 {
		r = c.readings[at]
	} else {
		c.readings = append(c.readings, r)
	}
	return r, each(n.Columns, func(stored int) (place int) {
		if stored == scan.DayColumn {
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
		if place == scan.DayColumn {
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
	if w.narrowed {
		chunk = w.wantedRows(chunk)
	}
	if !w.onlyShelves() {
		markSeen(w.seen[r.index], chunk.Patients)
	}
	shelves, width := w.shelves[r.index], 1+len(r.Columns)
	for row := 0; row < len(chunk.Patients); {
		if row = deal(shelves, chunk, row, r.Days.First); row < len(chunk.Patients) {
			w.turnPage(&shelves[chunk.Patients[row]>>shelfBits], width)
		}
	}
}

func (w *worker) wantedRows(chunk *Chunk) *Chunk {
	rows, wanted, count := w.positions.take(len(chunk.Patients)), w.wanted, 0
	for i, patient := range chunk.Patients {
		rows[count] = uint32(i)
		count += int(wanted[patient])
	}
	rows, w.kept.Days, w.kept.Values = rows[:count], w.days[:count], w.kept.Values[:0]
	w.kept.Patients = pick(&w.positions, chunk.Patients, rows)
	for i, row := range rows {
		w.kept.Days[i] = chunk.Days[row]
	}
	for _, values := range chunk.Values {
		w.kept.Values = append(w.kept.Values, pick(&w.positions, values, rows))
	}
	return &w.kept
}

// deal puts rows on their shelves, from the first on. It returns the row that found its page full, or else the number of rows.
func deal(shelves []shelf, chunk *Chunk, first int, firstDay day.Day) int {
	patients, days, columns := chunk.Patients, chunk.Days[:len(chunk.Patients)], chunk.Values
	for row := uint(first); row < uint(len(patients)); row++ {
		s := &shelves[patients[row]>>shelfBits]
		used, page := uint(s.used), s.page
		if used >= uint(len(page)) {
			return int(row)
		}
		page[used], s.used = uint32(days[row]-firstDay)<<shelfBits|patients[row]%shelfPatients, int(used)+1+len(columns)
		for c := range columns {
			page[used+1+uint(c)] = columns[c][row]
		}
	}
	return len(patients)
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
		room := relation{planes.Fresh[uint32](w.pacer, rows), make([]vector, width)}
		for c := range room.columns {
			room.columns[c] = planes.Fresh[int64](w.pacer, rows)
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
		countPatients(&next, page, width)
	}
	wanted := (*[shelfPatients]uint8)(w.wanted[w.firstPatient:])
	rows := placePatients(&next, &w.patientRows, wanted)
	var places [pageRows]uint32
	for _, page := range paced(w.pacer, s.full, pageRows*2*width*loopTime) {
		placeRows(&next, wanted, places[:len(page)/width], page, room, int64(r.Days.First))
		for c, stored := range r.Columns {
			values, size := room.columns[1+c], int64(r.Table.Columns[stored].Size())
			for row, at := range places[:len(page)/width] {
				values[at] = codeOf(page[row*width+1+c], size)
			}
		}
	}
	return room.part(1, 1+int(rows))
}

// The next three are apart so that their variables stay in registers.

//go:noinline
func countPatients(counts *[shelfPatients]uint32, page []uint32, width int) {
	for at := uint(0); at < uint(len(page)); at += uint(width) {
		counts[page[at]%shelfPatients]++
	}
}

// placePatients turns counts into each wanted patient's first place, from 1 on. Other patients' rows all go to place 0.
//
//go:noinline
func placePatients(next, totals *[shelfPatients]uint32, wanted *[shelfPatients]uint8) (rows uint32) {
	for patient, count := range next {
		mask := -uint32(wanted[patient])
		next[patient] = (rows + 1) & mask
		rows += count & mask
		totals[patient] += count & mask
	}
	return rows
}

// placeRows puts a page's patients and days in a room, and lists their places.
//
//go:noinline
func placeRows(next *[shelfPatients]uint32, wanted *[shelfPatients]uint8, places, page []uint32, room relation, firstDay int64) {
	patients, days, width := room.patients, room.columns[0][:len(room.patients)], len(room.columns)
	for row := range places {
		word := page[row*width]
		patient := word % shelfPatients
		at := next[patient]
		next[patient], places[row], patients[at], days[at] = at+uint32(wanted[patient]), at, patient, firstDay+int64(word>>shelfBits)
	}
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
		return relation{all.patients[from:to], each(places, func(place int) vector { return all.columns[place-scan.DayColumn][from:to] })}
	}}
}
