package upload

import (
	"cmp"
	"math"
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
	if t.Kind == bucket.AppendRepeats || t.isStepOfRestore() || !t.addsRows && t.Kind != bucket.Delete {
		return nil
	}
	doubts := t.doubts(t.dataset)
	for _, source := range t.possibleSenders() {
		old := t.daysReadOtherwise(source, doubts)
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
	if !table.IsUndated() {
		whose += " from " + days.String()
	}
	return stop(apitypes.CodeUnsureRepeats, "the rows %s were loaded before %s, so any that come again would count twice. "+
		"If a change since then can move a row, load them all again from one file or folder, with --allow-fewer and without --append. If none can, as when a header was only renamed, "+
		`run "ration dataset update" again with --moves-no-rows %s. To add just rows that were never sent, give --append --repeats keep`, whose, change, table.Name)
}

// doubts is schema.Doubts for the load's table.
func (t ticket) doubts(dataset *catalog.Dataset) map[*schema.Schema]schema.Moves {
	var revisions []*schema.Schema
	for _, then := range dataset.RevisionsUpTo(math.MaxUint64) {
		if int(t.Table) < len(then.Tables) {
			revisions = append(revisions, then.Tables[t.Table])
		}
	}
	return schema.Doubts(revisions)
}

// earlierReadings lists the ways of reading days that an earlier release has changed without asking. The loader tells which days they give its rows.
func (t ticket) earlierReadings(dataset *catalog.Dataset) (readings []schema.DayReading) {
	table := t.table(dataset)
	for then, doubt := range t.doubts(dataset) {
		if doubt == schema.Unasked && !table.HasKey() && then.DayReading() != table.DayReading() {
			readings = append(readings, then.DayReading())
		}
	}
	slices.SortFunc(readings, func(a, b schema.DayReading) int {
		return cmp.Or(cmp.Compare(a.Header, b.Header), cmp.Compare(a.Format, b.Format))
	})
	return slices.Compact(readings)
}

// possibleSenders returns the sources under which the load's rows may have been sent before, its own first.
func (t *trial) possibleSenders() []uint32 {
	sources := []uint32{t.load.Source}
	if t.load.Source == 0 {
		for source := range uint32(len(t.dataset.Sources)) {
			sources = append(sources, source+1)
		}
	} else if t.load.Rules&bucket.KeepsApart == 0 {
		sources = append(sources, 0)
	}
	return sources
}

// daysReadOtherwise returns, in order, the days on which a source may have rows that the load would not know if it brought them again.
func (t *trial) daysReadOtherwise(source uint32, doubts map[*schema.Schema]schema.Moves) (days []day.Day) {
	searched := t.dataset.UnretiredDays()
	if t.load.IsUndated() {
		searched = day.UndatedRange
	}
	if len(doubts) == 0 {
		searched = day.Range{First: 1}
	}
	for of, stored := range t.dataset.FeedDays(t.load.Table, source, searched) {
		if mayHaveRows(t.dataset, of, stored) && slices.ContainsFunc(t.dataset.ReadUnder(t.load.Table, of, stored), func(then *schema.Schema) bool {
			doubt, isInDoubt := doubts[then]
			return doubt == schema.MayMoveRows || isInDoubt && t.mayBringRowsOf(of, then)
		}) {
			days = append(days, of)
		}
	}
	if source == 0 {
		days = append(days, t.daysUnderOldZoneRules()...)
		slices.Sort(days)
	}
	return days
}

// mayBringRowsOf narrows the doubt that an earlier release's update has left to the load's own days, and those that the earlier revision
// gives its rows. That release let the feed go on after the update, so an upgrade must not stop its new days.
func (t *trial) mayBringRowsOf(of day.Day, then *schema.Schema) bool {
	if t.load.IsUndated() {
		return false
	}
	at := slices.IndexFunc(t.request.FormerDays, func(former apitypes.FormerDays) bool { return former.Reading == then.DayReading() })
	if t.Days.Contains(of) || at < 0 {
		return t.Days.Contains(of)
	}
	spans := t.request.FormerDays[at].Days
	next, _ := slices.BinarySearchFunc(spans, of, func(span apitypes.Span, of day.Day) int { return cmp.Compare(span.To, of) })
	return next < len(spans) && spans[next].From <= of
}

func mayHaveRows(dataset *catalog.Dataset, of day.Day, stored catalog.FeedDay) bool {
	return stored.Total.Stored() > 0 || dataset.HasUnmeasuredRows(day.Range{First: of, Last: of})
}

// daysUnderOldZoneRules returns the days that a release before 0.4.0 may have begun at another hour, if one of them is within
// a day of the load's. Those releases took a zone's rules from the loading machine.
func (t *trial) daysUnderOldZoneRules() []day.Day {
	isVouchedFor := func(then *schema.Dataset) bool { return then.Tables[0].Moves == schema.NeverMovedRows }
	if t.load.Table != 0 || t.load.IsUndated() || t.table(t.dataset).DeclaresKey() || // they had one table of events, and no keys
		slices.ContainsFunc(t.dataset.RevisionsUpTo(math.MaxUint64), isVouchedFor) {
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
