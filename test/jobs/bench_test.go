package jobs

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"ration/internal/day"
	"ration/internal/lab/bench"
	"ration/internal/lab/synth"
	"ration/internal/schema"
	"ration/internal/testing/clustertest"
)

func TestBenchAcceptsRightAnswersAndCatchesWrongOnes(t *testing.T) {
	t.Parallel()
	// With two days a year the limit drops rows, and with so little noise a check that counted them would fail.
	visits, err := schema.Parse(bytes.Replace(synth.SchemaFile(2), []byte("{epsilon: 10, delta: 1.0e-7}"), []byte("{rho: 1000000}"), 1))
	clustertest.Must(t, err)
	visits.Unlock = schema.Immediate
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 3, Shards: 2})
	cluster.LoadVisits(visits, synth.Spec{From: day.Date(2024, 1, 1), Days: 60, Rows: 1000, Seed: 1})
	trace := filepath.Join(t.TempDir(), "trace.jsonl")
	cluster.Run("trace", "retries", "--blocks", "60", "--analysts", "5", "--rate", "100", "--seconds", "1", "--rho", "100", "--out", trace)
	var report struct{ Checks bench.Checks }
	clustertest.Must(t, json.Unmarshal([]byte(cluster.Run("bench", trace, "--rows", "1000", "--json")), &report))
	if checks := report.Checks; checks.Answers == 0 || checks.Retries == 0 || checks.Cells == 0 || checks.Blocks == 0 {
		t.Errorf("too little was checked: %+v", checks)
	}
	// Two clients cannot answer this many jobs in so short a time.
	crowded := filepath.Join(t.TempDir(), "crowded.jsonl")
	cluster.Run("trace", "mix", "--blocks", "60", "--analysts", "5", "--rate", "100000", "--seconds", "0.2", "--rho", "0.0001", "--out", crowded)
	clustertest.Must(t, json.Unmarshal([]byte(cluster.Run("bench", crowded, "--clients", "2", "--json")), &report))
	if checks := report.Checks; checks.Answers == 0 || checks.Answers > 15_000 || checks.Wrong > 0 {
		t.Errorf("clients that never pause: %+v", checks)
	}
	if output, err := cluster.Command("bench", trace, "--rows", "600000").CombinedOutput(); err == nil {
		t.Errorf("answers over other rows were accepted:\n%s", output)
	}
}

// A load that replaces a day folds its counters, so jobs on other values then add up where they had not.
func TestBenchCountsTheSpendOfSlicesAcrossALoadThatReplaces(t *testing.T) {
	t.Parallel()
	visits, err := schema.Parse(synth.SchemaFile(24))
	clustertest.Must(t, err)
	visits.Unlock = schema.Immediate
	cluster, spec := clustertest.Start(t, clustertest.Options{Nodes: 1}), synth.Spec{From: day.Date(2024, 1, 1), Days: 7, Rows: 1000, Seed: 1}
	cluster.LoadVisits(visits, spec)
	trace := filepath.Join(t.TempDir(), "trace.jsonl")
	cluster.Run("trace", "mix", "--blocks", "7", "--analysts", "5", "--rate", "50", "--seconds", "2", "--rho", "0.00001", "--out", trace)
	var output bytes.Buffer
	replay, ended := cluster.Command("bench", trace, "--json"), make(chan error, 1)
	replay.Stdout = &output
	go func() { ended <- replay.Run() }()
	for len(ended) == 0 {
		cluster.LoadMore("visits", spec)
	}
	var report struct{ Checks bench.Checks }
	clustertest.Must(t, json.Unmarshal(output.Bytes(), &report))
	if err := <-ended; err != nil || report.Checks.Answers == 0 {
		t.Errorf("%v: %+v", err, report.Checks)
	}
}

func TestBenchExpectsNoSlicesWhereAnalystsReuseOnlyTheirOwnAnswers(t *testing.T) {
	t.Parallel()
	visits, err := schema.Parse(synth.SchemaFile(24))
	clustertest.Must(t, err)
	visits.Unlock = schema.Immediate
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 1})
	cluster.LoadVisits(visits, synth.Spec{From: day.Date(2024, 1, 1), Days: 7, Rows: 1000, Seed: 1})
	cluster.Run("dataset", "policy", "visits", "--reuse", "own")
	trace := filepath.Join(t.TempDir(), "trace.jsonl")
	cluster.Run("trace", "mix", "--blocks", "7", "--analysts", "5", "--rate", "50", "--seconds", "1", "--rho", "0.00001", "--out", trace)
	var report struct{ Checks bench.Checks }
	clustertest.Must(t, json.Unmarshal([]byte(cluster.Run("bench", trace, "--json")), &report))
	if report.Checks.Answers == 0 || report.Checks.Blocks == 0 {
		t.Errorf("too little was checked: %+v", report.Checks)
	}
}

func TestASampleOfAnswersAboutHealthEqualsTheGeneratorsOwn(t *testing.T) {
	t.Parallel()
	cluster, folder := clustertest.Start(t, clustertest.Options{Nodes: 1}), t.TempDir()
	in := func(name string) string { return filepath.Join(folder, name) }
	whole := []string{"--from", "2026-01-01", "--days", "90", "--patients", "4000"}
	for _, part := range []string{"1", "2"} {
		cluster.Run(append([]string{"synth", "health", "--within-limits", "--parts", "2", "--part", part, "--out", folder}, whole...)...)
		if part == "1" {
			text, err := os.ReadFile(in(synth.HealthSchemaFile))
			clustertest.Must(t, err)
			text = bytes.Replace(text, []byte("{epsilon: 10, delta: 1.0e-7}\nunlock: paced"), []byte("{rho: 1000000}\nunlock: immediate"), 1)
			clustertest.Must(t, os.WriteFile(in("huge.yaml"), text, 0o600))
			cluster.Run("dataset", "create", in("huge.yaml"))
			cluster.Run("source", "declare", "health", "--all", "--ids", "shared")
		}
		for _, table := range []string{"visits", "prescriptions", "labs"} {
			cluster.Run("load", "health", in(table+".parquet"), "--table", table, "--source", "part"+part, "--from", "2026-01-01", "--to", "2026-03-31")
		}
	}
	for _, workload := range []string{"cohorts", "health-mix"} {
		cluster.Run("trace", workload, "--blocks", "90", "--analysts", "2", "--rate", "100", "--seconds", "0.3", "--rho", "50", "--out", in("trace"))
		cluster.Run("bench", in("trace"), "--sample", in("sample"))
		var checks bench.Checks
		clustertest.Must(t, json.Unmarshal([]byte(cluster.Run(append([]string{"bench", "exact", in("sample"), "--json"}, whole...)...)), &checks))
		if checks.Answers < 20 || checks.Cells < checks.Answers {
			t.Errorf("too little of %s was checked: %+v", workload, checks)
		}
	}
	if output, err := cluster.Command(append([]string{"bench", "exact", in("sample"), "--seed", "2"}, whole...)...).CombinedOutput(); err == nil {
		t.Errorf("answers about other patients were accepted:\n%s", output)
	}
}
