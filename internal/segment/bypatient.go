package segment

import (
	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/schema"
)

// Presence is a position for ByPatient, whose value is 1 for each patient who has a row.
const Presence = -1

// ByPatient returns a column of a table of patients, with one value for each number below Header.Patients. A value is as in a Batch,
// and is 0 where there is no row. The segment keeps the result, so that only the first job takes a time that depends on the rows.
func (s *Segment) ByPatient(table *schema.Schema, position int, proceed func() bool) ([]uint32, error) {
	var size uint32 // which differs between revisions
	var choice column.Choice
	if position != Presence {
		size, choice.Columns = table.Columns[position].Size(), []int{position}
	}
	key := [2]int{position, int(size)}
	if kept, found := s.spread.Load(key); found {
		return kept.([]uint32), nil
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

// OnSpread sets a function to be told of each array that ByPatient keeps. Call it before the segment is shared.
func (s *Segment) OnSpread(tell func(values []uint32)) { s.onSpread = tell }
