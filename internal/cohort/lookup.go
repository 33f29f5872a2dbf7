package cohort

import (
	"slices"

	"ration/internal/day"
	"ration/internal/segment"
)

// lookUp makes the reading of a table of patients, for those who are still wanted. No day pays for the time of
// anybody else, so it does the same work for each of the other numbers, whether or not a patient has it.
func (w *worker) lookUp(r *Reading, bucket Bucket) error {
	present, err := bucket.ByPatient(r.Table, segment.Presence, w.Pause)
	columns := make([][]uint32, len(r.Columns))
	for c := 0; c < len(columns) && err == nil; c++ {
		columns[c], err = bucket.ByPatient(r.Table, r.Columns[c], w.Pause)
	}
	if err != nil {
		return err
	}
	days, chunk := slices.Repeat([]day.Day{day.Undated}, mostChunkRows), &Chunk{Values: make([][]uint32, len(columns))}
	for first := 0; first < len(present) && w.Pause(); first += mostChunkRows {
		found, count := w.positions.take(mostChunkRows), 0
		for patient := first; patient < min(first+mostChunkRows, len(present)); patient++ {
			found[count] = uint32(patient)
			count += int(present[patient] & uint32(w.wanted[patient]))
		}
		for c, values := range columns { // as Reading.filter does
			known := r.Table.Columns[r.Columns[c]].Size()
			count = len(slices.DeleteFunc(found[:count], func(patient uint32) bool { return values[patient] > known }))
			w.Worked(count * loopTime)
		}
		chunk.Patients, chunk.Days = found[:count], days[:count]
		for c, values := range columns {
			chunk.Values[c] = w.positions.take(count)
			for i, patient := range chunk.Patients {
				chunk.Values[c][i] = values[patient]
			}
			w.Worked(count * loopTime)
		}
		w.take(r, chunk)
	}
	return nil
}
