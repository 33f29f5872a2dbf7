package upload

import (
	"slices"

	"ration/internal/apitypes"
	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/schema"
)

// After an update of how a table's days, patients or keys are read, a stored row that is sent again may look new, and no file
// shows whether it is. So the stored rows are replaced first, unless the steward says that none moves: see journal/asking-not-guessing.md.

// checkMoved refuses to add rows beside stored ones that were read in another way, or to delete from among those.
func (t *trial) checkMoved() error {
	table := t.table(t.dataset)
	if table.Moves == schema.MovesNoRows || t.Kind == bucket.AppendRepeats || t.isStepOfRestore() || !t.addsRows && t.Kind != bucket.Delete {
		return nil
	}
	for _, source := range t.possibleSenders() {
		old := t.daysReadOtherwise(source)
		if len(old) == 0 {
			continue
		}
		all := day.Range{First: old[0], Last: old[len(old)-1]}
		if replaces := t.Kind == bucket.ReplaceAll || t.Kind == bucket.Replace && source == t.load.Source; !replaces || all.Intersect(t.Days) != all {
			return t.stopAtMoved(source, all)
		}
		if source == t.load.Source { // or else two senders' reloads would each wait for the other
			return nil
		}
	}
	return nil
}

func (t *trial) stopAtMoved(source uint32, days day.Range) error {
	table, whose := t.table(t.dataset), "with no source"
	if source != 0 {
		whose = "of " + t.dataset.Sources[source-1]
	}
	change := "an update changed how days, patients or keys are read"
	if source == 0 && t.daysUnderOldZoneRules() != nil {
		change = "an upgrade brought new rules for the time zone"
	}
	if table.HasSpans() {
		days.Last = days.Last.NewYear(1) - 1
	}
	return stop(apitypes.CodeUnsureRepeats, "the rows %s from %s were loaded before %s, so any that come again would count twice. "+
		"If the change can move a row, load all of those days again from one file or folder, with --allow-fewer and without --append. If it can't, as when a header was only renamed, "+
		`run "ration dataset update" again with --moves-no-rows %s. To add just rows that were never sent, give --append --repeats keep`, whose, days, change, table.Name)
}

// possibleSenders returns the sources under which the load's rows may have been sent before, its own first.
func (t *trial) possibleSenders() []uint32 {
	sources := []uint32{t.load.Source}
	if t.load.Source == 0 {
		for source := range uint32(len(t.dataset.Sources)) {
			sources = append(sources, source+1)
		}
	} else if !t.request.BesideUnnamed {
		sources = append(sources, 0)
	}
	return sources
}

// daysReadOtherwise returns, in order, the days on which a source may have rows that the load would not know if it brought them again.
func (t *trial) daysReadOtherwise(source uint32) (days []day.Day) {
	table, searched := t.table(t.dataset), t.dataset.UnretiredDays()
	if table.IsUndated() {
		return nil
	}
	if table.Moves != schema.MayMoveRows { // an earlier release let the feed go on after its update, so an upgrade doesn't stop its new days
		searched = searched.Intersect(t.Days)
	}
	isOther := func(then *schema.Schema) bool { return !then.KnowsRowsAs(table) }
	if slices.ContainsFunc(t.dataset.RevisionsUpTo(t.Begun), func(then *schema.Dataset) bool {
		return table.Position < len(then.Tables) && isOther(then.Tables[table.Position])
	}) {
		for of, stored := range t.dataset.FeedDays(t.load.Table, source, searched) {
			if mayHaveRows(t.dataset, of, stored) && slices.ContainsFunc(t.dataset.ReadUnder(t.load.Table, of, stored), isOther) {
				days = append(days, of)
			}
		}
	}
	if source == 0 {
		days = append(days, t.daysUnderOldZoneRules()...)
		slices.Sort(days)
	}
	return days
}

func mayHaveRows(dataset *catalog.Dataset, of day.Day, stored catalog.FeedDay) bool {
	return stored.Total.Stored() > 0 || dataset.HasUnmeasuredRows(day.Range{First: of, Last: of})
}

// daysUnderOldZoneRules returns the days that a release before 0.4.0 may have begun at another hour, if one of them is within
// a day of the load's. Those releases took a zone's rules from the loading machine.
func (t *trial) daysUnderOldZoneRules() []day.Day {
	if t.load.Table != 0 || t.table(t.dataset).DeclaresKey() { // they had one table, and no keys
		return nil
	}
	among := func(searched day.Range) (days []day.Day) {
		if !t.dataset.HasUnmeasuredRows(searched) {
			return nil
		}
		parser, _ := t.table(t.dataset).Day.Parser("") // the schema is valid
		for _, loaded := range t.dataset.TableDays(0, searched) {
			for of := loaded.First; of <= loaded.Last; of++ {
				if t.dataset.HasUnmeasuredRows(day.Range{First: of, Last: of}) && parser.HasNewZoneRules(of) {
					days = append(days, of)
				}
			}
		}
		return days
	}
	unretired := t.dataset.UnretiredDays()
	if among(unretired.Intersect(day.Range{First: t.Days.First - 1, Last: t.Days.Last + 1})) == nil {
		return nil
	}
	return among(unretired)
}
