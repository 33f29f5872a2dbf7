package schema

import (
	"slices"
	"strings"
)

// A Part of a dataset is a column, or a whole table or lookup if Column is empty, or the whole dataset if Table is empty too.
type Part struct{ Table, Column string }

// Hidden lists the parts of a dataset that somebody may not query.
type Hidden []Part

// Covers reports whether a part is hidden, by itself or with what it belongs to.
func (h Hidden) Covers(table, column string) bool {
	matches := func(hidden, name string) bool { return hidden == "" || strings.EqualFold(hidden, name) }
	return slices.ContainsFunc(h, func(part Part) bool { return matches(part.Table, table) && matches(part.Column, column) })
}

// CoversAll reports whether every table of a dataset is hidden.
func (h Hidden) CoversAll(d *Dataset) bool {
	return !slices.ContainsFunc(d.Tables, func(table *Schema) bool { return !h.Covers(table.Name, "") })
}

// Without returns the dataset as it looks without some parts, or nil if that leaves no table.
// The rest moves to other positions, so the result is for describing, and never for a scan.
func (d *Dataset) Without(hidden Hidden) *Dataset {
	if hidden == nil {
		return d
	}
	if hidden.CoversAll(d) {
		return nil
	}
	visible := *d
	visible.Tables, visible.Unit.RowsPerDay = nil, 0
	visible.Lookups = slices.DeleteFunc(slices.Clone(d.Lookups), func(l *Lookup) bool { return hidden.Covers(l.Name, "") })
	visible.hiddenVocabulary = slices.DeleteFunc(slices.Clone(VocabularyTables), func(name string) bool { return !hidden.Covers(name, "") })
	for _, whole := range d.Tables {
		if hidden.Covers(whole.Name, "") {
			continue
		}
		table := visible.add(*whole)
		table.Columns = slices.DeleteFunc(slices.Clone(table.Columns), func(c Column) bool { return hidden.Covers(table.Name, c.Name) })
		if slices.ContainsFunc(table.KeyNames(), func(column string) bool { return hidden.Covers(table.Name, column) }) {
			table.Key, table.KeyColumns = "", nil
		}
	}
	return &visible
}

// WithStandIns returns the dataset with an ID in the place of each hidden column. An ID declares no values and no bounds.
func (d *Dataset) WithStandIns(hidden Hidden) *Dataset {
	blinded := d.clone()
	for _, table := range blinded.Tables {
		for i, c := range table.Columns {
			if hidden.Covers(table.Name, c.Name) {
				table.Columns[i] = Column{Name: c.Name, Number: c.Number, Type: ID}
			}
		}
	}
	return blinded
}
