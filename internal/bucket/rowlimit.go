package bucket

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"ration/internal/day"
	"ration/internal/schema"
)

// A rowLimit applies rows_per_year and rows_per_patient to one load. It counts the stored rows, and never removes one.
// journal/rows-per-year.md has the rule, and says why no price depends on it. A nil rowLimit limits nothing.
type rowLimit struct {
	schema.RowLimits
	// stored returns the patients of a run's rows from before the load, less those that it is sure to remove.
	stored func(day.Run) (*rowOwners, error)

	window map[day.Run]*rowOwners // the runs within a year of the present one, as they are now
	nearby rowCounts              // of the rows in window
	totals rowCounts              // of all rows, if RowsPerPatient is set
	// timelines has the rows in window of each patient who could pass the yearly limit in the present run. isWatched has its keys.
	timelines map[uint32]timeline
	isWatched RowSet
}

// runsInYear is how many runs before or after its own can share 365 days with a day.
const runsInYear = (schema.YearDays - 1 + day.RunDays - 1) / day.RunDays

// rowOwners has the patient's number of each row, for each day of a run. The lists are shared, and never changed.
type rowOwners [day.RunDays][]uint32

// rowCounts is by a patient's number.
type rowCounts []int32

func (c *rowCounts) add(numbers []uint32, each int32) {
	for _, number := range numbers {
		if number >= ofErased {
			continue
		}
		if missing := int(number) + 1 - len(*c); missing > 0 {
			*c = append(*c, make(rowCounts, missing)...)
		}
		(*c)[number] += each
	}
}

// A timeline has one patient's days in order, each with its number of rows.
type timeline []rowsOfDay

type rowsOfDay struct {
	day  day.Day
	rows int32
}

func (h timeline) with(of day.Day, rows int32) timeline {
	i, found := slices.BinarySearchFunc(h, of, func(one rowsOfDay, of day.Day) int { return cmp.Compare(one.day, of) })
	if !found {
		h = slices.Insert(h, i, rowsOfDay{day: of})
	}
	h[i].rows += rows
	return h
}

// fullestYear returns the most rows in any 365 days that include a day.
func (h timeline) fullestYear(of day.Day) (most int) {
	rows, first := 0, 0
	for _, last := range h {
		if last.day >= of+schema.YearDays {
			break
		}
		for rows += int(last.rows); first < len(h) && h[first].day <= max(of, last.day)-schema.YearDays && h[first].day <= last.day; first++ {
			rows -= int(h[first].rows)
		}
		most = max(most, rows)
	}
	return most
}

// places lowers a patient's places on a day to what their rows on other days leave. The day must have been cleared, unless they have no row there.
func (l *rowLimit) places(number uint32, of day.Day, perDay int) int {
	if l == nil {
		return perDay
	}
	if l.RowsPerPatient > 0 {
		perDay = min(perDay, l.RowsPerPatient-int(at(l.totals, int(number))))
	}
	if l.isWatched.Has(int(number)) {
		perDay = min(perDay, l.RowsPerYear-l.timelines[number].fullestYear(of))
	}
	return perDay
}

// beginRun moves the window to a run. numbers is what admit returned for it.
func (l *rowLimit) beginRun(run day.Run, numbers [][]uint32) error {
	if l == nil {
		return nil
	}
	reach := day.Run(min(1, l.RowsPerYear) * runsInYear)
	for old, owners := range l.window {
		if old < run-reach {
			l.nearby.addAll(owners, -1)
			delete(l.window, old)
		}
	}
	for near := run - reach; near <= run+reach; near++ {
		if l.window[near] == nil {
			owners, err := l.stored(near)
			if err != nil {
				return err
			}
			l.window[near] = owners
			l.nearby.addAll(owners, 1)
		}
	}
	if l.RowsPerYear > 0 {
		l.watch(numbers)
	}
	return nil
}

func (c *rowCounts) addAll(owners *rowOwners, each int32) {
	for _, numbers := range owners {
		c.add(numbers, each)
	}
}

// watch lists the timelines of those whose rows in the window and in the load's present run are more than a year may have.
func (l *rowLimit) watch(sent [][]uint32) {
	l.timelines, l.isWatched = map[uint32]timeline{}, nil
	for _, numbers := range sent {
		l.nearby.add(numbers, 1)
	}
	for _, numbers := range sent {
		for _, number := range numbers {
			if int(at(l.nearby, int(number))) > l.RowsPerYear {
				l.isWatched.Add(int(number))
			}
		}
		l.nearby.add(numbers, -1)
	}
	if len(l.isWatched) == 0 {
		return
	}
	for _, run := range slices.Sorted(maps.Keys(l.window)) {
		for i, numbers := range l.window[run] {
			l.noteWatched(run.Days().First+day.Day(i), numbers, 1)
		}
	}
}

func (l *rowLimit) noteWatched(of day.Day, numbers []uint32, each int32) {
	for _, number := range numbers {
		if l.isWatched.Has(int(number)) {
			l.timelines[number] = l.timelines[number].with(of, each)
		}
	}
}

func (l *rowLimit) count(of day.Day, numbers []uint32, each int32) {
	l.nearby.add(numbers, each)
	l.noteWatched(of, numbers, each)
	if l.RowsPerPatient > 0 {
		l.totals.add(numbers, each)
	}
}

func (l *rowLimit) ownersOn(of day.Day) *[]uint32 {
	return &l.window[of.Run()][of-of.Run().Days().First]
}

// clear stops counting the rows of a day of the present run.
func (l *rowLimit) clear(of day.Day) {
	if l != nil {
		l.count(of, *l.ownersOn(of), -1)
		*l.ownersOn(of) = nil
	}
}

// add counts more rows on a day of the present run.
func (l *rowLimit) add(of day.Day, rows openDay) {
	if l != nil {
		numbers := rows.owners()
		l.count(of, numbers, 1)
		*l.ownersOn(of) = slices.Concat(*l.ownersOn(of), numbers)
	}
}

func (d openDay) owners() []uint32 {
	numbers := make([]uint32, 0, d.len())
	for _, c := range d {
		for position, number := range c.Patients {
			if !c.removed.Has(position) {
				numbers = append(numbers, number)
			}
		}
	}
	return numbers
}

// startRowLimit gives the chooser a rowLimit, if the load needs one. The chooser must know the load's keys.
func (a *applier) startRowLimit(before *State) error {
	table := a.load.Table
	if !table.SpanDays() || a.load.Kind == Delete {
		return nil
	}
	stored := &earlierRows{before: before, load: &a.load, files: a.files, lowered: map[day.Day][]uint32{}, ignored: map[day.Run]bool{}}
	if a.load.Kind.Folds() && a.hasStoredRows() {
		if err := a.eachRun(func(run day.Run, days day.Range, sent []DayRows) error { return a.foresee(stored, run, days, sent) }); err != nil {
			return err
		}
	}
	limit := &rowLimit{RowLimits: table.RowLimits, stored: stored.owners, window: map[day.Run]*rowOwners{}}
	a.chooser.limit = limit
	if table.RowsPerPatient == 0 {
		return nil
	}
	if known, found := before.rowTotals[table.Position]; found && len(stored.lowered)+len(stored.ignored) == 0 {
		limit.totals = slices.Clone(known)
		return nil
	}
	for key := range before.parts {
		if key.table == table.Position {
			owners, err := stored.owners(key.run)
			if err != nil {
				return err
			}
			limit.totals.addAll(owners, 1)
		}
	}
	return nil
}

// keepRowTotals spares the next load from counting all rows again.
func (a *applier) keepRowTotals(before *State) {
	a.state.rowTotals = map[int]rowCounts{}
	maps.Copy(a.state.rowTotals, before.rowTotals)
	delete(a.state.rowTotals, a.load.Table.Position)
	if limit := a.chooser.limit; limit != nil && limit.RowsPerPatient > 0 {
		a.state.rowTotals[a.load.Table.Position] = limit.totals
	}
}

// earlierRows reads whose rows a load's table had before it.
type earlierRows struct {
	before *State
	load   *Load
	files  Files
	// lowered has the days on which the load is sure to leave some patient fewer rows, each with the rows that still count.
	lowered map[day.Day][]uint32
	// ignored has the runs all of whose rows the load removes unread.
	ignored map[day.Run]bool
}

// foresee finds the rows of a run that the load removes, and has too few rows of their patient and day to bring again.
func (a *applier) foresee(stored *earlierRows, run day.Run, days day.Range, sent []DayRows) error {
	part := stored.before.parts[partKey{a.load.Table.Position, run}]
	if part == nil {
		return nil
	}
	e := &editor{files: a.files, part: *part}
	replacesRun := a.replacesRun(part, days)
	if replacesRun && !a.load.follows(KeepsPlaces) { // stillCounted would count none of its rows either
		stored.ignored[run] = true
		return nil
	}
	if a.bystanders(e) != nil {
		return nil
	}
	for _, rows := range sent {
		before, err := e.day(rows.Day)
		if err != nil && replacesRun && a.tallies != nil {
			stored.ignored[run], a.forgot = true, true
			return nil
		} else if err != nil {
			return err
		}
		if counted, isLowered := a.stillCounted(before, rows); isLowered {
			stored.lowered[rows.Day] = counted
		}
	}
	return nil
}

// stillCounted returns the patients of a day's rows that stay, and of those that leave if as many of the load's may claim their places.
func (a *applier) stillCounted(before openDay, sent DayRows) (counted []uint32, isLowered bool) {
	after, leaving := a.chooser.remove(before, nil)
	if len(leaving) == 0 {
		return nil, false
	}
	brought := map[uint32]int{}
	for _, patient := range sent.Patients {
		if number, found := a.state.numbers.find(patient); found && a.load.follows(KeepsPlaces) {
			brought[number]++
		}
	}
	counted = after.owners()
	for _, one := range leaving {
		if brought[one.number()]--; brought[one.number()] >= 0 {
			counted = append(counted, one.number())
		}
	}
	return counted, len(counted) < before.len()
}

func (s *earlierRows) owners(run day.Run) (*rowOwners, error) {
	part := s.before.parts[partKey{s.load.Table.Position, run}]
	if part == nil || part.withRows == 0 || s.ignored[run] {
		return new(rowOwners), nil
	}
	e := &editor{files: s.files, part: *part}
	owners, err := s.ownersInFile(e)
	if err = errors.Join(err, e.readAdditions()); err != nil {
		return nil, err
	}
	for i := range owners {
		of := run.Days().First + day.Day(i)
		if counted, found := s.lowered[of]; found {
			owners[i] = counted
		} else if rows, found := part.changed[of]; found || part.withRows&maskOfDay(of) == 0 {
			owners[i] = rows.owners()
		} else if more := e.additions[of]; len(more) > 0 {
			owners[i] = slices.Concat(owners[i], more.owners())
		}
	}
	return &owners, nil
}

// ownersKey names the rowOwners of a segment's file in State.keyPrints.
type ownersKey Name

// ownersInFile remembers the files near a short load, since a night has many such loads.
func (s *earlierRows) ownersInFile(e *editor) (owners rowOwners, err error) {
	key := ownersKey(e.part.file.name)
	if known, found := s.before.keyPrints.Load(key); found {
		return known.(rowOwners), nil
	}
	if err := e.readFile(); err != nil || e.merged == nil {
		return owners, err
	}
	all, err := e.merged.Owners()
	for i := 0; i < len(owners) && err == nil; i++ {
		of := e.part.Days().First + day.Day(i)
		rows := e.merged.Len(day.Range{First: of, Last: of})
		owners[i], all.Patients = all.Patients[:rows], all.Patients[rows:]
	}
	if last := s.load.Days.Last.Run(); err == nil && s.load.Days.Len() <= day.RunDays && last-runsInYear-1 <= e.part.run && e.part.run <= last+runsInYear {
		s.before.keyPrints.Store(key, owners)
	}
	return owners, err
}
