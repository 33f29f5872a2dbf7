package state

import (
	"encoding/binary"
	"math"
	"slices"

	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
)

// An idIndex says which homes have a job with an ID, so that one ID names one job across shards. It also has what other shards have yet to be told.
type idIndex struct {
	*common
	catalogCopy *catalogCopy
	jobTable    *jobTable

	listings  listings
	arrivals  arrivals
	oldUntold [][]byte      // as in the Header
	relisting *pb.Relisting // nil until another shard is restored
	unlisted  map[int]int   // by index shard, the jobs here that it has not heard of
}

// Find returns the requests that an ID has been claimed for here, the first one first. A job whose
// home is its analyst's index too has only its record, which spares the disk a key.
func (x *idIndex) Find(key pb.Key) []*pb.Listing {
	claims := x.claimsOf(key)
	if record := x.jobTable.Record(key); record.GetJob().GetIndexing() == pb.Indexing_INDEXING_HERE {
		if own := record.Job.Listing(x.shards); !slices.ContainsFunc(claims, own.SameRequest) {
			return append([]*pb.Listing{own}, claims...)
		}
	}
	return claims
}

// claimsOf is Find for the claims that had an entry of their own.
func (x *idIndex) claimsOf(job pb.Key) (claims []*pb.Listing) {
	if x.shards == 1 && x.format != FormatV1 {
		return nil
	}
	key := x.jobTable.records.keyOf(job, prefixIndex)
	if x.isIndexOf(job) {
		if old := pb.Decode[pb.Listing](x.store.Get(key)); old != nil {
			claims = append(claims, old)
		}
	}
	for value := range x.jobTable.records.archive.All(key) {
		claims = append(claims, pb.Decode[pb.Listing](value))
	}
	return claims
}

func (c *common) isIndexOf(job pb.Key) bool {
	return ledger.IndexShard(job.Analyst, c.shards) == c.index
}

// IsMisused reports whether the ID of a job that is new here has been claimed for another job, by a claim that it cannot take over.
func (x *idIndex) IsMisused(job *pb.Job) bool {
	return slices.ContainsFunc(x.RivalsOf(job), func(claim *pb.Listing) bool { return !job.MayTakeOver(claim) || x.jobTable.Stored(job.Key()) != nil })
}

// RivalsOf returns the claims here that would keep a job out of the log.
func (x *idIndex) RivalsOf(job *pb.Job) []*pb.Listing {
	return slices.DeleteFunc(x.claimsOf(job.Key()), func(claim *pb.Listing) bool { return !x.bars(claim, job.Listing(x.shards)) })
}

func (x *idIndex) bars(claim, later *pb.Listing) bool {
	return !x.catalogCopy.isSameJob(claim, later) && (!claim.SameRequest(later) || claim.MovedAt >= later.MovedAt)
}

func (x *idIndex) namesAnother(claims []*pb.Listing, job *pb.Job) bool {
	return slices.ContainsFunc(claims, func(claim *pb.Listing) bool { return x.bars(claim, job.Listing(x.shards)) })
}

// Standing says whether this shard has a claim already, and returns another request that it knows its ID for, or nil.
// The claim of a job that its index missed has no rival, since that job is logged.
func (x *idIndex) Standing(listing *pb.Listing) (known bool, rival *pb.Listing) {
	for _, claim := range x.Find(listing.Key()) {
		if x.catalogCopy.isSameJob(claim, listing) {
			known = known || claim.MovedAt >= listing.MovedAt
		} else if rival == nil && x.bars(claim, listing) {
			rival = claim
		}
	}
	if !x.isIndexOf(listing.Key()) || listing.MovedAt != 0 { // no claim overrules a job
		if record := x.jobTable.Record(listing.Key()); record != nil && !record.Unsent() && !x.catalogCopy.isSameJob(record.Job.Listing(x.shards), listing) {
			rival = record.Job.Listing(x.shards)
		}
	}
	if listing.MissedMillis != 0 {
		return known, nil
	}
	return known, rival
}

// list claims an ID for a request, unless it names another.
func (x *idIndex) list(listing *pb.Listing) pb.Status {
	switch known, rival := x.Standing(listing); {
	case rival != nil:
		return pb.Status_STATUS_CONFLICT
	case !known:
		x.listOnce(listing.Key(), listing.Home, x.Find(listing.Key()))
		x.addClaim(listing)
	}
	return pb.Status_STATUS_OK
}

func (x *idIndex) addClaim(listing *pb.Listing) {
	x.jobTable.records.archive.Add(storageKey(listing.Key(), prefixIndex), pb.Encode(&pb.Listing{Digest: listing.Digest, Home: listing.Home, MovedAt: listing.MovedAt}))
}

// listOnce adds to an analyst's list at their index, unless one of the ID's earlier claims leads to the same home.
func (x *idIndex) listOnce(key pb.Key, home uint32, earlier []*pb.Listing) {
	if x.isIndexOf(key) && !slices.ContainsFunc(earlier, func(claim *pb.Listing) bool { return claim.Home == home }) {
		x.listings.append(key, int(home))
	}
}

// listNewJob sees to the listing of a job that its home is about to store. It
// reports false if the ID is known to name another request.
func (x *idIndex) listNewJob(job *pb.Job) bool {
	claims := x.claimsOf(job.Key())
	if x.namesAnother(claims, job) && (x.format >= FormatV3 || job.Indexing == pb.Indexing_INDEXING_HERE) {
		return false
	}
	x.listJob(job, claims)
	return true
}

func (x *idIndex) listJob(job *pb.Job, claims []*pb.Listing) {
	if x.shards > 1 && x.format >= FormatV3 {
		x.arrivals.append(&pb.Listings{Listings: []*pb.Listing{job.Listing(x.shards)}})
	}
	switch job.Indexing {
	case pb.Indexing_INDEXING_HERE:
		x.listOnce(job.Key(), uint32(x.index), claims)
	case pb.Indexing_INDEXING_LATER:
		listing := job.Listing(x.shards)
		if x.format >= FormatV3 {
			listing.MissedMillis = x.nowMillis
		}
		x.store.Set(x.unlistedKey(listing), pb.Encode(listing))
		x.unlisted[ledger.IndexShard(listing.Analyst, x.shards)]++
	}
}

// HasUnlisted reports whether an index has yet to hear of some job here.
func (x *idIndex) HasUnlisted(index int) bool { return x.unlisted[index] > 0 }

func (x *idIndex) unlistedKey(listing *pb.Listing) []byte {
	prefix := numberedKey(prefixUnlisted, uint32(ledger.IndexShard(listing.Analyst, x.shards)))
	if listing.MissedMillis != 0 {
		// The mark sorts these after the keys of earlier formats, and apart from them.
		prefix = binary.BigEndian.AppendUint64(append(prefix, math.MaxUint8), uint64(listing.MissedMillis))
	}
	return storageKey(listing.Key(), prefix...)
}

// markListed notes that an index has caught up with one job.
func (x *idIndex) markListed(listing *pb.Listing) {
	if key := x.unlistedKey(listing); x.store.Get(key) != nil {
		x.store.Delete(key)
		x.unlisted[ledger.IndexShard(listing.Analyst, x.shards)]--
	}
}
