// Package scanning has the parts of running a scan that do not depend on how rows are stored: sharing
// cores, hiding time, choosing a node to ask, keeping data in memory, and outwaiting no hung disk.
package scanning

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"ration/internal/admission"
	"ration/internal/privacy"
)

const (
	// workPerCore is the least work, beside its delay, for which waking another core pays.
	workPerCore = 750 * time.Microsecond
	// spinStep is how often a delay may pause. It is about the time of a tile, after which a scan may.
	spinStep = 8 * time.Microsecond
)

// about draws a limit on time. A fixed one would turn the few nanoseconds that a row
// takes into a pause, which is easy to see.
func about(limit time.Duration) time.Duration { return limit/2 + rand.N(limit) }

// Spread does numbered pieces of work on rows, in slices of the context's user's time. The caller's
// goroutine works, and long work also takes cores that are idle when it starts.
//
// Another request can tell when each of those cores falls idle. So each core ends with a random delay of
// its own, and treats the delay just as it treats the rows. Neither the number of cores nor a place
// in their queue follows from how far the work has got, since that would show its speed with no delay added.
type Spread[Total any] struct {
	Cores      *admission.Cores
	Progress   *Progress
	Pieces     int
	Typical    time.Duration // an estimate of a piece's time, which must not tell of the rows
	Jitter     time.Duration // see column.Scan
	MostTotals int
	// KeepsCore has the work go first, and never give way, neither in its rows nor in its delay.
	KeepsCore bool
	NewTotal  func() Total // is called for each core
	Rest      func(Total)  // is called when a core stops adding to its total
	// Do does one piece. A long one should call proceed now and then, and may stop if that fails.
	Do func(total Total, piece int, proceed func() bool)

	Worked time.Duration // by the caller's goroutine, leaving out its waits for a core
	next   atomic.Int64  // the first piece that no core has taken
}

// Run returns at least one total, or the context's cause. Each piece is in exactly one.
func (s *Spread[Total]) Run(ctx context.Context) ([]Total, error) {
	work, delay := time.Duration(s.Pieces)*s.Typical, privacy.MeanDelay(s.Jitter)
	turns := []*admission.Turn{s.Cores.Turn(ctx)}
	queuesAs := work + delay
	if s.KeepsCore {
		queuesAs = admission.Slice
	}
	if err := turns[0].Yield(queuesAs); err != nil {
		return nil, err
	}
	for len(turns) < min(int(work/(workPerCore+delay)), s.Pieces, s.MostTotals) {
		turn := s.Cores.Borrow(ctx)
		if turn == nil {
			break
		}
		turns = append(turns, turn)
	}

	totals, expected := make([]Total, len(turns)), work/time.Duration(len(turns))+delay
	var helpers sync.WaitGroup
	for i := 1; i < len(turns); i++ {
		helpers.Go(func() { totals[i], _ = s.runCore(ctx, turns[i], expected) })
	}
	totals[0], s.Worked = s.runCore(ctx, turns[0], expected)
	helpers.Wait()
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	return totals, nil
}

// runCore takes pieces until none is left, adds the delay, and ends the turn.
func (s *Spread[Total]) runCore(ctx context.Context, turn *admission.Turn, expected time.Duration) (total Total, worked time.Duration) {
	defer turn.End()
	defer s.Progress.Note()
	start, slice := time.Now(), about(admission.Slice)
	var err error
	proceed := func() bool {
		if took := time.Since(start); err == nil && took >= slice {
			worked += took
			s.Progress.Note()
			if s.KeepsCore {
				err = ctx.Err()
			} else { // work that has overrun its estimate is taken to need as much again
				err = turn.Yield((expected - worked).Abs())
			}
			// Rows overrun a slice by more than a delay does. The next slice makes up for it, so that the pauses come equally often in both.
			start, slice = time.Now(), about(admission.Slice)-min(took-slice, admission.Slice)
		}
		return err == nil
	}
	total = s.NewTotal()
	for proceed() {
		piece := int(s.next.Add(1)) - 1
		if piece >= s.Pieces {
			break
		}
		s.Do(total, piece, proceed)
	}
	s.Rest(total)
	workOff(privacy.Delay(s.Jitter), spin, proceed)
	return total, worked + time.Since(start)
}

// Delay keeps the core busy for a random time, for work that cannot pause.
func Delay(jitter time.Duration) { workOff(privacy.Delay(jitter), spin, func() bool { return true }) }

// workOff spins in steps until a delay is done, or proceed fails. A step that takes far too long has lost
// its processor meanwhile, and that time does not count. Otherwise a busy machine would slow the
// work on rows and not the delay, and a patient would stand out by more than the job has paid for.
func workOff(delay time.Duration, spin func(least time.Duration) time.Duration, proceed func() bool) {
	for delay > 0 && proceed() {
		step := min(delay, about(spinStep))
		delay -= min(spin(step), 2*step)
	}
}

// spin keeps a core busy for at least a time, and returns how long it took. A sleep
// would not do, since another request would see the core fall idle.
func spin(least time.Duration) (took time.Duration) {
	for began := time.Now(); took < least; {
		took = time.Since(began)
	}
	return took
}
