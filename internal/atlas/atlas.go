// Package atlas compiles a cohort definition, in the JSON that OHDSI's ATLAS exports, to one SQL query on the tables of the OMOP
// Common Data Model. It has no clock, disk or network, and sees no row.
//
// The query is a chain of WITH queries: entry events, the observation period of each, the tests that they must pass, their ends,
// and the eras that those collapse to. It runs unchanged in PostgreSQL and DuckDB. No step joins two tables of events. Each asks
// for an EXISTS or an aggregate within limits on one date, because package lanes answers those without making pairs.
//
// Nothing in a definition is ignored, apart from titles and descriptions. A field that is not known, or that needs a column
// which the dataset lacks, is refused by name.
package atlas

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"ration/internal/schema"
)

// Cohort is a compiled definition.
type Cohort struct {
	// SQL yields person_id, cohort_start_date and cohort_end_date.
	SQL string
	// Attrition yields a row for each person who has an entry event. Its rules_passed is the most inclusion rules that any one
	// of their events passes in turn, and first_failed_rule names the next rule, or is 'none'.
	Attrition string
	// Rules are the names of the inclusion rules.
	Rules []string
	// Notes name what the definition would use and can do without: columns that the dataset lacks, and concept sets that are empty.
	Notes []string
}

// Compile returns the queries of a definition for a dataset. An error says which part of the definition is at fault.
func Compile(definition []byte, dataset *schema.Dataset) (*Cohort, error) {
	fields, err := decode(definition)
	if err != nil {
		return nil, err
	}
	cohort := &Cohort{}
	for _, query := range []struct {
		text  *string
		write func(*compiler, *object) string
	}{{&cohort.SQL, (*compiler).cohort}, {&cohort.Attrition, (*compiler).attrition}} {
		c := &compiler{dataset: dataset, keepsVisits: isSet(fields, "RestrictVisit"), testsIndexEnds: isSet(fields, "UseIndexEnd") || isSet(fields, "OccurrenceEndDate")}
		last := query.write(c, c.reader.open("", fields))
		if query.text == &cohort.SQL { // which has read every field
			c.reader.refuseUnread()
			cohort.Notes = c.notes
		}
		if c.reader.err != nil {
			return nil, c.reader.err
		}
		*query.text, cohort.Rules = c.steps.before(last), c.rules
	}
	return cohort, nil
}

// decode also takes a definition as ATLAS's web service sends it, which is inside a field named expression.
func decode(text []byte) (map[string]any, error) {
	text = bytes.TrimPrefix(text, []byte("\xef\xbb\xbf"))
	// A view has room for about 2,500 concepts, of two objects and sixteen values each. Those of unused sets come on top.
	const mostObjects, mostValues = 50_000, 400_000
	if bytes.Count(text, []byte("{"))+bytes.Count(text, []byte("[")) > mostObjects || bytes.Count(text, []byte(",")) > mostValues {
		return nil, fmt.Errorf("the definition has over %d objects and lists, or %d values: leave out the concept sets that it does not use", mostObjects, mostValues)
	}
	var fields map[string]any
	if err := json.Unmarshal(text, &fields); err != nil {
		return nil, fmt.Errorf("the definition is not a JSON object: %w", err)
	}
	if fields["PrimaryCriteria"] != nil {
		return fields, nil
	}
	switch inner := fields["expression"].(type) {
	case string:
		return decode([]byte(inner))
	case map[string]any:
		if inner["PrimaryCriteria"] != nil {
			return inner, nil
		}
	}
	return nil, errors.New("the definition has no PrimaryCriteria: give the JSON from ATLAS's Export tab")
}

// isSet reports whether any object within a value has a field of some name, and that is not false.
func isSet(value any, wanted string) bool {
	switch value := value.(type) {
	case map[string]any:
		for name, field := range value {
			if name == wanted && field != nil && field != false || isSet(field, wanted) {
				return true
			}
		}
	case []any:
		for _, item := range value {
			if isSet(item, wanted) {
				return true
			}
		}
	}
	return false
}

// A compiler writes one query.
type compiler struct {
	dataset *schema.Dataset
	reader  reader
	steps   steps
	// keepsVisits says that every relation of events has a visit_occurrence_id.
	keepsVisits bool
	// testsIndexEnds says that two events of one day may fare differently if they end on different days.
	testsIndexEnds bool
	conceptSets    map[int64]*conceptSet
	rules, notes   []string
	criteriaRead   int
}

// has reports whether the dataset has a table with a column.
func (c *compiler) has(table, column string) bool {
	t := c.dataset.Table(table)
	return t != nil && (t.Index(column) >= 0 || column == t.Day.Column || column == t.Unit.Column)
}

// column returns the name of a column, and refuses the field that needs it if the dataset has none.
func (c *compiler) column(o *object, field, table, column string) string {
	if c.dataset.Table(table) == nil {
		o.refuse(field, "needs the table %s, which %s does not have", table, c.dataset.Name)
	} else if !c.has(table, column) {
		o.refuse(field, "needs the column %s.%s, which %s does not have", table, column, c.dataset.Name)
	}
	return column
}

func (c *compiler) note(format string, args ...any) {
	if text := fmt.Sprintf(format, args...); !slices.Contains(c.notes, text) {
		c.notes = append(c.notes, text)
	}
}

func (c *compiler) noteLack(table, column string) {
	c.note("%s has no column %s.%s, so the cohort takes it as NULL.", c.dataset.Name, table, column)
}
