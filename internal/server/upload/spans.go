package upload

import (
	"net/http"

	"ration/internal/apitypes"
	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/day"
)

// checkYears refuses a load of spans that would leave the copies of one span, in its several years, at odds with each other.
func (t ticket) checkYears(dataset *catalog.Dataset) error {
	table := t.table(dataset)
	if table.Day.Span.Start == table.Day.Span.End { // then each row has one copy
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
	for of := range dataset.FeedDays(int(t.Table), dataset.SourceNumber(t.Source), unretired) {
		years += day.Range{First: of, Last: of}.NewYears()
	}
	if replaces := t.Kind == bucket.Replace || t.Kind == bucket.ReplaceAll; !replaces && years > 0 && years < t.Days.NewYears() {
		return apitypes.Errorf(http.StatusBadRequest, "bad_range", "stored spans may reach into a year that %s doesn't have yet, "+
			"so load that year from a file with all spans, and without --append or --correct", table.Name)
	}
	return nil
}
