package shape

import (
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/schema"
)

// A Class says how much room a patient needs. It is None, or from 1 to Top.
type Class uint8

const (
	// None is the class of a patient who has no row with a day. No program counts them, so they need no lane.
	None Class = 0
	// Top has room for all that the limits let a patient have.
	Top Class = 26
)

// rungs has, for each class below Top, a number of days whose rows always fit the class. It is the same for every
// dataset. Prices follow from it alone, so no update of a schema changes one. It is a part of CounterFormat.
var rungs = [Top]int{0, 1, 2, 3, 4, 6, 9, 13, 19, 28, 42, 63, 94, 141, 211, 316, 474, 711, 1066, 1599, 2398, 3597, 5395, 8092, 12138, 18207}

// ReservedShare is the part of each day's cap that pays for shapes. Every job must leave that part of its charge
// unused, beside the share that privacy.Sizing reserves.
const ReservedShare = privacy.ShapesShare

// leastDays returns the fewest days on which a patient of the class can have rows.
func (c Class) leastDays() int {
	if c == None {
		return 0
	}
	return rungs[c-1] + 1
}

// A Ladder gives each class its heights and its price. It follows from public facts alone.
type Ladder struct {
	tables          []*schema.Schema
	dayCap          privacy.Rho
	protectsPatient bool
}

// NewLadder returns the ladder of a dataset.
//
// A table of events gets its slots_per_day for each day of a class's rung, or else its rows_per_day. Padding is least if these
// numbers are in proportion to the tables' rows. Tables of patients and of spans have the same height in every class.
func NewLadder(dataset *schema.Dataset) *Ladder {
	return &Ladder{tables: dataset.Tables, dayCap: dataset.DayCap(), protectsPatient: dataset.Unit.ProtectsPatient()}
}

// ClassOf returns the lowest class that has room for a patient with so many stored rows in each table.
func (l *Ladder) ClassOf(rows []int) Class {
	class := None
	for i, table := range l.tables {
		class = max(class, ClassIn(table, rows[i]))
	}
	return class
}

// ClassIn returns the lowest class that Holds so many rows of one table.
func ClassIn(table *schema.Schema, rows int) Class {
	class := None
	for !class.Holds(table, rows) {
		class++
	}
	return class
}

// Holds reports whether a patient of the class has room for so many stored rows in a table.
func (c Class) Holds(table *schema.Schema, rows int) bool {
	if c == Top || table.IsUndated() || table.HasSpans() && c > None {
		return true
	}
	return rows <= slotsPerDay(table)*rungs[c]
}

// slotsPerDay is never less than a table's rows_per_day, or a patient could reach a class before they had paid for it.
func slotsPerDay(table *schema.Schema) int { return max(table.SlotsPerDay, table.Unit.RowsPerDay) }

// Heights returns the slots that a patient of a class has in each table, if all of the dataset's rows are on these days.
func (l *Ladder) Heights(class Class, days day.Range) []int {
	heights := make([]int, len(l.tables))
	for i, table := range l.tables {
		heights[i] = table.MostRows(days)
		if table.HasEvents() && class < Top {
			heights[i] = min(heights[i], slotsPerDay(table)*rungs[class])
		}
	}
	return heights
}

// Classes returns the Heights of every class, the tallest first. Every tier of a Shape has one of them.
func (l *Ladder) Classes(days day.Range) (classes [][]int) {
	for class := Top; class > None; class-- {
		classes = append(classes, l.Heights(class, days))
	}
	return classes
}

// budget returns the most, in ρ, that a patient may lose to all counts of a class, in all buckets and for ever.
func (l *Ladder) budget(class Class) float64 {
	reserve := ReservedShare * l.dayCap.Float64()
	if !l.protectsPatient {
		// One day more can bring a patient into every class sooner. That adds them to some counts, and takes them from others.
		return reserve / float64(2*Top)
	}
	// The days that it takes to reach a class, beyond those for the class below, pay for it.
	return reserve * float64(class.leastDays()-(class-1).leastDays())
}
