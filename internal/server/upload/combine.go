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
	"ration/internal/server/blockstore"
)

// combine returns what a day holds once the uploaded rows are added to its stored ones, or replace them.
func (s *Service) combine(ctx context.Context, dataset *catalog.Dataset, t ticket, of day.Day, rows column.Rows, counts *apitypes.Upload) (column.Rows, error) {
	uploaded := len(rows.Patients)
	if uploaded > 0 && (t.Rewrites || dataset.IsRetired(of)) {
		return rows, badRows(of, errors.New("it is being rewritten, and takes none"))
	}
	rows = ingest.Without(rows, dataset.IsErased)
	counts.Erased += uploaded - len(rows.Patients)
	if _, missing := dataset.Version(day.Range{First: of, Last: of}); missing != nil {
		// A day can't be taken back, and analysts could spend its budget before its visits exist.
		if today := dataset.Schema.Day.Today(); of > today && uploaded == 0 {
			return rows, apitypes.Errorf(http.StatusBadRequest, "future_day",
				"%s is after today (%s) and the file has no rows on it; check --to, since a loaded day can't be taken back", of, today)
		}
		if t.Appends {
			counts.Added += len(rows.Patients)
		}
		return rows, nil
	}
	// A record of kept days is needed for as long as another load may come.
	keepsRecord := dataset.Schema.Unit.ProtectsPatient() && !dataset.IsClosed()
	if dataset.IsRetired(of) && !keepsRecord {
		return rows, nil
	}
	stored, err := s.store.Get(ctx, dataset, of)
	switch {
	case err == nil:
	case !errors.Is(err, blockstore.ErrUnavailable) || t.Appends && !dataset.IsRetired(of):
		return rows, explain(err)
	case keepsRecord:
		return rows, s.checkUnread(dataset, t, of)
	default:
		return rows, nil // a day that can't be read is restored by replacing it
	}
	switch {
	case dataset.IsRetired(of):
	case t.Appends:
		rows = merge(dataset, t, of, stored, rows, counts)
	case 2*len(rows.Patients) < stored.Len() && !t.AllowFewer:
		return rows, apitypes.Errorf(http.StatusConflict, "fewer_rows", "%s has %d rows, and this load would replace them with %d; "+
			"give --append to add to them, check that the file is whole and the dates are right, or give --allow-fewer to replace them",
			of, stored.Len(), len(rows.Patients))
	}
	if keepsRecord {
		rows.Former = formerPatients(dataset, stored, rows)
	}
	return rows, nil
}

func merge(dataset *catalog.Dataset, t ticket, of day.Day, stored *column.Block, late column.Rows, counts *apitypes.Upload) column.Rows {
	kept := ingest.Without(stored.Rows(), dataset.IsErased)
	if t.Rewrites {
		counts.Erased += stored.Len() - len(kept.Patients)
		return kept
	}
	rows, merged := ingest.Merge(dataset.Schema, kept, late, of, t.KeepRepeats)
	counts.Add(apitypes.Upload{Added: merged.Added, OverLimit: merged.Dropped, Repeats: merged.Repeats})
	return rows
}
