package ingest

import (
	"cmp"
	"math"
	"slices"

	"ration/internal/bucket"
	"ration/internal/day"
	"ration/internal/schema"
)

// A draft starts from the usual limits and bounds, and widens them until they keep nearly all of a file.
// A schema is public, so what a draft takes from the rows is coarse in two ways: each setting
// moves along a short ladder of round numbers, and never moves for the sake of a few patients.

const (
	// draftLoss is the share of the rows, or of a sum, that each setting may lose. It leaves room under the bound that stops a load.
	draftLoss = 0.005
	// fewPatients is the fewest patients for whom a setting is widened.
	fewPatients = 5
)

// A strain is what one setting would take from a sample.
type strain struct {
	lost, all float64
	patients  int // who lose anything
}

func (s *strain) addPatient(lost, all float64) {
	s.lost, s.all = s.lost+lost, s.all+all
	if lost > 0 {
		s.patients++
	}
}

func (s *strain) isBearable() bool { return s.patients < fewPatients || s.lost <= draftLoss*s.all }

// climb returns the first rung of a ladder that is enough, or else the last.
func climb(ladder []int, isEnough func(rung int) bool) int {
	if at := slices.IndexFunc(ladder, isEnough); at >= 0 {
		return ladder[at]
	}
	return ladder[len(ladder)-1]
}

// fitRowsPerDay returns the limit on a patient-day that keeps a sample's rows.
func (s sample) fitRowsPerDay() int {
	histories := s.histories()
	return climb([]int{1, 2, 4, 8, 16, 32, 64, 128, 256, 512, schema.MaxRowsPerDay}, func(rows int) bool {
		var total strain
		for _, history := range histories {
			all := history.allRows()
			total.addPatient(float64(all-history.rowsWithin(rows, nil)), float64(all))
		}
		return total.isBearable()
	})
}

// pooled returns the rows of several tables that their limits on a patient-day keep. It has only the
// patients whom no table's sample has left out, which are those up to a hash.
func pooled(drafts []*draft) sample {
	highest, all := uint64(math.MaxUint64), sample{}
	for _, d := range drafts {
		if d.rows != nil {
			highest = min(highest, d.highestHash)
		}
	}
	for _, d := range drafts {
		for hash, patient := range d.rows {
			if hash > highest {
				continue
			}
			all[hash] = cmp.Or(all[hash], new(sampledPatient))
			history := patient.history()
			for i, of := range history.Days {
				all[hash].days = append(all[hash].days, slices.Repeat([]day.Day{of}, min(history.Rows[i], d.rowsPerDay))...)
			}
		}
	}
	return all
}

// fitDays returns the limits on a patient's days that keep a sample's rows.
func (s sample) fitDays() (unit schema.Unit) {
	histories := s.histories()
	begins := s.firstDay()
	keepsDays := func(daysPerYear, burst int) bool {
		var total strain
		var passes []bool
		for _, history := range histories {
			// Each patient is given the longest delay that their hash could draw.
			passes = bucket.AdmitDays(passes, schema.Unit{DaysPerYear: daysPerYear, Burst: burst}, math.MaxUint64, begins, history.Days)
			all := history.allRows()
			total.addPatient(float64(all-history.rowsWithin(math.MaxInt, passes)), float64(all))
		}
		return total.isBearable()
	}
	// Stays in hospital need a long burst, and regular treatment needs many days.
	for _, unit.DaysPerYear = range []int{24, 52, 104, 183} {
		for _, unit.Burst = range []int{schema.DefaultBurst(unit.DaysPerYear), 14, 30, 60} {
			if 3*unit.Burst <= unit.DaysPerYear && keepsDays(unit.DaysPerYear, unit.Burst) {
				return unit
			}
		}
	}
	unit.DaysPerYear, unit.Burst = schema.YearDays, 1
	return unit
}

func (s sample) firstDay() day.Day {
	first := day.Date(9999, 12, 31)
	for _, patient := range s {
		first = min(first, slices.Min(patient.days))
	}
	return first
}

func (s sample) histories() (all []History) {
	for _, patient := range s {
		all = append(all, patient.history())
	}
	return all
}

func (p *sampledPatient) history() (history History) {
	for _, of := range slices.Sorted(slices.Values(p.days)) {
		history.add(of)
	}
	return history
}

// holdsNumbers reports whether a load would accept a column as one of numbers.
func (s sample) holdsNumbers(column int) bool {
	var values, unreadable int64
	for _, patient := range s {
		for _, value := range patient.values[column] {
			if values++; math.IsNaN(value) {
				unreadable++
			}
		}
	}
	return len(s) >= fewPatients && values > 0 && !isMuch(unreadable, values)
}

// fitBound returns how far from zero one bound of a column of numbers must be, given the usual distance.
// The sign is +1 for the max, and -1 for the min.
func (s sample) fitBound(column, usual int, sign float64) int {
	ladder := []int{usual}
	for power := 1; power <= 1e9; power *= 10 {
		ladder = append(ladder, power, 2*power, 5*power)
	}
	ladder = slices.DeleteFunc(ladder, func(rung int) bool { return rung < usual || rung > 2e9 })
	return climb(ladder, func(bound int) bool {
		var rows, sum strain
		for _, patient := range s {
			var clamped, cut, all float64
			for _, value := range patient.values[column] {
				if math.IsNaN(value) {
					continue
				}
				if all += math.Abs(value); sign*value > float64(bound) {
					clamped, cut = clamped+1, cut+sign*value-float64(bound)
				}
			}
			rows.addPatient(clamped, float64(len(patient.days)))
			sum.addPatient(cut, all)
		}
		return rows.isBearable() && sum.isBearable()
	})
}
