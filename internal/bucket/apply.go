package bucket

import (
	"cmp"
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"ration/internal/day"
	"ration/internal/schema"
)

// Apply returns the State after one more load. It writes files only if the load has too many rows to hold in memory.
// Unless the load KeepsPlaces or the bucket has a census, it doesn't read a segment all of whose rows ReplaceAll removes.
func (s *State) Apply(load Load, files Files) (*State, error) {
	if load.Kind.Withdraws() {
		next, _, err := s.withdraw(load, files)
		return next, err
	}
	a := &applier{load: load, files: files, mostIdleRows: mostIdleRows}
	if err := a.apply(s); err != nil {
		return nil, err
	}
	return a.state, nil
}

// Try returns a Tally for each of a load's days, or for each table if it Merges. The tallies don't depend on the seed.
// It also returns the State that Apply would, or nil if it could not read rows that the load replaces, or under OnlyTallies. Like Apply, it may write files.
func (s *State) Try(load Load, files Files) (*State, []Tally, error) {
	if load.Kind == Prepare {
		return s.tryPreparing(load, files)
	}
	if load.Kind.Withdraws() {
		return s.withdraw(load, files)
	}
	a := &applier{load: load, files: files, mostIdleRows: mostIdleRows, tallies: make([]Tally, load.Days.Len())}
	err := a.apply(s)
	if err == nil {
		err = s.tallyUnerased(load, files, a.tallies)
	}
	if err != nil {
		return nil, nil, err
	}
	if a.forgot || load.OnlyTallies {
		return nil, a.tallies, nil
	}
	return a.state, a.tallies, nil
}

// An applier takes one load through its runs, oldest first.
type applier struct {
	state *State // the next one, which it changes
	load  Load
	files Files
	// arrivals is set in a merge, and has the rows in place of the load's parcels.
	arrivals Transfer
	before   *State

	mostIdleRows int

	record   *record
	chooser  *chooser
	tallies  []Tally    // by day, in a trial
	forgot   bool       // the trial could not read some rows that Apply would not try to
	discards bool       // it forgets each run once that is tallied, and so builds no segment
	steps    uint64     // calls of admit so far, each of which draws afresh
	seen     []numbered // some of the patients whom the load has named, in order

	// Room that each run uses again:
	rolls [2]*roll
	spare []entry
}

// start makes the next State, as it is before the load's first run.
func (a *applier) start(before *State) (err error) {
	load, table := a.load, a.load.Table.Position
	if load.Kind > Adopt && load.Kind != Prepare {
		return fmt.Errorf("this release doesn't know loads of kind %d", load.Kind)
	}
	if load.Rules&^knownRules != 0 {
		return fmt.Errorf("this release doesn't know the rules %b of a load", load.Rules)
	}
	if a.state, err = before.readPatients(a.files); err != nil {
		return err
	}
	a.before = before
	a.state.noteLoad(load)
	a.record, a.chooser = newRecord(a.state, load.unit(), load.Days, a.files), newChooser(load, a.state.firstNulls[table])
	return nil
}

func (s *State) noteLoad(load Load) {
	if load.Days.First != Undated {
		s.begins = min(s.begins, load.Days.First)
	}
	if _, found := s.firstNulls[load.Table.Position]; !found {
		s.firstNulls[load.Table.Position] = nullCodes(load.Table)
	}
	s.seed, s.drawsRoom = cmp.Or(s.seed, load.Seed), s.drawsRoom || load.follows(DrawsRoom)
	s.isCompact = s.isCompact || load.follows(Compacts)
}

func (a *applier) apply(before *State) error {
	if err := a.start(before); err != nil {
		return err
	}
	if err := a.state.beginCounting(a.load, a.files); err != nil {
		return err
	}
	defer a.state.endCounting(a.load)
	if err := a.settleLostDays(); err != nil {
		return err
	}
	// A correction may move a row to another day, so every day must know all of the load's keys.
	if a.load.Kind.GoesByKey() && a.hasStoredRows() {
		if err := a.eachRunOf(a.load.sentDays(), a.noteKeys); err != nil {
			return err
		}
	}
	if err := a.startRowLimit(before); err != nil {
		return err
	}
	defer a.keepRowTotals(before)
	if a.tallies == nil || a.arrivals != nil {
		return a.applyRuns()
	}
	a.chooser.departed, a.discards = newDepartures(), a.mayDiscardRuns()
	if err := a.applyRuns(); err != nil {
		return err
	}
	if err := a.countMoved(); err != nil {
		return err
	}
	if err := a.countRevisedSpans(); err != nil {
		return err
	}
	return a.countCrowdedOut()
}

// mayDiscardRuns reports whether no tally needs a run's rows again. Only spans reach from one run into the next,
// and countCrowdedOut reads only days that have had rows.
func (a *applier) mayDiscardRuns() bool {
	load := &a.load
	reach := day.Range{First: load.Days.First - schema.YearDays, Last: load.Days.Last + schema.YearDays}
	return load.OnlyTallies && load.Table.HasEvents() && !a.hasStoredRows() && (load.Emptied == nil || len(load.Emptied(reach)) == 0)
}

// A loadedRun is a load's rows of one run, on their way through applyRuns.
type loadedRun struct {
	run     day.Run
	days    day.Range
	sent    []DayRows
	roll    *roll
	numbers [][]uint32 // what admit returned
	bound   uint32     // State.Numbers just after that
}

// applyRuns reads one run while it admits the one before, and stores the one before that. Reading changes nothing
// of the State, admitting uses only its numbers and kept days, and storing only the rest. No run waits between two stages.
func (a *applier) applyRuns() error {
	read, admitted := make(chan loadedRun), make(chan loadedRun)
	stages, ctx := errgroup.WithContext(context.Background())
	passOn := func(to chan<- loadedRun, one loadedRun) error {
		select {
		case to <- one:
		case <-ctx.Done():
		}
		return ctx.Err()
	}
	stages.Go(func() error {
		defer close(read)
		return a.eachRun(func(run day.Run, days day.Range, sent []DayRows) error {
			for i := 0; i < len(sent) && a.tallies != nil; i++ {
				a.chooser.describe(sent[i], &a.tallies[sent[i].Day-a.load.Days.First])
			}
			return passOn(read, loadedRun{run: run, days: days, sent: sent, roll: a.callRoll(sent)})
		})
	})
	stages.Go(func() (err error) {
		defer close(admitted)
		for one := range read {
			if one.numbers, err = a.admit(one.run, one.sent, one.roll); err != nil {
				return err
			}
			one.bound = a.state.Numbers()
			if err := passOn(admitted, one); err != nil {
				return err
			}
		}
		return nil
	})
	stages.Go(func() error {
		for one := range admitted {
			if err := a.storeRun(one); err != nil {
				return err
			}
		}
		return nil
	})
	return stages.Wait()
}

func (a *applier) eachRun(visit func(run day.Run, days day.Range, sent []DayRows) error) error {
	return a.eachRunOf(a.load.Days, visit)
}

func (a *applier) eachRunOf(wanted day.Range, visit func(run day.Run, days day.Range, sent []DayRows) error) error {
	if a.arrivals != nil {
		return a.eachRunOfArrivals(visit)
	}
	parcels := parcelReader{load: &a.load, hashes: a.state.hashes, files: a.files, open: map[Name]*parcel{}}
	for run, days := range wanted.Runs() {
		sent, err := parcels.read(days)
		if err == nil {
			err = visit(run, days, sent)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (a *applier) hasStoredRows() bool {
	for run, days := range a.load.Days.Runs() {
		if part := a.state.parts[partKey{a.load.Table.Position, run}]; part != nil && part.withRows&maskOf(days) != 0 {
			return true
		}
	}
	return false
}

func (a *applier) noteKeys(_ day.Run, _ day.Range, sent []DayRows) error {
	for _, rows := range sent {
		for row, key := range rows.Keys {
			if number, found := a.state.numbers.find(rows.Patients[row]); found && key != 0 {
				a.chooser.noteKey(number, key)
			}
		}
	}
	return nil
}

func (a *applier) storeRun(admitted loadedRun) error {
	run, days, sent, numbers := admitted.run, admitted.days, admitted.sent, admitted.numbers
	limit := a.chooser.limit
	if err := cmp.Or(a.makeRoom(run), limit.beginRun(run, numbers)); err != nil {
		return err
	}
	e := a.state.editAs(a.load.Table, admitted.bound, run, a.files)
	replacesRun := a.replacesRun(&e.part, days)
	if replacesRun && a.tallies == nil && !a.load.follows(KeepsPlaces) && a.state.counting == nil {
		e.clear()
	}
	lost, bystanders := e.part.lost&^maskOf(days), a.bystanders(e)
	for i, rows := range sent {
		tally := new(Tally)
		if a.tallies != nil {
			tally = &a.tallies[rows.Day-a.load.Days.First]
			tally.WasLost = e.part.lost&maskOfDay(rows.Day) != 0
		}
		if bystanders.areStrangersTo(numbers[i]) {
			if more, changed := a.chooser.choose(nil, rows, numbers[i], tally); changed {
				e.add(rows.Day, more)
				limit.add(rows.Day, more)
			}
			continue
		}
		before, err := e.day(rows.Day)
		if err != nil && (!replacesRun || a.tallies == nil) {
			return err
		}
		if err != nil {
			tally.Unread, a.forgot = true, true
		}
		if a.tallies != nil && a.load.Kind == Replace {
			tally.Unnamed = before.countOf(0)
		}
		if rows.Day == Undated && a.load.follows(KeepsReserves) {
			if err := a.storePatients(e, before, rows, numbers[i], tally); err != nil {
				return err
			}
			continue
		}
		limit.clear(rows.Day)
		after, changed := a.chooser.choose(before, rows, numbers[i], tally)
		switch limit.add(rows.Day, after); {
		case changed && a.addsBeside() && after.extends(before):
			e.add(rows.Day, after[len(before):])
		case changed:
			e.set(rows.Day, before, after)
		}
		if a.load.Kind == Adopt && !rows.isListed {
			lost |= maskOfDay(rows.Day)
		}
	}
	if replacesRun {
		e.dropFiles()
	}
	if e.part.owners = e.part.owners.with(a.load.Source, numbers); a.arrivals != nil { // whose rows may be of any source
		e.part.owners = nil
	}
	if a.load.Kind == Adopt && a.load.Table.Unit.ProtectsPatient() {
		a.state.setUnrecorded(run, lost) // a block was its day's record too
	}
	if e.setLost(lost); !a.discards {
		e.finishLoad(a.load.Stamp)
	}
	return nil
}

// replacesRun reports whether the load removes all of a part's rows, given its days of that run.
func (a *applier) replacesRun(part *Part, days day.Range) bool {
	return (a.load.Kind == ReplaceAll || a.load.Kind == Adopt) && part.withRows&^maskOf(days)&^reserveMask(part.run) == 0
}

// mostIdleRows bounds the unmerged rows of a table, apart from the runs that a load is working on.
// A row takes about 40 bytes. The number changes when files are written, and never what they hold.
const mostIdleRows = 1 << 20

// makeRoom writes out the table's other runs if they take too much memory. It spares the two
// next to this run, since each of a night's loads may cover the end of one run and the start of the next.
func (a *applier) makeRoom(run day.Run) error {
	var idle []partKey
	rows := 0
	for key, part := range a.state.parts {
		if part.changed != nil && key.table == a.load.Table.Position && (key.run < run-1 || key.run > run+1) {
			idle, rows = append(idle, key), rows+part.unmergedRows()
		}
	}
	if rows <= a.mostIdleRows {
		return nil
	}
	a.mostIdleRows = min(a.mostIdleRows, rowsAtOnce/2) // the load is large, and its stages work best if they take small steps
	return a.state.unburdenParts(idle, a.files)
}
