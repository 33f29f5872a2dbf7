package ingest

import (
	"bytes"

	"ration/internal/day"
	"ration/internal/schema"
)

// A dateVocabulary is what the schema says that the texts of a date mean. Each value is a day, or noDate.
type dateVocabulary struct {
	namedDates   map[string]uint32 // the column's missing and map
	missingDates []day.Day         // those of missing that are dates, which match in any spelling
	otherDate    *uint32           // for every unreadable text
	isLiteral    bool              // 1900-01-01 and 9999-12-31 are dates like any other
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
