package schema

// Lookup is a public table, such as a list of code sets. It is part of the schema, and says nothing of any patient.
type Lookup struct {
	Name    string         `json:"name"`
	Columns []LookupColumn `json:"columns"` // at least one
}

// LookupColumn has one value for each of its lookup's rows.
type LookupColumn struct {
	Name string `json:"name"`
	Type Type   `json:"type"` // Text, Integer, Decimal, Boolean or Date
	// Values are spelled as SQL writes them, without quotes: -1.5, true or 2026-12-01. The empty text is NULL.
	Values []string `json:"values"`
}

// Len returns the number of rows.
func (l *Lookup) Len() int { return len(l.Columns[0].Values) }
