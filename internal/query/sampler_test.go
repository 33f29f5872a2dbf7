package query

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"testing"

	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/query/expr"
	"ration/internal/schema"
	"ration/internal/testing/clinic"
)

var writeAnswers = flag.Bool("write-answers", false, "record the answers of a new Sampler")

// pinnedAnswer is what a charge pins, and the hash of the answer that follows.
type pinnedAnswer struct {
	SQL    string
	Ask    privacy.Ask
	Noises []privacy.Noise
	SHA256 string
}

// evenData uses no floats, so that it is the same on every processor.
func evenData() *dataset {
	random := rand.NewPCG(1, 1)
	return newDataset(clinic.Visits, clinic.Days, func(day.Day) column.Rows {
		rows := column.Rows{Codes: make([][]uint32, len(clinic.Visits.Columns))}
		for patient := range uint64(40) {
			var codes []uint32
			for i := range clinic.Visits.Columns {
				codes = append(codes, uint32(random.Uint64()%uint64(clinic.Visits.Columns[i].Size())))
			}
			clinic.AppendRow(&rows, patient+40*(random.Uint64()%9), codes)
		}
		return rows
	})
}

func (d *dataset) hashOf(t *testing.T, sampler uint32, pinned pinnedAnswer) string {
	plan, err := PrepareCharged(must(Parse(pinned.SQL)), schema.Of(clinic.Visits), Charge{sampler, planOfSampler(sampler, pinned.SQL).Days, pinned.Noises, false, 0, "", Terms{}})
	if err != nil {
		t.Fatalf("%s: %v", pinned.SQL, err)
	}
	return fmt.Sprintf("%x", sha256.Sum256(plan.Release(d.scan(plan), sha256.Sum256([]byte(pinned.SQL)), []byte("loads"))))
}

func recordAnswers(t *testing.T, data *dataset, path string) {
	queries := []string{
		"SELECT sex, EXP(AVG(fever) / 7), LN(SUM(cost)), LOG(COUNT(*)), POWER(AVG(age), 1.7) FROM visits GROUP BY sex",
		"SELECT FLOOR(10 * LN(age + 1)), STDDEV(cost), VARIANCE(stay), MEDIAN(cost) FROM visits GROUP BY 1",
	}
	for seed := range uint64(120) {
		queries = append(queries, clinic.RandomQuery(seed))
	}
	var text bytes.Buffer
	for i, sql := range queries {
		pinned := pinnedAnswer{SQL: sql, Ask: []privacy.Ask{{Rho: "40"}, {Epsilon: "9"}, {Rho: "0.01"}}[i%3]}
		if plan, err := prepare(sql, clinic.Visits, clinic.Days, pinned.Ask); err == nil && plan.Cells < 20_000 {
			pinned.Noises = plan.Noises
			pinned.SHA256 = data.hashOf(t, Sampler, pinned)
			fmt.Fprintf(&text, "%s\n", must(json.Marshal(pinned)))
		}
	}
	if err := os.WriteFile(path, text.Bytes(), 0o644); err != nil {
		t.Fatal(err)
	}
}

// A failure here means that a job which was charged before an upgrade could get
// other bytes after it. Never record a released Sampler again: add the next one.
func TestEverySamplerGivesTheBytesThatItAlwaysGave(t *testing.T) {
	data := evenData()
	for sampler := uint32(1); sampler <= Sampler; sampler++ {
		path := fmt.Sprintf("testdata/sampler-%d.jsonl", sampler)
		if *writeAnswers && sampler == Sampler {
			recordAnswers(t, data, path)
		}
		for line := range bytes.Lines(must(os.ReadFile(path))) {
			var pinned pinnedAnswer
			if err := json.Unmarshal(line, &pinned); err != nil {
				t.Fatal(err)
			}
			if data.hashOf(t, sampler, pinned) != pinned.SHA256 {
				t.Errorf("sampler %d gives another answer to %s", sampler, pinned.SQL)
			}
		}
	}
}

func TestNoiseThatWasPricedForAnotherPlanIsRefused(t *testing.T) {
	count, sum := must(Parse("SELECT COUNT(*) FROM visits")), must(Parse("SELECT SUM(stay) FROM visits"))
	noises := must(Prepare(count, schema.Of(clinic.Visits), clinic.Days, hugeRho)).Noises
	if _, err := PrepareCharged(sum, schema.Of(clinic.Visits), Charge{Sampler, clinic.Days, noises, false, 0, "", Terms{}}); err == nil {
		t.Error("a sum took a count's noise")
	}
	if _, err := PrepareCharged(count, schema.Of(clinic.Visits), Charge{Sampler + 1, clinic.Days, noises, false, 0, "", Terms{}}); err == nil {
		t.Error("a later sampler was taken for this one")
	}
}

func TestAChargedJobKeepsTheMechanismThatItPaidFor(t *testing.T) {
	count := must(Parse("SELECT COUNT(*) FROM visits"))
	for _, ask := range []privacy.Ask{{Rho: "1"}, {Epsilon: "1"}, {Error: "2.99999999999999999999"}} {
		noises := must(Prepare(count, schema.Of(clinic.Visits), clinic.Days, ask)).Noises
		if plan := must(PrepareCharged(count, schema.Of(clinic.Visits), Charge{Sampler, clinic.Days, noises, false, 0, "", Terms{}})); plan.Noises[0] != noises[0] {
			t.Errorf("%v was charged for %v, and gets %v", ask, noises, plan.Noises)
		}
	}
}

// The Arm compiler fuses every product and sum that it may, so its listing shows
// all the places where processors could differ.
func TestAnswersUseNoArithmeticThatVariesByProcessor(t *testing.T) {
	build := exec.CommandContext(t.Context(), "go", "build", "-gcflags=-S", "./...", "../privacy", "../canonical")
	build.Env = append(os.Environ(), "GOARCH=arm64", "CGO_ENABLED=0")
	listing, err := build.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %.2000s", err, listing)
	}
	varies := regexp.MustCompile(`internal/(\S+\.go):\d+\)\s+(FN?M(ADD|SUB)D|CALL\s+math\.(arch)?(?i:exp|log|pow\(|hypot|cbrt|erf|sin|cos|tan)).*`)
	// Prices and scales are pinned by the charge, and the sampler's draws are exact
	// whichever way its floats round.
	exempt := regexp.MustCompile(`^(portable/.*|privacy/(cap|calibrate|sample)\.go)$`)
	found := varies.FindAllSubmatch(listing, -1)
	for _, match := range found {
		if !exempt.Match(match[1]) {
			t.Errorf("%s: use package portable, or round the product with float64()", match[0])
		}
	}
	if len(found) == 0 {
		t.Error("not even the exempt files match, so the listing's format has changed")
	}
}

func TestAJobThatWaitedThroughAnUpgradeIsAnsweredRightly(t *testing.T) {
	data := evenData()
	for sql, sampler := range map[string]uint32{
		"SELECT SUM(readmitted::int), AVG(readmitted::int) FROM visits":                            expr.Sampler030,
		"SELECT SUM(CASE WHEN readmitted THEN cost ELSE 500 END) FROM visits WHERE NOT readmitted": 1,
		"SELECT AVG(age * age) FROM visits WHERE age < 18":                                         expr.Sampler030,
		"SELECT COUNT(*) FROM visits WHERE SUBSTRING(sex, '2') IS NULL":                            1,
	} {
		priced := planOfSampler(1, sql)
		plan := must(PrepareCharged(must(Parse(sql)), schema.Of(clinic.Visits), Charge{1, priced.Days, priced.Noises, true, 0, "", Terms{}}))
		notes := clinic.DecodeAnswer(plan.Release(data.scan(plan), clinic.SeedOf(0), nil)).Notes
		if plan.Sampler() != sampler || slices.Contains(notes, earlierRulesNote) != (sampler == 1) {
			t.Errorf("%s: it has sampler %d, and the notes %q", sql, plan.Sampler(), notes)
		}
	}
	count := planOfSampler(1, "SELECT COUNT(*) FROM visits")
	if _, err := PrepareCharged(must(Parse("SELECT SUM(stay) FROM visits")), schema.Of(clinic.Visits), Charge{1, clinic.Days, count.Noises, true, 0, "", Terms{}}); err == nil {
		t.Error("a sum took a count's noise")
	}
}

func TestAChargeThatAnEarlierReleaseScannedOtherwiseGetsNoSecondAnswer(t *testing.T) {
	const sql = "SELECT SUM(CASE WHEN readmitted::int * 16 + 61 < stay * 5 + 576460752303423421 THEN 1 ELSE 1 END) FROM visits"
	for _, waited := range []bool{false, true} {
		if _, err := PrepareCharged(must(Parse(sql)), schema.Of(clinic.Visits), Charge{1, clinic.Days, planOfSampler(1, sql).Noises, waited, 0, "", Terms{}}); (err == nil) != waited {
			t.Errorf("if it waited is %v, it gets %v", waited, err)
		}
	}
}

// prepareAs030 plans a job as release 0.3.0 did, with no slice and no searches.
func prepareAs030(statement *Statement, dataset *schema.Dataset, asked day.Range, ask privacy.Ask) (*Plan, error) {
	return planThen(statement.Under(expr.Sampler030), dataset, asked, func(p *planner) {
		p.pricer().price(ask, p.pricer().timePrice030())
		p.Searches = nil
	})
}
