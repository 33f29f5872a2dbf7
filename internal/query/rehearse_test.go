package query

import (
	"errors"
	"testing"

	"ration/internal/lab/synth"
	"ration/internal/query/syntax"
	"ration/internal/testing/clinic"
)

func TestARehearsalHasTheAnswersShapeAndSaysItIsMadeUp(t *testing.T) {
	plan := must(prepare("SELECT sex, COUNT(*), COUNT(DISTINCT patient_id), AVG(age) FROM visits GROUP BY 1", clinic.Visits, clinic.Days, hugeRho))
	got, rows := clinic.DecodeAnswer(must(plan.Rehearse())), 0.0
	for _, row := range got.Rows {
		if rows += row[1].(float64); row[2].(float64) >= row[1].(float64) || row[3].(float64) < 45 || row[3].(float64) > 65 {
			t.Errorf("got %v, want returning patients of all ages", row)
		}
	}
	if len(got.Rows) != 3 || int(rows) != 500*clinic.Days.Len() || got.Notes[0] != dummyNote {
		t.Errorf("got %+v", got)
	}
}

func TestALargeRehearsalIsRefused(t *testing.T) {
	_, err := must(prepare("SELECT COUNT(*) FROM visits GROUP BY diagnosis, facility", synth.Schema(), threeYears, modestRho)).Rehearse()
	if refusal, ok := errors.AsType[*Error](err); !ok || refusal.Code != syntax.TooLarge {
		t.Errorf("got %v", err)
	}
}
