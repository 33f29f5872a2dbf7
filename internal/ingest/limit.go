package ingest

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/dchest/siphash"

	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/schema"
)

// Each of a patient's rows on a day draws a lot, and the rows_per_day lowest are kept. A lot is
// a hash of the patient's keyed hash, the day, the row's codes and its number among equal rows.
// So the choice depends on no other patient and on no order of rows, and each row is as likely
// to be kept as any other (journal/bugs/row-limit-favours-rare-values.md).

// Merged counts what Merge did.
type Merged struct {
	Added   int // late rows that were new
	Dropped int // late rows beyond the limit
	// DroppedRows is a RowSet that says which of the late rows those are.
	DroppedRows string
	// Repeats were left out for equalling a stored row, though the limit had room
	// for them. Nothing stored can tell whether they are further visits.
	Repeats int
	// Unsure counts late rows that differ from a stored one only in a column that runs between a date of the patient file and
	// one of the visit. Each is a further visit, or the stored one after the patient's date was corrected.
	Unsure int
}

// Merge adds late rows to a day's stored ones, as far as the limit per patient has room.
// A stored row always stays, so an append changes no answer about the rows before it. Unless keepRepeats is set, a late row that equals a stored one in every column
// is that row again, so merging the same rows twice changes nothing. Columns that the patient file
// decides don't count, since that may have changed between the two loads.
func Merge(s *schema.Schema, stored, late column.Rows, of day.Day, keepRepeats bool) (column.Rows, Merged) {
	all, visits := joinRows(s, stored, late)
	kept, beyond, repeats := choose(visits, len(stored.Patients), s.Unit.RowsPerDay, of, !keepRepeats)
	var dropped RowSet
	for _, row := range beyond {
		dropped.add(int(row) - len(stored.Patients))
	}
	counts := Merged{Dropped: len(beyond), DroppedRows: string(dropped), Repeats: repeats}
	for _, row := range kept {
		if int(row) >= len(stored.Patients) {
			counts.Added++
		}
	}
	own := column.Rows{Patients: all.Patients}
	for c, codes := range all.Codes {
		if !s.Columns[c].ReadsPatientFile() {
			own.Codes = append(own.Codes, codes)
		}
	}
	if len(own.Codes) < len(visits.Codes) && !keepRepeats && counts.Added > 0 && s.Unit.RowsPerDay > 1 {
		surelyKept, surelyBeyond, _ := choose(own, len(stored.Patients), s.Unit.RowsPerDay, of, true)
		counts.Unsure = len(kept) + len(beyond) - len(surelyKept) - len(surelyBeyond)
	}
	return pick(all, kept), counts
}

// joinRows returns the stored rows followed by the late ones: with all columns, and with those that decide whether two rows are equal.
func joinRows(s *schema.Schema, stored, late column.Rows) (all, visits column.Rows) {
	all = column.Rows{Patients: slices.Concat(stored.Patients, late.Patients), Codes: make([][]uint32, len(late.Codes))}
	visits = column.Rows{Patients: all.Patients}
	for c := range all.Codes {
		all.Codes[c] = slices.Concat(stored.Codes[c], late.Codes[c])
		if !s.IsOfPatientAndDay(&s.Columns[c]) {
			visits.Codes = append(visits.Codes, all.Codes[c])
		}
	}
	return all, visits
}

// choose returns the positions of the rows to keep, in an order that depends
// only on their content, and of those beyond the limit. The first storedCount rows are
// all kept. With cancel, each of them cancels one equal row among the rest, which is in neither list.
// repeats counts those that had a chance of being kept.
func choose(rows column.Rows, storedCount, rowsPerDay int, of day.Day, cancel bool) (kept, dropped []int32, repeats int) {
	compare := compareRows(rows, of)
	kept = make([]int32, 0, len(rows.Patients))
	var rivals []rival
	for own := range byPatient(sortRows(rows, compare)) {
		rivals = rivals[:0]
		var stored, cancelled, cancels, twins int
		for i, one := range own {
			if i > 0 && compare(one, own[i-1]) != 0 {
				cancels, twins = 0, 0
			}
			switch row := int32(one.number); {
			case int(row) < storedCount:
				kept, stored, cancels = append(kept, row), stored+1, cancels+1
			case cancel && cancels > 0:
				cancels, cancelled = cancels-1, cancelled+1
			default:
				rivals = append(rivals, rival{place: len(kept), twins: twins})
				kept, twins = append(kept, row), twins+1
			}
		}
		room := max(0, rowsPerDay-stored)
		repeats += min(room, cancelled)
		if len(rivals) <= room {
			continue
		}
		for i, one := range rivals {
			rivals[i].lot = lot(rank(rows, kept[one.place], of), one.twins, stored)
		}
		slices.SortStableFunc(rivals, func(a, b rival) int { return cmp.Compare(a.lot, b.lot) })
		for _, loser := range rivals[room:] {
			dropped, kept[loser.place] = append(dropped, kept[loser.place]), -1
		}
	}
	return slices.DeleteFunc(kept, func(row int32) bool { return row < 0 }), dropped, repeats
}

// A rival is a new row that competes for a patient's room.
type rival struct {
	place int // among the kept rows, unless it loses
	twins int // the equal rivals before it
	lot   uint64
}

// lot gives equal rows lots of their own. Late rows have won a draw on the steward's machine
// already, so the number of the patient's stored rows makes the second draw independent of it.
// A row without twins keeps its rank, by which earlier releases chose.
func lot(rank uint64, twins, stored int) uint64 {
	if twins == 0 && stored == 0 {
		return rank
	}
	return siphash.Hash(rank, uint64(stored)<<32|uint64(twins), nil)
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
