package column

import (
	"slices"

	"ration/internal/schema"
)

// Recode returns rows as another revision of their schema has them. A column that they lack is
// NULL, and a value that the revision lacks goes where a load under it would have put it.
func (r Rows) Recode(from, to *schema.Schema) Rows {
	recoded := Rows{Patients: r.Patients, Former: r.Former, Codes: make([][]uint32, len(to.Columns))}
	for c := range to.Columns {
		column, at := &to.Columns[c], from.Index(to.Columns[c].Name)
		switch {
		case at < 0:
			recoded.Codes[c] = slices.Repeat([]uint32{column.Null()}, len(r.Patients))
		case slices.Equal(from.Columns[at].Values, column.Values):
			recoded.Codes[c] = r.Codes[at]
		default:
			newCode := translation(&from.Columns[at], column)
			recoded.Codes[c] = make([]uint32, len(r.Patients))
			for row, code := range r.Codes[at] {
				recoded.Codes[c][row] = newCode[code]
			}
		}
	}
	return recoded
}

// translation gives a category's new code for each old one.
func translation(from, to *schema.Column) (newCode []uint32) {
	codeOf, other := to.Coder(), to.Null()
	if to.Other != nil {
		other, _ = codeOf(*to.Other)
	}
	for _, value := range from.Values {
		code, declared := codeOf(value)
		if !declared {
			code = other
		}
		newCode = append(newCode, code)
	}
	return append(newCode, to.Null())
}

// Recode returns the bytes of a block as another revision of its schema has it.
func (b *Block) Recode(from, to *schema.Schema) ([]byte, error) {
	rows := b.Rows()
	rows.Former = ListedPatients(b.former)
	return Build(to, rows.Recode(from, to))
}
