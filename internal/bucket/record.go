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
	burst int

	first day.Run
	runs  []*keptDays // from first on; nil until read
	last  day.Run     // no later run has a mark
	err   error       // the first failure to read, after which no verdict counts

	// Room that is used again:
	sorter numberSorter
	sorted []visitor
	added  []numberedMask
	marks  []marks // one patient's, from first on
	days   []patientDay

	warmed dayMask // only keeps the compiler from leaving out warm
}

func newRecord(s *State, unit schema.Unit, loaded day.Range, files Files) *record {
	if !unit.ProtectsPatient() {
		return &record{unit: unit}
	}
	first, last := loaded.First.Run(), max(loaded.First, loaded.Last).Run()
	recorded := first
	for run := range s.kept {
		first, recorded = min(first, run), max(recorded, run)
	}
	last = max(last, recorded)
	return &record{
		state: s, files: files, unit: unit, limit: newDayLimit(unit), burst: unit.Stated().Burst,
		first: first, last: recorded, runs: make([]*keptDays, last-first+1), marks: make([]marks, last-first+1),
	}
}

func (r *record) run(run day.Run) *keptDays {
	if days := r.runs[run-r.first]; days != nil {
		return days
	}
	return r.read(run)
}

func (r *record) read(run day.Run) *keptDays {
	days, err := r.state.kept[run].read(r.files)
	if err != nil {
		days, r.err = &keptDays{}, err
	}
	r.runs[run-r.first] = days
	return days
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
	order := r.sorter.empty(len(visitors))
	for i := range visitors {
		order = append(order, placed{visitors[i].number, int32(i)})
	}
	// A loop that only copies lets the processor wait for many cache misses at once.
	order, r.sorted = r.sorter.sort(order), slices.Grow(r.sorted[:0], len(order))[:len(order)]
	for i, one := range order {
		r.sorted[i] = visitors[one.position]
	}
	r.admitSorted(run, everybody)
	for i, one := range order {
		visitors[one.position].kept = r.sorted[i].kept
	}
	return r.err
}

func (r *record) admitSorted(run day.Run, everybody dayMask) {
	before := r.run(run)
	r.last = max(r.last, run)
	r.added = slices.Grow(r.added[:0], len(r.sorted))
	kept, doubted := r.added, []numberedMask(nil)
	for i := range r.sorted {
		if i%warmedVisitors == 0 && len(r.sorted) < sparseVisitors*len(before.kept) {
			r.warm(run, r.sorted[i:min(i+warmedVisitors, len(r.sorted))])
		}
		v := &r.sorted[i]
		known := before.of(v.number)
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
		r.state.kept[run].leaveMemory()
		r.runs[run-r.first], r.state.kept[run] = after, newKeptRun(after, stored{})
	}
}

// With fewer than sparseVisitors for each page of masks, nearly every look-up misses the cache.
const sparseVisitors, warmedVisitors, warmedRuns = 16, 32, 3

// warm brings into the cache some visitors' masks in the runs around one. It changes no verdict.
// Its look-ups don't depend on each other, as those of gather do, so the processor waits for many at once.
func (r *record) warm(run day.Run, visitors []visitor) {
	for _, days := range r.runs[max(0, run-warmedRuns-r.first):min(len(r.runs), int(run+warmedRuns+1-r.first))] {
		for i := 0; i < len(visitors) && days != nil; i++ {
			r.warmed |= days.kept.of(visitors[i].number)
		}
	}
}

// passing returns those of a visitor's wanted days that the limit has room for.
func (r *record) passing(run day.Run, v *visitor, known marks) (passes dayMask) {
	limit := r.limit.staggered(v.patient, r.state.begins)
	first, earlier := r.gather(&limit, v.number, run, -1)
	last, later := r.gather(&limit, v.number, run, 1)
	if earlier+(known.kept|known.doubted|v.wanted).len()+later <= r.burst {
		return v.wanted
	}
	r.days = r.days[:0]
	for other := first; other <= last; other++ {
		if other == run {
			r.days = appendDays(r.days, run, known, v.wanted)
		} else {
			r.days = appendDays(r.days, other, r.marks[other-r.first], 0)
		}
	}
	limit.admit(r.days)
	for _, one := range r.days[earlier : len(r.days)-later] {
		if one.passes {
			passes |= 1 << (one.day - run.Days().First)
		}
	}
	return passes & v.wanted
}

// gather reads a patient's marks on one side of a run. It returns the furthest run that it read, and how many days were marked.
//
// It stops after a stretch of runs that repays a full debt more than it costs. Any debt reaches 0 somewhere in such a
// stretch, so days beyond it change nothing. Only a patient who has been at the limit for years needs years of the record.
func (r *record) gather(limit *dayLimit, number uint32, run, step day.Run) (furthest day.Run, marked int) {
	for net := int64(0); net > -limit.size && (step < 0 && run > r.first || step > 0 && run < r.last); {
		run += step
		record, days := r.run(run), run.Days()
		known := marks{record.kept.of(number), record.everybody}
		if len(record.doubted) > 0 {
			known = record.of(number)
		}
		count, earning := (known.kept | known.doubted).len(), day.Day(day.RunDays)
		if days.First <= limit.pause.Last {
			earning = limit.earning(days.First, days.Last+1)
		}
		r.marks[run-r.first], marked = known, marked+count
		net = min(net, 0) + limit.cost*int64(count) - limit.refill*int64(earning)
	}
	return run, marked
}

// appendDays appends, in order, the days of a run that are marked or wanted.
func appendDays(days []patientDay, run day.Run, known marks, wanted dayMask) []patientDay {
	for left := known.kept | known.doubted | wanted; left != 0; left &= left - 1 {
		bit := left & -left
		days = append(days, patientDay{day: left.first(run), kept: known.kept&bit != 0, doubted: known.doubted&bit != 0})
	}
	return days
}
