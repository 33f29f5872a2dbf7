package ingest

import (
	"cmp"
	"context"
	"iter"
	"math"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"ration/internal/bucket"
	"ration/internal/day"
	"ration/internal/schema"
)

// A History is the days on which one patient has rows in a file.
type History struct {
	Days []day.Day // in order
	Rows []int     // on each of them
}

// add notes one more row, which is on the last of Days or after it.
func (h *History) add(of day.Day) {
	if len(h.Days) == 0 || h.Days[len(h.Days)-1] != of {
		h.Days, h.Rows = append(h.Days, of), append(h.Rows, 0)
	}
	h.Rows[len(h.Rows)-1]++
}

// rowsWithin counts up to rowsPerDay rows on each day that passes. If passes is nil, every day does.
func (h History) rowsWithin(rowsPerDay int, passes []bool) (rows int) {
	for i, count := range h.Rows {
		if passes == nil || passes[i] {
			rows += min(count, rowsPerDay)
		}
	}
	return rows
}

func (h History) allRows() int { return h.rowsWithin(math.MaxInt, nil) }

// EachHistory deals the file's patients out to parts, and calls visit for several parts at once. A History is valid until the next.
func (d *Days) EachHistory(ctx context.Context, visit func(patients iter.Seq2[uint64, History])) error {
	first := d.spill.days.First
	return sortAcrossDays(ctx, d.spill.days, func(of day.Day) ([]uint64, []int64, error) {
		patients, err := d.spill.readPatients(of)
		return patients, slices.Repeat([]int64{int64(of - first)}, len(patients)), err
	}, func(sorted []entry) error {
		visit(func(yield func(uint64, History) bool) {
			var history History
			for own := range byPatient(sorted) {
				history = History{history.Days[:0], history.Rows[:0]}
				for _, one := range own {
					history.add(first + day.Day(one.number))
				}
				if !yield(own[0].patient, history) {
					return
				}
			}
		})
		return nil
	})
}

// A Trial says how many of a file's rows some limits would drop.
type Trial struct {
	RowsPerDay  int   `json:"rows_per_day"`
	DaysPerYear int   `json:"days_per_year"`
	Dropped     int64 `json:"dropped"`
}

// TryLimits adds to the report what the schema's limits and some usual ones would drop, if this file were a dataset's first.
func (d *Days) TryLimits(ctx context.Context) error {
	if !d.plan.schema.HasEvents() {
		return nil
	}
	unit := d.plan.schema.Unit.Stated()
	d.report.Trials = newTrials(unit)
	var mutex sync.Mutex
	return d.EachHistory(ctx, func(patients iter.Seq2[uint64, History]) {
		trials := newTrials(unit)
		var passes []bool
		for patient, history := range patients {
			all := history.allRows()
			for i, trial := range trials {
				if i == 0 || trial.DaysPerYear != trials[i-1].DaysPerYear {
					passes = bucket.AdmitDays(passes, withDaysPerYear(unit, trial.DaysPerYear), patient, d.spill.days.First, history.Days)
				}
				trials[i].Dropped += int64(all - history.rowsWithin(trial.RowsPerDay, passes))
			}
		}
		mutex.Lock()
		defer mutex.Unlock()
		for i, trial := range trials {
			d.report.Trials[i].Dropped += trial.Dropped
		}
	})
}

func withDaysPerYear(unit schema.Unit, days int) schema.Unit {
	if days != unit.DaysPerYear {
		unit.DaysPerYear, unit.Burst = days, schema.DefaultBurst(days)
	}
	return unit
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

func inParallel(ctx context.Context, days day.Range, work func(day.Day) error) error {
	workers, running := errgroup.WithContext(ctx)
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for of := days.First; of <= days.Last && running.Err() == nil; of++ {
		workers.Go(func() error { return work(of) })
	}
	return cmp.Or(workers.Wait(), ctx.Err())
}
