package pipeline

import (
	"context"

	"ration/internal/admission"
	"ration/internal/query"
)

// turn is what one job holds of its node while it is worked on. One goroutine has it at a time.
type turn struct {
	slot   *admission.Allotment // in the window, among the background jobs, or aside
	memory *admission.Allotment
	giant  *admission.Allotment
	place  *admission.Place // in the cluster's window, if the job needs one
	demand admission.Demand
	length admission.Length // of the places and memory that it takes from now on
	// ctx is for the work that follows the charge. leave ends it.
	ctx   context.Context
	leave func()
	// madeCharge says that the turn's own submission was charged, so that its computation is the job's first.
	madeCharge bool
	isAside    bool
}

func (c *Config) memoryFor(plan *query.Plan) int64 {
	return c.Rows.ScanBytes(plan.Work.Scan) + plan.Work.ReleaseBytes
}

func (ex *executor) reserveMemory(ctx context.Context, t *turn, plan *query.Plan) (err error) {
	bytes := ex.memoryFor(plan)
	if t.giant, err = ex.Admission.TakeGiant(ctx, admission.Answering, bytes); err == nil {
		t.memory, err = ex.Admission.Memory.TakeFor(ctx, t.length, bytes)
	}
	if err != nil {
		t.giant.Release()
	}
	return err
}

// stepAside changes the turn's slot for one among the jobs that are held back, and reports whether there was room.
func (t *turn) stepAside(node *admission.Controller, requestBytes int) bool {
	if t.isAside {
		return true
	}
	aside := node.Aside(t.ctx, requestBytes)
	if aside != nil {
		t.slot.Release()
		t.slot, t.isAside = aside, true
	}
	return t.isAside
}

// enterWindow changes the turn's slot for a place of its length in the node's window.
func (t *turn) enterWindow(ctx context.Context, node *admission.Controller, requestBytes int) error {
	slot, err := node.Window(ctx, t.length, requestBytes)
	if err == nil {
		t.slot.Release()
		t.slot, t.isAside = slot, false
	}
	return err
}

// leaveShortPlace is for a job that is about to wait behind long ones. It reports whether there was room elsewhere.
func (t *turn) leaveShortPlace(node *admission.Controller, requestBytes int) bool {
	return t.slot.TryLengthen(t.ctx, admission.Long) || t.stepAside(node, requestBytes)
}

// computed gives back all but the memory of an answer that is still to be stored. So a slow
// disk lets fewer jobs in only once their answers fill the memory.
func (t *turn) computed(answerBytes int) {
	t.slot.Release()
	t.place.Leave()
	t.giant.Release()
	t.memory.Shrink(int64(answerBytes))
	if t.leave != nil {
		t.leave()
		t.leave = nil
	}
}

// end may be called again.
func (t *turn) end() { t.computed(0) }
