package catalog

import (
	"slices"
	"time"

	"ration/internal/day"
)

// LastLoadOf returns the History of the last load of one table on a day, and when that was. The history is 0 if there was none.
func (d *Dataset) LastLoadOf(table int, of day.Day) (history uint64, at time.Time) {
	for _, loaded := range d.eachDay(day.Range{First: of, Last: of}) {
		if table < len(loaded.lasts) && loaded.lasts[table] != nil {
			return loaded.lasts[table].History, time.UnixMilli(loaded.lasts[table].unixMillis)
		}
	}
	return 0, at
}

// FirstLoadedAt returns when a day came to exist, or the zero time.
func (d *Dataset) FirstLoadedAt(of day.Day) (at time.Time) {
	for _, loaded := range d.eachDay(day.Range{First: of, Last: of}) {
		at = time.UnixMilli(loaded.first.unixMillis)
	}
	return at
}

// Settling returns how many of the newest days are usually loaded again after they have all their expected sources.
// It is 2 if each night's load also goes back over two earlier days, and 1 if only the newest day is loaded repeatedly.
func (d *Dataset) Settling() int {
	const nightsCompared, fewestNights = 7, 3
	var nights []int // how far back each went; a night lasts until a newer day is loaded
	var newest day.Day
	for i := 1; i < len(d.Loads); i++ {
		load := &d.Loads[i]
		if load.Kind.Withdraws() {
			continue
		}
		if nights == nil || load.Days.Last > newest {
			nights, newest = append(nights, 0), max(d.Loads[0].Days.Last, load.Days.Last)
		}
		before := *d
		if before.days = d.daysAfter[i-1]; before.HasExpectedSources(load.Table, load.Days.First) {
			nights[len(nights)-1] = max(nights[len(nights)-1], int(newest-load.Days.First), 1)
		}
	}
	if nights = nights[max(0, len(nights)-nightsCompared):]; len(nights) < fewestNights {
		return 0
	}
	slices.Sort(nights)
	return nights[len(nights)/2]
}

// ColumnsSparedBy returns the numbers of the other tables' columns, as of a version that loaded one table. That load changes none of their values.
func (d *Dataset) ColumnsSparedBy(table int, version uint64) (numbers []uint32) {
	declared := d.Schema
	for _, older := range d.earlier {
		if older.version <= version && version < d.Revision {
			declared = older.schema
		}
	}
	for position, other := range declared.Tables {
		for column := 0; position != table && column < len(other.Columns); column++ {
			numbers = append(numbers, other.ColumnNumber(column))
		}
	}
	return numbers
}
