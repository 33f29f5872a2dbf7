package ingest

import (
	"cmp"
	"math/bits"
	"slices"

	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/schema"
)

// A patient's rows on a day are ranked by a hash of the patient's keyed hash,
// the day and the row's codes, and the first rows_per_day are kept. So the
// choice depends on no other patient, on no order of rows or of loads, and on
// no value's size: keeping, say, the first visit would bias every answer.

// Merged counts what Merge did.
type Merged struct {
	Added   int // late rows that were new
	Dropped int // late rows beyond the limit
	// Repeats were left out for equalling a stored row, though the limit had room
	// for them. Nothing stored can tell whether they are further visits.
	Repeats int
}

// Merge adds late rows to a day's stored ones, as far as the limit per patient has room.
// A stored row always stays, so an append changes no answer about the rows before it. Unless keepRepeats is set, a late row that equals a stored one in every column
// is that row again, so merging the same rows twice changes nothing.
func Merge(s *schema.Schema, stored, late column.Rows, of day.Day, keepRepeats bool) (column.Rows, Merged) {
	all := column.Rows{Patients: slices.Concat(stored.Patients, late.Patients), Codes: make([][]uint32, len(late.Codes))}
	rowsPerDay := s.Unit.RowsPerDay
	for c := range all.Codes {
		all.Codes[c] = slices.Concat(stored.Codes[c], late.Codes[c])
	}
	kept, beyond := choose(all, len(stored.Patients), rowsPerDay, of, false)
	withRepeats := len(kept)
	if !keepRepeats {
		kept, beyond = choose(all, len(stored.Patients), rowsPerDay, of, true)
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
// only on their content, and of those beyond the limit. The first storedCount rows are
// all kept. With cancel, each of them cancels one equal row among the rest, which is in neither list.
func choose(rows column.Rows, storedCount, rowsPerDay int, of day.Day, cancel bool) (kept, dropped []int32) {
	compare := compareRows(rows, of)
	kept = make([]int32, 0, len(rows.Patients))
	for own := range byPatient(sortRows(rows, compare)) {
		room, cancels := rowsPerDay, 0
		for _, one := range own {
			if int(one.number) < storedCount {
				room--
			}
		}
		for i, one := range own {
			if cancels > 0 && compare(one, own[i-1]) != 0 {
				cancels = 0
			}
			switch row := int32(one.number); {
			case int(row) < storedCount:
				kept, cancels = append(kept, row), cancels+1
			case cancel && cancels > 0:
				cancels--
			case room > 0:
				kept, room = append(kept, row), room-1
			default:
				dropped = append(dropped, row)
			}
		}
	}
	return kept, dropped
}

// sortRows returns each row's patient and position, in order of patient and then of compare. Ties keep their order.
func sortRows(rows column.Rows, compare func(a, b entry) int) []entry {
	order := make([]entry, len(rows.Patients))
	for row, patient := range rows.Patients {
		order[row] = entry{patient, int64(row)}
	}
	for own := range byPatient(sortByPatient(order)) {
		if len(own) > 1 {
			slices.SortStableFunc(own, compare)
		}
	}
	return order
}

// compareRows orders one patient's rows of a day by rank. Only equal rows tie.
func compareRows(rows column.Rows, of day.Day) func(a, b entry) int {
	return func(a, b entry) int {
		order := cmp.Compare(rank(rows, int32(a.number), of), rank(rows, int32(b.number), of))
		for c := 0; order == 0 && c < len(rows.Codes); c++ {
			order = cmp.Compare(rows.Codes[c][a.number], rows.Codes[c][b.number])
		}
		return order
	}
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
