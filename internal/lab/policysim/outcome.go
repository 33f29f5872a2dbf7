package policysim

import (
	"encoding/json"
	"fmt"
	"io"
	"math"

	"ration/internal/day"
	"ration/internal/lab/workload"
	"ration/internal/privacy"
)

// Never is the time at which a job that is not answered is granted.
var Never = math.Inf(1)

// Outcome is what became of a Workload's jobs, by index.
type Outcome struct {
	GrantedAt []float64
	// Reused marks the jobs that were given an earlier answer.
	Reused []bool
	// Shared marks those of them that shared tables answered, and SharedSpend has what each day spent on those.
	Shared      []bool
	SharedSpend map[day.Day]privacy.Rho
	// Estimates holds the least wait, in seconds, that each job was told when it was queued, or zero.
	Estimates []float32
}

func newOutcome(jobs int) Outcome {
	outcome := Outcome{make([]float64, jobs), make([]bool, jobs), make([]bool, jobs), map[day.Day]privacy.Rho{}, make([]float32, jobs)}
	for index := range jobs {
		outcome.GrantedAt[index] = Never
	}
	return outcome
}

// WriteOutcome writes a trace.Outcome line for each job.
func (w *Workload) WriteOutcome(out io.Writer, outcome Outcome) error {
	encoder := json.NewEncoder(out)
	for index := range w.Jobs {
		line := workload.Outcome{ID: w.Jobs[index].ID}
		if outcome.GrantedAt[index] != Never {
			line.GrantedAt = &outcome.GrantedAt[index]
		}
		if err := encoder.Encode(line); err != nil {
			return err
		}
	}
	return nil
}

// ReadOutcome reads what WriteOutcome or a replay on a cluster wrote.
func (w *Workload) ReadOutcome(in io.Reader) (Outcome, error) {
	outcome, decoder := newOutcome(len(w.Jobs)), json.NewDecoder(in)
	for index := range w.Jobs {
		var line workload.Outcome
		if err := decoder.Decode(&line); err != nil {
			return Outcome{}, fmt.Errorf("outcome %d: %w", index+1, err)
		}
		if line.ID != w.Jobs[index].ID || line.GrantedAt != nil && !w.possible(&w.Jobs[index]) {
			return Outcome{}, fmt.Errorf("outcome %d does not belong to job %q of this trace", index+1, w.Jobs[index].ID)
		}
		if line.GrantedAt != nil {
			outcome.GrantedAt[index], outcome.Reused[index] = *line.GrantedAt, line.Reused
		}
	}
	return outcome, nil
}
