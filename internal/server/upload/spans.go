package upload

import (
	"net/http"

	"ration/internal/apitypes"
	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/schema"
)

// A span has a copy in each of its years, so a load of spans covers more days than its command names. The loader sends
// every day that might be needed, and the node chooses among them. journal/years-of-spans.md has the argument.

// neededDays returns the days that a load of lasting spans must cover if its command names some.
func (t ticket) neededDays(dataset *catalog.Dataset, named day.Range) day.Range {
	own, needed := t.ownDays(dataset), named
	if own.Len() > 0 { // or else the copies of one span could be at odds with each other
		needed = day.Range{First: min(named.First, own.First), Last: max(named.Last, own.Last)}
	}
	all := dataset.TableDays(int(t.Table), dataset.UnretiredDays())
	if len(all) > 0 && (t.replaces() || own.Len() == 0) { // or else no job could start in the table's earlier years
		needed.First = min(needed.First, all[0].First)
	}
	if len(all) > 0 && t.replaces() && t.Source == "" {
		needed.Last = max(needed.Last, all[len(all)-1].Last)
	}
	return needed
}

// ownDays returns the range from the first day that the load's source has loaded in its table to the last.
func (t ticket) ownDays(dataset *catalog.Dataset) day.Range {
	own, source := day.Range{First: 1}, dataset.SourceNumber(t.Source)
	for of := range dataset.FeedDays(int(t.Table), source, dataset.UnretiredDays()) {
		if !dataset.HasArrived(int(t.Table), source, of) {
			continue
		}
		if own.Len() == 0 {
			own.First = of
		}
		own.Last = of
	}
	return own
}

func (t ticket) replaces() bool { return t.Kind == bucket.Replace || t.Kind == bucket.ReplaceAll }

// opensYear reports whether a load that keeps its source's stored spans brings that source a new year.
func (t ticket) opensYear(dataset *catalog.Dataset, days day.Range) bool {
	hasRows := dataset.MayHaveRows(int(t.Table), dataset.SourceNumber(t.Source))
	return !t.replaces() && hasRows && t.addsYear(dataset, days)
}

func (t ticket) addsYear(dataset *catalog.Dataset, days day.Range) bool {
	return t.ownDays(dataset).NewYears() < days.NewYears()
}

// coverYears chooses the days of a load of lasting spans, and its rules.
func (c *candidate) coverYears(view *catalog.View, dataset *catalog.Dataset) {
	c.load.Days, c.load.Sent, c.load.Received = c.Days, nil, nil
	if !hasLastingSpans(c.table(dataset)) || c.Kind.Withdraws() || !view.Allows(catalog.Release070) {
		return
	}
	if c.request.NamedDays != nil {
		c.load.Days, c.load.Sent = c.neededDays(dataset, c.namedDays()).Intersect(c.Days), &c.Days
		c.load.Received = new(c.neededDays(dataset.AsReceived(), c.namedDays()).Intersect(c.Days))
	}
	if c.load.Rules |= bucket.RepeatsWholeSpans; c.Kind != bucket.Delete && c.opensYear(dataset, c.load.Days) {
		c.load.Rules |= bucket.OpensYear
	}
}

// namedDays returns the days that the load covers whatever is stored.
func (c *candidate) namedDays() day.Range {
	if c.request.NamedDays == nil {
		return c.Days
	}
	named := c.request.NamedDays.Days()
	if named.First = named.First.NewYear(0); c.request.Final { // its spans were checked against the last of the days
		named.Last = c.Days.Last
	}
	return named.Intersect(c.Days)
}

// checkYears refuses a load of spans that would leave the copies of one span, in its several years, at odds with each other,
// or that would remove spans of days outside its range.
func (t ticket) checkYears(view *catalog.View, dataset *catalog.Dataset) error {
	table := t.table(dataset)
	if !table.HasSpans() {
		return nil
	}
	if last := t.lastReplacedDay(dataset); t.replaces() && last > t.Days.Last {
		return apitypes.Errorf(http.StatusBadRequest, "bad_range", "%s keeps spans by the calendar year, so this load would also replace those that were loaded "+
			"for the days up to %s; give --to %[2]s with a file that has them too, or --append to keep them", table.Name, last)
	}
	if !hasLastingSpans(table) { // then each row has one copy
		return nil
	}
	if needed := t.neededDays(dataset, t.Days); needed.NewYears() > t.Days.NewYears() {
		return apitypes.Errorf(http.StatusBadRequest, "bad_range", "a span can reach into any year, so a load of %s must cover all of its loaded years: "+
			"have --from and --to include the days from %s to %s", table.Name, (needed.First - 1).NewYear(1), needed.Last)
	}
	// checkWholeTable needs stored spans that the file can be compared with. A deletion gives its source no year.
	isSafe := t.Kind == bucket.Delete || t.Kind != bucket.AppendRepeats && t.ownDays(dataset).NewYears() > 0
	if (!isSafe || !view.Allows(catalog.Release070)) && t.opensYear(dataset, t.Days) {
		return apitypes.Errorf(http.StatusBadRequest, "bad_range", "stored spans may reach into a year that %s doesn't have yet, "+
			"so load that year from a file with all spans, with --table %[1]s and without --append or --correct", table.Name)
	}
	return nil
}

// checkWholeTable refuses to open a year from a file that lacks some of its source's spans. They would be missing from that year.
func (t *trial) checkWholeTable() error {
	if t.unsent > 0 {
		return stop(apitypes.CodeFewerRows, "a year's first load needs every span, and this file lacks some that are stored; export the whole table this once")
	}
	return nil
}

// checkNamedDays keeps a sender's --allow-fewer from removing spans of days that its command didn't name.
func (t *trial) checkNamedDays() error {
	if t.load.Sent == nil || !t.request.AllowFewer || !t.replaces() || t.accepts != 0 || t.load.Counts.Removed == 0 {
		return nil
	}
	if own := t.ownDays(t.dataset); own.Intersect(t.namedDays()) != own {
		return stop(apitypes.CodeFewerRows, "the file would remove spans, and --allow-fewer was given only for %s; if it has all that %s should hold, give those days, or accept it",
			t.namedDays(), own)
	}
	return nil
}

// skipsRepeats reports whether appended rows that equal stored ones are known to be those rows again.
func (t *trial) skipsRepeats() bool {
	return t.request.SkipRepeats || t.load.Rules&bucket.OpensYear != 0
}

// checkSharedSpans refuses to remove spans with no source that a source has sent too. It has no copy of its own.
// In a load that adds a year, --allow-fewer is not enough: release 0.6.0 gave the source that year's copies, which would stay.
func (t *trial) checkSharedSpans() error {
	if !t.replacesOnlyUnnamed() || t.load.Rules&bucket.KeepsApart != 0 {
		return nil
	}
	if t.request.AllowFewer && (!hasLastingSpans(t.table(t.dataset)) || !t.addsYear(t.dataset, t.Days)) {
		return nil
	}
	for i, tally := range t.days {
		of := t.Days.First + day.Day(i)
		for source := 0; tally.removed > 0 && source < len(t.dataset.Sources); source++ {
			for _, own := range t.dataset.FeedDays(t.load.Table, uint32(source+1), day.Range{First: of, Last: of}) {
				if own.Unnamed > 0 {
					return stop(apitypes.CodeFewerRows, "the file lacks %d of the spans that have no source on %s. Some of those are stored for %s too, which would lose them; "+
						"keep them in the file. Or to hand them over, give --allow-fewer --beside-unnamed, and then load the whole table of %[3]s again",
						tally.removed, of, t.dataset.Sources[source])
				}
			}
		}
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
