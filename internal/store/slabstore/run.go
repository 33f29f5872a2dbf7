package slabstore

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"ration/internal/admission"
	"ration/internal/cohort"
	"ration/internal/lanes"
	"ration/internal/lanes/circuit"
	"ration/internal/lanes/compiled"
	"ration/internal/lanes/slab"
	"ration/internal/privacy"
	"ration/internal/scan"
	"ration/internal/schema"
	"ration/internal/store/scanning"
	"ration/internal/timeline"
)

const (
	// gatesPerMicrosecond is about what one core does, with the planes in memory.
	gatesPerMicrosecond = 500
	// A core takes slabs until they have this many gates, so that it can fetch each while it runs the one before.
	shiftGates = 100_000
	// compileTime is an estimate for the cores' queue.
	compileTime = 2 * time.Millisecond
)

// A Job is a program in lanes, with the revision that it was planned for.
type Job struct {
	Tables  []*schema.Schema
	Program *cohort.Program
	Compile compiled.Compiler
	// IsPrivate keeps the marks of its filters from other users' jobs, whose speed would show what it has asked about.
	IsPrivate bool
}

// Run adds a program's exact result on some sets to a partial. It returns for how long the first core worked. The work counts
// against the context's user. It fails with the context's cause, with a refusal of memory, or with ErrUnusable.
func (s *Store) Run(ctx context.Context, job Job, sets []*Set, result *scan.Partial) (worked time.Duration, _ error) {
	for sets = slices.Clone(sets); len(sets) > 0; {
		// Sets of different states may differ in their layout, and then need different circuits.
		layout, r := sets[0].layout, &run{store: s, result: result, isPrivate: job.IsPrivate}
		var alike []*Set
		sets = slices.DeleteFunc(sets, func(set *Set) bool {
			if set.layout.Days == layout.Days && slices.Equal(set.layout.Tables, layout.Tables) {
				alike = append(alike, set)
			}
			return slices.Contains(alike, set)
		})
		var err error
		if r.job, err = s.compile(ctx, job, alike); err != nil {
			return 0, err
		}
		took, err := r.run(ctx, alike, job.Program.Scan.JitterFor)
		if worked += took; err != nil {
			return 0, err
		}
	}
	return worked, nil
}

// compile takes a core only if the job is not known yet. The sets have one layout.
func (s *Store) compile(ctx context.Context, job Job, sets []*Set) (*lanes.Job, error) {
	defer timeline.Log("compile", time.Now(), slog.Uint64("user", uint64(admission.UserOf(ctx))))
	var classes [][]int
	for _, set := range sets {
		for _, tier := range set.shape {
			classes = append(classes, tier.Heights)
		}
	}
	turn := s.config.Admission.Cores.Turn(ctx)
	defer turn.End()
	return job.Compile(job.Tables, job.Program, sets[0].layout, classes, lanes.MostForChargedJob, s.pauseInCompiling(turn))
}

// pauseInCompiling returns what to call before each step.
func (s *Store) pauseInCompiling(turn *admission.Turn) func() error {
	var paused time.Time
	var had time.Duration // leaves out the waits for the core, or else a job would fall further behind for each
	return func() (err error) {
		if time.Since(paused) >= admission.Quantum {
			had += admission.Quantum
			err, paused = turn.Yield(max(compileTime, had)), time.Now()
			s.config.Progress.Note()
		}
		return err
	}
}

// A run is one job on sets of one layout.
type run struct {
	store     *Store
	job       *lanes.Job
	isPrivate bool
	shifts    []shift
	// bufferLength is the most vectors that one slab needs, for planes from a file and for marks that are not kept.
	bufferLength int
	hasRun       bool // on all slabs

	mutex   sync.Mutex
	result  *scan.Partial
	workers []*worker
}

// A shift is some slabs of one tier, which one core takes at a time.
type shift struct {
	set        *Set
	resident   [][]circuit.Vector // by position; nil for a column that must be read from the file
	positions  []int              // of the planes that are read
	marks      []jobMark
	marker     lanes.Marker // of those that are not made
	first, end int
	gates      int64
}

// A jobMark is one of a job's marks in one set.
type jobMark struct {
	real *column   // of its table
	kept *keptMark // may be nil
}

// A worker is what one core has added up.
type worker struct {
	machine *machine // is nil until it has a shift
	totals  circuit.Totals
	planes  [2][]circuit.Plane // of this slab, and of the next
	partial *scan.Partial
	err     error
}

// run takes its jitter from the weight of one slab of each tier. That leaves out the marks that are made, all of which it holds before it begins.
func (r *run) run(ctx context.Context, sets []*Set, jitterFor func(gates int64) time.Duration) (worked time.Duration, _ error) {
	shared, ofTiers := r.store.config.Admission, int64(0)
	for _, set := range sets {
		marks, unmade := r.takeMarks(ctx, set)
		defer r.giveBack(marks)
		markers, err := r.compileMarkers(ctx, set, unmade)
		if err != nil {
			return 0, err
		}
		defer r.addShifts(set, marks, markers)()
		ofTiers = max(ofTiers, r.weightOfTiers(set, markers)) // since a patient is in one set
	}
	gates := r.job.FinishingGates()
	for _, one := range r.shifts {
		gates += one.gates
	}
	slices.SortStableFunc(r.shifts, func(a, b shift) int { return cmp.Compare(b.gates/shiftGates, a.gates/shiftGates) }) // so that the cores end together

	each := 1 + r.job.ScratchBytes + int64(r.bufferLength)*circuit.VectorBytes + r.job.Result().Cost().PartialBytes()
	cores := max(1, min(shared.Cores.Count(), len(r.shifts), int(shared.Patients.LargestTake()/each)))
	work := scanning.Spread[*worker]{
		Cores: shared.Cores, Progress: r.store.config.Progress, Pieces: len(r.shifts), MostTotals: cores, MeasuresSpeed: true,
		Jitter:   jitterFor(privacy.MovedGates(ofTiers, r.job.FinishingGates())),
		Typical:  time.Duration(gates/gatesPerMicrosecond) * time.Microsecond / time.Duration(max(1, len(r.shifts))),
		NewTotal: r.newWorker, Do: r.do, Rest: r.finish,
	}
	release, err := shared.TakeForScan(ctx, work.Length(), each*int64(cores))
	if err != nil {
		return 0, err
	}
	defer release()
	defer r.end()
	workers, err := work.Run(ctx)
	for i := 0; i < len(workers) && err == nil; i++ {
		err = workers[i].err
	}
	r.hasRun = err == nil
	return work.Worked, err
}

func (r *run) weightOfTiers(set *Set, markers []lanes.Marker) (gates int64) {
	for i, tier := range set.shape {
		gates += r.job.WeightWith(tier.Heights, markers[i], kernels)
	}
	return gates
}

// takeMarks returns the job's marks in a set, and the positions of those that it must make.
func (r *run) takeMarks(ctx context.Context, set *Set) (marks []jobMark, unmade []int) {
	for position, mark := range r.job.Marks() {
		key := markKey{set: set, Mark: mark}
		if r.isPrivate && !mark.IsOfDays() {
			key.isPrivate, key.user = true, admission.UserOf(ctx)
		}
		kept, isMade := r.store.marks.take(key)
		if marks = append(marks, jobMark{set.realColumn(mark.Table), kept}); !isMade {
			unmade = append(unmade, position)
		}
	}
	return marks, unmade
}

func (r *run) giveBack(marks []jobMark) {
	for _, mark := range marks {
		if mark.kept != nil {
			r.store.marks.giveBack(mark.kept, r.hasRun)
		}
	}
}

// compileMarkers returns one for each of a set's tiers.
func (r *run) compileMarkers(ctx context.Context, set *Set, unmade []int) (markers []lanes.Marker, err error) {
	turn := r.store.config.Admission.Cores.Turn(ctx)
	defer turn.End()
	markers, pause := make([]lanes.Marker, len(set.shape)), r.store.pauseInCompiling(turn)
	for i := 0; i < len(markers) && len(unmade) > 0 && err == nil; i++ {
		if err = pause(); err == nil {
			markers[i], err = r.job.Marker(set.shape[i].Heights, unmade)
		}
	}
	return markers, err
}

// addShifts keeps the set's columns in memory until release is called.
func (r *run) addShifts(set *Set, marks []jobMark, markers []lanes.Marker) (release func()) {
	var all []int
	byTier := make([][]int, len(set.shape))
	for position := range set.columns {
		for i, tier := range set.shape {
			if r.job.Reads(tier.Heights, position) || markers[i].Reads(position) {
				byTier[i], all = append(byTier[i], position), append(all, position)
			}
		}
	}
	resident, release := r.store.hold(set, slices.Compact(all))
	first := 0
	for i, tier := range set.shape {
		gates, length := max(1, r.job.GatesWith(tier.Heights, markers[i])), 0
		for _, position := range byTier[i] {
			if resident[position] == nil {
				length += set.columns[position].length(first)
			}
		}
		for _, mark := range marks {
			if mark.kept == nil {
				length += mark.real.length(first)
			}
		}
		r.bufferLength = max(r.bufferLength, length)
		for end := first + tier.Slabs; first < end; {
			count := min(end-first, int(shiftGates/gates)+1)
			r.shifts = append(r.shifts, shift{set, resident, byTier[i], marks, markers[i], first, first + count, int64(count) * gates})
			first += count
		}
	}
	return release
}

func (r *run) newWorker() *worker {
	w := new(worker)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.workers = append(r.workers, w)
	return w
}

func (r *run) do(w *worker, index int, proceed func() bool) {
	one := &r.shifts[index]
	if w.machine == nil {
		w.machine = r.store.machines.take()
		count := len(one.resident) + len(one.marks)
		w.planes = [2][]circuit.Plane{make([]circuit.Plane, count), make([]circuit.Plane, count)}
	}
	m := w.machine
	if m.Continue = proceed; len(m.buffer) < r.bufferLength {
		clear(m.buffer)
		m.buffer = circuit.NewVectors(r.bufferLength)
	}
	for i := one.first; i < one.end && w.err == nil; i++ {
		var next []circuit.Plane
		if unread := one.planes(w.planes[0], i, m.buffer); len(unread) > 0 {
			w.err = r.store.read(one.set, unread, proceed)
		} else if i+1 < one.end {
			next = w.planes[1]
			one.planes(next, i+1, m.buffer)
		}
		if m.Expect(next); w.err == nil {
			w.err = one.marker.Run(m.Machine, w.planes[0])
		}
		if m.Expect(next); w.err == nil {
			w.err = r.job.Run(m.Machine, []slab.Slab{{Heights: one.set.heights[i], Planes: w.planes[0]}}, &w.totals)
		}
		m.Expect(nil)
	}
}

// planes sets those of one slab that are read. It returns the ones that are in the buffer, and have yet to be read into it.
func (one *shift) planes(planes []circuit.Plane, slab int, buffer []circuit.Vector) (unread []stretch) {
	for _, position := range one.positions {
		c := one.set.columns[position]
		if vectors := one.resident[position]; vectors != nil {
			planes[position] = one.set.plane(c, slab, vectors[c.starts[slab]:])
		} else if planes[position], buffer = one.set.plane(c, slab, buffer), buffer[c.length(slab):]; c.length(slab) > 0 {
			unread = append(unread, stretch{c, slab, asBytes(planes[position].Vectors)})
		}
	}
	for i, mark := range one.marks {
		if to := &planes[len(one.resident)+i]; mark.kept != nil {
			*to = one.set.plane(mark.real, slab, mark.kept.vectors[mark.real.starts[slab]:])
		} else {
			*to, buffer = one.set.plane(mark.real, slab, buffer), buffer[mark.real.length(slab):]
		}
	}
	return unread
}

// finish adds a core's totals to the result.
func (r *run) finish(w *worker) {
	if w.machine == nil || w.err != nil {
		return
	}
	w.partial = r.job.Result().NewPartial()
	if w.err = r.job.Finish(w.machine.Machine, &w.totals, w.partial); w.err == nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.result.Merge(w.partial)
	}
}

func (r *run) end() {
	for _, w := range r.workers {
		if w.totals.Wipe(); w.machine == nil {
			continue
		}
		if errors.Is(w.err, scanning.ErrDiskHangs) { // and the read may yet write to it
			w.machine.buffer = nil
		}
		r.store.machines.giveBack(w.machine)
	}
}
