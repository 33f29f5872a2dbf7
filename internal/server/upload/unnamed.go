package upload

import (
	"maps"

	"ration/internal/apitypes"
	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/day"
)

// A source can't change the rows that have no source, though it may have sent them: before it took a name, or before a restore
// replaced its days. So its load is compared with those rows. It skips the ones that it repeats, and stops if it may correct one.

// keepsApart reports whether the load takes the rows with no source for another sender's. No flag says that of rows which were the source's own.
func (c *candidate) keepsApart(dataset *catalog.Dataset) bool {
	if !c.request.BesideUnnamed || c.Source == "" {
		return c.request.BesideUnnamed && c.replacesOnlyUnnamed()
	}
	return c.Days == day.UndatedRange || !dataset.MayHaveTakenRows(int(c.Table), dataset.SourceNumber(c.Source), dataset.UnretiredDays())
}

// checkUnnamed refuses a load that may be meant to change rows which it can't, since only one of the two loads names a source.
func (t *trial) checkUnnamed() error {
	if t.waivesUnnamed || t.load.Rules&bucket.KeepsApart != 0 {
		return nil
	}
	if unlike := t.days[0].unsure; t.load.IsUndated() && t.Source != "" && unlike > 0 {
		return stop(apitypes.CodeUnsureRepeats, "%d of the file's patients have another row, which would go on counting, as only one of the two loads names a source. "+
			"If those came from %s, hand them over: give --repeats skip, and then have a steward load this table's file with --delete --repeats skip and no --source. "+
			"Any other source's rows of these patients must be deleted before that, and loaded again afterwards, or they may show instead. "+
			"If they are another sender's, give --repeats skip for this load, and have %[2]s send later ones with --beside-unnamed", unlike, t.Source)
	}
	if lacked := t.lackedUnnamed(); lacked > 0 {
		return stop(apitypes.CodeUnsureRepeats, "the file has patients and days in common with rows that were loaded without --source, and lacks %d of those rows. "+
			"It can't replace them, so a corrected row would count twice. If they came from %s, load their days without --source, and give --source only for later days. "+
			"If they are all to stay, give --repeats skip", lacked, t.Source)
	}
	if t.unreached != nil {
		return stop(apitypes.CodeUnsureRepeats, "a row of the file has the patient and the key of a stored row of %s, which would stay, as only one of the two loads "+
			"names a source; give --source only if the earlier load did, or --repeats skip if these are two rows", t.quoteDay(t.unreached.Day))
	}
	return nil
}

// lackedUnnamed counts the rows with no source that may be the source's, and that its replacement doesn't bring again.
func (t *trial) lackedUnnamed() (lacked int64) {
	if t.Source == "" || t.Kind != bucket.Replace {
		return 0
	}
	var others int64
	meets, own := false, maps.Collect(t.dataset.FeedDays(t.load.Table, t.load.Source, t.Days))
	for i, tally := range t.days {
		stored, repeated := own[t.Days.First+day.Day(i)], t.tallies[i].Repeated
		left := max(0, int64(tally.unnamed)-repeated) // a span is a repeat also in a year that has no copy yet
		// On a day that was taken from the source, it is known how many of the rows are its own. The rest may be other senders'.
		// That count has the source's rows of erased patients, until a later load has counted those among its own.
		erased := max(0, int64(tally.erased)-stored.Total.Stored())
		if lacked += min(left, max(0, stored.Unnamed-repeated-erased)); stored.Unnamed == 0 || tally.stored > int64(tally.replaced) {
			meets, others = meets || tally.meetsUnnamed, others+left
		}
	}
	if meets {
		return max(lacked, others)
	}
	return lacked
}
