package jobs

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"ration/client"
	"ration/internal/testing/clustertest"
)

// Persons 1 to 3 have asthma (10) or its child (11), and 4 has something else. Only 1 and 2 are women, and only 1 had an inhaler within 30 days.
// The vocabulary lacks the genders, as one that was cut down to a site's needs may.
var omopFiles = map[string]string{
	"person":             "person_id,gender_concept_id,year_of_birth\n1,8532,1970\n2,8532,1980\n3,8507,1990\n4,8532,1990\n",
	"observation_period": "observation_period_id,person_id,observation_period_start_date,observation_period_end_date\n" + "1,1,2025-01-01,2026-06-30\n2,2,2025-01-01,2026-12-31\n3,3,2025-01-01,2026-12-31\n4,4,2025-01-01,2026-12-31\n",
	"condition_occurrence": "condition_occurrence_id,person_id,condition_concept_id,condition_start_date,condition_end_date\n" +
		"1,1,11,2026-06-01,\n2,1,10,2026-06-20,2026-06-21\n3,2,10,2026-02-01,\n4,3,10,2026-02-01,\n5,4,12,2026-02-01,\n",
	"drug_exposure": "drug_exposure_id,person_id,drug_concept_id,drug_exposure_start_date,drug_exposure_end_date,days_supply\n" +
		"1,1,20,2026-06-30,2026-07-30,30\n2,2,20,2026-03-04,,30\n3,3,20,2026-02-02,,30\n",
	"concept": "concept_id,concept_name,domain_id,vocabulary_id,concept_class_id,standard_concept,concept_code,valid_start_date,valid_end_date,invalid_reason\n" +
		"10,Asthma,Condition,V,C,S,10,1970-01-01,2099-12-31,\n11,Mild asthma,Condition,V,C,S,11,1970-01-01,2099-12-31,\n" +
		"12,Gout,Condition,V,C,S,12,1970-01-01,2099-12-31,\n20,Inhaler,Drug,V,C,S,20,1970-01-01,2099-12-31,\n",
	"concept_ancestor": "ancestor_concept_id,descendant_concept_id,min_levels_of_separation,max_levels_of_separation\n10,10,0,0\n10,11,1,1\n",
}

const treatedAsthma = `{
  "ConceptSets": [
    {"id": 0, "name": "Asthma", "expression": {"items": [{"concept": {"CONCEPT_ID": 10}, "includeDescendants": true}]}},
    {"id": 1, "name": "Inhalers", "expression": {"items": [{"concept": {"CONCEPT_ID": 20}}]}}],
  "PrimaryCriteria": {"CriteriaList": [{"ConditionOccurrence": {"CodesetId": 0}}], "ObservationWindow": {"PriorDays": 365, "PostDays": 0}, "PrimaryCriteriaLimit": {"Type": "First"}},
  "InclusionRules": [
    {"name": "A woman", "expression": {"Type": "ALL", "DemographicCriteriaList": [{"Gender": [{"CONCEPT_ID": 8532}]}]}},
    {"name": "Treated", "expression": {"Type": "ALL", "CriteriaList": [{"Criteria": {"DrugExposure": {"CodesetId": 1}},
      "StartWindow": {"Start": {"Days": 0, "Coeff": 1}, "End": {"Days": 30, "Coeff": 1}}, "Occurrence": {"Type": 2, "Count": 1}}]}}]
}`

func TestAnAtlasDefinitionBecomesTwoViews(t *testing.T) {
	cluster, folder := clustertest.Start(t, clustertest.Options{}), t.TempDir()
	write := func(folder, name, text string) string {
		clustertest.Must(t, os.WriteFile(filepath.Join(folder, name), []byte(text), 0o600))
		return filepath.Join(folder, name)
	}
	for table, rows := range omopFiles {
		write(folder, table+".csv", rows)
	}
	drafted := strings.Split(cluster.Run("dataset", "draft", "--omop", folder), "\n")
	for i, line := range drafted {
		if setting, _, _ := strings.Cut(line, ":"); setting == "name" || setting == "cap" || setting == "unlock" {
			drafted[i] = setting + ": " + map[string]string{"name": "omop", "cap": "{rho: 1000000}", "unlock": "immediate"}[setting]
		}
	}
	cluster.Run("dataset", "create", write(folder, "schema.yaml", strings.Join(drafted, "\n")))
	cluster.Run("load", "omop", folder, "--from", "2025-01-01", "--to", "2026-12-31")

	create := func(definition string, flags ...string) []string {
		return append([]string{"cohort", "create", "omop", "Asthma", "--atlas", write(t.TempDir(), "cohort.json", definition)}, flags...)
	}
	want := func(sql, rows string) {
		t.Helper()
		job, err := cluster.Admin.Query(t.Context(), client.JobRequest{SQL: sql, From: client.Date(2025, 1, 1), To: client.Date(2026, 12, 31), Rho: "100"})
		if clustertest.Must(t, err); fmt.Sprint(job.Rows) != rows {
			t.Errorf("%s gives %v, want %s", sql, job.Rows, rows)
		}
	}
	if sql := cluster.Run(create(treatedAsthma, "--sql")...); !strings.HasPrefix(sql, "WITH\n-- Asthma") || !strings.Contains(cluster.Run("view", "list"), "no views") {
		t.Errorf("--sql saved a view, or printed %s", sql)
	}
	cluster.Run(create(treatedAsthma)...)
	cluster.Run(create(treatedAsthma)...)
	want("SELECT COUNT(*), COUNT(*) FILTER (WHERE cohort_start_date = '2026-06-01' AND cohort_end_date = '2026-06-30') FROM asthma", "[[1 1]]")
	want("SELECT first_failed_rule, COUNT(*) FROM asthma_attrition GROUP BY 1", "[[1. A woman 1] [2. Treated 1] [none 1]]")

	longer := strings.Replace(treatedAsthma, `"Days": 30`, `"Days": 31`, 1)
	for definition, complaint := range map[string]string{longer: "asthma", strings.Replace(longer, "Gender", "Sex", 1): "DemographicCriteriaList[0].Sex"} {
		if output, err := cluster.Command(create(definition)...).CombinedOutput(); err == nil || !strings.Contains(string(output), complaint) {
			t.Errorf("got %v and %s, want a refusal that names %s", err, output, complaint)
		}
	}
	cluster.Run(create(longer, "--replace")...)
	want("SELECT COUNT(*) FROM asthma", "[[2]]")

	mapped := strings.Replace(treatedAsthma, "includeDescendants", "includeMapped", 1)
	for _, command := range [][]string{create(mapped, "--sql"), {"query", "SELECT COUNT(*) FROM concept_relationship"}} {
		if output, err := cluster.Command(command...).CombinedOutput(); err == nil || !strings.Contains(string(output), "concept_relationship") {
			t.Errorf("with no file of relationships, %s gives %v and %s", command[0], err, output)
		}
	}

	cluster.Run("user", "add", "pharmacist", "--role", "analyst")
	cluster.Run("dataset", "access", "omop", "--table", "drug_exposure", "--column", "days_supply", "--user", "pharmacist")
	cluster.Run(create(treatedAsthma, "--sql")...) // which asks only when exposures start
	untilTheEnd := strings.Replace(treatedAsthma, `"InclusionRules"`, `"EndStrategy": {"CustomEra": {"DrugCodesetId": 1, "GapDays": 0, "Offset": 0}}, "InclusionRules"`, 1)
	if output, err := cluster.Command(create(untilTheEnd, "--sql")...).CombinedOutput(); err == nil || !strings.Contains(string(output), "may not query") {
		t.Errorf("a definition that needs a hidden column gives %v and %s", err, output)
	}
}
