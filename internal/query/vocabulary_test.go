//go:build unix

package query

import (
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/query/syntax"
	"ration/internal/schema"
	"ration/internal/testing/postgrestest"
	"ration/internal/testing/vocabularytest"
	"ration/internal/vocabulary"
)

const madeConcepts = vocabularytest.Made(700)

var conceptDays = day.Range{First: day.Date(2026, 1, 1), Last: day.Date(2026, 2, 28)}

func withConcepts(made vocabularytest.Made) *schema.Dataset {
	dataset := must(schema.ParseDataset([]byte(`
name: cdm
cap: {rho: 1000000}
unit: {column: patient_id, protect: day}
vocabulary: {concept: unread.csv}
tables:
  conditions: {day: {column: day}, rows_per_day: 4, columns: {code: {type: concept}, source: {type: concept}, cost: {type: integer, min: 0, max: 9}}}
  drugs: {day: {column: day}, rows_per_day: 4, columns: {drug: {type: concept}}}
`)))
	dataset.Vocabulary = made.Declared()
	return dataset
}

func rowsOfConcepts(dataset *schema.Dataset) cohort.Memory {
	random, rows := rand.New(rand.NewPCG(1, 2)), make(cohort.Memory, len(dataset.Tables))
	concept := func() uint32 {
		if kind := random.IntN(12); kind < 2 {
			return uint32(kind) * dataset.Tables[0].Columns[0].Null()
		}
		return uint32(madeConcepts.ID(random.IntN(1 + random.IntN(int(madeConcepts)))))
	}
	for patient := range 150 {
		for _, at := range random.Perm(conceptDays.Len())[:1+random.IntN(6)] {
			on := conceptDays.First + day.Day(at)
			rows[0] = append(rows[0], cohort.Row{Patient: uint32(patient), Day: on, Codes: []uint32{concept(), concept(), uint32(random.IntN(10))}})
			if at%2 == 0 {
				rows[1] = append(rows[1], cohort.Row{Patient: uint32(patient), Day: on, Codes: []uint32{concept()}})
			}
		}
	}
	return rows
}

// withIDs writes the ID of the concept numbered N in place of #N.
func withIDs(sql string) string {
	return regexp.MustCompile(`#[0-9]+`).ReplaceAllStringFunc(sql, func(number string) string { return strconv.Itoa(madeConcepts.ID(must(strconv.Atoi(number[1:])))) })
}

// inPostgres answers queries with the vocabulary as ordinary tables.
func inPostgres(t *testing.T, dataset *schema.Dataset, rows cohort.Memory, queries []string) []string {
	plain := *dataset
	for table := range vocabulary.Table(len(vocabulary.Names)) {
		lookup := &schema.Lookup{Name: table.String()}
		for i, c := range table.Columns() {
			column := schema.LookupColumn{Name: c.Name, Type: []schema.Type{schema.Integer, schema.Text, schema.Date}[c.Kind]}
			for row := range madeConcepts.Rows(table) {
				column.Values = append(column.Values, row[i])
			}
			lookup.Columns = append(lookup.Columns, column)
		}
		plain.Lookups = append(plain.Lookups, lookup)
	}
	for i := range queries {
		queries[i] = withIDs(queries[i])
	}
	return strings.Split(postgrestest.Start(t, 0).Run(scriptToLoad(&plain, conceptDays, rows)+strings.Join(append(queries, ""), ";\n\\echo ====\n")), "====\n")
}

// conceptSets each give a column named concept_id.
var conceptSets = []string{
	"SELECT descendant_concept_id AS concept_id FROM concept_ancestor WHERE ancestor_concept_id IN (#1, #2, #40, 5)",
	"SELECT ancestor_concept_id AS concept_id FROM concept_ancestor WHERE descendant_concept_id = #400 AND min_levels_of_separation > 0",
	"SELECT concept_id FROM concept WHERE concept_name ILIKE '%METFORMIN%' OR concept_name LIKE 'insulin_a%'",
	"SELECT concept_id FROM concept WHERE vocabulary_id = 'RxNorm' AND concept_code IN ('C1', 'C5', 'C6', 'c9')",
	"SELECT concept_id FROM concept WHERE domain_id = 'Drug' AND valid_start_date < '1990-01-01' AND standard_concept IS NOT NULL",
	"SELECT concept_id FROM concept WHERE concept_id BETWEEN 1000000 AND 20000000 AND concept_id % 3 <> 1",
	"SELECT concept_id FROM concept WHERE concept_id = 5",
	"SELECT concept_id FROM concept c WHERE NOT EXISTS (SELECT 1 FROM concept_ancestor a WHERE a.descendant_concept_id = c.concept_id AND a.ancestor_concept_id = #1)",
	"SELECT c.concept_id FROM concept c LEFT JOIN concept_relationship r ON r.concept_id_1 = c.concept_id AND r.concept_id_2 IN (#2, #4) WHERE c.concept_id IN (#2, #3, #8, #9) AND r.concept_id_2 IS NULL",
	"SELECT t.concept_id FROM (SELECT concept_id FROM concept ORDER BY concept_code LIMIT 30) t WHERE t.concept_id IN (#1, #10, #11, #99, #500)",
	"SELECT r.concept_id_2 AS concept_id FROM concept s JOIN concept_relationship r ON r.concept_id_1 = s.concept_id AND r.relationship_id = 'Maps to' WHERE s.concept_code LIKE 'C1%'",
	"SELECT ancestor_concept_id AS concept_id FROM concept_ancestor GROUP BY 1 HAVING COUNT(*) > 17",
	`SELECT concept_id FROM concept WHERE concept_id IN (#3, #4)
	 UNION SELECT concept_id FROM concept_ancestor JOIN concept ON concept_id = descendant_concept_id WHERE ancestor_concept_id IN (#1, #2) AND invalid_reason IS NULL
	 UNION SELECT concept_id_1 FROM concept_relationship WHERE relationship_id = 'Maps to' AND invalid_reason IS NULL AND concept_id_2 IN (SELECT descendant_concept_id FROM concept_ancestor WHERE ancestor_concept_id = #4)
	 EXCEPT (SELECT descendant_concept_id FROM concept_ancestor WHERE ancestor_concept_id = #18)`,
	`SELECT DISTINCT i.concept_id FROM (
	   SELECT concept_id FROM concept WHERE concept_id IN (#1, #5)
	   UNION SELECT c.concept_id FROM concept c JOIN concept_ancestor ca ON c.concept_id = ca.descendant_concept_id AND ca.ancestor_concept_id IN (#1, #5) AND c.invalid_reason IS NULL) i
	 LEFT JOIN (SELECT concept_id FROM concept WHERE concept_id IN (#17, #19)) e ON i.concept_id = e.concept_id WHERE e.concept_id IS NULL`,
}

// usesOfASet read the WITH query s.
var usesOfASet = []string{
	"SELECT COUNT(*) FROM conditions WHERE code IN (SELECT concept_id FROM s) OR cost = 9",
	"SELECT COUNT(*) FROM conditions WHERE code NOT IN (SELECT concept_id FROM s)",
	"SELECT code, COUNT(*), SUM(cost) FROM conditions WHERE code IN (SELECT concept_id FROM s) OR code = #0 GROUP BY 1",
	"SELECT COUNT(*) FILTER (WHERE s.concept_id IS NULL), COUNT(*) FROM conditions LEFT JOIN s ON s.concept_id = code",
	"SELECT c.concept_name, COUNT(DISTINCT patient_id) FROM conditions JOIN concept c ON c.concept_id = code WHERE code IN (SELECT concept_id FROM s) OR code = #0 GROUP BY 1",
	"SELECT d.drug, COUNT(DISTINCT d.patient_id) FROM drugs d WHERE EXISTS (SELECT 1 FROM conditions c WHERE c.patient_id = d.patient_id AND (c.code IN (SELECT concept_id FROM s) OR cost = 0) AND c.day <= d.day) GROUP BY 1",
}

func TestConceptSetsAgreeWithPostgreSQL(t *testing.T) {
	t.Parallel()
	queries := []string{
		"SELECT code, COUNT(*) FROM conditions GROUP BY code",
		"SELECT code, COUNT(*) FROM conditions WHERE code < 9000000 GROUP BY code",
		"SELECT COUNT(*) FROM conditions WHERE code < source",
		"SELECT code % 7 + 1, SUM(code % 5) FROM conditions WHERE code IN (#1, #2, #3, #9, #20) GROUP BY 1",
		"SELECT COALESCE(code, 0), COUNT(*) FROM conditions GROUP BY 1",
		"SELECT code, cost, COUNT(*) FROM conditions WHERE code IN (#1, #2, 5) AND cost > 0 GROUP BY ROLLUP (code, cost)",
		"SELECT CASE WHEN code IN (#1, #2) THEN code ELSE -1 END, COUNT(*) FROM conditions GROUP BY 1",
		"SELECT c.domain_id, COUNT(*) FROM conditions LEFT JOIN concept c ON c.concept_id = code GROUP BY 1",
		"SELECT ancestor_concept_id, COUNT(DISTINCT patient_id) FROM conditions JOIN concept_ancestor ON descendant_concept_id = code WHERE ancestor_concept_id IN (#0, #1, #2, #17) GROUP BY 1",
		`SELECT c.concept_name, COUNT(DISTINCT patient_id) FROM conditions JOIN concept_ancestor ON descendant_concept_id = code JOIN concept c ON c.concept_id = ancestor_concept_id
		 WHERE ancestor_concept_id IN (#1, #2, #17) GROUP BY 1`,
		"SELECT c.concept_name, COUNT(*) FROM concept c JOIN conditions ON c.concept_id = code JOIN concept_ancestor ON descendant_concept_id = code WHERE ancestor_concept_id = #1 GROUP BY 1",
		"SELECT code, COUNT(*) FROM conditions JOIN concept_ancestor ON descendant_concept_id = code WHERE ancestor_concept_id IN (#0, #2) GROUP BY 1",
		"SELECT concept_id_2, COUNT(*) FROM conditions JOIN concept_relationship ON concept_id_1 = source AND relationship_id = 'Maps to' WHERE source IN (#1, #2, #3, #4, #5) GROUP BY 1",
		"SELECT c.concept_code, t.n FROM (SELECT code, COUNT(*) AS n FROM conditions WHERE code IN (#1, #2, #3) GROUP BY 1) t JOIN concept c ON c.concept_id = t.code",
		"SELECT code, COUNT(*) FROM (SELECT DISTINCT ON (patient_id) patient_id, day, code FROM conditions ORDER BY patient_id, day) f WHERE code IN (#0, #1, #2, #3) GROUP BY 1",
		`SELECT c.concept_code, COUNT(*) FROM (SELECT DISTINCT ON (patient_id) patient_id, day, code FROM conditions ORDER BY patient_id, day) f
		 JOIN concept c ON c.concept_id = code WHERE code IN (#0, #1, #2, #3) GROUP BY 1`,
		`SELECT COUNT(*) FROM (SELECT DISTINCT ON (patient_id) patient_id, day, concept_id FROM conditions JOIN concept ON concept_id = code ORDER BY patient_id, day) f
		 WHERE concept_id IN (#0, #1, #2, #3, #4, #5, #6)`,
		"SELECT least, COUNT(*) FROM (SELECT patient_id, MIN(code) AS least FROM conditions GROUP BY 1) p GROUP BY 1",
		"SELECT kinds, COUNT(*) FROM (SELECT patient_id, LEAST(COUNT(DISTINCT code), 5) AS kinds FROM conditions GROUP BY 1) p GROUP BY 1",
		"SELECT code, COUNT(*) FROM (SELECT patient_id, day, code FROM conditions UNION ALL SELECT patient_id, day, drug FROM drugs UNION ALL SELECT patient_id, day, 5 FROM drugs) u GROUP BY 1",
		"SELECT COUNT(DISTINCT c.patient_id) FROM conditions c JOIN drugs d ON d.patient_id = c.patient_id AND d.drug = c.code",
		"SELECT COUNT(*) FROM conditions WHERE NOT EXISTS (SELECT 1 FROM concept_ancestor WHERE descendant_concept_id = code AND ancestor_concept_id = #1)",
		"SELECT (SELECT domain_id FROM concept WHERE concept_id = code), COUNT(*) FROM conditions GROUP BY 1",
	}
	for _, set := range conceptSets {
		for _, use := range usesOfASet {
			queries = append(queries, "WITH s AS ("+set+") "+use)
		}
	}
	dataset := withConcepts(madeConcepts)
	rows := rowsOfConcepts(dataset)
	for i, output := range inPostgres(t, dataset, rows, queries)[:len(queries)] {
		if err := compareAnswers(dataset, conceptDays, rows, queries[i], output); err != nil {
			t.Errorf("%v: %s", err, queries[i])
		}
	}
}

func browse(dataset *schema.Dataset, sql string) (rows [][]string, _ error) {
	release, _, err := must(Parse(sql)).Browse(dataset)
	if err != nil {
		return nil, err
	}
	var answer struct{ Rows [][]any }
	decoder := json.NewDecoder(strings.NewReader(string(release())))
	decoder.UseNumber()
	err = decoder.Decode(&answer)
	for _, row := range answer.Rows {
		rows = append(rows, nil)
		for _, cell := range row {
			rows[len(rows)-1] = append(rows[len(rows)-1], strings.Replace(fmt.Sprint(cell), "<nil>", "NULL", 1))
		}
	}
	return rows, err
}

func TestTheVocabularyIsBrowsedAsPostgreSQLWould(t *testing.T) {
	t.Parallel()
	queries := []string{
		"SELECT * FROM concept WHERE concept_name ILIKE '%metformin%' ORDER BY concept_id LIMIT 20 OFFSET 3",
		"SELECT concept_id FROM concept WHERE concept_name ILIKE '%5\" n%' ORDER BY concept_id DESC LIMIT 5",
		"SELECT concept_code FROM concept WHERE LOWER(concept_name) LIKE '%é crohn%' OR concept_name = 'none' ORDER BY 1",
		"SELECT * FROM concept_relationship WHERE concept_id_2 = #10 ORDER BY 1, 3",
		"SELECT * FROM concept_ancestor WHERE ancestor_concept_id IN (#1, #2) AND descendant_concept_id IN (#20, #40, #300) ORDER BY 1, 2",
		"SELECT domain_id, invalid_reason, COUNT(*) FROM concept GROUP BY 1, 2 ORDER BY 1, 2",
		"SELECT COUNT(*) FROM concept_ancestor",
		"SELECT COUNT(*), MIN(valid_start_date), COUNT(DISTINCT domain_id) FROM concept WHERE concept_name LIKE 'none%'",
		"SELECT COUNT(*), MIN(valid_start_date), COUNT(DISTINCT domain_id) FROM concept WHERE concept_name LIKE 'acute%'",
		"SELECT COUNT(*) FILTER (WHERE domain_id = 'Drug'), COUNT(invalid_reason) FROM concept",
		"SELECT COUNT(*) FROM concept_relationship WHERE relationship_id = 'Is a'",
		"SELECT DISTINCT relationship_id FROM concept_relationship ORDER BY 1",
		"SELECT COUNT(*) FROM (SELECT * FROM concept LIMIT 7) t",
		"SELECT a.concept_code, b.concept_code FROM concept a FULL JOIN (SELECT * FROM concept WHERE concept_id = #3) b USING (concept_id) WHERE a.concept_id IN (#3, #4) ORDER BY 1",
	}
	for _, set := range conceptSets {
		queries = append(queries, "SELECT concept_id, concept_code FROM ("+set+") s JOIN concept USING (concept_id) ORDER BY 1")
	}
	dataset := withConcepts(madeConcepts)
	for i, output := range inPostgres(t, dataset, rowsOfConcepts(dataset), queries)[:len(queries)] {
		want := must(csv.NewReader(strings.NewReader(output)).ReadAll())[1:]
		if got, err := browse(dataset, queries[i]); err != nil || !slices.EqualFunc(got, want, slices.Equal) {
			t.Errorf("got %.300s and %v, want %.300s: %s", fmt.Sprint(got), err, fmt.Sprint(want), queries[i])
		}
	}
}

func TestGroupsComeFromTheVocabularyAndNeverFromTheRows(t *testing.T) {
	t.Parallel()
	small, large := withConcepts(madeConcepts), withConcepts(120_000)
	for sql, want := range map[string]int{
		"SELECT code, COUNT(*) FROM conditions GROUP BY 1":                                                                                        int(madeConcepts) + 2, // with 0 and NULL
		"SELECT code, COUNT(*) FROM conditions WHERE code IN (#1, #2, 5, 6, 0) GROUP BY 1":                                                        5,
		"SELECT code, COUNT(*) FROM conditions WHERE code > 0 AND cost = 1 GROUP BY 1":                                                            int(madeConcepts) + 1,
		"SELECT m, COUNT(*) FROM (SELECT MAX(code) m FROM conditions WHERE code IN (#1, 5) GROUP BY patient_id) p WHERE m IS NOT NULL GROUP BY 1": 2,
	} {
		if plan, err := Prepare(must(Parse(withIDs(sql))), small, conceptDays, hugeRho); err != nil || plan.Scan.Groups() != want {
			t.Errorf("want %d groups, and got %v or another number: %s", want, err, sql)
		}
	}
	_, err := Prepare(must(Parse("SELECT code, COUNT(*) FROM conditions GROUP BY 1")), large, conceptDays, hugeRho)
	if refusal, ok := errors.AsType[*Error](err); !ok || refusal.Code != syntax.TooLarge || !strings.Contains(refusal.Message, "concept_ancestor") {
		t.Errorf("all concepts of a large vocabulary gave %v", err)
	}
}

func TestAnIDThatTheVocabularyLacksIsCountedAsNullUnlessTheQueryNamesIt(t *testing.T) {
	t.Parallel()
	dataset := withConcepts(1)
	rows := cohort.Memory{nil, {{Patient: 1, Day: conceptDays.First, Codes: []uint32{8507}}, {Patient: 2, Day: conceptDays.First, Codes: []uint32{uint32(madeConcepts.ID(0))}}}}
	for sql, want := range map[string]string{
		"SELECT drug, COUNT(*) FROM drugs GROUP BY 1":                                                "[[0 0] [#0 1] [<nil> 1]]",
		"SELECT m, COUNT(*) FROM (SELECT MAX(drug) m FROM drugs GROUP BY patient_id) p GROUP BY 1":   "[[0 0] [#0 1] [<nil> 1]]",
		"SELECT drug, COUNT(*) FROM drugs WHERE drug IN (8507, 8532) GROUP BY 1":                     "[[8507 1] [8532 0]]",
		"SELECT concept_code, COUNT(*) FROM drugs LEFT JOIN concept ON concept_id = drug GROUP BY 1": "[[C0 1] [<nil> 1]]",
	} {
		got := runExactly(must(Prepare(must(Parse(sql)), dataset, conceptDays, hugeRho)), dataset, rows)
		if want = strings.Replace(want, "#0", fmt.Sprint(float64(madeConcepts.ID(0))), 1); fmt.Sprint(got.Rows) != want {
			t.Errorf("got %v, want %s: %s", got.Rows, want, sql)
		}
	}
}

func TestANewVocabularyEndsReuseOnlyWhereTheQuestionChanges(t *testing.T) {
	t.Parallel()
	before, after := withConcepts(madeConcepts), withConcepts(madeConcepts+1)
	for ancestor, isSame := range map[string]bool{"#5": true, "#0": false} {
		sql := withIDs("SELECT COUNT(*) FROM conditions WHERE code IN (SELECT descendant_concept_id FROM concept_ancestor WHERE ancestor_concept_id = " + ancestor + ")")
		old, newer := must(Prepare(must(Parse(sql)), before, conceptDays, hugeRho)), must(Prepare(must(Parse(sql)), after, conceptDays, hugeRho))
		if slices.Equal(old.Searches[0].Fingerprints[0], newer.Searches[0].Fingerprints[0]) != isSame || old.Hash() == newer.Hash() {
			t.Errorf("the descendants of %s are filed wrongly", ancestor)
		}
	}
}

func TestOnlyAFewConceptsAreASlice(t *testing.T) {
	t.Parallel()
	dataset := withConcepts(madeConcepts)
	for where, isSliced := range map[string]bool{"code IN (#1, #2)": true, "code < 46000000": false, "code IN (SELECT concept_id FROM concept)": false} {
		plan := must(Prepare(must(Parse(withIDs("SELECT COUNT(*) FROM conditions WHERE "+where))), dataset, conceptDays, hugeRho))
		if (plan.Slice != "") != isSliced {
			t.Errorf("%s has the slice %v", where, plan.Slice.Ranges())
		}
	}
}

func TestANodeWithoutTheFileRefusesNothing(t *testing.T) {
	t.Parallel()
	dataset := withConcepts(1)
	dataset.Vocabulary.Attach(func() *vocabulary.File { return nil })
	for sql, want := range map[string]error{
		"SELECT COUNT(*) FROM conditions WHERE code IN (SELECT concept_id FROM concept)": vocabulary.ErrUnavailable,
		"SELECT code, COUNT(*) FROM conditions GROUP BY 1":                               vocabulary.ErrUnavailable,
		"SELECT cost, COUNT(*) FROM conditions WHERE code IN (1, 2) GROUP BY 1":          nil,
	} {
		if _, err := Prepare(must(Parse(sql)), dataset, conceptDays, hugeRho); !errors.Is(err, want) {
			t.Errorf("got %v, want %v: %s", err, want, sql)
		}
	}
}

// BenchmarkPlanningConceptSets plans with no set left by an earlier query, and with all.
func BenchmarkPlanningConceptSets(b *testing.B) {
	const made = vocabularytest.Made(1_000_000)
	dataset, data := withConcepts(1), made.Bytes()
	in := func(number int) string {
		return fmt.Sprintf("code IN (SELECT concept_id FROM concept_ancestor JOIN concept ON concept_id = descendant_concept_id WHERE ancestor_concept_id = %d AND invalid_reason IS NULL)", made.ID(number))
	}
	var covariates []string
	for i := range 40 {
		covariates = append(covariates, fmt.Sprintf("EXISTS (SELECT 1 FROM conditions c WHERE c.patient_id = d.patient_id AND %s)::int", in(3000+i)))
	}
	for name, sql := range map[string]string{
		"40 sets":          "SELECT COUNT(*) FROM drugs d WHERE " + strings.Join(covariates, " + ") + " > 3",
		"a large set":      "SELECT COUNT(*) FROM conditions WHERE " + in(10),
		"a large cohort":   "SELECT COUNT(*) FROM drugs WHERE patient_id IN (SELECT patient_id FROM conditions WHERE " + in(10) + ")",
		"5,000 by concept": "SELECT code, COUNT(*) FROM conditions WHERE " + in(200) + " GROUP BY 1",
	} {
		for _, isFirst := range []bool{true, false} {
			b.Run(fmt.Sprintf("%s/first=%v", name, isFirst), func(b *testing.B) {
				file := must(vocabularytest.Open(data))
				dataset.Vocabulary.Attach(func() *vocabulary.File { return file })
				for b.Loop() {
					if must(Prepare(must(Parse(sql)), dataset, conceptDays, hugeRho)); isFirst {
						file = must(vocabularytest.Open(data))
					}
				}
			})
		}
	}
}

// userSharer plans for one user, and never waits.
type userSharer uint32

func (u userSharer) User() uint32                             { return uint32(u) }
func (userSharer) Pause() error                               { return nil }
func (userSharer) Compute(_ time.Duration, work func()) error { work(); return nil }

// A remembered set needs fewer allocations, as it needs less time.
func TestASetOfConceptsIsRememberedOnlyForItsAudience(t *testing.T) {
	const sql = "SELECT COUNT(*) FROM conditions WHERE code IN (SELECT concept_id FROM concept WHERE concept_name LIKE '%')"
	dataset := withConcepts(5_000)
	allocations := func(user userSharer, isShared bool) uint64 {
		statement := must(ParseSharing(sql, nil, user))
		if isShared {
			statement = statement.Shared()
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		statement.meaningIn(dataset)
		runtime.ReadMemStats(&after)
		return after.Mallocs - before.Mallocs
	}
	first := allocations(1, false)
	if again, another := allocations(1, false), allocations(2, false); again > first/4 || another < first/2 {
		t.Errorf("a set took %d allocations, then %d for the same user, and %d for another", first, again, another)
	}
	if once, again := allocations(3, true), allocations(4, true); again > once/4 {
		t.Errorf("a shared set took %d allocations, and then %d", once, again)
	}
}
