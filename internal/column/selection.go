package column

import (
	"errors"
	"math/bits"
	"slices"
	"sync"

	"ration/internal/day"
	"ration/internal/schema"
)

// Selection gives out the rows of periods that pass a filter. It is safe for concurrent use.
//
// It decodes every row and then packs those that pass, with no branch on any row.
type Selection struct {
	scanner *Scanner
	columns []int
}

// Part picks the patients whose numbers have Index as their low Bits bits. The zero Part is everybody.
// Within a part, number >> Bits is again a dense number.
type Part struct{ Index, Bits uint32 }

// Batch is the rows of one tile that pass. Their days ascend. Within a day their order means nothing.
type Batch struct {
	Patients []uint32
	Days     []day.Day
	// Values has value numbers for each chosen column. One above the column's size is a value that
	// a later revision added.
	Values [][]uint32
}

// BatchRows bounds the rows of a Batch.
const BatchRows = tileRows

// NewSelection checks a filter, in which DayColumn counts from days.First. A nil filter passes every row.
func NewSelection(table *schema.Schema, days day.Range, where *Filter, columns []int) (*Selection, error) {
	scan := &Scan{Days: days, Where: where}
	for _, column := range columns { // as sums, they are checked and count as read
		scan.Measures = append(scan.Measures, Measure{Kind: Sum, Column: column})
	}
	checked, err := Check(table, scan)
	if err != nil {
		return nil, err
	}
	checked.readsPatients = true
	s := &Selection{NewScanner(checked), slices.Clone(columns)}
	s.scanner.compile = s.compile
	return s, nil
}

func (s *Selection) compile(l layout) (*Program, error) {
	c := s.scanner.checked.newCompiler(l, s.scanner.kernels)
	c.present = c.input(input{kind: inputPresent})
	g := &gatherer{mask: c.output(c.and(c.filter(c.scan.Where), c.present)), patients: c.outputs(c.patientPlanes(), high)}
	for _, column := range s.columns {
		g.columns = append(g.columns, c.outputs(c.stored(column).resized(max(1, c.coding(column).planes)), high))
	}
	if c.tooLarge {
		return nil, errTooLarge
	}
	return c.program([]tally{{measures: noMeasures, counter: g, cost: 3 * (1 + len(s.columns)) * c.costs.laneByte}}), nil
}

// Read calls use for each tile of a period, even if none of its rows pass. The batch is valid only
// during the call. If use returns false, Read stops with ErrStopped.
func (s *Selection) Read(period *Period, sections Sections, part Part, use func(*Batch) bool) error {
	if part.Bits > 32 || uint64(part.Index)>>part.Bits != 0 {
		return errors.New("there is no such part of the patients")
	}
	if period.Days.Intersect(s.scanner.checked.scan.Days).Len() == 0 {
		return nil
	}
	suited, err := s.scanner.suit(s.scanner.latest(), period)
	if err != nil {
		return err
	}
	g := gatherings.Get().(*gathering)
	g.part, g.use, g.shapes = part, use, g.shapes[:0]
	for _, column := range s.columns {
		shape := ColumnShape{Category: true}
		if column < len(period.Shape) {
			shape = period.Shape[column]
		}
		g.shapes = append(g.shapes, shape)
	}
	w := suited.program.newWorker(nil)
	w.gathering = g
	err = w.addPeriod(period, sections, func() bool { return true })
	w.release()
	g.use = nil
	gatherings.Put(g)
	return err
}

// gathering is the state of one call of Read.
type gathering struct {
	part   Part
	use    func(*Batch) bool
	shapes Shape // of the chosen columns

	mask    vector
	numbers [][]uint32 // room for the patients, and then for each column
	values  [][]uint32
	days    [tileRows + 8]day.Day
	batch   Batch
}

var gatherings = sync.Pool{New: func() any { return new(gathering) }}

// gatherer takes a counter's place, and makes a Batch of each tile.
type gatherer struct {
	noTotals
	mask     operand
	patients []operand
	columns  [][]operand
}

func (r *gatherer) add(w *worker, _ *totals) {
	g := w.gathering
	g.maskPart(w.operands[r.mask], w.vectors(0, r.patients))
	for len(g.numbers) <= len(r.columns) {
		g.numbers = append(g.numbers, resident[uint32](tileRows))
	}
	patients := g.gather(w, r.patients, g.numbers[0])
	g.values = g.values[:0]
	for i, planes := range r.columns {
		g.values = append(g.values, g.gather(w, planes, g.numbers[1+i]))
		g.shapes[i].ToValues(g.values[i])
	}
	g.batch = Batch{patients, g.passingDays(w), g.values}
	w.stopped = !g.use(&g.batch)
}

// maskPart sets the mask to the passing rows whose patients are in the part.
func (g *gathering) maskPart(passing *vector, patients []*vector) {
	g.mask = *passing
	for bit := range int(g.part.Bits) {
		plane, flip := &constants[operandLow], uint64(g.part.Index>>bit&1)-1
		if bit < len(patients) {
			plane = patients[bit]
		}
		for at, word := range plane {
			g.mask[at] &= word ^ flip
		}
	}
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
		d := w.scan.Days.First + day.Day(int(w.firstDay)+i)
		eight := [...]day.Day{d, d, d, d, d, d, d, d}
		for row := done; row < upTo; row += len(eight) { // the next day writes over the excess
			*(*[len(eight)]day.Day)(g.days[row:]) = eight
		}
		done = upTo
	}
	return g.days[:done]
}
