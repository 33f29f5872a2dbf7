package policysim

import (
	"google.golang.org/protobuf/proto"

	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/ledger/scheduler"
	"ration/internal/privacy"
	"ration/internal/schema"
)

// release names a question on a range of blocks, and whose answer it was if
// reuse is limited to an analyst's own.
type release struct {
	question uint32
	days     day.Range
	owner    budget.Analyst
}

type replay struct {
	*Workload
	Outcome
	book   *budget.Book
	demand scheduler.Demand
	shared *sharedTables // may be nil
	// released holds the highest cost paid for each question.
	released map[release]privacy.Rho
	// waiting and indexes list the same jobs.
	waiting []scheduler.Job
	indexes []int
	watch   *watch // in their place under DPF-N, unless jobs may be wide or a project's

	newest      int
	steps       int
	stepSeconds float64
}

// Run replays w as a cluster would: a job that fits is granted on arrival, one
// that never can is refused, and the others wait for the pass after each step.
// It runs on until the last job's patience ends.
func Run(w *Workload, settings *budget.Settings) Outcome {
	settings = proto.CloneOf(settings)
	settings.Analysts = uint32(w.accounts())
	r := &replay{
		Workload: w, book: budget.NewBook(w.Cap, 0, 1), released: map[release]privacy.Rho{},
		Outcome: newOutcome(len(w.Jobs)), shared: newSharedTables(w, settings),
		newest: w.Header.Blocks - 1, stepSeconds: w.Header.DaySeconds / budget.StepsPerDay,
	}
	if w.Header.PatientShare > 0 && w.dataset != nil {
		settings.PatientPercent = uint32(w.dataset.Unit.SharePercent())
		r.book.Prepare(schema.WideDays(day.Range{Last: day.Day(w.blocks())}, true))
	}
	r.book.Configure(settings)
	r.book.Open(day.Range{Last: day.Day(r.newest)}, 1, day.Day(r.newest))
	if w.Header.Reserve > 0 {
		r.book.Projects().Follow([]*budget.Project{w.project(settings)}, 0)
	} else if settings.Policy == budget.PolicyDPFN && settings.PatientPercent == 0 {
		r.watch = &watch{}
	}
	end := 0.0
	for index := range w.Jobs {
		r.advance(w.Jobs[index].At)
		r.arrive(index)
		end = max(end, w.Jobs[index].Deadline)
	}
	for len(r.waiting) > 0 && float64(r.steps+1)*r.stepSeconds <= end {
		r.step()
	}
	return r.Outcome
}

// advance makes the loads and steps that are due by a time.
func (r *replay) advance(to float64) {
	for r.watch == nil && r.book.Settings().Paced() && float64(r.steps+1)*r.stepSeconds <= to {
		r.step()
	}
	r.load(r.Header.Newest(to))
}

func (r *replay) load(newest int) {
	if newest > r.newest {
		r.book.Open(day.Range{First: day.Day(r.newest + 1), Last: day.Day(newest)}, 1, day.Day(newest))
		if r.replacedDays > 0 {
			r.book.Fold(r.folded(r.newest, newest), uint64(newest))
		}
		if r.newest = newest; r.shared != nil {
			r.buySharedTables()
		}
	}
}

func (r *replay) step() {
	r.steps++
	now := float64(r.steps) * r.stepSeconds
	r.load(r.Header.Blocks - 1 + r.steps/budget.StepsPerDay)
	r.book.Unlock(scheduler.Step(r.book, &r.demand))
	kept := 0
	for i, index := range r.indexes {
		if r.pending(index, now) {
			r.waiting[kept], r.indexes[kept] = r.waiting[i], index
			kept++
		}
	}
	r.waiting, r.indexes = r.waiting[:kept], r.indexes[:kept]
	r.pass(now)
}

func (r *replay) pass(now float64) {
	for i := range scheduler.Pass(r.book, r.waiting) {
		r.grant(r.indexes[i], now)
	}
}

func (r *replay) pending(index int, now float64) bool {
	return r.GrantedAt[index] == Never && r.Jobs[index].Deadline >= now
}

func (r *replay) arrive(index int) {
	job := &r.Jobs[index]
	if !r.possible(job) {
		return
	}
	if r.shared != nil && r.shared.answer(job, r.newest) {
		r.GrantedAt[index], r.Reused[index], r.Shared[index] = job.At, true, true
		return
	}
	if key, reusable := r.release(job); reusable && r.released[key] >= job.Cost {
		r.GrantedAt[index], r.Reused[index] = job.At, true
		return
	}
	if r.watch != nil {
		r.arriveUnderDPFN(index)
		return
	}
	r.demand.Observe(job.Claim)
	r.book.UnlockForArrival(job.Charged())
	switch verdict := r.book.Grant(job.Claim); {
	case verdict == nil:
		r.grant(index, job.At)
	case !verdict.Final():
		r.Estimates[index] = float32(float64(max(verdict.Steps, 1)-1) * r.stepSeconds)
		r.enqueue(index)
	}
}

func (r *replay) enqueue(index int) {
	job := &r.Jobs[index]
	r.waiting, r.indexes = append(r.waiting, scheduler.Job{Claim: job.Claim, ArrivalMillis: int64(job.At * 1000)}), append(r.indexes, index)
}

func (r *replay) grant(index int, now float64) {
	r.GrantedAt[index] = now
	if key, reusable := r.release(&r.Jobs[index]); reusable {
		r.released[key] = max(r.released[key], r.Jobs[index].Cost)
	}
}

func (r *replay) release(job *Job) (key release, reusable bool) {
	scope := r.book.Settings().Reuse
	key = release{question: job.question, days: job.Days}
	if scope == budget.Reuse_REUSE_OWN {
		key.owner = job.Analyst
	}
	return key, job.question != 0 && scope != budget.Reuse_REUSE_OFF
}
