package query

import (
	"fmt"
	"slices"

	"ration/internal/query/expr"
	"ration/internal/schema"
)

// notebook writes a plan's notes.
type notebook struct {
	notes   *[]string
	rules   *expr.Rules            // the plan's
	notesOf map[*schema.Column]int // how many, see noteOf
}

// maxNotes keeps a long list of misspelt values from swelling the answer. It holds for each
// column, and under sampler 1 for all notes together.
const maxNotes = 8

// note reports whether it added a note.
func (b *notebook) note(format string, args ...any) bool {
	text := fmt.Sprintf(format, args...)
	if slices.Contains(*b.notes, text) {
		return false
	}
	if len(*b.notes) >= maxNotes {
		b.rules.ChangedIn(expr.Sampler030)
		if !b.rules.Has(expr.Sampler030) {
			return false
		}
	}
	*b.notes = append(*b.notes, text)
	return true
}

// noteOf notes a value or a pattern that a category lacks.
func (b *notebook) noteOf(c *schema.Column, format string, args ...any) {
	if b.notesOf[c] > maxNotes {
		return
	}
	if b.notesOf[c] == maxNotes && !slices.Contains(*b.notes, fmt.Sprintf(format, args...)) {
		format, args = "Further values or patterns match no declared value of %s.", []any{c.Name}
	}
	if b.notesOf == nil {
		b.notesOf = map[*schema.Column]int{}
	}
	if b.note(format, args...) {
		b.notesOf[c]++
	}
}
