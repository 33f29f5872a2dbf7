package bucket

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/schema"
)

// A day can lose two things. Without a table's rows, no job can read that table on that day until a load has replaced
// them. Without its record of who was kept, no load can apply days_per_year until a steward has said whom it counts against.

// ErrLostDays says that every copy of some days is lost, and that no load has replaced them yet.
var ErrLostDays = errors.New("every copy of a day is lost")

// LostDays returns, in order, the days that lack some table's rows or their record.
func (s *State) LostDays() []day.Range {
	lost := maps.Clone(s.unrecorded)
	for key, part := range s.parts {
		if part.lost != 0 {
			lost[key.run] |= part.lost
		}
	}
	return rangesOf(lost)
}

func rangesOf(masks map[day.Run]dayMask) (ranges []day.Range) {
	for _, run := range slices.Sorted(maps.Keys(masks)) {
		for left := masks[run]; left != 0; left &= left - 1 {
			if of, last := left.first(run), len(ranges)-1; last >= 0 && ranges[last].Last == of-1 {
				ranges[last].Last = of
			} else {
				ranges = append(ranges, day.Range{First: of, Last: of})
			}
		}
	}
	return ranges
}

func (s *State) setUnrecorded(run day.Run, days dayMask) {
	if s.unrecorded[run] = days; days == 0 {
		delete(s.unrecorded, run)
	}
}

// doubtUnrecorded counts against everybody the days before one that have lost their record. It is for retired days, which no load can restore.
func (s *State) doubtUnrecorded(before day.Day, files Files) error {
	for run, unrecorded := range s.unrecorded {
		days := run.Days()
		if days.Last = min(days.Last, before-1); days.Len() == 0 || unrecorded&maskOf(days) == 0 {
			continue
		}
		record, err := s.kept[run].read(files)
		if err != nil {
			return err
		}
		s.kept[run] = newKeptRun(&keptDays{record.kept, record.doubted, record.everybody | unrecorded&maskOf(days)}, stored{})
		s.setUnrecorded(run, unrecorded&^maskOf(days))
	}
	return nil
}

// Lose returns a State that needs no lost file, and has marked as lost the days that those files held. It reads none of them.
//
// loaded is the days that the loads up to this State covered.
// later is the loads after this State that can't be applied. Their days are lost in their own tables, and their parcels are not read.
// Erasures and retirements among them still take effect. If the dataset has shapes, Recounted must follow.
func (s *State) Lose(dataset *schema.Dataset, loaded []day.Range, later []Load, isLost func(Name) bool, files Files) (*State, error) {
	lacks := func(file stored) bool { return file.exists() && isLost(file.name) }
	// Without the whole list, an append could fill an erased patient's places again. So every day must be replaced, which folds it.
	lacksErased := lacks(s.erased.file)
	if lacksErased {
		s = s.clone()
		if s.erased = (erasedPatients{}); s.unread != nil {
			s.unread = new(atomic.Pointer[State])
		}
	}
	later = slices.DeleteFunc(withoutMerges(later, loaded), func(load Load) bool {
		isUnknown := load.Kind == Erase && slices.ContainsFunc(load.Parcels, func(parcel Parcel) bool { return isLost(parcel.Name) })
		lacksErased = lacksErased || isUnknown
		return isUnknown || load.Kind == Prepare || load.Kind == TakeCensus
	})
	// Patients may have been counted in a load that is lost, and an erased one may come back with no class.
	losesCensus := s.census != nil && (lacks(s.census.file) || lacksErased || slices.ContainsFunc(later, func(load Load) bool { return load.mayRaiseClasses() }))
	if len(s.firstNulls) == 0 || slices.ContainsFunc(s.numbers.areas, func(a area) bool { return lacks(a.file) }) {
		// Nobody can tell whose any row is.
		erased, seed := s.erased, s.seed
		s = Empty(s.hashes)
		var err error
		if s.erased, err = erased.read(files); err != nil {
			return nil, err
		}
		for _, table := range dataset.Tables {
			for _, days := range loaded {
				if table.IsUndated() == (days == day.UndatedRange) {
					later = append([]Load{{Table: table, Days: days, Seed: seed}}, later...)
				}
			}
		}
	}
	next, err := s.readPatients(files)
	if err != nil {
		return nil, err
	}
	if losesCensus {
		next.census = nil
	}
	loadedIn := map[day.Run]dayMask{}
	for _, days := range loaded {
		for run, within := range days.Runs() {
			loadedIn[run] |= maskOf(within)
		}
	}
	for key, part := range s.parts {
		if lacks(part.file) || lacksErased {
			e := next.edit(dataset.Tables[key.table], key.run, files)
			e.clear()
			e.setLost(loadedIn[key.run] | part.withRows&^reserveMask(key.run))
			e.finish()
		}
	}
	for _, run := range slices.Sorted(maps.Keys(s.kept)) {
		if lacks(s.kept[run].file) && err == nil {
			next.setUnrecorded(run, loadedIn[run])
			err = next.recordStoredRows(dataset, run, files)
		}
	}
	for _, load := range later {
		if err == nil && load.Kind.Withdraws() {
			next, _, err = next.withdraw(load, files)
		} else if err == nil {
			err = next.loseLoad(load, files)
		}
	}
	if err != nil {
		return nil, err
	}
	next.prepared = nil
	next.erased.isPartial = next.erased.isPartial || lacksErased
	return next, nil
}

// Unknown returns the State on which to call Lose if a bucket's manifest is lost.
func Unknown(hashes Range, mayHaveErased bool) *State {
	s := Empty(hashes)
	s.erased.isPartial = mayHaveErased
	return s
}

// recordStoredRows replaces a run's record with what its rows still show of it.
func (s *State) recordStoredRows(dataset *schema.Dataset, run day.Run, files Files) error {
	kept, err := s.daysWithRows(dataset, run, maskOf(run.Days()), files)
	if err != nil {
		return err
	}
	s.kept[run] = newKeptRun(&keptDays{kept: kept}, stored{})
	return nil
}

func (s *State) loseLoad(load Load, files Files) error {
	s.noteLoad(load)
	s.numbers = s.numbers.withRoomFor(0, load.StatedPatients, newDraws(load.Table.Sizing(), load.Seed, s.hashes, 0))
	for run, days := range load.Days.Runs() {
		e := s.edit(load.Table, run, files)
		if err := e.clearDays(days); err != nil {
			return err
		}
		e.setLost(e.part.lost | maskOf(days))
		e.finish()
		if load.unit().ProtectsPatient() {
			s.setUnrecorded(run, s.unrecorded[run]|maskOf(days))
		}
	}
	return nil
}

// settleLostDays refuses a load that needs to know what lost days held. If the load restores the unrecorded
// days, it records who may have been kept on them. That comes first, since a later day limits an earlier one.
func (a *applier) settleLostDays() error {
	load := a.load
	if load.Kind == Adopt {
		return nil
	}
	if a.state.erased.isPartial {
		return fmt.Errorf(`%w, and so is the list of erased patients; mount any disk that is late, or else have a steward `+
			`run "ration erase --restore" with a file of all patients who were ever erased, and then load again`, ErrLostDays)
	}
	replaces := load.Kind == ReplaceAll || load.Kind == Prepare || load.Kind == Replace && load.Source == 0
	if _, err := a.state.Segments(load.Table.Position, load.Days); err != nil && !replaces {
		return fmt.Errorf("%w; first replace it, in a load that names no source", err)
	}
	if load.Restore != "" {
		a.state.tallyUnrecorded(load.Days.First, a.tallies)
	}
	ranges := rangesOf(a.state.unrecorded)
	if ranges == nil {
		return nil
	}
	switch all := (day.Range{First: ranges[0].First, Last: ranges[len(ranges)-1].Last}); {
	case !replaces || all.Intersect(load.Days) != all:
		return fmt.Errorf("%w, and days_per_year needs to know who was kept on it; first replace all of %s, "+
			`together with any other days that "ration status" calls lost, in one load that names no source`, ErrLostDays, all)
	case load.Kind == Prepare:
		a.state.notePrepared(load.Table.Position)
		return a.eachRun(a.doubt)
	case load.Restore == RestoreAll && !a.state.isPreparedFor(load.Table.Position):
		return fmt.Errorf("%w within %s, and one table's file can't show who was kept there in the other tables; "+
			"first load those days of each other table with --restore prepare", ErrLostDays, all)
	case load.Restore != RestoreAll && load.Restore != RestoreSome:
		return fmt.Errorf("%w within %s, and days_per_year needs to know who was kept on it; give --restore all if the file "+
			"has every row that the lost days were ever given, or else --restore some, which counts those days against every patient "+
			"for good, and so can drop all rows on them and near them (see --dry-run)", ErrLostDays, all)
	}
	var err error
	if load.follows(RepeatsChoice) {
		err = a.admitInOrder()
	} else {
		err = a.eachRun(a.doubt)
	}
	clear(a.state.unrecorded)
	a.state.prepared = nil
	return err
}

// tallyUnrecorded marks the unrecorded days among a trial's, which begin on a day.
func (s *State) tallyUnrecorded(first day.Day, tallies []Tally) {
	for i := range tallies {
		of := first + day.Day(i)
		tallies[i].WasUnrecorded, tallies[i].ErasedPatients = s.unrecorded[of.Run()]&maskOfDay(of) != 0, len(s.erased.patients)
	}
}

// admitInOrder records the days that pass in the load's Order. When the rows are stored, those pass again, and the others still have no room.
func (a *applier) admitInOrder() error {
	if len(a.load.Order) == 0 {
		return nil
	}
	// The order comes from the rows, so it must have no say in the patients' numbers.
	if err := a.eachRun(func(_ day.Run, _ day.Range, sent []DayRows) error {
		a.number(a.callRoll(sent).visitors)
		return nil
	}); err != nil {
		return err
	}
	parcels := parcelReader{load: &a.load, hashes: a.state.hashes, files: a.files, open: map[Name]*parcel{}}
	for _, next := range a.load.Order {
		maps.DeleteFunc(parcels.open, func(_ Name, p *parcel) bool { return p.Days.Intersect(next).Len() == 0 })
		for run, days := range next.Runs() {
			sent, err := parcels.read(days)
			if err != nil {
				return err
			}
			visitors := a.callRoll(sent).visitors
			for i := range visitors {
				visitors[i].number, _ = a.state.numbers.find(visitors[i].patient)
			}
			if err := a.record.admit(run, visitors, 0, false); err != nil {
				return err
			}
		}
	}
	return nil
}

// doubt counts a run's unrecorded days against the patients whom the load's Restore says.
func (a *applier) doubt(run day.Run, _ day.Range, sent []DayRows) error {
	for i, rows := range sent {
		sent[i] = DayRows{Day: rows.Day}
		if a.state.unrecorded[run]&maskOfDay(rows.Day) == 0 {
			continue
		}
		isShort := slices.ContainsFunc(a.load.ShortDays, func(days day.Range) bool { return days.Contains(rows.Day) })
		if sent[i].Doubted = rows.Patients; a.load.Restore == RestoreSome || isShort {
			sent[i].Doubted = []uint64{column.Everybody}
		}
	}
	_, err := a.admit(run, sent, a.callRoll(sent))
	return err
}
