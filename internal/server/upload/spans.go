package upload

import (
	"net/http"

	"ration/internal/apitypes"
	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/schema"
)

// checkYears refuses a load of spans that would leave the copies of one span, in its several years, at odds with each other,
// or that would remove spans of days outside its range.
func (t ticket) checkYears(dataset *catalog.Dataset) error {
	table, source := t.table(dataset), dataset.SourceNumber(t.Source)
	if !table.HasSpans() {
		return nil
	}
	replaces := t.Kind == bucket.Replace || t.Kind == bucket.ReplaceAll
	if last := t.lastReplacedDay(dataset); replaces && last > t.Days.Last {
		return apitypes.Errorf(http.StatusBadRequest, "bad_range", "%s keeps spans by the calendar year, so this load would also replace those that were loaded "+
			"for the days up to %s; give --to %[2]s with a file that has them too, or --append to keep them", table.Name, last)
	}
	if _, _, lasts := table.Ends(); !lasts { // then each row has one copy
		return nil
	}
	unretired := dataset.UnretiredDays()
	for _, loaded := range dataset.TableDays(int(t.Table), unretired) {
		if loaded.Intersect(t.Days).NewYears() < loaded.NewYears() {
			return apitypes.Errorf(http.StatusBadRequest, "bad_range", "a span can reach into any year, so a load of %s must cover all of its loaded years: "+
				"have --from and --to include the days from %s to %s", table.Name, (loaded.First - 1).NewYear(1), loaded.Last)
		}
	}
	years := 0
	for of := range dataset.FeedDays(int(t.Table), source, unretired) {
		years += day.Range{First: of, Last: of}.NewYears()
	}
	if !replaces && dataset.MayHaveRows(int(t.Table), source) && years < t.Days.NewYears() {
		return apitypes.Errorf(http.StatusBadRequest, "bad_range", "stored spans may reach into a year that %s doesn't have yet, "+
			"so load that year from a file with all spans, and without --append or --correct", table.Name)
	}
	return nil
}

func hasLastingSpans(table *schema.Schema) bool {
	_, _, lasts := table.Ends()
	return lasts
}

// checkFinal refuses to excuse a source from the later years unless none of them needs a copy of its spans.
func (t *trial) checkFinal() error {
	if t.outlasts {
		return stop(apitypes.CodeFewerRows, "--final says that no span reaches %s, but some are open or end later, and would be missing from then on; "+
			"give those the source's last day as their end", t.Days.Last.NewYear(1))
	}
	return nil
}

// lastReplacedDay returns the last day, in the load's last year, for which it or any feed that it may replace has been loaded.
func (t ticket) lastReplacedDay(dataset *catalog.Dataset) day.Day {
	rest := day.Range{First: t.Days.Last, Last: t.Days.Last.NewYear(1) - 1}
	last := rest.First
	if t.Source == "" {
		for _, loaded := range dataset.TableDays(int(t.Table), rest) {
			last = loaded.Last
		}
	}
	source := dataset.SourceNumber(t.Source)
	for of := range dataset.FeedDays(int(t.Table), source, rest) {
		if dataset.HasArrived(int(t.Table), source, of) {
			last = max(last, of)
		}
	}
	return last
}

// beginsRestOfRetiredYear reports whether a load begins just after the retired days. Release 0.4.0 could retire a part of
// a year of spans. Its other days can have no rows, but must still be replaced if they are lost.
func (t ticket) beginsRestOfRetiredYear(dataset *catalog.Dataset) bool {
	return dataset.Retired != nil && t.Days.First == *dataset.Retired+1
}

// checkWholeYears refuses to retire a part of a year that has spans. All of them would go, also those of its later days.
func checkWholeYears(dataset *catalog.Dataset, through day.Day) error {
	newYear := through.NewYear(0)
	for _, table := range dataset.Schema.Tables {
		if table.HasSpans() && !(through + 1).IsNewYear() && !dataset.IsRetired(newYear) && dataset.MissingDay(table.Position, day.Range{First: newYear, Last: newYear}) == nil {
			return apitypes.Errorf(http.StatusBadRequest, "bad_range", "%s keeps spans by the calendar year, so this would also remove those of the days after %s; "+
				"retire whole years, as with --through %s", table.Name, through, newYear-1)
		}
	}
	return nil
}
