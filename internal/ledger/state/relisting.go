package state

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
	"ration/internal/shipping"
)

// An index that is restored or restarted may have forgotten jobs that it was told of. No home knows which, so
// each tells it all of them again. The leader reads them from the store, and only how far it has got is replicated.

func epochAt(epochs []uint64, shard int) uint64 {
	if shard < len(epochs) {
		return epochs[shard]
	}
	return uint64(shipping.FirstEpoch)
}

// MayHaveForgotten reports whether an index has been restored, and has not heard of all jobs here since.
func (x *idIndex) MayHaveForgotten(index int) bool {
	return index != x.index && epochAt(x.catalogCopy.epochs, index) != epochAt(x.relisting.GetToldEpochs(), index)
}

// NextRelisting returns the next jobs to tell such indexes of, and what to log once they have them. That is nil if there is nothing to do.
// Any Relisting in the log must have been applied. isOwn says that this replica made the last one, so that its pages hold.
func (s *Shard) NextRelisting(isOwn bool) (listings []*pb.Listing, next *pb.Relisting) {
	isDue := false
	for index := range s.epochs {
		isDue = isDue || s.MayHaveForgotten(index)
	}
	if !isDue || !s.knowsMeanings() {
		return nil, nil
	}
	from := new(pb.RecordCursor)
	if slices.Equal(s.relisting.GetEpochs(), s.epochs) {
		pb.Must(proto.Unmarshal(s.relisting.Cursor, from))
	}
	if !isOwn {
		from.Page = 0
	}
	add := func(record *pb.Record) {
		if !record.Unsent() && s.MayHaveForgotten(ledger.IndexShard(record.Job.Claim.Analyst, s.shards)) {
			listings = append(listings, proto.CloneOf(record.Job.Listing(s.shards)))
		}
	}
	cursor, more := s.finalRecords(from, add)
	if more {
		return listings, &pb.Relisting{ToldEpochs: s.relisting.GetToldEpochs(), Epochs: slices.Clone(s.epochs), Cursor: pb.Encode(cursor)}
	}
	for _, key := range s.openJobs() {
		add(s.Record(key))
	}
	return listings, &pb.Relisting{ToldEpochs: slices.Clone(s.epochs)}
}
