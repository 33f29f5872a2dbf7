package pipeline

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/ledger/client"
	"ration/internal/query"
	"ration/internal/query/expr"
)

// resolveUnder resolves a request as the release with an older sampler did.
func (f *fixture) resolveUnder(sampler uint32, request apitypes.JobRequest) resolved {
	r, err := f.nodes[0].planner.resolve(context.Background(), f.catalog.View(), f.user, request)
	f.must(err)
	statement, err := query.Parse(request.SQL)
	f.must(err)
	r.Plan, err = query.Prepare(statement.Under(sampler).Within(limitsOf(request)), r.dataset.Schema, request.Days(), askOf(request))
	f.must(err)
	return r
}

func TestAReplannedJobIsFiledWhereItsRepeatLooks(t *testing.T) {
	f, request := newFixture(t, 1, immediate()), count()
	request.SQL = "SELECT COUNT(*) FROM visits HAVING COUNT(*) > 5"
	plan := f.resolveUnder(expr.Sampler030, request)
	plan.Searches = nil
	job := prepared{resolved: plan}.request(f.user, "job")
	if (worker{f.nodes[0]}).planAgain(t.Context(), job, 0) != nil || job.Sampler != query.Sampler {
		t.Fatalf("the job has sampler %d", job.Sampler)
	}
	repeat, err := f.nodes[0].planner.prepareWith(t.Context(), f.catalog.View(), f.user, request)
	f.must(err)
	isSought := func(fingerprint []byte) bool {
		return slices.ContainsFunc(repeat.Searches[1].Fingerprints, func(other []byte) bool { return bytes.Equal(other, fingerprint) })
	}
	if !isSought(job.Fingerprint) || isSought(plan.Fingerprint[:]) {
		t.Error("a repeat would miss the mended answer, or take the old one")
	}
}

// unmended is a count whose answer no sampler has changed.
func unmended() apitypes.JobRequest {
	request := count()
	request.SQL = "SELECT sex, COUNT(*) FROM visits WHERE sex IS NOT NULL GROUP BY sex"
	return request
}

func TestAWaitingJobChangesItsSamplerOnlyIfALaterOneMendsIt(t *testing.T) {
	f, limited := newFixture(t, 1, immediate()), count()
	limited.SQL, limited.MaxGroups = "SELECT sex, COUNT(DISTINCT patient) FROM visits GROUP BY sex", 1
	node := f.nodes[0]
	for _, request := range []apitypes.JobRequest{unmended(), limited} {
		newer, err := node.planner.resolve(t.Context(), f.catalog.View(), f.user, request)
		f.must(err)
		older := f.resolveUnder(expr.Sampler040, request)
		isMended := request.MaxGroups > 0
		if older.Sampler() != expr.Sampler040 || newer.Sampler() != query.Sampler || older.IsOutdated() != isMended {
			t.Fatalf("%s has the samplers %d and %d", request.SQL, older.Sampler(), newer.Sampler())
		}
		job := prepared{resolved: older}.request(f.user, "job")
		if isRight := (worker{node}).planAgain(t.Context(), job, 0) == nil; !isRight && !isMended || isRight && (job.Sampler == query.Sampler) != isMended {
			t.Errorf("%s is replanned to sampler %d", request.SQL, job.Sampler)
		} else if isRight && !bytes.Equal(job.Fingerprint, newer.fingerprint()) {
			t.Errorf("%s is not filed where a new job is", request.SQL)
		}
	}
}

func TestASeriesGoesOnPastAnAnswerThatIsMended(t *testing.T) {
	f, limited := newFixture(t, 1, immediate()), count()
	limited.SQL, limited.MaxGroups = "SELECT sex, COUNT(DISTINCT patient) FROM visits GROUP BY sex", 1
	node := f.nodes[0]
	for _, request := range []apitypes.JobRequest{unmended(), limited} {
		older := f.resolveUnder(expr.Sampler040, request)
		version, _ := older.dataset.Version(older.Days)
		stored := &client.Job{Request: *prepared{resolved: older, dataVersion: version}.request(f.user, "job"), State: client.Reused}
		if isObsolete, err := node.isObsolete(t.Context(), f.user, stored, request); err != nil || isObsolete != (request.MaxGroups > 0) {
			t.Errorf("%s: whether its answer of release 0.4.0 is obsolete is %v, %v", request.SQL, isObsolete, err)
		}
	}
}

func TestASeriesKeepsAPaidAnswerWhoseQueryIsNowRefusedAsNoise(t *testing.T) {
	f, request := newFixture(t, 1, immediate()), count()
	node := f.nodes[0]
	older := f.resolveUnder(expr.Sampler040, request)
	request.SQL = "SELECT COUNT(*) FILTER (WHERE sex = 'female') FROM visits" // which this release cannot plan anew
	older.asked = request
	version, _ := older.dataset.Version(older.Days)
	stored := &client.Job{Request: *prepared{resolved: older, dataVersion: version}.request(f.user, "job"), State: client.Reused}
	if isObsolete, err := node.isObsolete(t.Context(), f.user, stored, request); err != nil || isObsolete {
		t.Errorf("whether the answer is obsolete is %v, %v", isObsolete, err)
	}
}

func TestNoJobGetsTheWrongAnswerOfAnOlderSamplerDuringAnUpgrade(t *testing.T) {
	f, rounded := fixtureOf(t, catalog.OldestPeer, 1, immediate()), count()
	rounded.SQL = `SELECT SUM(n) FILTER (WHERE d / 1000003.0 / 1000033 / 1000037 / 1000039 + 1 > 1)
		FROM (SELECT EXTRACT(day FROM day)::int AS d, COUNT(*) AS n FROM visits GROUP BY 1) t`
	if _, err := f.submit(0, "rounded", rounded); !errors.Is(err, errUpgrading) {
		t.Errorf("got %v", err)
	}
	f.answered(0, "unmended", unmended())
}
