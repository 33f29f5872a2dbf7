package atlas_test

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"ration/internal/day"
	"ration/internal/vocabulary"
)

// This file says what a definition means by trying every pair of one person's rows. It shares nothing with the compiler.

type (
	object = map[string]any
	// A row lacks its NULLs. Its dates are days since 1970, and its decimals tenths.
	row    map[string]int
	person map[string][]row
)

type event struct {
	row
	start, end             int
	hasEnd                 bool
	periodStart, periodEnd int
}

type stay struct{ start, end int }

type naive struct {
	definition object
	sets       map[int]map[int]bool
	person     person
	// isAmbiguous says that ATLAS's answer could depend on the order of the person's rows.
	isAmbiguous bool
}

func objects(o object, name string) []object {
	list, _ := o[name].([]object)
	return list
}

func child(o object, name string) object {
	found, _ := o[name].(object)
	return found
}

func number(o object, name string) int {
	found, _ := o[name].(int)
	return found
}

func dayOf(text any) int {
	return int(must(time.Parse(time.DateOnly, text.(string))).Unix() / (24 * 60 * 60))
}

// vocabularyRows has each table of the made-up vocabulary.
var vocabularyRows = func() map[vocabulary.Table][][]string {
	tables := map[vocabulary.Table][][]string{}
	for _, table := range []vocabulary.Table{vocabulary.Concept, vocabulary.Ancestor, vocabulary.Relationship} {
		for fields := range concepts.Rows(table) {
			tables[table] = append(tables[table], slices.Clone(fields))
		}
	}
	return tables
}()

func resolve(items []object) map[int]bool {
	sides := map[bool]map[int]bool{false: {}, true: {}}
	for _, item := range items {
		id := strconv.Itoa(number(child(item, "concept"), "CONCEPT_ID"))
		found := []string{id}
		for _, pair := range vocabularyRows[vocabulary.Ancestor] {
			isValid := func(concept []string) bool { return concept[0] == pair[1] && concept[9] == "" }
			if pair[0] == id && item["includeDescendants"] == true && slices.ContainsFunc(vocabularyRows[vocabulary.Concept], isValid) {
				found = append(found, pair[1])
			}
		}
		own := slices.Clone(found)
		for _, link := range vocabularyRows[vocabulary.Relationship] {
			if item["includeMapped"] == true && link[2] == "Maps to" && link[5] == "" && slices.Contains(own, link[1]) {
				found = append(found, link[0])
			}
		}
		for _, concept := range found {
			sides[item["isExcluded"] == true][must(strconv.Atoi(concept))] = true
		}
	}
	maps.DeleteFunc(sides[false], func(concept int, _ bool) bool { return sides[true][concept] })
	return sides[false]
}

func newNaive(definition object) *naive {
	n := &naive{definition: definition, sets: map[int]map[int]bool{}}
	for _, set := range objects(definition, "ConceptSets") {
		n.sets[number(set, "id")] = resolve(objects(child(set, "expression"), "items"))
	}
	return n
}

// inRange compares numerator/denominator, whose denominator is positive.
func inRange(test any, numerator, denominator int) bool {
	o := test.(object)
	against := func(name string) int {
		if _, isDate := o[name].(string); isDate {
			return cmp.Compare(numerator, dayOf(o[name]))
		}
		return cmp.Compare(numerator, number(o, name)*denominator)
	}
	value, between := against("Value"), against("Value") >= 0 && against("Extent") <= 0
	return map[any]bool{"lt": value < 0, "lte": value <= 0, "eq": value == 0, "!eq": value != 0, "gt": value > 0, "gte": value >= 0, "bt": between, "!bt": !between}[o["Op"]]
}

func isListed(list any, concept int) bool {
	return slices.ContainsFunc(list.([]object), func(o object) bool { return o["CONCEPT_ID"] == concept })
}

// passes tests one attribute of a criterion, or of a demographic one.
func (n *naive) passes(criterion object, name string, t table, e event) bool {
	test, self := criterion[name], append(n.person["person"], nil)[0]
	age := func(date int) bool {
		return self != nil && inRange(test, time.Unix(int64(date)*24*60*60, 0).UTC().Year()-self["year_of_birth"], 1)
	}
	measured := func(column string, denominator int) bool {
		value, known := e.row[column]
		return known && denominator > 0 && inRange(test, value, denominator)
	}
	kind, hasKind := e.row[t.prefix+"_type_concept_id"]
	switch name {
	case "OccurrenceStartDate", "EraStartDate", "PeriodStartDate":
		return inRange(test, e.start, 1)
	case "OccurrenceEndDate", "EraEndDate":
		return e.hasEnd && inRange(test, e.end, 1)
	case "VisitLength", "EraLength", "PeriodLength":
		return e.hasEnd && inRange(test, e.end-e.start, 1)
	case "Age", "AgeAtStart":
		return age(e.start)
	case "AgeAtEnd":
		return e.hasEnd && age(e.end)
	case "Gender":
		return self != nil && isListed(test, self["gender_concept_id"])
	case "GenderCS":
		if test.(object)["CodesetId"] == nil {
			_, hasGender := self["gender_concept_id"]
			return self != nil && hasGender != test.(object)["IsExclusion"]
		}
		return self != nil && n.sets[number(test.(object), "CodesetId")][self["gender_concept_id"]] != test.(object)["IsExclusion"]
	case "Race":
		return self != nil && isListed(test, self["race_concept_id"])
	case t.typeField:
		return hasKind && isListed(test, kind) != (criterion[name+"Exclude"] == true)
	case "VisitType":
		visit, known := e.row["visit_occurrence_id"]
		return known && slices.ContainsFunc(n.person["visit_occurrence"], func(v row) bool {
			return v["visit_occurrence_id"] == visit && isListed(test, v["visit_concept_id"])
		})
	case "DaysSupply":
		return measured("days_supply", 1)
	case "OccurrenceCount":
		return measured("drug_exposure_count", 1)
	case "ValueAsNumber":
		return measured("value_as_number", 10)
	case "RangeHighRatio":
		return measured("value_as_number", e.row["range_high"])
	case "Unit":
		return isListed(test, e.row["unit_concept_id"])
	case "Abnormal":
		value, known := e.row["value_as_number"]
		high, hasHigh := e.row["range_high"]
		return known && (value < e.row["range_low"] || hasHigh && value > high)
	}
	return true
}

func (n *naive) passesAll(criterion object, t table, e event) bool {
	for name := range criterion {
		if !n.passes(criterion, name, t, e) {
			return false
		}
	}
	return true
}

func eventOf(t table, r row, adjustment object) event {
	e := event{row: r, start: r[t.start]}
	if e.end, e.hasEnd = r[t.end]; !e.hasEnd && !t.needsEnd {
		supply, known := r["days_supply"]
		if e.end, e.hasEnd = e.start+supply, true; !known {
			e.end++
		}
	}
	if adjustment["EndWith"] == "START_DATE" {
		e.end, e.hasEnd = e.start, true
	}
	e.start, e.end = e.start+number(adjustment, "StartOffset"), e.end+number(adjustment, "EndOffset")
	return e
}

func (n *naive) events(wrapper object) (events []event) {
	kind := slices.Collect(maps.Keys(wrapper))[0]
	criterion, t := child(wrapper, kind), tables[kind]
	rows := slices.DeleteFunc(slices.Clone(n.person[t.name]), func(r row) bool {
		lacks := func(field, column string) bool {
			return criterion[field] != nil && !n.sets[number(criterion, field)][r[column]]
		}
		return lacks("CodesetId", t.concept()) || lacks(t.sourceField, t.prefix+"_source_concept_id")
	})
	if slices.SortFunc(rows, func(a, b row) int { return a[t.start] - b[t.start] }); criterion["First"] == true && len(rows) > 1 {
		n.isAmbiguous, rows = n.isAmbiguous || rows[0][t.start] == rows[1][t.start], rows[:1]
	}
	for _, r := range rows {
		e := eventOf(t, r, child(criterion, "DateAdjustment"))
		keeps := n.passesAll(criterion, t, e) && (criterion["DateAdjustment"] == nil || e.hasEnd && e.start <= e.end)
		if period := child(criterion, "UserDefinedPeriod"); period != nil {
			from, to := dayOf(period["StartDate"]), dayOf(period["EndDate"])
			keeps, e.start, e.end = keeps && e.start <= from && to <= e.end, from, to
		}
		if keeps {
			events = append(events, e)
		}
	}
	if group := child(criterion, "CorrelatedCriteria"); group != nil {
		return n.passing(n.observed(events, 0, 0), group)
	}
	return events
}

func (n *naive) observed(events []event, prior, post int) (kept []event) {
	for _, e := range events {
		for _, period := range n.person["observation_period"] {
			e.periodStart, e.periodEnd = period["observation_period_start_date"], period["observation_period_end_date"]
			if e.periodStart+prior <= e.start && e.start+post <= e.periodEnd {
				kept = append(kept, e)
			}
		}
	}
	return kept
}

func (n *naive) passing(events []event, group object) []event {
	return slices.DeleteFunc(slices.Clone(events), func(e event) bool { return !n.holds(group, e) })
}

func (n *naive) holds(group object, index event) bool {
	var results []bool
	for _, member := range objects(group, "CriteriaList") {
		results = append(results, n.occurs(member, index))
	}
	for _, member := range objects(group, "DemographicCriteriaList") {
		results = append(results, n.person["person"] != nil && n.passesAll(member, table{}, index))
	}
	for _, member := range objects(group, "Groups") {
		results = append(results, n.holds(member, index))
	}
	members, count := len(results), len(slices.DeleteFunc(results, func(holds bool) bool { return !holds }))
	return members == 0 || map[any]bool{"ALL": count == members, "ANY": count > 0, "AT_LEAST": count >= number(group, "Count"), "AT_MOST": count <= number(group, "Count")}[group["Type"]]
}

func (n *naive) occurs(rule object, index event) bool {
	checksPeriod := rule["IgnoreObservationPeriod"] != true
	isWithin := func(window object, usesEnd bool, e event) bool {
		date, known, origin, hasOrigin := e.start, true, index.start, true
		if usesEnd {
			date, known = e.end, e.hasEnd
		}
		if window["UseIndexEnd"] == true {
			origin, hasOrigin = index.end, index.hasEnd
		}
		for side, sign := range map[string]int{"Start": 1, "End": -1} {
			switch end := child(window, side); {
			case end["Days"] != nil:
				if !known || !hasOrigin || sign*(date-origin-number(end, "Coeff")*number(end, "Days")) < 0 {
					return false
				}
			case end != nil && checksPeriod:
				if !known || sign*(date-map[any]int{-1: index.periodStart, 1: index.periodEnd}[end["Coeff"]]) < 0 {
					return false
				}
			}
		}
		return true
	}
	occurrence, values := child(rule, "Occurrence"), map[int]bool{}
	for i, e := range n.events(child(rule, "Criteria")) {
		starts, ends := child(rule, "StartWindow"), child(rule, "EndWindow")
		visit, hasVisit := e.row["visit_occurrence_id"]
		if checksPeriod && (e.start < index.periodStart || e.start > index.periodEnd) || !isWithin(starts, starts["UseEventEnd"] == true, e) || !isWithin(ends, ends["UseEventEnd"] != false, e) ||
			rule["RestrictVisit"] == true && (!hasVisit || visit != index.row["visit_occurrence_id"]) {
			continue
		}
		concept := e.row[tables[slices.Collect(maps.Keys(child(rule, "Criteria")))[0]].concept()]
		switch {
		case occurrence["IsDistinct"] != true:
			values[i] = true
		case occurrence["CountColumn"] == "START_DATE":
			values[e.start] = true
		case occurrence["CountColumn"] != "VISIT_ID":
			values[concept] = true
		case hasVisit:
			values[visit] = true
		}
	}
	count := number(occurrence, "Count")
	return []bool{len(values) == count, len(values) <= count, len(values) >= count}[number(occurrence, "Type")]
}

func (n *naive) limited(events []event, limit object) []event {
	if limit["Type"] == "All" || len(events) < 2 {
		return events
	}
	length := func(e event) int { return map[bool]int{true: e.end, false: -1}[e.hasEnd] }
	order := func(a, b event) int {
		return cmp.Or((a.start-b.start)*map[any]int{"First": 1, "Last": -1}[limit["Type"]], length(b)-length(a))
	}
	kept := slices.MinFunc(events, order)
	n.isAmbiguous = n.isAmbiguous || strings.Contains(jsonOf(n.definition), "RestrictVisit") && slices.ContainsFunc(events, func(e event) bool {
		return order(e, kept) == 0 && e.row["visit_occurrence_id"] != kept.row["visit_occurrence_id"]
	})
	return []event{kept}
}

func collapsed(stays []stay, gap int) (eras []stay) {
	slices.SortFunc(stays, func(a, b stay) int { return a.start - b.start })
	for _, s := range stays {
		if last := len(eras) - 1; last >= 0 && s.start <= eras[last].end+gap {
			eras[last].end = max(eras[last].end, s.end)
		} else {
			eras = append(eras, s)
		}
	}
	return eras
}

// exits lists every day that would end the stay of an event.
func (n *naive) exits(e event) (days []int) {
	strategy := child(n.definition, "EndStrategy")
	switch offset := child(strategy, "DateOffset"); {
	case offset == nil:
		days = append(days, e.periodEnd)
	case offset["DateField"] == "StartDate":
		days = append(days, min(e.start+number(offset, "Offset"), e.periodEnd))
	case e.hasEnd:
		days = append(days, min(e.end+number(offset, "Offset"), e.periodEnd))
	}
	if era := child(strategy, "CustomEra"); era != nil {
		var exposures []stay
		for _, field := range []string{"CodesetId", "DrugSourceConcept"} {
			for _, drug := range n.events(object{"DrugExposure": object{field: era["DrugCodesetId"]}}) {
				if era["DaysSupplyOverride"] != nil {
					drug.end = drug.start + number(era, "DaysSupplyOverride")
				}
				exposures = append(exposures, stay{drug.start, drug.end + number(era, "Offset")})
			}
		}
		for _, s := range collapsed(exposures, number(era, "GapDays")) {
			if s.start <= e.start {
				days = append(days, s.end)
			}
		}
	}
	for _, criterion := range objects(n.definition, "CensoringCriteria") {
		for _, censor := range n.events(criterion) {
			if censor.start <= e.periodEnd {
				days = append(days, censor.start)
			}
		}
	}
	return slices.DeleteFunc(days, func(end int) bool { return end < e.start })
}

// run returns a person's entries, and the most rules that one of their events passes in turn, or -1 if they have no event.
func (n *naive) run(p person) (entries []stay, rulesPassed int) {
	n.person, n.isAmbiguous, rulesPassed = p, false, -1
	primary, events := child(n.definition, "PrimaryCriteria"), []event(nil)
	for _, criterion := range objects(primary, "CriteriaList") {
		events = append(events, n.events(criterion)...)
	}
	window := child(primary, "ObservationWindow")
	events = n.limited(n.observed(events, number(window, "PriorDays"), number(window, "PostDays")), child(primary, "PrimaryCriteriaLimit"))
	if group := child(n.definition, "AdditionalCriteria"); group != nil {
		events = n.limited(n.passing(events, group), child(n.definition, "QualifiedLimit"))
	}
	for passed, rule := range append([]object{nil}, objects(n.definition, "InclusionRules")...) {
		if events = n.passing(events, child(rule, "expression")); len(events) > 0 {
			rulesPassed = passed
		}
	}
	var stays []stay
	for _, e := range n.limited(events, child(n.definition, "ExpressionLimit")) {
		if exits := n.exits(e); len(exits) > 0 {
			stays = append(stays, stay{e.start, slices.Min(exits)})
		}
	}
	for _, era := range collapsed(stays, number(child(n.definition, "CollapseSettings"), "EraPad")) {
		if window := child(n.definition, "CensorWindow"); window != nil {
			era = stay{max(era.start, dayOf(window["StartDate"])), min(era.end, dayOf(window["EndDate"]))}
		}
		if era.start <= era.end {
			entries = append(entries, era)
		}
	}
	return entries, rulesPassed
}

func dateText(days int) string { return day.Day(days).String() }
