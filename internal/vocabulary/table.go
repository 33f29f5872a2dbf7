// Package vocabulary is the file that holds OMOP's three public tables of concepts, with the indexes that queries need.
//
// The file never changes, and the same rows give the same bytes in whatever order they come. It is read where it lies,
// so a node can map it, and keeps in memory only the pages that queries use.
//
// A row has one or two concept IDs, by which it can be found. A concept also has a name and a code. All other columns have
// few combinations of values, and each combination is stored once, as the row's traits.
package vocabulary

import (
	"slices"
	"strings"
)

// Table is one of the three.
type Table int

// The tables, in the order of the file.
const (
	Concept Table = iota
	Ancestor
	Relationship
)

// Kind is the type of a column's values.
type Kind uint8

// The kinds.
const (
	Integer Kind = iota
	Text
	Date
)

// Column is a column of the common data model.
type Column struct {
	Name string
	Kind Kind
	// Optional columns are NULL if a steward's file lacks them.
	Optional bool
}

// MaxID is the greatest integer that the model's columns can hold.
const MaxID = 1<<31 - 1

// MaxTextBytes bounds a value. The model allows a name 255 characters, and some sites' are longer.
const MaxTextBytes = 4000

// Names has the name of each Table.
var Names = []string{"concept", "concept_ancestor", "concept_relationship"}

// The positions of the columns of Concept that are neither its ID nor among its traits.
const (
	NameColumn = 1
	CodeColumn = 6
)

var columns = [][]Column{
	Concept: {
		{"concept_id", Integer, false}, {"concept_name", Text, false}, {"domain_id", Text, true}, {"vocabulary_id", Text, true}, {"concept_class_id", Text, true},
		{"standard_concept", Text, true}, {"concept_code", Text, true}, {"valid_start_date", Date, true}, {"valid_end_date", Date, true}, {"invalid_reason", Text, true},
	},
	Ancestor: {
		{"ancestor_concept_id", Integer, false}, {"descendant_concept_id", Integer, false},
		{"min_levels_of_separation", Integer, true}, {"max_levels_of_separation", Integer, true},
	},
	Relationship: {
		{"concept_id_1", Integer, false}, {"concept_id_2", Integer, false}, {"relationship_id", Text, false},
		{"valid_start_date", Date, true}, {"valid_end_date", Date, true}, {"invalid_reason", Text, true},
	},
}

// TableNamed finds a table by its name, in any case.
func TableNamed(name string) (t Table, found bool) {
	t = Table(slices.Index(Names, strings.ToLower(name)))
	return t, t >= 0
}

func (t Table) String() string { return Names[t] }

// Columns returns the table's columns in the model's order. The caller does not change them.
func (t Table) Columns() []Column { return columns[t] }

// IDs returns how many of the table's first columns hold concept IDs.
func (t Table) IDs() int {
	if t == Concept {
		return 1
	}
	return 2
}

// IsTrait reports whether the column at a position is among a row's traits.
func (t Table) IsTrait(position int) bool {
	return position >= t.IDs() && (t != Concept || position != NameColumn && position != CodeColumn)
}

// MayBeNull reports whether the model lets a column be NULL. The other texts are names and codes, which may well be NA or None.
func (c Column) MayBeNull() bool {
	return c.Optional && c.Kind != Text || c.Name == "standard_concept" || c.Name == "invalid_reason"
}
