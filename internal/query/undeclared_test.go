package query

import (
	"fmt"
	"strings"
	"testing"

	"ration/internal/schema"
	"ration/internal/testing/clinic"
)

func TestAnUndeclaredValueIsNotedWhereverItStands(t *testing.T) {
	for _, sql := range []string{
		"SELECT COUNT(CASE WHEN sex = 'f' THEN 1 END) FROM visits",
		"SELECT COUNT(DISTINCT CASE sex WHEN 'f' THEN patient_id END) FROM visits",
		"SELECT AVG((sex <> 'f')::int) FROM visits",
		"SELECT COUNT(NULLIF(sex, 'f')) FROM visits",
		"SELECT COUNT(*) FROM visits WHERE sex IS DISTINCT FROM 'f'",
		"SELECT COUNT(*) FROM visits WHERE sex LIKE 'f'",
		"SELECT COUNT(*) FROM visits GROUP BY CASE WHEN sex IN ('M', 'f') THEN 'a' ELSE 'b' END",
		"SELECT COUNT(*) FROM visits GROUP BY sex HAVING sex = 'f'",
		"SELECT COUNT(*) FROM visits WHERE UPPER(sex) IN ('M', 'f')",
		"SELECT COUNT(*) FROM visits WHERE COALESCE(sex, 'none') IN ('none', 'f')",
		"SELECT COUNT(*) FROM visits WHERE COALESCE(sex, 'none') LIKE 'f'",
	} {
		if notes := must(prepare(sql, clinic.Visits, clinic.Days, hugeRho)).Notes; len(notes) != 1 || !strings.Contains(notes[0], `"f"`) {
			t.Errorf("%s: the notes are %q", sql, notes)
		}
		if notes := must(prepare(strings.Replace(sql, "'f'", "'F'", 1), clinic.Visits, clinic.Days, hugeRho)).Notes; notes != nil {
			t.Errorf("%s: a declared value has the notes %q", sql, notes)
		}
	}
}

func TestAMisspeltValueIsNotedWhateverItsCase(t *testing.T) {
	for test, notes := range map[string]int{
		"diagnosis ILIKE 'j19'": 1, "diagnosis ILIKE 'k%'": 1, "LOWER(diagnosis) = 'j19'": 1, "LEFT(diagnosis, 1) = 'K'": 1,
		"diagnosis ILIKE 'j18'": 0, "diagnosis ILIKE 'j%'": 0, "LOWER(diagnosis) = 'j18'": 0, "LEFT(diagnosis, 1) = 'J'": 0,
		"NULLIF(diagnosis, 'A00') = ''": 1, "COALESCE(diagnosis, '') = ''": 0,
		"LEFT(diagnosis, 1) IN ('J', 'A', 'J')": 0, "LEFT(diagnosis, 1) IN ('K', 'J', 'K')": 1,
	} {
		if got := must(prepare("SELECT COUNT(*) FROM visits WHERE "+test, clinic.Visits, clinic.Days, hugeRho)).Notes; len(got) != notes {
			t.Errorf("%s: the notes are %q", test, got)
		}
	}
}

func TestALongListHidesNoOtherNote(t *testing.T) {
	for codes, want := range map[int]int{8: 8 + 3, 9: 9 + 3, 500: 9 + 3} {
		list := "'J09'"
		for code := range codes {
			list += fmt.Sprintf(", 'K%03d'", code)
		}
		sql := "SELECT COUNT(*) FROM visits WHERE diagnosis IN (" + list + ") AND sex = 'f' GROUP BY date_trunc('month', visit_date)"
		notes := must(prepare(sql, clinic.Visits, clinic.Days, hugeRho)).Notes
		if all := strings.Join(notes, ""); len(notes) != want || !strings.Contains(all, `"f"`) || strings.Contains(all, "Further") != (codes > 8) {
			t.Errorf("with %d undeclared codes, the notes are %q", codes, notes)
		}
		if first := planOfSampler(1, sql).Notes; len(first) != 8 {
			t.Errorf("with %d undeclared codes, sampler 1 has the notes %q", codes, first)
		}
	}
}

func TestTheSearchForANoteRefusesNoQuery(t *testing.T) {
	table := *clinic.Visits
	table.Columns = []schema.Column{{Name: "diagnosis", Type: schema.Category}}
	for code := range 70_200 {
		table.Columns[0].Values = append(table.Columns[0].Values, fmt.Sprintf("%c%04d", 'A'+code/2700, code%2700))
	}
	const sql = "SELECT CASE WHEN SUBSTR(diagnosis, 1, 3) IN ('U07', 'Z20') THEN 'covid' ELSE 'other' END, COUNT(*) FROM visits GROUP BY 1"
	prefixes := "SELECT COUNT(*) FROM visits WHERE FALSE"
	for code := range 100 {
		prefixes += fmt.Sprintf(" OR diagnosis LIKE 'A%03d%%'", 2*code)
	}
	for query, notes := range map[string]int{sql: 0, strings.Replace(sql, "Z20", "z20", 1): 1, prefixes: 0} {
		if plan, err := prepare(query, &table, clinic.Days, hugeRho); err != nil || len(plan.Notes) != notes {
			t.Errorf("%s: got %v, or not %d notes", query, err, notes)
		}
	}
}

func TestAQueryThatLostACharacterIsRefused(t *testing.T) {
	const sql = "SELECT COUNT(*) FROM visits WHERE diagnosis = '\uFFFD1'"
	if _, err := prepare(sql, clinic.Visits, clinic.Days, hugeRho); err == nil || !strings.Contains(err.Error(), "UTF-8") {
		t.Errorf("got %v", err)
	}
	if _, err := PrepareCharged(must(Parse(sql)), schema.Of(clinic.Visits), Charge{1, clinic.Days, planOfSampler(1, sql).Noises, false, 0, "", Terms{}}); err != nil {
		t.Errorf("an earlier release's charge got %v", err)
	}
}
