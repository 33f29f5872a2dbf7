package blockstore

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"ration/internal/privacy"
	"ration/internal/server/admission"
)

// workPerCore is the least work for which waking another core pays.
const workPerCore = 500 * time.Microsecond

// about draws a limit on time. A fixed one would turn the few nanoseconds that a row
// takes into a pause or another core, which are easy to see.
func about(limit time.Duration) time.Duration { return limit/2 + rand.N(limit) }

// spread does numbered pieces of work in slices of the context's user's time. The
// caller's goroutine works, and long work also borrows cores while they are idle.
// Each goroutine adds its pieces to a Total of its own.
type spread[Total any] struct {
	cores      *admission.Cores
	pieces     int
	typical    time.Duration // a piece's time, until one has been measured
	jitter     time.Duration // see column.Scan
	mostTotals int
	newTotal   func() Total
	rest       func(Total) // is called when a goroutine stops adding to a total
	// do does one piece. A long one should call proceed now and then, and may stop if that fails.
	do func(total Total, piece int, proceed func() bool)

	worked  time.Duration // by the caller's goroutine, leaving out its waits for a core
	next    atomic.Int64  // the first piece that no goroutine has taken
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
	total, done := s.newTotal(), 0
	for err == nil {
		pieces, took := s.runSlice(turn, total, remaining)
		done, s.worked = done+pieces, s.worked+took
		left := s.left()
		if left <= 0 {
			blur := privacy.Blur(s.jitter)
			spin(blur, func() bool { return true })
			s.worked += blur
			break
		}
		remaining = s.worked * time.Duration(left) / time.Duration(done)
		s.recruit(ctx, min(int(remaining/about(workPerCore)), left, s.mostTotals)-1)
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
	pieces, start, earlier, slice := 0, time.Now(), time.Duration(0), about(admission.Slice)
	var err error
	proceed := func() bool {
		if err != nil {
			return false
		}
		if time.Since(start) < slice {
			return true
		}
		earlier += time.Since(start)
		err = turn.Yield(remaining)
		start = time.Now()
		return err == nil
	}
	var took time.Duration
	for ; took < slice; took = earlier + time.Since(start) {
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
	s.rest(total)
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
