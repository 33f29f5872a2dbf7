package pipeline

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"time"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/ledger/client"
	"ration/internal/query/syntax"
	"ration/internal/schema"
)

// giantRequest returns a top ten of 14.8 million totals.
func (f *fixture) giantRequest() apitypes.JobRequest {
	t := f.t
	const keys = "  facility: {type: integer, min: 1, max: 200}\n  diagnosis: {type: integer, min: 1, max: 74000}\n"
	table, err := schema.Parse([]byte(strings.Replace(visits, "visits", "wide", 1) + keys))
	f.must(err)
	_, err = f.catalog.CreateOnBlocks(t.Context(), "admin", schema.Of(table), immediate())
	f.must(err)
	_, err = f.catalog.CommitLoad(t.Context(), "admin", "wide", catalog.Load{ID: 2, Days: loaded}, catalog.LoadBase{})
	f.must(err)
	request := count()
	request.SQL = "SELECT facility, diagnosis, COUNT(*) FROM wide GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 10"
	return request
}

func TestANodeRefusesForFreeAProductThatItHasNoMemoryFor(t *testing.T) {
	f := newFixture(t, 1, immediate())
	request := f.giantRequest()
	for gibibytes, want := range map[int64]string{4: syntax.TooLarge, 8: ""} {
		size := admission.Config{Cores: 2, Processors: 2, MemoryBytes: gibibytes << 30, Descriptors: 1 << 16}
		node := &planner{Config: &Config{Admission: admission.New(size), Catalog: f.catalog, Logger: slog.New(slog.DiscardHandler)}}
		if _, err := node.prepare(t.Context(), f.user, request); codeOf(err) != want || (err == nil) != (want == "") {
			t.Errorf("a node of %d GiB says %v", gibibytes, err)
		}
	}
}

func TestANodeLeavesAChargedProductThatItHasNoMemoryForToOthers(t *testing.T) {
	f := newFixture(t, 1, immediate())
	p, err := f.nodes[0].planner.prepare(t.Context(), f.user, f.giantRequest())
	f.must(err)
	request := p.request(f.user, "job")
	for gibibytes, isTaken := range map[int64]bool{4: false, 8: true} {
		config := f.nodes[1].Config
		node, own := &executor{Config: &config, planner: &planner{Config: &config}}, &turn{ctx: t.Context()}
		node.Admission = admission.New(admission.Config{Cores: 2, Processors: 2, MemoryBytes: gibibytes << 30, Descriptors: 1 << 16})
		if _, err := node.prepareCharged(&client.Draw{Request: *request, Data: request.Data}, own); (err == nil) != isTaken {
			t.Errorf("a node of %d GiB says %v", gibibytes, err)
		}
	}
}

// submitForALargerNode logs a job as if a node that has since gone had taken it.
func (f *fixture) submitForALargerNode() {
	p, err := f.nodes[0].planner.prepare(f.t.Context(), f.user, count())
	f.must(err)
	request := p.request(f.user, "job")
	request.Cells, request.Patience = f.nodes[0].Admission.MostCells()+1, 365*24*time.Hour
	_, err = f.nodes[0].Ledger.Submit(f.t.Context(), f.user, request)
	f.must(err)
}

func TestAWaitingJobThatNoNodeHasMemoryForEndsUncharged(t *testing.T) {
	f := newFixture(t, 1, &budget.Settings{Policy: budget.PolicyDPFT, Parameter: 30_000_000})
	if p, err := f.nodes[0].planner.prepare(t.Context(), f.user, f.giantRequest()); err != nil || p.request(f.user, "giant").Cells != p.Cells {
		t.Fatalf("a giant job does not state its size: %v", err)
	}
	f.submitForALargerNode()
	f.await("its cancellation", func() bool {
		job, err := f.nodes[1].Ledger.Find(t.Context(), f.user, "job")
		return err == nil && job.State == client.Cancelled
	})
	f.wantSpent("0")
}

func TestAChargedJobThatNoNodeHasMemoryForCanBeAbandoned(t *testing.T) {
	f := newFixture(t, 1, immediate())
	f.lost.Store(1)
	f.unaware.Store(true) // so every node gives it back, and none knows of lost rows
	f.submitForALargerNode()
	f.await("an abandoned job", func() bool {
		abandoned, _ := f.nodes[1].Abandon(t.Context(), f.catalog.View().UserNamed("admin"))
		return len(abandoned.Jobs) == 1
	})
}

func TestAGiantJobThatStatedNoSizeGetsOneWhenItIsPlannedAgain(t *testing.T) {
	f := newFixture(t, 1, immediate())
	p, err := f.nodes[0].planner.prepare(t.Context(), f.user, f.giantRequest())
	f.must(err)
	job := p.request(f.user, "job")
	job.Cells = 0
	_, err = replanWaiting(f.catalog.View(), job, p.dataVersion)
	if f.must(err); job.Cells != p.Cells {
		t.Errorf("it states %d totals, and has %d", job.Cells, p.Cells)
	}
}

// shrinkNodes starts every node again, with too little memory for giantRequest.
func (f *fixture) shrinkNodes() {
	for i, node := range f.nodes {
		config := node.Config
		config.Admission = admission.New(admission.Config{Cores: 2, Processors: 2, MemoryBytes: 4 << 30, Descriptors: 1 << 16})
		config.MostCellsOfAny = func(context.Context) int { return config.Admission.MostCells() }
		f.nodes[i] = New(config)
		f.t.Cleanup(f.nodes[i].Close)
	}
}

func TestOnlyAStewardGivesUpAChargedGiantJobThatStatedNoSize(t *testing.T) {
	f := newFixture(t, 1, immediate())
	p, err := f.nodes[0].planner.prepare(t.Context(), f.user, f.giantRequest())
	f.must(err)
	request := p.request(f.user, "job")
	request.Cells = 0
	f.shrinkNodes()
	_, err = f.nodes[0].Ledger.Submit(t.Context(), f.user, request)
	f.must(err)
	f.await("a stranded job", func() bool {
		if job, err := f.nodes[1].Ledger.Find(t.Context(), f.user, "job"); err == nil && job.State == client.Abandoned {
			t.Fatal("the job was abandoned, though more memory would answer it")
		}
		stranded, _ := f.nodes[1].Stranded(t.Context())
		return len(stranded.Jobs) == 1
	})
}
