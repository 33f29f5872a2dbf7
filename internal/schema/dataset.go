package schema

import (
	"slices"
	"strings"

	"ration/internal/privacy"
)

// Dataset is what a schema file declares: one or more tables about the same patients, under one cap.
// It is immutable once it is in the catalog. An update makes a new Dataset, which only adds to the last.
type Dataset struct {
	Name   string
	Cap    privacy.Cap
	Unlock Unlock
	// Unit is that of every table. Its RowsPerDay is the sum of theirs: all that is kept of one patient-day.
	Unit Unit
	// Tables are in the order in which they were declared. Each repeats the dataset's Cap, Unlock and Unit,
	// and has its own Name, Day, Columns and Unit.RowsPerDay.
	Tables  []*Schema
	Lookups []*Lookup
}

// Of returns the dataset that has one table, and that table's name.
func Of(table *Schema) *Dataset {
	return &Dataset{Name: table.Name, Cap: table.Cap, Unlock: table.Unlock, Unit: table.Unit, Tables: []*Schema{table}}
}

// Table returns the named table, or nil.
func (d *Dataset) Table(name string) *Schema {
	if i := slices.IndexFunc(d.Tables, func(t *Schema) bool { return strings.EqualFold(t.Name, name) }); i >= 0 {
		return d.Tables[i]
	}
	return nil
}

// Lookup returns the named public table, or nil.
func (d *Dataset) Lookup(name string) *Lookup {
	if i := slices.IndexFunc(d.Lookups, func(l *Lookup) bool { return strings.EqualFold(l.Name, name) }); i >= 0 {
		return d.Lookups[i]
	}
	return nil
}

// DayCap returns the most that one day may spend, over all tables.
func (d *Dataset) DayCap() privacy.Rho { return d.Tables[0].DayCap() }

// ColumnNumber returns the number by which the ledger knows the column at a position. Numbers count from 1
// over all of a dataset's tables, and are never used again.
func (s *Schema) ColumnNumber(position int) uint32 {
	if number := s.Columns[position].Number; number != 0 {
		return number
	}
	return uint32(position + 1)
}

// ColumnByNumber returns the column with a number and its table, or two nils.
func (d *Dataset) ColumnByNumber(number uint32) (*Schema, *Column) {
	for _, table := range d.Tables {
		for position := range table.Columns {
			if table.ColumnNumber(position) == number {
				return table, &table.Columns[position]
			}
		}
	}
	return nil, nil
}
