package pipeline

import (
	"context"
	"time"

	"ration/internal/admission"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger/client"
	"ration/internal/store/answerstore"
)

// checkPatience is a little less than a home waits to hear whether an answer can be read.
const checkPatience = 14 * time.Second

// worker is a client.Worker.
type worker struct{ *Service }

func (w worker) WorkOn(draw *client.Draw) client.Work { return w.executor.backgroundWork(draw) }

func (w worker) CanScan(dataset *catalog.Dataset, days day.Range) bool {
	return w.Rows.ReachableByAny(dataset, days)
}

func (w worker) CanRead(answer client.StoredAnswer) (bool, error) {
	ctx, cancel := context.WithTimeout(admission.For(w.ctx, admission.Absentees), checkPatience)
	defer cancel()
	memory, err := w.Admission.Serving.Take(ctx, readCopies*int64(answer.Bytes))
	if err != nil {
		return false, err
	}
	defer memory.Release()
	_, err = w.Answers.Get(ctx, keyOf(answer))
	return err == nil, ctx.Err()
}

// Advanced counts a wait for the cluster's window as progress, since the job would only wait again on another node.
func (w worker) Advanced() bool { return w.Rows.Advanced() || w.executor.awaitingPlaces.Load() > 0 }

func (w worker) Hurry() { w.Answers.Hurry() }

func (w worker) Alarm(analyst uint32, id string) { w.executor.alarm(analyst, id) }

func (ex *executor) alarm(analyst uint32, id string) {
	ex.metrics.mismatches.Inc()
	ex.Logger.Error("two nodes computed different answers for one charge: this is a bug in Ration, or a damaged machine", "analyst", analyst, "job", id)
}

func keyOf(answer client.StoredAnswer) answerstore.Key {
	return answerstore.Key{Millis: answer.Millis, SHA256: answer.SHA256, Stripe: answer.Stripe}
}

func storedAs(kept answerstore.Stored, answerBytes int) client.StoredAnswer {
	return client.StoredAnswer{Millis: kept.Millis, SHA256: kept.SHA256, Stripe: kept.Stripe, Bytes: answerBytes, InVault: kept.InVault}
}
