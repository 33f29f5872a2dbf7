package upload

import (
	"cmp"
	"maps"
	"slices"

	"ration/internal/apitypes"
	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/day"
)

// checkRequest refuses what is wrong with a commit's request, whatever the stored rows are.
func (c *candidate) checkRequest(dataset *catalog.Dataset) error {
	switch r := c.request; {
	case isToken(c.user) && (r.MaxLoss != 0 || r.Restore != ""):
		return stop(apitypes.CodeStewardOnly, "--max-loss and --restore concern the whole dataset, so only a steward may give them")
	case isToken(c.user) && c.Days.Last > max(dataset.Newest, c.table(dataset).Day.Today()+mostDaysAhead):
		return stop(apitypes.CodeStewardOnly, "a new day unlocks the budget of earlier ones, so only a steward may create one over %d days after today; check --to", mostDaysAhead)
	case c.prepares() && (c.Kind != bucket.ReplaceAll || c.Days.Intersect(dataset.UnretiredDays()) != c.Days):
		return stop(apitypes.CodeDayLost, "--restore prepare is for a file that will replace loaded days, and that names no source; check --from and --to")
	case r.Final && (!hasLastingSpans(c.table(dataset)) || c.Kind != bucket.Replace && c.Kind != bucket.ReplaceAll || c.prepares()):
		return stop(apitypes.CodeFewerRows, "--final is for a file that replaces all of a source's spans, in a table whose spans have a start and an end")
	case c.replacesOnlyUnnamed() && r.Restore != "":
		return stop(apitypes.CodeFewerRows, "--only-unnamed restores no lost day")
	case r.MaxLoss != 0 && !r.MaxLoss.IsValid():
		return stop(apitypes.CodeBadLosses, "max_loss is a whole percentage from 2 to 100")
	case len(r.FormerDays) > len(dataset.RevisionsUpTo(c.Begun)):
		return stop(apitypes.CodeUnsureRepeats, "give former_days at most once for each of the ticket's earlier_readings")
	case c.namedDays().Len() == 0:
		return stop(apitypes.CodeBadLosses, "named_days must have some of the load's days")
	case len(r.Clamps) != c.Days.Len():
		return stop(apitypes.CodeBadLosses, "give clamps for each of the load's days")
	}
	columns := len(c.table(dataset).NumericColumns())
	for _, clamps := range c.request.Clamps {
		if err := clamps.Validate(columns); err != nil {
			return stop(apitypes.CodeBadLosses, "%v", err)
		}
	}
	return nil
}

// checkOrder refuses a load that can't follow the dataset's others. It goes by which loads there were, and by no row.
func (c *candidate) checkOrder(dataset *catalog.Dataset) error {
	// A commit that was long on its way must not undo a load that was confirmed meanwhile. A held load has a rule of its own.
	load := c.load
	load.Source, load.Days = dataset.SourceNumber(c.Source), c.Days
	if c.accepts == 0 && dataset.UndoesLoadAfter(load, c.Begun) {
		return stop(apitypes.CodeLoadConflict, "another load changed the same rows of %s after this one began, so this one changed nothing: run it again", dataset.Schema.Name)
	}
	if isToken(c.user) && dataset.Withdrawn > c.Begun { // if it were held, its rows could not be kept
		return stop(apitypes.CodeLoadConflict, "an erasure or a retirement of %s came after this load began, so it changed nothing: run it again", dataset.Schema.Name)
	}
	if c.accepts == 0 && dataset.Aliases.ChangedSince(c.Begun) { // its rows of the old IDs may have gone to buckets that would leave them out
		return stop(apitypes.CodeLoadConflict, "patients of %s were merged after this load began, so it changed nothing: run it again", dataset.Schema.Name)
	}
	return cmp.Or(c.checkLoader(dataset), c.checkReading(dataset))
}

// checkReading refuses rows that were coded before an update which has files read in another way.
// They would undo the values of a load that came between, and later loads would take them for read in the new way.
func (c *candidate) checkReading(dataset *catalog.Dataset) error {
	if table := c.table(dataset); !table.IsReadAs(dataset.Schema.Tables[c.Table], c.request.AllowNulls) {
		return stop(apitypes.CodeSchemaChanged, "an update changed how the files of %s are read after this load began, so it changed nothing: run it again", table.Name)
	}
	return nil
}

// loaderRelease returns the release that the loader has stated, or else 6 if it lists lacked columns.
func (c *candidate) loaderRelease() int {
	if c.request.LackedColumns == nil {
		return c.request.Release
	}
	return max(c.request.Release, int(catalog.Release060))
}

// checkLoader refuses a loader that has ignored a rule of the table. A command before release 0.6.0 is known by its not listing lacked columns.
func (c *candidate) checkLoader(dataset *catalog.Dataset) error {
	if table := c.table(dataset); c.accepts == 0 && c.loaderRelease() < table.LoaderRelease() {
		return stop(apitypes.CodeOldLoader, "%s has settings that a loader before release 0.%d.0 ignores, so its rows could be wrong; "+
			"load the file with the ration command of this cluster's version. Another program must send release", table.Name, table.LoaderRelease())
	}
	if c.request.LackedColumns != nil || c.Kind == bucket.Delete {
		return nil
	}
	for _, column := range c.table(dataset).Columns {
		if column.NamesDateTexts() {
			return stop(apitypes.CodeUnsureRepeats, "earlier releases ignore missing, map and other in %s, so their rows could be wrong, and count twice when sent again; "+
				"load the file with the ration command of this cluster's version. Another program must send lacked_columns", column.Name)
		}
	}
	return nil
}

// check returns the reason why a load must stop, or nil.
func (t *trial) check() error {
	return cmp.Or(t.checkFurtherSender(), t.checkFinal(), t.checkSharedSpans(), t.checkNamedDays(), t.checkReplaced(), t.checkColumns(), t.checkLostDays(), t.checkShortDays(), t.checkRepeats(), t.checkMoved(), t.checkStrangers(), t.checkReach(), t.checkWholeTable(), t.checkUnnamed(), t.checkLosses(), t.checkOwnLosses(), t.checkHeldBefore(), t.checkFolder(), t.checkOpenHolds())
}

// checkReplaced refuses a load that would take away stored rows by mistake.
func (t *trial) checkReplaced() error {
	if t.request.AllowFewer {
		return nil
	}
	stored, restores := maps.Collect(t.dataset.FeedDays(t.load.Table, t.load.Source, t.Days)), t.isStepOfRestore()
	for i, tally := range t.days {
		of := t.Days.First + day.Day(i)
		// A steward may change the values in rows that are known to be their own, because their own file brought them all.
		gone := tally.removed + tally.changed
		if stored[of].Sender == t.user.ID && tally.goneOfNamed == 0 {
			gone = tally.removed
		}
		switch {
		case tally.unplaced > 0:
			return stop(apitypes.CodeFewerRows, "the file moves %d of the rows on %s to days on which the limits on their patients leave no room, "+
				"so they would be lost; check their dates, or give --allow-fewer", tally.unplaced, t.quoteDay(of))
		case t.Kind == bucket.Replace && tally.removed > 0:
			return stop(apitypes.CodeFewerRows, "the file lacks %d of the rows that %s has on %s, and would remove them; give --append to keep them, "+
				"or --allow-fewer if the file has all that this source should have on these days", tally.removed, cmp.Or(t.Source, "the unnamed source"), t.quoteDay(of))
		case t.Kind == bucket.ReplaceAll && tally.isUnread && t.request.Restore == "":
			return stop(apitypes.CodeFewerRows, `the stored rows of %s can't be read, so this load might remove some; check the nodes with "ration status", or give --allow-fewer`, of)
		case t.Kind == bucket.ReplaceAll && t.load.IsUndated() && tally.goneOfNamed > 0:
			return stop(apitypes.CodeFewerRows, "a load with no source replaces the rows of every source, so %d stored rows would go; "+
				"give --source, or --correct --repeats skip, to keep the sources' rows, behind which this file's then wait, or --allow-fewer if the file has all that this table should hold", gone)
		case t.Kind == bucket.ReplaceAll && tally.goneOfNamed > 0 && t.dataset.MayHaveRows(t.load.Table, 0) && hasLastingSpans(t.table(t.dataset)):
			return stop(apitypes.CodeFewerRows, "the file lacks %d of the rows that earlier loads stored on %s, and would remove them; give --append or --source to keep them, "+
				"--only-unnamed to replace just the rows that have no source, or --allow-fewer if the file has all that these days should hold, from every sender", gone, t.quoteDay(of))
		case (t.Kind == bucket.ReplaceAll || t.replacesOnlyUnnamed()) && gone > 0:
			return stop(apitypes.CodeFewerRows, "the file lacks %d of the rows that earlier loads stored on %s, and would remove them; give --append or --source "+
				"to keep them, or --allow-fewer if the file has all that these days should hold, from every sender", gone, t.quoteDay(of))
		case tally.unmatched > 0:
			return stop(apitypes.CodeFewerRows, "the file changes %d of the stored rows on %s, whose patients have more rows than their limit. With no key, nothing shows which rows are the corrections, "+
				"so new ones could take their places. Give --allow-fewer to let the limit choose among all of them, or --append if the stored rows are to stay as they are", tally.unmatched, t.quoteDay(of))
		case t.Kind == bucket.ReplaceAll && tally.replacedOfNamed > 0 && !restores:
			return stop(apitypes.CodeFewerRows, "a load with no source would take %d of the rows on %s from their sources, which could then no longer correct them; "+
				"give --append or --source to leave them theirs, or --allow-fewer if they are to have no source", tally.replacedOfNamed, t.quoteDay(of))
		}
	}
	return nil
}

// isStepOfRestore is true of a load that can't name a source.
func (t *trial) isStepOfRestore() bool {
	return t.replacesLostDays() || t.wasUnrecorded || t.prepares() || t.load.Restore != "" && t.dataset.IsPrepared(t.load.Table, t.Days)
}

func (t *trial) replacesLostDays() bool {
	return slices.ContainsFunc(t.days, func(tally dayTally) bool { return tally.wasLost })
}

// checkLostDays refuses to give up lost rows that the file doesn't bring again, since they may only be on a disk that is late.
func (t *trial) checkLostDays() error {
	if t.replacesOnlyUnnamed() && t.replacesLostDays() {
		return stop(apitypes.CodeDayLost, "some of these days are lost for every source; replace them from a file with all of their rows, without --only-unnamed")
	}
	if t.request.AllowFewer || t.load.Restore == bucket.RestoreSome {
		return nil
	}
	const advice = "; mount any disk that is late, or give --allow-fewer to give those rows up for good"
	for _, found := range t.byBucket {
		for _, lost := range found.StillLost {
			if isForLater := t.prepares() && (lost == day.UndatedRange || lost.Intersect(t.Days) == lost); !isForLater {
				return stop(apitypes.CodeFewerRows, "the lost files also have rows that this load doesn't replace, as on %s%s", lost.First, advice)
			}
		}
	}
	for i, tally := range t.days {
		of, sent := t.Days.First+day.Day(i), t.tallies[i].Stored+t.tallies[i].Dropped+int64(tally.erased)
		if tally.wasLost && t.load.Restore != bucket.RestoreAll && t.dataset.HasUnmeasuredRows(day.Range{First: of, Last: of}) {
			return stop(apitypes.CodeFewerRows, "%s is lost, and was loaded by a release that did not count its rows, so the file may lack some%s", of, advice)
		}
		if tally.wasLost && sent < t.dataset.StoredRows(t.load.Table, of)-t.waitingRows() {
			return stop(apitypes.CodeFewerRows, "the file has fewer rows on %s than the senders had loaded before it was lost%s", t.quoteDay(of), advice)
		}
	}
	return nil
}

// checkReach refuses a load that may be meant to change stored rows which it can't remove. They would count beside their corrections.
func (t *trial) checkReach() error {
	switch {
	case t.unreached != nil && t.unreached.IsRekeyed:
		return stop(apitypes.CodeUnsureRepeats, "a row of %s has the key of a stored row of %s, apart from an ID that was merged, so it may be that row or a further one; "+
			"load both whole days at once, without --append, --correct or --delete, or give --append --repeats keep if it is a further one", t.quoteDay(t.unreached.SentDay), t.quoteDay(t.unreached.Day))
	case t.unreached != nil && t.unreached.IsAnothers:
		return stop(apitypes.CodeUnsureRepeats, "the key of a row of %s is on another patient's stored row of %s, and a key names one row of a source; "+
			"to give that row to this patient, first remove it with --delete. If they are two rows, export a key that differs between patients, "+
			"or give each sender its own --source", t.quoteDay(t.unreached.SentDay), t.quoteDay(t.unreached.Day))
	case t.unreached != nil && t.unreached.IsOwn:
		return stop(apitypes.CodeUnsureRepeats, "a row of %s has the patient and the key of a stored row of %s, which would stay; "+
			"to change that row, have its day within --from and --to and don't give --append", t.quoteDay(t.unreached.SentDay), t.quoteDay(t.unreached.Day))
	}
	return nil
}

// checkRepeats refuses a load if nothing can tell whether some of its rows are stored already.
func (t *trial) checkRepeats() error {
	if t.replacesOnlyUnnamed() && (t.load.Counts.Repeated > 0 || slices.ContainsFunc(t.days, func(tally dayTally) bool { return tally.unsure > 0 })) {
		return stop(apitypes.CodeUnsureRepeats, "some of the file's rows may repeat or correct a source's, which would stay; keep only the spans that were first loaded without --source, or give --repeats keep if both are to count")
	}
	if t.Kind != bucket.Append {
		return nil
	}
	for i, tally := range t.days {
		switch of := t.quoteDay(t.Days.First + day.Day(i)); {
		case tally.unsure > 0 && t.table(t.dataset).HasKey():
			return stop(apitypes.CodeUnsureRepeats, "%d rows of %s have other values than the stored rows with their keys; "+
				"give --correct in place of --append", tally.unsure, of)
		case tally.unsure > 0:
			return stop(apitypes.CodeUnsureRepeats, "%d rows of %s differ from stored ones only in a column that counts from a date "+
				"in the patient file, or in one that is read otherwise since an update or an upgrade, so they may be the same visits; "+
				"load the whole day without --append, or append only further visits, with --repeats keep", tally.unsure, of)
		}
	}
	if len(t.overlapping) > 0 {
		return stop(apitypes.CodeUnsureRepeats, "a row of the file that starts on %s shares days with a stored row of the same patient, and with no key it could be a correction of that row or a further one. "+
			"If the file corrects rows, load their whole years without --append. If all of its rows are further ones, give --repeats keep", t.quoteDay(t.overlapping[0].First))
	}
	if counts := t.load.Counts; counts.MaybeFurther > 0 && t.addsRows && !t.skipsRepeats() {
		return stop(apitypes.CodeUnsureRepeats, "beside %d new rows, the file has %d that equal stored ones in patient, day and every declared column of this file; "+
			"give --repeats skip if it overlaps an earlier file, or --repeats keep if they are further visits. "+
			"If some of the new rows correct stored ones, load their whole days without --append instead", counts.Stored, counts.MaybeFurther)
	}
	return nil
}

// quoteDay spells the day that stopped a load.
func (t *trial) quoteDay(of day.Day) string {
	if of == day.Undated {
		return "the table"
	}
	return of.String()
}
