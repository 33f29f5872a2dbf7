package budget

import (
	"slices"

	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/slicing"
)

// A Level is an amount that differs from day to day.
type Level struct{ OnFullestDay, Largest privacy.Rho }

// A Makeup says what the held and spent budget of some days is made of.
type Makeup struct {
	FullestDay day.Day // the latest of those with the most held and spent
	// Levels has the base at index 0, and a column's largest counter at the column's number. It is empty if no day is loaded.
	Levels []Level
}

// Makeup describes the loaded days of a range, in a dataset of so many columns.
func (b *Book) Makeup(asked day.Range, columns uint32) Makeup {
	days, base := b.inUse(asked)
	if len(days) == 0 {
		return Makeup{}
	}
	fullest := 0
	for i := range days {
		if base[i] >= base[fullest] {
			fullest = i
		}
	}
	levels := make([]Level, 1+columns)
	for column := uint32(1); column <= columns; column++ {
		if counters := b.byKey[counterKey{tally: tallyUsed, column: column}]; counters != nil {
			largest := make([]privacy.Rho, len(days))
			counters.Largest().AddTo(largest, days)
			levels[column] = Level{largest[fullest], slices.Max(largest)}
			for i := range days {
				base[i] -= largest[i]
			}
		}
	}
	levels[0] = Level{base[fullest], slices.Max(base)}
	return Makeup{days[fullest], levels}
}

// Fullest returns the highest few peaks of a column's counters on the loaded days of a range.
func (b *Book) Fullest(asked day.Range, column uint32, most int) []slicing.Peak {
	counters := b.byKey[counterKey{tally: tallyUsed, column: column}]
	if counters == nil {
		return nil
	}
	days, _ := b.inUse(asked)
	return counters.Fullest(days, most)
}

// inUse returns the loaded days of a range, and what each has held and spent.
func (t *blockTable) inUse(asked day.Range) (days []day.Day, used []privacy.Rho) {
	for block := range t.All(asked) {
		days, used = append(days, block.Day), append(used, block.Held+block.AllSpent())
	}
	return days, used
}

// Include makes m describe the days of another Makeup as well.
func (m *Makeup) Include(other Makeup) {
	if len(m.Levels) == 0 {
		*m = other
	}
	if len(other.Levels) == 0 {
		return
	}
	var excess privacy.Rho // of the other's fullest day over m's
	for i, level := range other.Levels {
		excess += level.OnFullestDay - m.Levels[i].OnFullestDay
		m.Levels[i].Largest = max(m.Levels[i].Largest, level.Largest)
	}
	if excess > 0 || excess == 0 && other.FullestDay > m.FullestDay {
		m.FullestDay = other.FullestDay
		for i, level := range other.Levels {
			m.Levels[i].OnFullestDay = level.OnFullestDay
		}
	}
}
