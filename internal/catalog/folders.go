package catalog

import (
	"maps"
	"slices"

	"ration/internal/apitypes"
	"ration/internal/day"
	"ration/internal/schema"
)

// A folder's tables are committed one by one. A job that came between two commits would join one export's rows to another's.
// So each commit names the loaded days that the later ones will change, and jobs on those wait for the last.

// LaterTables are the loads that are to follow one of a folder.
type LaterTables []laterTable

type laterTable struct {
	table int
	days  day.Range
}

// LaterTablesOf finds the tables that a request names, each once.
func (d *Dataset) LaterTablesOf(named []apitypes.LaterTable) (later LaterTables) {
	for _, n := range named {
		if table := slices.IndexFunc(d.Schema.Tables, func(t *schema.Schema) bool { return t.Name == n.Table }); table >= 0 && !later.Has(table) {
			later = append(later, laterTable{table, day.Range{First: n.From, Last: n.To}})
		}
	}
	return later
}

// Has reports whether a table is among them.
func (l LaterTables) Has(table int) bool {
	return slices.ContainsFunc(l, func(t laterTable) bool { return t.table == table })
}

// Change reports whether they change any of some days of a table.
func (l LaterTables) Change(table int, days day.Range) bool {
	return slices.ContainsFunc(l, func(t laterTable) bool { return t.table == table && t.touches(days) })
}

func (t laterTable) touches(days day.Range) bool {
	return t.days == day.UndatedRange || t.days.Intersect(days).Len() > 0
}

func (l LaterTables) encode() (numbers []int32) {
	for _, t := range l {
		numbers = append(numbers, int32(t.table), int32(t.days.First), int32(t.days.Last))
	}
	return numbers
}

func decodeLaterTables(numbers []int32) (later LaterTables) {
	for ; len(numbers) >= 3; numbers = numbers[3:] {
		later = append(later, laterTable{int(numbers[0]), day.Range{First: day.Day(numbers[1]), Last: day.Day(numbers[2])}})
	}
	return later
}

// noteFolder records what is to follow a load. So any other load of the same source ends the wait for a folder that has stopped.
func (d *Dataset) noteFolder(load Load) {
	folders := map[uint32]LaterTables{}
	maps.Copy(folders, d.Folders)
	if folders[load.Source] = load.Later; load.Later == nil {
		delete(folders, load.Source)
	}
	d.Folders = folders
}

// IsAmidFolder reports whether a version of some days may have only a part of a folder. It errs towards yes for as long as a folder is being loaded.
func (d *Dataset) IsAmidFolder(days day.Range, version uint64) bool {
	touches := func(t laterTable) bool { return t.touches(days) }
	for _, later := range d.Folders {
		if slices.ContainsFunc(later, touches) {
			return true
		}
	}
	// The folder may have ended since that version, with a load that the asker has yet to hear of.
	newest, _ := d.Version(days)
	return newest > version && slices.ContainsFunc(d.Loads, func(l Load) bool { return l.Version >= version && slices.ContainsFunc(l.Later, touches) })
}
