package bucket

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"

	"ration/internal/day"
	"ration/internal/lanes/shape"
	"ration/internal/schema"
)

// A bucket of a dataset that has shapes counts each patient's rows, so that a load finds who rises to a higher class
// without reading the history. journal/shapes.md has the argument.

// A census is a bucket's counter, and the ranks of its patients. It is immutable.
type census struct {
	counter shape.Counter
	file    stored                // of the ranks
	ranks   atomic.Pointer[ranks] // nil until the file is read
}

// ranks says how much room each patient needs. It has nothing of an erased patient.
type ranks struct {
	// classes has each one's highest class since the counter started.
	classes paged
	// rows has, for each table with days, each one's stored rows. It also has those that were retired
	// since the last cut, because a retirement reads no segment. Their days stay kept, so they pay for the class.
	rows []paged
	// stamp is that of the last load. It gives the file a new name whether or not a patient was there, as it does a segment.
	stamp uint64
}

func newCensus(counter shape.Counter, r *ranks) *census {
	c := &census{counter: counter}
	c.ranks.Store(r)
	return c
}

// ErrNoShape says that a bucket's loads have not counted its patients.
var ErrNoShape = errors.New("the bucket has no shape")

// Shape returns slabs that have room for all of the bucket's rows, if those are on these days. It reads no file.
// The State must be that of committed loads. After a cut, it must have all loads that were committed before the cut: see Load.LaterCuts.
func (s *State) Shape(ladder *shape.Ladder, days day.Range) (shape.Shape, error) {
	if s.census == nil {
		return nil, ErrNoShape
	}
	return s.census.counter.Shape(ladder, days), nil
}

// beginCounting has the editors of a State that nobody else sees yet count the rows that a load adds and removes.
func (s *State) beginCounting(load Load, files Files) error {
	if !load.mayRaiseClasses() || s.census == nil && !load.Table.ReservesShapes {
		return nil
	}
	before, err := s.census.read(files)
	if err == nil {
		s.counting = before.edit()
	}
	return err
}

// endCounting takes the counter's step for a load. The first such load is step 0.
func (s *State) endCounting(load Load) {
	if s.counting == nil {
		return
	}
	rises := s.counting.promote(load.Table)
	after, seed := s.counting.finish(load.Stamp), load.stepSeed()
	switch s.counting = nil; {
	case s.census == nil:
		s.startCensus(after, seed, 0, load.LaterCuts)
	case load.LaterCuts > 0:
		s.census = newCensus(s.census.counter.Repeat(seed, rises), after)
	default:
		s.census = newCensus(s.census.counter.Step(seed, rises), after)
	}
}

func (l *Load) mayRaiseClasses() bool { return !l.Kind.Withdraws() && l.Days.First != Undated }

func (l *Load) stepSeed() []byte { return appendUint64s(slices.Clone(l.Seed[:]), l.Stamp) }

func (s *State) startCensus(r *ranks, seed []byte, losses, cuts uint32) {
	counter := shape.Start(slices.Concat(s.seed[:], seed), s.hashes.name(), losses, r.census())
	for range cuts { // the bucket before each may have shown a count of the same load
		counter = counter.Cut(s.hashes.name(), r.census())
	}
	s.census = newCensus(counter, r)
}

func (r Range) name() []byte { return appendUint64s(nil, r.First, r.Last) }

// takeCensus applies a load of the kind TakeCensus.
func (s *State) takeCensus(load Load, files Files) (*State, error) {
	next, err := s.readPatients(files)
	if err != nil || s.census != nil {
		return next, err
	}
	counted, err := next.countRows(load.Revisions[0], paged{}, load.Stamp, files)
	if err == nil {
		next.startCensus(counted, load.stepSeed(), 0, load.LaterCuts)
	}
	return next, err
}

// Recounted is for a State that Lose returned, if its dataset has shapes. It counts the rows that are left, and starts the counter
// again if that was given up. losses is how often the dataset has given up files, this time included, and history is that of its loads.
func (s *State) Recounted(dataset *schema.Dataset, losses uint32, history uint64, files Files) (*State, error) {
	before, err := s.census.read(files)
	if err != nil {
		return nil, err
	}
	next := s.clone()
	counted, err := next.countRows(dataset, before.classes, before.stamp^history, files)
	switch {
	case err != nil:
		return nil, err
	case s.census != nil: // nobody has more rows than before, so nobody rises
		next.census = newCensus(s.census.counter, counted)
	default: // if the seed is lost too, then so are all rows, and step 0 counts nobody
		next.startCensus(counted, appendUint64s(nil, history), losses, 0)
	}
	return next, nil
}

// countRows reads the patients of all segments, and returns their ranks, given their highest classes so far.
func (s *State) countRows(dataset *schema.Dataset, classes paged, stamp uint64, files Files) (*ranks, error) {
	counting := (&ranks{classes: classes}).edit()
	for _, key := range s.partKeys() {
		if key.run == Undated.Run() {
			continue
		}
		built, err := s.parts[key].Build(files)
		if err != nil {
			return nil, err
		}
		rows, err := built.Owners()
		if err != nil {
			return nil, err
		}
		counting.replace(key, nil, openDay{}.with(rows))
	}
	for _, table := range dataset.Tables {
		counting.promote(table)
	}
	return counting.finish(stamp), nil
}

// without returns the census without the ranks of some patients. The counter keeps them, since taking one out would count them again.
func (c *census) without(numbers []uint32, stamp uint64, files Files) (*census, error) {
	if c == nil {
		return nil, nil
	}
	before, err := c.read(files)
	if err != nil {
		return nil, err
	}
	counting := before.edit()
	for _, number := range numbers {
		*counting.classes.at(number) = 0
		for table := range counting.rows {
			*counting.rows[table].at(number) = 0
		}
	}
	return newCensus(c.counter, counting.finish(stamp)), nil
}

// cut returns the census of a half whose rows have been counted.
func (c *census) cut(h *half, files Files) (*census, error) {
	whole, err := c.read(files)
	if err != nil {
		return nil, err
	}
	for number, own := range h.renumbered {
		if class := whole.classes.of(uint32(number)); own != inOtherHalf && class != 0 {
			*h.counting.classes.at(own) = class
		}
	}
	own := h.counting.finish(whole.stamp)
	// An erasure is no step. So after a rollback, only the counts tell a cut that follows one from a cut that doesn't.
	name := h.hashes.name()
	for _, patients := range own.census() {
		name = appendUint32s(name, uint32(patients))
	}
	return newCensus(c.counter.Cut(name, own.census()), own), nil
}

func (r *ranks) census() (patients shape.Census) {
	for number := range r.classes.len() {
		patients[r.classes.of(number)]++
	}
	patients[shape.None] = 0
	return patients
}

// A rankEditor makes the next ranks.
type rankEditor struct {
	classes pagedEditor
	rows    []pagedEditor
}

func (r *ranks) edit() *rankEditor {
	e := &rankEditor{classes: r.classes.edit()}
	for _, rows := range r.rows {
		e.rows = append(e.rows, rows.edit())
	}
	return e
}

func (e *rankEditor) rowsOf(table int) *pagedEditor {
	e.rows = append(e.rows, make([]pagedEditor, max(0, table+1-len(e.rows)))...)
	return &e.rows[table]
}

// replace notes that a day of a segment has other rows. It passes over a chunk that both have whole. A nil rankEditor counts nothing.
func (e *rankEditor) replace(key partKey, before, after openDay) {
	if e == nil || key.run == Undated.Run() {
		return
	}
	rows := e.rowsOf(key.table)
	count := func(c chunk, change uint32) {
		for position, number := range c.Patients {
			if !c.removed.Has(position) {
				*rows.at(number) += change
			}
		}
	}
	for _, old := range before {
		// Chunks keep their order, and only lose rows.
		if len(after) > 0 && after[0].Rows == old.Rows && after[0].left == old.left {
			after = after[1:]
			continue
		}
		if count(old, ^uint32(0)); len(after) > 0 && after[0].Rows == old.Rows {
			count(after[0], 1)
			after = after[1:]
		}
	}
	for _, added := range after {
		count(added, 1)
	}
}

// promote raises the class of each patient whose rows in a table have outgrown it.
func (e *rankEditor) promote(table *schema.Schema) (rises []shape.Rise) {
	for number, rows := range e.rowsOf(table.Position).changed {
		if from := shape.Class(e.classes.of(number)); !from.Holds(table, int(rows)) {
			to := shape.ClassIn(table, int(rows))
			*e.classes.at(number), rises = uint32(to), append(rises, shape.Rise{From: from, To: to})
		}
	}
	return rises
}

func (e *rankEditor) finish(stamp uint64) *ranks {
	r := &ranks{classes: e.classes.paged, stamp: stamp}
	for _, rows := range e.rows {
		r.rows = append(r.rows, rows.paged)
	}
	return r
}

// ranksFormat holds the bucket's range, so that no two buckets share a file, then the stamp, the classes, and then the rows of each table up to the last that has any.
// Each is its length up to its last value that isn't 0, and then those values as varints.
const ranksFormat = 1

func (r *ranks) encode(hashes Range) []byte {
	tables := len(r.rows)
	for tables > 0 && r.rows[tables-1].len() == 0 {
		tables--
	}
	data := appendUint64s(append(appendUint32s(nil, ranksFormat), hashes.name()...), r.stamp)
	for _, values := range append([]paged{r.classes}, r.rows[:tables]...) {
		data = appendUint32s(data, values.len())
		for number := range values.len() {
			data = binary.AppendUvarint(data, uint64(values.of(number)))
		}
	}
	return data
}

// read returns the ranks, and keeps them in memory. Those of a nil census are empty.
func (c *census) read(files Files) (*ranks, error) {
	if c == nil {
		return &ranks{}, nil
	}
	if known := c.ranks.Load(); known != nil {
		return known, nil
	}
	data, err := files.Read(c.file.name)
	if err != nil {
		return nil, err
	}
	d, err := newDecoder("the classes of a bucket's patients", data, ranksFormat)
	if err != nil {
		return nil, err
	}
	d.bytes(len(Range{}.name()))
	r := &ranks{stamp: d.uint64(), classes: d.paged()}
	for len(d.rest) > 0 {
		r.rows = append(r.rows, d.paged())
	}
	if err := d.finish(); err != nil {
		return nil, err
	}
	c.ranks.Store(r)
	return r, nil
}

func (c *census) merged(hashes Range, files Files) (*census, error) {
	if c == nil || c.file.exists() {
		return c, nil
	}
	next := newCensus(c.counter, c.ranks.Load())
	var err error
	next.file, err = write(files, c.ranks.Load().encode(hashes))
	return next, err
}

// appendTo appends the file of the ranks, and then the counter after its length.
func (c *census) appendTo(data []byte) ([]byte, error) {
	counter, err := c.counter.AppendBinary(nil)
	return append(appendUint32s(c.file.appendTo(data), uint32(len(counter))), counter...), err
}

func (d *decoder) census() (c *census, err error) {
	c = &census{file: d.stored()}
	c.counter, err = shape.ParseCounter(d.bytes(int(d.uint32())))
	return c, err
}
