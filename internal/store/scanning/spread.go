// Package scanning has the parts of running a scan that do not depend on how rows are stored: sharing
// cores, hiding time, choosing a node to ask, keeping data in memory, and outwaiting no hung disk.
package scanning

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"ration/internal/admission"
	"ration/internal/bug"
	"ration/internal/privacy"
)

// workPerCore is the least work, beside its delay, for which waking another core pays.
const workPerCore = 750 * time.Microsecond

// Spread does numbered pieces of work on rows, in slices of the context's user's time. The caller's
// goroutine works, and long work also takes cores that are idle when it starts.
//
// Another request can tell when each of those cores falls idle. So each core ends with a random delay of
// its own, and treats the delay just as it treats the rows. Neither the number of cores nor a place
// in their queue follows from how far the work has got, since that would show its speed with no delay added.
type Spread[Total any] struct {
	Cores      *admission.Cores
	Progress   *Progress
	Convoys    *Convoys // if set, the work may share its delay with other work
	Pieces     int
	Typical    time.Duration // an estimate of a piece's time, which must not tell of the rows
	Jitter     time.Duration // see scan.Scan
	MostTotals int
	// MeasuresSpeed is for work whose time follows from no row, and is about the same multiple of Typical in every scan. See Progress.Slowness.
	MeasuresSpeed bool
	// KeepsCore has the work go first, and never give way, neither in its rows nor in its delay.
	KeepsCore bool
	NewTotal  func() Total // is called for each core
	Rest      func(Total)  // is called when a core stops adding to its total
	// Prepare, if set, is called with the first total, before this scan or any other of its convoy reads
	// a row. It does all steps that cannot pause, since those would show when the rows before them had ended.
	// Unless it returns true, no piece is done.
	Prepare func(total Total, proceed func() bool) (isReady bool)
	// Begin, if set, is called on each core before its first piece. Do must call delay before any step that cannot pause.
	Begin func(total Total, delay func())
	// Overtaken, if set, is called after each delay that a later scan of its convoy asks for.
	Overtaken func(Total)
	// Do does one piece. It should call proceed every few microseconds, and may stop if that fails.
	Do func(total Total, piece int, proceed func() bool)

	Worked time.Duration // by the caller's goroutine, leaving out its waits for a core, or its part of a convoy's time
	next   atomic.Int64  // the first piece that no core has taken
}

// Length grades the work with its delay.
func (s *Spread[Total]) Length() admission.Length {
	return admission.LengthOf(time.Duration(s.Pieces)*s.Typical + privacy.MeanDelay(s.Jitter))
}

// Run returns at least one total, or else the context's cause or a *bug.Error. Each piece is in exactly one.
func (s *Spread[Total]) Run(ctx context.Context) (_ []Total, err error) {
	defer bug.Catch(&err)
	work, delay := time.Duration(s.Pieces)*s.Typical, privacy.MeanDelay(s.Jitter)
	if s.suitsConvoy(work, delay) {
		return s.ride(ctx, work, delay)
	}
	turns := []*admission.Turn{s.Cores.Turn(ctx)}
	queuesAs := work + delay
	if s.KeepsCore {
		queuesAs = admission.Quantum
	}
	if err := turns[0].Yield(queuesAs); err != nil {
		return nil, err
	}
	defer turns[0].End()
	own, mostHelpers := s.pace(ctx, turns[0], work+delay), min(int(work/(workPerCore+delay)), s.Pieces, s.MostTotals)-1
	first, isReady := s.prepare(own.proceed)
	if !isReady {
		return []Total{first}, context.Cause(ctx)
	}
	turns = append(turns, s.borrow(ctx, mostHelpers)...)

	totals, expected := make([]Total, len(turns)), work/time.Duration(len(turns))+delay
	var helpers errgroup.Group
	for i := 1; i < len(turns); i++ {
		helpers.Go(bug.Contained(func() error {
			defer turns[i].End()
			pace := s.pace(ctx, turns[i], expected)
			totals[i] = s.NewTotal()
			s.runCore(turns[i], pace, totals[i])
			return nil
		}))
	}
	own.expected = expected
	err = bug.Contained(func() error {
		totals[0], s.Worked = first, s.runCore(turns[0], own, first)
		return nil
	})()
	if err := cmp.Or(err, helpers.Wait()); err != nil {
		return nil, err
	}
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	if s.MeasuresSpeed {
		s.Progress.NoteSpeed(expected, s.Worked)
	}
	return totals, nil
}

func (s *Spread[Total]) borrow(ctx context.Context, most int) (turns []*admission.Turn) {
	for len(turns) < most {
		turn := s.Cores.Borrow(ctx)
		if turn == nil {
			break
		}
		turns = append(turns, turn)
	}
	return turns
}

func (s *Spread[Total]) pace(ctx context.Context, turn *admission.Turn, expected time.Duration) *pace {
	pause := turn.Yield
	if s.KeepsCore {
		pause = func(time.Duration) error { return ctx.Err() }
	}
	return startPace(s.Progress, expected, pause)
}

// prepare returns the first total.
func (s *Spread[Total]) prepare(proceed func() bool) (_ Total, isReady bool) {
	total := s.NewTotal()
	return total, !proceed() || s.Prepare == nil || s.Prepare(total, proceed)
}

// runCore takes pieces, adds the delay, and ends the turn. It returns the time of all the core's slices.
func (s *Spread[Total]) runCore(turn *admission.Turn, pace *pace, total Total) time.Duration {
	defer turn.End()
	s.takePieces(total, pace.proceed, func() { pace.delay(s.Jitter) })
	return pace.finish(privacy.Delay(s.Jitter))
}

// takePieces adds pieces to a total until none is left.
func (s *Spread[Total]) takePieces(total Total, proceed func() bool, delay func()) {
	if s.Begin != nil {
		s.Begin(total, delay)
	}
	for proceed() {
		piece := int(s.next.Add(1)) - 1
		if piece >= s.Pieces {
			break
		}
		s.Do(total, piece, proceed)
	}
	s.Rest(total)
}
