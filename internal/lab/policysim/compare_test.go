package policysim

import (
	"bytes"
	"slices"
	"testing"

	"ration/internal/budget"
	"ration/internal/lab/workload"
)

func generate(t *testing.T, name string, options workload.Options) *Workload {
	header, jobs, err := workload.Generate(name, options)
	if err != nil {
		t.Fatal(err)
	}
	w, err := Load(header, func(yield func(workload.Job, error) bool) {
		jobs(func(job workload.Job) bool { return yield(job, nil) })
	})
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestDefaultBeatsTheBaselinesAndNotHindsight(t *testing.T) {
	w := generate(t, "studies", workload.Options{Seed: 5, Blocks: 100, Days: 200, JobsPerDay: 200, Analysts: 100})
	entries := w.Compare(2)
	fair := entries[0].Score
	if fair.ModestPrompt.Percent() < 99 || fair.AverageAnalyst > w.Hindsight() || len(entries) != len(budget.Policies) {
		t.Errorf("hindsight %v, and the default: %+v", w.Hindsight(), fair)
	}
	for _, baseline := range entries[1:] {
		if baseline.Score.AverageAnalyst >= fair.AverageAnalyst {
			t.Errorf("%s answers %v of the average analyst's jobs, and the default %v", baseline.Policy, baseline.Score.AverageAnalyst, fair.AverageAnalyst)
		}
	}
}

func TestFirstRushLeavesRoomForModestJobs(t *testing.T) {
	w := generate(t, "studies", workload.Options{Seed: 5, Days: 10, Load: 1.5})
	if score := w.Score(Run(w, budget.DefaultSettings()), 1100); score.ModestPrompt.Percent() < 99 || score.ModestYearPrompt.Percent() < 99 {
		t.Errorf("modest jobs answered at once: %+v, and wide ones: %+v", score.ModestPrompt, score.ModestYearPrompt)
	}
}

func TestLittleIsKeptBackAmongEquals(t *testing.T) {
	w := generate(t, "alike", workload.Options{Seed: 5, Days: 60})
	fair := w.Score(Run(w, budget.DefaultSettings()), 1100)
	firstCome := w.Score(Run(w, &budget.Settings{Policy: budget.PolicyFirstCome}), 1100)
	if fair.AverageAnalyst < firstCome.AverageAnalyst-2 || fair.ModestPrompt.Percent() < 99 {
		t.Errorf("first-come answers %v, and the default: %+v", firstCome.AverageAnalyst, fair)
	}
}

func TestIntrudersCostOthersLittle(t *testing.T) {
	for _, name := range []string{workload.Flooder, workload.Splitter} {
		var others [2]float64
		for i, calm := range []bool{true, false} {
			w := generate(t, name, workload.Options{Seed: 5, Blocks: 100, Days: 150, JobsPerDay: 300, Analysts: 100, Calm: calm})
			others[i] = w.Score(Run(w, budget.DefaultSettings()), 1100).Others
		}
		if others[1] < 0.95*others[0] {
			t.Errorf("the %s took others from %v to %v", name, others[0], others[1])
		}
	}
}

func TestReuseSavesBudgetAndOutcomesAreReadBack(t *testing.T) {
	w := generate(t, "dashboards", workload.Options{Seed: 5, Days: 10})
	outcome, without := Run(w, budget.DefaultSettings()), Run(w, &budget.Settings{Reuse: budget.Reuse_REUSE_OFF})
	if saved, none := w.Score(outcome, 1100).Saved, w.Score(without, 1100).Saved; saved < 10 || none != 0 {
		t.Errorf("saved %v%% with reuse and %v%% without", saved, none)
	}
	var file bytes.Buffer
	if err := w.WriteOutcome(&file, outcome); err != nil {
		t.Fatal(err)
	}
	if read, err := w.ReadOutcome(&file); err != nil || !slices.Equal(read.GrantedAt, outcome.GrantedAt) {
		t.Errorf("outcomes were not read back as written: %v", err)
	}
}

func TestLatecomersFindRoomOnTheDaysOfASurge(t *testing.T) {
	w := generate(t, "returns", workload.Options{Seed: 1, Days: 400})
	settings := &budget.Settings{Reuse: budget.Reuse_REUSE_OFF}
	if score := w.Score(Run(w, settings), settings.Horizon()); score.ModestYearPrompt.Percent() < 99 || score.Exhausted.Part > 0 {
		t.Errorf("%v of modest wide jobs ran at once, and %d blocks are exhausted", score.ModestYearPrompt.Percent(), score.Exhausted.Part)
	}
}
