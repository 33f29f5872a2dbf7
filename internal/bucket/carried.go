package bucket

import (
	"cmp"
	"maps"
	"slices"

	"ration/internal/day"
)

// A merge brings an old ID's record of days to the kept ID. journal/one-history.md has the argument.

// A Transfer has that record as the rows of two tables that no schema has. Each row is only a patient.
const (
	keptDaysTable = 1<<16 + iota
	doubtedDaysTable
)

// addDaysOf adds some patients' marks to a Transfer, unless it returns that they take too many bytes. It reads every run's record.
func (s *State) addDaysOf(byNumber map[uint32]uint64, found Transfer, mostBytes int, files Files) (areTooMany bool, _ error) {
	numbers := slices.Sorted(maps.Keys(byNumber))
	for run, kept := range s.kept {
		record, err := kept.read(files)
		if err != nil {
			return false, err
		}
		for _, number := range numbers {
			own := record.of(number)
			found.addMarks(keptDaysTable, run, own.kept, byNumber[number])
			found.addMarks(doubtedDaysTable, run, own.doubted, byNumber[number])
			if mostBytes -= 8 * (own.kept.len() + own.doubted.len()); mostBytes < 0 {
				return true, nil
			}
		}
	}
	return false, nil
}

func (t Transfer) addMarks(table int, run day.Run, days dayMask, patient uint64) {
	for ; days != 0; days &= days - 1 {
		key := tableDay{table, days.first(run)}
		rows := t[key]
		rows.Day, rows.Patients = key.day, append(rows.Patients, patient)
		t[key] = rows
	}
}

// carriedDays are the days that other IDs bring to one patient, in any order and with repeats.
type carriedDays struct{ withRows, kept, doubted []day.Day }

func (t Transfer) carriedDays() map[uint64]*carriedDays {
	byPatient := map[uint64]*carriedDays{}
	for key, rows := range t {
		for i := 0; i < len(rows.Patients) && key.day != Undated; i++ {
			own := byPatient[rows.Patients[i]]
			if own == nil {
				own = new(carriedDays)
				byPatient[rows.Patients[i]] = own
			}
			switch key.table {
			case keptDaysTable:
				own.kept = append(own.kept, key.day)
			case doubtedDaysTable:
				own.doubted = append(own.doubted, key.day)
			default:
				own.withRows = append(own.withRows, key.day)
			}
		}
	}
	return byPatient
}

// carryDays returns the State in which the arriving days count against their patients.
func (s *State) carryDays(merge Load, arrivals Transfer, files Files) (*State, error) {
	table := merge.Revisions[0].Tables[0]
	next, err := s.readPatients(files)
	if err != nil || !table.Unit.ProtectsPatient() {
		return next, err
	}
	records := map[day.Run]*keptDays{}
	for run, kept := range s.kept {
		if records[run], err = kept.read(files); err != nil {
			return nil, err
		}
	}
	carried := arrivals.carriedDays()
	var visitors []visitor
	for _, patient := range slices.Sorted(maps.Keys(carried)) {
		if !next.erased.has(patient) {
			visitors = append(visitors, visitor{patient: patient})
		}
	}
	random := newDraws(table.Sizing(), merge.seedFor(keptDaysTable), s.hashes, 0)
	next.numbers = next.numbers.assign(visitors, merge.StatedPatients, random)
	slices.SortFunc(visitors, func(a, b visitor) int { return cmp.Compare(a.number, b.number) })

	limit := newDayLimit(table.Unit)
	kept, doubted := map[day.Run][]numberedMask{}, map[day.Run][]numberedMask{}
	for _, v := range visitors {
		own := patientRecord{}
		for run, record := range records {
			if known := record.of(v.number); known != (marks{}) {
				own[run] = known
			}
		}
		own.takeIn(limit, carried[v.patient])
		for run, after := range own {
			before := cmp.Or(records[run], new(keptDays)).of(v.number)
			if after.kept != before.kept {
				kept[run] = append(kept[run], numberedMask{v.number, after.kept})
			}
			if more := after.doubted &^ before.doubted; more != 0 {
				doubted[run] = append(doubted[run], numberedMask{v.number, more})
			}
			if records[run] == nil {
				records[run] = new(keptDays)
			}
		}
	}
	for run, before := range records {
		if len(kept[run])+len(doubted[run]) > 0 {
			after := &keptDays{before.kept.with(kept[run]), before.doubted.with(doubted[run]), before.everybody}
			next.kept[run] = newKeptRun(after, stored{})
		}
	}
	return next, nil
}

// A patientRecord has one patient's marks.
type patientRecord map[day.Run]marks

// takeIn keeps the carried days that fit a limit, first those with rows, and doubts the others.
func (r patientRecord) takeIn(limit dayLimit, carried *carriedDays) {
	r.keep(limit, carried.withRows)
	r.keep(limit, carried.kept)
	for _, of := range slices.Concat(carried.kept, carried.doubted) {
		own := r[of.Run()]
		own.doubted |= maskOfDay(of) &^ own.kept
		r[of.Run()] = own
	}
}

// keep marks those of some days that fit a limit.
func (r patientRecord) keep(limit dayLimit, days []day.Day) {
	wanted := map[day.Run]dayMask{}
	for _, of := range days {
		wanted[of.Run()] |= maskOfDay(of)
	}
	runs := slices.AppendSeq(slices.Collect(maps.Keys(r)), maps.Keys(wanted))
	slices.Sort(runs)
	var all []patientDay
	for _, run := range slices.Compact(runs) {
		all = appendDays(all, run, r[run], wanted[run])
	}
	limit.admit(all)
	for _, one := range all {
		if run := one.day.Run(); one.passes {
			r[run] = marks{r[run].kept | wanted[run]&maskOfDay(one.day), r[run].doubted}
		}
	}
}
