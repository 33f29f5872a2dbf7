package bucket

import (
	"cmp"
	"maps"
	"slices"

	"ration/internal/day"
)

// A Transfer has stored rows on their way from one patient to another, who may be in another bucket.
// Their codes are value numbers, as in a segment. A table of patients has its reserves among the rows of Undated.
type Transfer map[tableDay]DayRows

type tableDay struct {
	table int
	day   day.Day
}

// add appends those of a day's rows whose patients are in a range.
func (t Transfer) add(table int, more DayRows, hashes Range) {
	key := tableDay{table, more.Day}
	rows := t[key]
	rows.Day = more.Day
	if rows.add(more, hashes); len(rows.Patients) > 0 {
		t[key] = rows
	}
}

// Take adds the rows of another Transfer, each for the patient who is to get it, unless nobody is.
func (t Transfer) Take(other Transfer, into func(from uint64) (patient uint64, gets bool)) {
	for key, rows := range other {
		var taken []int32
		rows.Patients = slices.Clone(rows.Patients)
		for i, from := range rows.Patients {
			if patient, gets := into(from); gets {
				rows.Patients[i], taken = patient, append(taken, int32(i))
			}
		}
		picked := DayRows{Day: key.day}
		picked.addAt(rows, taken)
		t.add(key.table, picked, allHashes)
	}
}

// within returns the rows of one bucket.
func (t Transfer) within(hashes Range) Transfer {
	own := Transfer{}
	for key, rows := range t {
		own.add(key.table, rows, hashes)
	}
	return own
}

// transferFormat lists days in order. Each has its table, its number, lists of its patients and keys,
// its number of columns, and what appendPackedLists makes of its sources and columns.
// Under the rule CarriesHistory, the tables include keptDaysTable and doubtedDaysTable.
const transferFormat = 1

// MarshalBinary returns the rows as nodes exchange them, and as a parcel ends.
func (t Transfer) MarshalBinary() ([]byte, error) { return t.appendTo(nil), nil }

func (t Transfer) appendTo(data []byte) []byte {
	data = appendUint32s(data, transferFormat)
	inOrder := func(a, b tableDay) int { return cmp.Or(cmp.Compare(a.table, b.table), cmp.Compare(a.day, b.day)) }
	for _, key := range slices.SortedFunc(maps.Keys(t), inOrder) {
		rows := t[key]
		data = appendList(appendList(appendUint32s(data, uint32(key.table), uint32(key.day)), rows.Patients), rows.Keys)
		data = appendPackedLists(appendUint32s(data, uint32(len(rows.Codes))), append([][]uint32{rows.sources}, rows.Codes...))
	}
	return data
}

// UnmarshalBinary reads what MarshalBinary wrote.
func (t *Transfer) UnmarshalBinary(data []byte) error {
	d, err := newDecoder("the rows of merged patients", data, transferFormat)
	if err != nil {
		return err
	}
	for *t = (Transfer{}); len(d.rest) > 0; {
		key := tableDay{int(d.uint32()), day.Day(d.uint32())}
		rows := DayRows{Day: key.day}
		rows.Patients, rows.Keys = d.list(), d.list()
		columns := d.uint32()
		for rows.sources = d.packedList(); columns > 0 && !d.failed; columns-- {
			rows.Codes = append(rows.Codes, d.packedList())
		}
		d.bytes(packedSlack)
		(*t)[key] = rows
	}
	return d.finish()
}
