package bucket

import (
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
	numbered
	wanted dayMask // the days on which the load has rows of theirs
	marks          // what the load adds to the record
}

// admit applies days_per_year to the load's rows of one run, and records the days that pass. It numbers new
// patients. For each row of each day it returns the patient's number, or beyondDays, or ofErased.
func (a *applier) admit(run day.Run, sent []DayRows) ([][]uint32, error) {
	numbers := make([][]uint32, len(sent))
	if a.load.Kind == Delete {
		return numbers, nil
	}
	entries, everybody := a.listEntries(sent)
	firstDay := maskOfDay(sent[0].Day)
	visitors := make([]visitor, 0, countPatients(entries))
	for own := range byPatient(entries) {
		v := visitor{numbered: numbered{patient: own[0].patient}}
		for _, e := range own {
			switch e.row {
			case formerPatient:
				v.kept |= firstDay << e.day
			case doubtedPatient:
				v.doubted |= firstDay << e.day
			default:
				v.wanted |= firstDay << e.day
			}
		}
		if !a.state.erased.has(v.patient) {
			visitors = append(visitors, v)
		}
	}
	a.state.numbers = a.state.numbers.assign(visitors, a.load.StatedPatients, newDraws(a.load.Table.Sizing(), a.load.Seed, a.state.hashes, a.steps))
	a.steps++
	if err := a.record.admit(run, visitors, everybody, a.load.Kind == Adopt); err != nil {
		return nil, err
	}
	for i := range numbers {
		numbers[i] = make([]uint32, len(sent[i].Patients))
	}
	for own := range byPatient(entries) {
		v := visitor{numbered: numbered{number: ofErased}, marks: marks{kept: math.MaxUint32}}
		if len(visitors) > 0 && visitors[0].patient == own[0].patient {
			v, visitors = visitors[0], visitors[1:]
		}
		for _, e := range own {
			switch {
			case e.row < 0:
			case v.kept&(firstDay<<e.day) != 0:
				numbers[e.day][e.row] = v.number
			default:
				numbers[e.day][e.row] = beyondDays
			}
		}
	}
	return numbers, nil
}

// listEntries returns a run's entries in order of patient, and the days that count against everybody.
func (a *applier) listEntries(sent []DayRows) (entries []entry, everybody dayMask) {
	count := 0
	for _, rows := range sent {
		count += len(rows.Patients) + len(rows.Former) + len(rows.Doubted)
	}
	entries = slices.Grow(a.entries[:0], count)
	for i, rows := range sent {
		for row, patient := range rows.Patients {
			entries = append(entries, entry{patient, int32(row), int32(i)})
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
	a.entries, a.spare = entries, slices.Grow(a.spare[:0], count)
	sortByPatient(entries, a.spare[:len(entries)], a.state.hashes)
	return entries, everybody
}
