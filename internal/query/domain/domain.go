// Package domain numbers the variables that a query's expressions read, and gives the value that each code of one stands for.
//
// The day is variable 0, a table's declared columns follow, and then come the slots of a group: its aggregates and its keys.
// A variable less 1 is its column in a scan.
package domain

import (
	"ration/internal/day"
	"ration/internal/query/expr"
	"ration/internal/scan"
	"ration/internal/schema"
)

// Day is the variable of a row's day.
const Day = 0

// Variables are those of one table, over some days. They are public, since they follow from the schema and the query.
type Variables struct {
	Schema *schema.Schema
	// TableDays is the range of the table's day, whose first has the code 0. That of a derived table can be narrower than the days that pay.
	TableDays day.Range
	// NeverNull marks the columns of a derived table in which no row has NULL.
	NeverNull []bool
}

// FirstSlot returns the first variable that belongs to a group, and not to a row.
func (v *Variables) FirstSlot() int { return len(v.Schema.Columns) + 1 }

// Size returns the number of a variable's declared codes. It is also the code
// of NULL, which only the day never has.
func (v *Variables) Size(variable int) uint32 {
	if variable == Day {
		return uint32(v.TableDays.Len())
	}
	return v.Schema.Columns[variable-1].Size()
}

// LastCode returns the largest code that a row can have.
func (v *Variables) LastCode(variable int) uint32 {
	if variable == Day {
		return v.Size(variable) - 1
	}
	return v.Size(variable)
}

func (v *Variables) IsCategory(variable int) bool {
	return variable != Day && v.Schema.Columns[variable-1].Type == schema.Category
}

func (v *Variables) IsConcept(variable int) bool {
	return variable != Day && v.Schema.Columns[variable-1].Type == schema.Concept
}

func (v *Variables) IsNullable(variable int) bool {
	return variable != Day && v.Schema.Columns[variable-1].Nullable
}

// MayBeNull reports whether a row can have NULL. A load accepts it in any column but the start of a span.
func (v *Variables) MayBeNull(variable int) bool {
	if variable == Day || v.NeverNull != nil && v.NeverNull[variable-1] {
		return false
	}
	start, _, lasts := v.Schema.Ends()
	return v.IsNullable(variable) || !lasts || variable-1 != start
}

// Decode returns the value that a code stands for.
func (v *Variables) Decode(variable int, code uint32) expr.Value {
	if variable == Day {
		return expr.Whole(int64(v.TableDays.First) + int64(code))
	}
	switch c := &v.Schema.Columns[variable-1]; {
	case code == c.Size():
		return expr.Null
	case c.Type == schema.Category:
		return expr.String(c.Values[code])
	case c.Places == 0:
		return expr.Whole(c.Min + int64(code))
	default:
		return expr.Fraction(c.Min+int64(code), expr.PowerOfTen(c.Places))
	}
}

// PlainKey returns the key of GROUP BY on a column as it is, but for a stray group.
func (v *Variables) PlainKey(index int) scan.Key {
	key := scan.Key{Column: index, Groups: int(v.Size(index + 1))}
	if v.IsNullable(index + 1) {
		key.Groups++
	}
	return key
}
