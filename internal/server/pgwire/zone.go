package pgwire

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"ration/internal/day"
	"ration/internal/query/syntax"
	"ration/internal/schema/zones"
)

// The planner's only instants are the starts of days, in no zone. Those are the midnights of the session's zone.
// Drivers set a zone on every connection, so an unknown one is refused only by a query that depends on it.

// posixZone matches such as GMT-01:00, which is east of Greenwich.
var posixZone = regexp.MustCompile(`^(?:GMT|UTC)?([+-]\d\d?(?::\d\d)?)$`)

// hoursEast matches such as -12 and 5.5, whose sign is the usual one.
var hoursEast = regexp.MustCompile(`^([+-]?) ?(\d\d?(?:\.\d*)?)$`)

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
	if match := hoursEast.FindStringSubmatch(name); match != nil {
		hours, _ := strconv.ParseFloat(match[1]+match[2], 64) // the pattern has matched it
		return time.FixedZone(name, int(hours*60*60))
	}
	if match := posixZone.FindStringSubmatch(name); match != nil {
		return time.FixedZone(name, -secondsOf(match[1]))
	}
	if slices.Contains([]string{"UTC", "GMT", "UCT", "UNIVERSAL", "ZULU"}, name) {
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

// now is when the transaction first asked for the time, in the session's zone. checkClock refuses a query that needs an unknown one.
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

// checkClock refuses a query that reads the clock in an unknown zone.
func (s *session) checkClock(tree *syntax.Select) (err error) {
	if tree.ReadsClock {
		_, err = zoneOf(s.settings.get("timezone"))
	}
	return err
}
