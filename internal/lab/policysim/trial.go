package policysim

import (
	"os"
	"slices"
	"strings"

	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/query"
)

// This file tries two ways to pay less, in the simulator alone. TRIAL names them: "lack" pays only for the precision that
// shared tables lack, and "days" draws a paid answer's noise day by day, so that a later window pays only for its new days.
var (
	trial   = os.Getenv("TRIAL")
	wholes  = map[string][]privacy.Scales{}
	granted = map[int]func(){}
	byDay   = map[uint32]map[day.Day]float64{} // by question: the cost that each day has paid
)

// cheapen lowers a job's claim, and reports whether nothing is left of it.
func (r *replay) cheapen(index int) bool {
	job := &r.Jobs[index]
	found, factor := r.shared.try(job.request), 1.0
	key, _ := r.release(job)
	whole := job.Cost
	var search, filed query.Search
	if strings.Contains(trial, "excerpts") {
		search, filed = found.plan.Wholes()
	}
	for _, name := range search.Fingerprints {
		if slices.ContainsFunc(wholes[string(name)], func(scales privacy.Scales) bool { return scales.Within(search.Limits) }) {
			return true
		}
	}
	granted[index] = func() {
		r.released[key] = max(r.released[key], whole)
		for _, name := range filed.Fingerprints {
			wholes[string(name)] = append(wholes[string(name)], filed.Limits)
		}
	}
	if strings.Contains(trial, "lack") {
		factor = found.lacks
	}
	paid, isKnown := byDay[job.question]
	if !isKnown {
		paid = map[day.Day]float64{}
		byDay[job.question] = paid
	}
	if strings.Contains(trial, "days") && !strings.Contains(job.request.sql, "DISTINCT") && (isKnown || job.Days.Len() <= 24) {
		if !strings.Contains(job.request.sql, "visit_date") {
			factor *= float64(job.Days.Len()) / float64(found.plan.Noises[0].Days)
		}
		need := factor * float64(whole)
		for job.Days.Len() > 0 && paid[job.Days.First] >= 0.97*need {
			job.Days.First++
		}
		for job.Days.Len() > 0 && paid[job.Days.Last] >= 0.97*need {
			job.Days.Last--
		}
		if job.Days.Len() <= 0 {
			job.Days = key.days
			return true
		}
		granted[index] = func() {
			for d := job.Days.First; d <= job.Days.Last; d++ {
				paid[d] += need
			}
		}
	}
	noise := privacy.Rho(factor * float64(job.Cost-job.timeCost))
	if job.Cost = noise + job.timeCost; job.Sliced.Slice != "" {
		job.Sliced.Cost = noise
	}
	return false
}
