package ingest

import (
	"bytes"
	"slices"
	"time"

	"ration/internal/day"
	"ration/internal/schema"
)

// A dateVocabulary is what the schema says that the texts of a date mean. Each value is a day, or noDate.
type dateVocabulary struct {
	namedDates   map[string]uint32 // the column's missing and map
	missingDates []day.Day         // those of missing that are dates, which match in any spelling
	otherDate    *uint32           // for every unreadable text
	isLiteral    bool              // 1900-01-01 and 9999-12-31 are dates like any other
	declared     day.Range         // the bounds of a column of dates
}

// nameDates fills in the dateVocabulary of a field that has its parsers.
func (f *field) nameDates(column *schema.Column) {
	codeOf := column.Coder()
	dateOf := func(value string) uint32 {
		if code, _ := codeOf(value); code != column.Null() {
			return uint32(column.Min + int64(code))
		}
		return noDate
	}
	f.namedDates, f.missingDates, f.isLiteral = map[string]uint32{}, column.MissingDates(), column.Literal
	if column.Type == schema.Date {
		f.declared = day.Range{First: day.Day(column.Min), Last: day.Day(column.Max)}
	}
	for _, text := range column.Missing {
		f.namedDates[text] = noDate
		if reading, err := f.readDate([]byte(text)); err == nil {
			f.missingDates = append(f.missingDates, reading.Day)
		}
	}
	for text, value := range column.Map {
		f.namedDates[text] = dateOf(value)
	}
	if column.Other != nil {
		f.otherDate = new(dateOf(*column.Other))
	}
}

// standsForNone reports whether a date is a placeholder. Within a column's own bounds, only the usual ones are.
func (f *field) standsForNone(date day.Day) bool {
	return !f.isLiteral && isPlaceholder(date) && (!f.declared.Contains(date) || isUsualPlaceholder(date))
}

// isUsualPlaceholder is true of the first days of programs' calendars, of the turn of a century, and of the year 9999.
func isUsualPlaceholder(date day.Day) bool {
	year, month, dayOfMonth := date.Time().Date()
	isTurnOfYear := month == time.January && dayOfMonth == 1 || month == time.December && dayOfMonth == 31
	return isTurnOfYear && (year+1)%100 <= 1 || year <= 1 || year == 9999 || slices.Contains(usualPlaceholders, date)
}

var usualPlaceholders = []day.Day{
	day.Date(1601, 1, 1), day.Date(1753, 1, 1), day.Date(1840, 12, 31), day.Date(1858, 11, 17), day.Date(1899, 12, 29), day.Date(1899, 12, 30), day.Date(4712, 12, 31),
}

// date reads a date in the field at a position.
func (c *coder) date(position int, text []byte, line int64) (uint32, Problem, error) {
	f := &c.layout.fields[position]
	if date, isNamed := f.namedDates[string(text)]; isNamed {
		return date, 0, nil
	}
	date, problem, err := c.writtenDate(position, text, line)
	switch {
	case problem != Unreadable || f.otherDate == nil || f.checkEncoding(text) != nil:
		return date, problem, err
	case f.mayBeRealDate(text):
		return *f.otherDate, OtherDate, nil
	}
	return *f.otherDate, Other, nil
}

// mayBeRealDate is false of the unreadable texts that stand for no date: words, 0000-00-00, 1900-01-01 and anything of the year 9999.
func (f *field) mayBeRealDate(text []byte) bool {
	_, err := f.readDate(plainText(text))
	return err != nil && bytes.ContainsAny(text, "12345678") && len(text) > len("-999") && !bytes.Contains(text, []byte("9999"))
}

// otherIsNull reports whether unreadable texts become NULL by the schema's other. A category's are only undeclared, as all of a sound file's may be.
func (f *field) otherIsNull() bool {
	return f.otherDate != nil && *f.otherDate == noDate || f.other != nil && *f.other == f.column.Null() && f.column.Type != schema.Category
}
