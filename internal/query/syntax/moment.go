package syntax

import (
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Rows have no time of day, so every timestamp that a query computes from them is a midnight. But dashboards compare days with
// now() and with such as '2026-03-01 09:13'. The parser holds such a moment as a Cast to Moment of the midnight before it, and
// respells each use whose result is the same for all moments of that day. The planner refuses any that is left.

// Moment is the type of a Cast that stands for a time after its argument's midnight, within that day.
const Moment = "moment"

// todayName is that of the View that defines CURRENT_DATE. No saved view can have it.
const todayName = "CURRENT_DATE()"

// On adds the definition of CURRENT_DATE, which is a part of a question just as a view's is. The date is as in 2026-12-01.
func (v Views) On(today string) Views { return v.With(View{Name: todayName, SQL: today}) }

// IsToday reports whether a definition is that of CURRENT_DATE.
func (v View) IsToday() bool { return v.Name == todayName }

// MayReadClock is false only for a text whose own words need no definition of CURRENT_DATE.
func MayReadClock(sql string) bool {
	sql = lowerASCII(sql)
	return strings.Contains(sql, "current_date") || strings.Contains(sql, "now") || strings.Contains(sql, "timestamp")
}

// clock reads CURRENT_DATE, now() or another name of the present. It returns nil at anything else, or if no date is defined.
func (p *parser) clock() *Expr {
	t, length, kind := p.peek(), 1, "timestamptz"
	switch {
	case t.kind != word || p.second().is("."):
		return nil
	case t.text == "current_date":
		kind = "date"
	case t.text == "localtimestamp":
		kind = "timestamp"
	case t.text == "now" || t.text == "transaction_timestamp" || t.text == "statement_timestamp":
		if length = 3; !p.second().is("(") || !p.tokens[p.next+2].is(")") {
			return nil
		}
	case t.text != "current_timestamp":
		return nil
	}
	if rest := p.tokens[p.next+1:]; length == 1 && kind != "date" && rest[0].is("(") && rest[1].kind == number && rest[2].is(")") {
		length = 4
	}
	found := p.expansion.find.Find("", todayName)
	if len(found) == 0 {
		return nil
	}
	p.tokens[p.next].text += " " + found[0].SQL // for the digests
	p.next, p.readsClock = p.next+length, true
	e := p.node(Cast, t.offset, kind, p.node(String, t.offset, found[0].SQL))
	if e.isToday = true; kind != "date" {
		e = p.node(Cast, t.offset, Moment, e)
	}
	e.heading = t.text
	return e
}

// ReadsClock reports whether a part of e is one of those names.
func (e *Expr) ReadsClock() bool { return e.Find(func(part *Expr) bool { return part.isToday }) != nil }

var timePattern = regexp.MustCompile(`^(\d{4}-\d\d-\d\d)(?:[ T](\d\d:\d\d)(:\d\d(?:\.\d{1,9})?)?)?(?: ?(Z|UTC|GMT|([+-])(\d\d)(?::?(\d\d)(?::(\d\d))?)?))?$`)

// ParseTime reads an ISO date with a time of day, a zone or both. With no zone, it returns a time in UTC.
func ParseTime(text string) (_ time.Time, hasZone, ok bool) {
	match := timePattern.FindStringSubmatch(text)
	if match == nil || match[2] == "" && (match[4] == "" || text[len(time.DateOnly)] != ' ') {
		return time.Time{}, false, false
	}
	clock, offset := match[2]+match[3], 0
	clock += "00:00:00"[min(len(clock), len(time.TimeOnly)):]
	for _, part := range match[6:] {
		count, _ := strconv.Atoi(part) // nothing is 0
		offset = 60*offset + count
	}
	if match[5] == "-" {
		offset = -offset
	}
	parsed, err := time.ParseInLocation(time.DateTime, match[1]+" "+clock, time.FixedZone("", offset))
	return parsed, match[4] != "", err == nil
}

// plainMidnight matches those that the planner reads itself.
var plainMidnight = regexp.MustCompile(`^.{10}[ T]00:00:00(\.0+)?$`)

func isMoment(e *Expr) bool { return e.Kind == Cast && e.Text == Moment }

func isInterval(e *Expr) bool { return e.Kind == Cast && e.Text == "interval" }

// castOfTime respells the cast of a moment, or of a text with a time of day, to a date or a timestamp. The session's zone is UTC:
// PostgreSQL's door has written the times of any other as local ones.
func (p *parser) castOfTime(cast *Expr) *Expr {
	isTimestamp, unit := cast.Text == "timestamp" || cast.Text == "timestamptz", time.Microsecond
	if size := cast.Args[len(cast.Args)-1]; isTimestamp && len(cast.Args) == 2 && size.Kind == Number { // the places of its seconds
		if places, err := strconv.Atoi(size.Text); err == nil {
			cast.Args, p.isNew, unit = cast.Args[:1], true, max(unit, time.Duration(math.Pow10(9-places)))
		}
	}
	if cast.Text != "date" && !isTimestamp || len(cast.Args) > 1 {
		return cast
	}
	value, isLater := cast.Args[0], false
	if isMoment(value) {
		cast.Args[0], cast.heading, isLater = value.Args[0], value.heading, true
	} else if parsed, _, ok := ParseTime(value.Text); value.Kind == String && ok && !plainMidnight.MatchString(value.Text) {
		if cast.Text == "timestamptz" { // the other types ignore a zone
			parsed = parsed.UTC()
		}
		if isTimestamp {
			parsed = parsed.Round(unit)
		}
		cast.Args[0] = p.node(String, value.Offset, parsed.Format(time.DateOnly))
		isLater, p.isNew = parsed.Format("15:04:05.999999") != "00:00:00", true
	}
	if isLater && isTimestamp {
		return p.node(Cast, cast.Offset, Moment, cast)
	}
	return cast
}

var mirrored = map[string]string{"=": "=", "<>": "<>", "<": ">", "<=": ">=", ">": "<", ">=": "<="}

// binary returns an operator of two operands, of which one may be a moment.
func (p *parser) binary(offset int, operator string, left, right *Expr) *Expr {
	plain := func(operator string, args ...*Expr) *Expr { return p.node(Operator, offset, operator, args...) }
	if span := hoursIn(right); span != 0 && (operator == "+" || operator == "-") {
		if operator == "-" {
			span = -span
		}
		if moved := p.movedByHours(left, span, offset); moved != nil {
			return moved
		}
	}
	switch {
	case isMoment(left) == isMoment(right):
	case isMoment(left) && (operator == "+" || operator == "-") && right.Find(isInterval) != nil:
		date := *left.Args[0]
		date.LacksTime = date.LacksTime || !isInterval(right) && (right.Kind != Operator || right.Text != "*" || !slices.ContainsFunc(right.Args, isInterval))
		return p.node(Cast, left.Offset, Moment, plain(operator, &date, right))
	case mirrored[operator] == "":
	case isMoment(left):
		return p.binary(offset, mirrored[operator], right, left)
	case operator == "=" || operator == "<>":
		return p.notIf(operator == "<>", plain("and", plain(">", left, right.Args[0]), plain("<=", left, right.Args[0])))
	case operator[0] == '>':
		return plain(">", left, right.Args[0])
	default:
		return plain("<=", left, right.Args[0])
	}
	return plain(operator, left, right)
}

var hoursPattern = regexp.MustCompile(`(?i)^(?:(-?\d{1,6}) (h)(?:our|r)s?|(-?\d{1,6}) (m)in(?:ute)?s?|(-?\d{1,6}) (s)ec(?:ond)?s?|(\d\d)(:)([0-5]\d)(:)([0-5]\d(?:\.\d{1,6})?))$`)

// hoursIn returns the length of an interval such as '24 hours', '1 second' or '23:59:59', and 0 for any other expression.
func hoursIn(e *Expr) time.Duration {
	if e.Kind != Cast || e.Text != "interval" || len(e.Args) > 1 || e.Args[0].Kind != String {
		return 0
	}
	match := hoursPattern.FindStringSubmatch(strings.ToLower(e.Args[0].Text))
	if match == nil {
		return 0
	} else if match[7] != "" {
		match[8], match[10], match[11] = "h", "m", match[11]+"s"
	}
	span, _ := time.ParseDuration(strings.Join(match[1:], "")) // the pattern has matched it
	return span
}

// movedByHours returns nil if the day of the result would depend on a moment's time.
func (p *parser) movedByHours(from *Expr, span time.Duration, offset int) *Expr {
	const day, shortestDay = 24 * time.Hour, 22 * time.Hour
	days, isLater := int(math.Floor(float64(span)/float64(day))), span%day != 0
	isOfNoZone := from.Kind == Cast && (from.Text == "date" || from.Text == "timestamp")
	if isMoment(from) && isLater {
		return nil
	} else if isMoment(from) {
		from, isLater = from.Args[0], true
	}
	p.isNew, p.countsHours = true, p.countsHours || span.Abs() >= shortestDay && !isOfNoZone
	moved := p.node(Operator, offset, "+", from, p.node(Cast, offset, "interval", p.node(String, offset, strconv.Itoa(days)+" days")))
	if isLater {
		return p.node(Cast, offset, Moment, moved)
	}
	return moved
}

var timeFormat = regexp.MustCompile(`(?i)^YYYY-MM-DD( HH24:MI(:SS(\.US|\.MS)?)?)?$`)

// callOfTime respells a call that reads only the date of a moment, and to_timestamp of an ISO text.
func (p *parser) callOfTime(call *Expr) *Expr {
	if args := call.Args; call.Text == "to_timestamp" && len(args) == 2 && args[0].Kind == String && args[1].Kind == String {
		// The format must cover the whole text, and a fraction has as many digits as PostgreSQL takes.
		lengths := map[int]int{len("YYYY-MM-DD"): 10, len("YYYY-MM-DD HH24:MI"): 16, len("YYYY-MM-DD HH24:MI:SS"): 19, len("YYYY-MM-DD HH24:MI:SS.US"): 26}
		if _, hasZone, _ := ParseTime(args[0].Text); timeFormat.MatchString(args[1].Text) && !hasZone && len(args[0].Text) <= lengths[len(args[1].Text)] {
			p.isNew = true
			return p.castOfTime(p.node(Cast, call.Offset, "timestamptz", args[0]))
		}
	}
	if slices.Contains([]string{"date", "date_trunc", "extract", "date_part", "to_char"}, call.Text) { // the planner knows no part that is shorter than a day
		for i, arg := range call.Args {
			if isMoment(arg) {
				call.Args[i] = arg.Args[0]
			}
		}
	}
	return call
}
