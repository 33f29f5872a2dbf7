package upload

import (
	"context"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
)

// Whether a source's load stops can depend on other sources' rows, so a source could ask about a patient
// with a made-up file. Each stop is therefore on the auditors' record before its source hears of it, and a source has few in a day.

func (s *Service) noteStop(ctx context.Context, user *catalog.User) error {
	if seesCounts(user) {
		return nil
	}
	return s.catalog.NoteStop(ctx, user.Name)
}

func checkStops(user *catalog.User) error {
	if until := user.Source.BarredUntil(time.Now()); time.Now().Before(until) {
		return stop(apitypes.CodeTooManyStops, "%d loads by %s have stopped within a day, so it can load again only at %s; a steward can load the file meanwhile",
			catalog.MostStops, user.Name, until.UTC().Format(time.RFC3339))
	}
	return nil
}
