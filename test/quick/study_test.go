package quick

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"ration/client"
)

// Every second person gets asthma, and every fourth an inhaler ten days later.
const persons = 4000

const treatedAsthma = `{
  "ConceptSets": [
    {"id": 0, "name": "Asthma", "expression": {"items": [{"concept": {"CONCEPT_ID": 10}, "includeDescendants": true}]}},
    {"id": 1, "name": "Inhalers", "expression": {"items": [{"concept": {"CONCEPT_ID": 20}}]}}],
  "PrimaryCriteria": {"CriteriaList": [{"ConditionOccurrence": {"CodesetId": 0}}], "ObservationWindow": {"PriorDays": 30, "PostDays": 0}, "PrimaryCriteriaLimit": {"Type": "First"}},
  "InclusionRules": [{"name": "Treated", "expression": {"Type": "ALL", "CriteriaList": [{"Criteria": {"DrugExposure": {"CodesetId": 1}},
    "StartWindow": {"Start": {"Days": 0, "Coeff": 1}, "End": {"Days": 30, "Coeff": 1}}, "Occurrence": {"Type": 2, "Count": 1}}]}}]
}`

const asthmatics = `CREATE VIEW asthmatics AS
SELECT person_id, EXISTS (SELECT 1 FROM drug_exposure d WHERE d.person_id = p.person_id) AS treated, gender_concept_id = 8532 AS female
FROM person p WHERE EXISTS (SELECT 1 FROM condition_occurrence c WHERE c.person_id = p.person_id)`

func (c *cluster) writeOMOP() (folder string) {
	folder = c.t.TempDir()
	table := func(name, header string, every int, line string) {
		file := c.lines(header, 1, persons/every+1, func(i int) string { return strings.ReplaceAll(line, "ID", fmt.Sprint(i*every)) })
		must(c.t, os.Rename(file, filepath.Join(folder, name+".csv")))
	}
	table("person", "person_id,gender_concept_id,year_of_birth", 1, "ID,8532,1970")
	table("observation_period", "observation_period_id,person_id,observation_period_start_date,observation_period_end_date", 1, "ID,ID,2024-01-01,2024-12-31")
	table("condition_occurrence", "condition_occurrence_id,person_id,condition_concept_id,condition_start_date", 2, "ID,ID,11,2024-06-01")
	table("drug_exposure", "drug_exposure_id,person_id,drug_concept_id,drug_exposure_start_date,drug_exposure_end_date,days_supply", 4, "ID,ID,20,2024-06-11,,30")
	for name, text := range map[string]string{
		"concept": "concept_id,concept_name,domain_id,vocabulary_id,concept_class_id,standard_concept,concept_code,valid_start_date,valid_end_date,invalid_reason\n" +
			"10,Asthma,Condition,V,C,S,10,1970-01-01,2099-12-31,\n11,Mild asthma,Condition,V,C,S,11,1970-01-01,2099-12-31,\n20,Inhaler,Drug,V,C,S,20,1970-01-01,2099-12-31,\n",
		"concept_ancestor": "ancestor_concept_id,descendant_concept_id,min_levels_of_separation,max_levels_of_separation\n10,10,0,0\n10,11,1,1\n",
	} {
		must(c.t, os.Rename(c.write(name, text), filepath.Join(folder, name+".csv")))
	}
	return folder
}

func TestAnOMOPDatabaseAnswersCohortsAndStatistics(t *testing.T) {
	c := start(t)
	folder := c.writeOMOP()
	schema := filepath.Join(folder, "schema.yaml")
	must(t, os.WriteFile(schema, []byte(c.Run("dataset", "draft", "--omop", folder)), 0o600))
	c.Run("dataset", "create", schema)
	c.Run("load", "omop", folder, "--from", "2024-01-01", "--to", "2024-12-31")
	ask := func(sql string) *client.Job {
		return c.answer(c.Admin, client.NewID(), client.JobRequest{SQL: sql, From: client.Date(2024, 1, 1), To: client.Date(2024, 12, 31), Rho: "0.01"})
	}

	c.Run("cohort", "create", "omop", "treated_asthma", "--atlas", c.write("cohort.json", treatedAsthma))
	cohort := ask("SELECT COUNT(DISTINCT person_id) FROM treated_asthma")
	c.wantNear(cohort, persons/4)

	c.Run("query", asthmatics)
	table := ask("SELECT * FROM table_one(asthmatics, by => treated, covariates => (female))")
	for arm := range 2 {
		c.wantCellNear(table, arm, slices.Index(table.Columns, "value"), persons/4)
	}
	c.wantAudited("omop", cohort, table)
}
