package dayblocks

import (
	"context"
	"errors"
	"net/http"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/ingest"
	"ration/internal/store/blockstore"
)

// A merge has a day's rows stored, decoded, joined with the new ones, and chosen.
const mergeCopies, patientBytes, codeBytes = 4, 8, 4

// combine returns what a day holds once the uploaded rows are added to its stored ones, or replace them.
// Once it knows the size of the stored day, it gives back the memory that it won't need.
func (s *Service) combine(
	ctx context.Context, dataset *catalog.Dataset, t ticket, steward string,
	of day.Day, rows column.Rows, counts *apitypes.UploadReply, memory *admission.Hold,
) (column.Rows, error) {
	spans, _, missing := dataset.Resolve(day.Range{First: of, Last: of})
	if missing != nil {
		memory.Release()
		// A day can't be taken back, and analysts could spend its budget before its visits exist.
		if today := dataset.Schema.Tables[0].Day.Today(); of > today && len(rows.Patients) == 0 {
			return rows, apitypes.Errorf(http.StatusBadRequest, apitypes.CodeFutureDay,
				"%s is after today (%s) and the file has no rows on it; check --to, since a loaded day can't be taken back", of, today)
		}
		if t.Appends {
			counts.Added += len(rows.Patients)
		}
		return rows, nil
	}
	keepsRecord := dataset.Schema.Unit.ProtectsPatient()
	stored, err := s.store.Get(ctx, dataset, of)
	switch {
	case err == nil:
	case !errors.Is(err, blockstore.ErrUnavailable) || t.Appends:
		return rows, explain(err)
	case keepsRecord:
		if err = s.checkUnread(dataset, t, of); err == nil && len(rows.Doubted) == 0 {
			err = apitypes.Errorf(http.StatusConflict, apitypes.CodeLoadIncomplete, "every copy of %s was lost after this load began; begin another", of)
		}
		return rows, err
	case t.AllowFewer || s.store.Lost(dataset, day.Range{First: of, Last: of}):
		return rows, nil // a day that is lost is restored by replacing it
	default:
		return rows, apitypes.Errorf(http.StatusServiceUnavailable, "storage_unavailable", "no node that can be reached has %s, so this load might "+
			`remove its rows; check the nodes with "ration status", or give --allow-fewer`, of)
	}
	memory.Shrink(mergeCopies * int64(stored.Len()) * int64(patientBytes+codeBytes*len(rows.Codes)))
	if t.Appends {
		sent := len(rows.Patients)
		var merged ingest.Merged
		rows, merged = ingest.Merge(dataset.Schema.Tables[0], stored.Rows(), rows, of, t.KeepRepeats)
		if merged.Unsure > 0 {
			return rows, apitypes.Errorf(http.StatusConflict, "unsure_repeats", "%d rows of %s differ from stored ones only in a column that counts from a date "+
				"in the patient file, so they may be the same visits after that date was corrected; load the whole day without --append, "+
				"or append only further visits, with --repeats keep", merged.Unsure, of)
		}
		counts.Add(apitypes.Upload{Added: merged.Added, OverLimit: merged.Dropped, Repeats: merged.Repeats})
		counts.Merged = append(counts.Merged, apitypes.MergedDay{Day: of, Repeated: sent - merged.Added - merged.Dropped, Dropped: []byte(merged.DroppedRows)})
	} else {
		replaced := ingest.Replace(dataset.Schema.Tables[0], stored.Rows(), rows, of)
		if err := checkReplaced(replaced, spans[0].Load, steward, of); err != nil && !t.AllowFewer {
			return rows, err
		}
		counts.Add(apitypes.Upload{Changed: replaced.Changed, Removed: replaced.Removed})
	}
	if keepsRecord {
		kept, doubted := column.SplitRecord(stored.EverKept(nil))
		rows.Former, rows.Doubted = formerPatients(kept, rows), append(column.ListedPatients(doubted), rows.Doubted...)
	}
	return rows, nil
}

// checkReplaced refuses a load that would take away stored rows. The one exception is a correction: a steward
// may change the values in rows that are known to be their own, because their own file was all that the day held.
func checkReplaced(replaced ingest.Replaced, stored *catalog.Load, steward string, of day.Day) error {
	gone := replaced.Removed
	if isOwn := !stored.Appends && stored.Steward == steward; !isOwn {
		gone += replaced.Changed
	}
	if gone == 0 {
		return nil
	}
	return apitypes.Errorf(http.StatusConflict, "fewer_rows", "the file lacks %d of the rows that earlier loads stored on %s, and would remove them; "+
		"give --append to keep them, or --allow-fewer if the file has all that these days should hold, from every sender", gone, of)
}
