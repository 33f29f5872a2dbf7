package catalog

import (
	"context"
	"fmt"
	"slices"
	"time"

	"ration/internal/apitypes"
	"ration/internal/bucket"
	"ration/internal/catalog/catalogpb"
	"ration/internal/day"
)

// A folder's tables are committed one by one. A job that came between two commits would join one export's rows to another's.
// So each commit names the loaded days that the later ones will change, and jobs on those wait for the last.

// LaterTables are loads that are to follow those of a folder that have been committed.
type LaterTables []laterTable

type laterTable struct {
	table    int
	days     day.Range
	replaces bool // and so no append makes up for it

	// These are of the load that named it.
	source     uint32
	version    uint64
	unixMillis int64
}

// LaterTablesOf finds the tables that a request names, each once.
func (d *Dataset) LaterTablesOf(named []apitypes.LaterTable) (later LaterTables) {
	for table := range d.Schema.Tables {
		if i := slices.IndexFunc(named, func(n apitypes.LaterTable) bool { return n.Table == d.Schema.Tables[table].Name }); i >= 0 {
			later = append(later, laterTable{table: table, days: day.Range{First: named[i].From, Last: named[i].To}, replaces: named[i].Replaces})
		}
	}
	return later
}

// Change reports whether they change any of some days of a table.
func (l LaterTables) Change(table int, days day.Range) bool {
	return slices.ContainsFunc(l, func(t laterTable) bool { return t.table == table && t.touches(days) })
}

func (t laterTable) touches(days day.Range) bool {
	return t.days == day.UndatedRange || t.days.Intersect(days).Len() > 0
}

const laterTableNumbers = 4

func (l LaterTables) encode() (numbers []int32) {
	for _, t := range l {
		numbers = append(numbers, int32(t.table), int32(t.days.First), int32(t.days.Last), map[bool]int32{true: 1}[t.replaces])
	}
	return numbers
}

func decodeLaterTables(numbers []int32) (later LaterTables) {
	for ; len(numbers) >= laterTableNumbers; numbers = numbers[laterTableNumbers:] {
		later = append(later, laterTable{table: int(numbers[0]), days: day.Range{First: day.Day(numbers[1]), Last: day.Day(numbers[2])}, replaces: numbers[3] != 0})
	}
	return later
}

// after returns what is still to come after a load.
func (l LaterTables) after(load Load) (left LaterTables) {
	load.Days = load.SentDays() // which are those that were named
	for _, t := range l {
		isOwn := load.Kind == bucket.ReplaceAll || load.Source == t.source && (load.Kind == bucket.Replace || !t.replaces && !load.Kind.Withdraws())
		if isDone := load.Kind == bucket.Retire && t.days != day.UndatedRange || isOwn && load.Table == t.table; !isDone {
			left = append(left, t)
			continue
		}
		for _, rest := range []day.Range{{First: load.Days.Last + 1, Last: t.days.Last}, {First: t.days.First, Last: load.Days.First - 1}} {
			if own := t; rest.Intersect(t.days).Len() > 0 && (load.Kind != bucket.Retire || rest.First > load.Days.Last) {
				own.days = rest.Intersect(t.days)
				left = append(left, own)
			}
		}
	}
	for _, t := range load.Later {
		t.source, t.version, t.unixMillis = load.Source, load.Version, load.unixMillis
		left = append(slices.DeleteFunc(left, func(old laterTable) bool {
			old.version, old.unixMillis = t.version, t.unixMillis
			return old == t
		}), t)
	}
	return left
}

// IsAmidFolder reports whether a job on a version of some days may join a folder's first tables to those that its other tables are about to replace.
// It errs towards yes for as long as a folder is being loaded. Only then does it ask for the job's tables, of which nil means any.
func (d *Dataset) IsAmidFolder(days day.Range, version uint64, tables func() []uint32) bool {
	// A folder may have ended since that version, with a load that the asker has yet to hear of.
	if newest, _ := d.Version(days); newest > version && d.lastFinishing > version {
		return true
	}
	if !slices.ContainsFunc(d.Unfinished, func(t laterTable) bool { return t.touches(days) }) {
		return false
	}
	read := tables()
	return read == nil || len(read) > 1 && slices.ContainsFunc(read, func(table uint32) bool { return d.Unfinished.Change(int(table), days) })
}

// noteFolder records what a load leaves unfinished.
func (d *Dataset) noteFolder(load Load) {
	left := d.Unfinished.after(load)
	if d.Retired != nil && load.Later != nil { // a held load may have named days that are retired by now
		left = left.after(Load{Days: day.Range{First: d.Oldest, Last: *d.Retired}, Delivery: Delivery{Kind: bucket.Retire}})
	}
	if slices.ContainsFunc(d.Unfinished, func(t laterTable) bool { return !slices.Contains(left, t) }) {
		d.lastFinishing = load.Version
	}
	d.Unfinished = left
}

// NamedLaterTablesAt reports whether the load of some version was a folder's, and not its last.
func (d *Dataset) NamedLaterTablesAt(version uint64) bool {
	return slices.ContainsFunc(d.Unfinished, func(t laterTable) bool { return t.version == version }) ||
		slices.ContainsFunc(d.Loads, func(load Load) bool { return load.Version == version && load.Later != nil })
}

// DismissFolder ends the wait for the tables that were to follow the load of some version. Without it, a source could hold up jobs for good.
func (c *Catalog) DismissFolder(ctx context.Context, actor, dataset string, version uint64) error {
	_, err := c.commit(ctx, actor, &catalogpb.Entry{Change: &catalogpb.Entry_DismissLoad{DismissLoad: &catalogpb.DismissLoad{Dataset: dataset, Folder: version}}})
	return err
}

func (d *Dataset) dismissFolder(version uint64) {
	d.Unfinished = slices.DeleteFunc(slices.Clone(d.Unfinished), func(t laterTable) bool { return t.version == version })
}

// UnfinishedFolders describes what is left of each folder, the oldest first.
func (d *Dataset) UnfinishedFolders() (folders []apitypes.UnfinishedFolder) {
	for _, t := range d.Unfinished {
		if len(folders) == 0 || folders[len(folders)-1].Number != t.version {
			folders = append(folders, apitypes.UnfinishedFolder{Number: t.version})
		}
		last := &folders[len(folders)-1]
		if t.source != 0 {
			last.Source = d.Sources[t.source-1]
		}
		last.Left = append(last.Left, d.describeLater(t))
	}
	return folders
}

// StoppedFolders describes the tables and days that no load has reached a minute after the last of their folder.
func (d *Dataset) StoppedFolders(now time.Time) (left []string) {
	for _, t := range d.Unfinished {
		if now.Sub(time.UnixMilli(t.unixMillis)) > time.Minute {
			left = append(left, d.describeLater(t))
		}
	}
	return left
}

func (d *Dataset) describeLater(t laterTable) string {
	name := d.Schema.Tables[t.table].Name
	if t.days == day.UndatedRange {
		return name
	}
	return fmt.Sprintf("%s for %s", name, t.days)
}
