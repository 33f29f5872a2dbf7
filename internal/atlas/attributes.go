package atlas

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// A subject is the rows that attributes test. They have the alias e.
type subject struct {
	table      string
	start, end string // expressions
}

// hasPerson starts a test of the person's own row.
const hasPerson = "EXISTS (SELECT 1 FROM person p WHERE p.person_id = e.person_id"

// attributeTests returns the tests of those of some attributes that a criterion has.
func (c *compiler) attributeTests(o *object, s subject, attributes []attribute) []string {
	byTable := map[string][]string{}
	for _, a := range attributes {
		excludes := a.test == typeList && o.flag(a.field+"Exclude")
		hasTwin := (a.test == conceptList || a.test == typeList || a.test == unavailable) && o.has(a.field+"CS")
		if !o.has(a.field) && !hasTwin || a.test == abnormal && !o.flag(a.field) {
			continue
		}
		if a.test == unavailable {
			o.refuse(a.field, "needs the table %s, which Ration does not load", a.value)
			continue
		}
		table, value := c.valueOf(o, s, a)
		byTable[table] = append(byTable[table], c.attributeTest(o, s, a, value, excludes)...)
	}
	tests := byTable[""]
	if own := byTable["person"]; own != nil {
		tests = append(tests, hasPerson+" AND "+strings.Join(own, " AND ")+")")
	}
	if own := byTable["visit_occurrence"]; own != nil {
		link := c.column(o, "VisitType", s.table, "visit_occurrence_id")
		tests = append(tests, fmt.Sprintf("EXISTS (SELECT 1 FROM visit_occurrence v WHERE v.person_id = e.person_id AND v.%s = e.%[1]s AND %s)", link, strings.Join(own, " AND ")))
	}
	return tests
}

// valueOf returns the expression that an attribute tests, and the other table that it reads, if any.
func (c *compiler) valueOf(o *object, s subject, a attribute) (table, value string) {
	age := func(date string) string {
		return fmt.Sprintf("EXTRACT(year FROM %s) - p.%s", date, c.column(o, a.field, "person", "year_of_birth"))
	}
	switch a.value {
	case startDate:
		return "", s.start
	case endDate:
		return "", s.end
	case length:
		return "", fmt.Sprintf("(%s) - (%s)", s.end, s.start)
	case ageAtStart:
		return "person", age(s.start)
	case ageAtEnd:
		return "person", age(s.end)
	}
	if table, column, isForeign := strings.Cut(a.value, "."); isForeign {
		return table, table[:1] + "." + c.column(o, a.field, table, column)
	}
	return "", c.column(o, a.field, s.table, a.value)
}

func (c *compiler) attributeTest(o *object, s subject, a attribute, value string, excludes bool) []string {
	column := func(name string) string { return c.column(o, a.field, s.table, name) }
	switch a.test {
	case conceptList, typeList:
		return c.amongConcepts(value, o, a.field, excludes)
	case conceptSetID:
		return []string{c.inConceptSet(value, o, a.field)}
	case textPattern:
		return []string{matching(value, o.required(a.field))}
	case abnormal:
		const abnormallyLow, abnormallyHigh = 4155143, 4155142
		return []string{fmt.Sprintf("(%s < %s OR %[1]s > %[3]s OR %s IN %s)",
			value, column("range_low"), column("range_high"), column("value_as_concept_id"), idList([]int64{abnormallyLow, abnormallyHigh}))}
	case ratioRange:
		value = fmt.Sprintf("%s / NULLIF(%s, 0)", column("value_as_number"), value)
	default:
	}
	return []string{within(value, o.required(a.field), a.test)}
}

var comparisons = map[string]string{"lt": "<", "lte": "<=", "eq": "=", "!eq": "<>", "gt": ">", "gte": ">=", "bt": "BETWEEN", "!bt": "NOT BETWEEN"}

// within tests a value against a range. ATLAS cuts the fraction off a whole number's limits, and rounds the others to four places.
func within(value string, o *object, kind test) string {
	limit := func(name string) string {
		switch {
		case !o.has(name):
			o.refuse(name, "is missing")
		case kind == dateRange:
			return o.date(name)
		case kind == wholeRange:
			return strconv.FormatFloat(math.Trunc(o.number(name)), 'f', 0, 64)
		}
		return strconv.FormatFloat(math.Round(o.number(name)*1e4)/1e4, 'f', -1, 64)
	}
	if !o.has("Op") {
		o.refuse("Op", "is missing")
	}
	operator := o.choice("Op", "lt", "lte", "eq", "!eq", "gt", "gte", "bt", "!bt")
	test := fmt.Sprintf("%s %s %s", value, comparisons[operator], limit("Value"))
	if o.skip("Extent"); strings.HasSuffix(operator, "bt") {
		return test + " AND " + limit("Extent")
	}
	return test
}

func matching(value string, o *object) string {
	operator := o.choice("Op", "contains", "startsWith", "endsWith", "!contains", "!startsWith", "!endsWith")
	pattern := when(!strings.HasSuffix(operator, "startsWith"), "%") + o.text("Text") + when(!strings.HasSuffix(operator, "endsWith"), "%")
	if strings.ContainsAny(pattern, "\r\n\x00") {
		o.refuse("Text", "must be on one line")
	}
	return fmt.Sprintf("%s%s LIKE %s", value, when(operator[0] == '!', " NOT"), quoted(pattern))
}
