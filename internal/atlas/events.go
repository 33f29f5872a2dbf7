package atlas

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"ration/internal/day"
)

// events is a step with the columns person_id, start_date and end_date.
type events struct {
	name string
	// more lists its further columns, apart from the period's.
	more []string
	// hasPeriod says that each event starts within an observation period, whose dates are in period_start and period_end.
	hasPeriod bool
	// isSingle says that no person has two.
	isSingle bool
	// hasVisits says that its visit_occurrence_id can be other than NULL.
	hasVisits bool
}

// columns leaves out the period's.
func (e events) columns() string {
	return strings.Join(append([]string{"person_id", "start_date", "end_date"}, e.more...), ", ")
}

// A criterion is a SELECT of events that has no step yet.
type criterion struct {
	start, end string
	more       []string // the further columns
	// day is the column that both dates follow from, or "" if they need two.
	day      string
	isPeriod bool
	from     string
	tests    []string
	// rest has what follows from the criterion for its events, and correlated is a group that they must pass, or nil.
	rest       events
	stem       string
	correlated *object
}

// wish names the columns that a criterion's events need, beyond the usual ones.
type wish struct {
	// counted is an Occurrence whose distinct values are counted, or nil.
	counted *object
	// sortDate is the date by which ATLAS picks a first or a last event. It is the start, except under a UserDefinedPeriod.
	sortDate bool
}

// criterion reads an object whose only field names a domain.
func (c *compiler) criterion(wrapper *object, w wish) criterion {
	const mostCriteria = 500
	if c.criteriaRead++; c.criteriaRead > mostCriteria {
		wrapper.refuse("", "is a criterion too many: a definition may have %d", mostCriteria)
		return criterion{}
	}
	names := wrapper.names()
	if len(names) != 1 || domains[names[0]] == nil {
		wrapper.refuse(strings.Join(names, "+"), "is not a kind of criterion that Ration knows")
		return criterion{}
	}
	d, o := domains[names[0]], wrapper.required(names[0])
	c.column(o, "", d.table, "person_id")
	k := criterion{from: d.table, stem: d.table + "_events", isPeriod: d.isPeriod}
	if !d.isPeriod && o.has("CodesetId") {
		k.tests = []string{c.inConceptSet(c.column(o, "CodesetId", d.table, d.concept), o, "CodesetId")}
	}
	// The first event is the first in the concept sets, whether or not it passes the other tests.
	isSource := func(a attribute) bool { return a.test == conceptSetID && !d.isPeriod }
	s := c.datesOf(o, d)
	k.tests = append(k.tests, c.attributeTests(o, s, slices.DeleteFunc(slices.Clone(d.attributes), func(a attribute) bool { return !isSource(a) }))...)
	if k.rest.isSingle = o.flag("First"); k.rest.isSingle {
		k.from, k.tests = c.steps.add("first_"+d.table, "", "SELECT DISTINCT ON (person_id) *", "FROM "+d.table, where(k.tests...), "ORDER BY person_id, "+d.start), nil
	}
	k.tests = append(k.tests, c.attributeTests(o, s, slices.DeleteFunc(slices.Clone(d.attributes), isSource))...)
	if o.has("DateAdjustment") {
		k.tests = append(k.tests, s.start+" <= "+s.end)
	}
	shown := s
	if d.isPeriod {
		period := o.object("UserDefinedPeriod")
		from, to := period.date("StartDate"), period.date("EndDate")
		for _, date := range slices.Compact(present(from, to)) {
			k.tests = append(k.tests, fmt.Sprintf("%s BETWEEN %s AND %s", date, s.start, s.end))
		}
		shown.start, shown.end = cmp.Or(from, s.start), cmp.Or(to, s.end)
	}
	k.start, k.end, k.day = shown.start, shown.end, when(d.ends[0] == nextDay, d.start)
	add := func(value, name string) {
		k.more, k.rest.more = append(k.more, value+when(value != name, " AS "+name)), append(k.rest.more, name)
	}
	if c.keepsVisits {
		if k.rest.hasVisits = c.has(d.table, "visit_occurrence_id"); !k.rest.hasVisits && slices.Contains(d.attributes, attribute{"VisitType", conceptList, visitType}) {
			c.noteLack(d.table, "visit_occurrence_id")
		}
		add(cmp.Or(when(k.rest.hasVisits, "visit_occurrence_id"), "NULL"), "visit_occurrence_id")
	}
	if w.counted != nil {
		add(c.countedValue(w.counted, d, shown), "counted")
	}
	if w.sortDate {
		add(s.start, "sort_date")
	}
	if group := o.object("CorrelatedCriteria"); !isEmpty(group) {
		k.correlated = group
	}
	return k
}

// datesOf returns when the rows of a domain start and end, after any DateAdjustment of a criterion.
func (c *compiler) datesOf(o *object, d *domain) subject {
	start, ends := c.column(o, "", d.table, d.start), []string(nil)
	for _, e := range d.ends {
		switch {
		case e == nextDay:
			ends = append(ends, plusDays(start, 1))
		case len(d.ends) == 1:
			ends = append(ends, c.finite(d.table, c.column(o, "", d.table, e.column)))
		case c.has(d.table, e.column):
			ends = append(ends, when(e.isAdded, start+" + ")+e.column)
		default:
			c.noteLack(d.table, e.column)
		}
	}
	dates, adjustment := map[string]string{"START_DATE": start, "END_DATE": function("COALESCE", ends...)}, o.object("DateAdjustment")
	return subject{
		table: d.table,
		start: plusDays(dates[adjustment.choice("StartWith", "START_DATE", "END_DATE")], adjustment.days("StartOffset")),
		end:   plusDays(dates[adjustment.choice("EndWith", "END_DATE", "START_DATE")], adjustment.days("EndOffset")),
	}
}

// finite ends an open span on the last day that its column can tell from an open end, so that the days of a cohort can be summed.
func (c *compiler) finite(table, end string) string {
	if t := c.dataset.Table(table); c.has(table, end) && t.HasSpans() {
		return function("LEAST", end, dateConstant(day.Day(t.Columns[t.Index(end)].Max-1).String()))
	}
	return end
}

// countedValue returns what an Occurrence counts the distinct values of, if that is not the start.
func (c *compiler) countedValue(o *object, d *domain, s subject) string {
	column := func(name string) string { return c.column(o, "CountColumn", d.table, name) }
	switch name := o.choice("CountColumn", "DOMAIN_CONCEPT", "DOMAIN_SOURCE_CONCEPT", "END_DATE", "DURATION", "VISIT_ID", "VISIT_DETAIL_ID",
		"DAYS_SUPPLY", "ERA_OCCURRENCES", "GAP_DAYS", "QUANTITY", "RANGE_HIGH", "RANGE_LOW", "REFILLS", "UNIT", "VALUE_AS_NUMBER"); name {
	case "DOMAIN_CONCEPT":
		return function("COALESCE", column(d.concept), when(d.table == "death", "0"))
	case "DOMAIN_SOURCE_CONCEPT":
		return column(strings.TrimSuffix(d.concept, "concept_id") + "source_concept_id")
	case "END_DATE":
		return s.end
	case "DURATION":
		return fmt.Sprintf("(%s) - (%s)", s.end, s.start)
	case "VISIT_ID":
		return column("visit_occurrence_id")
	case "ERA_OCCURRENCES":
		return column(cmp.Or(when(d.table == "drug_era", "drug_exposure_count"), "condition_occurrence_count"))
	case "UNIT":
		return column("unit_concept_id")
	default:
		return column(strings.ToLower(name))
	}
}

// eventsOf writes the steps of a criterion. daily says that of the events that start on one day, only the longest matters to whatever
// reads them. The others are then dropped first, since a table can have dozens of rows for each day.
func (c *compiler) eventsOf(k criterion, daily bool) events {
	e, end, grouping := k.rest, k.end, ""
	if daily && !e.isSingle && !k.isPeriod && k.more == nil && (k.day != "" || !c.testsIndexEnds) {
		end, grouping = "MAX("+end+")", "GROUP BY person_id, "+k.start
		if k.day != "" {
			end, grouping = k.end, "GROUP BY person_id, "+k.day
		}
	}
	columns := slices.Concat([]string{"person_id", k.start + " AS start_date", end + " AS end_date"}, k.more)
	e.name = c.steps.add(k.stem, "", selecting(columns...), "FROM "+k.from+" e", where(k.tests...), grouping)
	if k.correlated == nil {
		return e
	}
	e = c.withPeriod(e, k.correlated)
	return c.passing(e, "supported_events", c.group(k.correlated, e))
}

// criteria reads a list of criteria, of which an event must meet any. It joins those that one pass over a table can find,
// so an event may be there once where two criteria have it.
func (c *compiler) criteria(list []*object, w wish) (criteria []criterion) {
	alternatives := map[int][]string{}
	for _, wrapper := range list {
		k := c.criterion(wrapper, w)
		at := slices.IndexFunc(criteria, func(other criterion) bool {
			return other.from == k.from && other.start == k.start && other.end == k.end && other.correlated == nil && other.tests != nil
		})
		if at < 0 || k.correlated != nil || k.tests == nil {
			criteria = append(criteria, k)
		} else {
			alternatives[at] = append(alternatives[at], joined("AND", k.tests...))
		}
	}
	for at, others := range alternatives {
		criteria[at].tests = []string{joined("OR", append([]string{joined("AND", criteria[at].tests...)}, others...)...)}
	}
	return criteria
}

// union has the events of several steps with the same columns.
func (c *compiler) union(arms []events, stem string) events {
	if len(arms) == 1 {
		return arms[0]
	}
	if at := slices.IndexFunc(arms, func(e events) bool { return e.hasVisits }); at > 0 { // the first arm gives a column its type
		arms[0], arms[at] = arms[at], arms[0]
	}
	var selects []string
	for _, e := range arms {
		columns := e.columns()
		if arms[0].hasVisits && !e.hasVisits { // PostgreSQL has made that step's NULL a text
			columns = strings.Replace(columns, "visit_occurrence_id", "NULL", 1)
		}
		selects = append(selects, selecting(columns)+" FROM "+e.name)
	}
	return events{name: c.steps.add(stem, "", strings.Join(selects, "\nUNION ALL ")), more: arms[0].more, hasVisits: arms[0].hasVisits}
}

// periods returns the step that has the observation periods, for the sake of an object.
func (c *compiler) periods(o *object) string {
	d := domains["ObservationPeriod"]
	start, end := c.column(o, "", d.table, d.start), c.column(o, "", d.table, d.ends[0].column)
	return c.steps.add("periods", "", selecting("person_id", start+" AS period_start", c.finite(d.table, end)+" AS period_end"), "FROM "+d.table)
}

// withPeriod keeps the events that start within an observation period, and gives each the dates of that period.
// A join would do the same, but could repeat an event for all that the planner knows. The CDM lets no two periods overlap.
// If some do, an event gets the earliest start and the latest end of those that hold it.
func (c *compiler) withPeriod(e events, o *object) events {
	if e.hasPeriod {
		return e
	}
	periods := c.periods(o)
	e.hasPeriod, e.name = true, c.steps.add("observed_events", "",
		"SELECT * FROM (",
		"  "+selecting(e.columns())+",",
		"    (SELECT MIN(period_start) FROM "+periods+" p WHERE p.person_id = e.person_id AND period_end >= start_date) AS period_start,",
		"    (SELECT MAX(period_end) FROM "+periods+" p WHERE p.person_id = e.person_id AND period_start <= start_date) AS period_end",
		"  FROM "+e.name+" e) e",
		"WHERE start_date <= period_end")
	return e
}

// passing keeps the events that pass some tests.
func (c *compiler) passing(e events, stem string, tests ...string) events {
	if filter := where(tests...); filter != "" {
		e.name = c.steps.add(stem, "", "SELECT * FROM "+e.name+" e", filter)
	}
	return e
}

// The limits on a person's events.
const all, first, last = "All", "First", "Last"

func limitOf(o *object, field string) string { return o.object(field).choice("Type", first, last, all) }

// limited keeps each person's first or last event. Of those that start on one day it keeps the longest, where ATLAS may keep any.
func (c *compiler) limited(e events, limit string) events {
	if limit == all || e.isSingle {
		return e
	}
	direction := when(limit == last, " DESC")
	order := when(slices.Contains(e.more, "sort_date"), "sort_date"+direction+", ") + "start_date" + direction + ", end_date DESC NULLS LAST"
	e.isSingle, e.name = true, c.steps.add(strings.ToLower(limit)+"_event", "", "SELECT DISTINCT ON (person_id) * FROM "+e.name, "ORDER BY person_id, "+order)
	return e
}
