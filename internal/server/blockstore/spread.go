package blockstore

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"ration/internal/server/admission"
)

// workPerCore is the least work for which waking another core pays.
const workPerCore = 500 * time.Microsecond

// spread does numbered pieces of work in slices of the context's user's time. The
// caller's goroutine works, and long work also borrows cores while they are idle.
// Each goroutine adds its pieces to a Total of its own.
type spread[Total any] struct {
	cores      *admission.Cores
	pieces     int
	typical    time.Duration // a piece's time, until one has been measured
	mostTotals int
	newTotal   func() Total
	// do does one piece. A long one should call proceed now and then, and may stop if that fails.
	do func(total Total, piece int, proceed func() bool)

	next    atomic.Int64 // the first piece that no goroutine has taken
	helping atomic.Int64
	helpers sync.WaitGroup

	mutex sync.Mutex
	spare []Total // of the helpers that have stopped
}

// run returns at least one total, or the context's cause. Each piece is in exactly one.
func (s *spread[Total]) run(ctx context.Context) ([]Total, error) {
	turn := s.cores.Turn(ctx)
	defer turn.End()
	remaining := time.Duration(s.pieces) * s.typical
	err := turn.Yield(remaining)
	if err != nil {
		return nil, err
	}
	total, done, spent := s.newTotal(), 0, time.Duration(0)
	for err == nil {
		pieces, took := s.runSlice(turn, total, remaining)
		left := s.left()
		if left <= 0 {
			break
		}
		done, spent = done+pieces, spent+took
		remaining = spent * time.Duration(left) / time.Duration(done)
		s.recruit(ctx, min(int(remaining/workPerCore), left, s.mostTotals)-1)
		err = turn.Yield(remaining)
	}
	turn.End()
	s.helpers.Wait()
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	return append(s.spare, total), nil
}

func (s *spread[Total]) left() int { return s.pieces - int(s.next.Load()) }

// runSlice takes pieces until a slice has passed or none is left. Its time leaves
// out any wait for a core.
func (s *spread[Total]) runSlice(turn *admission.Turn, total Total, remaining time.Duration) (int, time.Duration) {
	pieces, start, earlier := 0, time.Now(), time.Duration(0)
	proceed := func() bool {
		if time.Since(start) < admission.Slice {
			return true
		}
		earlier += time.Since(start)
		err := turn.Yield(remaining)
		start = time.Now()
		return err == nil
	}
	var took time.Duration
	for ; took < admission.Slice; took = earlier + time.Since(start) {
		piece := int(s.next.Add(1)) - 1
		if piece >= s.pieces {
			break
		}
		pieces++
		s.do(total, piece, proceed)
	}
	return pieces, took
}

// recruit starts helpers on idle cores, until there are as many as wanted.
func (s *spread[Total]) recruit(ctx context.Context, wanted int) {
	for int(s.helping.Load()) < wanted {
		turn := s.cores.Borrow(ctx)
		if turn == nil {
			return
		}
		s.helping.Add(1)
		s.helpers.Go(func() { s.help(ctx, turn) })
	}
}

// help works on a borrowed core until somebody else wants it. If it must queue
// in the middle of a piece, that piece is all the work that it has left.
func (s *spread[Total]) help(ctx context.Context, turn *admission.Turn) {
	defer turn.End()
	total := s.takeSpare()
	for s.left() > 0 && !s.cores.Contended() && turn.Yield(admission.Slice) == nil {
		s.runSlice(turn, total, admission.Slice)
	}
	s.mutex.Lock()
	s.spare = append(s.spare, total)
	s.mutex.Unlock()
	s.helping.Add(-1)
}

func (s *spread[Total]) takeSpare() Total {
	s.mutex.Lock()
	last := len(s.spare) - 1
	if last < 0 {
		s.mutex.Unlock()
		return s.newTotal()
	}
	defer s.mutex.Unlock()
	total := s.spare[last]
	s.spare = s.spare[:last]
	return total
}
