package upload

import (
	"context"
	"slices"

	"ration/internal/apitypes"
	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/day"
)

// Lost days have no record of who was kept. But a restore that stores as many rows on each day as that day had
// has kept the same days again, and needs no record. See journal/bugs/restore-from-a-whole-file-drops-rows.md.

// mayRepeatChoice reports whether all that was kept on the load's days is of its table, and the catalog counts no more rows there than were stored.
func (c *candidate) mayRepeatChoice(dataset *catalog.Dataset) bool {
	if table := c.table(dataset); c.load.Restore != bucket.RestoreAll || !table.HasEvents() || !table.Unit.ProtectsPatient() {
		return false
	}
	if hasForgottenLoads(dataset) {
		return false
	}
	for i := range dataset.Loads {
		switch earlier := &dataset.Loads[i]; {
		case earlier.Kind > bucket.ReplaceAll || earlier.Restore != "" || earlier.Digests != "":
			return false
		case earlier.Days.Intersect(c.Days).Len() > 0 && (earlier.Table != c.load.Table || mayRepeatAnothers(dataset, earlier)):
			return false
		}
	}
	return true
}

// joinsSources reports whether a load has the rows of several senders. A key is unique only among one sender's rows.
func (c *candidate) joinsSources(dataset *catalog.Dataset) bool {
	if c.Kind != bucket.ReplaceAll || c.Days == day.UndatedRange || c.request.Restore == "" && c.request.WithIDsOf == nil {
		return false
	}
	senders := 0
	for source := range uint32(len(dataset.Sources) + 1) {
		if dataset.HasFed(int(c.Table), source, dataset.UnretiredDays()) {
			senders++
		}
	}
	return senders > 1
}

// mayRepeatAnothers reports whether a load may have repeated another feed's rows, which the totals of both then count.
// Only rows with no source are compared with a source's.
func mayRepeatAnothers(dataset *catalog.Dataset, load *catalog.Load) bool {
	return load.Counts.Repeated > 0 && slices.ContainsFunc(dataset.Loads, func(other catalog.Load) bool {
		return (other.Source == 0) != (load.Source == 0) && other.Days.Intersect(load.Days).Len() > 0
	})
}

func hasForgottenLoads(dataset *catalog.Dataset) bool {
	return len(slices.Collect(dataset.CommittedIDs)) > len(dataset.Loads)
}

// These bound the search for an order, and the work of applying one.
const mostOrders, mostOrderedRanges = 5, 1024

// tryRepeatingChoice looks for an order of the days in which the limits give each as many rows as it had. It returns no trial if it finds none.
// It tries the calendar's, and that in which the days were first loaded. Then it puts last those that get too many rows, as late rows would have come.
func (s *Service) tryRepeatingChoice(ctx context.Context, dataset *catalog.Dataset, c *candidate) (*trial, error) {
	usual, order := c.load.Rules, firstLoaded(dataset, c.Days)
	c.load.Rules |= bucket.RepeatsChoice
	for attempt := range mostOrders {
		t, err := s.tryReadable(ctx, dataset, c)
		if err != nil || !slices.ContainsFunc(order, func(of day.Day) bool { return t.surplus(of) != 0 }) {
			return t, err
		}
		if attempt > 0 || slices.IsSorted(order) {
			tried := order
			if order = putLast(tried, func(of day.Day) bool { return t.surplus(of) > 0 }); slices.Equal(order, tried) {
				break
			}
		}
		if c.load.Order = joinDays(order); len(c.load.Order) > mostOrderedRanges || !t.wasUnrecorded || t.shortDays() != nil {
			break
		}
	}
	c.load.Rules, c.load.Order = usual, nil
	return nil, nil
}

// surplus returns how many more rows the load stores on a day than that had.
func (t *trial) surplus(of day.Day) int64 {
	return t.tallies[of-t.Days.First].Stored - t.dataset.StoredRows(t.load.Table, of)
}

// firstLoaded returns some days in the order of their first loads. New ones come last.
func firstLoaded(dataset *catalog.Dataset, days day.Range) (order []day.Day) {
	isListed := make([]bool, days.Len())
	list := func(some day.Range) {
		for of := some.First; of <= some.Last; of++ {
			if !isListed[of-days.First] {
				isListed[of-days.First], order = true, append(order, of)
			}
		}
	}
	for i := range dataset.Loads {
		list(dataset.Loads[i].Days.Intersect(days))
	}
	list(days)
	return order
}

func putLast(order []day.Day, isLate func(day.Day) bool) []day.Day {
	var early, late []day.Day
	for _, of := range order {
		if isLate(of) {
			late = append(late, of)
		} else {
			early = append(early, of)
		}
	}
	return append(early, late...)
}

// joinDays writes a list of days as ranges, in the same order.
func joinDays(days []day.Day) (ranges []day.Range) {
	for i, of := range days {
		if i > 0 && days[i-1] == of-1 {
			ranges[len(ranges)-1].Last = of
		} else {
			ranges = append(ranges, day.Range{First: of, Last: of})
		}
	}
	return ranges
}

// checkShortDays refuses a file that is said to have all rows of the lost days, and can't. The patients whom it lacks would get those days back.
func (t *trial) checkShortDays() error {
	if short := t.shortDays(); short != nil && t.load.ShortDays == nil {
		return stop(apitypes.CodeFewerRows, "the file has fewer rows on %s than were stored, so it can't show whom days_per_year must count that day against; find the other rows, "+
			"or give --allow-short-days once every node is upgraded. That counts each such day against every patient for good, "+
			"and so can drop all rows on those days and near them (see --dry-run)", short[0].First)
	}
	return nil
}

// shortDays returns the days that have lost their rows and their record, and some of whose rows the load surely lacks. It may lack those of erased patients.
func (t *trial) shortDays() []day.Range {
	if t.load.Restore != bucket.RestoreAll && !t.prepares() {
		return nil
	}
	unit, mayCountTwice := t.table(t.dataset).Unit, hasForgottenLoads(t.dataset)
	for i := range t.dataset.Loads {
		mayCountTwice = mayCountTwice || mayRepeatAnothers(t.dataset, &t.dataset.Loads[i])
	}
	// An erased patient may have had a full day's rows on any day, but only on so many days.
	var lacking, short []day.Day
	var lacked, erasedDaily int64
	for i, tally := range t.days {
		of := t.Days.First + day.Day(i)
		if !tally.wasLost || !tally.wasUnrecorded || unit.KeepsNewYears && of.IsNewYear() {
			continue
		}
		rows := t.fewestStoredRows(of, mayCountTwice) - t.tallies[i].Stored - t.tallies[i].Dropped
		if rows > int64(tally.erased) {
			lacking, lacked = append(lacking, of), lacked+rows
		}
		if erasedDaily = int64(tally.erasedPatients * unit.RowsPerDay); rows > erasedDaily {
			short = append(short, of)
		}
	}
	if lacked > erasedDaily*int64(unit.MostDays(t.Days.Len())) {
		return joinDays(lacking)
	}
	return joinDays(short)
}

// fewestStoredRows returns how many rows a day surely had. If a row may be in the totals of both a source and the feed with none, it allows for that.
func (t *trial) fewestStoredRows(of day.Day, mayCountTwice bool) (rows int64) {
	var shared int64
	for source := range uint32(len(t.dataset.Sources) + 1) {
		for _, stored := range t.dataset.FeedDays(t.load.Table, source, day.Range{First: of, Last: of}) {
			if rows += max(0, stored.Total.Stored()-shared); source == 0 && mayCountTwice {
				shared = rows
			}
		}
	}
	return rows
}

// waitingRows estimates the rows that the totals of a table of patients count, though they wait behind another source's.
func (t *trial) waitingRows() (rows int64) {
	if !t.load.IsUndated() {
		return 0
	}
	bySource := map[uint32]int64{}
	for i := range t.dataset.Loads {
		if load := &t.dataset.Loads[i]; load.IsUndated() && load.Table == t.load.Table {
			if load.Kind == bucket.ReplaceAll && load.Rules&bucket.SparesReserves == 0 {
				clear(bySource)
			} else if load.Kind == bucket.ReplaceAll || load.Kind == bucket.Replace {
				delete(bySource, load.Source)
			}
			bySource[load.Source] = max(bySource[load.Source], load.Counts.BeyondRows) // appends may bring the same ones again
		}
	}
	for _, waiting := range bySource {
		rows += waiting
	}
	return rows
}
