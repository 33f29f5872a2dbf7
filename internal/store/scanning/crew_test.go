package scanning

import (
	"errors"
	"testing"
	"time"

	"ration/internal/admission"
)

// The crew's own count of its time decides each case, so none depends on the machine's speed.
func TestACrewStaysForAWholeNumberOfAllowances(t *testing.T) {
	const allowance = 100 * time.Millisecond
	failure := errors.New("the work failed")
	for name, c := range map[string]struct {
		work    time.Duration
		err     error
		atLeast time.Duration
	}{"no work": {0, nil, allowance}, "a failure": {0, failure, allowance}, "an overrun": {allowance, nil, 2 * allowance}} {
		t.Run(name, func(t *testing.T) {
			cores := admission.NewCores(2)
			crew := &Crew{Cores: cores, Progress: new(Progress), Seats: 2, Allowance: allowance}
			err := crew.Run(t.Context(), func() error {
				return crew.Do(func(proceed func() bool) error {
					for crew.usedSoFar() < c.work && proceed() {
					}
					return c.err
				})
			})
			if !errors.Is(err, c.err) || crew.used < c.atLeast || c.work > 0 && crew.Allowances() == 1 || cores.Usage().Used > 0 {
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

// The task loses its processor until the test lets it go on, which is long after the other seat could have spun through every allowance.
func TestASeatThatLosesItsProcessorBringsTheWorkNoNearerToItsAllowance(t *testing.T) {
	const allowance = 20 * time.Millisecond
	crew := &Crew{Cores: admission.NewCores(2), Progress: new(Progress), Seats: 2, Allowance: allowance}
	var lost time.Duration
	err := crew.Run(t.Context(), func() error {
		return crew.Do(func(func() bool) error {
			before := crew.usedSoFar()
			time.Sleep(2 * mostAllowances * allowance)
			lost = crew.usedSoFar() - before
			return nil
		})
	})
	if err != nil || lost > shortestLead+2*longestQuantum {
		t.Errorf("it gave %v, and the stall used %v of %v", err, lost, allowance)
	}
}

func TestACrewAtLeisureLeavesBusyCoresAloneUntilItsWorkIsWanted(t *testing.T) {
	cores := admission.NewCores(4)
	leisure := &Leisure{Cores: cores}
	defer leisure.sit()()
	seat, job := cores.Turn(t.Context()), cores.Turn(admission.For(t.Context(), 7))
	if _ = seat.Yield(time.Second); leisure.mayRest() {
		t.Error("a seat rests on an idle node")
	}
	_ = job.Yield(time.Second)
	began := time.Now()
	if leisure.rest(t.Context(), seat); time.Since(began) < longestRest || cores.Usage().Used != 1 {
		t.Errorf("beside a job, a seat rested for %v and left %+v", time.Since(began), cores.Usage())
	}
	_ = seat.Yield(time.Second)
	if leisure.Hurry(); leisure.mayRest() {
		t.Error("a seat rests though its work is wanted")
	}
}

func (c *Crew) usedSoFar() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.used
}
