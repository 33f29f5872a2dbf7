package ingest

import (
	"slices"
	"unicode"
)

// A line above the header is a title, or else a row of another export, whose columns may be in any order.
// One that has an ID and a day of the load could be either, whatever else it has or lacks, so the load asks.

// holdsRecord reports whether one of some texts is like the IDs below the header, and the others have that row's values.
func (p *plan) holdsRecord(l *layout, texts, ids []string) bool {
	for i, text := range texts {
		if isBlank([]byte(text)) || !slices.ContainsFunc(ids, func(id string) bool { return outlineOf(id) == outlineOf(text) }) {
			continue
		}
		isAboutAsLong := slices.ContainsFunc(ids, func(id string) bool { return len(id)-1 <= len(text) && len(text) <= len(id)+1 })
		hasDay, hasValues, hasCode := p.findValues(l, slices.Concat(texts[:i], texts[i+1:]))
		if hasValues && hasCode || (hasDay || hasValues) && isAboutAsLong && outlineOf(text).hasDigits {
			return true
		}
	}
	return false
}

// findValues reports whether texts have a day that is being loaded, and a field for each column, or else nothing but values.
// hasDay is false if the file has no days. hasCode says that one of the texts is a category's, which a title hardly has.
func (p *plan) findValues(l *layout, texts []string) (hasDay, hasValues, hasCode bool) {
	all := len(texts)
	texts = slices.DeleteFunc(texts, func(text string) bool { return isBlank([]byte(text)) })
	hasAll, before, blanks := true, len(texts), all-len(texts)
	for position := range l.fields {
		f, isDay := &l.fields[position], position == 0 && !l.ofPatients
		if isDay && p.schema.IsUndated() {
			continue
		}
		i := slices.IndexFunc(texts, func(text string) bool {
			return f.canRead([]byte(text)) && (!isDay || !p.isOfOtherDay(f, text))
		})
		switch {
		case i >= 0:
			_, isNamed := f.named[texts[i]]
			hasDay, hasCode = hasDay || isDay, hasCode || isNamed && outlineOf(texts[i]).hasLetters
			texts = slices.Delete(texts, i, i+1)
		case isDay:
			return false, false, false
		case f.optional || f.other != nil:
		case f.nullable && blanks > 0:
			blanks--
		default:
			hasAll = false
		}
	}
	return hasDay, len(texts) < before && (hasAll || len(texts) == 0), hasCode
}

// isOfOtherDay reports whether an event of some date would be skipped in any case.
func (p *plan) isOfOtherDay(day *field, text string) bool {
	reading, err := day.readDate([]byte(text))
	return err == nil && p.schema.HasEvents() && !p.options.Days.Contains(reading.Day)
}

// An outline is what a sender's IDs usually have in common.
type outline struct {
	marks                 string // all but the letters and digits
	hasLetters, hasDigits bool
}

func outlineOf(id string) (o outline) {
	for _, r := range id {
		switch {
		case unicode.IsLetter(r):
			o.hasLetters = true
		case unicode.IsDigit(r):
			o.hasDigits = true
		default:
			o.marks += string(r)
		}
	}
	return o
}
