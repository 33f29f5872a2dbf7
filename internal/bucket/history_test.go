package bucket

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"ration/internal/day"
	"ration/internal/schema"
)

// historyDays reach to both sides of 1970.
var historyDays = day.Range{First: -60, Last: 130}

// longHistoryDays are for histories with limits on rows, and none on days.
var longHistoryDays = day.Range{First: -60, Last: 1100}

// A history gives the same random loads to the twin and to two copies of a bucket. One copy never merges,
// unless it is split. The other merges and restarts at random, runs short of memory, and gets the rows in other parcels.
type history struct {
	random        *rand.Rand
	dataset       *schema.Dataset
	files         *memoryFiles
	twin          twin
	calm, hurried *State
	days          day.Range
	census        twinCensus
}

func runHistory(seed uint64, mistake string) error {
	return runLimitedHistory(seed, mistake, schema.RowLimits{})
}

func runLimitedHistory(seed uint64, mistake string, rowLimits schema.RowLimits) error {
	random := rand.New(rand.NewPCG(seed, 0))
	limits := [][2]int{{0, 0}, {24, 3}, {60, 2}, {8, 1}, {5, 5}, {120, 8}}[seed%6]
	h := &history{random, newDataset(limits[0], limits[1]), newFiles(), twin{mistake: mistake}, Empty(allHashes), Empty(allHashes), historyDays, nil}
	if rowLimits.SpanDays() && seed%4 > 0 {
		h.dataset, h.days = newDataset(0, 0), longHistoryDays
	}
	for _, table := range h.dataset.Tables {
		table.RowLimits = rowLimits
	}
	if seed/6%2 == 1 {
		h.dataset, h.census = withShapes(h.dataset), twinCensus{}
	}
	var pinned *State
	var pinnedTwin twin
	for step := range 40 {
		var err error
		switch choice := random.IntN(40); {
		case step < 15 || choice > 5:
			err = h.load()
		case choice > 3:
			err = h.mergeIDs()
		case choice == 0:
			h.split()
		case choice == 1:
			h.erase()
		case choice == 2:
			h.retire()
		default:
			h.revise()
		}
		if err == nil {
			err = h.checkCensus()
		}
		if err != nil {
			return fmt.Errorf("step %d: %w", step, err)
		}
		if random.IntN(4) == 0 {
			h.hurried = restarted(h.hurried, h.files)
		}
		if random.IntN(step+1) == 0 {
			pinned, pinnedTwin = h.calm, h.twin
		}
	}
	if !bytes.Equal(manifestOf(h.calm, h.files), manifestOf(h.hurried, h.files)) {
		return errors.New("the two copies wrote different bytes")
	}
	return errors.Join(h.compare(h.hurried, h.twin), h.compare(pinned, pinnedTwin), h.checkMostDays(), h.checkMostRows())
}

func (h *history) load() error {
	r := h.random
	load := Load{Table: h.dataset.Tables[r.IntN(2)], Source: r.Uint32N(3), Kind: Kind(r.IntN(int(Adopt))), Seed: Seed{byte(r.Uint32())}}
	load.Rules = []Rules{0, UsualRules, UsualRules, UsualRules | KeepsApart}[r.IntN(4)]
	step, long := 26, 150
	if h.days == longHistoryDays {
		step, long = 182, 900 // so that many rows are 364 or 365 days apart
	}
	load.Days.First = h.days.First + day.Day(step*r.IntN(7)+r.IntN(3))
	load.Days.Last = min(h.days.Last, load.Days.First+day.Day([]int{0, 2, 2, 5, long}[r.IntN(5)]))
	sent, patients := make([]twinRow, r.IntN(50)), 0
	if load.Days.Len() > day.RunDays && r.IntN(3) > 0 { // a part of a history, mostly of strangers
		patients, load.Kind, load.Source = 5*r.IntN(4), Kind(r.IntN(2)), r.Uint32N(6)
	}
	for i := range sent {
		sent[i] = twinRow{table: load.Table.Position, day: load.Days.First + day.Day(r.IntN(load.Days.Len())), patient: hashOf(patients + r.IntN(6)), source: load.Source}
		sent[i].key = r.Uint64N(4) * uint64(load.Table.Position)
		for c, declared := range load.Table.Columns {
			sent[i].values[c] = r.Uint32N(declared.Size() + 1)
		}
	}
	inBucket, _ := divide(sent, func(row twinRow) bool { return h.calm.hashes.Contains(row.patient) })
	var want []twinTally
	h.twin, want = h.twin.apply(load, inBucket)

	whole := h.withRows(load, load.Days, sent)
	next, tallies, err := h.calm.Try(whole, h.files)
	if h.calm = next; err != nil {
		return err
	}
	r.Shuffle(len(sent), func(i, j int) { sent[i], sent[j] = sent[j], sent[i] })
	middle := load.Days.First + day.Day(r.IntN(load.Days.Len()))
	cut := h.withRows(load, load.Days, sent[:len(sent)/2])
	cut = h.withRows(cut, day.Range{First: load.Days.First, Last: middle}, sent[len(sent)/2:])
	cut = h.withRows(cut, day.Range{First: middle + 1, Last: load.Days.Last}, sent[len(sent)/2:])
	trial := &applier{load: cut, files: h.files, tallies: make([]Tally, len(want))}
	commit := &applier{load: cut, files: h.files, mostIdleRows: r.IntN(60)}
	if err := errors.Join(trial.apply(h.hurried), commit.apply(h.hurried)); err != nil {
		return err
	}
	cut.OnlyTallies = true
	_, dry, err := h.hurried.Try(cut, h.files)
	if h.hurried = commit.state; err != nil {
		return err
	}
	for i, one := range slices.Concat(tallies, trial.tallies, dry) {
		got := twinTally{int(one.Stored), int(one.Repeated), one.BeyondRows.Len(), one.BeyondDays.Len(), one.Erased, one.Changed, one.Removed, one.Unplaced}
		if got != want[i%len(want)] {
			return fmt.Errorf("a load of kind %d has the tally %+v, and the twin's is %+v", load.Kind, got, want[i%len(want)])
		}
	}
	return nil
}

func (h *history) withRows(load Load, days day.Range, sent []twinRow) Load {
	rows := make([]DayRows, days.Len())
	for i := range rows {
		rows[i].Day, rows[i].Codes = days.First+day.Day(i), make([][]uint32, len(load.Table.Columns))
	}
	for _, r := range sent {
		if days.Contains(r.day) {
			one := &rows[r.day-days.First]
			one.Patients, one.Keys = append(one.Patients, r.patient), append(one.Keys, r.key)
			for c, declared := range load.Table.Columns {
				one.Codes[c] = append(one.Codes[c], (r.values[c]+declared.Size())%(declared.Size()+1))
			}
		}
	}
	return withParcel(load, h.files, days, rows...)
}

func (h *history) change(next func(*State) *State, stays func(twinRow) bool) {
	h.calm, h.hurried = next(h.calm), next(h.hurried)
	h.twin.rows, _ = divide(h.twin.rows, stays)
}

func (h *history) split() {
	middle, takesLow := h.calm.hashes.First/2+h.calm.hashes.Last/2, h.random.IntN(2) == 0
	h.census.noteCut()
	h.change(func(s *State) *State {
		low, high, err := splitAt(s, h.dataset, middle, h.files)
		if takesLow {
			return must(low, err)
		}
		return must(high, err)
	}, func(r twinRow) bool { return r.patient < middle == takesLow })
}

func (h *history) erase() {
	patient := hashOf(h.random.IntN(6))
	h.twin.erased = append(h.twin.erased, patient)
	delete(h.census, patient)
	h.change(func(s *State) *State {
		return must(s.Erase([]*schema.Dataset{h.dataset}, []uint64{patient}, 0, h.files))
	},
		func(r twinRow) bool { return r.patient != patient })
}

func (h *history) retire() {
	before := historyDays.First + day.Day(h.random.IntN(60))
	h.census.noteRetired(h.twin.rows, before)
	h.change(func(s *State) *State { return must(s.Retire(h.dataset, before, 0, h.files)) }, func(r twinRow) bool { return r.day >= before })
}

// revise adds a code and a column to each table that has had a load.
func (h *history) revise() {
	unit, rowLimits := h.dataset.Tables[0].Unit, h.dataset.Tables[0].RowLimits
	h.dataset = newDataset(unit.DaysPerYear, unit.Burst)
	for _, table := range h.dataset.Tables {
		table.RowLimits = rowLimits
		table.ReservesShapes = h.census != nil
	}
	for position := range h.calm.firstNulls {
		table := h.dataset.Tables[position]
		table.Columns[0].Values = []string{"a", "b", "c", "d"}
		table.Columns = append(table.Columns, schema.Column{Name: "urgent", Type: schema.Boolean, Nullable: true})
	}
}

func (h *history) compare(s *State, w twin) error {
	surplus := map[twinRow]int{}
	for _, r := range storedRows(s, h.files, h.days) {
		surplus[r]++
	}
	for _, r := range w.rows {
		surplus[r]--
	}
	if maps.DeleteFunc(surplus, func(_ twinRow, count int) bool { return count == 0 }); len(surplus) > 0 || s.Rows() != int64(len(w.rows)) {
		return fmt.Errorf("the bucket counts %d rows and the twin %d, and they differ by %v", s.Rows(), len(w.rows), surplus)
	}
	return nil
}

// checkMostDays checks the bound that prices rely on, by counting.
func (h *history) checkMostDays() error {
	byPatient := map[uint64][]day.Day{}
	for one, isKept := range h.twin.kept {
		if isKept && one.table != twinDoubted {
			byPatient[one.patient] = append(byPatient[one.patient], one.day)
		}
	}
	for _, days := range byPatient {
		slices.Sort(days)
		for last := range days {
			for first := range last {
				if last-first+1 > h.dataset.Tables[0].Unit.MostDays(int(days[last]-days[first])+1) {
					return fmt.Errorf("too many days are kept: %v", days[first:last+1])
				}
			}
		}
	}
	return nil
}

// checkMostRows checks the bound that the heights of slabs rely on, by counting.
func (h *history) checkMostRows() error {
	for _, first := range h.twin.rows {
		for _, length := range []day.Day{365, 2000} {
			days := day.Range{First: first.day, Last: first.day + length - 1}
			own, _ := divide(h.twin.rows, func(r twinRow) bool {
				return r.patient == first.patient && r.table == first.table && days.Contains(r.day)
			})
			if len(own) > h.dataset.Tables[first.table].MostRows(days) {
				return fmt.Errorf("a patient has %d rows on %v", len(own), days)
			}
		}
	}
	return nil
}

// storedRows reads a bucket's rows as a scan would find them.
func storedRows(s *State, files Files, days day.Range) (all []twinRow) {
	patients := map[uint32]uint64{}
	for _, one := range must(s.readPatients(files)).numbers.list(0, s.Numbers()) {
		patients[one.number] = one.patient
	}
	for _, part := range slices.Concat(must(s.Segments(0, days)), must(s.Segments(1, days))) {
		built, within := must(part.Build(files)), part.Days().Intersect(days)
		for of := within.First; of <= within.Last; of++ {
			rows := must(built.Rows(of))
			for position, number := range rows.Patients {
				r := row{rows: &rows, position: int32(position)}
				all = append(all, twinRow{part.table, of, patients[number], r.source(), r.key(), [3]uint32{r.value(0), r.value(1), r.value(2)}})
			}
		}
	}
	return all
}

const histories = 120

func TestBucketAgreesWithItsTwin(t *testing.T) {
	t.Parallel()
	for seed := range uint64(histories) {
		if err := runHistory(seed, ""); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestHistoriesShowPlantedMistakes(t *testing.T) {
	t.Parallel()
	for _, mistake := range []string{
		"the first day never moves", "a removed row frees its day", "a source removes others' rows", "a key reaches another patient",
		"a correction stays on its day", "an erased patient comes back", "two sources repeat each other",
		"each source has its own places", "each table has its own days", "old days are forgotten", "later days don't count",
		"a row that comes again draws lots", "a merge passes the limits", "moved rows lose their source",
		"a merge leaves the old ID's days behind",
	} {
		seed := uint64(0)
		for seed < histories && runHistory(seed, mistake) == nil {
			seed++
		}
		if seed == histories {
			t.Errorf("no history shows the mistake that %s", mistake)
		}
	}
}

func someRowLimits(seed uint64) schema.RowLimits {
	return []schema.RowLimits{{RowsPerYear: 7}, {RowsPerPatient: 12}, {RowsPerYear: 5, RowsPerPatient: 11}, {RowsPerYear: 14}, {RowsPerYear: 1}}[seed%5]
}

func TestLimitsOnRowsAgreeWithTheTwin(t *testing.T) {
	t.Parallel()
	for seed := range uint64(histories / 2) {
		if err := runLimitedHistory(seed, "", someRowLimits(seed)); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
	for _, mistake := range []string{"later rows don't count", "leaving rows keep their room", "a new row takes a resent one's room"} {
		seed := uint64(0)
		for seed < histories && runLimitedHistory(seed, mistake, someRowLimits(seed)) == nil {
			seed++
		}
		if seed == histories {
			t.Errorf("no history shows the mistake that %s", mistake)
		}
	}
}
