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
	return erasedPatients{patients: slices.Compact(all)}
}

// Erase returns the merged State without any row of some patients, and keeps them out of later loads.
// They can never have another row, so no place of theirs is used twice, and the ledger need not fold. Their kept days stay.
// Patients of other buckets are passed over. dataset is the revision at the erasure's version.
func (s *State) Erase(dataset *schema.Dataset, patients []uint64, files Files) (*State, error) {
	next, err := s.readPatients(files)
	if err != nil {
		return nil, err
	}
	next.erased = next.erased.with(patients, s.hashes)
	var erased RowSet
	for _, patient := range patients {
		if number, found := next.numbers.find(patient); found {
			erased.Add(int(number))
		}
	}
	for _, key := range s.partKeys() {
		e := next.edit(dataset.Tables[key.table], key.run, files)
		for left := e.part.withRows; left != 0; left &= left - 1 {
			if err := e.removePatients(left.first(key.run), erased); err != nil {
				return nil, err
			}
		}
		e.finish()
		if err := next.mergeParts([]partKey{key}, files); err != nil {
			return nil, err
		}
	}
	return next.Merge(files)
}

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
	if len(others) < len(rows.Patients) {
		e.set(of, before, openDay{}.with(appendRows(segment.Rows{}, &rows, others)))
	}
	return nil
}

// Retire returns the State without the rows, in any table, of the days before one. Their patients'
// kept days stay. The caller must see to it that no later job or load names those days.
func (s *State) Retire(dataset *schema.Dataset, before day.Day, files Files) (*State, error) {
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
			e.finish()
		}
	}
	return next, nil
}
