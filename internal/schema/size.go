package schema

import (
	"fmt"

	"go.yaml.in/yaml/v3"
)

// Size is how large a steward expects a dataset to become. It is public, and limits nothing.
// The store divides the dataset for that size at once, where it would otherwise wait for the rows.
type Size struct {
	Patients int `json:"patients"`
	Rows     int `json:"rows"` // of all tables
}

// A dataset's divisions are never joined again, so these catch a slip of some digits.
const mostStatedPatients, mostStatedRows = 100_000_000, 30_000_000_000

func (p *parser) size(node *yaml.Node) Size {
	fields := p.fields(node, "size", "patients rows", "")
	return Size{Patients: p.integer(fields["patients"]), Rows: p.integer(fields["rows"])}
}

func (s Size) validate() error {
	if s.Patients < 0 || s.Patients > mostStatedPatients || s.Rows < s.Patients || s.Rows > mostStatedRows {
		return fmt.Errorf("size has %d patients and %d rows; write up to %d patients, and from one row for each up to %d in all",
			s.Patients, s.Rows, mostStatedPatients, mostStatedRows)
	}
	return nil
}
