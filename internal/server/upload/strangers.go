package upload

import (
	"ration/internal/apitypes"
	"ration/internal/bucket"
	"ration/internal/day"
	"ration/internal/trim"
)

// manyRows is more than somebody corrects by hand.
const manyRows = 20

// checkStrangers refuses a file that may be a second sender's, whose patients are other people with the stored IDs.
// It would pass for a correction of the stored rows, or for those rows again. A source or a key would tell them apart.
func (t *trial) checkStrangers() error {
	if t.Source != "" || t.table(t.dataset).DeclaresKey() {
		return nil
	}
	const apart = "If it is another sender's, give each sender its own --source"
	for i, tally := range t.days {
		if (t.Kind == bucket.ReplaceAll || t.replacesOnlyUnnamed()) && !t.request.AllowFewer && tally.unlike >= manyRows && 2*tally.unlike > tally.replaced {
			return stop(apitypes.CodeFewerRows, "the file would change most values in %d of the %d rows that are stored on %s, so its IDs may be other people's; "+
				"give --allow-fewer if it is to replace those rows. "+apart, tally.unlike, tally.replaced, t.quoteDay(t.Days.First+day.Day(i)))
		}
	}
	if repeated := t.load.Counts.Repeated; t.Kind == bucket.Append && !t.skipsRepeats() && t.addsRows && repeated > trim.FreeRows && t.telling < fewRows {
		return stop(apitypes.CodeUnsureRepeats, "beside %d new rows, the file has %d that equal stored ones, but their values are all alike, so other people's would too; "+
			"give --repeats skip if it overlaps an earlier file. "+apart, t.load.Counts.Stored, repeated)
	}
	return nil
}
