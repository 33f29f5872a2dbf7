package ingest

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"ration/internal/day"
	"ration/internal/schema"
	"ration/internal/schema/dates"
)

// A program that has no type for dates stores 2 December as the midnight at its start, in some zone.
// Read as a real time, that midnight may be on 1 December in the schema's zone. Only the steward knows
// which is meant, so a load asks for --midnight if such timestamps fill a file's column, or one day of it.

// midnights counts timestamps that have an offset.
type midnights struct {
	all       int64
	realTimes int64 // those that are not written as midnight
	written   moved // those that are: at 00:00, or at midnight in the zone that --midnight names
	// foreign holds those that are midnight in another zone, such as Berlin's 23:00Z, by the minute of the day in UTC.
	foreign map[int64]*moved
	onHour  [24]int64 // all real times at a whole hour, by the hour in UTC
}

// moved counts midnights whose day in the schema's zone is not the date that they may stand for.
type moved struct {
	count int64
	first doubt
}

func (m *moved) merge(other *moved) {
	if other != nil {
		m.count += other.count
		m.first.merge(other.first)
	}
}

func (m *midnights) at(minute int64) *moved {
	if m.foreign == nil {
		m.foreign = map[int64]*moved{}
	}
	if m.foreign[minute] == nil {
		m.foreign[minute] = &moved{}
	}
	return m.foreign[minute]
}

func (m *midnights) merge(other *midnights) {
	m.all, m.realTimes = m.all+other.all, m.realTimes+other.realTimes
	m.written.merge(&other.written)
	for hour, count := range other.onHour {
		m.onHour[hour] += count
	}
	for minute, counted := range other.foreign {
		m.at(minute).merge(counted)
	}
}

// fieldOn is the position of a field, and a day in the schema's zone.
type fieldOn struct {
	field int
	day   day.Day
}

// oddMidnights are the minutes of a day in UTC, besides whole hours, at which some zone has midnight.
var oddMidnights = []int64{150, 210, 810, 870, 1050, 1095, 1110, 1170, 1230}

// secondOfDay returns a timestamp's time of day in UTC.
func secondOfDay(reading dates.Reading) int64 {
	return reading.UnixSeconds - dates.Local(reading.UnixSeconds).Time().Unix()
}

func isSomeMidnight(second int64) bool {
	return second%60 == 0 && (second%3600 == 0 || slices.Contains(oddMidnights, second/60))
}

// isForeignMidnight reports whether a timestamp may be another zone's midnight, whose date there is not its day here.
func isForeignMidnight(reading dates.Reading) bool {
	const farthestEast = 13 * 60 * 60
	return !reading.Midnight && isSomeMidnight(secondOfDay(reading)) && dates.Local(reading.UnixSeconds+farthestEast) != reading.Day
}

// dayOfInstant returns the day of a timestamp that has an offset, and counts it.
func (c *coder) dayOfInstant(position int, reading dates.Reading, text []byte, line int64) day.Day {
	reading = c.plan.inMidnightZone(reading)
	second := secondOfDay(reading)
	isWritten := reading.Midnight && reading.Written != reading.Day
	isForeign := isForeignMidnight(reading)
	counts := append(make([]*midnights, 0, 2), &c.midnights[position])
	if days := c.plan.options.Days; position > 0 || c.layout.ofPatients || reading.Day >= days.First-1 && reading.Day <= days.Last+1 {
		on := fieldOn{position, reading.Day}
		if c.midnightsOn[on] == nil {
			c.midnightsOn[on] = &midnights{}
		}
		counts = append(counts, c.midnightsOn[on])
	}
	for _, m := range counts {
		if m.all++; !reading.Midnight {
			m.realTimes++
		}
		if second%3600 == 0 && !reading.Midnight {
			m.onHour[second/3600]++
		}
		into := &m.written
		if isForeign {
			into = m.at(second / 60)
		}
		if isForeign || isWritten {
			into.count++
			into.first.note(line, c.layout.fields[position].header, text)
		}
	}
	if isWritten && c.plan.takesMidnightsForDates() {
		return reading.Written
	}
	return reading.Day
}

// inMidnightZone has a timestamp written in the zone that Options.Midnight names, if any.
func (p *plan) inMidnightZone(reading dates.Reading) dates.Reading {
	if p.midnightZone != nil {
		instant := time.Unix(reading.UnixSeconds, 0).In(p.midnightZone)
		reading.Written = day.Of(instant)
		reading.Midnight = day.Of(instant.Add(-time.Second)) != reading.Written
	}
	return reading
}

func (p *plan) takesMidnightsForDates() bool {
	return p.options.Midnight != "" && p.options.Midnight != MidnightIsInstant
}

// ofOneZone returns the foreign midnights of the zone that has the most. Summer time spreads them over two hours.
// Appointments are on the hour too, but they fill other hours alike, so midnights must far outnumber any other hour's times.
func (m *midnights) ofOneZone() (most moved) {
	const farMore = 5
	for _, minute := range slices.Sorted(maps.Keys(m.foreign)) {
		both, others := *m.foreign[minute], m.onHour
		others[minute/60], others[(minute/60+1)%24] = 0, 0
		if both.merge(m.foreign[(minute+60)%(24*60)]); both.count > max(most.count, farMore*slices.Max(others[:])) {
			most = both
		}
	}
	return most
}

// manyRows is more than a small clinic has on the hour in one morning.
const manyRows = 20

// checkColumn judges all of one file's column.
func (m *midnights) checkColumn(p *plan, l *layout, position int) error {
	foreign, fewest := m.ofOneZone(), int64(fewRows)
	if len(m.foreign) == 1 && p.schema.Unit.RowsPerDay == 1 { // or else one appointment may have several rows
		fewest = 3 // of eight slots in a day, that many appointments share one in 1 file of 64
	}
	if position == 0 && !l.ofPatients && p.schema.Files.Midnight == schema.MidnightAsks {
		fewest = 1
	}
	return m.ask(p, l, 2*m.written.count > m.all || m.written.count > 0 && m.realTimes == 0,
		foreign.count >= fewest && foreign.count == m.realTimes || foreign.count >= manyRows && 3*foreign.count > m.all)
}

func (m *midnights) ask(p *plan, l *layout, aboutWritten, aboutForeign bool) error {
	const sayOnce = ". The schema can say that for all files, as in files: {midnight: instant}"
	switch first := m.written.first; {
	case aboutWritten && p.options.Midnight == "":
		return fmt.Errorf("%s: %s is %q, one of many times at midnight, which is on another day in %s; "+
			"give --midnight date if these stand for the dates as written, or --midnight instant if they are real times"+sayOnce,
			l.file.Where(first.line), first.header, first.text, p.schema.Day.Zone)
	case aboutForeign && p.options.Midnight != MidnightIsInstant:
		first = m.ofOneZone().first
		return fmt.Errorf("%s: %s is %q, which is midnight in another zone than %s; if such times stand for dates there, "+
			"name that zone, as in --midnight Europe/Berlin, or give --midnight instant if they are real times"+sayOnce,
			l.file.Where(first.line), first.header, first.text, p.schema.Day.Zone)
	}
	return nil
}

// checkDaysOfMidnights judges each day of each column, since a source may have real times only before or since
// a change of system. The days are the schema's, so a clinic's closing time counts with the rest of its day.
func checkDaysOfMidnights(coders []*coder, files []*habits) error {
	plan, layout, days := coders[0].plan, coders[0].layout, map[fieldOn]*midnights{}
	for _, coder := range coders {
		for on, counted := range coder.midnightsOn {
			days[on] = cmp.Or(days[on], &midnights{})
			days[on].merge(counted)
		}
	}
	isMixed := make([]bool, len(layout.fields)) // some file has both midnights and real times in the field
	for _, file := range files {
		for field, m := range file.midnights {
			isMixed[field] = isMixed[field] || m.written.count > 0 && m.realTimes > 0
		}
	}
	for _, on := range slices.SortedFunc(maps.Keys(days), func(a, b fieldOn) int { return cmp.Or(a.field-b.field, cmp.Compare(a.day, b.day)) }) {
		m, foreign := days[on], days[on].ofOneZone()
		isPattern := m.written.count >= fewRows
		if err := m.ask(plan, layout, isPattern && 3*m.written.count > m.all, foreign.count >= manyRows && 2*foreign.count > m.all); err != nil {
			return err
		}
		areDates := isPattern && m.written.count > m.realTimes
		if first := m.written.first; plan.takesMidnightsForDates() && isMixed[on.field] && m.written.count > 0 && !areDates {
			return fmt.Errorf("%s: %s is %q, among real times, and --midnight %s would move it to another day; "+
				"export the dates without a time, and leave that flag out", layout.file.Where(first.line), first.header, first.text, plan.options.Midnight)
		}
	}
	return nil
}
