package scanning

import (
	"cmp"
	"context"
	"math/bits"
	"time"

	"ration/internal/admission"
	"ration/internal/bug"
	"ration/internal/privacy"
)

const (
	// A brief delay is not worth sharing, nor one whose scan has over mostDelaysOfWork times as much work.
	mostDelaysOfWork = 4
	// The jitters of one class differ by up to 2³ times.
	classBits = 3
)

// Convoys lets scans that wait for a core run one after another, and then share one delay. That
// is far shorter than their own delays would be together. journal/convoys.md has the argument.
type Convoys = admission.Convoys[passenger]

// passenger is a Spread in a convoy.
type passenger struct {
	work, jitter time.Duration
	prepare      func(proceed func() bool)
	do           func(proceed func() bool, delay func())
	overtaken    func()
}

// NewConvoys returns a node's convoys.
func NewConvoys(cores *admission.Cores, progress *Progress) *Convoys {
	return admission.NewConvoys(cores, privacy.MostSharingScans, func(turn *admission.Turn, passengers []passenger) { drive(progress, turn, passengers) })
}

func drive(progress *Progress, turn *admission.Turn, passengers []passenger) {
	var work time.Duration
	var jitters []time.Duration
	for _, p := range passengers {
		work, jitters = work+p.work, append(jitters, p.jitter)
	}
	expected := work + privacy.MeanDelay(jitters...)
	if turn.Yield(expected) != nil {
		return
	}
	pace := startPace(progress, expected, turn.Yield)
	for _, p := range passengers {
		p.prepare(pace.proceed)
	}
	for i, p := range passengers {
		p.do(pace.proceed, func() {
			pace.delay(jitters...) // which must also hide the scans before it
			for _, earlier := range passengers[:i] {
				earlier.overtaken()
			}
		})
	}
	pace.finish(privacy.Delay(jitters...))
}

func (s *Spread[Total]) suitsConvoy(work, delay time.Duration) bool {
	return s.Convoys != nil && !privacy.IsBrief(s.Jitter) && work <= mostDelaysOfWork*delay
}

// ride is Run in a convoy. Once the scan has a seat it ignores its context, or an analyst could
// use a well-timed cancel to test whether the scans before it have ended.
func (s *Spread[Total]) ride(ctx context.Context, work, delay time.Duration) (_ []Total, err error) {
	var total Total
	var failure error
	class := (bits.Len64(uint64(s.Jitter/privacy.BriefJitter)) - 1) / classBits
	s.Worked, err = s.Convoys.Ride(ctx, class, work+delay, s.passenger(work, &total, &failure))
	if err := cmp.Or(failure, err); err != nil {
		return nil, err
	}
	return []Total{total}, nil
}

// passenger returns the scan as a convoy runs it. That sets total, or else failure if the scan panics.
func (s *Spread[Total]) passenger(work time.Duration, total *Total, failure *error) passenger {
	var isReady bool
	prepare := func(proceed func() bool) {
		defer bug.Catch(failure)
		*total, isReady = s.prepare(proceed)
	}
	do := func(proceed func() bool, delay func()) {
		if isReady {
			defer bug.Catch(failure)
			s.takePieces(*total, proceed, delay)
		}
	}
	overtaken := func() {
		if *failure == nil && s.Overtaken != nil {
			s.Overtaken(*total)
		}
	}
	return passenger{work, s.Jitter, prepare, do, overtaken}
}
