package bucket

import (
	"slices"

	"ration/internal/day"
	"ration/internal/schema"
)

// A record is one load's view of all patients' kept days. It reads a run's file when a patient first needs it.
type record struct {
	state *State
	files Files
	unit  schema.Unit
	limit dayLimit

	first day.Run
	runs  []*keptDays // from first on; nil until read
	days  []patientDay
	err   error // the first failure to read, after which no verdict counts
}

func newRecord(s *State, unit schema.Unit, loaded day.Range, files Files) *record {
	first, last := loaded.First.Run(), max(loaded.First, loaded.Last).Run()
	for run := range s.kept {
		first, last = min(first, run), max(last, run)
	}
	return &record{state: s, files: files, unit: unit, limit: newDayLimit(unit), first: first, runs: make([]*keptDays, last-first+1)}
}

func (r *record) run(run day.Run) *keptDays {
	days := &r.runs[run-r.first]
	if *days == nil {
		var err error
		if *days, err = r.state.kept[run].read(r.files); err != nil {
			*days, r.err = &keptDays{}, err
		}
	}
	return *days
}

// admit adds to each visitor's kept days those of their wanted days that pass, and records the marks.
func (r *record) admit(run day.Run, visitors []visitor, everybody dayMask, allPass bool) error {
	if allPass || !r.unit.ProtectsPatient() {
		for i := range visitors {
			visitors[i].kept |= visitors[i].wanted
		}
	}
	if !r.unit.ProtectsPatient() || len(visitors) == 0 && everybody == 0 {
		return nil
	}
	// In order of number, the visitors read each run's pages from first to last.
	order := make([]placed, len(visitors))
	for i, v := range visitors {
		order[i] = placed{v.number, int32(i)}
	}
	before := r.run(run)
	var kept, doubted []numberedMask
	for _, one := range sortByNumber(order) {
		v, known := &visitors[one.position], before.of(one.number)
		if v.kept |= v.wanted & known.kept; v.wanted&^v.kept != 0 {
			v.kept |= r.passing(run, v, known)
		}
		if v.kept&^known.kept != 0 {
			kept = append(kept, numberedMask{v.number, v.kept})
		}
		if v.doubted != 0 {
			doubted = append(doubted, numberedMask{v.number, v.doubted})
		}
	}
	if len(kept)+len(doubted) > 0 || everybody != 0 {
		after := &keptDays{before.kept.with(kept), before.doubted.with(doubted), before.everybody | everybody}
		r.runs[run-r.first], r.state.kept[run] = after, newKeptRun(after, stored{})
	}
	return r.err
}

// passing returns those of a visitor's wanted days that the limit has room for.
func (r *record) passing(run day.Run, v *visitor, known marks) (passes dayMask) {
	limit := r.limit.staggered(v.patient, r.state.begins)
	r.days = r.days[:0]
	r.gather(limit, v.number, run, -1)
	slices.Reverse(r.days)
	start := len(r.days)
	r.days = appendDays(r.days, run, known, v.wanted)
	end := len(r.days)
	r.gather(limit, v.number, run, 1)
	if len(r.days) <= r.unit.Burst {
		return v.wanted
	}
	limit.admit(r.days)
	first := run.Days().First
	for _, one := range r.days[start:end] {
		if one.passes {
			passes |= 1 << (one.day - first)
		}
	}
	return passes & v.wanted
}

// gather appends a patient's days on one side of a run, nearest first. It stops after a stretch of runs that
// repays a full debt more than it costs. Any debt reaches 0 somewhere in such a stretch, so days beyond it change nothing.
// Only a patient who has been at the limit for years therefore needs years of the record.
func (r *record) gather(limit dayLimit, number uint32, from, step day.Run) {
	var net int64
	for run := from + step; run >= r.first && int(run-r.first) < len(r.runs) && net > -limit.size; run += step {
		days, start := run.Days(), len(r.days)
		if r.days = appendDays(r.days, run, r.run(run).of(number), 0); step < 0 {
			slices.Reverse(r.days[start:])
		}
		net = min(net, 0) + limit.cost*int64(len(r.days)-start) - limit.refill*int64(limit.earning(days.First, days.Last+1))
	}
}

// appendDays appends, in order, the days of a run that are marked or wanted.
func appendDays(days []patientDay, run day.Run, known marks, wanted dayMask) []patientDay {
	for left := known.kept | known.doubted | wanted; left != 0; left &= left - 1 {
		bit := left & -left
		days = append(days, patientDay{day: left.first(run), kept: known.kept&bit != 0, doubted: known.doubted&bit != 0})
	}
	return days
}
