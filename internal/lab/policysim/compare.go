package policysim

import (
	"golang.org/x/sync/errgroup"

	"ration/internal/budget"
)

// Entry is one policy's result on a workload.
type Entry struct {
	Policy    string `json:"policy"`
	Parameter uint32 `json:"parameter,omitempty"`
	Score     Score  `json:"score"`
}

// Compare runs every policy, without reuse, on up to workers cores. It returns
// them in the order of budget.Policies, each baseline with the parameter that
// answers the most of the average analyst's jobs.
func (w *Workload) Compare(workers int) []Entry {
	var entries []Entry
	for _, policy := range budget.Policies {
		for _, parameter := range w.parameters(policy) {
			entries = append(entries, Entry{Policy: policy, Parameter: parameter})
		}
	}
	var group errgroup.Group
	group.SetLimit(workers)
	for i, entry := range entries {
		group.Go(func() error {
			settings := &budget.Settings{Policy: entry.Policy, Parameter: entry.Parameter, Reuse: budget.Reuse_REUSE_OFF}
			entries[i].Score = w.Score(Run(w, settings), settings.Horizon())
			return nil
		})
	}
	_ = group.Wait() // the group only bounds how many run at once

	best := entries[:1]
	for _, entry := range entries[1:] {
		if last := &best[len(best)-1]; entry.Policy != last.Policy {
			best = append(best, entry)
		} else if entry.Score.AverageAnalyst > last.Score.AverageAnalyst {
			*last = entry
		}
	}
	return best
}

// Parameter returns the parameter in force, if the policy has one. DPF-N's
// default is the true number of jobs per block.
func (w *Workload) Parameter(settings *budget.Settings) uint32 {
	switch policy := settings.PolicyName(); {
	case policy == budget.PolicyFair || policy == budget.PolicyFirstCome:
		return 0
	case policy == budget.PolicyDPFN && settings.Parameter == 0:
		return uint32(max(1, w.jobsPerBlock()))
	}
	return uint32(settings.PolicyParameter())
}

// parameters returns the values worth trying for a policy.
func (w *Workload) parameters(policy string) []uint32 {
	switch policy {
	case budget.PolicyDPFT, budget.PolicyDPack:
		return []uint32{1, 7, 14, 30, 90, 365}
	case budget.PolicyDPFN:
		var values []uint32
		for _, part := range []float64{1.0 / 8, 1.0 / 4, 1.0 / 2, 3.0 / 4, 1, 3.0 / 2} {
			values = append(values, uint32(max(1, part*w.jobsPerBlock())))
		}
		return values
	}
	return []uint32{0}
}

// jobsPerBlock returns how many jobs ask for the mean block.
func (w *Workload) jobsPerBlock() float64 {
	touches := 0
	for index := range w.Jobs {
		touches += w.Jobs[index].Days.Len()
	}
	return float64(touches) / float64(max(1, w.blocks()))
}
