package bucket

import (
	"cmp"
	"slices"

	"ration/internal/day"
)

// A load removes rows only from its own days and its own source. If it corrects a row that is anywhere else, the old
// row and the new one would both count. So a trial looks further for each key that it did not find, and the load can be stopped.

// An Unreached is a stored row that has the patient and the key of one of a load's rows, and that the load neither removes nor repeats.
type Unreached struct {
	Day day.Day `json:"day"`
	// IsOwn says that the row is of the load's source. Otherwise only one of the two has a source's name.
	IsOwn bool `json:"is_own,omitempty"`
}

// mostSearchedRows keeps a trial's time from growing with the table, and bounds the keys that it looks for. The runs next to the load's days are always searched.
const mostSearchedRows = 1 << 20

// searches reports whether the load is in a trial that looks for its keys among the stored rows.
func (a *applier) searches() bool {
	return a.tallies != nil && a.load.Table.Key != "" && a.load.Kind != AppendRepeats && a.state.Rows() > 0
}

// findUnreached searches the State before the load, nearest runs first. It returns nil if it finds no such row.
func (a *applier) findUnreached(before *State) (*Unreached, error) {
	c, searched := a.chooser, 0
	if len(c.foundKeys) == len(c.keys) {
		return nil, nil
	}
	distance := func(run day.Run) day.Day {
		return max(a.load.Days.First-run.Days().Last, run.Days().First-a.load.Days.Last)
	}
	var runs []day.Run
	for key := range before.parts {
		if key.table == a.load.Table.Position {
			runs = append(runs, key.run)
		}
	}
	slices.SortFunc(runs, func(x, y day.Run) int { return cmp.Or(cmp.Compare(distance(x), distance(y)), cmp.Compare(x, y)) })
	for _, run := range runs {
		if searched > mostSearchedRows && distance(run) > day.RunDays {
			break
		}
		e := before.edit(a.load.Table, run, a.files)
		// A lost segment must stop neither the feeds of other days nor its own replacement.
		if found, err := a.searchRun(e); found != nil || err != nil && a.load.Kind.GoesByKey() {
			return found, err
		}
		searched += e.part.rows
	}
	return nil, nil
}

func (a *applier) searchRun(e *editor) (*Unreached, error) {
	readsFile := true
	if e.part.file.exists() && a.load.Days.Len() <= day.RunDays { // a longer load would keep the prints of many runs
		prints, err := printsOf(e)
		if err != nil {
			return nil, err
		}
		readsFile = a.chooser.missesOneOf(prints)
	}
	for left := e.part.withRows; left != 0; left &= left - 1 {
		of := left.first(e.part.run)
		if !readsFile && e.part.changed[of] == nil {
			continue
		}
		rows, err := e.day(of)
		if err != nil {
			return nil, err
		}
		if stored, found := a.chooser.findMissedKey(rows); found {
			return &Unreached{Day: of, IsOwn: stored.source() == a.load.Source}, nil
		}
	}
	return nil, nil
}

// print shortens a key, which is a hash already. If two have the same print, a file is only read in vain.
func (k patientKey) print() uint32 { return uint32(k.key) + k.number }

// printsOf returns the sorted prints of the rows in a run's file. Each of a night's loads searches the same files, so they are kept.
func printsOf(e *editor) (prints []uint32, _ error) {
	if known, found := e.state.keyPrints.Load(e.part.file.name); found {
		return known.([]uint32), nil
	}
	merged, err := e.part.readFile(e.files)
	if err != nil {
		return nil, err
	}
	for of := e.part.Days().First; of <= e.part.Days().Last; of++ {
		rows, err := merged.Rows(of)
		if err != nil {
			return nil, err
		}
		for position, key := range rows.Keys {
			prints = append(prints, patientKey{rows.Patients[position], key}.print())
		}
	}
	slices.Sort(prints)
	e.state.keyPrints.Store(e.part.file.name, prints)
	return prints, nil
}

func (c *chooser) missesOneOf(prints []uint32) bool {
	for key := range c.keys {
		if _, found := slices.BinarySearch(prints, key.print()); found && !c.foundKeys[key] {
			return true
		}
	}
	return false
}

func (c *chooser) findMissedKey(open openDay) (_ row, found bool) {
	for _, old := range open {
		for position, number := range old.Patients {
			if !c.keyedPatients.Has(int(number)) || old.removed.Has(position) {
				continue
			}
			stored := row{rows: old.Rows, position: int32(position)}
			if key := (patientKey{number, stored.key()}); c.keys[key] && !c.foundKeys[key] && c.mayHaveSent(stored) {
				return stored, true
			}
		}
	}
	return row{}, false
}

// mayHaveSent reports whether a stored row can have come from the load's sender. A row or a load without a source can be anybody's.
func (c *chooser) mayHaveSent(stored row) bool {
	return stored.source() == c.load.Source || stored.source() == 0 || c.load.Source == 0
}

// countUnnamed counts a day's rows that were loaded without a source.
func (d openDay) countUnnamed() (count int) {
	for _, old := range d {
		for position := range old.Patients {
			if at(old.Sources, position) == 0 && !old.removed.Has(position) {
				count++
			}
		}
	}
	return count
}
