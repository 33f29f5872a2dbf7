package bucket

import (
	"cmp"
	"slices"

	"ration/internal/day"
	"ration/internal/segment"
)

// A table of patients shows one row of each. Other sources' rows of that patient wait in reserve, and one takes over when
// the shown row goes. They lie in the same segment, on a day that no job reads. See journal/rows-that-go.md.
const reserveDay = Undated + 1

// reserveMask returns reserveDay if a run has it.
func reserveMask(run day.Run) dayMask {
	if run != reserveDay.Run() {
		return 0
	}
	return maskOfDay(reserveDay)
}

// storePatients is what storeRun does for a day, for the one day of a table of patients. before is what that shows.
func (a *applier) storePatients(e *editor, before openDay, sent DayRows, numbers []uint32, tally *Tally) error {
	reserved, err := e.day(reserveDay)
	if err != nil && !tally.Unread {
		return err
	}
	if a.arrivals != nil {
		tally.Stored = a.takeInPatients(e, before, reserved, sent, numbers)
		return nil
	}
	others := sent
	others.Codes = nil
	for _, codes := range sent.Codes {
		others.Codes = append(others.Codes, slices.Clone(codes))
	}
	contest := a.newContest(sent, slices.Concat(before, reserved))
	shown, waiting := contest.settle(before), contest.settle(reserved)
	numbers = contest.withoutLosers(numbers)
	if a.tallies != nil && a.load.Source != 0 {
		a.chooser.ownReserves = rowsOf(a.load.Source, reserved.joined())
	}
	shown, _ = a.chooser.choose(shown, sent, numbers, tally)
	tally.Unsure += contest.undeleted
	tally.Erased, tally.Repeated = tally.Erased-contest.losers.Len(), tally.Repeated+int64(contest.losers.Len())
	switch {
	case a.load.Kind != ReplaceAll:
		waiting = a.chooseReserves(waiting, others, numbers, shown.joined(), tally)
		shown, waiting = promote(shown, waiting.joined())
	case a.load.follows(SparesReserves):
		shown, waiting = promote(shown, waiting.joined())
	default:
		countRemoved(waiting.joined(), tally)
		waiting = nil
	}
	e.set(Undated, before, shown)
	e.set(reserveDay, reserved, waiting)
	return nil
}

// chooseReserves applies the load to the reserves, with those of its rows whose patients show another source's.
func (a *applier) chooseReserves(before openDay, sent DayRows, numbers []uint32, shown segment.Rows, tally *Tally) openDay {
	var showsOwn RowSet
	for position, number := range shown.Patients {
		if at(shown.Sources, position) == a.load.Source {
			showsOwn.Add(int(number))
		}
	}
	numbers = slices.Clone(numbers)
	for i, number := range numbers {
		if showsOwn.Has(int(number)) {
			numbers[i] = ofErased
		}
	}
	load, table := a.load, *a.load.Table
	load.Table, table.Unit.RowsPerDay = &table, before.len()+len(numbers)
	if load.Source != 0 {
		load.Rules |= KeepsApart
	}
	if load.Kind == AppendRepeats { // a source has one row of a patient
		load.Kind = Append
	}
	c := newChooser(load, a.chooser.firstNulls)
	if c.keys, c.keyedPatients = a.chooser.keys, a.chooser.keyedPatients; a.tallies != nil {
		c.departed = newDepartures()
	}
	own := Tally{Blanked: tally.Blanked, Wiped: tally.Wiped, GoneBySource: tally.GoneBySource}
	after, _ := c.choose(before, sent, numbers, &own)
	tally.Unsure, tally.Changed, tally.Removed = tally.Unsure+own.Unsure, tally.Changed+own.Changed, tally.Removed+own.Removed
	tally.Blanked, tally.Wiped, tally.GoneBySource = own.Blanked, own.Wiped, own.GoneBySource
	return after
}

// rowsOf returns a source's rows in a table of patients, by their patients' numbers.
func rowsOf(source uint32, rows segment.Rows) map[uint32]row {
	own := map[uint32]row{}
	for position, number := range rows.Patients {
		if at(rows.Sources, position) == source {
			own[number] = row{rows: &rows, position: int32(position)}
		}
	}
	return own
}

// countUnlikeUnnamed counts a source's rows of a patient that would wait behind another, with no source, and don't wait there already.
// It goes by no key, since a merge changes those.
func (c *chooser) countUnlikeUnnamed() (count int) {
	for _, sent := range c.rivals {
		differsFrom := func(stored row) bool {
			return slices.ContainsFunc(c.visitColumns, func(column int) bool { return sent.value(column) != stored.value(column) })
		}
		if own, waits := c.ownReserves[sent.number()]; differsFrom(c.staying[0]) && (!waits || differsFrom(own)) {
			count++
		}
	}
	return count
}

// promote shows, for each patient who has only reserves, the one whose source was named first.
func promote(shown openDay, reserves segment.Rows) (_, waiting openDay) {
	return promoteBy(shown, reserves, func(a, b int32) int { return cmp.Compare(at(reserves.Sources, int(a)), at(reserves.Sources, int(b))) })
}

// promoteBy shows the first of them in some order of their positions.
func promoteBy(shown openDay, reserves segment.Rows, order func(a, b int32) int) (_, waiting openDay) {
	var isShown RowSet
	for _, number := range shown.joined().Patients {
		isShown.Add(int(number))
	}
	positions := make([]int32, len(reserves.Patients))
	for i := range positions {
		positions[i] = int32(i)
	}
	slices.SortFunc(positions, order)
	var promoted, others []int32
	for _, position := range positions {
		if number := int(reserves.Patients[position]); isShown.Has(number) {
			others = append(others, position)
		} else {
			isShown.Add(number)
			promoted = append(promoted, position)
		}
	}
	return shown.with(appendRows(segment.Rows{}, &reserves, promoted)), waiting.with(appendRows(segment.Rows{}, &reserves, others))
}

// countRemoved counts the reserves that a load with no source empties. None has a successor, since the load's row of a patient succeeds the shown one.
func countRemoved(reserves segment.Rows, tally *Tally) {
	for position := range reserves.Patients {
		tally.noteGone(at(reserves.Sources, position))
		tally.Removed++
	}
}
