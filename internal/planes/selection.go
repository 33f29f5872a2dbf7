package planes

import (
	"math/bits"
	"slices"
	"sync"
	"unsafe"

	"ration/internal/day"
	"ration/internal/scan"
	"ration/internal/schema"
)

// Selection gives out the rows of periods that pass each of some filters. It is safe for concurrent use.
//
// Fetching and decoding the planes takes most of the time, so it does that once for all filters. It decodes
// every row, packs those that pass any filter, and packs them again for each. No branch depends on a row.
type Selection struct {
	scanner *Scanner
	choices []Choice
	columns []int // of all the choices
	days    bool  // whether any choice wants them
	none    Batch // of the first choice. It lets the caller pause.
}

// Choice asks a Selection for the patients of some rows, and perhaps for more of those rows.
type Choice struct {
	Where   *scan.Filter // nil passes every row
	Columns []int
	Days    bool
}

// Batch is the rows of one tile that pass a choice's filter. Their days ascend. Within a day their order means nothing.
type Batch struct {
	Choice   int
	Patients []uint32
	Days     []day.Day // nil unless the choice wants them
	// Values has value numbers for each chosen column. One above the column's size is a value that
	// a later revision added.
	Values [][]uint32
}

// BatchRows bounds the rows of a Batch.
const BatchRows = tileRows

// NewSelection checks one or more choices, which must not change afterwards. In their filters DayColumn counts from days.First.
func NewSelection(table *schema.Schema, days day.Range, choices ...Choice) (*Selection, error) {
	s, spec, either := &Selection{choices: choices}, &scan.Scan{Days: days}, &scan.Filter{Op: scan.OpOr}
	s.none.Values = make([][]uint32, len(choices[0].Columns))
	for _, choice := range choices { // as measures, they are checked and count as read
		s.days, spec.Measures = s.days || choice.Days, append(spec.Measures, scan.Measure{Where: choice.Where})
		either.Children = append(either.Children, choice.Where)
		for _, column := range choice.Columns {
			if !slices.Contains(s.columns, column) {
				s.columns, spec.Measures = append(s.columns, column), append(spec.Measures, scan.Measure{Kind: scan.Sum, Column: column})
			}
		}
	}
	checked, err := scan.Check(table, spec)
	if err != nil {
		return nil, err
	}
	s.scanner = NewScanner(checked)
	s.scanner.checked.readsPatients, s.scanner.checked.narrowing = true, scan.NarrowingOf(table, days, either)
	s.scanner.compile = s.compile
	return s, nil
}

func (s *Selection) compile(l layout) (*Program, error) {
	c := s.scanner.checked.newCompiler(l, s.scanner.kernels)
	c.present = c.input(input{kind: inputPresent})
	g := &gatherer{Selection: s, patients: c.outputs(c.patientPlanes(), high)}
	for _, choice := range s.choices {
		g.masks = append(g.masks, c.output(c.and(c.filter(choice.Where), c.present)))
	}
	for _, column := range s.columns {
		g.planes = append(g.planes, c.outputs(c.stored(column).resized(max(1, c.coding(column).planes)), high))
	}
	if c.tooLarge {
		return nil, errTooLarge
	}
	return c.program([]tally{{measures: noMeasures, counter: g, cost: 3 * (1 + len(s.columns)) * c.costs.laneByte}}), nil
}

// Bytes estimates the memory that Read takes for an index, if the selection's days have so many rows.
func (s *Selection) Bytes(rows int64) int64 { return s.scanner.checked.remnantBytes(rows) }

// Prepare is as for a Scanner.
func (s *Selection) Prepare(period *Period, sections Sections) error {
	return s.scanner.Prepare(period, sections)
}

// Read calls use for each tile of a period and each choice, even if no row passes. The batch is valid only
// during the call. If use returns false, Read stops with ErrStopped.
func (s *Selection) Read(period *Period, sections Sections, use func(*Batch) bool) error {
	if period.Days.Intersect(s.scanner.checked.Scan.Days).Len() == 0 {
		return nil
	}
	suited, err := s.scanner.suitAmongRows(compiled{}, period, sections)
	if err != nil {
		return err
	}
	g := gatherings.Get().(*gathering)
	g.use, g.shapes = use, g.shapes[:0]
	g.pacer.Restart(func() bool { return use(&s.none) })
	for _, column := range s.columns {
		shape := ColumnShape{Category: true}
		if column < len(period.Shape) {
			shape = period.Shape[column]
		}
		g.shapes = append(g.shapes, shape)
	}
	if g.worker == nil || g.worker.Program != suited.program {
		if g.worker != nil {
			g.worker.release()
		}
		g.worker = suited.program.newWorker(nil, &g.pacer)
		g.worker.gathering = g
	}
	err = g.worker.addStored(period, sections)
	g.use, g.pacer = nil, Pacer{}
	gatherings.Put(g)
	return err
}

// gathering is the state of one call of Read.
type gathering struct {
	worker *worker // of the last call, which usually read the period before for the same selection
	use    func(*Batch) bool
	pacer  Pacer
	shapes Shape // of the selection's columns

	mask     vector // the tile's rows that pass any filter
	chosen   vector // of those rows, the ones that pass one filter
	all, one Batch  // likewise
	days     [tileRows + 8]day.Day
	rooms    [][]uint32 // each for a number of every row
}

var gatherings = sync.Pool{New: func() any { return new(gathering) }}

func (g *gathering) room(index int) []uint32 {
	for len(g.rooms) <= index {
		g.rooms = append(g.rooms, resident[uint32](tileRows))
	}
	return g.rooms[index]
}

// gatherer takes a counter's place, and makes batches of each tile.
type gatherer struct {
	noTotals
	*Selection
	masks    []operand // by choice
	patients []operand
	planes   [][]operand // by the selection's column
}

func (r *gatherer) add(w *worker, _ *totals) {
	g := w.gathering
	g.mask = vector{}
	for _, mask := range r.masks {
		for at, word := range w.operands[mask] {
			g.mask[at] |= word
		}
	}
	g.all = Batch{Patients: g.gather(w, r.patients, g.room(0)), Values: g.all.Values[:0]}
	for i, planes := range r.planes {
		g.all.Values = append(g.all.Values, g.gather(w, planes, g.room(1+i)))
		g.shapes[i].ToValues(g.all.Values[i])
		w.Worked(w.kernels.costs.laneByte)
	}
	if r.days {
		g.all.Days = g.passingDays(w)
	}
	for choice := 0; choice < len(r.choices) && !w.stopped; choice++ {
		w.worked, w.stopped = 0, !g.use(r.batchOf(w, choice)) // which is a pause too
	}
}

// batchOf picks one choice's rows from those that pass any filter.
func (r *gatherer) batchOf(w *worker, choice int) *Batch {
	g := w.gathering
	if len(r.choices) == 1 && len(r.choices[0].Columns) == len(r.columns) {
		return &g.all
	}
	g.chosen = vector{}
	w.kernels.packBits(&g.chosen, w.operands[r.masks[choice]], &g.mask)
	rows, rooms := min((len(g.all.Patients)+w.dither(chunkRows))/chunkRows+1, tileChunks)*chunkRows, len(r.columns)
	pack := func(numbers []uint32) []uint32 {
		rooms++
		room := g.room(rooms)
		return room[:w.kernels.pack(room[:rows], numbers[:rows], g.chosen[:])]
	}
	g.one = Batch{Choice: choice, Patients: pack(g.all.Patients), Values: g.one.Values[:0]}
	for _, column := range r.choices[choice].Columns {
		g.one.Values = append(g.one.Values, pack(g.all.Values[slices.Index(r.columns, column)]))
	}
	if r.choices[choice].Days {
		days := pack((*[tileRows]uint32)(unsafe.Pointer(&g.days))[:])
		g.one.Days = unsafe.Slice((*day.Day)(unsafe.Pointer(unsafe.SliceData(days))), len(days))
	}
	return &g.one
}

// gather returns the numbers of the rows in the mask.
func (g *gathering) gather(w *worker, planes []operand, room []uint32) []uint32 {
	vectors, count := w.vectors(0, planes), 0
	fetches := ceilingDivide(len(w.stored), tileRows/stepRows*(1+len(g.shapes)))
	for first := 0; first < w.chunks*chunkRows; first += stepRows {
		lanes := w.lanes[:min(stepRows, w.chunks*chunkRows-first)]
		w.kernels.prefetch(w.takeAhead((fetches + 1) / 2))
		w.kernels.decode(vectors, &g.mask, first/chunkRows, lanes)
		w.kernels.prefetch(w.takeAhead(fetches / 2))
		count += w.kernels.pack(room[count:count+len(lanes)], lanes, g.mask[first/64:])
	}
	return room[:count]
}

// passingDays returns the day of each row in the mask.
func (g *gathering) passingDays(w *worker) []day.Day {
	var before [tileWords + 1]int // the passing rows in earlier words
	for at, word := range &g.mask {
		before[at+1] = before[at] + bits.OnesCount64(word)
	}
	done := 0
	for i, start := range w.dayStarts[1:][:w.days] {
		end := min(max(0, int(start-w.start)-w.tile*tileRows), tileRows)
		upTo := before[end/64] + bits.OnesCount64(g.mask[end/64%tileWords]&(1<<(end%64)-1))
		d := w.Scan.Days.First + day.Day(int(w.firstDay)+i)
		eight := [...]day.Day{d, d, d, d, d, d, d, d}
		for row := done; row < upTo; row += len(eight) { // the next day writes over the excess
			*(*[len(eight)]day.Day)(g.days[row:]) = eight
		}
		done = upTo
	}
	return g.days[:done]
}
