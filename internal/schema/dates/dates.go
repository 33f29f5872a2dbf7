// Package dates finds the day of a date or a timestamp as an export spells it.
// It never guesses: a wrong guess would put a row in the wrong block.
package dates

import (
	"errors"
	"slices"
	"time"

	"ration/internal/day"
)

// The ways in which text can fail to name a day.
var (
	ErrUnreadable = errors.New("not a date")
	ErrAmbiguous  = errors.New("day, month and year can't be told apart for certain")
	ErrSwapped    = errors.New("that is a date only with day and month the other way round, so the format may be wrong")
	ErrShortYear  = errors.New("the year has two digits, so the century is unknown; export years with four")
	ErrSlot       = errors.New("what follows the time may be the end of an appointment and not an offset from UTC; export one time, with seconds before any offset")
	ErrZoneName   = errors.New("the zone is an abbreviation, which can stand for several offsets; export an offset such as -05:00, or local time without a zone")
)

// Earlier years are taken for mistakes.
const firstYear = 1000

// A Parser reads dates in one zone. It is safe for concurrent use.
type Parser struct {
	zone    *time.Location
	swapped format   // the declared one with day and month exchanged; nil if there is none
	formats []format // the declared one, if any, and then those that need no declaring
}

// NewParser returns a parser that reads the given format, which may be empty,
// and the spellings that have one meaning only. A time of day may follow any
// of them.
func NewParser(declared string, zone *time.Location) (*Parser, error) {
	if declared == "" {
		return &Parser{zone: zone, formats: evidentFormats}, nil
	}
	first, err := compile(declared)
	if err != nil {
		return nil, err
	}
	parser := &Parser{zone: zone, swapped: first.swapped(), formats: append([]format{first}, evidentFormats...)}
	if first.digitsOnly() {
		// Otherwise a mistyped DDMMYYYY could pass for YYYYMMDD.
		parser.formats = parser.formats[:len(parser.formats)-1]
	}
	return parser, nil
}

// ReadsMonths reports whether the declared format has no day, so that a date is the first of its month.
func (p *Parser) ReadsMonths() bool { return !slices.Contains(p.formats[0], partDay) }

// A Reading is what a date or a timestamp says.
type Reading struct {
	Day day.Day // in the parser's zone
	// Zoned says that the text has an offset, and Midnight that its time there is 00:00:00.
	// Programs that have no type for dates store one in that way, and mean Written.
	Zoned, Midnight bool
	Written         day.Day
	UnixSeconds     int64 // if Zoned
}

// Parse returns the day of text in the parser's zone.
func (p *Parser) Parse(text []byte) (day.Day, error) {
	reading, err := p.Read(text)
	return reading.Day, err
}

// Read reads text that has no surrounding space. A time without an offset is already local.
func (p *Parser) Read(text []byte) (Reading, error) {
	if len(text) > 0 && text[0] >= 'A' {
		text = text[len(weekdayPattern.Find(text)):]
	}
	for _, format := range p.formats {
		date, rest, ok := format.read(text)
		if !ok {
			continue
		}
		// A data frame with a gap writes 20261202 as 20261202.0.
		if len(rest) == 0 || string(rest) == ".0" {
			return Reading{Day: date}, nil
		}
		clock, err := readClock(rest)
		switch {
		case err == ErrUnreadable:
			continue
		case err != nil:
			return Reading{}, err
		case clock.zoned:
			instant := int64(date)*secondsPerDay + int64(clock.seconds-clock.offsetSeconds)
			return Reading{Day: p.Instant(instant), Zoned: true, Midnight: clock.seconds == 0, Written: date, UnixSeconds: instant}, nil
		}
		return Reading{Day: date + day.Day(clock.seconds/secondsPerDay)}, nil
	}
	if shortYearPattern.Match(text) {
		return Reading{}, ErrShortYear
	}
	if p.swapped == nil && ambiguousPattern.Match(text) {
		return Reading{}, ErrAmbiguous
	}
	if _, _, ok := p.swapped.read(text); ok {
		return Reading{}, ErrSwapped
	}
	return Reading{}, ErrUnreadable
}

const secondsPerDay = 24 * 60 * 60

// Instant returns the day, in the parser's zone, of a number of seconds since 1970 in UTC.
func (p *Parser) Instant(unixSeconds int64) day.Day {
	_, offsetSeconds := time.Unix(unixSeconds, 0).In(p.zone).Zone()
	return Local(unixSeconds + int64(offsetSeconds))
}

// HasNewZoneRules reports whether the zone's rules for a day have changed within the year before it.
// Clocks change on a weekday, so under unchanged rules the offset is that of 52 or else 53 weeks earlier.
func (p *Parser) HasNewZoneRules(of day.Day) bool {
	offset := func(weeksEarlier day.Day) int {
		_, seconds := (of - 7*weeksEarlier).Time().In(p.zone).Zone()
		return seconds
	}
	return offset(0) != offset(52) && offset(0) != offset(53)
}

// Local returns the day of a wall-clock time, counted in seconds since 1970.
func Local(seconds int64) day.Day {
	if seconds < 0 {
		seconds -= secondsPerDay - 1
	}
	return day.Day(seconds / secondsPerDay)
}

// YearsBetween counts whole years as an age does. Someone born on 29 February
// grows older on 1 March in other years.
func YearsBetween(from, to day.Day) int {
	fromYear, fromMonth, fromDay := from.Time().Date()
	toYear, toMonth, toDay := to.Time().Date()
	if toMonth < fromMonth || toMonth == fromMonth && toDay < fromDay {
		toYear--
	}
	return toYear - fromYear
}
