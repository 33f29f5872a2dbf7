package ingest

import (
	"bytes"
	"fmt"
	"math/bits"

	"ration/internal/day"
)

// A 32-bit float has no odd number as large as 20260303, so a date that has passed through one is up to a day off.
// CSV doesn't name its types, and only the lack of odd days shows it. See journal/bugs/float-dates-in-csv.md.

// evenDates are the dates of one field, for as long as each is a bare number, and an even day of its month.
type evenDates struct {
	hasSound bool
	days     map[day.Day]int64 // the rows of each
	example  doubt
}

func (e *evenDates) has(of day.Day) bool { return e.days[of] > 0 }

// takesOddDays reports whether a day's neighbours round to it. An odd number is midway between two floats, and goes to the multiple of 4.
func takesOddDays(of day.Day) bool { return of.Time().Day()%4 == 0 }

func (e *evenDates) note(of day.Day, text []byte, line int64, header string) {
	if e.hasSound {
		return
	}
	if e.has(of) {
		e.days[of]++
		return
	}
	number := bytes.TrimSuffix(text, []byte(".0"))
	if e.hasSound = string(number) != of.Time().Format("20060102") || of.Time().Day()%2 == 1; e.hasSound {
		return
	}
	if e.days == nil {
		e.days = map[day.Day]int64{}
	}
	e.days[of] = 1
	e.example.note(line, header, text)
}

func (e *evenDates) merge(other *evenDates) {
	e.hasSound = e.hasSound || other.hasSound
	if e.days == nil {
		e.days = map[day.Day]int64{}
	}
	for of, rows := range other.days {
		e.days[of] += rows
	}
	e.example.merge(other.example)
}

// areBeyondChance judges a file of so many rows. It goes by days of the month, since an export may put every birthday on the 16th.
func (e *evenDates) areBeyondChance(rows int64) bool {
	const manyDaysOfMonth = 10 // one sound column in 1,024 has that many, and no odd one
	var daysOfMonth uint32
	fillsWeek := false // no weekly schedule has every second day four times in a row
	for of := range e.days {
		daysOfMonth |= 1 << of.Time().Day()
		fillsWeek = fillsWeek || e.has(of+2) && e.has(of+4) && e.has(of+6)
	}
	return !e.hasSound && (bits.OnesCount32(daysOfMonth) >= manyDaysOfMonth || fillsWeek && rows >= manyRows)
}

// areLopsided tells rounding from a schedule of alternate days. The days that take odd ones have three quarters of the rows in one, and half in the other.
func (e *evenDates) areLopsided() bool {
	var taking, all int64
	for of, rows := range e.days {
		if all += rows; takesOddDays(of) {
			taking += rows
		}
	}
	return 8*taking > 5*all
}

// haveJustLeft reports whether no date is among some days, though one of those rounds to one of them. A night's file shows no more.
func (e *evenDates) haveJustLeft(days day.Range) bool {
	for of := range e.days {
		if days.Contains(of) {
			return false
		}
	}
	roundsOut := func(of day.Day) bool { return e.has(of) && takesOddDays(of) }
	return !e.hasSound && (roundsOut(days.First-1) || roundsOut(days.Last+1))
}

func (e *evenDates) stop(l *layout) error {
	return fmt.Errorf("%s: %s is %q, and no date in that column is odd, as after a 32-bit float has rounded 20260303 to 20260304; "+
		"export it as dates, text or integers, from the original source, %s", l.file.Where(e.example.line), e.example.header, e.example.text, confirmBadValues)
}

// checkEvenDates judges each file alone, and then the days of all of them, since a folder may have a file for each day.
func checkEvenDates(p *plan, l *layout, files []*habits) error {
	if p.options.AllowBadValues {
		return nil
	}
	var days evenDates
	hasDay := l == &p.visits && len(l.fields) > 0 && p.schema.HasEvents() // in its first field
	for _, file := range files {
		for field := range file.evenDates {
			if dates := &file.evenDates[field]; dates.areBeyondChance(file.rows) && (hasDay && field == 0 || dates.areLopsided()) {
				return dates.stop(l)
			}
		}
		if hasDay {
			days.merge(&file.evenDates[0])
		}
	}
	if days.haveJustLeft(p.options.Days) {
		return days.stop(l)
	}
	return nil
}
