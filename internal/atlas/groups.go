package atlas

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// isEmpty reports whether a group has no members. Every event passes such a group, whatever its type.
func isEmpty(group *object) bool {
	group.skip("Type", "Count")
	return !group.has("CriteriaList") && !group.has("DemographicCriteriaList") && !group.has("Groups")
}

// group returns a test of index events, which have a period and the alias e. It is never NULL.
func (c *compiler) group(o *object, index events) string {
	if isEmpty(o) {
		return "TRUE"
	}
	var tests []string
	for _, member := range o.list("DemographicCriteriaList") {
		own := c.attributeTests(member, subject{start: "e.start_date", end: "e.end_date"}, demographics)
		if member.has("OccurrenceEndDate") {
			own = append(own, "e.end_date IS NOT NULL")
		}
		tests = append(tests, cmp.Or(when(own == nil, "TRUE"), joined("AND", own...)))
	}
	for _, member := range o.list("CriteriaList") {
		tests = append(tests, c.correlated(member, index))
	}
	for _, member := range o.list("Groups") {
		tests = append(tests, c.group(member, index))
	}
	kind := o.choice("Type", "ALL", "ANY", "AT_LEAST", "AT_MOST")
	if operator, isLogical := map[string]string{"ALL": "AND", "ANY": "OR"}[kind]; isLogical {
		return joined(operator, tests...)
	}
	if !o.has("Count") {
		o.refuse("Count", "is missing")
	}
	for i, test := range tests {
		tests[i] = "(" + test + ")::int"
	}
	return fmt.Sprintf("%s %s %d", joined("+", tests...), map[string]string{"AT_LEAST": ">=", "AT_MOST": "<="}[kind], o.integer("Count", 0, mostCount))
}

const mostCount = 1 << 30

// The types of an Occurrence.
const exactly, atMost, atLeast = 0, 1, 2

// correlated returns a test of how many events of a criterion lie in some windows around an index event.
func (c *compiler) correlated(o *object, index events) string {
	occurrence := o.required("Occurrence")
	kind, count := occurrence.integer("Type", exactly, atLeast), occurrence.integer("Count", 0, mostCount)
	var w wish
	if occurrence.skip("CountColumn"); occurrence.flag("IsDistinct") {
		w.counted = occurrence
	}
	found := c.eventsOf(c.criterion(o.required("Criteria"), w))
	limits := slices.Concat(limitsOf(o.required("StartWindow"), false), limitsOf(o.object("EndWindow"), true))
	var tests []string
	if !o.flag("IgnoreObservationPeriod") {
		found, tests = c.withinPeriod(o, index, found, limits)
	}
	for _, l := range limits {
		if l.isFinite {
			tests = append(tests, l.against(plusDays("e."+l.indexDate, l.days)))
		}
	}
	if o.flag("RestrictVisit") {
		tests = append(tests, "a.visit_occurrence_id = e.visit_occurrence_id")
	}
	rows := func(more ...string) string {
		return fmt.Sprintf("FROM %s a WHERE a.person_id = e.person_id%s", found.name, strings.Join(present(slices.Concat([]string{"\n "}, tests, more)...), " AND "))
	}
	switch exists := "EXISTS (SELECT 1 " + strings.TrimSpace(rows(when(w.counted != nil, "a.counted IS NOT NULL"))) + ")"; {
	case kind == atLeast && count == 0:
		return "TRUE"
	case kind == atLeast && count == 1:
		return exists
	case count == 0:
		return "NOT " + exists
	}
	return fmt.Sprintf("(SELECT COUNT(%s) %s) %s %d", cmp.Or(when(w.counted != nil, "DISTINCT a.counted"), "*"), strings.TrimSpace(rows()), []string{"=", "<=", ">="}[kind], count)
}

// A limit is one end of a window. It compares a date of the events that are looked for, whose alias is a, with one of the index event.
type limit struct {
	date, indexDate string
	isLower         bool
	// isFinite is false for "all days". Then days is -1 or 1, and says on which side the observation period is the limit.
	isFinite bool
	days     int64
}

func (l limit) against(value string) string {
	return fmt.Sprintf("a.%s %s %s", l.date, cmp.Or(when(l.isLower, ">="), "<="), value)
}

func limitsOf(window *object, isOfEnds bool) (limits []limit) {
	if window == nil {
		return nil
	}
	dates := map[bool]string{false: "start_date", true: "end_date"}
	date := dates[window.flag("UseEventEnd") || isOfEnds && !window.has("UseEventEnd")]
	for _, side := range []string{"Start", "End"} {
		end := window.required(side)
		l := limit{date: date, indexDate: dates[window.flag("UseIndexEnd")], isLower: side == "Start", isFinite: end.has("Days"), days: end.integer("Coeff", -1, 1)}
		if l.isFinite {
			l.days *= end.days("Days")
		}
		limits = append(limits, l)
	}
	return limits
}

// withinPeriod returns the tests that keep found events in the index event's observation period, and the step to find them in.
// It leaves out each test that follows from a finite limit, since every further limit can cost a pass.
func (c *compiler) withinPeriod(o *object, index, found events, limits []limit) (events, []string) {
	// reaches reports whether a limit keeps a date from passing the index event's start, which is within the period.
	reaches := func(date string, isLower bool) bool {
		return slices.ContainsFunc(limits, func(l limit) bool {
			return l.isFinite && l.date == date && l.isLower == isLower && l.indexDate == "start_date" && (l.days == 0 || l.days > 0 == isLower)
		})
	}
	open := []limit{{date: "start_date", isLower: true, days: -1}, {date: "start_date", days: 1}}
	for _, l := range limits {
		if l.indexDate = ""; !l.isFinite && !slices.Contains(open, l) {
			open = append(open, l)
		}
	}
	edge := func(l limit) string { return cmp.Or(when(l.days == -1, "period_start"), "period_end") }
	var tests []string
	if index.isSingle || found.isSingle || !slices.ContainsFunc(limits, func(l limit) bool { return l.date == "end_date" }) {
		for _, l := range open {
			if l.isLower != (l.days == -1) || !reaches(l.date, l.isLower) {
				tests = append(tests, l.against("e."+edge(l)))
			}
		}
		return found, tests
	}
	// Limits on both dates and on both sides would need every pair of events. So each found event is tested against its own
	// period, which must then be the index event's. It is if the event also covers the index event's start.
	found = c.withPeriod(found, o)
	for _, l := range open[2:] {
		tests = append(tests, l.against("a."+edge(l)))
	}
	endsWithin := slices.Contains(open, limit{date: "end_date", days: 1})
	if !endsWithin || !reaches("start_date", false) || !reaches("end_date", true) {
		tests = append(tests, "a.period_end = e.period_end")
	}
	return found, tests
}
