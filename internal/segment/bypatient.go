package segment

import (
	"sync/atomic"

	"ration/internal/day"
	"ration/internal/planes"
	"ration/internal/schema"
)

// Presence is a position for ByPatient, whose value is 1 for each patient who has a row.
const Presence = -1

// ByPatient returns a column of a table of patients, with one value for each number below Header.Patients. A value is as in a Batch,
// and is 0 where there is no row. The segment keeps the result, and only making it takes a time that depends on the rows.
func (s *Segment) ByPatient(table *schema.Schema, position int, proceed func() bool) ([]uint32, error) {
	key := keyOfArray(table, position)
	if kept, found := s.spread.Load(key); found {
		return kept.([]uint32), nil
	}
	var choice planes.Choice
	if position != Presence {
		choice.Columns = []int{position}
	}
	reader, err := NewReader(table, day.UndatedRange, choice)
	if err != nil {
		return nil, err
	}
	values := make([]uint32, s.Patients)
	err = reader.Read(s, func(batch *Batch) bool {
		for i, patient := range batch.Patients {
			if values[patient] = 1; position != Presence {
				values[patient] = batch.Values[0][i]
			}
		}
		return proceed()
	})
	if err == nil {
		s.spread.Store(key, values)
		if s.onSpread != nil && len(values) > 0 {
			s.onSpread(values)
		}
	}
	return values, err
}

type arrayKey struct {
	position int
	size     uint32 // which differs between revisions
}

func keyOfArray(table *schema.Schema, position int) arrayKey {
	if position == Presence {
		return arrayKey{position: Presence}
	}
	return arrayKey{position, table.Columns[position].Size()}
}

// An Array is a result of ByPatient that a scan will need.
type Array struct {
	// IsWarm is for the caller's use. All scans of the array share it.
	IsWarm *atomic.Bool
	Make   func(proceed func() bool) error
}

// PrepareByPatient makes an array, or leaves that to NeedArray.
func (s *Segment) PrepareByPatient(table *schema.Schema, position int, proceed func() bool) error {
	makeArray := func(proceed func() bool) error {
		_, err := s.ByPatient(table, position, proceed)
		return err
	}
	if s.NeedArray == nil {
		return makeArray(proceed)
	}
	isWarm, _ := s.warmth.LoadOrStore(keyOfArray(table, position), new(atomic.Bool))
	s.NeedArray(Array{isWarm.(*atomic.Bool), makeArray})
	return nil
}

// OnSpread sets a function to be told of each array that ByPatient keeps. Call it before the segment is shared.
func (s *Segment) OnSpread(tell func(values []uint32)) { s.onSpread = tell }
