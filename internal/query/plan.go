// Package query turns SQL into a scan, a cost and noise, and a scan's exact
// result into a noisy answer.
package query

import (
	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/schema"
)

// Error is a refusal. Position counts characters from 1, and is 0 if no place is at fault.
type Error struct {
	Code, Message string
	Position      int
}

func (e *Error) Error() string { return e.Message }

// Statement is a parsed query. It is immutable.
type Statement struct{ dataset string }

// Parse reads one SELECT statement.
func Parse(sql string) (*Statement, error) {
	return nil, &Error{Code: "unsupported", Message: "no SQL yet"}
}

// Dataset returns the name after FROM.
func (s *Statement) Dataset() string { return s.dataset }

// Days returns the first and last day that WHERE allows, or nil for an open end.
func (s *Statement) Days(table *schema.Schema) (first, last *day.Day, err error) {
	return nil, nil, nil
}

// Plan is a priced query. It is immutable.
type Plan struct {
	Days        day.Range
	Cost        privacy.Rho
	Noises      []privacy.Noise
	Scan        *column.Scan
	Fingerprint [32]byte
	Notes       []string
}

// ColumnError is the 95% half-width of a noisy column, or nil if it depends on the answer.
type ColumnError struct {
	Column string
	Error  *float64
}

// Prepare plans and prices a statement.
func Prepare(statement *Statement, table *schema.Schema, asked day.Range, ask privacy.Ask) (*Plan, error) {
	return nil, &Error{Code: "unsupported", Message: "no SQL yet"}
}

// Errors returns the accuracy of each noisy column.
func (p *Plan) Errors() []ColumnError { return nil }

// Release adds noise and returns the answer as a JSON object.
func (p *Plan) Release(exact *column.Partial) []byte { return nil }

// Rehearse returns what Release would on rows made up from the schema alone.
func (p *Plan) Rehearse() ([]byte, error) { return nil, nil }
