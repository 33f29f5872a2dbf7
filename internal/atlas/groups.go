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
		if !slices.ContainsFunc(own, func(test string) bool { return strings.HasPrefix(test, hasPerson) }) { // which ATLAS demands in any case
			c.column(member, "", "person", "person_id")
			own = append(own, hasPerson+")")
		}
		tests = append(tests, joined("AND", own...))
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
	w, counted := wish{}, "*"
	countsDays := strings.EqualFold(occurrence.text("CountColumn"), "START_DATE") && occurrence.flag("IsDistinct")
	if countsDays {
		counted = "DISTINCT a.start_date"
	} else if occurrence.flag("IsDistinct") {
		w.counted, counted = occurrence, "DISTINCT a.counted"
	}
	k := c.criterion(o.required("Criteria"), w)
	limits := slices.Concat(limitsOf(o.required("StartWindow"), false), limitsOf(o.object("EndWindow"), true))
	testsEnds := slices.ContainsFunc(limits, func(l limit) bool { return l.date == "end_date" })
	asksForAny := count == 0 || kind == atLeast && count == 1
	found := c.eventsOf(k, (asksForAny || countsDays) && (!testsEnds || k.day != "") && (k.correlated != nil || !index.isSingle))
	var tests []string
	switch {
	case o.flag("IgnoreObservationPeriod"):
	case (testsEnds || w.counted != nil && !asksForAny) && !index.isSingle && !found.isSingle:
		found, tests = c.withPeriod(found, o), inSamePeriod(limits)
	default:
		tests = inIndexPeriod(limits)
	}
	for _, l := range limits {
		if l.isFinite {
			tests = append(tests, l.against(plusDays("e."+l.indexDate, l.days)))
		}
	}
	if o.flag("RestrictVisit") {
		tests = append(tests, cmp.Or(when(found.hasVisits && index.hasVisits, "a.visit_occurrence_id = e.visit_occurrence_id"), "FALSE"))
	}
	rows := func(more ...string) string {
		return fmt.Sprintf("FROM %s a WHERE a.person_id = e.person_id%s", found.name, strings.Join(present(slices.Concat([]string{"\n "}, tests, more)...), " AND "))
	}
	switch exists := "EXISTS (SELECT 1 " + strings.TrimSpace(rows(when(w.counted != nil, "a.counted IS NOT NULL"))) + ")"; {
	case kind == atLeast && count == 0:
		return "TRUE"
	case asksForAny:
		return when(count == 0, "NOT ") + exists
	case w.counted != nil && kind == atLeast && count == 2 && !strings.HasSuffix(strings.ToUpper(occurrence.text("CountColumn")), "_ID"):
		// This needs no sort, which for a table of measurements can take more memory than a job may have. But an ID has no order.
		return "(SELECT COALESCE(MIN(a.counted) < MAX(a.counted), FALSE) " + strings.TrimSpace(rows()) + ")"
	}
	return fmt.Sprintf("(SELECT COUNT(%s) %s) %s %d", counted, strings.TrimSpace(rows()), []string{"=", "<=", ">="}[kind], count)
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

// periodLimits lists the limits that the index event's observation period sets. The first two hold every start within it.
func periodLimits(limits []limit) []limit {
	open := []limit{{date: "start_date", isLower: true, days: -1}, {date: "start_date", days: 1}}
	for _, l := range limits {
		if l.indexDate = ""; !l.isFinite && !slices.Contains(open, l) {
			open = append(open, l)
		}
	}
	return open
}

func (l limit) edge() string { return cmp.Or(when(l.days == -1, "period_start"), "period_end") }

// stopsAtIndex reports whether a finite limit keeps a date from passing the index event's start, from above if it is a lower one.
func stopsAtIndex(limits []limit, date string, isLower bool) bool {
	return slices.ContainsFunc(limits, func(l limit) bool {
		return l.isFinite && l.date == date && l.isLower == isLower && l.indexDate == "start_date" && (l.days == 0 || l.days > 0 == isLower)
	})
}

// inIndexPeriod leaves out each test that follows from the index event's being in its period, since a further limit can cost a pass.
func inIndexPeriod(limits []limit) (tests []string) {
	for _, l := range periodLimits(limits) {
		if l.isLower != (l.days == -1) || !stopsAtIndex(limits, l.date, l.isLower) {
			tests = append(tests, l.against("e."+l.edge()))
		}
	}
	return tests
}

// inSamePeriod is inIndexPeriod for found events that have periods too. Limits on both of their dates, and on both sides, would need
// every pair of events, and so would a distinct count in a window of no fixed length. So each is tested against its own period,
// which must be the index event's. It is if the event covers the index's start.
func inSamePeriod(limits []limit) (tests []string) {
	open := periodLimits(limits)
	for _, l := range open[2:] {
		tests = append(tests, l.against("a."+l.edge()))
	}
	if !slices.Contains(open, limit{date: "end_date", days: 1}) || !stopsAtIndex(limits, "start_date", false) || !stopsAtIndex(limits, "end_date", true) {
		tests = append(tests, "a.period_end = e.period_end")
	}
	return tests
}
