package state

import (
	"fmt"
	"slices"
	"testing"

	"ration/internal/kv"
	"ration/internal/ledger/internal/pb"
)

// The leader's loop would otherwise walk the shard's whole queue for each list.
func TestAListOfWaitingJobsLooksAtNoOthers(t *testing.T) {
	s := Open(0, 1, kv.Memory{}, func([]byte) {})
	s.addDataset(1, 1000, nil)
	for i := range 30 {
		claim := &pb.Claim{Dataset: 1, Analyst: 1 + uint32(i%3/2), Last: int32(i % 3 % 2)}
		s.enqueue(&pb.Record{Job: &pb.Job{Id: fmt.Sprint(i), Claim: claim}})
	}
	for _, id := range []string{"6", "21", "0", "27"} {
		s.waiting.remove(pb.Key{Analyst: 1, ID: id})
	}
	for key, waiter := range s.waiting.byKey {
		if key.Analyst != 1 || waiter.Claim.Last != 0 {
			waiter.Claim = nil // a look at it panics
		}
	}
	var got []string
	for page := (&pb.Page{Analyst: 1, Limit: 4, Waiting: &pb.Claim{}}); got == nil || page.Before != 0; {
		var listed []*pb.Listing
		if listed, page.Before = s.Page(page); len(listed) == 0 {
			t.Fatalf("an empty page follows %v", got)
		}
		for _, listing := range listed {
			got = append(got, listing.Id)
		}
	}
	if want := []string{"3", "9", "12", "15", "18", "24"}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
