package query

import (
	"os"
	"regexp"
	"testing"

	"ration/internal/lab/synth"
	"ration/internal/testing/clinic"
)

func TestTheManualsExamplesRun(t *testing.T) {
	examples := regexp.MustCompile("(?s)```sql\n(.*?)```").FindAllSubmatch(must(os.ReadFile("../../docs/sql.md")), -1)
	if len(examples) == 0 {
		t.Fatal("no examples")
	}
	for _, example := range examples {
		plan, err := prepare(string(example[1]), synth.Schema(), threeYears, hugeRho)
		if err != nil {
			t.Errorf("%s: %v", example[1], err)
		} else if got := clinic.DecodeAnswer(must(plan.Rehearse())); len(got.Rows) == 0 {
			t.Errorf("%s: no rows", example[1])
		}
	}
}
