//go:build unix

package query

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"testing"

	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/query/expr"
	"ration/internal/schema"
)

var besideQueries = flag.Uint64("beside.queries", 500, "how many random queries release 0.6.0 is given")

// release060 is the commit of that release.
const release060 = "1f7192b3"

// A node of release 0.6.0 abandons a charged job that it can't plan, and the budget stays spent. So this builds that release's
// planner, and gives it the jobs that this one would take during an upgrade.
func TestRelease060CanFinishEveryJobThatIsTakenBesideIt(t *testing.T) {
	t.Parallel()
	if exec.Command("git", "cat-file", "-e", release060).Run() != nil {
		t.Skip("this checkout lacks the commit", release060)
	}
	var jobs bytes.Buffer
	taken := 0
	offer := func(sql string, dataset *schema.Dataset, days day.Range, ask privacy.Ask) {
		statement, err := Parse(sql)
		if err != nil {
			return
		}
		plan, err := Prepare(statement.Under(expr.Sampler060), dataset, days, ask)
		if err != nil || plan.IsOutdated() {
			return
		}
		taken++
		charge := Charge{Sampler: plan.Sampler(), Days: plan.Days, Noises: plan.Noises, Cost: plan.Cost}
		jobs.Write(must(json.Marshal(map[string]any{"Dataset": dataset, "SQL": sql, "Charge": charge, "Slice": []byte(plan.Slice), "Hash": fmt.Sprintf("%x", plan.Hash())})))
	}
	year, far := day.Range{First: day.Date(2026, 1, 1), Last: day.Date(2026, 12, 31)}, withFarMax(openSpans)
	for seed := range *besideQueries {
		random, ask := rand.New(rand.NewPCG(seed, 16)), []privacy.Ask{{Rho: "0.5"}, {Epsilon: "0.5"}, {Error: "5000"}}[seed%3]
		sql, dataset, days := randomQuery(uint8(random.IntN(queryKinds)), seed)
		for range random.IntN(3) {
			sql = edited(sql, random)
		}
		offer(sql, dataset, days, ask)
		sql = phraseOf(openEndPhrases, random, "question", random.IntN(3))
		offer(sql, openSpans, year, ask)
		offer(tenYearsLater.Replace(sql), far, year, ask)
	}

	const script = `git -C ../.. archive "$1" go.mod go.sum internal | tar -x -C "$2"; cp -r ../../test/upgrade/testdata/finish060 "$2"; cd "$2"; go run ./finish060`
	old := exec.CommandContext(t.Context(), "sh", "-ec", script, "sh", release060, t.TempDir())
	old.Stdin, old.Stderr = &jobs, t.Output()
	if abandoned, err := old.Output(); err != nil || len(abandoned) > 0 {
		t.Errorf("%v; of %d jobs, it would abandon %d:\n%s", err, taken, bytes.Count(abandoned, []byte("\n")), abandoned)
	}
	if t.Log(taken, "were taken"); uint64(taken) < *besideQueries/2 {
		t.Error("too few queries run during an upgrade")
	}
}

func TestTheUsualTestsOfAnEndRunDuringAnUpgrade(t *testing.T) {
	for _, tail := range []string{
		"COUNT(*) FROM enrolment WHERE end_day IS NULL OR end_day >= '2026-07-01'",
		"COUNT(*) FROM enrolment WHERE DATE '2026-07-01' BETWEEN start_day AND COALESCE(end_day, '9999-12-31')",
		"COUNT(*) FROM labs JOIN enrolment USING (patient_id) WHERE day BETWEEN start_day AND COALESCE(end_day, '2027-03-09')",
		"SUM(LEAST(end_day, '2026-12-31') - GREATEST(start_day, '2026-01-01') + 1) FROM enrolment",
	} {
		if must(Prepare(must(Parse("SELECT "+tail)).Under(expr.Sampler060), members, memberDays, hugeRho)).IsOutdated() {
			t.Errorf("%s waits for the last node", tail)
		}
	}
}
