package scanning

import (
	"math/rand/v2"
	"time"

	"ration/internal/admission"
	"ration/internal/privacy"
)

// spinStep is how often a delay may pause. It is about the time of a tile, after which a scan may.
const spinStep = 8 * time.Microsecond

// about draws a limit on time. A fixed one would turn the few nanoseconds that a row
// takes into a pause, which is easy to see.
func about(limit time.Duration) time.Duration { return limit/2 + rand.N(limit) }

// pace divides one core's work into slices, alike in its rows and in its delay.
type pace struct {
	progress         *Progress
	pause            func(left time.Duration) error
	expected, worked time.Duration
	start            time.Time // of this quantum
	quantum          time.Duration
	err              error
}

func startPace(progress *Progress, expected time.Duration, pause func(left time.Duration) error) *pace {
	return &pace{progress: progress, pause: pause, expected: expected, start: time.Now(), quantum: about(admission.Quantum)}
}

// proceed pauses if a quantum is over. Once it has failed, it goes on failing.
func (p *pace) proceed() bool {
	if took := time.Since(p.start); p.err == nil && took >= p.quantum {
		p.worked += took
		p.progress.Note()
		p.err = p.pause((p.expected - p.worked).Abs()) // work that has overrun its estimate is taken to need as much again
		// Rows overrun a quantum by more than a delay does. The next quantum makes up for it, so that the pauses come equally often in both.
		p.start, p.quantum = time.Now(), about(admission.Quantum)-min(took-p.quantum, admission.Quantum)
	}
	return p.err == nil
}

// endQuantum has the next call of proceed pause.
func (p *pace) endQuantum() { p.quantum = time.Since(p.start) }

// delay hides when the rows so far have ended.
func (p *pace) delay(jitters ...time.Duration) { workOff(privacy.Delay(jitters...), spin, p.proceed) }

// finish adds a delay, and returns the time of all slices.
func (p *pace) finish(delay time.Duration) time.Duration {
	workOff(delay, spin, p.proceed)
	p.progress.Note()
	return p.worked + time.Since(p.start)
}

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
