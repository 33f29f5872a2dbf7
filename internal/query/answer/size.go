package answer

import "ration/internal/query/expr"

const (
	// The bytes of a number in an answer: a noisy total has up to 39 digits, and
	// appendNumber keeps any other below 1e60.
	totalBytes, numberBytes, otherBytes = 42, 64, 16
	// cellPunctuation is the quotes, brackets and commas of a cell and its interval, or its null.
	cellPunctuation = 9
	// rowPunctuation includes the row's place among the partial ones.
	rowPunctuation = 16
	// headingBytes fits the unit and the names of the answer's fields.
	headingBytes = 1 << 10
)

// MostBytes bounds the size of an answer with these notes.
func (s *Select) MostBytes(notes []string) int64 {
	isTotal := func(c Column) bool { _, plain := s.PlainTotal(c); return plain }
	return s.mostBytes(min(s.Groups(), s.Limit), notes, s.PicksRows(), isTotal)
}

// MostBytes bounds the size of an answer with these notes.
func (o *Outer) MostBytes(notes []string) int64 {
	return o.mostBytes(o.Program.MostRows, notes, o.PicksRows(), func(Column) bool { return false })
}

// mostBytes bounds what encode writes for this many rows.
func (h *Heading) mostBytes(rows int, notes []string, picksRows bool, isTotal func(Column) bool) int64 {
	heading, row := headingBytes+expr.TextWidth(h.Unit.Column), rowPunctuation
	if picksRows { // see emptyRowsNotes
		heading, row = heading+len(PickedNote), row+len("250000, ")
	}
	for _, note := range notes {
		heading += expr.TextWidth(note) + cellPunctuation
	}
	for _, c := range h.Columns {
		heading += expr.TextWidth(c.Name) + cellPunctuation
		row += c.cellBytes(isTotal(c), h.hasInterval(c)) + cellPunctuation
	}
	return int64(heading) + int64(rows)*int64(row)
}

func (c Column) cellBytes(isTotal, hasInterval bool) int {
	const withInterval = 3
	switch {
	case isTotal:
		return withInterval * totalBytes
	case c.Noisy && c.Value.Type.IsNumber():
		return withInterval * numberBytes
	case hasInterval:
		return withInterval * max(c.Value.Width, otherBytes)
	case c.Value.Type.IsNumber():
		return numberBytes
	}
	return max(c.Value.Width, otherBytes)
}

// MostBytes bounds what the totals add to the size of an answer with no rows.
func (c *Cells) MostBytes() int64 { return int64(c.Groups * len(c.Statistics) * totalBytes) }
