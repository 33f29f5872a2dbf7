package bucket

import (
	"slices"

	"ration/internal/day"
	"ration/internal/schema"
)

// A kept day counts against its patient even when its rows are gone, so misdated rows can crowd out the true ones.
// A trial estimates how many. It counts the rows that days_per_year drops, up to a full day's for each empty day that their own patient has nearby.

// countCrowdedOut ends a trial.
func (a *applier) countCrowdedOut() error {
	if a.load.Emptied == nil || a.forgot || !slices.ContainsFunc(a.tallies, func(tally Tally) bool { return tally.BeyondDays.Len() > 0 }) {
		return nil
	}
	suspects := a.suspectDays()
	if len(suspects) == 0 {
		return nil
	}
	dropped, err := a.countBeyondDays()
	if err != nil {
		return err
	}
	emptyDays := map[uint32]int{}
	for run, days := range suspects {
		record, err := a.state.kept[run].read(a.files)
		if err != nil {
			return err
		}
		var kept dayMask
		for number := range dropped {
			kept |= record.kept.of(number) & days
		}
		withRows, _ := a.state.daysWithRows(a.load.Revisions[0], run, kept, a.files) // a day that can't be read may be empty
		for number := range dropped {
			emptyDays[number] += (record.kept.of(number) & days &^ withRows.of(number)).len()
		}
	}
	for number, rows := range dropped {
		a.tallies[0].CrowdedOut += min(rows, emptyDays[number]*a.load.Table.Unit.RowsPerDay)
	}
	return nil
}

// suspectDays returns the days that have lost rows, among those so near the load's that a whole burst would not be earned back between them.
func (a *applier) suspectDays() map[day.Run]dayMask {
	limit, reach := a.record.limit, day.Day(schema.YearDays)
	if limit.refill > 0 {
		reach = min(reach, day.Day((limit.size+limit.cost)/limit.refill))
	}
	emptied := a.load.Emptied(day.Range{First: a.load.Days.First - reach, Last: a.load.Days.Last + reach})
	if slices.ContainsFunc(a.tallies, func(tally Tally) bool { return tally.Removed > 0 }) {
		emptied = append(emptied, a.load.Days)
	}
	suspects := map[day.Run]dayMask{}
	for _, days := range emptied {
		for of := days.First; of <= days.Last; of++ {
			if a.state.kept[of.Run()] != nil && !limit.isFree(of) {
				suspects[of.Run()] |= maskOfDay(of)
			}
		}
	}
	return suspects
}

// countBeyondDays returns, by patient's number, how many of the load's rows days_per_year drops.
func (a *applier) countBeyondDays() (map[uint32]int, error) {
	dropped := map[uint32]int{}
	return dropped, a.eachRun(func(_ day.Run, _ day.Range, sent []DayRows) error {
		for _, rows := range sent {
			for position, patient := range rows.Patients {
				if !a.tallies[rows.Day-a.load.Days.First].BeyondDays.Has(position) {
					continue
				}
				if number, found := a.state.numbers.find(patient); found {
					dropped[number]++
				}
			}
		}
		return nil
	})
}
