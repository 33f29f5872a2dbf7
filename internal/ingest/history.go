package ingest

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/schema"
)

// A History brings each patient's days together: those in a file, and those that the dataset ever
// kept. It sorts them through a temporary file, by parts of the patients, so that memory doesn't
// grow with the rows. In that spill a "day" is a part, and a "line" is a day and its standing.
type History struct {
	days    *Days
	spill   *spill
	writers chan *spillWriter

	mutex sync.Mutex
	lost  map[day.Day]bool // the file's days whose record is lost
	blind map[day.Day]bool // the days on which anybody may have been kept
}

// Restore says which of the rows that lost days were ever given are in the file that replaces them.
type Restore string

// The answers.
const (
	RestoreAll  Restore = "all"
	RestoreSome Restore = "some"
)

// How a patient comes to have a day.
const (
	inFile = iota
	wasKept
	isDoubted

	standingBits = 2
)

// historyParts keeps a part of 600 million rows within 100 MB.
const historyParts = 512

// NewHistory returns a history that has the file's days. The caller closes it.
func (d *Days) NewHistory(ctx context.Context) (*History, error) {
	spill, err := newSpill(nil, day.Range{First: 0, Last: historyParts - 1})
	if err != nil {
		return nil, err
	}
	h := &History{
		days: d, spill: spill, writers: make(chan *spillWriter, runtime.GOMAXPROCS(0)),
		lost: map[day.Day]bool{}, blind: map[day.Day]bool{},
	}
	for range cap(h.writers) {
		h.writers <- spill.newWriter()
	}
	err = inParallel(ctx, d.spill.days, func(of day.Day) error {
		patients, err := d.spill.readPatients(of)
		if err != nil {
			return err
		}
		return h.add(of, patients, inFile)
	})
	if err != nil {
		h.Close()
		return nil, err
	}
	return h, nil
}

// Close frees the temporary file.
func (h *History) Close() { h.spill.file.Close() }

// Filter returns a filter of the file's patients, or the empty one if it has more than mostRows.
func (d *Days) Filter(mostRows int) (column.PatientFilter, error) {
	if d.report.Kept > int64(mostRows) {
		return nil, nil
	}
	filter := column.NewPatientFilter(int(d.report.Kept))
	filter.Add(column.Everybody)
	for of := d.spill.days.First; of <= d.spill.days.Last; of++ {
		patients, err := d.spill.readPatients(of)
		if err != nil {
			return nil, err
		}
		for _, patient := range patients {
			filter.Add(patient)
		}
	}
	return filter, nil
}

// AddRecord notes the patients who were ever kept on a day, and those who may have been.
// It may be called concurrently, and so may AddLost.
func (h *History) AddRecord(of day.Day, kept, doubted []uint64) error {
	if slices.Contains(doubted, column.Everybody) {
		h.note(h.blind, of)
		doubted = nil
	}
	return cmp.Or(h.add(of, kept, wasKept), h.add(of, doubted, isDoubted))
}

// AddLost notes one of the file's days whose record is lost. Which of a patient's days were kept
// depended on the order in which their rows came, so everybody whom the file has on it may have been.
// So may anybody else, unless the file has all the rows that the day was given, which only the steward knows.
func (h *History) AddLost(of day.Day, restore Restore) error {
	h.note(h.lost, of)
	switch restore {
	case RestoreAll:
		patients, err := h.days.spill.readPatients(of)
		return cmp.Or(err, h.add(of, patients, isDoubted))
	case RestoreSome:
		h.note(h.blind, of)
		return nil
	}
	return fmt.Errorf("every copy of %s is lost, and days_per_year needs to know who was kept on it; give --restore all if the file "+
		"has every row that the lost days were ever given, or else --restore some, which counts those days against every patient "+
		"for good, and so can drop all rows on them and near them (see --dry-run)", of)
}

func (h *History) note(days map[day.Day]bool, of day.Day) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	days[of] = true
}

func (h *History) add(of day.Day, patients []uint64, standing int64) error {
	line := int64(uint32(of))<<standingBits | standing
	parts, lines := make([]uint32, len(patients)), make([]int64, len(patients))
	for i, patient := range patients {
		// sortByPatient needs the top bits to differ within a part.
		parts[i], lines[i] = uint32(patient%historyParts), line
	}
	writer := <-h.writers
	defer func() { h.writers <- writer }()
	return writer.add(parts, lines, patients, nil)
}

// A Trial says how many of a file's rows some limits would drop.
type Trial struct {
	RowsPerDay  int   `json:"rows_per_day"`
	DaysPerYear int   `json:"days_per_year"`
	Dropped     int64 `json:"dropped"`
}

// Limit settles which days of the file's patients Days.Rows keeps, once every day that they were
// ever kept on has been added. begins is the dataset's first day. With tryOthers it also reports
// on other limits, as if the dataset had them and this file were its first.
func (h *History) Limit(ctx context.Context, begins day.Day, tryOthers bool) error {
	for range cap(h.writers) {
		if err := (<-h.writers).flush(); err != nil {
			return err
		}
	}
	d, unit := h.days, h.days.plan.schema.Unit
	d.beyondDays, d.doubted, d.report.Trials = map[day.Day][]uint64{}, map[day.Day][]uint64{}, nil
	if tryOthers {
		d.report.Trials = newTrials(unit)
	}
	limit, empty := newBucket(unit), slices.Clone(d.report.Trials)
	var mutex sync.Mutex
	err := inParallel(ctx, h.spill.days, func(part day.Day) error {
		beyond, trials := map[day.Day][]uint64{}, slices.Clone(empty)
		err := h.eachPatient(part, func(patient uint64, days []patientDay) {
			if unit.ProtectsPatient() {
				limit.staggered(patient, begins).admit(days)
				for _, one := range days {
					if !one.passes && one.rows > 0 {
						beyond[one.day] = append(beyond[one.day], patient)
					}
				}
			}
			try(trials, unit, patient, d.spill.days.First, days)
		})
		mutex.Lock()
		defer mutex.Unlock()
		for of, patients := range beyond {
			d.beyondDays[of] = append(d.beyondDays[of], patients...)
		}
		for i, trial := range trials {
			d.report.Trials[i].Dropped += trial.Dropped
		}
		return err
	})
	for _, patients := range d.beyondDays {
		slices.Sort(patients)
	}
	for of := range h.lost {
		if d.doubted[of] = append([]uint64{column.Nobody}, d.beyondDays[of]...); h.blind[of] {
			d.doubted[of] = []uint64{column.Everybody}
		}
	}
	return err
}

// eachPatient visits a part's patients, each with their days in order.
func (h *History) eachPatient(part day.Day, visit func(patient uint64, days []patientDay)) error {
	rows, lines, err := h.spill.read(part)
	if err != nil {
		return err
	}
	entries := make([]entry, len(lines))
	for i, line := range lines {
		// The day gets its sign back, so that it sorts.
		entries[i] = entry{rows.Patients[i], int64(int32(line>>standingBits))<<standingBits | line%(1<<standingBits)}
	}
	var days []patientDay
	blind := slices.Sorted(maps.Keys(h.blind))
	for own := range byPatient(sortByPatient(entries)) {
		days = days[:0]
		if len(blind) > 0 {
			own = slices.Clip(own)
			for _, of := range blind {
				own = append(own, entry{own[0].patient, int64(of)<<standingBits | isDoubted})
			}
			slices.SortFunc(own, compareEntries)
		}
		for _, one := range own {
			of := day.Day(one.number >> standingBits)
			if len(days) == 0 || days[len(days)-1].day != of {
				days = append(days, patientDay{day: of})
			}
			switch last := &days[len(days)-1]; one.number & (1<<standingBits - 1) {
			case wasKept:
				last.kept = true
			case isDoubted:
				last.doubted = true
			default:
				last.rows++
			}
		}
		visit(own[0].patient, days)
	}
	return nil
}

// newTrials lists the schema's limits and some usual ones, by days and then by rows.
func newTrials(unit schema.Unit) (trials []Trial) {
	with := func(own int, usual ...int) []int {
		return slices.Compact(slices.Sorted(slices.Values(append(usual, own))))
	}
	for _, days := range with(cmp.Or(unit.DaysPerYear, schema.YearDays), 6, 12, 24, 52, 104, schema.YearDays) {
		for _, rows := range with(unit.RowsPerDay, 1, 2, 4) {
			trials = append(trials, Trial{RowsPerDay: rows, DaysPerYear: days})
		}
	}
	return trials
}

// try adds what each trial would drop of one patient. It overwrites days.
func try(trials []Trial, own schema.Unit, patient uint64, begins day.Day, days []patientDay) {
	if len(trials) == 0 {
		return
	}
	days = slices.DeleteFunc(days, func(one patientDay) bool { return one.rows == 0 })
	for i := range days {
		days[i].kept, days[i].doubted = false, false
	}
	for i := range trials {
		trial := &trials[i]
		if i == 0 || trial.DaysPerYear != trials[i-1].DaysPerYear {
			unit := own
			if trial.DaysPerYear != own.DaysPerYear {
				unit.DaysPerYear, unit.Burst = trial.DaysPerYear, schema.DefaultBurst(trial.DaysPerYear)
			}
			newBucket(unit).staggered(patient, begins).admit(days)
		}
		for _, one := range days {
			trial.Dropped += int64(one.rows)
			if one.passes {
				trial.Dropped -= int64(min(int(one.rows), trial.RowsPerDay))
			}
		}
	}
}

func inParallel(ctx context.Context, days day.Range, work func(day.Day) error) error {
	workers, running := errgroup.WithContext(ctx)
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for of := days.First; of <= days.Last && running.Err() == nil; of++ {
		workers.Go(func() error { return work(of) })
	}
	return cmp.Or(workers.Wait(), ctx.Err())
}
