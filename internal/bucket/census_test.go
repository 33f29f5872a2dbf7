package bucket

import (
	"encoding/binary"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"ration/internal/day"
	"ration/internal/lanes/shape"
	"ration/internal/privacy"
	"ration/internal/schema"
)

func withShapes(dataset *schema.Dataset) *schema.Dataset {
	for _, table := range dataset.Tables {
		table.ReservesShapes = true
	}
	return dataset
}

// A twinCensus is what a history expects of each patient's rank.
type twinCensus map[uint64]twinRank

type twinRank struct {
	highest shape.Class
	retired [2]int // rows since the last cut
}

func (c twinCensus) noteRetired(rows []twinRow, before day.Day) {
	for _, r := range rows {
		if rank := c[r.patient]; r.day < before && c != nil {
			rank.retired[r.table]++
			c[r.patient] = rank
		}
	}
}

func (c twinCensus) noteCut() {
	for patient, rank := range c {
		c[patient] = twinRank{highest: rank.highest}
	}
}

func (h *history) checkCensus() error {
	if h.census == nil {
		return nil
	}
	s := must(h.hurried.readPatients(h.files))
	stored := must(s.census.read(h.files))
	for _, one := range s.numbers.list(0, s.Numbers()) {
		rank := h.census[one.patient]
		rows := rank.retired
		for _, r := range h.twin.rows {
			if r.patient == one.patient {
				rows[r.table]++
			}
		}
		rank.highest = max(rank.highest, shape.NewLadder(h.dataset).ClassOf(rows[:]))
		h.census[one.patient] = rank
		got := [2]int{int(at(stored.rows, 0).of(one.number)), int(at(stored.rows, 1).of(one.number))}
		if class := shape.Class(stored.classes.of(one.number)); got != rows || class != rank.highest {
			return fmt.Errorf("a patient has class %d and %v rows, and should have %d and %v", class, got, rank.highest, rows)
		}
	}
	return nil
}

// A clinic has a bucket under a cap that is so small that two draws of noise never give the same shape.
type clinic struct {
	dataset *schema.Dataset
	files   *memoryFiles
}

var clinicDays = day.Range{First: 0, Last: 99}

func newClinic() clinic {
	dataset := withShapes(newDataset(365, 1))
	for _, table := range dataset.Tables {
		table.Cap.Rho = privacy.MaxRho / 1e9
	}
	dataset.Unit = dataset.Tables[0].Unit
	return clinic{dataset, newFiles()}
}

// load gives each patient below a number one visit on each of some days.
func (c clinic) load(seed byte, first, last day.Day, patients int) Load {
	hashes := make([]uint64, patients)
	for i := range hashes {
		hashes[i] = hashOf(i)
	}
	var rows []DayRows
	for of := first; of <= last; of++ {
		rows = append(rows, visitsOf(of, hashes...))
	}
	load := loadOf(c.dataset.Tables[0], Replace, c.files, rows...)
	load.Seed, load.Rules, load.StatedPatients = Seed{seed}, UsualRules, 100
	return load
}

func (c clinic) after(s *State, loads ...Load) *State {
	for _, load := range loads {
		s = must(s.Apply(load, c.files))
	}
	return s
}

func (c clinic) shapeOf(s *State) shape.Shape {
	return must(s.Shape(shape.NewLadder(c.dataset), clinicDays))
}

// counted is the start of a stored counter.
type counted struct {
	Format       uint8
	Losses, Cuts uint32
	Steps        uint64
	Patients     [shape.Top]uint32 // from class 1
}

func countedBy(s *State) (c counted) {
	must(binary.Decode(must(s.census.counter.AppendBinary(nil)), binary.BigEndian, &c))
	c.Format = 0
	return c
}

func TestAllCopiesHaveOneShapeAndAnotherHistoryHasOtherNoise(t *testing.T) {
	t.Parallel()
	c := newClinic()
	first := c.after(Empty(allHashes), c.load(1, 0, 2, 50))
	second := c.after(first, c.load(2, 3, 5, 20))
	tried, _ := try(t, restarted(first, c.files), c.load(2, 3, 5, 20), c.files)
	for _, other := range []*State{tried, restarted(second, c.files)} {
		if !reflect.DeepEqual(c.shapeOf(other), c.shapeOf(second)) {
			t.Errorf("the copies have %v and %v", c.shapeOf(other), c.shapeOf(second))
		}
	}
	if again := c.after(first, c.load(3, 3, 5, 20)); countedBy(again) != countedBy(second) || reflect.DeepEqual(c.shapeOf(again), c.shapeOf(second)) {
		t.Error("a load that is repeated after a rollback has the same noise, or other counts")
	}
	if got, want := countedBy(second), (counted{Steps: 1, Patients: [shape.Top]uint32{1: 30, 2: 20}}); got != want {
		t.Errorf("the counter has %v", got)
	}
}

func TestAnErasureLeavesOnlyCounts(t *testing.T) {
	t.Parallel()
	c := newClinic()
	before := c.after(Empty(allHashes), c.load(1, 0, 2, 1))
	after := must(before.Erase([]*schema.Dataset{c.dataset}, []uint64{hashOf(0)}, 7, c.files))
	if stored := c.files.files[after.census.file.name]; !slices.Equal(stored, (&ranks{stamp: 7}).encode(allHashes)) {
		t.Errorf("the ranks of nobody are %v", stored)
	}
	if !reflect.DeepEqual(c.shapeOf(after), c.shapeOf(before)) || countedBy(after) != countedBy(before) {
		t.Error("the erasure changed the shape")
	}
	if stranger := must(before.Erase([]*schema.Dataset{c.dataset}, []uint64{hashOf(1)}, 7, c.files)); stranger.census.file == restarted(before, c.files).census.file {
		t.Error("the file's name shows that the bucket had no such patient")
	}
	halves := func(s *State) shape.Shape {
		low, high, err := splitAt(s, c.dataset, 1<<63, c.files)
		return append(c.shapeOf(must(low, err)), c.shapeOf(high)...)
	}
	if reflect.DeepEqual(halves(before), halves(after)) {
		t.Error("a cut has the same noise with and without the patient")
	}
}

// The whole bucket has counted the patients who rise in such a load, so a step of its own would count them twice.
func TestLoadsFromBeforeACutJoinItsCount(t *testing.T) {
	t.Parallel()
	c := newClinic()
	halfOf := func(s *State) *State {
		_, high, err := splitAt(s, c.dataset, 1, c.files)
		return must(high, err)
	}
	first, second := c.load(1, 0, 2, 50), c.load(2, 3, 5, 20)
	want := counted{Cuts: 1, Patients: [shape.Top]uint32{1: 30, 2: 20}}
	half := halfOf(c.after(Empty(allHashes), first))
	first.LaterCuts, second.LaterCuts = 1, 1
	for _, s := range []*State{c.after(half, second), c.after(halfOf(Empty(allHashes)), first, second)} {
		if got := countedBy(s); got != want {
			t.Errorf("the counter has %v", got)
		}
	}
}

func TestOnlyALostRecordStartsTheCounterAgain(t *testing.T) {
	t.Parallel()
	c := newClinic()
	s := restarted(c.after(Empty(allHashes), c.load(1, 0, 2, 50), c.load(2, 30, 32, 20)), c.files)
	lose := func(kind FileKind, later ...Load) *State {
		lost := s.Files()[max(0, slices.IndexFunc(s.Files(), func(f File) bool { return f.Kind == kind }))]
		left := must(s.Lose(c.dataset, []day.Range{{First: 0, Last: 2}, {First: 30, Last: 32}}, later, func(name Name) bool { return name == lost.Name && kind != "" }, c.files))
		return restarted(must(left.Recounted(c.dataset, 3, 99, c.files)), c.files)
	}
	// The same rows come back, and raise nobody.
	restoring, want := c.load(3, 0, 2, 50), countedBy(s)
	if want.Steps++; countedBy(c.after(lose(SegmentFile), restoring)) != want {
		t.Errorf("after a lost segment the counter has %v", countedBy(c.after(lose(SegmentFile), restoring)))
	}
	want = counted{Losses: 3, Patients: want.Patients}
	for _, left := range []*State{lose(RanksFile), lose("", c.load(3, 60, 62, 5))} {
		if countedBy(left) != want || left.Rows() != s.Rows() {
			t.Errorf("the counter has %v, for %d rows", countedBy(left), left.Rows())
		}
	}
	if got := countedBy(lose(NumbersFile)); got != (counted{Losses: 3}) {
		t.Errorf("with no rows left, the counter has %v", got)
	}
}

func TestAStoredBucketIsCountedOnce(t *testing.T) {
	t.Parallel()
	c, stored := newClinic(), newClinic()
	stored.files, stored.dataset.Tables[0].ReservesShapes = c.files, false
	s := stored.after(restarted(stored.after(Empty(allHashes), stored.load(1, 0, 2, 50)), c.files), stored.load(2, 3, 5, 20))
	if _, err := s.Shape(shape.NewLadder(c.dataset), clinicDays); !errors.Is(err, ErrNoShape) || manifestOf(s, c.files)[0] != manifestFormatWithRoom {
		t.Errorf("a bucket that has not paid has a shape, or a newer format: %v", err)
	}
	taking := Load{Table: c.dataset.Tables[0], Kind: TakeCensus, Seed: Seed{9}, Revisions: []*schema.Dataset{c.dataset}}
	s = c.after(s, taking, taking, c.load(3, 6, 6, 1))
	if got, want := countedBy(s), (counted{Steps: 1, Patients: [shape.Top]uint32{1: 30, 2: 19, 3: 1}}); got != want {
		t.Errorf("the counter has %v", got)
	}
}

func TestANightsLoadReadsNoOtherSegment(t *testing.T) {
	t.Parallel()
	c := newClinic()
	s := restarted(c.after(Empty(allHashes), c.load(1, 0, 83, 50)), c.files)
	for _, file := range s.Files() {
		if file.Kind == SegmentFile {
			delete(c.files.files, file.Name)
		}
	}
	if got := countedBy(restarted(c.after(s, c.load(2, 84, 84, 5)), c.files)); got.Patients[9] != 45 || got.Patients[10] != 5 {
		t.Errorf("the counter has %v", got)
	}
}

// The model of package shape supposes that a patient changes no step, and is counted once in each class up to their highest.
func TestNeighboursDifferByOnePatientInEachClassOnce(t *testing.T) {
	t.Parallel()
	c := newClinic()
	with, without := Empty(allHashes), Empty(allHashes)
	for i, one := range []struct {
		first, last day.Day
		comes       bool
		class       shape.Class
	}{{0, 2, false, 0}, {0, 2, true, 2}, {0, 2, false, 2}, {0, 2, true, 2}, {3, 19, true, 7}, {0, 19, false, 7}, {40, 59, true, 7}, {0, 19, true, 9}} {
		patients := 20
		if without = c.after(without, c.load(byte(i), one.first, one.last, patients)); one.comes {
			patients++
		}
		with = restarted(c.after(with, c.load(byte(i), one.first, one.last, patients)), c.files)
		want := countedBy(without)
		if one.class > shape.None {
			want.Patients[one.class-1]++
		}
		if got := countedBy(with); got != want {
			t.Errorf("after load %d the counter has %v, and should have %v", i, got, want)
		}
	}
}
