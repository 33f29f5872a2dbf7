package catalog

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sort"

	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/schema"
)

// Dataset is a dataset as of one version of the catalog. No change alters its cap
// or deletes it, so its spend is never reset.
type Dataset struct {
	ID              uint32 // counts from 1
	Schema          *schema.Dataset
	Revision        uint64 // of Schema: see revision.go
	HashKey         []byte // keys the hashes of patient IDs; secret
	IDForm          []byte // an ingest.IDForm in JSON, or empty; secret
	Settings        *budget.Settings
	SettingsVersion uint64        // the catalog version that set Settings
	Loads           []Load        // in order of version, superseded ones too
	EarlyUnlocks    []EarlyUnlock // in order of version
	Newest          day.Day       // meaningless while Loads is empty
	Storage         *Storage      // nil while its rows are in day blocks

	earlier []revision // in order of version
	spans   []Span     // sorted and disjoint
}

// Load is a committed upload, with a block for each of its days.
type Load struct {
	Version uint64 // the catalog version of the commit
	ID      uint64 // names the blocks in the block store
	Days    day.Range
	Appends bool // its blocks include the rows of those that they supersede
	// Resumes is the ID of the refused load that this one takes the place of, or 0.
	Resumes uint64
	// Digests has a hash of each day's block, in order. No other copy is ever used.
	Digests string
	// History is a hash of this load's random ID and digests, and of every earlier one's. A catalog that
	// was rolled back gives a version out again, and never a history.
	History uint64
	Steward string // who committed it
	// Delivery has no parcels if the load was of day blocks.
	Delivery

	trimmed *trimmed // nil before the dataset's first load that counted its losses
}

// EarlyUnlock is a steward's order to unlock part of each block's cap.
type EarlyUnlock struct {
	Version         uint64
	Days            day.Range
	PartsPerMillion uint32
}

// wholeCap is the PartsPerMillion that unlocks everything.
const wholeCap = 1_000_000

// Span is a run of days whose current blocks come from one load.
type Span struct {
	Days day.Range
	Load Load
}

// LoadedSince reports whether any load came after a version of the catalog.
func (d *Dataset) LoadedSince(version uint64) bool {
	return len(d.Loads) > 0 && d.Loads[len(d.Loads)-1].Version > version
}

// Spans returns every loaded day's current load, in order of day.
func (d *Dataset) Spans() []Span { return slices.Clip(d.spans) }

// Resolve returns the current loads of the loaded days in the range, the
// greatest of their versions, and the first day that is not loaded, if any.
func (d *Dataset) Resolve(days day.Range) (spans []Span, version uint64, missing *day.Day) {
	first, end := d.overlap(days)
	spans = slices.Clone(d.spans[first:end])
	if len(spans) > 0 {
		spans[0].Days = spans[0].Days.Intersect(days)
		spans[len(spans)-1].Days = spans[len(spans)-1].Days.Intersect(days)
	}
	version, missing = d.Version(days)
	return spans, version, missing
}

// Version is Resolve without the spans, and allocates nothing if every day is
// loaded. Given the range, the version determines every block's version.
func (d *Dataset) Version(days day.Range) (version uint64, missing *day.Day) {
	first, end := d.overlap(days)
	next := days.First // stops advancing at the first gap
	for i := first; i < end; i++ {
		span := &d.spans[i]
		version = max(version, span.Load.Version)
		if span.Days.First <= next {
			next = span.Days.Last + 1
		}
	}
	if next <= days.Last {
		return version, new(next)
	}
	return version, nil
}

// AsOf returns the dataset with only the loads up to a version, which is how a
// charge's data is found after later loads.
func (d *Dataset) AsOf(version uint64) *Dataset {
	count := d.loadsUpTo(version)
	if count == len(d.Loads) {
		return d
	}
	earlier := *d
	earlier.Loads, earlier.spans = nil, nil
	for _, load := range d.Loads[:count] {
		earlier.add(load)
	}
	return &earlier
}

// With returns the dataset as it would be if a load were committed.
func (d *Dataset) With(load Load) *Dataset {
	later := *d
	later.Loads, later.spans = slices.Clip(d.Loads), slices.Clip(d.spans) // see View
	load.Version = math.MaxUint64
	later.add(load)
	return &later
}

// LoadAt returns the load with a version, or nil.
func (d *Dataset) LoadAt(version uint64) *Load {
	count := d.loadsUpTo(version)
	if count == 0 || d.Loads[count-1].Version != version {
		return nil
	}
	return &d.Loads[count-1]
}

// History returns the History of the last load up to a version, or 0.
func (d *Dataset) History(version uint64) uint64 {
	count := d.loadsUpTo(version)
	if count == 0 {
		return 0
	}
	return d.Loads[count-1].History
}

func (d *Dataset) loadsUpTo(version uint64) int {
	return sort.Search(len(d.Loads), func(i int) bool { return d.Loads[i].Version > version })
}

// overlap returns the bounds of the spans that share a day with the range.
func (d *Dataset) overlap(days day.Range) (first, end int) {
	if days.Len() == 0 {
		return 0, 0
	}
	first = sort.Search(len(d.spans), func(i int) bool { return d.spans[i].Days.Last >= days.First })
	end = sort.Search(len(d.spans), func(i int) bool { return d.spans[i].Days.First > days.Last })
	return first, end
}

// add makes a load the current one for its days.
func (d *Dataset) add(load Load) {
	hash := sha256.Sum256(fmt.Append(nil, d.History(load.Version), load.ID, int(load.Days.First), int(load.Days.Last), load.Digests))
	load.History = binary.BigEndian.Uint64(hash[:])
	first, end := d.overlap(load.Days)
	replacement := []Span{{load.Days, load}}
	if first < end {
		before, after := d.spans[first], d.spans[end-1]
		before.Days.Last, after.Days.First = load.Days.First-1, load.Days.Last+1
		replacement = slices.DeleteFunc([]Span{before, replacement[0], after}, func(s Span) bool { return s.Days.Len() == 0 })
	}
	if first == len(d.spans) {
		d.spans = append(d.spans, replacement...) // the daily case copies nothing: see View
	} else {
		d.spans = slices.Concat(d.spans[:first], replacement, d.spans[end:])
	}
	d.Loads = append(d.Loads, load)
	d.Newest = d.spans[len(d.spans)-1].Days.Last
}

// Dataset returns the dataset with this name, or nil.
func (v *View) Dataset(name string) *Dataset {
	for _, dataset := range v.datasets {
		if dataset.Schema.Name == name {
			return dataset
		}
	}
	return nil
}

// DatasetByID returns the dataset with this ID, or nil.
func (v *View) DatasetByID(id uint32) *Dataset {
	if id == 0 || int(id) > len(v.datasets) {
		return nil
	}
	return v.datasets[id-1]
}

// Datasets returns every dataset, in order of ID.
func (v *View) Datasets() []*Dataset { return slices.Clip(v.datasets) }
