package pipeline

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/ledger/client"
)

func TestAListNamesNoLeastWait(t *testing.T) {
	f, request := newFixture(t, 2, &budget.Settings{Policy: budget.PolicyDPFT, Parameter: 100}), count()
	request.Rho = "999"
	outcome, err := f.submit(0, "large", request)
	f.must(err)
	page, err := f.nodes[1].List(t.Context(), f.user, &day.Range{First: request.From, Last: request.To}, "", 1)
	f.must(err)
	if told, listed := outcome.Reason, page.Jobs[0].Reason; told.WaitSeconds == 0 || listed.WaitSeconds != 0 || listed.Code != told.Code {
		t.Errorf("the job was told %+v, and is listed with %+v", told, listed)
	}
}

func TestAJobThatMayRunAtOnceHasNoLeastWait(t *testing.T) {
	for _, verdict := range []*budget.Verdict{nil, {Obstacle: budget.Obstacle_OBSTACLE_SHORT}} {
		if reason := explain(client.Obstacle{Verdict: verdict}, budget.Claim{}, 0, nil); reason.WaitSeconds != 0 {
			t.Errorf("got %+v", reason)
		}
	}
}

func TestTheJobsThatWaitForSomeDaysAreListedAlone(t *testing.T) {
	f, days := newFixture(t, 2, &budget.Settings{}), day.Range{First: 20, Last: 40}
	var want, got []string
	for i := range 3 * jobsPerStep {
		id, request := fmt.Sprintf("job-%02d", i), count()
		request.From, request.To, request.Rho = days.First+day.Day(i%2), days.Last, "999"
		_, err := f.submit(0, id, request)
		f.must(err)
		if i%10 == 0 {
			_, err = f.nodes[0].Cancel(t.Context(), f.user, id)
			f.must(err)
		} else if i%2 == 0 {
			want = append(want, id)
		}
	}
	for before, first := "", true; first || before != ""; first = false {
		page, err := f.nodes[1].List(t.Context(), f.user, &days, before, 7)
		f.must(err)
		for _, job := range page.Jobs {
			got = append(got, job.ID)
		}
		before = page.Next
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestAListWaitsForItsIndexToCatchUp(t *testing.T) {
	f := newFixture(t, 2, immediate())
	request := count()
	request.From = request.To // of shard 1
	f.ledger.Cut(0)
	f.answered(0, "paid", request)
	f.ledger.Heal(0)
	began := time.Now()
	list, err := f.nodes[1].List(t.Context(), f.user, nil, "", 10)
	if hadTime := time.Since(began) < rollCall; err != nil || hadTime && (len(list.Jobs) != 1 || list.Incomplete != "") {
		t.Errorf("the list is %+v, with %v", list, err)
	}
}
