package schema

import (
	"strconv"
	"strings"

	"ration/internal/day"
	"ration/internal/vocabulary"
)

// Type is the kind of value that a column holds.
type Type string

// The column types.
const (
	Integer  Type = "integer"
	Decimal  Type = "decimal"
	Category Type = "category"
	Boolean  Type = "boolean"
	// Date is a day other than the row's own, such as that of a discharge. Min and Max are days since 1970.
	Date Type = "date"
	// ID names something that belongs to one patient, such as a visit, unless it is Shared. Its code is a hash, so a query
	// can only ask whether two rows of one patient have the same.
	ID Type = "id"
	// Concept is the ID of a concept in the dataset's Vocabulary. Its code is the ID, and SQL sees an integer.
	Concept Type = "concept"
	// Text is any text, which only a Lookup can hold.
	Text Type = "text"
)

// Column declares a finite domain. A value is stored as a code below Size:
// a number less Min, an index in Values, or 0 for false and 1 for true. The
// code equal to Size is NULL, and any column may hold it.
type Column struct {
	Name string `json:"name"`
	Type Type   `json:"type"`
	// Number is 0 if the column's number is its position plus 1. Ask Schema.ColumnNumber.
	Number uint32 `json:"number,omitempty"`

	// Min and Max bound a number, in units of 10^-Places. Both are included.
	Min    int64 `json:"min,omitempty"`
	Max    int64 `json:"max,omitempty"`
	Places int   `json:"places,omitempty"`

	Values []string `json:"values,omitempty"`
	// ValuesOf names an earlier column that has the same values. Only a Packed schema has it.
	// A column of another table is named as in visits.code.
	ValuesOf string `json:"values_of,omitempty"`

	// Domain is the domain_id of the concepts that a Concept is expected to hold. It only chooses the groups of a query that names none.
	Domain string `json:"domain,omitempty"`

	// Known has the vocabulary's IDs, and OfDomain those of the Domain, so that a load can report a Concept's others. Only the client of a load sets them.
	Known, OfDomain *vocabulary.IDSet `json:"-"`

	// Nullable has GROUP BY list a NULL group even if that may be empty.
	Nullable bool `json:"nullable,omitempty"`
	// Shared says that several patients can have the same ID, as they can a provider's. A query may then not take it for the patient.
	Shared bool `json:"shared,omitempty"`
	// Global says that no two sources give one value of this key to different patients.
	Global bool `json:"global,omitempty"`

	// The remaining fields matter only to loading. At most one of Source,
	// YearsBetween and DaysBetween is set; with none, the header is Name.
	Source       string   `json:"source,omitempty"`
	YearsBetween []string `json:"years_between,omitempty"`
	DaysBetween  []string `json:"days_between,omitempty"`
	Format       string   `json:"format,omitempty"` // of a date, or of the two, if it isn't the day's

	// Optional is set on a column that an update added. It is NULL in the rows of a file that lacks it.
	Optional bool `json:"optional,omitempty"`

	// Missing lists what a file writes for NULL, and Map other texts with the values that they
	// stand for. Other, if set, is where any further undeclared or unreadable value goes. In
	// Map and Other, the empty text is NULL.
	Missing    []string          `json:"missing,omitempty"`
	Map        map[string]string `json:"map,omitempty"`
	Other      *string           `json:"other,omitempty"`
	IgnoreCase bool              `json:"ignore_case,omitempty"` // of a category's values
	// OtherIsRare says that Other is for a few patients' new codes. A load stops if many rows would go there.
	OtherIsRare bool `json:"other_is_rare,omitempty"`
	// Literal says that a number or a date comes from a database's own export, and must compare as it did there.
	// A point is then a decimal mark, no value stands for a missing one, and a number between two codes gets the odd one.
	Literal bool `json:"literal,omitempty"`
}

// Numeric reports whether c holds integers or decimals.
func (c *Column) Numeric() bool { return c.Type == Integer || c.Type == Decimal }

// Bounded reports whether c's values run from Min to Max.
func (c *Column) Bounded() bool { return c.Numeric() || c.Type == Date || c.Type == Concept }

// Size returns the number of declared codes, which is at most MaxSize.
func (c *Column) Size() uint32 {
	switch c.Type {
	case Category:
		return uint32(len(c.Values))
	case Boolean:
		return 2
	case ID:
		return MaxSize
	}
	return uint32(c.Max - c.Min + 1)
}

// Groups returns the number of groups that the column has in GROUP BY.
func (c *Column) Groups() int {
	if c.Nullable {
		return int(c.Size()) + 1
	}
	return int(c.Size())
}

// Null returns the code of NULL.
func (c *Column) Null() uint32 { return c.Size() }

// AppendText appends the value of a code as a file would spell it. NULL is
// the empty text.
func (c *Column) AppendText(text []byte, code uint32) []byte {
	switch {
	case code >= c.Size():
		return text
	case c.Type == Category:
		return append(text, c.Values[code]...)
	case c.Type == Boolean:
		return strconv.AppendBool(text, code == 1)
	case c.Type == Date:
		return day.Day(c.Min + int64(code)).Append(text)
	}
	value := c.Min + int64(code)
	if value < 0 {
		text, value = append(text, '-'), -value
	}
	unit := powersOfTen[c.Places]
	text = strconv.AppendInt(text, value/unit, 10)
	if c.Places == 0 {
		return text
	}
	// Adding the unit pads the fraction with zeros behind a leading 1, which becomes the point.
	point := len(text)
	text = strconv.AppendInt(text, unit+value%unit, 10)
	text[point] = '.'
	return text
}

// Coder returns a function that gives the code of a value as a schema file would spell it.
func (c *Column) Coder() func(value string) (code uint32, declared bool) {
	named := map[string]uint32{"": c.Null()}
	for code, value := range c.Values {
		named[value] = uint32(code)
	}
	if c.Type == Boolean {
		named["false"], named["true"] = 0, 1
	}
	return func(value string) (uint32, bool) {
		if code, found := named[value]; found || !c.Bounded() {
			return code, found
		}
		number, err := parseScaled(value, c.Places)
		if c.Type == Date {
			var date day.Day
			date, err = day.Parse(value)
			number = int64(date)
		}
		return uint32(number - c.Min), err == nil && c.Min <= number && number <= c.Max
	}
}

var powersOfTen = [MaxPlaces + 1]int64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9}

// PatientHeader reports whether a source names a column of the patient file,
// as "patients.GENDER" does, and returns the header without that prefix.
func PatientHeader(source string) (header string, ok bool) {
	return strings.CutPrefix(source, "patients.")
}
