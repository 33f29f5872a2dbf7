package pgwire

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"ration/internal/day"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/schema/zones"
)

// The planner's only instants are the starts of days, in no zone. Those are the midnights of the session's zone.
// Drivers set a zone on every connection, so an unknown one is refused only by a query that depends on it.

// posixZone matches such as GMT-01:00, which is east of Greenwich.
var posixZone = regexp.MustCompile(`^(?:GMT|UTC)([+-]\d\d?(?::\d\d)?)$`)

// secondsOf reads such as -05:30. Nothing is 0.
func secondsOf(offset string) (seconds int) {
	unit := 60 * 60
	if strings.HasPrefix(offset, "-") {
		unit = -unit
	}
	for part := range strings.SplitSeq(strings.TrimLeft(offset, "+-"), ":") {
		count, _ := strconv.Atoi(part) // a pattern has matched it
		seconds, unit = seconds+count*unit, unit/60
	}
	return seconds
}

// fixedZone returns the zone of a name whose offset has never changed, or nil.
func fixedZone(name string) *time.Location {
	name = strings.TrimPrefix(strings.ToUpper(name), "ETC/")
	if match := posixZone.FindStringSubmatch(name); match != nil {
		return time.FixedZone(name, -secondsOf(match[1]))
	}
	if slices.Contains([]string{"UTC", "GMT", "UCT", "UNIVERSAL", "ZULU", "0", "+00:00"}, name) {
		return time.UTC
	}
	return nil
}

func zoneOf(name string) (*time.Location, error) {
	if zone := fixedZone(name); zone != nil {
		return zone, nil
	}
	zone, err := zones.Load(zones.Spelling(name))
	if err != nil {
		return nil, refuse(stateBadValue, "this query depends on the time zone, and Ration does not know %.80q: "+
			"compare days with dates, or name a zone as in SET timezone = 'Europe/Paris'", name)
	}
	return zone, nil
}

// now is when the transaction first asked for the time, in the session's zone. parseQuery refuses a job that needs an unknown one.
func (s *session) now() time.Time {
	if s.began.IsZero() {
		s.began = time.Now()
	}
	if name := s.settings.get("timezone"); name != s.zoneName {
		s.zoneName = name
		s.zone, _ = zoneOf(name)
	}
	return s.began.In(cmp.Or(s.zone, time.UTC))
}

func (s *session) today() day.Day { return day.Of(s.now()) }

// inLocalTime writes each time with a zone as the local one that PostgreSQL takes it for. It drops the time of day where PostgreSQL
// takes a date. Elsewhere such a text gets the cast that PostgreSQL implies, since the planner does not tell dates from timestamps.
func (s *session) inLocalTime(q parsedQuery) (_ tokens, m moves, _ error) {
	name := s.settings.get("timezone")
	hasTime := func(token syntax.Token) bool {
		if token.Kind != syntax.TextToken || len(token.Text) <= len(time.DateOnly) {
			return false
		}
		_, _, isTime := syntax.ParseTime(token.Text)
		_, isMidnight := expr.ParseDay(token.Text) // and has no zone
		return isTime && !isMidnight
	}
	takesPart := func(token syntax.Token) bool { return token.Text == "extract" || token.Text == "date_part" }
	makesInstant := func(token syntax.Token) bool {
		return slices.Contains([]string{"date_trunc", "timestamptz", "zone", "generate_series"}, token.Text)
	}
	hasShifts := fixedZone(name) == nil
	if !slices.ContainsFunc(q.tokens, func(token syntax.Token) bool {
		return hasTime(token) || hasShifts && (takesPart(token) || makesInstant(token))
	}) {
		return q.tokens, m, nil
	}
	found, err := s.typesOf(q, nil)
	if err != nil {
		return nil, m, err
	}
	if found.SubtractsInstants && hasShifts && slices.ContainsFunc(q.tokens, takesPart) {
		return nil, m, refuse(stateUnsupported, "in the time zone %.80q, days may differ in length: cast both timestamps to date and subtract those, or SET timezone = 'UTC'", name)
	}
	sql := slices.Clone(q.tokens)
	for i, offset := range q.offsets() {
		kind := found.Literals[offset].Type
		if !hasTime(sql[i]) || kind != pgtype.DateOID && kind != pgtype.TimestampOID && kind != pgtype.TimestamptzOID {
			continue
		}
		moment, hasZone, _ := syntax.ParseTime(sql[i].Text)
		hasTwoTypes := found.Literals[offset].HasTwoTypes
		errTwoTypes := refuse(stateUnsupported, "'%s' would be a date in one comparison and an instant in another: cast it to date or to timestamptz", sql[i].Text)
		if hasZone && (kind == pgtype.TimestamptzOID || hasTwoTypes) { // the other types ignore a zone
			zone, err := zoneOf(name)
			if err != nil {
				return nil, m, err
			}
			if hasTwoTypes && moment.In(zone).Format(time.DateTime) != moment.Format(time.DateTime) {
				return nil, m, errTwoTypes
			}
			moment = moment.In(zone)
		}
		switch sql[i].Text = strings.TrimSuffix(moment.Format(time.DateTime+".999999999"), " 00:00:00"); {
		case len(sql[i].Text) == len(time.DateOnly):
		case hasTwoTypes:
			return nil, m, errTwoTypes
		case kind == pgtype.DateOID:
			sql[i].Text = moment.Format(time.DateOnly)
		case !found.Literals[offset].IsCast:
			sql[i] = syntax.Token{Spaced: true, Text: "timestamp " + sql[i].String()} // one token, so that the others keep their places
		}
	}
	m, err = movesIn(name, q.tokens, found)
	return sql, m, err
}
