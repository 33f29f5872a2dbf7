package query

import (
	"math"
	"testing"

	"ration/internal/lab/synth"
)

func TestTablesAgreeWithEveryCode(t *testing.T) {
	for _, text := range []string{
		"wait_minutes / 7", "wait_minutes / 200", "FLOOR(wait_minutes / 7.5)", "LEAST(wait_minutes / 10, 33)", "ABS(wait_minutes - 303) / 10",
		"CASE WHEN wait_minutes = 254 THEN 0 WHEN wait_minutes < 333 THEN wait_minutes / 10 ELSE wait_minutes / 6 END",
		"date_trunc('week', visit_date)", "to_char(visit_date, 'YYYY-MM')", `to_char(visit_date, 'IYYY-"W"IW')`, `to_char(visit_date, 'YYYY-"Q"Q')`,
	} {
		p := newPlanner(must(Parse("SELECT COUNT(*) FROM visits GROUP BY "+text)), synth.Schema(), threeYears)
		key, next := p.binding.bindResult()[0], uint32(0)
		for _, piece := range p.tabulate(key, math.MaxInt) {
			for code := piece.First; code <= piece.Last; code, next = code+1, next+1 {
				if want := p.evalAt(key, code); code != next || piece.value != want {
					t.Fatalf("%s: code %d, where %d is due, has %v, want %v", text, code, next, piece.value, want)
				}
			}
		}
		if next != p.LastCode(key.Reads)+1 {
			t.Errorf("%s: the table ends at %d", text, next)
		}
	}
}

func TestLongButReasonableQueriesAreWithinTheSteps(t *testing.T) {
	table := synth.Schema()
	diagnosis := &table.Columns[table.Index("diagnosis")]
	for len(diagnosis.Values) < 70_000 {
		diagnosis.Values = append(diagnosis.Values, diagnosis.Values[len(diagnosis.Values)-520]+"0")
	}
	if _, err := prepare("SELECT COUNT(*) FROM visits GROUP BY SUBSTR(diagnosis, 1, 3)", table, threeYears, modestRho); err != nil {
		t.Error(err)
	}
	if _, err := prepare("SELECT COUNT(*) FROM visits GROUP BY FLOOR(cost / 10)", synth.Schema(), threeYears, modestRho); err != nil {
		t.Error(err)
	}
}
