package leader

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"ration/internal/budget"
	"ration/internal/ledger/internal/pb"
)

func TestEveryAnsweredJobIsListedInPages(t *testing.T) {
	c := newCluster(t, 1, immediate())
	paid := c.submit(newJob("paid", 0, 6, 1))
	c.wantState(paid, pb.State_STATE_ANSWERED)
	c.notifyStored(newJob("paid", 0, 6, 1), paid.Draw.Nonce)
	want, got := []string{"paid"}, []string(nil)
	for i := range 30 {
		job := newJob(strconv.Itoa(i), 0, 6, 1)
		job.Fingerprint, job.Reuse, job.Request = []byte("paid"), true, []byte(strings.Repeat("x", 200_000))
		c.wantState(c.submit(job), pb.State_STATE_REUSED)
		want = append(want, job.Id)
	}
	pages := 0
	for cursor := (&pb.RecordCursor{Term: 1000, Page: 20}); cursor != nil; pages++ {
		read := &pb.Read{Freshness: pb.Freshness_FRESHNESS_CURRENT, AnsweredJobs: &pb.ReadAnsweredJobs{Dataset: 1, From: cursor}}
		page := c.ask(0, &pb.Request{Kind: &pb.Request_Read{Read: read}}).AnsweredJobs
		for _, job := range page.Jobs {
			if got = append(got, job.Id); job.Free == (job.Id == "paid") {
				t.Errorf("job %s is listed as free: %t", job.Id, job.Free)
			}
		}
		if cursor = page.Next; !page.More {
			cursor = nil
		} else if pages%2 == 0 {
			cursor.Term, cursor.Page = 1000, 20 // as if another leader had given it
		}
	}
	if !slices.Equal(got, want) || pages < 3 {
		t.Errorf("%d pages list %v", pages, got)
	}
}

func TestAFullQueueTakesAJobThatItsOwnArrivalMakesFit(t *testing.T) {
	c := newCluster(t, 1, &budget.Settings{Policy: "dpf-n", Parameter: 1000})
	c.memoryBytes = 1
	for i := range 100 {
		c.wantState(c.submit(newJob(strconv.Itoa(i), 40, 40, testCap)), pb.State_STATE_WAITING)
	}
	for _, id := range []string{"fits", "fits too"} {
		job := newJob(id, 41, 41, testCap/1000)
		c.submit(job)
		c.run(5 * time.Second)
		c.wantState(c.lookup(job), pb.State_STATE_ANSWERED)
	}
	if reply := c.await(c.begin(newJob("would wait", 41, 41, testCap/2))); reply.Status != pb.Status_STATUS_QUEUE_FULL {
		t.Errorf("a job that would wait gets %v", reply)
	}
}

func TestAJobIsListedAsAnsweredOnlyOnceItsAnswerIsStored(t *testing.T) {
	c := newCluster(t, 1, immediate())
	paid := c.submit(newJob("paid", 0, 6, 1))
	for range 2 { // which give an unfinished job a record in the store
		c.members[0].machine.Savepoint()
	}
	var cursor *pb.RecordCursor
	for want := range 2 {
		read := &pb.Read{Freshness: pb.Freshness_FRESHNESS_CURRENT, AnsweredJobs: &pb.ReadAnsweredJobs{Dataset: 1, From: cursor}}
		page := c.ask(0, &pb.Request{Kind: &pb.Request_Read{Read: read}}).AnsweredJobs
		if cursor = page.Next; len(page.Jobs) != want {
			t.Errorf("got %v, want %d jobs", page.Jobs, want)
		}
		c.notifyStored(newJob("paid", 0, 6, 1), paid.Draw.Nonce)
	}
}
