// Package answer turns a scan's exact totals into a noisy answer. It has no clock, disk or network, and it parses and prices nothing.
//
// The planner describes an answer by filling in a Form, which is immutable from then on and depends on no row. A Form has
// statistics, which are integers with known sensitivities. Noise is added to those (noise.go, rank.go), and all else is computed
// from the noisy integers: estimates and their intervals (estimate.go), the rows that are shown (rows.go) and their text (encode.go).
package answer

import (
	"ration/internal/privacy"
	"ration/internal/query/expr"
	"ration/internal/scan"
	"ration/internal/schema"
)

// A Form is a kind of answer: a Select, an Outer query over several, or the Cells of a shared table.
// Wherever it is given noises, there is one for each of its statistics, in their order.
type Form interface {
	// Release returns the answer as a canonical JSON object. The same Job gives the same bytes, on any processor and in any later release.
	Release(Job) []byte
	// Errors returns the accuracy of each noisy column.
	Errors([]privacy.Noise) []ColumnError
	// PicksRows reports whether noisy values decide which rows the answer has, so that its intervals are widened.
	PicksRows() bool
}

// A Job is all that an answer takes beside its Form.
type Job struct {
	Scans  []Scanned // in the order of the Form's parts
	Noises []privacy.Noise
	Seed   privacy.Seed
	Data   []byte   // names the data that was scanned
	Notes  []string // must be public facts
	// Progress is needed only by a Study.
	Progress *Progress
}

// Scanned is the result of one scan. It is secret.
type Scanned struct {
	Exact    *scan.Partial
	PlanHash [16]byte // of the plan whose scan it was
}

// ColumnError is the accuracy of a noisy column.
type ColumnError struct {
	Column string
	// Error is the 95% half-width of each cell, or nil if it depends on the answer. That of a
	// mean or a rate is for groups of the least size that was stated.
	Error *float64
}

// Heading is what an answer says about all of its rows.
type Heading struct {
	Columns []Column
	Unit    *schema.Unit
	// UnitText describes the unit in place of Unit's own words, unless it is empty.
	UnitText string
	// Rules are those of the plan, and are only read here.
	Rules *expr.Rules
}

// Column is one column of an answer.
type Column struct {
	Name  string
	Value *expr.Node // of a group's slots
	Noisy bool       // Value reads an aggregate
}

// IsRanked reports whether a noisy value is a date, or a text that an aggregate gives as it is. From sampler 6 on, it has an interval.
func IsRanked(value *expr.Node) bool {
	return value.Type == expr.Date || value.Type == expr.Text && value.Op == expr.Variable
}

func (h *Heading) hasInterval(c Column) bool {
	return c.Noisy && (c.Value.Type.IsNumber() || IsRanked(c.Value) && h.Rules.Has(expr.Sampler070))
}

func (h *Heading) errors(errorOf func(column int) *float64) []ColumnError {
	errors := []ColumnError{}
	for i, c := range h.Columns {
		if c.Noisy {
			errors = append(errors, ColumnError{c.Name, errorOf(i)})
		}
	}
	return errors
}
