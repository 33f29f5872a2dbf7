package query

import (
	"strings"
	"testing"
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
	} {
		if notes := must(prepare(sql, clinic, clinicDays, hugeRho)).Notes; len(notes) != 1 || !strings.Contains(notes[0], `"f"`) {
			t.Errorf("%s: the notes are %q", sql, notes)
		}
		if notes := must(prepare(strings.Replace(sql, "'f'", "'F'", 1), clinic, clinicDays, hugeRho)).Notes; notes != nil {
			t.Errorf("%s: a declared value has the notes %q", sql, notes)
		}
	}
}
