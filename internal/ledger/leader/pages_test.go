package leader

import (
	"testing"

	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/scheduler"
	"ration/internal/slicing"
)

// listsOfCodes returns jobs that each name 64 values of their own.
func listsOfCodes(count uint32, days day.Range) (jobs []scheduler.Job) {
	for job := range count {
		var ranges []slicing.Range
		for i := range uint32(64) {
			ranges = append(ranges, slicing.Range{First: 128*job + 2*i, Last: 128*job + 2*i})
		}
		part := slicing.Part{Slice: slicing.New(1, ranges...), Cost: 1, Version: 1}
		jobs = append(jobs, scheduler.Job{Claim: budget.Claim{Analyst: 1, Days: days, Cost: 2, Sliced: part}})
	}
	return jobs
}

func TestPagesCoverEachDayOnceAndTakeOneRunWhereManySlicesWait(t *testing.T) {
	span, busy := day.Range{First: 0, Last: 1000}, day.Range{First: 300, Last: 500}
	if pages := pagesOf(span, listsOfCodes(1, busy)); len(pages) != 1 {
		t.Errorf("one job takes %d pages", len(pages))
	}
	next := span.First
	for _, page := range pagesOf(span, listsOfCodes(100, busy)) {
		isBusy := page.days.First <= busy.Last && busy.First <= page.days.Last
		if page.days.First != next || isBusy != (page.columns != nil) || isBusy && page.days.Len() > day.RunDays {
			t.Fatalf("from day %d there is a page of %v, with %d columns", next, page.days, len(page.columns))
		}
		next = page.days.Last + 1
	}
	if next != span.Last+1 {
		t.Errorf("the pages end before day %d", next)
	}
}

func TestAPassLeavesManySlicedJobsToTheNext(t *testing.T) {
	c := newCluster(t, 1, immediate())
	job := slicedJob("a", 1)
	c.submit(job)
	l := c.members[0].machine.leader
	p := &pass{leader: l, dataset: job.Claim.Dataset, jobs: listsOfCodes(400, day.Range{First: 0, Last: 6}), tickets: make([]homeTicket, 400)}
	p.snapshots = []*budget.Snapshot{l.Dataset(p.dataset).Book().Survey(false)}
	grants := make([]*pb.Grant, 1)
	if more := p.rank(grants, false, 0); !more || len(grants[0].Tickets) != rangesPerPass/64 {
		t.Errorf("it granted %d jobs, and has more: %v", len(grants[0].Tickets), more)
	}
	grants[0] = nil
	if more := p.rank(grants, false, 2*rangesPerPass); more || len(grants[0].Tickets) != len(p.jobs) {
		t.Errorf("as part of a long queue it granted %d jobs, and has more: %v", len(grants[0].Tickets), more)
	}
}
