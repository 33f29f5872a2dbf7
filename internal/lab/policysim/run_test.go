package policysim

import (
	"testing"

	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/lab/workload"
	"ration/internal/privacy"
)

// privateKube builds a workload as PrivateKube's simulator has it: all blocks
// exist, a job arrives each second, and none times out.
func privateKube(blocks, jobs int, limit privacy.Rho, claim func(i int) (first, width int, cost privacy.Rho)) *Workload {
	w := &Workload{Header: workload.Header{Blocks: blocks, DaySeconds: 1e6}, Cap: limit, Analysts: []string{"a"}}
	for i := range jobs {
		first, width, cost := claim(i)
		days := day.Range{First: day.Day(first), Last: day.Day(first + width - 1)}
		w.Jobs = append(w.Jobs, Job{Claim: budget.Claim{Days: days, Cost: cost}, At: float64(i), Deadline: 1e5})
	}
	return w
}

func TestBaselinesGrantWhatPrivateKubeDoes(t *testing.T) {
	w1 := privateKube(1, 240, privacy.One, func(i int) (int, int, privacy.Rho) {
		if i%4 == 3 {
			return 0, 1, privacy.One / 10
		}
		return 0, 1, privacy.One / 100
	})
	x := 1
	draw := func() int {
		x = 48271 * x % 2147483647
		return x
	}
	w2 := privateKube(20, 1200, 1000*privacy.One, func(int) (int, int, privacy.Rho) {
		cost, width := 10*privacy.One, 1
		if draw()%4 == 0 {
			cost *= 10
		}
		if draw()%4 == 0 {
			width = 10
		}
		return draw() % (21 - width), width, cost
	})
	for _, test := range []struct {
		workload      *Workload
		policy        string
		n             uint32
		granted, wide int
	}{
		{w1, budget.PolicyFirstCome, 0, 37, 0},
		{w1, budget.PolicyDPFN, 50, 46, 0},
		{w1, budget.PolicyDPFN, 100, 82, 0},
		{w1, budget.PolicyDPFN, 125, 100, 0},
		{w2, budget.PolicyFirstCome, 0, 453, 26},
		{w2, budget.PolicyDPFN, 50, 526, 44},
		{w2, budget.PolicyDPFN, 100, 632, 77},
		{w2, budget.PolicyDPFN, 200, 728, 83},
	} {
		score := test.workload.Score(Run(test.workload, &budget.Settings{Policy: test.policy, Parameter: test.n}), 1)
		if score.Answered.Part != test.granted || score.ByWidth[1].Part != test.wide {
			t.Errorf("%s %d on %d jobs: granted %d (%d wide), want %d (%d)", test.policy, test.n, len(test.workload.Jobs),
				score.Answered.Part, score.ByWidth[1].Part, test.granted, test.wide)
		}
	}
}

func TestSlicesAreSharedWhateverOneAnalystDoes(t *testing.T) {
	t.Parallel()
	var alone float64
	for _, intruder := range []string{"", "flood", "split", "fill"} {
		header, jobs, err := workload.Generate("reporting", workload.Options{Seed: 3, Days: 12, JobsPerDay: 1000, Blocks: 100, Intruder: intruder})
		if err != nil {
			t.Fatal(err)
		}
		w, err := Load(header, func(yield func(workload.Job, error) bool) {
			jobs(func(job workload.Job) bool { return yield(job, nil) })
		})
		if err != nil {
			t.Fatal(err)
		}
		score := w.Score(Run(w, budget.DefaultSettings()), 1100)
		answered := score.OthersAnswered.Percent()
		if intruder == "" {
			alone = answered
		}
		if answered < max(45, alone-2) || score.ModestPrompt.Percent() < 99 || score.Time > 2 {
			t.Errorf("intruder %q: %.1f%% answered against %.1f%%, %+v modest jobs prompt, %.1f%% on time", intruder, answered, alone, score.ModestPrompt, score.Time)
		}
	}
}
