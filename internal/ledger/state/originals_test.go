package state

import (
	"iter"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"google.golang.org/protobuf/proto"

	"ration/internal/budget"
	"ration/internal/kv"
	"ration/internal/ledger/internal/pb"
)

func countJob(id int, scales ...float64) *pb.Job {
	return &pb.Job{
		Id: strconv.Itoa(id), Claim: &pb.Claim{Dataset: 1, Analyst: 1, Cost: 1}, Reads: &pb.Tables{Positions: []uint32{0}},
		Fingerprint: []byte("count"), Reuse: true, Scales: &pb.Scales{Gaussian: scales}, NoiseSize: scales[0], Sampler: samplerOf070,
	}
}

func restarted(s *Shard, store kv.Store) *Shard {
	s.Savepoint()
	return Open(0, 1, store, func([]byte) {})
}

// The steady replica compares every draw at once, as release 0.6.0 does.
func TestDrawsThatAreFiledUnreadGiveTheSameLists(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 1))
		twins := newTwinShard(&budget.Sharing{SurvivesErasures: seed%2 == 0})
		var keys [][]byte
		for step := range 60 {
			job := countJob(step, float64(1+random.IntN(3)), float64(1+random.IntN(3)))
			switch choice := random.IntN(30); {
			case choice == 0:
				twins.rollBack(random)
			case choice < 4:
				twins.configure(nil, twins.change(drawTables(random)...))
			case choice < 6:
				twins.steady.noteUnreadable(job)
				twins.forgetful.noteUnreadable(job)
			case choice < 7:
				twins.forgetful = restarted(twins.forgetful, twins.forgetful.store)
			}
			if random.IntN(3) > 0 {
				clear(twins.forgetful.offers)
			}
			if step >= int(seed%10) {
				twins.forgetful.release = releaseOf070
			}
			unreadable := random.IntN(20) == 0
			twins.steady.offerForReuse(job, 0, unreadable)
			twins.forgetful.offerForReuse(job, 0, unreadable)
			shared, own := twins.steady.originalKeys(job, job.Fingerprint)
			keys = append(keys, shared, own)
			for _, key := range keys[len(keys)*min(1, random.IntN(8)):] {
				if !slices.EqualFunc(twins.steady.originalsUnder(key), twins.forgetful.originalsUnder(key), func(a, b *pb.Original) bool { return proto.Equal(a, b) }) {
					t.Fatalf("seed %d, step %d: the replicas have different draws", seed, step)
				}
			}
		}
	}
}

type countedStore struct {
	kv.Store
	reads int
}

func (s *countedStore) Get(key []byte) []byte {
	s.reads++
	return s.Store.Get(key)
}

func (s *countedStore) Range(start, end []byte) iter.Seq2[[]byte, []byte] {
	s.reads++
	return s.Store.Range(start, end)
}

func TestARestartedReplicaFilesADrawWithoutReading(t *testing.T) {
	s := newTwinShard(new(budget.Sharing)).steady
	s.release = releaseOf070
	s.offerForReuse(countJob(1, 2), 0, false)
	store := &countedStore{Store: s.store}
	s = restarted(s, store)
	store.reads = 0
	if s.offerForReuse(countJob(2, 1), 0, false); store.reads > 0 {
		t.Errorf("it read the store %d times", store.reads)
	}
	if original := s.OriginalFor(countJob(3, 1)); original.GetId() != "2" {
		t.Errorf("the better draw is not found, but %v", original)
	}
}
