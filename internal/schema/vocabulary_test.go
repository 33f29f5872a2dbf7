package schema

import (
	"encoding/json"
	"strings"
	"testing"
)

const withConcepts = `
name: cdm
cap: {rho: 1}
unit: {column: person_id, rows_per_day: 2, days_per_year: 24}
day: {column: seen}
vocabulary: {concept: CONCEPT.csv, concept_relationship: r.csv}
columns:
  code: {type: concept}
`

func TestAConceptTakesItsDomainFromTheVocabulary(t *testing.T) {
	d, err := ParseDataset([]byte(withConcepts))
	if err != nil {
		t.Fatal(err)
	}
	if c := d.Tables[0].Columns[0]; c.Max != MaxConceptID || !c.Nullable || d.Vocabulary.Sources != [3]string{"CONCEPT.csv", "", "r.csv"} {
		t.Errorf("read %+v and %+v", c, d.Vocabulary)
	}
	var sent Dataset
	text, _ := json.Marshal(d)
	if err := json.Unmarshal(text, &sent); err != nil || sent.Validate() == nil {
		t.Errorf("a node takes a vocabulary that names no file, or can't read it: %v", err)
	}
	for advice, change := range map[string][2]string{
		"needs a vocabulary":           {"vocabulary:", "#"},
		"needs concept":                {"concept: CONCEPT.csv, ", ""},
		"remove min and max":           {"type: concept", "type: concept, max: 5"},
		"has no map or other":          {"type: concept", "type: concept, other: 0"},
		"is a table of the vocabulary": {"name: cdm", "name: concept"},
	} {
		if _, err := ParseDataset([]byte(strings.Replace(withConcepts, change[0], change[1], 1))); err == nil || !strings.Contains(err.Error(), advice) {
			t.Errorf("want %q, got %v", advice, err)
		}
	}
}
