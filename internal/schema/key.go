package schema

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// KeyNames returns the columns that together name a row. They may include the unit's and the day's.
func (s *Schema) KeyNames() []string {
	if s.Key != "" {
		return []string{s.Key}
	}
	return s.KeyColumns
}

// DeclaresKey reports whether the table's rows are uploaded and stored with a key's hash.
func (s *Schema) DeclaresKey() bool { return s.Key != "" || len(s.KeyColumns) > 0 }

// IsInKey reports whether a column is a part of the key.
func (s *Schema) IsInKey(column string) bool { return slices.Contains(s.KeyNames(), column) }

// DescribeKey names the key's columns, as in "claim_id and line".
func (s *Schema) DescribeKey() string { return strings.Join(s.KeyNames(), " and ") }

func (s *Schema) validateKey() error {
	if at := s.Index(s.Key); s.Key != "" && (at < 0 || s.Columns[at].Type != ID) {
		return fmt.Errorf("key is %q; name a column that has type: id, or list several, as in key: [%s, %[1]s]", s.Key, s.Unit.Column)
	}
	if len(s.KeyColumns) == 0 {
		return nil
	}
	if s.Key != "" || len(s.KeyColumns) == 1 {
		return errors.New("give either key, or at least two key_columns")
	}
	tellsPatientsApart := false
	for i, name := range s.KeyColumns {
		switch at := s.Index(name); {
		case slices.Index(s.KeyColumns, name) < i:
			return fmt.Errorf("the key has %s twice; remove one", name)
		case name == s.Unit.Column:
			tellsPatientsApart = true
		case name == s.Day.Column && s.HasEvents():
		case at < 0 || s.Columns[at].Name != name:
			return fmt.Errorf("the key has %q, which is no column of the table; declare it, or remove it from the key", name)
		case s.Columns[at].Derived() || s.Columns[at].ReadsPatientFile() || s.Columns[at].Type == Decimal:
			return fmt.Errorf("the key has %s, which is a decimal, or is not read from the row itself; remove it from the key", name)
		case s.Columns[at].Type == ID:
			tellsPatientsApart = true
		}
	}
	if !tellsPatientsApart {
		return fmt.Errorf("two patients' rows could have the same %s; add %s to the key, or a column that has type: id", s.DescribeKey(), s.Unit.Column)
	}
	return nil
}

// NumbersRowsOfEachPatient reports whether a column is in a key that needs the patient too, so that patients may share its values.
func (s *Schema) NumbersRowsOfEachPatient(column string) bool {
	return slices.Contains(s.KeyNames(), column) && slices.Contains(s.KeyNames(), s.Unit.Column)
}
