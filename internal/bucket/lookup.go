package bucket

import (
	"fmt"
	"slices"

	"ration/internal/lanes/shape"
	"ration/internal/schema"
	"ration/internal/segment"
)

// A Lookup asks a bucket what an erasure must know before its parcels are made.
type Lookup struct {
	// Patients are those of whom it asks whether they are erased.
	Patients []uint64
	// Leaving are those whose rows it asks for. If ForMerge is set, every day is read even if there are none.
	Leaving  []uint64
	ForMerge bool
	// WithDays also asks for the days that count against them.
	WithDays bool
	// MostBytes bounds the memory of those rows.
	MostBytes int
}

// Findings answer a Lookup.
type Findings struct {
	Erased []uint64
	// NoisyPatients is a low estimate of how many patients ever had rows. It follows only from noisy counts that are paid for, and may be negative.
	NoisyPatients int
	// Rows is secret. It is incomplete if HasTooManyRows is set.
	Rows           Transfer
	HasTooManyRows bool
}

// LookUp passes over the patients of other buckets. The State must be one that may give a Shape.
func (s *State) LookUp(dataset *schema.Dataset, asked Lookup, files Files) (found Findings, err error) {
	if s, err = s.readPatients(files); err != nil {
		return found, err
	}
	found.Erased = slices.DeleteFunc(slices.Clone(asked.Patients), func(patient uint64) bool { return !s.erased.has(patient) })
	if found.NoisyPatients = s.numbers.lowEstimate(dataset.Tables[0].Sizing().PatientScale()); s.census != nil {
		found.NoisyPatients = s.census.counter.NoisyPatients(shape.NewLadder(dataset))
	}
	if !asked.ForMerge {
		return found, nil
	}
	if s.erased.isPartial || s.LostDays() != nil {
		return found, fmt.Errorf(`%w, so nobody was merged; first restore the days that "ration status" names, or erase without merging`, ErrLostDays)
	}
	found.Rows, found.HasTooManyRows, err = s.rowsOf(asked, files)
	return found, err
}

// rowsOf decodes every day, so that its time doesn't show on how many the patients have rows.
func (s *State) rowsOf(asked Lookup, files Files) (_ Transfer, areTooMany bool, err error) {
	found, byNumber, mostBytes := Transfer{}, map[uint32]uint64{}, asked.MostBytes
	var isWanted RowSet
	for _, patient := range asked.Leaving {
		if number, isKnown := s.numbers.find(patient); isKnown {
			isWanted.Add(int(number))
			byNumber[number] = patient
		}
	}
	for _, key := range s.partKeys() {
		e := &editor{files: files, part: *s.parts[key]}
		for days := e.part.withRows; days != 0; days &= days - 1 {
			of := days.first(key.run)
			stored, err := e.day(of)
			if err != nil {
				return nil, false, err
			}
			own := stored.filter(func(number uint32) bool { return isWanted.Has(int(number)) })
			if mostBytes -= bytesOf(own); mostBytes < 0 {
				return nil, true, nil
			}
			rows := DayRows{Day: of, Keys: own.Keys, sources: own.Sources}
			if rows.Codes = own.Values; of == reserveDay {
				rows.Day = Undated
			}
			for _, number := range own.Patients {
				rows.Patients = append(rows.Patients, byNumber[number])
			}
			found.add(key.table, rows, allHashes)
		}
	}
	if asked.WithDays {
		areTooMany, err = s.addDaysOf(byNumber, found, mostBytes, files)
	}
	return found, areTooMany, err
}

// bytesOf returns what rows take in a Transfer: a hash, a key, a source and the values.
func bytesOf(rows segment.Rows) int { return len(rows.Patients) * (8 + 8 + 4 + 4*len(rows.Values)) }

// lowEstimate returns fewer patients than the areas seem to have been made for. It is 0 for a bucket whose first area has the least size.
func (n numbering) lowEstimate(noiseScale int) int {
	return max(0, int(n.bound())-(len(n.areas)+1)*(spareScales*noiseScale+pageNumbers)) * 3 / 4
}
