package pipeline

import (
	"bytes"
	"context"
	"crypto/sha256"
	"math"
	"slices"
	"time"

	"ration/internal/canonical"
	"ration/internal/ledger/client"
)

// erasureNote is on each free answer that rests on a charge from before an erasure or a merge. It says "1%" for catalog.MostListedPercent.
// The jobs of release 0.6.0 have no time.
func erasureNote(rightUntil time.Time) string {
	const note = "Some patients were erased or merged after this answer's totals were paid for, and it still counts them as they were. " +
		"They are at most about 1% of the dataset's patients."
	if rightUntil.IsZero() {
		return note
	}
	return note + " It is right as of " + rightUntil.Format(time.RFC3339) + "."
}

// notesOfFree returns the notes of an answer that is worked out from released ones, of which the oldest read the data of a version.
func (p prepared) notesOfFree(origin string, oldest uint64) []string {
	notes := append(dataNotes(p.dataset, p.Plan), origin)
	if p.dataset.HasErasedSince(oldest) {
		notes = append(notes, erasureNote(p.dataset.Erasures.RightUntil(oldest, math.MaxUint64)))
	}
	return notes
}

// withErasureNote adds the note to a reused answer that needs it. That follows from the job's record, so a retry has the
// same bytes. The job that it returns has the paid answer as its whole one, so that its receipt names both.
func (s *Service) withErasureNote(ctx context.Context, stored job, given client.Answer) (job, client.Answer, error) {
	if needed, err := s.needsErasureNote(ctx, stored.Job); !needed {
		return stored, given, err
	}
	erasures, read := s.Catalog.View().DatasetByID(stored.Dataset).Erasures, stored.Draw.Data.Version
	note := erasureNote(erasures.RightUntil(read, stored.CatalogVersion))
	noted, draw, text := *stored.Job, *stored.Draw, withNote(given.JSON, note)
	noted.Draw, draw.Whole = &draw, &client.StoredAnswer{SHA256: given.SHA256}
	return job{Job: &noted}, client.Answer{JSON: text, SHA256: sha256.Sum256(text)}, nil
}

func (s *Service) needsErasureNote(ctx context.Context, stored *client.Job) (bool, error) {
	if stored.State != client.Reused || stored.Draw.Whole != nil || stored.Draw.Purchases != nil {
		return false, nil
	}
	if s.planner.awaitCatalog(ctx, stored.CatalogVersion) != nil {
		return false, client.ErrFinishing
	}
	return s.Catalog.View().DatasetByID(stored.Dataset).Erasures.HaveOutdated(stored.Draw.Data.Version, stored.CatalogVersion), nil
}

// withNote returns a released answer with one more note. Such an answer ends with its notes if it has any, and otherwise with a text.
func withNote(answer []byte, note string) []byte {
	opened, hasNotes := bytes.CutSuffix(answer, []byte("]}"))
	if opened = slices.Clip(opened); hasNotes {
		opened = append(opened, ',')
	} else {
		opened = append(slices.Clip(answer[:len(answer)-1]), `,"notes":[`...)
	}
	return append(canonical.AppendString(opened, note), "]}"...)
}
