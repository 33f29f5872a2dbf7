package policysim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"ration/internal/budget"
	"ration/internal/lab/workload"
)

func TestStudiesBesideReportingGetTheirSharesAndLeaveTheSharedTables(t *testing.T) {
	t.Parallel()
	options := workload.Options{Seed: 7, Days: 4, JobsPerDay: 1500, Blocks: 400}
	busy := scoreSharing(generate(t, "research", options), budget.MaxSharedPercent)
	options.Calm = true
	calm := scoreSharing(generate(t, "research", options), budget.MaxSharedPercent)
	if busy.Wide.Part == 0 || busy.ModestPrompt.Percent() < 100 || busy.Exhausted.Part > 0 || busy.SharedSpend < calm.SharedSpend-1 || busy.Daily.Percent() < calm.Daily.Percent()-3 {
		t.Errorf("with studies got %+v, and without them %+v", busy, calm)
	}
}

func TestAProjectAnswersItsStudiesBesideReporting(t *testing.T) {
	t.Parallel()
	score := scoreSharing(generate(t, "research", workload.Options{Seed: 7, Days: 4, JobsPerDay: 1500, Blocks: 400, Reserve: 0.25}), budget.MaxSharedPercent)
	if score.Wide.Percent() < 100 || score.ModestPrompt.Percent() < 100 || score.SharedSpend > 0.75*budget.MaxSharedPercent {
		t.Errorf("got %+v", score)
	}
}

func TestAFloodOfWideJobsLeavesModestOnesTheirPartOfTheShare(t *testing.T) {
	t.Parallel()
	const days, flooders, floodPerDay, secondsPerDay = 40, 20, 100, 24 * 60 * 60
	header, all := traceOf(t, "research", workload.Options{Seed: 7, Days: days, JobsPerDay: 10, Blocks: 400})
	jobs := slices.DeleteFunc(all, func(job workload.Job) bool { return !strings.HasPrefix(job.Analyst, "researcher") })
	for i := range days * floodPerDay {
		flood := jobs[0]
		flood.At, flood.ID, flood.Analyst, flood.Error = float64(i)*secondsPerDay/floodPerDay, fmt.Sprint(i), fmt.Sprint("flooder", i%flooders), "50"
		flood.First, flood.Last = header.Newest(flood.At)-364, header.Newest(flood.At)
		jobs = append(jobs, flood)
	}
	slices.SortFunc(jobs, func(a, b workload.Job) int { return cmp.Compare(a.At, b.At) })
	w, err := Load(header, func(yield func(workload.Job, error) bool) {
		for i := 0; i < len(jobs) && yield(jobs[i], nil); i++ {
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	settings := budget.DefaultSettings()
	settings.Reuse = budget.Reuse_REUSE_OFF
	if score := w.Score(Run(w, settings), settings.Horizon()); score.ModestPrompt.Of < 100 || score.ModestPrompt.Percent() < 100 || score.Wide.Percent() > 50 {
		t.Errorf("got %+v", score)
	}
}

func traceOf(t *testing.T, name string, options workload.Options) (workload.Header, []workload.Job) {
	header, jobs, err := workload.Generate(name, options)
	if err != nil {
		t.Fatal(err)
	}
	return header, slices.Collect(jobs)
}
