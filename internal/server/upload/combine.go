package upload

import (
	"context"
	"errors"
	"net/http"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/ingest"
	"ration/internal/server/admission"
	"ration/internal/server/blockstore"
)

// A merge has a day's rows stored, decoded, joined with the new ones, and chosen.
const mergeCopies, patientBytes, codeBytes = 4, 8, 4

// combine returns what a day holds once the uploaded rows are added to its stored ones, or replace them.
// Once it knows the size of the stored day, it gives back the memory that it won't need.
func (s *Service) combine(
	ctx context.Context, dataset *catalog.Dataset, t ticket, of day.Day, rows column.Rows, counts *apitypes.Upload, memory *admission.Hold,
) (column.Rows, error) {
	if _, missing := dataset.Version(day.Range{First: of, Last: of}); missing != nil {
		memory.Release()
		// A day can't be taken back, and analysts could spend its budget before its visits exist.
		if today := dataset.Schema.Day.Today(); of > today && len(rows.Patients) == 0 {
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
			`replace its rows with far fewer; check the nodes with "ration status", or give --allow-fewer`, of)
	}
	memory.Shrink(mergeCopies * int64(stored.Len()) * int64(patientBytes+codeBytes*len(rows.Codes)))
	switch {
	case t.Appends:
		var merged ingest.Merged
		rows, merged = ingest.Merge(dataset.Schema, stored.Rows(), rows, of, t.KeepRepeats)
		counts.Add(apitypes.Upload{Added: merged.Added, OverLimit: merged.Dropped, Repeats: merged.Repeats})
	case 2*len(rows.Patients) < stored.Len() && !t.AllowFewer:
		return rows, apitypes.Errorf(http.StatusConflict, "fewer_rows", "%s has %d rows, and this load would replace them with %d; "+
			"give --append to add to them, check that the file is whole and the dates are right, or give --allow-fewer to replace them",
			of, stored.Len(), len(rows.Patients))
	}
	if keepsRecord {
		kept, doubted := column.SplitRecord(stored.EverKept(nil))
		rows.Former, rows.Doubted = formerPatients(kept, rows), append(column.ListedPatients(doubted), rows.Doubted...)
	}
	return rows, nil
}
