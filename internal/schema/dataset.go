package schema

import (
	"errors"
	"fmt"
	"iter"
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
	// Vocabulary is nil if the dataset has none. No column is then a Concept.
	Vocabulary *Vocabulary
	Size       Size // zero if none is stated
	// MovesNoRows is only in the file of an update. It names the tables whose stored rows, on the steward's word,
	// would get the same days, patients and keys from this file.
	MovesNoRows []string

	// hiddenVocabulary has the VocabularyTables that Without has left out.
	hiddenVocabulary []string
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

// Columns yields every column with its table, table by table.
func (d *Dataset) Columns() iter.Seq2[*Schema, *Column] {
	return func(yield func(*Schema, *Column) bool) {
		for _, table := range d.Tables {
			for position := range table.Columns {
				if !yield(table, &table.Columns[position]) {
					return
				}
			}
		}
	}
}

// ColumnCount returns the number of columns in all tables, which is also the greatest column number.
func (d *Dataset) ColumnCount() (count int) {
	for _, table := range d.Tables {
		count += len(table.Columns)
	}
	return count
}

// NameOf names a column as people should see it: with its table, if there are several.
func (d *Dataset) NameOf(table *Schema, column *Column) string {
	if len(d.Tables) == 1 {
		return column.Name
	}
	return table.Name + "." + column.Name
}

// NumberColumns numbers the columns of a dataset that is about to be created, in order.
func (d *Dataset) NumberColumns() {
	var last uint32
	for _, table := range d.Tables {
		for position := range table.Columns {
			last++
			table.number(position, last)
		}
	}
}

func (s *Schema) number(position int, number uint32) {
	if number == uint32(position+1) {
		number = 0
	}
	s.Columns[position].Number = number
}

// add appends a table, and gives it all that the dataset's tables share.
func (d *Dataset) add(table Schema) *Schema {
	own := table.Unit
	table.Cap, table.Unlock, table.Unit, table.Position = d.Cap, d.Unlock, d.Unit, len(d.Tables)
	table.Unit.RowsPerDay, table.Unit.Source = own.RowsPerDay, own.Source
	d.Unit.RowsPerDay += own.RowsPerDay
	d.Tables = append(d.Tables, &table)
	return &table
}

// clone copies the tables and their columns. Code lists and lookups stay shared.
func (d *Dataset) clone() *Dataset {
	copied := *d
	copied.Tables, copied.Unit.RowsPerDay = nil, 0
	for _, table := range d.Tables {
		copied.add(*table).Columns = slices.Clone(table.Columns)
	}
	return &copied
}

// Validate checks everything that the rest of the system assumes of a dataset. A node calls it on every one that it is sent.
func (d *Dataset) Validate() error { return d.validate((*Schema).Validate) }

// ValidateNew is Validate for a dataset that is about to be created.
func (d *Dataset) ValidateNew() error {
	if len(d.MovesNoRows) > 0 {
		return errors.New("moves_no_rows is only for an update")
	}
	if err := d.validate((*Schema).ValidateNew); err != nil {
		return err
	}
	return d.CheckSize()
}

func (d *Dataset) validate(validateTable func(*Schema) error) error {
	if err := checkName("name", d.Name); err != nil {
		return err
	}
	if err := d.Size.validate(); err != nil {
		return err
	}
	if max(len(d.Tables), len(d.Lookups)) > MaxTables {
		return fmt.Errorf("a dataset may have %d tables, and as many lookups", MaxTables)
	}
	if count := d.ColumnCount(); count > MaxColumns {
		return fmt.Errorf("the schema has %d columns, and the limit is %d; leave out those that nobody will query", count, MaxColumns)
	}
	for _, table := range d.Tables {
		switch err := validateTable(table); {
		case err != nil && len(d.Tables) == 1:
			return err
		case err != nil:
			return fmt.Errorf("table %s: %w", table.Name, err)
		case d.Table(table.Name) != table:
			return fmt.Errorf("table %s is declared twice; remove one", table.Name)
		}
	}
	if !slices.ContainsFunc(d.Tables, func(table *Schema) bool { return !table.IsUndated() }) {
		return errors.New("a table of patients is read only together with one that has a day or a span; declare such a table too")
	}
	if slices.Contains(d.Lookups, nil) {
		return errors.New("a lookup is null; remove it")
	}
	for _, lookup := range d.Lookups {
		if err := lookup.validate(); err != nil {
			return fmt.Errorf("lookup %s: %w", lookup.Name, err)
		}
		if d.Lookup(lookup.Name) != lookup || d.Table(lookup.Name) != nil {
			return fmt.Errorf("%s names two tables or lookups; rename one", lookup.Name)
		}
	}
	return d.validateVocabulary()
}

// HasScopedID reports whether some column is Shared or Global, which a node of release 0.6 would not know.
func (d *Dataset) HasScopedID() bool {
	return slices.ContainsFunc(d.Tables, func(table *Schema) bool {
		return slices.ContainsFunc(table.Columns, func(c Column) bool { return c.Shared || c.Global })
	})
}
