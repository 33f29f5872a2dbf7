package atlas_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"ration/internal/atlas"
	"ration/internal/cohort"
	"ration/internal/lanes"
	"ration/internal/lanes/lanestest"
	"ration/internal/lanes/shape"
	"ration/internal/lanes/slab"
	"ration/internal/privacy"
	"ration/internal/query"
	"ration/internal/query/syntax"
	"ration/internal/scan"
	"ration/internal/schema"
	"ration/internal/testing/clinic"
	"ration/internal/testing/querytest"
	"ration/internal/testing/vocabularytest"
)

var (
	seeds     = flag.Uint64("seeds", 120, "random definitions to compare with the naive evaluator")
	firstSeed = flag.Uint64("first-seed", 0, "of those")
)

func inLanes(tables []*schema.Schema, p *cohort.Program, _ func() error) (int64, error) {
	job, err := lanes.Compile(tables, p, slab.NewLayout(tables, tenYears), shape.NewLadder(cdm).Classes(tenYears), lanes.MostForNewJob)
	if err != nil {
		return 0, err
	}
	return job.Gates, nil
}

func codeOf(err error) string {
	if refusal, ok := errors.AsType[*query.Error](err); ok {
		return refusal.Code
	}
	return ""
}

// plan plans a query of a view named c, for lanes.
func plan(view, sql string) (*query.Plan, error) {
	statement, err := query.Parse("WITH c AS (" + view + ") " + sql)
	if err != nil {
		return nil, err
	}
	return query.Prepare(statement.On(inLanes), cdm, tenYears, privacy.Ask{Rho: "0.001"})
}

// exactly returns the one row of a query's answer without noise, once it has checked that both engines give it.
func exactly(view, sql string, rows cohort.Memory) (string, error) {
	p, err := plan(view, sql)
	if err == nil {
		err = lanestest.Agree(cdm, p.Program, rows)
	}
	if err != nil {
		return "", err
	}
	exact := []*scan.Partial{must(cohort.Run(cdm.Tables, p.Program, rows))}
	return fmt.Sprint(clinic.DecodeAnswer(querytest.Silenced(p).ReleaseParts(exact, privacy.NewSeed(), nil)).Rows[0]), nil
}

func TestRandomDefinitionsAgreeWithTheNaiveEvaluator(t *testing.T) {
	t.Parallel()
	var telling, refused uint64
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		m := maker{rand.New(rand.NewPCG(seed, 1))}
		definition, rows := m.definition(), make(cohort.Memory, len(cdm.Tables))
		n, ofCohort, ofAttrition := newNaive(definition), [4]int{}, [2]int{}
		for number := range uint32(150) {
			p := m.person()
			entries, rulesPassed := n.run(p)
			if n.isAmbiguous {
				continue
			}
			store(rows, number, p)
			ofCohort[0] += min(len(entries), 1)
			for _, e := range entries {
				ofCohort[1], ofCohort[2], ofCohort[3] = ofCohort[1]+1, ofCohort[2]+e.end-e.start, ofCohort[3]+e.start-firstEvent
			}
			ofAttrition[0], ofAttrition[1] = ofAttrition[0]+min(rulesPassed+1, 1), ofAttrition[1]+max(rulesPassed, 0)
		}
		compiled, err := atlas.Compile([]byte(jsonOf(definition)), cdm)
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		for _, c := range []struct{ view, sql, want string }{
			{compiled.SQL, "SELECT COUNT(DISTINCT person_id), COUNT(*), SUM(cohort_end_date - cohort_start_date), SUM(cohort_start_date - DATE '" + dateText(firstEvent) + "') FROM c", fmt.Sprint(ofCohort)},
			{compiled.Attrition, "SELECT COUNT(*), SUM(rules_passed) FROM c", fmt.Sprint(ofAttrition)},
		} {
			got, err := exactly(c.view, c.sql, rows)
			switch code := codeOf(err); {
			case code == syntax.TooComplex || code == syntax.TooSlow:
				refused++
				t.Logf("seed %d: %v", seed, err)
			case code == syntax.NoRows && strings.Trim(c.want, "[0 ]") == "":
			case err != nil || got != c.want:
				t.Errorf("seed %d: got %s, %v, want %s", seed, got, err, c.want)
				if *seeds == 1 {
					t.Log(jsonOf(definition), "\n", c.view)
				}
			}
		}
		telling += uint64(min(ofCohort[0], 1))
	}
	if telling < *seeds/2 || refused > *seeds/10 {
		t.Errorf("of %d definitions, %d had any entry, and %d of their queries were refused", *seeds, telling, refused)
	}
}

const (
	aSet        = `"ConceptSets": [{"id": 0, "expression": {"items": [{"concept": {"CONCEPT_ID": 7654322}, "includeDescendants": true}]}}]`
	anyDays     = `{"Start": {"Coeff": -1}, "End": {"Coeff": 1}}`
	aMonth      = `{"Start": {"Days": 30, "Coeff": -1}, "End": {"Days": 30, "Coeff": 1}}`
	aCondition  = `{"ConditionOccurrence": {"CodesetId": 0}}`
	aResult     = `{"Measurement": {"CodesetId": 0, "ValueAsNumber": {"Op": "gt", "Value": "1.5"}}}`
	atLeastOnce = `"Occurrence": {"Type": 2, "Count": 1}`
)

// defined returns a definition with some entry criteria, a limit on its entries, and a rule that has one member.
func defined(criteria, limit, member string) []byte {
	return fmt.Appendf(nil, `{%s, "PrimaryCriteria": {"CriteriaList": [%s], "PrimaryCriteriaLimit": {"Type": "All"}}, "ExpressionLimit": {"Type": %q},
		"InclusionRules": [{"name": "A rule", "expression": {"Type": "ALL", "CriteriaList": [%s]}}]}`, aSet, criteria, limit, member)
}

func member(criterion, window, rest string) string {
	return fmt.Sprintf(`{"Criteria": %s, "StartWindow": %s, %s}`, criterion, window, rest)
}

// The costs are for one slab of patients who have all that ten years allow, which is 60,000 measurements.
func TestCommonRulesOnAllEventsMakeNoPairs(t *testing.T) {
	t.Parallel()
	const visit, mostGates = `{"VisitOccurrence": {"CodesetId": 0}}`, 400e6
	covers := `{"Start": {"Coeff": -1}, "End": {"Days": 0, "Coeff": 1}}, "EndWindow": {"Start": {"Days": 0, "Coeff": -1}, "End": {"Coeff": 1}}`
	for name, rule := range map[string]string{
		"a result within a month":        member(aResult, aMonth, atLeastOnce),
		"no result in the period":        member(aResult, anyDays, `"Occurrence": {"Type": 0, "Count": 0}`),
		"three conditions in a month":    member(aCondition, aMonth, `"Occurrence": {"Type": 2, "Count": 3}`),
		"on two different days":          member(aCondition, aMonth, `"Occurrence": {"Type": 2, "Count": 2, "IsDistinct": true, "CountColumn": "START_DATE"}`),
		"two different conditions":       member(aCondition, aMonth, `"Occurrence": {"Type": 2, "Count": 2, "IsDistinct": true}`),
		"two different results":          member(aResult, aMonth, `"Occurrence": {"Type": 2, "Count": 2, "IsDistinct": true}`),
		"during a visit":                 member(visit, covers, atLeastOnce),
		"during a recent visit":          member(visit, strings.Replace(covers, `{"Coeff": -1}`, `{"Days": 30, "Coeff": -1}`, 1), atLeastOnce),
		"in the same visit":              member(aCondition, anyDays, atLeastOnce+`, "RestrictVisit": true`),
		"during the event, to its end":   member(aCondition, `{"Start": {"Days": 0, "Coeff": -1}, "End": {"Days": 7, "Coeff": 1}, "UseIndexEnd": true}`, atLeastOnce),
		"a result at a kind of visit":    member(`{"Measurement": {"VisitType": [{"CONCEPT_ID": 7654322}]}}`, aMonth, atLeastOnce),
		"results on two days":            member(aResult, aMonth, `"Occurrence": {"Type": 2, "Count": 2, "IsDistinct": true, "CountColumn": "START_DATE"}`),
		"three results":                  member(aResult, aMonth, `"Occurrence": {"Type": 2, "Count": 3}`),
		"a result over its range":        member(`{"Measurement": {"RangeHighRatio": {"Op": "gt", "Value": 2.5}}}`, aMonth, atLeastOnce),
		"a condition at a kind of visit": member(`{"ConditionOccurrence": {"VisitType": [{"CONCEPT_ID": 7654322}]}}`, aMonth, atLeastOnce),
	} {
		compiled := must(atlas.Compile(defined(aCondition+`, {"DrugExposure": {"CodesetId": 0}}`, "All", rule), cdm))
		p, err := plan(compiled.SQL, "SELECT COUNT(*) FROM c")
		if err != nil {
			t.Errorf("%s: %v", name, err)
		} else if gates := must(inLanes(cdm.Tables, p.Program, nil)); gates > mostGates {
			t.Errorf("%s takes %d gates", name, gates)
		} else {
			t.Logf("%s takes %d million gates", name, gates/1e6)
		}
	}
}

func TestOneEntryForEachPersonCostsAsACountOfPatients(t *testing.T) {
	t.Parallel()
	rule := member(aResult, aMonth, atLeastOnce)
	firsts, all := must(atlas.Compile(defined(aCondition+", "+aResult, "First", rule), cdm)), must(atlas.Compile(defined(aCondition, "All", rule), cdm))
	for _, c := range [][2]string{
		{firsts.SQL, "SELECT COUNT(*) FROM c"},
		{firsts.SQL, "SELECT EXTRACT(year FROM cohort_start_date), COUNT(*) FROM c JOIN person USING (person_id) WHERE year_of_birth < 1990 GROUP BY 1"},
		{firsts.SQL, `SELECT COUNT(*) FROM c JOIN observation_period p ON p.person_id = c.person_id
			AND cohort_start_date BETWEEN observation_period_start_date + 365 AND observation_period_end_date`},
		{all.SQL, "SELECT COUNT(DISTINCT person_id) FROM c"},
		{all.Attrition, "SELECT first_failed_rule, COUNT(*) FROM c GROUP BY 1"},
	} {
		if noise := must(plan(c[0], c[1])).Noises[0]; !clinic.Near(noise.Sensitivity*noise.Sensitivity*float64(noise.Days), 1) {
			t.Errorf("%s has the noise %+v", c[1], noise)
		}
	}
}

func TestWhatCannotBeCompiledIsRefusedByName(t *testing.T) {
	t.Parallel()
	within := func(criterion string) string { return string(defined(criterion, "All", "")) }
	nested := aCondition
	for range 40 {
		nested = `{"Death": {"CorrelatedCriteria": {"CriteriaList": [` + member(nested, anyDays, atLeastOnce) + `]}}}`
	}
	for definition, want := range map[string]string{
		`[1]`:                                                    "not a JSON object",
		`{"expression": "{}"}`:                                   "no PrimaryCriteria",
		within(``):                                               "PrimaryCriteria.CriteriaList is empty",
		within(`{"LocationRegion": {}}`):                         "CriteriaList[0].LocationRegion is not a kind of criterion",
		within(`{"Specimen": {}}`):                               "Specimen needs the table specimen",
		within(`{"Death": {"Frist": true}}`):                     "Death.Frist is not a field",
		within(`{"Death": {"First": "yes"}}`):                    "Death.First must be true or false",
		within(`{"Death": {"CodesetId": 1.5}}`):                  "Death.CodesetId must be a whole number",
		within(`{"Death": {"Age": {"Op": "bt", "Value": 1}}}`):   "Age.Extent is missing",
		within(`{"Death": {"Age": {"Op": "near", "Value": 1}}}`): `Age.Op is "near"`,
		within(`{"Death": {"OccurrenceStartDate": {"Op": "lt", "Value": "1'; --"}}}`): "Value must be a date",
		within(`{"DrugExposure": {"Refills": {"Op": "gt", "Value": 0}}}`):             "Refills needs the column drug_exposure.refills",
		within(`{"VisitOccurrence": {"PlaceOfService": [{"CONCEPT_ID": 1}]}}`):        "PlaceOfService needs the table care_site",
		within(strings.Repeat(aCondition+",", 500) + aCondition):                      "is a criterion too many",
		within(strings.Repeat("{},", 50_000) + "{}"):                                  "has over 50000 objects",
		within(nested): "lies within too many",
		string(defined(aCondition, "All", member(aCondition, `{"Start": {"Coeff": 1, "TimeUnit": "hour"}, "End": {"Coeff": 1}}`, atLeastOnce))): "Start.TimeUnit is not a field",
	} {
		if _, err := atlas.Compile([]byte(definition), cdm); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestADefinitionMayComeAsTheWebServiceSendsIt(t *testing.T) {
	t.Parallel()
	plain := defined(aCondition, "All", "")
	for _, wrapped := range []string{`{"id": 7, "expression": ` + string(plain) + `}`, jsonOf(object{"expression": string(plain)}), "\ufeff" + string(plain)} {
		if got := must(atlas.Compile([]byte(wrapped), cdm)); got.SQL != must(atlas.Compile(plain, cdm)).SQL {
			t.Errorf("%s gives %s", wrapped, got.SQL)
		}
	}
}

func TestALargeConceptSetWithManyExclusionsIsPlanned(t *testing.T) {
	t.Parallel()
	const many = vocabularytest.Made(30_000)
	large := *cdm
	large.Vocabulary = many.Declared()
	items := []object{{"concept": object{"CONCEPT_ID": many.ID(0)}, "includeDescendants": true, "includeMapped": true}}
	for i := range 1000 {
		items = append(items, object{"concept": object{"CONCEPT_ID": many.ID(100 + 2*i)}, "includeDescendants": true, "isExcluded": true})
	}
	compiled := must(atlas.Compile([]byte(jsonOf(object{
		"ConceptSets":     []object{{"id": 0, "expression": object{"items": items}}},
		"PrimaryCriteria": object{"CriteriaList": []object{{"ConditionOccurrence": object{"CodesetId": 0}}}},
	})), &large))
	statement := must(query.Parse("SELECT COUNT(*) FROM (" + compiled.SQL + ") c"))
	if _, err := query.Prepare(statement.On(inLanes), &large, tenYears, privacy.Ask{Rho: "0.001"}); err != nil {
		t.Error(err)
	}
}

// PostgreSQL makes a bare NULL in a step a text.
func TestAUnionTakesNoVisitFromAStepThatHasNone(t *testing.T) {
	rule := strings.Replace(member(aCondition, anyDays, atLeastOnce), "{", `{"RestrictVisit": true, `, 1)
	compiled := must(atlas.Compile(defined(`{"Death": {}}, `+aCondition, "First", rule), cdm))
	if !strings.Contains(compiled.SQL, "end_date, NULL FROM death_events") {
		t.Errorf("got %s", compiled.SQL)
	}
	must(plan(compiled.SQL, "SELECT COUNT(*) FROM c"))
}
