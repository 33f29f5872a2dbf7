package catalog

import (
	"context"
	"time"

	"ration/internal/catalog/catalogpb"
)

// Retention says how long stored answers are kept, from their charge.
type Retention struct {
	// Period is 0 if they are kept for good.
	Period time.Duration
	// EarlierCutoff is how far earlier periods had got: answers from before it may be gone. It is
	// by one node's clock, so it explains an absence, and is never a reason to drop anything.
	EarlierCutoff time.Time
}

// Cutoff returns the time before which the period has run out at some moment, or the zero time.
func (r Retention) Cutoff(at time.Time) time.Time {
	if r.Period == 0 {
		return time.Time{}
	}
	return at.Add(-r.Period)
}

// HasEnded reports whether this period or an earlier one has run out for an answer.
func (r Retention) HasEnded(charged, at time.Time) bool {
	return charged.Before(r.Cutoff(at)) || charged.Before(r.EarlierCutoff)
}

// SetRetention sets the period for all answers, stored ones too.
func (c *Catalog) SetRetention(ctx context.Context, actor string, seconds uint32) error {
	change := &catalogpb.SetRetention{AnswerSeconds: seconds}
	_, err := c.commit(ctx, actor, &catalogpb.Entry{Change: &catalogpb.Entry_SetRetention{SetRetention: change}})
	return err
}

func (r *Retention) set(millis int64, change *catalogpb.SetRetention) {
	cutoff := r.Cutoff(time.UnixMilli(millis))
	if cutoff.After(r.EarlierCutoff) {
		r.EarlierCutoff = cutoff
	}
	r.Period = time.Duration(change.AnswerSeconds) * time.Second
}
