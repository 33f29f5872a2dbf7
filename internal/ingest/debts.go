package ingest

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/schema"
)

// DebtParts keeps the table of one part within a core's cache, for ten million debtors in all.
const DebtParts = 256

// Debts checks a record of kept days against the limit, oldest day first. It is one dayLimit for
// each patient. A full dayLimit needs no entry, so memory follows the patients of the last few
// weeks and not all rows. Patients are divided into parts, which may be worked on at once.
type Debts struct {
	limit dayLimit
	parts [DebtParts][]debtor
}

// A debtor is a patient's debt at the end of their last kept day.
type debtor struct {
	patient uint64
	day     day.Day
	debt    int32
}

// NewDebts returns the debts before any day is kept.
func NewDebts(unit schema.Unit) *Debts { return &Debts{limit: newBucket(unit)} }

// Len returns how many patients are in debt.
func (d *Debts) Len() (debtors int) {
	for _, part := range &d.parts {
		debtors += len(part)
	}
	return debtors
}

// A KeptDay is the patients who were ever kept on one day, in order of their parts.
type KeptDay struct {
	Day      day.Day
	patients []uint64
	starts   [DebtParts + 1]int32
}

// NewKeptDay takes a list as column.Block.EverKept gives it.
func NewKeptDay(of day.Day, listed []byte) *KeptDay {
	k := &KeptDay{Day: of, patients: make([]uint64, len(listed)/8)}
	for i := range k.patients {
		k.starts[binary.LittleEndian.Uint64(listed[8*i:])%DebtParts+1]++
	}
	for part := range DebtParts {
		k.starts[part+1] += k.starts[part]
	}
	next := k.starts
	for i := range k.patients {
		patient := binary.LittleEndian.Uint64(listed[8*i:])
		k.patients[next[patient%DebtParts]] = patient
		next[patient%DebtParts]++
	}
	return k
}

// Len returns the length of its list.
func (k *KeptDay) Len() int { return len(k.patients) }

// AddTo puts its patients in a filter.
func (k *KeptDay) AddTo(filter column.PatientFilter) {
	for _, patient := range k.patients {
		filter.Add(patient)
	}
}

// A DebtTable is room for one goroutine's calls of Add. A slot has a debtor's position, from 1.
type DebtTable []int32

// Add counts one part's patients on some days, which are in order and later than all before. It
// returns the first day on which one of them passes the limit, or nil.
func (d *Debts) Add(part int, days []*KeptDay, room *DebtTable) *day.Day {
	debtors := d.parts[part]
	most := len(debtors)
	for _, k := range days {
		most += int(k.starts[part+1] - k.starts[part])
	}
	const slotsEach = 4 // so that most searches end at their first slot
	table := slices.Grow((*room)[:0], slotsEach*most)[:slotsEach*most]
	*room = table
	clear(table)
	for i, known := range debtors {
		*table.find(debtors, known.patient) = int32(i + 1)
	}
	for _, k := range days {
		for _, patient := range k.patients[k.starts[part]:k.starts[part+1]] {
			slot := table.find(debtors, patient)
			if *slot == 0 {
				debtors = append(debtors, debtor{patient, k.Day, int32(d.limit.cost)})
				*slot = int32(len(debtors))
				continue
			}
			known := &debtors[*slot-1]
			if known.day == k.Day {
				continue // another row of the same day
			}
			debt := d.limit.carry(int64(known.debt), k.Day-known.day) + d.limit.cost
			if debt > d.limit.size {
				return &k.Day
			}
			known.day, known.debt = k.Day, int32(debt)
		}
	}
	last := days[len(days)-1].Day
	d.parts[part] = slices.DeleteFunc(debtors, func(one debtor) bool { return d.limit.carry(int64(one.debt), last-one.day) == 0 })
	return nil
}

// find returns a patient's slot, or the empty one where they belong. It mixes the hash again,
// since a filter may have chosen patients by their top bits.
func (t DebtTable) find(debtors []debtor, patient uint64) *int32 {
	const goldenRatio = 0x9e3779b97f4a7c15
	at, _ := bits.Mul64(patient*goldenRatio, uint64(len(t)))
	for t[at] > 0 && debtors[t[at]-1].patient != patient {
		at++
		if at == uint64(len(t)) {
			at = 0
		}
	}
	return &t[at]
}
