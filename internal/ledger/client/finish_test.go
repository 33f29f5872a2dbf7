package client

import (
	"testing"
	"testing/synctest"
	"time"

	"ration/internal/catalog"
	"ration/internal/ledger"
	"ration/internal/ledger/client/relay"
	"ration/internal/ledger/internal/pb"
)

// homeHost is a Host whose only shard collects the requests that it is sent.
type homeHost struct {
	relay.Network
	*Runtime
	requests chan *pb.Request
}

func (homeHost) Reachable(int) bool  { return true }
func (homeHost) View() *catalog.View { return &catalog.View{Members: catalog.Members{Shards: 1}} }

func (h homeHost) SendShard(_ int, bundle []byte) {
	for _, request := range pb.Decode[pb.Message](pb.Decode[relay.Bundle](bundle).Messages[0].Payload).Requests {
		h.requests <- request
	}
}

// endlessWorker finishes nothing.
type endlessWorker struct {
	Worker
	advancing bool
	begun     chan struct{}
}

func (w *endlessWorker) Advanced() bool { return w.advancing }

func (w *endlessWorker) WorkOn(*Draw) Work {
	return func(func(Answer), func(StoredAnswer, error)) { w.begun <- struct{}{} }
}

func TestANodeKeepsAJobOnlyWhileItsScansAdvance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		home := homeHost{Runtime: NewRuntime(), requests: make(chan *pb.Request, 1)}
		defer home.Stop()
		c, worker := New(1, home, relay.Thresholds{}), &endlessWorker{advancing: true, begun: make(chan struct{}, 1000)}
		c.Finisher.Serve(worker)
		record := &pb.Record{
			Job:  &pb.Job{Id: "job", Claim: &pb.Claim{Analyst: 1}},
			Draw: &pb.Draw{Nonce: make([]byte, ledger.NonceBytes)},
		}
		c.Finisher.finishOverdue(record)
		keepsAfter := func(wait time.Duration) bool {
			time.Sleep(wait)
			c.Finisher.finishOverdue(record)
			told := <-home.requests
			if givenUp := c.Finisher.HasGivenUp(drawOf(record)); givenUp != (told.GetUnable() != nil) {
				t.Fatalf("the home is told %v, and the work is told to stop: %v", told, givenUp)
			}
			return told.GetWorking() != nil
		}
		for minute := range 60 {
			if !keepsAfter(time.Minute) {
				t.Fatalf("a long scan is given up after %d minutes", minute+1)
			}
		}
		worker.advancing = false
		if !keepsAfter(longestStall/2) || keepsAfter(longestStall/2) {
			t.Fatal("the job is not given up just when the scans have stalled for long enough")
		}
		worker.advancing = true
		if !keepsAfter(time.Second) || len(worker.begun) != 1 {
			t.Errorf("the node does not take the job back, or began it %d times", len(worker.begun))
		}
	})
}

func TestANewLeaderIsToldOfTheJobsThatANodeHasOrHasJustStored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		home := homeHost{Runtime: NewRuntime(), requests: make(chan *pb.Request, 10)}
		defer home.Stop()
		c := New(1, home, relay.Thresholds{})
		begin := func(id string, work Work) {
			nonce := append([]byte(id), make([]byte, ledger.NonceBytes)...)[:ledger.NonceBytes]
			c.Finisher.Finish(drawOf(&pb.Record{Job: &pb.Job{Id: id, Claim: &pb.Claim{Analyst: 1}}, Draw: &pb.Draw{Nonce: nonce}}), work)
		}
		store := func(_ func(Answer), end func(StoredAnswer, error)) { end(StoredAnswer{}, nil) }
		begin("logged", store)
		<-home.requests
		time.Sleep(time.Second)
		c.deliver(pb.Encode(&pb.Message{Shard: new(uint32(0))}))
		begin("lost", store)
		<-home.requests
		begin("running", func(func(Answer), func(StoredAnswer, error)) {})
		time.Sleep(time.Second)

		c.LeaderChanged(0)
		if len(home.requests) != 2 || pb.Decode[pb.Stored]((<-home.requests).GetStored()).Job.Id != "lost" || (<-home.requests).GetWorking().Id != "running" {
			t.Error("the new leader is not told of just the last two jobs")
		}
	})
}
