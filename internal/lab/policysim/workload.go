// Package policysim replays a trace in virtual time through the budget and scheduler
// code that the cluster runs, and scores the outcome.
package policysim

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/lab/workload"
	"ration/internal/privacy"
	"ration/internal/schema"
)

// Workload is a trace, priced and ready to be run any number of times. Block
// n of the trace is day n.
type Workload struct {
	Header workload.Header
	Cap    privacy.Rho
	// Analysts names each budget.Analyst. Unless the header says otherwise, all count
	// from the start, as in a cluster where their accounts exist.
	Analysts []string
	Jobs     []Job // in time order, without retries

	dataset      *schema.Dataset // nil if jobs are not planned
	lateDays     int             // see AppendNightly
	replacedDays int             // see ReplaceNightly
}

// Job is one job of a Workload. Times are in seconds.
type Job struct {
	budget.Claim
	ID           string
	At, Deadline float64
	// Modest means that with this job its analyst has asked none of its blocks
	// for more than an equal share of what is not reserved, nor a wide job for more than one of the patient share.
	Modest bool
	// question numbers the job's SQL and kind of noise. Zero means no SQL.
	question uint32
	request  request
	timeCost privacy.Rho // the part of Cost that pays for time
}

// Load reads a trace's jobs.
func Load(header workload.Header, jobs iter.Seq2[workload.Job, error]) (*Workload, error) {
	pricer, err := newPricer(header)
	if err != nil {
		return nil, err
	}
	w := &Workload{Header: header, Cap: pricer.dayCap(), dataset: pricer.dataset}
	analysts, questions := map[string]budget.Analyst{}, map[string]uint32{}
	var seen []map[string]struct{} // each analyst's job IDs
	for job, err := range jobs {
		if err != nil {
			return nil, err
		}
		analyst, known := analysts[job.Analyst]
		if !known {
			analyst = budget.Analyst(len(analysts))
			analysts[job.Analyst], w.Analysts, seen = analyst, append(w.Analysts, job.Analyst), append(seen, map[string]struct{}{})
		}
		if _, retry := seen[analyst][job.ID]; retry {
			continue
		}
		seen[analyst][job.ID] = struct{}{}
		price, err := pricer.price(job)
		if err != nil {
			return nil, fmt.Errorf("job %s: %w", job.ID, err)
		}
		if job.SQL != "" && job.Epsilon != "" {
			job.SQL += " with Laplace noise"
		}
		if job.SQL != "" && questions[job.SQL] == 0 {
			questions[job.SQL] = uint32(len(questions) + 1)
		}
		if price.Analyst = analyst; job.InProject {
			price.Claim, price.Project = price.Whole(), projectID
		}
		w.Jobs = append(w.Jobs, Job{
			Claim: price.Claim, timeCost: price.timeCost, request: price.request,
			ID: job.ID, At: job.At, Deadline: job.At + job.Patience, question: questions[job.SQL],
		})
	}
	w.markModest()
	return w, nil
}

// blocks returns how many blocks exist when the last job arrives.
func (w *Workload) blocks() int {
	if len(w.Jobs) == 0 {
		return w.Header.Blocks
	}
	return w.Header.Newest(w.Jobs[len(w.Jobs)-1].At) + 1
}

// possible reports whether a job has a price, and all of its blocks exist when it arrives.
func (w *Workload) possible(job *Job) bool {
	return job.Cost > 0 && int(job.Days.Last) <= w.Header.Newest(job.At)
}

func (w *Workload) scored(job *Job) bool { return job.At >= w.Header.Warmup }

// accounts returns how many analysts share the cap.
func (w *Workload) accounts() int { return cmp.Or(w.Header.Accounts, len(w.Analysts), 1) }

func (w *Workload) share() privacy.Rho { return (w.Cap - w.reserve()) / privacy.Rho(w.accounts()) }

// projectID is that of a trace's one project.
const projectID = 1

func (w *Workload) reserve() privacy.Rho { return privacy.Rho(w.Header.Reserve * float64(w.Cap)) }

// project returns it, with every analyst as a member.
func (w *Workload) project(settings *budget.Settings) *budget.Project {
	days := day.Range{Last: day.Day(w.blocks())}
	wide := schema.WideDays(days, true)
	project := &budget.Project{
		Id: projectID, Last: int32(days.Last), Cost: int64(w.reserve()), Open: true,
		WideFirst: int32(wide.First), WideLast: int32(wide.Last), WideCost: int64(min(w.reserve(), settings.WideLimit(w.Cap))),
	}
	for analyst := range w.Analysts {
		project.Members = append(project.Members, uint32(analyst))
	}
	return project
}

func (w *Workload) markModest() {
	asked, share := make([][]privacy.Rho, len(w.Analysts)), w.share()
	meters, askedWide := make([]meter, len(w.Analysts)), make([][]privacy.Rho, len(w.Analysts))
	for analyst := range asked {
		asked[analyst] = make([]privacy.Rho, w.blocks())
	}
	for i := range w.Jobs {
		job := &w.Jobs[i]
		if !w.possible(job) || job.Project != 0 {
			continue
		}
		own := asked[job.Analyst]
		meters[job.Analyst].add(w, job.Claim, job.At, func(days day.Range, rise privacy.Rho) {
			for d := days.First; d <= days.Last; d++ {
				own[d] = min(own[d]+rise, share+1)
			}
		})
		days := job.Charged().Intersect(day.Range{Last: day.Day(len(own) - 1)})
		job.Modest = slices.Max(own[days.First:days.Last+1]) <= share
		if job.IsWide() {
			wide := append(askedWide[job.Analyst], make([]privacy.Rho, len(own)-len(askedWide[job.Analyst]))...)
			for d := days.First; d <= days.Last; d++ {
				wide[d] = min(wide[d]+job.Wide.Cost, share+1)
			}
			askedWide[job.Analyst] = wide
			job.Modest = job.Modest && float64(slices.Max(wide[days.First:days.Last+1])) <= w.Header.PatientShare*float64(share)
		}
	}
}

// AppendNightly makes each new day's load add rows to so many earlier days, which ends their shared tables.
func (w *Workload) AppendNightly(days int) { w.lateDays = days }

// ReplaceNightly makes each new day's load replace so many earlier days, which folds them.
func (w *Workload) ReplaceNightly(days int) {
	w.replacedDays = days
	w.markModest()
}
