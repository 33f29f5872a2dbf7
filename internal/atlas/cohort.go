package atlas

import (
	"fmt"
	"slices"
	"strings"
)

// entries returns the events that the inclusion rules test, the test of each rule, and the limit that applies after those.
func (c *compiler) entries(definition *object) (e events, rules []string, limit string) {
	definition.skip("Title", "cdmVersionRange")
	c.readConceptSets(definition)
	primary, additional, listed := definition.required("PrimaryCriteria"), definition.object("AdditionalCriteria"), definition.list("InclusionRules")
	primaryLimit, qualifiedLimit, limit := limitOf(primary, "PrimaryCriteriaLimit"), limitOf(definition, "QualifiedLimit"), limitOf(definition, "ExpressionLimit")
	if additional == nil { // ATLAS then hides the setting, and keeps whatever it was
		qualifiedLimit = all
	}
	criteria := primary.list("CriteriaList")
	if criteria == nil {
		primary.refuse("CriteriaList", "is empty, so nobody could enter the cohort")
		return e, nil, all
	}
	sortsApart := primaryLimit != all && isSet(primary.fields, "UserDefinedPeriod")
	// A limit that no test precedes is applied first, so that only one event needs the dates of its period.
	if primaryLimit == all && isEmpty(additional) {
		primaryLimit = qualifiedLimit
		if primaryLimit == all && listed == nil {
			primaryLimit = limit
		}
	}
	// An event whose DateOffset would end it before its start lasts until it is censored, which can be longer than a longer event.
	longestLastsLongest := !definition.has("CensoringCriteria") || !isSet(definition.fields, "DateOffset")
	e = c.primaryEvents(primary, c.criteria(criteria, wish{sortDate: sortsApart}), primaryLimit, longestLastsLongest)

	if !isEmpty(additional) {
		e = c.passing(e, "qualified_events", c.group(additional, e))
	}
	e = c.limited(e, qualifiedLimit)
	for i, rule := range listed {
		rule.skip("description")
		c.rules = append(c.rules, strings.TrimSpace(fmt.Sprintf("%d. %s", i+1, oneLine(rule.text("name")))))
		rules = append(rules, c.group(rule.object("expression"), e))
	}
	return e, rules, limit
}

// primaryEvents returns the events that have enough observed days on each side, with their periods and within a limit.
func (c *compiler) primaryEvents(primary *object, criteria []criterion, limit string, longestLastsLongest bool) events {
	window := primary.object("ObservationWindow")
	prior, post := window.integer("PriorDays", 0, mostDays), window.integer("PostDays", 0, mostDays)
	from, to := plusDays("period_start", prior)+" <= start_date", plusDays("start_date", post)+" <= period_end"
	var arms []events
	for _, k := range criteria {
		e := c.eventsOf(k, longestLastsLongest && limit == all || k.day != "" || limit != all && k.correlated != nil)
		switch {
		case limit == all:
		case e.hasPeriod || e.isSingle:
			e = c.passing(c.withPeriod(e, primary), "entry_events", when(prior > 0, from), when(post > 0, to))
		default:
			e = c.passing(e, "entry_events", fmt.Sprintf("EXISTS (SELECT 1 FROM %s p WHERE p.person_id = e.person_id AND %s AND %s)", c.periods(primary), from, to))
		}
		arms = append(arms, c.limited(e, limit))
	}
	e := c.union(arms, "primary_events")
	if limit == all {
		return c.passing(c.withPeriod(e, primary), "entry_events", when(prior > 0, from), when(post > 0, to))
	}
	e = c.limited(e, limit)
	e.more = slices.DeleteFunc(slices.Clone(e.more), func(column string) bool { return column == "sort_date" })
	return c.withPeriod(e, primary)
}

func (c *compiler) attrition(definition *object) string {
	e, rules, _ := c.entries(definition)
	passed, failed := "0", "'none'"
	if rules != nil {
		passed, failed = "CASE", "CASE rules_passed"
		for i, rule := range rules {
			passed += fmt.Sprintf("\n  %s  WHEN NOT (%s) THEN %d", remark(c.rules[i]), indented(rule, 4), i)
			failed += fmt.Sprintf("\n  WHEN %d THEN %s", i, quoted(c.rules[i]))
		}
		passed, failed = fmt.Sprintf("%s\n  ELSE %d END", passed, len(rules)), failed+"\n  ELSE 'none' END"
	}
	tested := c.steps.add("tested_events", "", selecting("person_id", passed+" AS passed"), "FROM "+e.name+" e")
	best := c.steps.add("best_events", "", "SELECT person_id, MAX(passed) AS rules_passed FROM "+tested+" GROUP BY person_id")
	return selecting("person_id", "rules_passed", failed+" AS first_failed_rule") + "\nFROM " + best
}

func (c *compiler) cohort(definition *object) string {
	e, rules, limit := c.entries(definition)
	for i, rule := range rules {
		rules[i] = remark(c.rules[i]) + rule
	}
	e = c.limited(c.passing(e, "included_events", rules...), limit)

	exits := c.steps.add("exits", "", selecting("person_id", "start_date", indented(c.exit(definition, e), 2)+" AS end_date"), "FROM "+e.name+" e")
	e = c.passing(events{name: exits, isSingle: e.isSingle}, "stays", "end_date IS NOT NULL")
	collapse := definition.object("CollapseSettings")
	collapse.choice("CollapseType", "ERA")
	if pad := collapse.integer("EraPad", 0, mostDays); !e.isSingle {
		e.name = c.eras(e.name, "cohort", pad)
	}

	window := definition.object("CensorWindow")
	from, to := window.date("StartDate"), window.date("EndDate")
	start, end := function("GREATEST", "start_date", from), function("LEAST", "end_date", to)
	return strings.Join(present(
		selecting("person_id", start+" AS cohort_start_date", end+" AS cohort_end_date"), "FROM "+e.name, where(when(from != "" || to != "", start+" <= "+end)),
	), "\n")
}

// exit returns the day on which the stay of an event ends. That is the earliest of several that are not before its start, or NULL.
func (c *compiler) exit(definition *object, index events) string {
	strategy, ends := definition.object("EndStrategy"), []string{"period_end"}
	offset, era := strategy.object("DateOffset"), strategy.object("CustomEra")
	switch {
	case offset != nil && era != nil:
		strategy.refuse("", "has both a DateOffset and a CustomEra")
	case offset != nil:
		date, days := map[string]string{"StartDate": "start_date", "EndDate": "end_date"}[offset.choice("DateField", "StartDate", "EndDate")], offset.days("Offset")
		if ends[0] = function("LEAST", plusDays(date, days), "period_end"); date == "end_date" || days < 0 {
			ends[0] = fmt.Sprintf("CASE WHEN %s >= start_date THEN %s END", plusDays(date, days), ends[0])
		}
	case era != nil:
		// Eras do not overlap, so only the last that starts by a day can hold it.
		ends = append(ends, fmt.Sprintf("(SELECT CASE WHEN MAX(a.end_date) >= e.start_date THEN MAX(a.end_date) END FROM %s a\n"+
			"  WHERE a.person_id = e.person_id AND a.start_date <= e.start_date)", c.drugEras(era)))
	}
	if criteria := definition.list("CensoringCriteria"); criteria != nil {
		var arms []events
		for _, k := range c.criteria(criteria, wish{}) {
			arms = append(arms, c.eventsOf(k, !index.isSingle))
		}
		ends = append(ends, fmt.Sprintf("(SELECT MIN(a.start_date) FROM %s a WHERE a.person_id = e.person_id AND a.start_date BETWEEN e.start_date AND e.period_end)",
			c.union(arms, "censoring_events").name))
	}
	if len(ends) == 1 {
		return ends[0]
	}
	return "LEAST(" + strings.Join(ends, ",\n") + ")"
}

// drugEras returns the step of a CustomEra. Its offset lengthens each exposure before they are joined, and so bridges gaps too.
func (c *compiler) drugEras(o *object) string {
	if !o.has("DrugCodesetId") {
		o.refuse("DrugCodesetId", "is missing")
	}
	d := domains["DrugExposure"]
	s := c.datesOf(o.reader.open(o.path, nil), d)
	if o.has("DaysSupplyOverride") {
		s.end = plusDays(s.start, o.days("DaysSupplyOverride"))
	}
	tests := []string{c.inConceptSet(c.column(o, "DrugCodesetId", d.table, d.concept), o, "DrugCodesetId")}
	if source := "drug_source_concept_id"; c.has(d.table, source) {
		tests = append(tests, c.inConceptSet(source, o, "DrugCodesetId"))
	} else {
		c.noteLack(d.table, source)
	}
	exposures := c.steps.add("exposures", "",
		selecting("person_id", s.start+" AS start_date", plusDays(s.end, o.days("Offset"))+" AS end_date"), "FROM "+d.table, where(joined("OR", tests...)))
	return c.eras(exposures, "drug", o.integer("GapDays", 0, mostDays))
}

// eras joins the spans of a step that overlap, or that have gaps of at most so many days.
// An era is left in the row that starts it, so a person has no more eras than days.
func (c *compiler) eras(spans, stem string, gap int64) string {
	days := c.steps.add(stem+"_days", "", "SELECT person_id, start_date, MAX(end_date) AS end_date FROM "+spans+" GROUP BY person_id, start_date")
	reach := c.steps.add(stem+"_reach", "",
		"SELECT person_id, start_date,",
		"  MAX(end_date) OVER (PARTITION BY person_id ORDER BY start_date ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) AS earlier_end,",
		"  MAX(end_date) OVER (PARTITION BY person_id) AS last_end",
		"FROM "+days)
	return c.steps.add(stem+"_eras", "An era starts after a gap, and ends with the last of all that came before the next era.",
		"SELECT person_id, start_date, COALESCE(LEAD(earlier_end) OVER (PARTITION BY person_id ORDER BY start_date), last_end) AS end_date",
		"FROM "+reach,
		where(fmt.Sprintf("earlier_end IS NULL OR %s < start_date", plusDays("earlier_end", gap))))
}
