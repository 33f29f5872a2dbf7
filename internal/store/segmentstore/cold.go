package segmentstore

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"ration/internal/bug"
	"ration/internal/segment"
	"ration/internal/store/scanning"
	"ration/internal/timeline"
)

// Reading a section takes a time that follows the segment's size, and making an array one that follows the rows of a table
// of patients. No day pays for either. So a scan leaves its core for such work, and comes back after an allowance that
// follows from public and paid numbers alone. journal/waiting-for-cold-work.md has the argument.
const (
	leastAllowance = 5 * time.Millisecond
	// A longer allowance is divided by the cores that share the work, down to this.
	longAllowance = time.Second

	allowedPerSection = 250 * time.Microsecond
	allowedPerByte    = 2 * time.Nanosecond
	allowedPerPatient = 40 * time.Nanosecond

	// Each goroutine of cold work has a place, which bounds the threads that a slow disk can hold.
	coldPlacesPerCore, mostColdPlaces = 64, 2048
	// A node does the cold work of so many scans that it has turned away.
	mostWarmings = 2
)

// errCold means that a scan has read no row, since another holder may be warm.
var errCold = errors.New("the scan's columns are cold")

// coldWork is what one piece of a scan has found cold.
type coldWork struct {
	sections  []lateSection
	arrays    []segment.Array
	allowance time.Duration
}

func (r *reading) needSection(wanted lateSection) {
	if !slices.ContainsFunc(r.cold.sections, wanted.isSame) {
		fullBytes := wanted.file.header.Load().LengthWith(wanted.stop.fullRows, wanted.offset)
		r.cold.sections = append(r.cold.sections, wanted)
		r.cold.allowance += allowanceFor(fullBytes)
	}
}

func allowanceFor(sectionBytes int) time.Duration {
	return allowedPerSection + time.Duration(sectionBytes)*allowedPerByte
}

func (r *reading) needArray(array segment.Array, patients uint32) {
	if !array.IsWarm.Load() && !slices.ContainsFunc(r.cold.arrays, func(other segment.Array) bool { return other.IsWarm == array.IsWarm }) {
		r.cold.arrays = append(r.cold.arrays, array)
		r.cold.allowance += allowedPerSection + time.Duration(patients)*allowedPerPatient
	}
}

func (p piece) isCold() bool { return p.reading.cold.allowance > 0 }

// runWarm runs work whose Prepare is not ready if it finds any of some pieces cold.
func (l *localScan) runWarm(ctx context.Context, work *scanning.Spread[*worker], pieces []piece) ([]*worker, error) {
	workers, err := work.Run(ctx)
	if err != nil || workers[0].err != nil || !slices.ContainsFunc(pieces, piece.isCold) {
		return workers, err
	}
	if l.onlyIfWarm {
		l.store.warmForLater(pieces)
		return nil, errCold
	}
	if err := l.store.warm(ctx, pieces); bug.In(err) || ctx.Err() != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	} else if err != nil {
		return nil, errors.Join(errUnread, err)
	}
	if workers, err = work.Run(ctx); slices.ContainsFunc(pieces, piece.isCold) {
		panic("segmentstore: a scan is cold after its wait, and has read no row")
	}
	return workers, err
}

// warmForLater is warm with no scan that waits for it. It does nothing if too much such work is under way.
func (s *Store) warmForLater(pieces []piece) {
	select {
	case s.warmings <- struct{}{}:
		end := s.localFiles.beginTask()
		go func() {
			_ = s.warm(s.ctx, pieces) // a scan that meets the same fault reports it
			end()
			<-s.warmings
		}()
	default:
	}
}

// warm does some pieces' cold work. It returns after their allowance, or else after the first of 2, 4, 8 and so on times as long.
func (s *Store) warm(ctx context.Context, pieces []piece) error {
	defer timeline.Log("cold", time.Now())
	places, err := s.takeColdPlaces(ctx)
	if err != nil {
		return err
	}
	defer s.localFiles.coldPlaces.Release(places) // only after the wait, or else a scan that needs one would see when the work has ended
	began, allowance := time.Now(), leastAllowance
	workers, working := errgroup.WithContext(ctx)
	workers.SetLimit(int(places))
	cold := those(pieces, piece.isCold)
	for _, p := range cold {
		allowance += p.reading.cold.allowance
		workers.Go(bug.Contained(func() error { return s.doColdWork(working, p.reading) }))
	}
	err = workers.Wait()
	if errors.Is(err, scanning.ErrDiskHangs) {
		return err
	}
	waitOut(ctx, s, began, max(min(allowance, longAllowance), allowance/time.Duration(min(int(places), len(cold)))))
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return err
	}
	for _, p := range pieces {
		p.reading.declareWarm()
	}
	return nil
}

// waitOut returns when the first of 1, 2, 4 and so on allowances ends that has not ended yet.
func waitOut(ctx context.Context, s *Store, began time.Time, allowance time.Duration) {
	for allowance > 0 && allowance < time.Since(began) {
		allowance *= 2
	}
	for end := began.Add(allowance); time.Until(end) > 0 && sleep(ctx, min(time.Until(end), longAllowance)) == nil; {
		s.progress.Note() // or else a long wait would pass for a stall
	}
}

// takeColdPlaces waits for one place, and takes one for each further core if those are free.
func (s *Store) takeColdPlaces(ctx context.Context) (places int64, _ error) {
	if err := s.localFiles.coldPlaces.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	if further := int64(s.config.Admission.Cores.Count() - 1); s.localFiles.coldPlaces.TryAcquire(further) {
		return 1 + further, nil
	}
	return 1, nil
}

func (s *Store) doColdWork(ctx context.Context, r *reading) error {
	proceed := func() bool {
		runtime.Gosched() // since the work has no turn, and should hold up no job that has
		return ctx.Err() == nil
	}
	defer r.release()
	for _, wanted := range r.cold.sections {
		if !proceed() || s.localFiles.keptSection(wanted.span) == nil && !s.localFiles.memory.HasRoom(wanted.length) {
			continue
		}
		read, err := r.fetch(wanted)
		if err != nil {
			return err
		}
		wanted.stop.hold(wanted.span, read)
		s.progress.Note()
	}
	for _, array := range r.cold.arrays { // which stay whatever the room
		if err := array.Make(proceed); err != nil {
			return err
		}
		s.progress.Note()
	}
	return nil
}

// declareWarm lets all scans use what the cold work has made.
func (r *reading) declareWarm() {
	for _, wanted := range r.cold.sections {
		if read := wanted.stop.held(wanted.span); read != nil {
			read.isWarm.Store(true)
		}
	}
	for _, array := range r.cold.arrays {
		array.IsWarm.Store(true)
	}
	r.cold, r.hasWaited = coldWork{}, true
}
