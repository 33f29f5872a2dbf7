package bucket

import (
	"cmp"
	"slices"

	"ration/internal/day"
)

// A correction removes rows only from its own days and its own source. If the row that it means is anywhere else, the old
// row and the new one would both count. So a trial looks further for each key that it did not find, and the load can be stopped.

// An Unreached is a stored row that a correction or a deletion names by its patient and key, and can't remove.
type Unreached struct {
	Day day.Day `json:"day"`
	// IsOwn says that the row is of the load's source. Otherwise only one of the two has a source's name.
	IsOwn bool `json:"is_own,omitempty"`
}

// mostSearchedRows keeps a correction's time from growing with the table. The runs next to the load's days are always searched.
const mostSearchedRows = 1 << 20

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
		for left := e.part.withRows; left != 0; left &= left - 1 {
			rows, err := e.day(left.first(run))
			if err != nil {
				return nil, err
			}
			if stored, found := c.findMissedKey(rows); found {
				return &Unreached{Day: left.first(run), IsOwn: stored.source() == a.load.Source}, nil
			}
		}
		searched += e.part.rows
	}
	return nil, nil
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
