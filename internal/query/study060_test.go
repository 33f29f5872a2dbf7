package query

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"ration/internal/lanes"
	"ration/internal/privacy"
	"ration/internal/query/expr"
	"ration/internal/testing/clinic"
)

// A chargedStudy is what release 0.6.0 pinned of a statistic, and the hash of the answer that it gave.
type chargedStudy struct {
	SQL    string
	Noises []privacy.Noise
	Terms  []byte
	Cost   privacy.Rho
	SHA256 string
}

func TestAStatisticOfRelease060KeepsItsBytesAndIsNotReused(t *testing.T) {
	t.Parallel()
	b, seed := newTwofoldBucket(ward, wardDays, randomPatients(ward, wardDays, 600, 1), lanes.MostForNewJob), clinic.SeedOf(1)
	for line := range bytes.Lines(must(os.ReadFile("testdata/statistics-5.jsonl"))) {
		var old chargedStudy
		if err := json.Unmarshal(line, &old); err != nil {
			t.Fatal(err)
		}
		charge := Charge{Sampler: expr.Sampler060, Days: wardDays, Noises: old.Noises, Cost: old.Cost, Terms: must(ReadTerms(old.Terms))}
		plan := must(PrepareCharged(must(Parse(old.SQL)), ward, charge))
		answer := plan.ReleaseParts(runWith(plan, seed, b.onSegments(ward)), seed, nil)
		if fmt.Sprintf("%x", sha256.Sum256(answer)) != old.SHA256 {
			t.Errorf("%s now gives %s", old.SQL, answer)
		}
		// A job that still waits has paid for the old noise, which does not fit the new totals.
		if _, _, err := ReplanWaiting(must(Parse(old.SQL)), ward, privacy.Ask{Rho: "0.5"}, charge); err == nil {
			t.Errorf("%s would run at its old price", old.SQL)
		}
		if !plan.IsOutdated() {
			t.Errorf("a new job could take the answer of %s", old.SQL)
		}
	}
}
