package scanning

import (
	"errors"
	"testing"
	"time"

	"ration/internal/admission"
)

// The crew's own count of its time decides each case, so none depends on the machine's speed.
func TestACrewStaysForAWholeNumberOfAllowances(t *testing.T) {
	const allowance = 200 * time.Millisecond
	failure := errors.New("the work failed")
	for name, c := range map[string]struct {
		work    time.Duration
		err     error
		atLeast time.Duration
	}{"no work": {0, nil, allowance}, "a failure": {0, failure, allowance}, "an overrun": {allowance, nil, 2 * allowance}} {
		t.Run(name, func(t *testing.T) {
			cores := admission.NewCores(2)
			crew := &Crew{Cores: cores, Progress: new(Progress), Seats: 2, Allowance: allowance}
			used := func() time.Duration {
				crew.mutex.Lock()
				defer crew.mutex.Unlock()
				return crew.used
			}
			err := crew.Run(t.Context(), func() error {
				return crew.Do(func(proceed func() bool) error {
					for used() < c.work && proceed() {
					}
					return c.err
				})
			})
			if !errors.Is(err, c.err) || crew.used < c.atLeast || c.work > 0 && !crew.Overran() || cores.Usage().Used > 0 {
				t.Errorf("it gave %v after %v, and holds %d cores", err, crew.used, cores.Usage().Used)
			}
		})
	}
}

func TestACrewGivesWayToOtherWork(t *testing.T) {
	cores := admission.NewCores(1)
	crew := &Crew{Cores: cores, Progress: new(Progress), Seats: 1, Allowance: 50 * time.Millisecond}
	err := crew.Run(t.Context(), func() error {
		return crew.Do(func(proceed func() bool) error {
			other, granted := cores.Turn(admission.For(t.Context(), 7)), make(chan error, 1)
			go func() {
				defer other.End()
				granted <- other.Yield(admission.Quantum)
			}()
			for len(granted) == 0 && proceed() {
			}
			return <-granted
		})
	})
	if err != nil {
		t.Error(err)
	}
}
