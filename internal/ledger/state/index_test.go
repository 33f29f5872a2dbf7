package state

import (
	"testing"

	"ration/internal/kv"
	"ration/internal/ledger/internal/pb"
)

// Format 1 listed a wide job in an entry of its own, even at its home, and again for each retry.
func TestAListingOfFormat1IsKeptOnceAtItsOwnHome(t *testing.T) {
	for shards := 1; shards <= 2; shards++ {
		s := Open(0, shards, kv.Memory{}, func([]byte) {})
		listing := &pb.Listing{Analyst: 2, Id: "wide", Digest: []byte("request")}
		list := pb.Encode(&pb.Command{Kind: &pb.Command_List{List: listing}})
		s.Apply(1, &pb.Batch{Format: FormatV1, Commands: [][]byte{list, list}}, nil)
		if listed, _ := s.Page(&pb.Page{Analyst: 2, Limit: 10}); len(listed) != 1 || s.Find(listing.Key()) == nil {
			t.Errorf("with %d shards the index has %v, and lists %v", shards, s.Find(listing.Key()), listed)
		}
	}
}
