package ingest

import (
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"

	"ration/internal/bucket"
	"ration/internal/day"
	"ration/internal/schema"
)

// A load stops if the limits drop 2% of any one table's year. So the limits on events may together take draftLoss of each.
// Each limit is fitted to a part of that, and the parts shrink for a table until their sum fits.

// A yearlyStrain is what one setting would take from a table's sample.
type yearlyStrain struct {
	whole  strain
	years  map[day.Day]*strain // by 1 January
	scale  float64             // the patients whom one of the sample's stands for
	last   *strain             // that of a year which includes within
	within day.Range
}

func newYearlyStrain(highestHash uint64) *yearlyStrain {
	return &yearlyStrain{years: map[day.Day]*strain{}, scale: math.MaxUint64 / float64(highestHash)}
}

// addPatient takes a patient's rows, and how many of them are kept on each day.
func (y *yearlyStrain) addPatient(history History, kept func(position int) int) {
	var lost, all float64
	for i, of := range history.Days {
		if y.last == nil || !y.within.Contains(of) {
			y.within = day.Range{First: of.NewYear(0), Last: of.NewYear(1) - 1}
			if y.years[y.within.First] == nil {
				y.years[y.within.First] = new(strain)
			}
			y.last = y.years[y.within.First]
		}
		rows, dropped := float64(history.Rows[i]), float64(history.Rows[i]-kept(i))
		y.last.lost, y.last.all, lost, all = y.last.lost+dropped, y.last.all+rows, lost+dropped, all+rows
	}
	y.whole.addPatient(lost, all)
}

// freeRows are a quarter of those that a load always allows.
const freeRows = 50

// passes reports whether no year loses more than so many times its share.
func (y *yearlyStrain) passes(shares float64) bool {
	return !slices.ContainsFunc(slices.Collect(maps.Values(y.years)), func(year *strain) bool {
		return year.lost > shares*max(draftLoss*year.all, freeRows/y.scale)
	})
}

// isBearable reports whether a limit takes at most one of so many parts of the share.
func (y *yearlyStrain) isBearable(parts int) bool {
	return y.whole.patients < fewPatients || y.whole.lost*float64(parts) <= draftLoss*y.whole.all && y.passes(1/float64(parts))
}

// plus returns at least what two settings take together. The other may be of another sample of the same table.
func (y *yearlyStrain) plus(other *yearlyStrain) *yearlyStrain {
	sum := &yearlyStrain{years: map[day.Day]*strain{}, scale: y.scale}
	add := func(own, more *strain) *strain {
		if more == nil || more.all == 0 {
			return own
		}
		return &strain{lost: own.lost + more.lost/more.all*own.all, all: own.all, patients: own.patients + more.patients}
	}
	for first, year := range y.years {
		sum.years[first] = add(year, other.years[first])
	}
	sum.whole = *add(&y.whole, &other.whole)
	return sum
}

// patients yields each sampled patient's rows.
func (s *survey) patients() iter.Seq[[]sampledRow] {
	return func(yield func([]sampledRow) bool) {
		for start, end := 0, 0; start < len(s.sampled); start = end {
			for end < len(s.sampled) && s.sampled[end].patient == s.sampled[start].patient {
				end++
			}
			if !yield(s.sampled[start:end]) {
				return
			}
		}
	}
}

// histories yields the same by day. A History is valid until the next.
func (s *survey) histories() iter.Seq2[uint64, History] {
	return func(yield func(uint64, History) bool) {
		var history History
		for rows := range s.patients() {
			history = History{history.Days[:0], history.Rows[:0]}
			for _, row := range rows {
				history.add(row.start)
			}
			if !yield(rows[0].patient, history) {
				return
			}
		}
	}
}

// fitOMOP fills in each table's limits, and returns those on a patient's days.
func fitOMOP(tables []*survey, note func(string)) schema.Unit {
	var events []*survey
	for _, s := range tables {
		if s.Day != "" {
			events = append(events, s)
		} else if s.Start != "" {
			s.limits.RowsPerYear = s.fitSpans()
		}
	}
	unit, strains := fitEvents(events)
	var loads []tableLoad
	for i, s := range events {
		const stoppingShares = 4
		if !strains[i].passes(stoppingShares) {
			note(fmt.Sprintf("the limits drop much of some year of %s, since they are never widened for under %d patients. "+
				"If the load stops there, widen them yourself, or give it --max-loss", s.Name, fewPatients))
		}
		loads = append(loads, tableLoad{s.rowsPerDay, float64(s.rows), &s.limits})
	}
	fitSlots(loads)
	return unit
}

// fitEvents fills in the limits on some tables' rows. It returns the limit on days, and what all limits take from each table.
func fitEvents(tables []*survey) (unit schema.Unit, strains []*yearlyStrain) {
	const mostParts = 4 // a table has that many limits
	parts, byRows := slices.Repeat([]int{1}, len(tables)), make([]*yearlyStrain, len(tables))
	for isFitted := false; !isFitted; {
		unit, strains = fitOMOPDays(tables, parts)
		isFitted = true
		for i, s := range tables {
			if byRows[i] == nil {
				byRows[i] = s.fitRows(parts[i])
			}
			if strains[i] = byRows[i].plus(strains[i]); !strains[i].isBearable(1) && parts[i] < mostParts {
				parts[i], byRows[i], isFitted = parts[i]+1, nil, false
			}
		}
	}
	return unit, strains
}

// fitSpans returns the limit on a patient's spans in a year.
func (s *survey) fitSpans() int {
	var most []int // of each patient in any year, which is one in which a span starts
	for rows := range s.patients() {
		var open []day.Day
		most = append(most, 0)
		for _, row := range rows {
			newYear := row.start.NewYear(0)
			open = append(slices.DeleteFunc(open, func(end day.Day) bool { return end < newYear }), row.end)
			most[len(most)-1] = max(most[len(most)-1], len(open))
		}
	}
	return climb([]int{2, 4, 8, 16, 32, 64, 128, 366, schema.MaxRowsPerDay}, func(limit int) bool {
		// A patient who loses a span loses years, so only a high limit may take any share of them.
		losers := len(slices.DeleteFunc(slices.Clone(most), func(spans int) bool { return spans <= limit }))
		return losers < fewPatients || limit >= 8 && float64(losers) <= draftLoss/10*float64(len(most))
	})
}

// fitRows fills in the limits on the rows of a table of events, and returns what they take together.
func (s *survey) fitRows(parts int) *yearlyStrain {
	s.limits = schema.RowLimits{}
	if s.Name == "death" {
		s.rowsPerDay = climb([]int{1, 2, 4, 8, 16}, func(rows int) bool { return s.strain(rows, schema.RowLimits{RowsPerPatient: rows}).isBearable(parts) })
		s.limits.RowsPerPatient = s.rowsPerDay
		return s.strain(s.rowsPerDay, s.limits)
	}
	// No limit can be raised later. So a small one, which saves little, is chosen only if half of it would do for all but a few patients.
	fit := func(ladder []int, roomy int, try func(rung int) *yearlyStrain) int {
		return climb(ladder, func(rung int) bool {
			if rung < roomy {
				return try(rung/2).whole.patients < fewPatients
			}
			return try(rung).isBearable(parts)
		})
	}
	perDay := []int{8, 16, 32, 64, 128, 256, 512, schema.MaxRowsPerDay}
	if s.Name == "visit_occurrence" {
		perDay = append([]int{2, 4}, perDay...)
	}
	s.rowsPerDay = fit(perDay, 8, func(rows int) *yearlyStrain { return s.strain(rows, schema.RowLimits{}) })
	// The later limits are judged by what they take from the rows that the earlier ones keep.
	s.limits.RowsPerYear = fit(roundNumbers(max(50, s.rowsPerDay), 500_000), 200, func(rows int) *yearlyStrain {
		return s.strainAfter(s.rowsPerDay, s.rowsPerDay, schema.RowLimits{RowsPerYear: rows})
	})
	// Over a few years the yearly limit keeps slabs short enough. A lifetime needs its own, with room for further years.
	if years := s.years(); years > 15 {
		rows := fit(roundNumbers(2*s.limits.RowsPerYear, 1_000_000), 0, func(rows int) *yearlyStrain {
			return s.strainAfter(s.rowsPerDay, s.rowsPerDay, schema.RowLimits{RowsPerPatient: rows / 2})
		})
		if rows < years*s.limits.RowsPerYear {
			s.limits.RowsPerPatient = rows
		}
	}
	return s.strain(s.rowsPerDay, s.limits)
}

// years returns about how many years the rows cover, leaving out a hundredth of the patients at each end, and at least a few.
func (s *survey) years() int {
	var firsts, lasts []day.Day
	for rows := range s.patients() {
		firsts, lasts = append(firsts, rows[0].start), append(lasts, rows[len(rows)-1].start)
	}
	skipped := max(fewPatients-1, len(firsts)/100)
	if skipped >= len(firsts) {
		return 0
	}
	slices.Sort(firsts)
	slices.Sort(lasts)
	return int(lasts[len(lasts)-1-skipped]-firsts[skipped]) / schema.YearDays
}

func (s *survey) strain(rowsPerDay int, limits schema.RowLimits) *yearlyStrain {
	return s.strainAfter(math.MaxInt, rowsPerDay, limits)
}

// strainAfter returns what some limits take from the first so many rows of each patient-day, if days are loaded in order.
func (s *survey) strainAfter(firstRows, rowsPerDay int, limits schema.RowLimits) *yearlyStrain {
	total := newYearlyStrain(s.highestHash.Load())
	var kept []int
	for _, history := range s.histories() {
		for i, rows := range history.Rows {
			history.Rows[i] = min(rows, firstRows)
		}
		kept = history.keptRows(kept, rowsPerDay, limits)
		total.addPatient(history, func(i int) int { return kept[i] })
	}
	return total
}

// omopDayLimits go from the one that gives each day the most budget.
var omopDayLimits = []schema.Unit{
	{DaysPerYear: 104, Burst: 14}, {DaysPerYear: 104, Burst: 30}, {DaysPerYear: 183, Burst: 14}, {DaysPerYear: 183, Burst: 30},
	{DaysPerYear: 183, Burst: 60}, {DaysPerYear: 260, Burst: 60}, {DaysPerYear: schema.YearDays, Burst: 1},
}

// fitOMOPDays returns the limit on a patient's days in all tables, and what it takes from each.
func fitOMOPDays(tables []*survey, parts []int) (unit schema.Unit, strains []*yearlyStrain) {
	highest, begins := uint64(math.MaxUint64), day.Day(math.MaxInt32)
	for _, s := range tables {
		highest = min(highest, s.highestHash.Load())
	}
	days := map[uint64][]day.Day{}
	for _, s := range tables {
		for patient, history := range s.histories() {
			if patient <= highest {
				days[patient], begins = append(days[patient], history.Days...), min(begins, history.Days[0])
			}
		}
	}
	for patient, own := range days {
		slices.Sort(own)
		days[patient] = slices.Compact(own)
	}
	for _, unit = range omopDayLimits {
		passes := make(map[uint64][]bool, len(days))
		for patient, own := range days {
			// Each patient is given the longest delay that their hash could draw.
			if passing := bucket.AdmitDays(nil, unit, math.MaxUint64, begins, own); slices.Contains(passing, false) {
				passes[patient] = passing
			}
		}
		isBearable := true
		strains = nil
		for table, s := range tables {
			total := newYearlyStrain(highest)
			for patient, history := range s.histories() {
				if patient > highest {
					break
				}
				own, passing := days[patient], passes[patient]
				total.addPatient(history, func(i int) int {
					if at, _ := slices.BinarySearch(own, history.Days[i]); passing != nil && !passing[at] {
						return 0
					}
					return history.Rows[i]
				})
			}
			strains, isBearable = append(strains, total), isBearable && total.isBearable(parts[table])
		}
		if isBearable {
			break
		}
	}
	return unit, strains
}
