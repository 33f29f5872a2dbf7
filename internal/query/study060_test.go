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

// A chargedStudy is what a release pinned of a statistic, and the hash of the answer that it gave.
type chargedStudy struct {
	SQL    string
	Noises []privacy.Noise
	Terms  []byte
	Cost   privacy.Rho
	SHA256 string
}

func chargedStudies(path string) (studies []chargedStudy) {
	for line := range bytes.Lines(must(os.ReadFile(path))) {
		var study chargedStudy
		must(0, json.Unmarshal(line, &study))
		studies = append(studies, study)
	}
	return studies
}

func (s chargedStudy) charge(sampler uint32) Charge {
	return Charge{Sampler: sampler, Days: wardDays, Noises: s.Noises, Cost: s.Cost, Terms: must(ReadTerms(s.Terms))}
}

func (s chargedStudy) answer(sampler uint32, b *twofoldBucket) (plan *Plan, hash string) {
	plan, seed := must(PrepareCharged(must(Parse(s.SQL)), ward, s.charge(sampler))), clinic.SeedOf(1)
	return plan, fmt.Sprintf("%x", sha256.Sum256(plan.ReleaseParts(runWith(plan, seed, b.onSegments(ward)), seed, nil)))
}

func TestAStatisticOfRelease060KeepsItsBytesAndIsNotReused(t *testing.T) {
	t.Parallel()
	b := newTwofoldBucket(ward, wardDays, randomPatients(ward, wardDays, 600, 1), lanes.MostForNewJob)
	for _, old := range chargedStudies("testdata/statistics-5.jsonl") {
		plan, hash := old.answer(expr.Sampler060, b)
		if hash != old.SHA256 {
			t.Errorf("%s now gives another answer", old.SQL)
		}
		// A job that still waits has paid for the old noise, which does not fit the new totals.
		if _, _, err := ReplanWaiting(must(Parse(old.SQL)), ward, privacy.Ask{Rho: "0.5"}, old.charge(expr.Sampler060)); err == nil {
			t.Errorf("%s would run at its old price", old.SQL)
		}
		if !plan.IsOutdated() {
			t.Errorf("a new job could take the answer of %s", old.SQL)
		}
	}
}
