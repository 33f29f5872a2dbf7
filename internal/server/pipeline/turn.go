package pipeline

import (
	"context"

	"ration/internal/admission"
	"ration/internal/query"
)

// turn is what one job holds of its node while it is worked on. One goroutine has it at a time.
type turn struct {
	place  *admission.Allotment // in the window, or among the background jobs
	memory *admission.Allotment
	giant  *admission.Allotment
	// ctx is for the work that follows the charge. leave ends it.
	ctx   context.Context
	leave func()
	// madeCharge says that the turn's own submission was charged, so that its computation is the job's first.
	madeCharge bool
}

func (s *Service) reserveMemory(ctx context.Context, t *turn, plan *query.Plan) (err error) {
	bytes := s.Rows.ScanBytes(plan.Work.Scan) + plan.Work.ReleaseBytes
	if t.giant, err = s.Admission.TakeGiant(ctx, admission.Answering, bytes); err == nil {
		t.memory, err = s.Admission.Memory.Take(ctx, bytes)
	}
	if err != nil {
		t.giant.Release()
	}
	return err
}

// computed gives back all but the memory of an answer that is still to be stored. So a slow
// disk lets fewer jobs in only once their answers fill the memory.
func (t *turn) computed(answerBytes int) {
	t.place.Release()
	t.giant.Release()
	t.memory.Shrink(int64(answerBytes))
	if t.leave != nil {
		t.leave()
		t.leave = nil
	}
}

// end may be called again.
func (t *turn) end() { t.computed(0) }
