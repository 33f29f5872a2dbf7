package bucket

import (
	"cmp"
	"slices"

	"ration/internal/bloom"
	"ration/internal/day"
	"ration/internal/segment"
)

// A key names one of a source's rows. A load removes rows only from its own days, and a correction only from its own
// patient. If the key's row is anywhere else, the old row and the new one would both count. So before a load is committed,
// every bucket looks for all of its keys in the whole table, and the load can be stopped (journal/one-row-for-a-key.md).

// An Unreached is a stored row that has the key of one of a load's rows, and that the load neither removes nor repeats.
type Unreached struct {
	Day     day.Day `json:"day"`
	SentDay day.Day `json:"sent_day"` // of the load's row
	Key     uint64  `json:"key"`
	// IsOwn says that the row is of the load's source. Otherwise only one of the two has a source's name, and they have the same patient.
	IsOwn      bool `json:"is_own,omitempty"`
	IsAnothers bool `json:"is_anothers,omitempty"` // the two have different patients
	IsRekeyed  bool `json:"is_rekeyed,omitempty"`  // their keys differ, but only by two IDs of one person: see rekeyed.go
}

// Or returns the graver of two findings, either of which may be nil. No flag lets a load go on beside a row of its own source.
func (u *Unreached) Or(other *Unreached) *Unreached {
	if u == nil || !u.IsOwn && other != nil && other.IsOwn {
		return other
	}
	return u
}

// These bound a search's memory, and not what it finds.
const (
	mostSoughtRows  = 1 << 21 // of the load's, at once
	mostPrintedRows = 1 << 24 // the newest of a table's, whose prints stay in memory
)

// A sentKey stands for one of the load's rows.
type sentKey struct {
	key, patient uint64
	day          day.Day
	values       uint32 // see valuesHash
	isDropped    bool   // by the limits. That is known only of this bucket's patients.
}

// A keySearch looks for a load's keys in one bucket.
type keySearch struct {
	*chooser
	state  *State
	files  Files
	parts  []*Part   // the newest first
	sought []sentKey // in order of key, during a pass
	filter bloom.Filter
	found  *Unreached

	tallies []Tally
	ownRows map[day.Day]int // how many of the load's rows so far were this bucket's
}

// FindUnreached searches the State before a load, and returns nil if it finds no such row. The load must list the parcels of all buckets.
// tallies are what Try returned. With none, the limits are taken to drop no row.
func (s *State) FindUnreached(load Load, tallies []Tally, files Files) (_ *Unreached, err error) {
	if load.Kind.Withdraws() || !load.Table.DeclaresKey() && !load.Kind.GoesByKey() { // in a table of patients, no other row can count twice
		return nil, nil
	}
	k := &keySearch{chooser: newChooser(load, nil), files: files, tallies: tallies, ownRows: map[day.Day]int{}}
	if k.found, err = s.findRekeyed(load, files); k.found != nil && k.found.IsOwn || err != nil {
		return k.found, err
	}
	for key, part := range s.parts {
		if key.table == load.Table.Position && k.daysToSearch(part) != 0 {
			k.parts = append(k.parts, part)
		}
	}
	if len(k.parts) == 0 {
		return k.found, nil
	}
	slices.SortFunc(k.parts, func(a, b *Part) int { return cmp.Compare(b.run, a.run) })
	if k.state, err = s.readPatients(files); err != nil {
		return nil, err
	}
	for _, listed := range load.Parcels {
		p, err := readParcel(load.Table, listed.Name, files)
		if err == nil {
			err = p.eachDay(load.Days, k.seek)
		}
		if err != nil {
			return nil, err
		}
	}
	err = k.pass()
	return k.found, err
}

// daysToSearch leaves out the days that have no row, or will have none of their stored ones.
func (k *keySearch) daysToSearch(part *Part) dayMask {
	if covered := part.Days().Intersect(k.load.Days); k.load.Kind == ReplaceAll && covered.Len() > 0 {
		return part.withRows &^ maskOf(covered)
	}
	return part.withRows &^ reserveMask(part.run)
}

func (k *keySearch) seek(sent DayRows) error {
	rows := &segment.Rows{Values: sent.Codes}
	for position, key := range sent.Keys {
		isDropped := false
		if k.tallies != nil && k.state.hashes.Contains(sent.Patients[position]) {
			isDropped = k.tallies[sent.Day-k.load.Days.First].drops(k.ownRows[sent.Day])
			k.ownRows[sent.Day]++
		}
		if key != 0 {
			k.sought = append(k.sought, sentKey{key, sent.Patients[position], sent.Day, k.valuesHash(row{rows: rows, position: int32(position)}), isDropped})
		}
	}
	if len(k.sought) < mostSoughtRows {
		return nil
	}
	return k.pass()
}

// valuesHash tells a repeat from a correction, among rows with one key, patient and day.
func (k *keySearch) valuesHash(r row) uint32 {
	hash := uint64(1)
	for _, column := range k.visitColumns {
		hash = mix(hash, uint64(r.value(column))<<1)
	}
	return uint32(hash)
}

// pass looks for the sought keys in all parts, and forgets them.
func (k *keySearch) pass() error {
	if len(k.sought) == 0 {
		return nil
	}
	slices.SortFunc(k.sought, func(a, b sentKey) int { return cmp.Compare(a.key, b.key) })
	k.filter = bloom.New(len(k.sought))
	for _, sent := range k.sought {
		k.filter.Add(sent.key)
	}
	rows := 0
	for _, part := range k.parts {
		rows += part.rows
		if err := k.searchPart(part, rows <= mostPrintedRows); err != nil {
			return err
		}
	}
	k.sought = k.sought[:0]
	return nil
}

func (k *keySearch) searchPart(part *Part, usesPrints bool) error {
	e, days := &editor{files: k.files, part: *part}, k.daysToSearch(part)
	if usesPrints && part.file.exists() {
		prints, err := k.printsOf(part)
		if err != nil {
			return err
		}
		suspect := k.suspectDays(prints, part.run) | part.added
		for of := range part.changed {
			suspect |= maskOfDay(of)
		}
		days &= suspect
	}
	for ; days != 0 && (k.found == nil || !k.found.IsOwn); days &= days - 1 {
		of := days.first(part.run)
		stored, err := e.day(of)
		if err != nil {
			return err
		}
		for _, old := range stored {
			for position, key := range old.Keys {
				if k.filter.MayHave(key) && !old.removed.Has(position) {
					k.judge(row{rows: old.Rows, position: int32(position)}, of)
				}
			}
		}
	}
	return nil
}

// mayStay is false for a source's rows of a day if the load removes them all, or if they can't have come from its sender.
func (k *keySearch) mayStay(source uint32, of day.Day) bool {
	return (source == 0 || k.mayHaveSent(source)) && (k.load.Kind != Replace || source != k.load.Source || !k.load.Days.Contains(of))
}

// judge compares a stored row with each of the load's rows that has its key.
func (k *keySearch) judge(stored row, of day.Day) {
	first, _ := slices.BinarySearchFunc(k.sought, stored.key(), func(sent sentKey, key uint64) int { return cmp.Compare(sent.key, key) })
	for _, sent := range k.sought[first:] {
		if sent.key != stored.key() || !k.mayStay(stored.source(), of) {
			return
		}
		number, isKnown := k.state.numbers.find(sent.patient)
		isOwn := stored.source() == k.load.Source && !k.load.follows(JoinsSources)
		isAnothers := !isKnown || number != stored.rows.Patients[stored.position]
		isCopy := of == sent.day || k.load.Table.HasSpans() // a span is in each of its years
		switch kind := k.load.Kind; {
		case isAnothers && !isOwn: // two senders may each number their visits from 1
		case !k.mayHaveSent(stored.source()): // the load's token must learn no value, and may guess a key only with a row that would count
			if !sent.isDropped {
				k.found = k.found.Or(&Unreached{Day: of, SentDay: sent.day, Key: sent.key})
			}
		case !isAnothers && isOwn && kind.GoesByKey() && k.load.Days.Contains(of): // it is removed
		case !isAnothers && isCopy && kind != AppendRepeats && kind != Delete && k.valuesHash(stored) == sent.values: // it is repeated
		default:
			k.found = k.found.Or(&Unreached{Day: of, SentDay: sent.day, Key: sent.key, IsOwn: isOwn, IsAnothers: isAnothers})
		}
	}
}

// A stored row's print has the top of its key, then its source, and then its day within the run. If two keys have the same top, a day is only read in vain.
const (
	printDayBits = 5
	printRest    = 1<<18 - 1 // covers the day, and the 13 bits of a source
)

// printsOf returns the sorted prints of the rows in a part's file. Each of a night's loads searches the same files, so they are kept.
func (k *keySearch) printsOf(part *Part) ([]uint64, error) {
	if known, found := k.state.keyPrints.Load(part.file.name); found {
		return known.([]uint64), nil
	}
	merged, err := part.readFile(k.files)
	if err != nil {
		return nil, err
	}
	prints := make([]uint64, 0, part.rows)
	for days, of := part.Days(), part.Days().First; of <= days.Last; of++ {
		rows, err := merged.Rows(of)
		if err != nil {
			return nil, err
		}
		for position, key := range rows.Keys {
			prints = append(prints, key&^printRest|uint64(at(rows.Sources, position))<<printDayBits|uint64(of-days.First))
		}
	}
	slices.Sort(prints)
	k.state.keyPrints.Store(part.file.name, prints)
	return prints, nil
}

// suspectDays returns the days of a run on which a row that stays may have one of the sought keys.
func (k *keySearch) suspectDays(prints []uint64, run day.Run) (days dayMask) {
	stride := len(prints)/len(k.sought) + 1 // both lists are sorted hashes, so the next print is about this far on
	for _, sent := range k.sought {
		top := sent.key &^ printRest
		for len(prints) > stride && prints[stride] < top {
			prints = prints[stride:]
		}
		first, _ := slices.BinarySearch(prints[:min(stride, len(prints))], top)
		for prints = prints[first:]; len(prints) > 0 && prints[0]&^printRest == top; prints = prints[1:] {
			rest := prints[0] & printRest
			if of := run.Days().First + day.Day(rest%(1<<printDayBits)); k.mayStay(uint32(rest>>printDayBits), of) {
				days |= maskOfDay(of)
			}
		}
	}
	return days
}

// mayHaveSent reports whether a source's rows can have come from the load's sender. A row or a load without a source can be anybody's.
func (c *chooser) mayHaveSent(source uint32) bool {
	return source == c.load.Source || !c.load.follows(KeepsApart) && (source == 0 || c.load.Source == 0)
}

// countOf counts a source's rows of a day.
func (d openDay) countOf(source uint32) (count int) {
	for _, old := range d {
		for position := range old.Patients {
			if at(old.Sources, position) == source && !old.removed.Has(position) {
				count++
			}
		}
	}
	return count
}
