package query

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/query/expr"
	"ration/internal/slicing"
)

// pinnedCohort is a pinnedAnswer about the ward.
type pinnedCohort struct {
	pinnedAnswer
	Limits Limits `json:",omitzero"`
	Days   day.Range
	Slice  []byte `json:",omitempty"`
}

// evenWard uses no floats, and no helper that another test may change. Each patient has up to three days.
func evenWard() cohort.Memory {
	random, rows := rand.NewPCG(1, 1), make(cohort.Memory, len(ward.Tables))
	for patient := range uint32(200) {
		for today := searchDays.First + day.Day(patient%5); today <= searchDays.Last; today += day.Day(3 + random.Uint64()%2) {
			for position, table := range ward.Tables {
				for range random.Uint64() % uint64(table.Unit.RowsPerDay+1) {
					row := cohort.Row{Patient: patient, Day: today}
					for _, c := range table.Columns { // NULL, or one of the first codes
						row.Codes = append(row.Codes, uint32((random.Uint64()%5+uint64(c.Size()))%(uint64(c.Size())+1)))
					}
					rows[position] = append(rows[position], row)
				}
			}
		}
	}
	return rows
}

func (p pinnedCohort) hash(t *testing.T, sampler uint32, rows cohort.Memory) string {
	plan, err := PrepareCharged(must(Parse(p.SQL)).Within(p.Limits), ward, Charge{Sampler: sampler, Days: p.Days, Noises: p.Noises, Slice: slicing.Slice(p.Slice)})
	if err != nil {
		t.Errorf("%s: %v", p.SQL, err)
		return ""
	}
	return fmt.Sprintf("%x", sha256.Sum256(plan.ReleaseParts(runParts(plan, ward, rows), sha256.Sum256([]byte(p.SQL)), []byte("loads"))))
}

func recordCohorts(t *testing.T, rows cohort.Memory, path string) {
	var text bytes.Buffer
	for random, count := rand.New(rand.NewPCG(2, 2)), 0; count < 60; {
		pinned := pinnedCohort{pinnedAnswer: pinnedAnswer{SQL: awkwardQuery(random), Ask: []privacy.Ask{{Rho: "40"}, {Epsilon: "9"}, {Rho: "0.01"}}[count%3]}}
		if count%5 == 0 {
			pinned.Limits = Limits{RowsPerDay: 1, Days: 2, Groups: 2}
		}
		if plan, err := Prepare(must(Parse(pinned.SQL)).Within(pinned.Limits), ward, searchDays, pinned.Ask); err == nil && len(pinned.SQL) < 600 {
			pinned.Days, pinned.Noises, pinned.Slice, count = plan.Days, plan.Noises, []byte(plan.Slice), count+1
			pinned.SHA256 = pinned.hash(t, Sampler, rows)
			fmt.Fprintf(&text, "%s\n", must(json.Marshal(pinned)))
		}
	}
	if err := os.WriteFile(path, text.Bytes(), 0o644); err != nil {
		t.Fatal(err)
	}
}

// See TestEverySamplerGivesTheBytesThatItAlwaysGave. A change to a cohort's price fails here too, since a charged job could not be finished.
func TestEverySamplerGivesACohortTheBytesThatItAlwaysGave(t *testing.T) {
	t.Parallel()
	rows := evenWard()
	for sampler := uint32(expr.Sampler040); sampler <= Sampler; sampler++ {
		path := fmt.Sprintf("testdata/sampler-%d-cohorts.jsonl", sampler)
		if *writeAnswers && sampler == Sampler {
			recordCohorts(t, rows, path)
		}
		for line := range bytes.Lines(must(os.ReadFile(path))) {
			var pinned pinnedCohort
			if err := json.Unmarshal(line, &pinned); err != nil {
				t.Fatal(err)
			}
			if pinned.hash(t, sampler, rows) != pinned.SHA256 {
				t.Errorf("sampler %d gives another answer to %s", sampler, pinned.SQL)
			}
		}
	}
}
