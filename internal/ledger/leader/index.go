package leader

import (
	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/state"
)

// listingsPerRound bounds how many jobs a home tells one index of at a time.
const listingsPerRound = 512

// claimID has a new job's ID claimed in its analyst's index, beside its holds.
func (l *leader) claimID(a *attempt, job *pb.Job) {
	index := ledger.IndexShard(a.key.Analyst, l.shards)
	a.awaited++
	if l.isDown(index) {
		l.searchID(a, index)
		return
	}
	l.askIndex(job.Listing(l.shards), func(status pb.Status, heard bool) {
		if !heard {
			l.searchID(a, index)
			return
		}
		a.conflict = status == pb.Status_STATUS_CONFLICT
		l.heard(a)
	})
}

// searchID stands in for an index that does not answer. A job may depend on no shard but
// its own, so it goes ahead unless a shard that answers has the ID for another request.
func (l *leader) searchID(a *attempt, index int) {
	a.encoded = pb.WithIndexing(a.encoded, pb.Indexing_INDEXING_LATER)
	var others []int
	for shard := range l.shards {
		if shard != index && shard != l.index && l.reachable(shard) {
			others = append(others, shard)
		}
	}
	lookup := &pb.Lookup{Analyst: a.key.Analyst, Id: a.key.ID, Brief: true}
	l.callEach(others,
		func(int) *pb.Request { return &pb.Request{Kind: &pb.Request_Lookup{Lookup: lookup}} },
		func(_ int, reply *pb.Reply) {
			record := pb.Decode[pb.Record](reply.GetRecord())
			a.conflict = a.conflict || record != nil && !record.Unsent()
		},
		func() { l.heard(a) })
}

// catchUpIndexes tells each index that is back of the jobs that it missed.
func (l *leader) catchUpIndexes() {
	for index := range l.shards {
		if l.listing[index] > 0 || !l.reachable(index) {
			continue
		}
		for listing := range l.Unlisted(index) {
			l.listing[index]++
			l.askIndex(listing, func(_ pb.Status, heard bool) {
				if !heard {
					l.listing[index]--
					return
				}
				l.propose(&pb.Command{Kind: &pb.Command_Listed{Listed: listing}}, func(state.Result) { l.listing[index]-- })
			})
			if l.listing[index] == listingsPerRound {
				break
			}
		}
	}
}
