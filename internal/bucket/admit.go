package bucket

import (
	"cmp"
	"math"
	"slices"

	"ration/internal/column"
	"ration/internal/day"
)

// These stand in place of a patient's number, for a row that is left out whatever its day holds.
const (
	beyondDays = math.MaxUint32 - iota
	ofErased
)

// An entry says that a load names a patient on a day of a run.
type entry struct {
	patient uint64
	row     int32 // among the day's rows, or one of the two values below
	day     int32 // among the load's days of the run
}

const (
	formerPatient = -1 - iota
	doubtedPatient
)

// A visitor is a patient whom a load names in one run.
type visitor struct {
	patient uint64
	number  uint32
	wanted  dayMask // the days on which the load has rows of theirs
	marks           // what the load adds to the record
}

// A roll lists whom a load names in one run. It follows from the load and the erased patients alone.
type roll struct {
	entries   []entry // each with its patient's position among the visitors, in place of the patient
	visitors  []visitor
	everybody dayMask // the days that count against all patients
}

// callRoll makes a run's roll, in the memory of the last but one.
func (a *applier) callRoll(sent []DayRows) *roll {
	a.rolls[0], a.rolls[1] = a.rolls[1], cmp.Or(a.rolls[0], new(roll))
	r := a.rolls[1]
	if a.load.Kind != Delete {
		r.listEntries(sent, a.usesNoDay)
		a.spare = slices.Grow(a.spare[:0], len(r.entries))
		sortByPatient(r.entries, a.spare[:len(r.entries)], a.state.hashes)
		r.listVisitors(a.state.erased, maskOfDay(sent[0].Day))
	}
	return r
}

// admit applies days_per_year to the load's rows of one run, and records the days that pass. It numbers new
// patients. For each row of each day it returns the patient's number, or beyondDays, or ofErased. A row that uses no day gets 0.
func (a *applier) admit(run day.Run, sent []DayRows, r *roll) ([][]uint32, error) {
	numbers := make([][]uint32, len(sent))
	if a.load.Kind == Delete {
		return numbers, nil
	}
	visitors, firstDay := r.visitors, maskOfDay(sent[0].Day)
	a.number(visitors)
	if err := a.record.admit(run, visitors, r.everybody, a.load.Kind == Adopt); err != nil {
		return nil, err
	}
	for i := range numbers {
		numbers[i] = make([]uint32, len(sent[i].Patients))
	}
	for _, e := range r.entries {
		if e.row < 0 {
			continue
		}
		number := uint32(ofErased)
		if e.patient != noVisitor {
			if number = visitors[e.patient].number; visitors[e.patient].kept&(firstDay<<(e.day&31)) == 0 {
				number = beyondDays
			}
		}
		numbers[e.day][e.row] = number
	}
	return numbers, nil
}

// mostSeen bounds the patients whose numbers a load keeps at hand.
const mostSeen = 1 << 15

// number sets each visitor's number. A part of a history names the same few patients in run after
// run, and finding each among all of the bucket's would miss the cache many times.
func (a *applier) number(visitors []visitor) {
	random := newDraws(a.load.Table.Sizing(), a.load.Seed, a.state.hashes, a.steps)
	if a.steps++; len(a.seen)+len(visitors) > mostSeen {
		a.state.numbers = a.state.numbers.assign(visitors, a.load.StatedPatients, random)
		return
	}
	positions := lookUp(a.seen, visitors, allPositions(visitors))
	unseen, level := make([]visitor, len(positions)), make([]numbered, len(positions))
	for i, position := range positions {
		unseen[i].patient = visitors[position].patient
	}
	a.state.numbers = a.state.numbers.assign(unseen, a.load.StatedPatients, random)
	for i, v := range unseen {
		visitors[positions[i]].number, level[i] = v.number, numbered{v.patient, v.number}
	}
	a.seen = mergeLevels(a.seen, level)
}

// noVisitor is the position of an erased patient.
const noVisitor = math.MaxUint64

// listVisitors leaves out the erased. The entries must be in order of patient.
func (r *roll) listVisitors(erased erasedPatients, firstDay dayMask) {
	entries, visitors := r.entries, slices.Grow(r.visitors[:0], len(r.entries))
	var patient, position uint64
	for i := range entries {
		e := &entries[i]
		if i == 0 || e.patient != patient {
			if patient, position = e.patient, noVisitor; !erased.has(patient) {
				position, visitors = uint64(len(visitors)), append(visitors, visitor{patient: patient})
			}
		}
		if e.patient = position; position == noVisitor {
			continue
		}
		switch v, bit := &visitors[position], firstDay<<(e.day&31); e.row {
		case formerPatient:
			v.kept |= bit
		case doubtedPatient:
			v.doubted |= bit
		default:
			v.wanted |= bit
		}
	}
	r.visitors = visitors
}

// usesNoDay reports whether a row is left out of the roll.
func (a *applier) usesNoDay(sent DayRows, position int) bool {
	return a.load.Kind == Correct && a.load.follows(KeepsSpansWhole) && a.chooser.isVoid(sent, position)
}

func (r *roll) listEntries(sent []DayRows, isLeftOut func(DayRows, int) bool) {
	count := 0
	for _, rows := range sent {
		count += len(rows.Patients) + len(rows.Former) + len(rows.Doubted)
	}
	entries, everybody := slices.Grow(r.entries[:0], count), dayMask(0)
	for i, rows := range sent {
		for row, patient := range rows.Patients {
			if !isLeftOut(rows, row) {
				entries = append(entries, entry{patient, int32(row), int32(i)})
			}
		}
		for _, patient := range rows.Former {
			entries = append(entries, entry{patient, formerPatient, int32(i)})
		}
		for _, patient := range rows.Doubted {
			if patient == column.Everybody {
				everybody |= maskOfDay(rows.Day)
			} else if patient != column.Nobody {
				entries = append(entries, entry{patient, doubtedPatient, int32(i)})
			}
		}
	}
	r.entries, r.everybody = entries, everybody
}
