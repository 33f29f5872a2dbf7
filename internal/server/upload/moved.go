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
	if t.Kind == bucket.AppendRepeats || !t.addsRows && t.Kind != bucket.Delete {
		return nil
	}
	doubts := t.dataset.Doubts(t.load.Table)
	if err := t.checkFormerDays(doubts); err != nil || t.isStepOfRestore() {
		return err
	}
	for _, source := range t.possibleSenders() {
		old := t.daysInDoubt(source, doubts, func(of day.Day, then *schema.Schema) bool {
			return doubts[then] == schema.MayMoveRows || t.mayRepeatRowsOn(of)
		})
		if source == 0 {
			old = append(old, t.daysUnderOldZoneRules()...)
			slices.Sort(old)
		}
		if len(old) == 0 {
			continue
		}
		all := day.Range{First: old[0], Last: old[len(old)-1]}
		if !t.replacesRowsOf(source) || all.Intersect(t.Days) != all {
			return t.stopAtMoved(source, all)
		}
		if source == t.load.Source { // or else two senders' reloads would each wait for the other
			return nil
		}
	}
	return nil
}

func (t *trial) replacesRowsOf(source uint32) bool {
	return t.Kind == bucket.ReplaceAll || t.Kind == bucket.Replace && source == t.load.Source
}

// A release before 0.6.0 let a feed go on after such an update, and an upgrade must not stop its new days. So the doubt that
// it has left is only about the load's own days, and those that the earlier revision gives to the load's rows.

// mayRepeatRowsOn is true of the load's own days. If a table has a key, a load may name far more days than it has rows for.
func (t *trial) mayRepeatRowsOn(of day.Day) bool {
	if !t.Days.Contains(of) || t.load.IsUndated() {
		return false
	}
	return !t.table(t.dataset).HasKey() || t.Kind == bucket.Delete || t.days[of-t.Days.First].stored > 0
}

// checkFormerDays refuses a row that an earlier revision puts on another day, if that day keeps rows from then.
// It also finds those that move between a feed's days with a name and without, which are loaded again in turn.
func (t *trial) checkFormerDays(doubts map[*schema.Schema]schema.Moves) error {
	for _, former := range t.request.FormerDays {
		for _, source := range t.possibleSenders() {
			old := t.daysInDoubt(source, doubts, func(of day.Day, then *schema.Schema) bool {
				next, _ := slices.BinarySearchFunc(former.Days, of, func(span apitypes.Span, of day.Day) int { return cmp.Compare(span.To, of) })
				isFormer := next < len(former.Days) && former.Days[next].From <= of && then.DayReading() == former.Reading
				return isFormer && (!t.replacesRowsOf(source) || !t.Days.Contains(of))
			})
			if len(old) > 0 {
				return t.stopAtMoved(source, day.Range{First: old[0], Last: old[len(old)-1]})
			}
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

// earlierReadings lists the ways of reading days of the revisions that are in doubt. The loader tells which days they give its rows.
func (t ticket) earlierReadings(dataset *catalog.Dataset) (readings []schema.DayReading) {
	table := t.table(dataset)
	for then := range dataset.Doubts(int(t.Table)) {
		if !table.IsUndated() && then.DayReading() != table.DayReading() {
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

// daysInDoubt returns, in order, the days on which a source may have rows that a revision in doubt has read, if they pass a test.
func (t *trial) daysInDoubt(source uint32, doubts map[*schema.Schema]schema.Moves, test func(day.Day, *schema.Schema) bool) (days []day.Day) {
	if len(doubts) == 0 {
		return nil
	}
	searched := t.dataset.UnretiredDays()
	if t.load.IsUndated() {
		searched = day.UndatedRange
	}
	for of, stored := range t.dataset.FeedDays(t.load.Table, source, searched) {
		if mayHaveRows(t.dataset, of, stored) && slices.ContainsFunc(t.dataset.ReadUnder(t.load.Table, of, stored), func(then *schema.Schema) bool {
			_, isInDoubt := doubts[then]
			return isInDoubt && test(of, then)
		}) {
			days = append(days, of)
		}
	}
	return days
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
