package pipeline

import (
	"bytes"
	"slices"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/ledger/client"
	"ration/internal/privacy"
	"ration/internal/query"
	"ration/internal/schema"
)

func TestAReplannedJobIsFiledWhereItsRepeatLooks(t *testing.T) {
	f, request := newFixture(t, 1, immediate()), count()
	request.SQL = "SELECT COUNT(*) FROM visits HAVING COUNT(*) > 5"
	view := *f.catalog.View()
	view.Release = catalog.Release030
	plan, err := f.nodes[0].resolve(t.Context(), &view, f.user, request)
	f.must(err)
	job := prepared{resolved: plan}.request(f.user, "job")
	if (worker{f.nodes[0]}).planAgain(job, 0) != nil || job.Sampler != query.Sampler {
		t.Fatalf("the job has sampler %d", job.Sampler)
	}
	repeat, err := f.nodes[0].prepareWith(t.Context(), f.catalog.View(), f.user, request)
	f.must(err)
	isSought := func(fingerprint []byte) bool {
		return slices.ContainsFunc(repeat.Searches[1].Fingerprints, func(other []byte) bool { return bytes.Equal(other, fingerprint) })
	}
	if !isSought(job.Fingerprint) || isSought(plan.Fingerprint[:]) {
		t.Error("a repeat would miss the mended answer, or take the old one")
	}
}

func TestOnlyAQueryThatWillRunAfterTheUpgradeIsToldToRetry(t *testing.T) {
	for sql, code := range map[string]string{
		"SELECT MAX(age) FROM visits":                             catalog.CodeUpgrading,
		"SELECT COUNT(*) FROM (SELECT age FROM visits) v":         catalog.CodeUpgrading,
		"SELECT COUNT(*) FROM visits WHERE starts_with(sex, 'F')": catalog.CodeUpgrading,
		"SELECT COUNT(*) FROM (SELECT height FROM visits) v":      "unknown_column",
	} {
		statement, _ := query.Parse(sql)
		if _, err := prepareWhileUpgrading(statement, schema.Of(synth.Schema()), day.Range{}, privacy.Ask{Rho: "0.01"}); !apitypes.HasCode(refusal(err), code) {
			t.Errorf("%s: got %v, want %s", sql, err, code)
		}
	}
}

func TestAJobOfRelease040KeepsItsSamplerUntilEveryNodeIsUpgraded(t *testing.T) {
	f, limited := newFixture(t, 1, immediate()), count()
	limited.SQL, limited.MaxGroups = "SELECT sex, COUNT(DISTINCT patient) FROM visits GROUP BY sex", 1
	mixed, node := *f.catalog.View(), f.nodes[0]
	mixed.Release = catalog.Release040
	for _, request := range []apitypes.JobRequest{count(), limited} {
		newer, err := node.resolve(t.Context(), f.catalog.View(), f.user, request)
		f.must(err)
		older, err := node.resolve(t.Context(), &mixed, f.user, request)
		f.must(err)
		isMended := request.MaxGroups > 0
		if older.Sampler() != query.SamplerBeside040 || newer.Sampler() != query.Sampler || older.IsOutdated() != isMended {
			t.Fatalf("%s has the samplers %d and %d", request.SQL, older.Sampler(), newer.Sampler())
		}
		held := prepared{resolved: older}.request(f.user, "job")
		held.Fingerprint = nil
		if f.must(replanWaiting(&mixed, held, 0)); !(worker{node}).Staleness(held.Sampler, held.Dataset, 0, 0).OlderSampler || (held.Fingerprint == nil) != isMended {
			t.Errorf("during the upgrade, whether %s waits on is %v", request.SQL, held.Fingerprint == nil)
		}
		job := prepared{resolved: older}.request(f.user, "job")
		if isRight := (worker{node}).planAgain(job, 0) == nil; !isRight && !isMended || isRight && (job.Sampler == query.Sampler) != isMended {
			t.Errorf("%s is replanned to sampler %d", request.SQL, job.Sampler)
		} else if isRight && !bytes.Equal(job.Fingerprint, newer.fingerprint()) {
			t.Errorf("%s is not filed where a new job is", request.SQL)
		}
	}
}

func TestASeriesGoesOnPastAnAnswerThatIsMended(t *testing.T) {
	f, limited := newFixture(t, 1, immediate()), count()
	limited.SQL, limited.MaxGroups = "SELECT sex, COUNT(DISTINCT patient) FROM visits GROUP BY sex", 1
	mixed, node := *f.catalog.View(), f.nodes[0]
	mixed.Release = catalog.Release040
	for _, request := range []apitypes.JobRequest{count(), limited} {
		older, err := node.resolve(t.Context(), &mixed, f.user, request)
		f.must(err)
		version, _ := older.dataset.Version(older.Days)
		stored := &client.Job{Request: *prepared{resolved: older, dataVersion: version}.request(f.user, "job"), State: client.Reused}
		if isObsolete, err := node.isObsolete(t.Context(), f.user, stored, request); err != nil || isObsolete != (request.MaxGroups > 0) {
			t.Errorf("%s: whether its answer of release 0.4.0 is obsolete is %v, %v", request.SQL, isObsolete, err)
		}
	}
}

func TestASeriesKeepsAPaidAnswerWhoseQueryIsNowRefusedAsNoise(t *testing.T) {
	f, request := newFixture(t, 1, immediate()), count()
	mixed, node := *f.catalog.View(), f.nodes[0]
	mixed.Release = catalog.Release040
	older, err := node.resolve(t.Context(), &mixed, f.user, request)
	f.must(err)
	request.SQL = "SELECT COUNT(*) FILTER (WHERE sex = 'female') FROM visits" // which this release cannot plan anew
	older.asked = request
	version, _ := older.dataset.Version(older.Days)
	stored := &client.Job{Request: *prepared{resolved: older, dataVersion: version}.request(f.user, "job"), State: client.Reused}
	if isObsolete, err := node.isObsolete(t.Context(), f.user, stored, request); err != nil || isObsolete {
		t.Errorf("whether the answer is obsolete is %v, %v", isObsolete, err)
	}
}
