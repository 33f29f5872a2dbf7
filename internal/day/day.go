// Package day names calendar days and inclusive ranges of them. A day is the
// unit in which records are stored and privacy budget is metered.
package day

import (
	"fmt"
	"time"
)

// Day counts days since 1970-01-01. Earlier days are negative.
type Day int32

const secondsPerDay = 24 * 60 * 60

// Undated is 0001-01-01, under which a table of patients is loaded and stored. No other load names it, and it has no budget.
const Undated Day = -719162

// UndatedRange has only that day.
var UndatedRange = Range{Undated, Undated}

// Date returns the day of a calendar date.
func Date(year int, month time.Month, dayOfMonth int) Day {
	return Day(time.Date(year, month, dayOfMonth, 0, 0, 0, 0, time.UTC).Unix() / secondsPerDay)
}

// Of returns the day that t falls on in t's own location.
func Of(t time.Time) Day { return Date(t.Date()) }

// Parse reads a date written as 2026-12-01.
func Parse(text string) (Day, error) {
	t, err := time.Parse(time.DateOnly, text)
	if err != nil {
		return 0, fmt.Errorf("%q is not a date like 2026-12-01", text)
	}
	return Of(t), nil
}

// Time returns midnight UTC at the start of d.
func (d Day) Time() time.Time { return time.Unix(int64(d)*secondsPerDay, 0).UTC() }

// NewYear returns 1 January of d's year, or of so many years later.
func (d Day) NewYear(later int) Day { return Date(d.Time().Year()+later, time.January, 1) }

// IsNewYear reports whether d is a 1 January.
func (d Day) IsNewYear() bool { return d.Time().YearDay() == 1 }

func (d Day) String() string { return d.Time().Format(time.DateOnly) }

// Append appends d as Parse reads it.
func (d Day) Append(text []byte) []byte {
	year, month, date := d.Time().Date()
	if year < 0 || year > 9999 {
		return d.Time().AppendFormat(text, time.DateOnly)
	}
	// Every date of a Parquet file comes this way, and reading a layout takes several times as long.
	digit := func(number int) byte { return '0' + byte(number%10) }
	return append(text, digit(year/1000), digit(year/100), digit(year/10), digit(year), '-', digit(int(month)/10), digit(int(month)), '-', digit(date/10), digit(date))
}

// MarshalText writes d as Parse reads it.
func (d Day) MarshalText() ([]byte, error) { return d.Append(nil), nil }

// UnmarshalText reads d as Parse does.
func (d *Day) UnmarshalText(text []byte) (err error) {
	*d, err = Parse(string(text))
	return err
}

// Range holds the days from First to Last, both included. It is empty when
// Last is before First.
type Range struct {
	First, Last Day
}

// All has every day that Parse can read.
var All = Range{First: Date(0, time.January, 1), Last: Date(9999, time.December, 31)}

// Len returns the number of days in r.
func (r Range) Len() int { return max(0, int(r.Last)-int(r.First)+1) }

// NewYears returns how many days of r are a 1 January.
func (r Range) NewYears() int { return max(0, r.Last.Time().Year()-(r.First-1).Time().Year()) }

// Contains reports whether d is in r.
func (r Range) Contains(d Day) bool { return r.First <= d && d <= r.Last }

// Intersect returns the days that are in both ranges.
func (r Range) Intersect(other Range) Range {
	return Range{max(r.First, other.First), min(r.Last, other.Last)}
}

func (r Range) String() string {
	if r.First == r.Last {
		return r.First.String()
	}
	return r.First.String() + " to " + r.Last.String()
}
