package bucket

import (
	"slices"

	"ration/internal/day"
	"ration/internal/schema"
	"ration/internal/segment"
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

// erasureFormat is that of an erasure's parcel: saltBytes at random, and a list of hashes.
// The salt keeps anybody from guessing the list by the parcel's name, which stays in the catalog.
const erasureFormat, saltBytes = 1, 32

// EncodeErasure returns the parcel with which a load of kind Erase names those of some patients who are in a range.
func EncodeErasure(patients []uint64, hashes Range, salt [saltBytes]byte) []byte {
	return appendList(append(appendUint32s(nil, erasureFormat), salt[:]...), erasedPatients{}.with(patients, hashes).patients)
}

// withdraw applies a load whose Kind withdraws.
func (s *State) withdraw(load Load, files Files) (*State, error) {
	if load.follows(DrawsRoom) && !s.drawsRoom {
		var err error
		if s, err = s.readPatients(files); err != nil {
			return nil, err
		}
		s.drawsRoom = true
	}
	switch load.Kind {
	case Retire:
		return s.Retire(load.Revisions[0], load.Days.Last+1, load.Stamp, files)
	case Reclaim:
		return s.reclaim(load.Revisions[0], load.Days, files)
	case TakeCensus:
		return s.takeCensus(load, files)
	case Prepare:
		return s.prepare(load, files)
	}
	var patients []uint64
	for _, parcel := range load.Parcels {
		data, err := files.Read(parcel.Name)
		if err != nil {
			return nil, err
		}
		d, err := newDecoder("an erasure", data, erasureFormat)
		if err != nil {
			return nil, err
		}
		d.bytes(saltBytes)
		patients = append(patients, d.list()...)
		if err := d.finish(); err != nil {
			return nil, err
		}
	}
	next, err := s.Erase(load.Revisions, patients, load.Stamp, files)
	if err == nil && load.Restore == RestoreAll {
		next.erased.isPartial = false
	}
	return next, err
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
	rows := before.joined()
	var others []int32
	for position, number := range rows.Patients {
		if !numbers.Has(int(number)) {
			others = append(others, int32(position))
		}
	}
	if len(rows.Patients) > 0 {
		e.set(of, before, openDay{}.with(appendRows(segment.Rows{}, &rows, others)))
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
