package ingest

import (
	"cmp"
	"math/bits"
	"slices"

	"ration/internal/column"
	"ration/internal/day"
)

// A patient's rows on a day are ranked by a hash of the patient's keyed hash,
// the day and the row's codes, and the first rows_per_day are kept. So the
// choice depends on no other patient, on no order of rows or of loads, and on
// no value's size: keeping, say, the first visit would bias every answer.

// Merged counts what Merge did.
type Merged struct {
	Added   int // late rows that were new
	Dropped int // rows, stored or late, beyond the limit
	// Repeats were left out for equalling a stored row, though the limit had room
	// for them. Nothing stored can tell whether they are further visits.
	Repeats int
}

// Merge adds late rows to a day's stored ones, within the limit per patient.
// Unless keepRepeats is set, a late row that equals a stored one in every column
// is that row again, so merging the same rows twice changes nothing.
func Merge(stored, late column.Rows, rowsPerDay int, of day.Day, keepRepeats bool) (column.Rows, Merged) {
	all := column.Rows{Patients: slices.Concat(stored.Patients, late.Patients), Codes: make([][]uint32, len(late.Codes))}
	for c := range all.Codes {
		all.Codes[c] = slices.Concat(stored.Codes[c], late.Codes[c])
	}
	kept, beyond := choose(all, 0, rowsPerDay, of)
	withRepeats := len(kept)
	if !keepRepeats {
		kept, beyond = choose(all, len(stored.Patients), rowsPerDay, of)
	}
	counts := Merged{Dropped: len(beyond), Repeats: withRepeats - len(kept)}
	for _, row := range kept {
		if int(row) >= len(stored.Patients) {
			counts.Added++
		}
	}
	return pick(all, kept), counts
}

// choose returns the positions of the rows to keep, in an order that depends
// only on their content, and of those beyond the limit. Each of the first
// storedCount rows cancels one equal row among the rest, which is in neither list.
func choose(rows column.Rows, storedCount, rowsPerDay int, of day.Day) (kept, dropped []int32) {
	compare := func(a, b int32) int {
		if order := cmp.Compare(rows.Patients[a], rows.Patients[b]); order != 0 {
			return order
		}
		order := cmp.Compare(rank(rows, a, of), rank(rows, b, of))
		for c := 0; order == 0 && c < len(rows.Codes); c++ {
			order = cmp.Compare(rows.Codes[c][a], rows.Codes[c][b])
		}
		return order
	}
	order := sortByPatient(rows.Patients, compare)
	kept = make([]int32, 0, len(order))
	var ofPatient, cancels int
	for i, row := range order {
		if i == 0 || rows.Patients[row] != rows.Patients[order[i-1]] {
			ofPatient, cancels = 0, 0
		} else if cancels > 0 && compare(row, order[i-1]) != 0 {
			cancels = 0
		}
		if int(row) < storedCount {
			cancels++
		} else if cancels > 0 {
			cancels--
			continue
		}
		if ofPatient++; ofPatient <= rowsPerDay {
			kept = append(kept, row)
		} else {
			dropped = append(dropped, row)
		}
	}
	return kept, dropped
}

// sortByPatient returns positions in the order of compare, which goes by patient
// first, with equal rows in their given order. Hashes are uniform, so a counting
// sort on their top bits leaves only tiny groups to compare.
func sortByPatient(patients []uint64, compare func(a, b int32) int) []int32 {
	shift := 64 - bits.Len(uint(len(patients)))
	next := make([]int32, 1<<(64-shift))
	for _, patient := range patients {
		next[patient>>shift]++
	}
	var start int32
	for group, count := range next {
		next[group], start = start, start+count
	}
	order := make([]int32, len(patients))
	for row, patient := range patients {
		order[next[patient>>shift]] = int32(row)
		next[patient>>shift]++
	}
	start = 0
	for _, end := range next {
		if end-start > 1 {
			slices.SortStableFunc(order[start:end], compare)
		}
		start = end
	}
	return order
}

// rank decides which rows are kept. Changing it would let a second load of the
// same file swap rows that are stored.
func rank(rows column.Rows, row int32, of day.Day) uint64 {
	fold := func(hash uint64, word uint32) uint64 {
		high, low := bits.Mul64(hash^uint64(word), 0x9e3779b97f4a7c15)
		return high ^ low
	}
	hash := fold(rows.Patients[row], uint32(of))
	for _, codes := range rows.Codes {
		hash = fold(hash, codes[row])
	}
	return fold(hash, 0)
}

func newRows(count, columns int) column.Rows {
	rows := column.Rows{Patients: make([]uint64, count), Codes: make([][]uint32, columns)}
	for c := range rows.Codes {
		rows.Codes[c] = make([]uint32, count)
	}
	return rows
}

func pick(rows column.Rows, positions []int32) column.Rows {
	picked := newRows(len(positions), len(rows.Codes))
	for i, row := range positions {
		picked.Patients[i] = rows.Patients[row]
	}
	for c, codes := range rows.Codes {
		into := picked.Codes[c]
		for i, row := range positions {
			into[i] = codes[row]
		}
	}
	return picked
}
