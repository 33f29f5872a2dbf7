package dayblocks

import (
	"context"
	"errors"
	"net/http"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/ingest"
	"ration/internal/store/blockstore"
)

// The loader chooses the days to keep, but every price relies on the limit, and anybody may write
// a loader. So the node that commits a load first reads the record of kept days as the load would
// leave it, and refuses the load if any patient has too many.

const (
	// readsAtOnce calls of the block store make one step. Each is for one day, or with a filter,
	// which is costly to send and leaves little of a day, for filteredDays.
	readsAtOnce, filteredDays = 8, 32
	// leastBatch is the fewest patient-days that are worth a pass over all parts of the debts.
	leastBatch = 1 << 20
	// debtTime is what counting one patient-day takes.
	debtTime = 10 * time.Nanosecond
)

// mostDebtors bounds a check to about 0.7 GB. 600 million visits in three years have ten million
// debtors at 24 days a year. With more, the patients are checked a share at a time.
var mostDebtors = 16 << 20

var errManyDebtors = errors.New("too many patients to check at once")

// A limitCheck reads the record for one load.
type limitCheck struct {
	*Service
	ticket ticket
	// The dataset without the load, and with it.
	before, after *catalog.Dataset
}

// checkLimit refuses a load that would give some patient more days than days_per_year allows.
func (s *Service) checkLimit(ctx context.Context, t ticket, base *catalog.Dataset, load catalog.Load) error {
	memory, err := s.admission.Memory.Take(ctx, keptBytes)
	if err != nil {
		return err
	}
	defer memory.Release()
	c := limitCheck{s, t, base, base.With(load)}
	filter, err := c.ownPatients(ctx)
	if err != nil {
		return err
	}
	if filter != nil {
		return c.check(ctx, filter, filteredDays)
	}
	for shares := 1; ; shares *= 2 {
		err = nil
		for share := 0; share < shares && err == nil; share++ {
			err = c.check(ctx, column.ShareOfPatients(share, shares), 1)
		}
		if !errors.Is(err, errManyDebtors) {
			return err
		}
	}
}

// ownPatients returns a filter of the load's patients, or nil if they are too many for one.
// The others' days were checked when they were loaded.
func (c limitCheck) ownPatients(ctx context.Context) (column.PatientFilter, error) {
	var all []*ingest.KeptDay
	patients, own := 0, c.ticket.Days
	for first := own.First; first <= own.Last; first += readsAtOnce {
		days, err := c.read(ctx, own.Intersect(day.Range{First: first, Last: first + readsAtOnce - 1}), nil, 1)
		if err != nil {
			return nil, err
		}
		all, patients = append(all, days...), patients+entriesIn(days)
		if patients > mostFiltered {
			return nil, nil
		}
	}
	filter := column.NewPatientFilter(patients)
	for _, kept := range all {
		kept.AddTo(filter)
	}
	return filter, nil
}

// mostFiltered is a variable, as mostDebtors is, so that a test can reach it.
var mostFiltered = apitypes.MaxFilterPatients

// check counts the days of a filter's patients.
func (c limitCheck) check(ctx context.Context, filter column.PatientFilter, daysPerRead day.Day) error {
	debts, step := ingest.NewDebts(c.after.Schema.Unit), readsAtOnce*daysPerRead
	var batch []*ingest.KeptDay
	entries := 0
	for _, span := range c.after.Loaded() {
		for first := span.From; first <= span.To; first += step {
			days, err := c.read(ctx, day.Range{First: first, Last: min(first+step-1, span.To)}, filter, daysPerRead)
			if err != nil {
				return err
			}
			batch, entries = append(batch, days...), entries+entriesIn(days)
			// Each pass copies all debtors, so a batch grows with them.
			if entries < max(leastBatch, debts.Len()/2) && days[len(days)-1].Day != c.after.Newest {
				continue
			}
			if err := c.count(ctx, debts, batch, entries); err != nil {
				return err
			}
			if debts.Len() > mostDebtors {
				return errManyDebtors
			}
			batch, entries = nil, 0
		}
	}
	return nil
}

func (c limitCheck) read(ctx context.Context, days day.Range, filter column.PatientFilter, daysPerRead day.Day) ([]*ingest.KeptDay, error) {
	kept := make([]*ingest.KeptDay, days.Len())
	var reads errgroup.Group
	for first := days.First; first <= days.Last; first += daysPerRead {
		reads.Go(func() error {
			lists, unread := c.store.EverKept(ctx, c.after, day.Range{First: first, Last: min(first+daysPerRead-1, days.Last)}, filter)
			for i, record := range lists {
				listed, _ := column.SplitRecord(record) // doubted days need not fit the limit
				of := first + day.Day(i)
				kept[of-days.First] = ingest.NewKeptDay(of, listed)
			}
			if slices.ContainsFunc(unread, c.ticket.Days.Contains) {
				return explain(blockstore.ErrUnavailable)
			}
			return c.checkUnread(c.before, c.ticket, unread...)
		})
	}
	return kept, reads.Wait()
}

// count adds a batch to the debts, on the cores that admission lends.
func (c limitCheck) count(ctx context.Context, debts *ingest.Debts, batch []*ingest.KeptDay, entries int) error {
	estimate := debtTime * time.Duration((debts.Len()+entries)/ingest.DebtParts)
	var taken atomic.Int32
	var workers errgroup.Group
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() error {
			var room ingest.DebtTable
			for part := int(taken.Add(1)) - 1; part < ingest.DebtParts; part = int(taken.Add(1)) - 1 {
				var passed *day.Day
				if ended := c.admission.Cores.Compute(ctx, estimate, func() { passed = debts.Add(part, batch, &room) }); ended != nil {
					return ended
				}
				if passed != nil {
					return apitypes.Errorf(http.StatusBadRequest, apitypes.CodeTooManyDays, "by %s a patient would have "+
						"more days than days_per_year and burst allow; load with the ration command of this cluster's version", passed)
				}
			}
			return nil
		})
	}
	return workers.Wait()
}

func entriesIn(days []*ingest.KeptDay) (entries int) {
	for _, kept := range days {
		entries += kept.Len()
	}
	return entries
}
