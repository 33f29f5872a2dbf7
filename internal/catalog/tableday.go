package catalog

import (
	"math"
	"slices"
	"time"

	"ration/internal/day"
	"ration/internal/schema"
)

// LastLoadOf returns the History of the last load of one table on a day, and when that was. The history is 0 if there was none.
func (d *dayIndex) LastLoadOf(table int, of day.Day) (history uint64, at time.Time) {
	for _, loaded := range d.eachDay(day.Range{First: of, Last: of}) {
		if table < len(loaded.lasts) && loaded.lasts[table] != nil {
			return loaded.lasts[table].History, time.UnixMilli(loaded.lasts[table].unixMillis)
		}
	}
	return 0, at
}

// FirstLoadOf returns when a table was first loaded on a day, or the zero time.
func (d *dayIndex) FirstLoadOf(table int, of day.Day) (at time.Time) {
	for _, loaded := range d.eachDay(day.Range{First: of, Last: of}) {
		if loaded.hasTable(table) {
			at = time.UnixMilli(loaded.firsts[table].unixMillis)
		}
	}
	return at
}

// FirstLoadedAt returns when a day came to exist, or the zero time.
func (d *dayIndex) FirstLoadedAt(of day.Day) (at time.Time) {
	for _, loaded := range d.eachDay(day.Range{First: of, Last: of}) {
		at = time.UnixMilli(loaded.first.unixMillis)
	}
	return at
}

// ColumnsSparedBy returns the numbers of the other tables' columns, as of a version that loaded one table. That load changes none of their values.
func (d *schemaHistory) ColumnsSparedBy(table int, version uint64) (numbers []uint32) {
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

// ReadUnder returns the revisions of a table under which a feed may have got the rows that it has on a day.
func (d *Dataset) ReadUnder(table int, of day.Day, stored FeedDay) (tables []*schema.Schema) {
	since := stored.replaced
	for _, loaded := range d.eachDay(day.Range{First: of, Last: of}) {
		since = max(since, loaded.first.Version)
	}
	revisions := d.RevisionsUpTo(stored.Version)
	for _, then := range revisions[:slices.Index(revisions, d.SchemaAsOf(since))+1] {
		if table < len(then.Tables) {
			tables = append(tables, then.Tables[table])
		}
	}
	return tables
}

// Doubts is schema.Doubts for a table.
func (d *schemaHistory) Doubts(table int) map[*schema.Schema]schema.Moves {
	var revisions []*schema.Schema
	for _, then := range d.RevisionsUpTo(math.MaxUint64) {
		if table < len(then.Tables) {
			revisions = append(revisions, then.Tables[table])
		}
	}
	return schema.Doubts(revisions)
}

// RereadColumns returns the positions of a table's columns that an update or a release has had read in another way since a day got its oldest row.
func (d *Dataset) RereadColumns(table int, of day.Day) (positions []int) {
	for _, loaded := range d.eachDay(day.Range{First: of, Last: of}) {
		for i, column := range d.Schema.Tables[table].Columns {
			// Before release 0.4.0, a date such as 9999-12-31 was taken as written. Before 0.5.0, so were the texts that a date column names.
			if loaded.isUnmeasured && column.Derived() || loaded.first.Rules == 0 && column.NamesDateTexts() {
				positions = append(positions, i)
			}
		}
		revisions, now, doubts := d.RevisionsUpTo(math.MaxUint64), d.Schema.Tables[table], d.Doubts(table)
		for _, earlier := range revisions[:slices.Index(revisions, d.SchemaAsOf(max(loaded.first.Version, d.lastReplaced(table, of))))+1] {
			for i := 0; table < len(earlier.Tables) && i < len(earlier.Tables[table].Columns); i++ {
				column := earlier.Tables[table].Columns[i]
				if _, isInDoubt := doubts[earlier.Tables[table]]; column.Name == now.Day.Span.Start && !now.HasKey() && !isInDoubt {
					column.Source, column.Format = now.Columns[i].Source, now.Columns[i].Format // the steward has said that no span moves
				}
				if !now.Columns[i].CodesStoredRowsAs(&column) {
					positions = append(positions, i)
				}
			}
		}
	}
	return positions
}
