package jobs

import (
	"bytes"
	"encoding/json"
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
