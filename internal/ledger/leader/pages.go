package leader

import (
	"slices"

	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/scheduler"
)

// A shard exports counters on its Raft loop, which sends no heartbeat meanwhile. That work follows the edges
// of the slices that are asked about, times the runs of days. So a pass reads a few runs at a time.

// edgesPerRead bounds that product, unless a single run has more. It takes a loop some milliseconds.
const edgesPerRead = 4096

// A page is some whole runs of days, with the outlines of the waiting slices on them.
type page struct {
	days    day.Range
	columns []*budget.Outline
}

func (p page) read(dataset uint32) *pb.Read {
	return &pb.Read{Dataset: dataset, First: int32(p.days.First), Last: int32(p.days.Last), Columns: p.columns}
}

// pagesOf splits the days of a span into pages.
func pagesOf(span day.Range, jobs []scheduler.Job) (pages []page) {
	if span.First <= span.Last {
		span.First = span.First.Run().Days().First
	}
	var sliced []budget.Claim
	edges := map[day.Run]int{}
	seen := map[budget.Claim]bool{}
	for _, job := range jobs {
		claim := budget.Claim{Days: job.Days.Intersect(span)}
		if claim.Sliced.Slice = job.Sliced.Slice; claim.Sliced.Slice == "" || seen[claim] {
			continue
		}
		seen[claim], sliced = true, append(sliced, claim)
		count := 2 * len(claim.Sliced.Slice.Ranges())
		for run := claim.Days.First.Run(); run <= claim.Days.Last.Run(); run++ {
			edges[run] += count
		}
	}
	for first := span.First; first <= span.Last; {
		run := first.Run()
		for total := edges[run]; run < span.Last.Run() && total+edges[run+1] <= edgesPerRead; run++ {
			total += edges[run+1]
		}
		days := day.Range{First: first, Last: min(span.Last, run.Days().Last)}
		misses := func(claim budget.Claim) bool { return claim.Days.Last < days.First || days.Last < claim.Days.First }
		pages = append(pages, page{days, budget.Outlines(slices.DeleteFunc(slices.Clone(sliced), misses)...)})
		first = days.Last + 1
	}
	return pages
}
