package state

import (
	"encoding/binary"
	"math"
	"slices"

	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
)

// Find returns the requests that an ID has been claimed for here, the first one first. A job whose
// home is its analyst's index too has only its record, which spares the disk a key.
func (s *Shard) Find(key pb.Key) []*pb.Listing {
	claims := s.claimsOf(key)
	if record := s.Record(key); record.GetJob().GetIndexing() == pb.Indexing_INDEXING_HERE {
		if own := record.Job.Listing(s.shards); !slices.ContainsFunc(claims, own.SameRequest) {
			return append([]*pb.Listing{own}, claims...)
		}
	}
	return claims
}

// claimsOf is Find for the claims that had an entry of their own.
func (s *Shard) claimsOf(job pb.Key) (claims []*pb.Listing) {
	if s.shards == 1 && s.format != FormatV1 {
		return nil
	}
	key := s.records.keyOf(job, prefixIndex)
	if s.isIndexOf(job) {
		if old := pb.Decode[pb.Listing](s.store.Get(key)); old != nil {
			claims = append(claims, old)
		}
	}
	for value := range s.records.archive.All(key) {
		claims = append(claims, pb.Decode[pb.Listing](value))
	}
	return claims
}

func (s *Shard) isIndexOf(job pb.Key) bool {
	return ledger.IndexShard(job.Analyst, s.shards) == s.index
}

// IsMisused reports whether the ID of a job that is new here has been claimed for another job, by a claim that it cannot take over.
func (s *Shard) IsMisused(job *pb.Job) bool {
	return slices.ContainsFunc(s.RivalsOf(job), func(claim *pb.Listing) bool { return !job.MayTakeOver(claim) || s.Stored(job.Key()) != nil })
}

// RivalsOf returns the claims here that would keep a job out of the log.
func (s *Shard) RivalsOf(job *pb.Job) []*pb.Listing {
	return slices.DeleteFunc(s.claimsOf(job.Key()), func(claim *pb.Listing) bool { return !s.bars(claim, job.Listing(s.shards)) })
}

func (s *Shard) bars(claim, later *pb.Listing) bool {
	return !s.isSameJob(claim, later) && (!claim.SameRequest(later) || claim.MovedAt >= later.MovedAt)
}

func (s *Shard) namesAnother(claims []*pb.Listing, job *pb.Job) bool {
	return slices.ContainsFunc(claims, func(claim *pb.Listing) bool { return s.bars(claim, job.Listing(s.shards)) })
}

// Standing says whether this shard has a claim already, and returns another request that it knows its ID for, or nil.
// The claim of a job that its index missed has no rival, since that job is logged.
func (s *Shard) Standing(listing *pb.Listing) (known bool, rival *pb.Listing) {
	for _, claim := range s.Find(listing.Key()) {
		if s.isSameJob(claim, listing) {
			known = known || claim.MovedAt >= listing.MovedAt
		} else if rival == nil && s.bars(claim, listing) {
			rival = claim
		}
	}
	if !s.isIndexOf(listing.Key()) || listing.MovedAt != 0 { // no claim overrules a job
		if record := s.Record(listing.Key()); record != nil && !record.Unsent() && !s.isSameJob(record.Job.Listing(s.shards), listing) {
			rival = record.Job.Listing(s.shards)
		}
	}
	if listing.MissedMillis != 0 {
		return known, nil
	}
	return known, rival
}

// list claims an ID for a request, unless it names another.
func (s *Shard) list(listing *pb.Listing) pb.Status {
	switch known, rival := s.Standing(listing); {
	case rival != nil:
		return pb.Status_STATUS_CONFLICT
	case !known:
		s.listOnce(listing.Key(), listing.Home, s.Find(listing.Key()))
		s.addClaim(listing)
	}
	return pb.Status_STATUS_OK
}

func (s *Shard) addClaim(listing *pb.Listing) {
	s.records.archive.Add(storageKey(listing.Key(), prefixIndex), pb.Encode(&pb.Listing{Digest: listing.Digest, Home: listing.Home, MovedAt: listing.MovedAt}))
}

// listOnce adds to an analyst's list at their index, unless one of the ID's earlier claims leads to the same home.
func (s *Shard) listOnce(key pb.Key, home uint32, earlier []*pb.Listing) {
	if s.isIndexOf(key) && !slices.ContainsFunc(earlier, func(claim *pb.Listing) bool { return claim.Home == home }) {
		s.listings.append(key, int(home))
	}
}

// listNewJob sees to the listing of a job that its home is about to store. It
// reports false if the ID is known to name another request.
func (s *Shard) listNewJob(job *pb.Job) bool {
	claims := s.claimsOf(job.Key())
	if s.namesAnother(claims, job) && (s.format >= FormatV3 || job.Indexing == pb.Indexing_INDEXING_HERE) {
		return false
	}
	s.listJob(job, claims)
	return true
}

func (s *Shard) listJob(job *pb.Job, claims []*pb.Listing) {
	if s.shards > 1 && s.format >= FormatV3 {
		s.arrivals.append(&pb.Listings{Listings: []*pb.Listing{job.Listing(s.shards)}})
	}
	switch job.Indexing {
	case pb.Indexing_INDEXING_HERE:
		s.listOnce(job.Key(), uint32(s.index), claims)
	case pb.Indexing_INDEXING_LATER:
		listing := job.Listing(s.shards)
		if s.format >= FormatV3 {
			listing.MissedMillis = s.nowMillis
		}
		s.store.Set(s.unlistedKey(listing), pb.Encode(listing))
		s.unlisted[ledger.IndexShard(listing.Analyst, s.shards)]++
	}
}

// HasUnlisted reports whether an index has yet to hear of some job here.
func (s *Shard) HasUnlisted(index int) bool { return s.unlisted[index] > 0 }

func (s *Shard) unlistedKey(listing *pb.Listing) []byte {
	prefix := numberedKey(prefixUnlisted, uint32(ledger.IndexShard(listing.Analyst, s.shards)))
	if listing.MissedMillis != 0 {
		// The mark sorts these after the keys of earlier formats, and apart from them.
		prefix = binary.BigEndian.AppendUint64(append(prefix, math.MaxUint8), uint64(listing.MissedMillis))
	}
	return storageKey(listing.Key(), prefix...)
}

// markListed notes that an index has caught up with one job.
func (s *Shard) markListed(listing *pb.Listing) {
	if key := s.unlistedKey(listing); s.store.Get(key) != nil {
		s.store.Delete(key)
		s.unlisted[ledger.IndexShard(listing.Analyst, s.shards)]--
	}
}
