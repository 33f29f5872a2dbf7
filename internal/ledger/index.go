package ledger

import (
	"bytes"
	"encoding/binary"

	pb "ration/internal/ledger/ledgerpb"
)

// ListingOf returns a job's entry in its analyst's index.
func ListingOf(job *pb.Job, shards int) *pb.Listing {
	home := Home(Days(job.Claim.First, job.Claim.Last), shards)
	return &pb.Listing{Analyst: job.Claim.Analyst, Id: job.Id, Digest: job.Digest, Home: uint32(home)}
}

// find returns the first request that an ID was used for, or nil.
func (s *shard) find(key jobKey) *pb.Listing {
	return decode[pb.Listing](s.store.Get(key.under(prefixIndex)))
}

// list claims an ID, or returns the listing that has it already.
func (s *shard) list(listing *pb.Listing) *pb.Listing {
	key := jobKey{listing.Analyst, listing.Id}
	if earlier := s.find(key); earlier != nil {
		return earlier
	}
	s.listings++
	// Each value leaves out what its key says or its reader does not need.
	s.store.Set(key.under(prefixIndex), Encode(&pb.Listing{Digest: listing.Digest, Home: listing.Home}))
	s.store.Set(numberedKey(prefixListing, key.analyst, ^s.listings), Encode(&pb.Listing{Id: key.id, Home: listing.Home}))
	return nil
}

// page returns an analyst's listings, newest first, and where the rest start.
func (s *shard) page(page *pb.Page) (listings []*pb.Listing, next uint64) {
	start := numberedKey(prefixListing, page.Analyst, -page.Before)
	for key, value := range s.store.Range(start, numberedKey(prefixListing, page.Analyst+1)) {
		if len(listings) == int(page.Limit) {
			return listings, next
		}
		listings, next = append(listings, decode[pb.Listing](value)), ^binary.BigEndian.Uint64(key[len(key)-8:])
	}
	return listings, 0
}

// listNewJob sees to the listing of a job that its home is about to store. It
// reports false if the ID is known to name another request.
func (s *shard) listNewJob(job *pb.Job) bool {
	switch job.Indexing {
	case pb.Indexing_INDEXING_HERE:
		earlier := s.list(ListingOf(job, s.shards))
		return earlier == nil || bytes.Equal(earlier.Digest, job.Digest)
	case pb.Indexing_INDEXING_LATER:
		listing := ListingOf(job, s.shards)
		s.store.Set(s.unlistedKey(listing), Encode(listing))
		s.unlisted[IndexShard(listing.Analyst, s.shards)]++
	}
	return true
}

func (s *shard) unlistedKey(listing *pb.Listing) []byte {
	return jobKey{listing.Analyst, listing.Id}.under(numberedKey(prefixUnlisted, uint32(IndexShard(listing.Analyst, s.shards)))...)
}

// markListed notes that an index has caught up with one job.
func (s *shard) markListed(listing *pb.Listing) {
	if key := s.unlistedKey(listing); s.store.Get(key) != nil {
		s.store.Delete(key)
		s.unlisted[IndexShard(listing.Analyst, s.shards)]--
	}
}

// listingsPerRound bounds how many jobs a home tells one index of at a time.
const listingsPerRound = 512

// catchUpIndexes tells each index that is back of the jobs that it missed.
func (l *leader) catchUpIndexes() {
	for index := range l.shards {
		if l.unlisted[index] == 0 || l.listing[index] > 0 || !l.reachable(index) {
			continue
		}
		for _, value := range l.store.Range(numberedKey(prefixUnlisted, uint32(index)), numberedKey(prefixUnlisted, uint32(index+1))) {
			listing := decode[pb.Listing](value)
			l.listing[index]++
			l.call(index, &pb.Request{Kind: &pb.Request_List{List: listing}}, func(reply *pb.Reply) {
				if reply == nil {
					l.listing[index]--
					return
				}
				l.propose(&pb.Command{Kind: &pb.Command_Listed{Listed: listing}}, func(result) { l.listing[index]-- })
			})
			if l.listing[index] == listingsPerRound {
				break
			}
		}
	}
}

// claimID makes a last try for a job whose node could not reach the index. A job
// may depend on no shard but its own, so if this leader cannot either, the job
// goes ahead unless a shard that answers has the ID for another request.
func (l *leader) claimID(job *pb.Job, done func(conflict bool)) {
	index := IndexShard(job.Claim.Analyst, l.shards)
	l.call(index, &pb.Request{Kind: &pb.Request_List{List: ListingOf(job, l.shards)}}, func(reply *pb.Reply) {
		if reply != nil {
			job.Indexing = pb.Indexing_INDEXING_DONE
			done(len(reply.Listings) > 0 && !bytes.Equal(reply.Listings[0].Digest, job.Digest))
			return
		}
		var others []int
		for shard := range l.shards {
			if shard != index && shard != l.index && l.reachable(shard) {
				others = append(others, shard)
			}
		}
		lookup := &pb.Lookup{Analyst: job.Claim.Analyst, Id: job.Id, Brief: true}
		conflict := false
		l.callEach(others,
			func(int) *pb.Request { return &pb.Request{Kind: &pb.Request_Lookup{Lookup: lookup}} },
			func(_ int, reply *pb.Reply) { conflict = conflict || reply.GetRecord() != nil },
			func() { done(conflict) })
	})
}
