package bucket

import (
	"ration/internal/day"
	"ration/internal/schema"
	"ration/internal/trim"
)

// A Kind says which of the stored rows on its days a load removes, before it adds its own.
type Kind uint8

// The kinds.
const (
	// Replace removes the rows of the load's source.
	Replace Kind = iota
	// Append removes nothing.
	Append
	// AppendRepeats removes nothing, and takes no row for a repeat.
	AppendRepeats
	// Correct removes the source's rows that have the patient and the key of one of the load's rows.
	Correct
	// Delete removes what Correct does, and adds nothing.
	Delete
	// ReplaceAll removes the rows of every source.
	ReplaceAll
	// Adopt is ReplaceAll for day blocks. Their rows have passed the limits already, so it drops none.
	// A day that is in none of its parcels has no block any more: see ErrLostDays.
	Adopt
	// Erase removes, from every table and day, the patients whom its parcels list: see EncodeErasure.
	Erase
	// Retire removes every table's rows up to its last day. It has no parcels.
	Retire
	// Reclaim removes no row. It takes out of the record of its days the patients who have no row there. It has no parcels.
	Reclaim
	// Prepare changes no row. It counts the days that have lost their record against its patients, so that another table can be restored.
	Prepare
	// TakeCensus changes no row. It gives a bucket of a stored dataset its first count of patients by class. It has no parcels.
	TakeCensus
)

// Withdraws reports whether a load only takes rows away, or changes which days count. Such a load is of no source, and creates no day.
func (k Kind) Withdraws() bool { return Erase <= k && k <= TakeCensus }

// Folds reports whether a load may free a patient's place on a day. The ledger must then fold all of the load's days.
func (k Kind) Folds() bool { return k != Append && k != AppendRepeats && !k.Withdraws() }

// GoesByKey reports whether the keys of a load's rows say which stored rows it removes.
func (k Kind) GoesByKey() bool { return k == Correct || k == Delete }

// A Seed is a load's secret randomness.
type Seed = [16]byte

// Restore says which of the rows that lost days were ever given are in the load that replaces them.
type Restore string

// A lost day counts against each patient whom the load has on it, or else against everybody.
const (
	RestoreAll  Restore = "all"
	RestoreSome Restore = "some"
	// RestorePrepare says what RestoreAll does, and makes the load one of the kind Prepare.
	RestorePrepare Restore = "prepare"
)

// A Load is what a bucket must know of one entry in the catalog's order.
type Load struct {
	// Table must be the revision at the load's own version, or else copies may write different bytes.
	Table *schema.Schema
	Days  day.Range
	// Source is 0 for rows that were loaded without a source's name.
	Source uint32
	Kind   Kind
	Rules  Rules
	Seed   Seed
	// Stamp must differ from that of every earlier load. It goes into each segment of the load's days.
	Stamp uint64
	// LaterCuts counts the cuts that made this bucket after the load was committed. The bucket before each may have shown its shape after the load.
	LaterCuts uint32
	// Parcels hold the load's rows. Rows of other buckets in them are passed over.
	Parcels []Parcel
	// StatedPatients is how many patients the steward expects in the bucket, or 0. It is public.
	StatedPatients int
	// Restore is needed only under days_per_year, and while the State has lost days.
	Restore Restore
	// Order is for the rule RepeatsChoice. The limit on days goes through these of the load's days first, and in this order.
	Order []day.Range
	// ShortDays are lost days of which the load lacks some rows, whatever Restore says. They count against everybody.
	ShortDays []day.Range
	// Ranks is needed only for a table of patients. It may be of any version from the load's on.
	Ranks OldIDRanks
	// OnlyTallies is for a trial whose State nobody needs.
	OnlyTallies bool
	// Reread is needed only in a trial. It returns the columns whose files may be read otherwise than when a day got its rows.
	Reread func(day.Day) []int
	// Emptied is needed only in a trial. It returns the days, among some, from which earlier loads may have removed rows that still count against their patients.
	Emptied func(day.Range) []day.Range
	// WasMerged is needed only in a trial, and only if there has been a merge. It reports whether other IDs were merged into one.
	WasMerged func(patient uint64) bool
	// Revisions is needed only if the Kind withdraws, or with Emptied. It has each revision up to the load's own, the newest first.
	Revisions []*schema.Dataset
}

// Undated is the one day of each load of a table of patients. It uses none of a patient's days, and is never retired.
const Undated = day.Undated

// sentDays returns the days of the load's parcels. A load of spans may cover fewer, and the others' rows then count only by their keys.
func (l *Load) sentDays() day.Range {
	sent := l.Days
	for _, parcel := range l.Parcels {
		sent = day.Range{First: min(sent.First, parcel.Days.First), Last: max(sent.Last, parcel.Days.Last)}
	}
	return sent
}

// unit returns the limits on the load's patients.
func (l *Load) unit() schema.Unit {
	if l.Days.First == Undated {
		return schema.Unit{RowsPerDay: l.Table.Unit.RowsPerDay}
	}
	return l.Table.Unit
}

// A Parcel names a file that EncodeParcel made, and the days of its header.
type Parcel struct {
	Name Name
	Days day.Range
}

// A Tally says what a load does to one day of a bucket. It comes from the rows, so it is for stewards alone.
//
// A repeat is a row of the load that equals a stored row which stays, and is therefore left out. Rows of two
// named sources never repeat each other. A row without a source may be from any of them, so it is compared with all.
type Tally struct {
	// Tally lacks Clamped and Cuts, which only the loader knows.
	trim.Tally
	// BeyondRows and BeyondDays are the rows that the limits on rows, and days_per_year, dropped. A row's
	// position counts the bucket's rows of the day, in the parcels' order.
	BeyondRows RowSet `json:"beyond_rows,omitempty"`
	BeyondDays RowSet `json:"beyond_days,omitempty"`
	// Erased counts the rows of erased patients. They are neither stored nor counted as dropped.
	Erased int `json:"erased,omitempty"`
	// Unerased is set if a named source has sent such rows, and counts them as if they were not kept out.
	// The guards go by it, so that a stopped load doesn't tell the source who was erased.
	Unerased *trim.Tally `json:"unerased,omitempty"`
	// Repeats counts the repeats that rows_per_day had room for. Nothing can tell whether they are further visits.
	// A repeat that has a key is not counted, since the key does tell.
	Repeats int `json:"repeats,omitempty"`
	// Unsure counts rows that may be a correction of a stored row which stays. Such a row has that row's key, or
	// is appended and differs from it only in columns that come from the patient file, or in values that an update has added.
	// Where only the spans with no source are replaced, it is enough to overlap a source's.
	Unsure int `json:"unsure,omitempty"`
	// SharedMonths has the dates of an appended span or month without a key, which shares a day with a stored one of its patient that the
	// load doesn't repeat. One is enough, but release 0.5.0 lists every such month, and knows the field by this name.
	SharedMonths []day.Range `json:"shared_months,omitempty"`
	// Unmatched counts the replaced rows without a key that are like none of the load's, while the limit drops one that may be their correction.
	Unmatched int `json:"unmatched,omitempty"`
	// Unnamed counts the stored rows without a source, which Replace can't remove though its sender may have loaded them.
	// MeetsUnnamed says that the load has a row of the same patient as one of those.
	Unnamed      int  `json:"unnamed,omitempty"`
	MeetsUnnamed bool `json:"meets_unnamed,omitempty"`
	// Changed and Removed count the stored rows that go, and that the load doesn't bring again.
	// A row is changed if it has a successor: see successors.go.
	Changed int `json:"changed,omitempty"`
	Removed int `json:"removed,omitempty"`
	// Unplaced counts the removed rows whose keys the load has on another day, where the limits drop them.
	Unplaced int `json:"unplaced,omitempty"`
	// Blanked has the positions of the columns in which some patient's rows have fewer values than before.
	Blanked RowSet `json:"blanked,omitempty"`
	// Wiped counts, by column, the stored values whose rows' successors on this day have NULL.
	Wiped map[int]int `json:"wiped,omitempty"`
	// Valued has the positions of the columns in which one of the load's rows has a value.
	Valued RowSet `json:"valued,omitempty"`
	// Replaced counts all stored rows that the load takes away, also if it brings them again. ReplacedOfNamed counts those of named sources.
	Replaced        int `json:"replaced,omitempty"`
	ReplacedOfNamed int `json:"replaced_of_named,omitempty"`
	// Unlike and Telling show whether the load's patients are the stored ones, or other people with their IDs: see strangers.go.
	Unlike  int `json:"unlike,omitempty"`
	Telling int `json:"telling,omitempty"`
	// CrowdedOut is set on a load's first day: see crowding.go.
	CrowdedOut int `json:"crowded_out,omitempty"`
	// GoneBySource divides Changed plus Removed among the sources whose rows they were.
	GoneBySource map[uint32]int `json:"gone_by_source,omitempty"`
	// WasLost says that the day's stored rows were given up as lost.
	WasLost bool `json:"was_lost,omitempty"`
	// WasUnrecorded says the same of its record of who was kept.
	WasUnrecorded bool `json:"was_unrecorded,omitempty"`
	// ErasedPatients is set if the load has a Restore, and counts all of the bucket's.
	ErasedPatients int `json:"erased_patients,omitempty"`
	// MergeDrops is set only in a merge, and says whose rows Dropped counts.
	MergeDrops []MergeDrop `json:"merge_drops,omitempty"`
	// Outlasts says that a load which IsFinal has a span that is open, or ends after the load's last year.
	Outlasts bool `json:"outlasts,omitempty"`
	// Overlaps counts the spans that the load stores beside one that shares a day with them, though the table says that none does.
	Overlaps int `json:"overlaps,omitempty"`
	// Unsent counts the source's stored rows that a load which OpensYear neither repeats nor corrects.
	Unsent int `json:"unsent,omitempty"`
	// Unread says that the stored rows could not be read, so that Changed, Removed and GoneBySource are unknown.
	Unread bool `json:"unread,omitempty"`
}

// drops reports whether the limits drop the row at a position.
func (t *Tally) drops(position int) bool {
	return t.BeyondRows.Has(position) || t.BeyondDays.Has(position)
}

func (t *Tally) noteGone(source uint32) {
	if t.GoneBySource == nil {
		t.GoneBySource = map[uint32]int{}
	}
	t.GoneBySource[source]++
}
