package bucket

import (
	"cmp"
	"slices"

	"ration/internal/day"
	"ration/internal/schema"
)

// erasedPatients are those whose rows no load may store.
type erasedPatients struct {
	patients []uint64 // in order
	file     stored
	// isPartial says that some of them were lost. The bucket then takes no rows, until an erasure restores the list.
	isPartial bool
}

// erasedFormat is a list of hashes.
const erasedFormat = 1

func (e erasedPatients) has(patient uint64) bool {
	_, found := slices.BinarySearch(e.patients, patient)
	return found
}

func (e erasedPatients) merged(files Files) (_ erasedPatients, err error) {
	if len(e.patients) > 0 && !e.file.exists() {
		e.file, err = write(files, appendList(appendUint32s(nil, erasedFormat), e.patients))
	}
	return e, err
}

func (e erasedPatients) read(files Files) (erasedPatients, error) {
	if !e.file.exists() {
		return e, nil
	}
	data, err := files.Read(e.file.name)
	if err != nil {
		return e, err
	}
	d, err := newDecoder("a list of erased patients", data, erasedFormat)
	if err != nil {
		return e, err
	}
	e.patients = d.list()
	return e, d.finish()
}

// with returns the list with those of some patients who are in a range.
func (e erasedPatients) with(patients []uint64, hashes Range) erasedPatients {
	all := slices.DeleteFunc(slices.Concat(e.patients, patients), func(patient uint64) bool { return !hashes.Contains(patient) })
	slices.Sort(all)
	return erasedPatients{patients: slices.Compact(all), isPartial: e.isPartial}
}

// erasureFormat is that of an erasure's parcel: saltBytes at random, and a list of hashes. With the rule Merges, a Transfer follows.
// The salt keeps anybody from guessing the list by the parcel's name, which stays in the catalog.
const erasureFormat, saltBytes = 1, 32

// EncodeErasure returns the parcel with which a load of kind Erase names those of some patients who are in a range.
// rows is nil unless the load Merges, and already has the patients who are to get them.
func EncodeErasure(patients []uint64, rows Transfer, hashes Range, salt [saltBytes]byte) []byte {
	data := appendList(append(appendUint32s(nil, erasureFormat), salt[:]...), erasedPatients{}.with(patients, hashes).patients)
	if rows == nil {
		return data
	}
	return rows.within(hashes).appendTo(data)
}

// readErasure returns the patients whom an erasure's parcels list, and the rows that they bring to a bucket.
func readErasure(load Load, hashes Range, files Files) (patients []uint64, arrivals Transfer, _ error) {
	arrivals = Transfer{}
	for _, parcel := range load.Parcels {
		data, err := files.Read(parcel.Name)
		if err != nil {
			return nil, nil, err
		}
		d, err := newDecoder("an erasure", data, erasureFormat)
		if err != nil {
			return nil, nil, err
		}
		d.bytes(saltBytes)
		patients = append(patients, d.list()...)
		var rows Transfer
		if len(d.rest) > 0 {
			err = rows.UnmarshalBinary(d.bytes(len(d.rest)))
		}
		if err = cmp.Or(err, d.finish()); err != nil {
			return nil, nil, err
		}
		for key, ofDay := range rows {
			arrivals.add(key.table, ofDay, hashes)
		}
	}
	return patients, arrivals, nil
}

// withdraw applies a load whose Kind withdraws. It returns tallies only for a merge, since nobody may learn what a load removes.
func (s *State) withdraw(load Load, files Files) (next *State, tallies []Tally, err error) {
	if load.follows(DrawsRoom) && !s.drawsRoom {
		if s, err = s.readPatients(files); err != nil {
			return nil, nil, err
		}
		s.drawsRoom = true
	}
	switch load.Kind {
	case Retire:
		next, err = s.Retire(load.Revisions[0], load.Days.Last+1, load.Stamp, files)
	case Reclaim:
		next, err = s.reclaim(load.Revisions[0], load.Days, files)
	case TakeCensus:
		next, err = s.takeCensus(load, files)
	case Prepare:
		next, err = s.prepare(load, files)
	default:
		return s.applyErasure(load, files)
	}
	return next, nil, err
}

func (s *State) applyErasure(load Load, files Files) (next *State, tallies []Tally, _ error) {
	patients, arrivals, err := readErasure(load, s.hashes, files)
	if err == nil && load.follows(Merges) {
		s, tallies, err = s.takeIn(load, arrivals, files)
	}
	if err == nil {
		next, err = s.Erase(load.Revisions, patients, load.Stamp, files)
	}
	if err == nil && load.Restore == RestoreAll {
		next.erased.isPartial = false
	}
	return next, tallies, err
}

// Erase returns the merged State without any row of some patients, and keeps them out of later loads.
// They can never have another row, so no place of theirs is used twice, and the ledger need not fold. Their kept days stay.
// It rewrites every segment, a few at a time, and passes over patients of other buckets. See Load for revisions and stamp.
func (s *State) Erase(revisions []*schema.Dataset, patients []uint64, stamp uint64, files Files) (*State, error) {
	next, err := s.readPatients(files)
	if err != nil {
		return nil, err
	}
	var erased RowSet
	var numbers []uint32
	for _, patient := range patients {
		if number, found := next.numbers.find(patient); found && !next.erased.has(patient) {
			erased.Add(int(number))
			numbers = append(numbers, number)
		}
	}
	if next.census, err = s.census.without(numbers, stamp, files); err != nil {
		return nil, err
	}
	next.erased = next.erased.with(patients, s.hashes)
	var unwritten backlog
	for _, key := range s.partKeys() {
		e := next.editInPlace(revisions, key, files)
		for days := e.part.withRows; days != 0; days &= days - 1 {
			if err := e.removePatients(days.first(key.run), erased); err != nil {
				return nil, err
			}
		}
		e.finishLoad(stamp)
		if err := unwritten.add(next, key, files); err != nil {
			return nil, err
		}
	}
	return next.Merge(files)
}

// editInPlace is edit in the layout that the segment already has.
func (s *State) editInPlace(revisions []*schema.Dataset, key partKey, files Files) *editor {
	for _, revision := range revisions {
		for _, area := range s.numbers.areas {
			if key.table < len(revision.Tables) && shapeOf(revision.Tables[key.table], area.end) == s.parts[key].shape {
				return s.editAs(revision.Tables[key.table], area.end, key.run, files)
			}
		}
	}
	return s.edit(revisions[0].Tables[key.table], key.run, files)
}

// tallyUnerased adds to a trial's tallies what they would be if no patient were kept out.
func (s *State) tallyUnerased(load Load, files Files, tallies []Tally) error {
	if load.Source == 0 || !slices.ContainsFunc(tallies, func(tally Tally) bool { return tally.Erased > 0 }) {
		return nil
	}
	unerased, err := s.readPatients(files)
	if err != nil {
		return err
	}
	unerased.erased = erasedPatients{}
	a := &applier{load: load, files: files, mostIdleRows: mostIdleRows, tallies: make([]Tally, len(tallies))}
	for i := range tallies {
		tallies[i].Unerased = &a.tallies[i].Tally
	}
	return a.apply(unerased)
}

// removePatients has the day sorted again even if it loses no row. Otherwise an erasure's time would show on how many days its patients had rows.
func (e *editor) removePatients(of day.Day, numbers RowSet) error {
	before, err := e.day(of)
	if err != nil {
		return err
	}
	if len(before) > 0 {
		e.set(of, before, openDay{}.with(before.filter(func(number uint32) bool { return !numbers.Has(int(number)) })))
	}
	return nil
}

// Retire returns the State without the rows, in any table, of the days before one. Their patients'
// kept days stay. The caller must see to it that no later job or load names those days.
func (s *State) Retire(dataset *schema.Dataset, before day.Day, stamp uint64, files Files) (*State, error) {
	next, err := s.readPatients(files)
	if err != nil {
		return nil, err
	}
	for _, key := range s.partKeys() {
		days := key.run.Days()
		if days.Contains(Undated) {
			continue
		}
		if days.Last < before {
			delete(next.parts, key)
		} else if days.First < before {
			retired := day.Range{First: days.First, Last: before - 1}
			e := next.edit(dataset.Tables[key.table], key.run, files)
			if err := e.clearDays(retired); err != nil {
				return nil, err
			}
			e.setLost(e.part.lost &^ maskOf(retired))
			e.finishLoad(stamp)
		}
	}
	return next, next.doubtUnrecorded(before, files)
}
