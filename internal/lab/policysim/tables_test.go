package policysim

import (
	"testing"

	"ration/internal/lab/workload"
	"ration/internal/ledger/budget"
)

func scoreReporting(t *testing.T, name string, percent uint32) Score {
	t.Helper()
	w := generate(t, name, workload.Options{Seed: 1, Days: 6, Analysts: 200, JobsPerDay: 600, Blocks: 100})
	settings := &budget.Settings{Tables: &budget.Tables{Percent: &percent}}
	return w.Score(Run(w, settings), settings.Horizon())
}

func TestTablesAnswerReportingAndIgnoreAFloodAndOneOffs(t *testing.T) {
	with, without := scoreReporting(t, "reporting", 90), scoreReporting(t, "reporting", 0)
	if with.Answered.Part < 2*without.Answered.Part || with.Tables > 90 || without.Tables != 0 {
		t.Errorf("%.1f%% are answered with %.1f%% on tables, and %.1f%% without", with.Answered.Percent(), with.Tables, without.Answered.Percent())
	}
	if flooded := scoreReporting(t, "flooded", 90); flooded.Others < with.Others-2 {
		t.Errorf("a flood takes the others from %.1f%% to %.1f%%", with.Others, flooded.Others)
	}
	if oneOffs := scoreReporting(t, "one-offs", 90); oneOffs.Tables >= 5 {
		t.Errorf("one-off questions lead to %.1f%% on tables", oneOffs.Tables)
	}
}
