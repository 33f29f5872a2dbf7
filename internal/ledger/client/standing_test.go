package client

import (
	"testing"

	"ration/internal/catalog"
	"ration/internal/ledger/client/relay"
	"ration/internal/ledger/internal/pb"
)

// twoHomes is a Host whose shards each answer every request with a record of their own.
type twoHomes struct {
	homeHost
	client  *Client
	records [2]*pb.Record
}

func (*twoHomes) View() *catalog.View { return &catalog.View{Members: catalog.Members{Shards: 2}} }

func (h *twoHomes) SendShard(shard int, bundle []byte) {
	for _, request := range pb.Decode[pb.Message](pb.Decode[relay.Bundle](bundle).Messages[0].Payload).Requests {
		reply := &pb.Reply{Call: request.Call, Record: pb.Encode(h.records[shard])}
		go h.client.deliver(pb.Encode(&pb.Message{Shard: new(uint32(shard)), Replies: []*pb.Reply{reply}}))
	}
}

func TestOfTwoJobsThatClaimedOneIDTheEarlierStands(t *testing.T) {
	record := func(millis int64, indexing pb.Indexing) *pb.Record {
		return &pb.Record{Job: &pb.Job{Id: "job", Request: []byte("{}"), Claim: &pb.Claim{Analyst: 1}, Indexing: indexing}, State: pb.State_STATE_WAITING, SubmittedMillis: millis}
	}
	ordered := []*pb.Record{record(3, 0), record(4, 0), record(1, pb.Indexing_INDEXING_LATER), record(2, pb.Indexing_INDEXING_LATER)}
	for i, a := range ordered {
		for j, b := range ordered {
			homes := &twoHomes{homeHost: homeHost{Runtime: NewRuntime()}, records: [2]*pb.Record{a, b}}
			t.Cleanup(homes.Stop)
			homes.client = New(1, homes, relay.Thresholds{})
			job, err := homes.client.askEveryHome(t.Context(), lookupRequest(&catalog.User{ID: 1}, "job", false))
			if err != nil || job.SubmittedMillis != JobOf(ordered[min(i, j)], nil).SubmittedMillis {
				t.Errorf("of jobs %d and %d, a read gives the wrong one, or %v", i, j, err)
			}
		}
	}
}

func TestTheEarlierJobStandsThoughItsIndexHeardOfItLast(t *testing.T) {
	earlier, later := &Job{SubmittedMillis: 1, Unlisted: true}, &Job{SubmittedMillis: 2, Unlisted: true}
	jobs := map[int]*Job{1: later, 2: earlier}
	find := func() (*Job, error) {
		return standingAmong([]*pb.Listing{{Home: 1}, {Home: 2}}, func(home int) (*Job, error) {
			if jobs[home] == nil {
				return nil, errTimeUp
			}
			return jobs[home], nil
		})
	}
	if job, err := find(); job != earlier {
		t.Errorf("got %v, %v", job, err)
	}
	delete(jobs, 2)
	if job, err := find(); err == nil {
		t.Errorf("with the earlier job's home silent, got %v", job)
	}
}
