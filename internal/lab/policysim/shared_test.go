package policysim

import (
	"testing"

	"ration/internal/budget"
	"ration/internal/lab/workload"
)

func scoreSharing(w *Workload, percent uint32) Score {
	settings := budget.DefaultSettings()
	settings.Sharing = &budget.Sharing{Percent: percent}
	return w.Score(Run(w, settings), settings.Horizon())
}

func TestSharedTablesAnswerMoreReportsAndAFloodCannotSteerThem(t *testing.T) {
	t.Parallel()
	options := workload.Options{Seed: 7, Days: 4, JobsPerDay: 2500}
	calm := scoreSharing(generate(t, "reporting", options), budget.MaxSharedPercent)
	flooded := scoreSharing(generate(t, "flooded", options), budget.MaxSharedPercent)
	if calm.Shared.Percent() < 35 || calm.SharedSpend > budget.MaxSharedPercent || calm.ModestPrompt.Percent() < 99 || calm.Exhausted.Part > 0 {
		t.Errorf("got %+v", calm)
	}
	if flooded.OthersAnswered.Percent() < calm.OthersAnswered.Percent()-2 {
		t.Errorf("a flood takes the others from %v to %v", calm.OthersAnswered, flooded.OthersAnswered)
	}
}

func TestOneOffQuestionsBuyNoSharedTables(t *testing.T) {
	t.Parallel()
	w := generate(t, "one-offs", workload.Options{Seed: 7, Days: 4, JobsPerDay: 1500})
	if score := scoreSharing(w, budget.MaxSharedPercent); score.SharedSpend >= 2 {
		t.Errorf("they take %v%% of a cap", score.SharedSpend)
	}
}
