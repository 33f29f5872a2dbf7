package pipeline

import (
	"context"
	"errors"

	"ration/internal/admission"
	"ration/internal/bug"
	"ration/internal/ledger"
	"ration/internal/ledger/client"
)

// This file is the node's side of a home's check of a waiting job. See leader/check.go.

// The errors that end a waiting job. After any other it goes on waiting.
var (
	errDenied   = errors.New("the job reads something that its analyst has lost")
	errOutdated = errors.New("the job cannot be answered rightly for its price")
)

var errUnready = errors.New("the job's days lack a source's spans, or slabs")

func (w worker) Check(q client.Question) ledger.Finding {
	err := w.check(q)
	if err == nil {
		return ledger.Stands
	}
	w.Logger.Debug("a waiting job has failed its check", "analyst", q.Job.Claim.Analyst, "job", q.Job.ID, "error", err)
	switch {
	case errors.Is(err, errDenied):
		return ledger.Denied
	case errors.Is(err, errOutdated):
		return ledger.Outdated
	case errors.Is(err, errUnready):
		return ledger.Unready
	}
	return ledger.Unknown
}

func (w worker) check(q client.Question) (err error) {
	defer bug.Catch(&err)
	ctx, cancel := context.WithTimeout(admission.For(w.ctx, uint32(q.Job.Claim.Analyst)), checkPatience)
	defer cancel()
	if q.Withdrawal != 0 {
		err = w.checkAllowed(ctx, q.Job, q.Standing, q.Withdrawal)
	}
	if err == nil && q.Replan {
		err = w.planAgain(ctx, q.Job, q.DataVersion)
	}
	if err == nil && q.Whole != nil {
		err = w.addExcerpt(ctx, q.Job, q.Whole)
	}
	if err == nil && q.SharedTables {
		err = w.shared.deriveWaiting(ctx, &client.Job{Request: *q.Job})
	}
	return err
}
