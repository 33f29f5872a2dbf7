package pipeline

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"sync/atomic"
	"time"

	"ration/internal/admission"
	"ration/internal/bug"
	"ration/internal/catalog"
	"ration/internal/ledger/client"
	"ration/internal/query"
	"ration/internal/store/answerstore"
	"ration/internal/store/scanning"
	"ration/internal/timeline"
)

// stackBytes is a frame that makes the runtime choose a stack of 16 KiB.
const stackBytes = 10 << 10

// An executor computes and stores the answers of charged jobs. No other part of a Service scans rows.
type executor struct {
	*Config
	ctx     context.Context // the Service's, so that work outlives its request
	metrics metrics
	planner *planner

	firstScans firstScans
	longShots  longShots
	unstored   unstoredAnswers
	// awaitingPlaces counts the charged jobs that wait for the cluster's window.
	awaitingPlaces atomic.Int64
}

// computeCharged starts on a job that this request was charged for, and ends its turn.
// The work is put off only if the token is revoked.
func (ex *executor) computeCharged(charged *client.Job, plan *query.Plan, t *turn) *client.Computation {
	draw := charged.Draw
	t.madeCharge = charged.Created
	computation, started := ex.Ledger.Finisher.Finish(draw, func(publish func(client.Answer), end func(client.StoredAnswer, error)) {
		growStack()
		ex.finish(draw, plan, t, publish, end)
	})
	if !started {
		t.end()
	}
	return computation
}

// backgroundWork is for a job that another request was charged for. Little such work runs at once.
func (ex *executor) backgroundWork(draw *client.Draw) client.Work {
	return func(publish func(client.Answer), end func(client.StoredAnswer, error)) {
		t := &turn{ctx: admission.For(ex.ctx, uint32(draw.Request.Claim.Analyst))}
		plan, err := ex.prepareCharged(draw, t)
		if err != nil {
			t.end()
			end(client.StoredAnswer{}, ex.failed(draw, err))
			return
		}
		ex.finish(draw, plan, t, publish, end)
	}
}

func (ex *executor) prepareCharged(draw *client.Draw, t *turn) (plan *query.Plan, err error) {
	defer giveUpAtBug(&err)
	defer bug.Catch(&err)
	plan, err = ex.planInBackground(draw, t)
	if err == nil && plan.Cells > scanning.MostCells(ex.Admission) {
		err = client.TooLargeError(plan.Cells)
	}
	if err == nil {
		err = ex.reserveMemory(t.ctx, t, plan)
	}
	return plan, err
}

// finish computes and publishes a charge's answer, and begins to store it. It ends the turn.
func (ex *executor) finish(draw *client.Draw, plan *query.Plan, t *turn, publish func(client.Answer), end func(client.StoredAnswer, error)) {
	answer, err := ex.compute(draw, plan, t)
	if err != nil {
		t.end()
		end(client.StoredAnswer{}, ex.failed(draw, err))
		return
	}
	publish(answer)
	t.computed(len(answer.JSON))
	// An answer is stored whatever becomes of its request or token.
	ctx, size := admission.For(ex.ctx, uint32(draw.Request.Claim.Analyst)), len(answer.JSON)
	stored := func(kept answerstore.Stored, err error) {
		t.end()
		if err != nil {
			ex.unstored.keep(draw, answer)
			end(client.StoredAnswer{}, ex.failed(draw, err))
			return
		}
		ex.Admission.Stored(ctx, kept.Bytes)
		end(storedAs(kept, size), nil)
	}
	ex.Answers.PutThen(ctx, draw.ChargedMillis, answer.SHA256, answer.JSON, stored)
}

// failed notes why a try at a charged job failed. Its home will ask for another, unless that is hopeless.
func (ex *executor) failed(draw *client.Draw, err error) error {
	if errors.Is(err, client.ErrHopeless) {
		ex.Logger.Error("a charged job is abandoned", "analyst", draw.Request.Claim.Analyst, "job", draw.Request.ID, "error", err)
	} else if ex.ctx.Err() == nil {
		ex.Logger.Debug("a charged job is put off", "error", err)
		ex.metrics.putOff.Inc()
	}
	return err
}

// growStack gives a new goroutine the stack that a job needs. Growing it later, in
// steps and with many frames to move, takes a twentieth of a small job's time.
//
//go:noinline
func growStack() {
	var frame [stackBytes]byte
	runtime.KeepAlive(&frame)
}

// compute is the only place where noise meets real rows, and it takes a committed charge.
func (ex *executor) compute(draw *client.Draw, plan *query.Plan, t *turn) (answer client.Answer, err error) {
	defer giveUpAtBug(&err)
	defer bug.Catch(&err)
	if kept, isKept := ex.unstored.take(draw); isKept {
		return kept, nil
	}
	dataset, err := ex.planner.pinnedData(t.ctx, draw)
	if err != nil {
		return answer, err
	}
	if ex.Ledger.Finisher.HasGivenUp(draw) {
		return answer, client.ErrFinishing
	}
	version, _ := dataset.Version(draw.Request.Claim.Days) // the pin's, unless its loads were regained
	scanned := binary.BigEndian.AppendUint64(nil, dataset.History(version))
	began := time.Now()
	computation, err := ex.scanParts(draw, dataset, plan, scanned, t)
	if err != nil {
		return answer, err
	}
	notes := append(dataNotes(dataset, plan), laterValuesNotes(dataset, draw)...)
	err = ex.Admission.Cores.Compute(t.ctx, plan.Work.ReleaseTime, func() {
		answer.JSON = computation.Release(notes...)
		answer.SHA256 = sha256.Sum256(answer.JSON)
	})
	timeline.Log("answer", began, timeline.Job(draw.Request.ID), slog.Uint64("user", uint64(draw.Request.Claim.Analyst)))
	return answer, err
}

// pinnedData returns the dataset with the loads that a charge pinned, and the schema that its job was planned under.
func (pl *planner) pinnedData(ctx context.Context, draw *client.Draw) (*catalog.Dataset, error) {
	revision := draw.Request.Revision()
	if err := pl.awaitCatalog(ctx, max(draw.Data.Version, revision)); err != nil {
		return nil, err
	}
	dataset, err := client.PinnedData(pl.Catalog.View(), draw.Request.Dataset, draw.Request.Claim.Days, draw.Data)
	if err != nil {
		return nil, err
	}
	if dataset = dataset.Under(revision); dataset == nil {
		return nil, client.ErrOtherData
	}
	return dataset, nil
}

// awaitCatalog waits a while for a version of the catalog that a home has.
func (pl *planner) awaitCatalog(ctx context.Context, version uint64) error {
	if pl.Catalog.View().Version >= version {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, catalogPatience)
	defer cancel()
	return pl.Catalog.Await(ctx, version)
}

// giveUpAtBug, when deferred, makes a bug the end of a charged job, since each node that was given the job would meet it too.
func giveUpAtBug(err *error) {
	if bug.In(*err) {
		*err = fmt.Errorf("%w: %w", client.ErrHopeless, *err)
	}
}
