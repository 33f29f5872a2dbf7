package expr

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"ration/internal/day"
)

// The dates that can be written or declared.
var (
	FirstDay = day.Date(1, time.January, 1)
	LastDay  = day.Date(9999, time.December, 31)
)

func date(number int64) Value {
	return pick(int64(FirstDay) <= number && number <= int64(LastDay), Whole(number), Null)
}

// farDate is date for a result of arithmetic. It is NULL only where PostgreSQL fails.
func farDate(number int64) Value {
	const first, last = -2_440_588, 2_145_042_905 // 24 November 4714 BC, and the end of the year 5,874,897
	return pick(first <= number && number <= last, Whole(number), Null)
}

// withoutYearZero makes a function count years as PostgreSQL does, where 1 BC is -1.
func withoutYearZero(f *Function) func(d, _ Value) Value {
	return func(d, _ Value) Value {
		year := f.apply(d, Null)
		return pick(year.Int() > 0, year, Whole(year.Int()-1))
	}
}

// DateText writes a date as PostgreSQL does.
func (v Value) DateText() string {
	if t := v.Day().Time(); t.Year() <= 0 {
		return fmt.Sprintf("%04d%s BC", 1-t.Year(), t.Format("-01-02"))
	}
	return v.Day().String()
}

// Day returns a date as a day.
func (v Value) Day() day.Day { return day.Day(v.numerator) }

// weekStart returns the latest day up to d that is the given weekday.
func weekStart(d day.Day, first time.Weekday) day.Day {
	sinceFirst := int(d) + int(time.Thursday-first) // day 0 was a Thursday
	return d - day.Day((sinceFirst%7+7)%7)
}

// midweek returns the fourth day of d's week. Both an ISO week, which starts on
// Monday, and a CDC week, which starts on Sunday, belong to that day's year.
func midweek(d day.Day, first time.Weekday) time.Time { return (weekStart(d, first) + 3).Time() }

func weekNumber(d day.Day, first time.Weekday) int { return (midweek(d, first).YearDay()-1)/7 + 1 }

func monthsStart(d day.Day, months time.Month) int {
	year, month, _ := d.Time().Date()
	return int(day.Date(year, month-(month-1)%months, 1))
}

func ofDate(f func(day.Day) int, monotone func(a, b Range) bool, periodic bool) *Function {
	return &Function{apply: func(v, _ Value) Value { return Whole(int64(f(v.Day()))) }, monotone: monotone, Periodic: periodic}
}

var truncations = map[string]*Function{
	"day":     ofDate(func(d day.Day) int { return int(d) }, always, false),
	"week":    ofDate(func(d day.Day) int { return int(weekStart(d, time.Monday)) }, always, true),
	"epiweek": ofDate(func(d day.Day) int { return int(weekStart(d, time.Sunday)) }, always, true),
	"month":   ofDate(func(d day.Day) int { return monthsStart(d, 1) }, always, true),
	"quarter": ofDate(func(d day.Day) int { return monthsStart(d, 3) }, always, true),
	"year":    ofDate(func(d day.Day) int { return monthsStart(d, 12) }, always, true),
}

var fields = map[string]*Function{
	"year":    ofDate(func(d day.Day) int { return d.Time().Year() }, always, true),
	"quarter": ofDate(func(d day.Day) int { return int(d.Time().Month()+2) / 3 }, nil, true),
	"month":   ofDate(func(d day.Day) int { return int(d.Time().Month()) }, nil, true),
	"week":    ofDate(func(d day.Day) int { return weekNumber(d, time.Monday) }, nil, true),
	"isoyear": ofDate(func(d day.Day) int { return midweek(d, time.Monday).Year() }, always, true),
	"epiweek": ofDate(func(d day.Day) int { return weekNumber(d, time.Sunday) }, nil, true),
	"epiyear": ofDate(func(d day.Day) int { return midweek(d, time.Sunday).Year() }, always, true),
	"day":     ofDate(func(d day.Day) int { return d.Time().Day() }, nil, false),
	"doy":     ofDate(func(d day.Day) int { return d.Time().YearDay() }, nil, false),
	"dow":     ofDate(func(d day.Day) int { return int(d - weekStart(d, time.Sunday)) }, nil, false),
	"isodow":  ofDate(func(d day.Day) int { return int(d-weekStart(d, time.Monday)) + 1 }, nil, false),
}

var (
	addDays    = &Function{apply: func(d, days Value) Value { return date(d.Int() + days.Int()) }, monotone: always}
	addMonths  = &Function{apply: func(d, months Value) Value { return monthsLater(d, months, date) }, monotone: always}
	dateDigits = ofDate(func(d day.Day) int {
		year, month, dayOfMonth := d.Time().Date()
		return 10_000*year + 100*int(month) + dayOfMonth
	}, always, false)
	textToDate = unary(parseDate, nil)
	dateToText = unary(func(v Value) Value { return String(v.Day().String()) }, nil)
	toChar     = &Function{apply: formatDate, monotone: formatAscends, Periodic: true}
)

// These are the two steps of make_date.
var (
	firstOfMonth = &Function{apply: func(year, month Value) Value {
		exists := 1 <= year.Int() && year.Int() <= 9999 && 1 <= month.Int() && month.Int() <= 12
		return pick(exists, Whole(int64(day.Date(int(year.Int()), time.Month(month.Int()), 1))), Null)
	}}
	withinMonth = &Function{apply: func(first, number Value) Value {
		days := int64(first.Day().Time().AddDate(0, 1, -1).Day())
		return pick(1 <= number.Int() && number.Int() <= days, Whole(first.Int()+number.Int()-1), Null)
	}}
)

// AddsDays reports whether n is a date plus a number of days.
func (n *Node) AddsDays() bool { return n.Function == addDays }

// ascendingFormat matches the patterns of to_char whose text sorts as the dates do.
var ascendingFormat = regexp.MustCompile(`^(YYYY([-/. ]?(MM([-/. ]?DD)?|("Q")?Q))?|IYYY([-/. ]?("W")?IW)?)$`)

// formatAscends is false outside the years 1 to 9999, since an earlier year counts backwards, and a later one has more digits.
func formatAscends(dates, format Range) bool {
	return ascendingFormat.MatchString(format.Low.text) && int64(FirstDay) <= dates.Low.Int() && dates.High.Int() <= int64(LastDay)
}

// monthsLater keeps the day of the month, or stops at a shorter month's end.
func monthsLater(d, months Value, date func(int64) Value) Value {
	const calendarMonths = 12 * 300_000 // of PostgreSQL's timestamps
	if magnitude(months.Int()) > calendarMonths {
		return Null
	}
	year, month, dayOfMonth := d.Day().Time().Date()
	month += time.Month(months.Int())
	if year > calendarMonths/12 {
		return Null
	}
	return date(int64(min(day.Date(year, month, dayOfMonth), day.Date(year, month+1, 0))))
}

// parseDate reads an ISO date, alone or with a time of midnight.
func parseDate(v Value) Value {
	for _, layout := range []string{"2006-1-2", time.DateTime, "2006-01-02T15:04:05", "20060102"} {
		if t, err := time.Parse(layout, strings.TrimSpace(v.text)); err == nil && t.Equal(day.Of(t).Time()) {
			return date(int64(day.Of(t)))
		}
	}
	return Null
}

// ParseDay returns the day that the planner takes a text for, if any.
func ParseDay(text string) (_ day.Day, ok bool) {
	if parsed := parseDate(Value{text: text}); !parsed.IsNull() {
		return parsed.Day(), true
	}
	return 0, false
}

// ParseInterval reads such as "1 year 2 months 3 days".
func ParseInterval(text string) (months, days int64, ok bool) {
	words := strings.Fields(strings.ToLower(text))
	for ok = len(words) > 0 && len(words) <= 8; ok && len(words) > 1; words = words[2:] {
		count, err := strconv.ParseInt(words[0], 10, 20)
		ok = err == nil
		switch strings.TrimSuffix(words[1], "s") {
		case "day":
			days += count
		case "week":
			days += 7 * count
		case "month", "mon":
			months += count
		case "year":
			months += 12 * count
		default:
			ok = false
		}
	}
	return months, days, ok && len(words) == 0
}

// datePatterns are those of to_char, each before any that is a prefix of it.
var datePatterns = []struct {
	name   string
	format func(Value) string
}{
	{"YYYY", padded("year", 4)}, {"IYYY", padded("isoyear", 4)}, {"MM", padded("month", 2)}, {"IW", padded("week", 2)},
	{"DDD", padded("doy", 3)}, {"DD", padded("day", 2)}, {"Q", padded("quarter", 1)},
	{"Month", func(v Value) string { return fmt.Sprintf("%-9s", v.Day().Time().Month()) }},
	{"Day", func(v Value) string { return fmt.Sprintf("%-9s", v.Day().Time().Weekday()) }},
	{"Mon", func(v Value) string { return v.Day().Time().Format("Jan") }},
	{"Dy", func(v Value) string { return v.Day().Time().Format("Mon") }},
}

// padded writes a year BC as PostgreSQL does, with no sign. Before Sampler060, no date had one.
func padded(field string, digits int) func(Value) string {
	return func(v Value) string {
		number := fields[field].apply(v, Null).Int()
		return fmt.Sprintf("%0*d", digits, max(number, 1-number))
	}
}

// formatDate is to_char. It returns NULL for a pattern that it does not know.
func formatDate(d, pattern Value) Value {
	var text strings.Builder
patterns:
	for rest := pattern.text; rest != ""; {
		for _, p := range datePatterns {
			if strings.HasPrefix(rest, p.name) {
				text.WriteString(p.format(d))
				rest = rest[len(p.name):]
				continue patterns
			}
		}
		literal := rest[:1]
		if rest = rest[1:]; literal == `"` {
			literal, rest, _ = strings.Cut(rest, `"`)
		} else if !strings.Contains(" -/.,:_", literal) {
			return Null
		}
		text.WriteString(literal)
	}
	return String(text.String())
}
