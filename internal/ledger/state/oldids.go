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
func (x *idIndex) noteOldIDs() {
	if x.shards == 1 {
		return
	}
	for _, key := range x.jobTable.openJobs() {
		x.arrivals.append(&pb.Listings{Listings: []*pb.Listing{x.jobTable.Record(key).Job.Listing(x.shards)}})
	}
	for range x.store.Range(firstRecordKey, pastRecordKeys) {
		x.oldUntold = slices.Repeat([][]byte{firstRecordKey}, x.shards)
		break
	}
}

// openJobs lists the jobs that are not final.
func (t *jobTable) openJobs() []pb.Key {
	keys := slices.SortedFunc(maps.Keys(t.unfinished.byKey), func(a, b pb.Key) int {
		return cmp.Or(cmp.Compare(a.Analyst, b.Analyst), cmp.Compare(a.ID, b.ID))
	})
	for waiter := range t.WaitersFrom(0) {
		keys = append(keys, waiter.Key())
	}
	return keys
}

// HasOldIDs reports whether a shard may lack some of the IDs from before format 3.
func (x *idIndex) HasOldIDs(shard int) bool {
	return len(x.oldUntold) > 0 && !bytes.Equal(x.oldUntold[shard], pastRecordKeys)
}

// OldIDs returns the next of them that a shard may lack, as an encoded Listings, and what to log once it has
// those. That is nil if it has them all.
func (x *idIndex) OldIDs(shard int) (listings []byte, told *pb.Told) {
	if !x.HasOldIDs(shard) {
		return nil, nil
	}
	page, told := new(pb.Listings), &pb.Told{Shard: uint32(shard), OldKey: pastRecordKeys}
	var read int
	for key, value := range x.store.Range(x.oldUntold[shard], pastRecordKeys) {
		if len(page.Listings) == oldIDsPerPage || read > oldBytesPerPage {
			told.OldKey = slices.Clone(key)
			break
		}
		read += len(value)
		page.Listings = append(page.Listings, pb.Decode[pb.Record](slices.Clone(value)).Job.Listing(x.shards))
	}
	return pb.Encode(page), told
}

func (x *idIndex) markTold(told *pb.Told) {
	switch {
	case told.Relisting != nil:
		x.relisting = proto.CloneOf(told.Relisting)
	case len(told.OldKey) == 0:
		x.arrivals.markTold(told)
	case len(x.oldUntold) > 0:
		x.oldUntold[told.Shard] = slices.Clone(told.OldKey)
	}
}
