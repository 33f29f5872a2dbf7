package state

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"ration/internal/ledger/internal/pb"
)

// Before format 3 a home told no other shard of its jobs. There may be too many to add to the arrivals
// in one entry, so its leader reads them from the store, and only how far it has got is replicated.

// oldIDsPerPage is about as many as a page of arrivals has. oldBytesPerPage bounds what is read for them, as format 1 has the answers there.
const oldIDsPerPage, oldBytesPerPage = 1000, 2 << 20

var firstRecordKey, pastRecordKeys = []byte{prefixRecord}, []byte{prefixRecord + 1}

// noteOldIDs comes before the first command of format 3. Jobs that are not final become
// arrivals, since they will leave the store for the archive.
func (s *Shard) noteOldIDs() {
	if s.shards == 1 {
		return
	}
	for _, key := range s.openJobs() {
		s.arrivals.append(&pb.Listings{Listings: []*pb.Listing{s.Record(key).Job.Listing(s.shards)}})
	}
	for range s.store.Range(firstRecordKey, pastRecordKeys) {
		s.oldUntold = slices.Repeat([][]byte{firstRecordKey}, s.shards)
		break
	}
}

// openJobs lists the jobs that are not final.
func (s *Shard) openJobs() []pb.Key {
	keys := slices.SortedFunc(maps.Keys(s.unfinished.byKey), func(a, b pb.Key) int {
		return cmp.Or(cmp.Compare(a.Analyst, b.Analyst), cmp.Compare(a.ID, b.ID))
	})
	for waiter := range s.WaitersFrom(0) {
		keys = append(keys, waiter.Key())
	}
	return keys
}

// OldIDs returns the next of them that a shard may lack, as an encoded Listings, and what to log once it has
// those. That is nil if it has them all.
func (s *Shard) OldIDs(shard int) (listings []byte, told *pb.Told) {
	if len(s.oldUntold) == 0 || bytes.Equal(s.oldUntold[shard], pastRecordKeys) {
		return nil, nil
	}
	page, told := new(pb.Listings), &pb.Told{Shard: uint32(shard), OldKey: pastRecordKeys}
	var read int
	for key, value := range s.store.Range(s.oldUntold[shard], pastRecordKeys) {
		if len(page.Listings) == oldIDsPerPage || read > oldBytesPerPage {
			told.OldKey = slices.Clone(key)
			break
		}
		read += len(value)
		page.Listings = append(page.Listings, pb.Decode[pb.Record](slices.Clone(value)).Job.Listing(s.shards))
	}
	return pb.Encode(page), told
}

func (s *Shard) markTold(told *pb.Told) {
	switch {
	case told.Relisting != nil:
		s.relisting = proto.CloneOf(told.Relisting)
	case len(told.OldKey) == 0:
		s.arrivals.markTold(told)
	case len(s.oldUntold) > 0:
		s.oldUntold[told.Shard] = slices.Clone(told.OldKey)
	}
}
