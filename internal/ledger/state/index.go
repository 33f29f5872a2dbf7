package state

import (
	"bytes"
	"encoding/binary"
	"math"

	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
)

// Find returns the first request that an ID was used for, or nil. A job whose home is its
// analyst's index too has only its record, which spares the disk a key.
func (s *Shard) Find(key pb.Key) *pb.Listing {
	if listing := s.findElsewhere(key); listing != nil {
		return listing
	}
	if record := s.Record(key); record.GetJob().GetIndexing() == pb.Indexing_INDEXING_HERE {
		return record.Job.Listing(s.shards)
	}
	return nil
}

// findElsewhere is Find for the jobs that were listed by an entry of their own: those of other
// homes, and in format 1 any wide one.
func (s *Shard) findElsewhere(key pb.Key) *pb.Listing {
	if s.shards == 1 && s.format != FormatV1 {
		return nil
	}
	return pb.Decode[pb.Listing](s.records.lookUp(s.records.keyOf(key, prefixIndex)))
}

// list claims an ID for a request, unless it names another.
func (s *Shard) list(listing *pb.Listing) pb.Status {
	key := listing.Key()
	switch earlier := s.Find(key); {
	case earlier == nil:
	case bytes.Equal(earlier.Digest, listing.Digest):
		return pb.Status_STATUS_OK
	default:
		return pb.Status_STATUS_CONFLICT
	}
	s.listings.append(key, int(listing.Home))
	s.records.archive.Add(storageKey(key, prefixIndex), pb.Encode(&pb.Listing{Digest: listing.Digest, Home: listing.Home}))
	return pb.Status_STATUS_OK
}

// listNewJob sees to the listing of a job that its home is about to store. It
// reports false if the ID is known to name another request.
func (s *Shard) listNewJob(job *pb.Job) bool {
	switch job.Indexing {
	case pb.Indexing_INDEXING_HERE:
		if earlier := s.findElsewhere(job.Key()); earlier != nil {
			return bytes.Equal(earlier.Digest, job.Digest())
		}
		s.listings.append(job.Key(), s.index)
	case pb.Indexing_INDEXING_LATER:
		listing := job.Listing(s.shards)
		if s.format >= FormatV3 {
			listing.MissedMillis = s.nowMillis
		}
		s.store.Set(s.unlistedKey(listing), pb.Encode(listing))
		s.unlisted[ledger.IndexShard(listing.Analyst, s.shards)]++
	}
	return true
}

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
