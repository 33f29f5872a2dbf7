// Package schema describes a dataset: its cap, its protected unit, and the
// declared domain of every column. Everything in a schema is public, so
// nothing in it may come from the rows.
package schema

import (
	"strings"

	"ration/internal/privacy"
)

// Schema is one table of a Dataset. It is self-contained: code lists are inlined and the cap is computed, so
// its JSON form means the same on every node and in every later version.
// Names are in lower case.
type Schema struct {
	Name    string      `json:"name"`
	Cap     privacy.Cap `json:"cap"`
	Unlock  Unlock      `json:"unlock"`
	Unit    Unit        `json:"unit"`
	Day     Day         `json:"day"`
	Columns []Column    `json:"columns"` // in the order of the schema file; without the unit and the day

	// PatientKey is the header of the patient ID in the patient file. It is
	// empty when no column comes from such a file.
	PatientKey string `json:"patient_key,omitempty"`

	// Key names a column of type ID that tells one row from its patient's others, so that a source can correct it. It may be empty.
	Key string `json:"key,omitempty"`
	// KeyColumns takes the place of Key if several columns together do that. Ask KeyNames.
	KeyColumns []string `json:"key_columns,omitempty"`
	// Moves is set by updates.
	Moves Moves `json:"moves,omitempty"`
	RowLimits
	Files Files `json:"files,omitzero"`

	// Position is the table's index in Dataset.Tables. Stored files and calls name a table by it.
	Position int `json:"-"`
	// OnBlocks says that the dataset had yet to migrate from day blocks, so that a job of this revision may have paid
	// their price of time. The catalog sets it, and never changes it for a revision.
	OnBlocks bool `json:"-"`
	// ReservesShapes says that every job of this revision leaves shape.ReservedShare of its charge unused, and that loads
	// count patients by class. The catalog sets it alike in all tables, and in all later revisions.
	ReservesShapes bool `json:"-"`
}

// Unlock says when a block's budget becomes available.
type Unlock string

// The ways to unlock.
const (
	Paced     Unlock = "paced"
	Immediate Unlock = "immediate"
)

// Day names the column that decides a row's block. A table of patients or of spans has none: see kinds.go.
type Day struct {
	Column string `json:"column"`
	Zone   string `json:"zone"`
	Format string `json:"format,omitempty"`
	Source string `json:"source,omitempty"` // the header in a file, if it isn't Column
	Span   Span   `json:"span,omitzero"`
}

// Index returns the position in Columns of the named column, or -1.
func (s *Schema) Index(name string) int {
	for i := range s.Columns {
		if strings.EqualFold(s.Columns[i].Name, name) {
			return i
		}
	}
	return -1
}

// DayCap returns the most that one day may spend. If Cap is a patient's, a day has one of
// DaysPerYear equal parts, rounded down and metered at the order that is best for the whole.
func (s *Schema) DayCap() privacy.Rho {
	return s.Cap.Rho / privacy.Rho(max(1, s.Unit.DaysPerYear))
}

// Sizing gives the noise on the counts that size the dataset's storage.
func (s *Schema) Sizing() privacy.Sizing { return privacy.Sizing{DayCap: s.DayCap()} }
