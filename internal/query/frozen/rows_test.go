package frozen

import (
	"math/rand/v2"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/schema"
)

// rowsOf makes up rows that are within a dataset's limits. The records rest on them, so this file must not change.
// It uses only integers, and a generator whose output Go has fixed.
func rowsOf(dataset *schema.Dataset, days day.Range) cohort.Memory {
	m, rows := maker{rand.NewPCG(1, 1)}, make(cohort.Memory, len(dataset.Tables))
	for patient := range uint32(120) {
		visits := m.visits(dataset.Unit, days)
		for position, table := range dataset.Tables {
			add := func(of day.Day, codes []uint32) {
				rows[position] = append(rows[position], cohort.Row{Patient: patient, Day: of, Codes: codes})
			}
			mostRows := min(table.Unit.RowsPerDay, 3)
			switch {
			case table.HasSpans():
				for range m.below(mostRows + 1) {
					codes := m.row(table, patient, days)
					span := orderEnds(table, codes, days.Last)
					for year := max(span.First, days.First).NewYear(0); year <= min(span.Last, days.Last); year = year.NewYear(1) {
						add(year, codes)
					}
				}
			case table.HasEvents():
				for _, of := range visits {
					for range m.below(mostRows + 1) {
						add(of, m.row(table, patient, days))
					}
				}
			case m.below(8) > 0:
				add(day.Undated, m.row(table, patient, days))
			}
		}
	}
	return rows
}

type maker struct{ random *rand.PCG }

func (m maker) below(limit int) int { return int(m.random.Uint64() % uint64(limit)) }

// visits returns up to four of the days, which are often close together.
func (m maker) visits(unit schema.Unit, days day.Range) (kept []day.Day) {
	for next := days.First + day.Day(m.below(days.Len())/(1+m.below(4))); next <= days.Last && len(kept) < 4; next += day.Day(1 + m.below(1+m.below(30))) {
		fits := true
		for i, earlier := range kept {
			fits = fits && len(kept)-i < unit.MostDays(int(next-earlier)+1)
		}
		if fits {
			kept = append(kept, next)
		}
	}
	return kept
}

// row favours NULL, the first and the last codes, and dates near the days.
func (m maker) row(table *schema.Schema, patient uint32, days day.Range) (codes []uint32) {
	for _, c := range table.Columns {
		size := int(c.Size())
		code := m.below(size)
		switch draw := m.below(10); {
		case c.Type == schema.ID:
			code = 4*int(patient) + m.below(4)
		case draw == 0 && c.Nullable:
			code = size
		case draw == 1:
			code = size - 1
		case c.Type == schema.Date && draw < 9:
			code = min(max(int(days.First)-int(c.Min)-40+m.below(days.Len()+80), 0), size-1)
		case draw < 6:
			code %= 4
		}
		codes = append(codes, uint32(code))
	}
	return codes
}

// orderEnds makes a span end no sooner than it starts, and returns its days. An open one lasts until a given day.
func orderEnds(table *schema.Schema, codes []uint32, until day.Day) day.Range {
	start, end := table.Index(table.Day.Span.Start), table.Index(table.Day.Span.End)
	starts, ends := &table.Columns[start], &table.Columns[end]
	codes[start] = min(codes[start], starts.Size()-1)
	span := day.Range{First: day.Day(starts.Min) + day.Day(codes[start]), Last: until}
	if codes[end] != ends.Null() {
		span.Last = min(max(span.First, day.Day(ends.Min)+day.Day(codes[end])), day.Day(ends.Max))
		codes[end] = uint32(span.Last - day.Day(ends.Min))
	}
	return span
}
