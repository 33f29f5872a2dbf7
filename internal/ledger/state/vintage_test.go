package state

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"google.golang.org/protobuf/proto"

	"ration/internal/budget"
	"ration/internal/kv"
	"ration/internal/ledger/internal/pb"
)

// A twinShard is two replicas of a shard with one day and two tables. One remembers no offer, as after a restart.
type twinShard struct {
	steady, forgetful *Shard
	sharing           *budget.Sharing
	version           uint64
	history           []*pb.DayChange // an erasure changes no table
	fork              *pb.Fork
}

func newTwinShard(sharing *budget.Sharing) *twinShard {
	open := func() *Shard { return Open(0, 1, kv.Memory{}, func([]byte) {}) }
	twins := &twinShard{steady: open(), forgetful: open(), sharing: sharing}
	twins.steady.format, twins.forgetful.format = FormatV5, FormatV5
	twins.configure(nil, twins.change(0), twins.change(1))
	return twins
}

// change commits a load of some tables to the catalog.
func (t *twinShard) change(tables ...uint32) *pb.DayChange {
	t.version++
	change := &pb.DayChange{Version: t.version, Appends: true, Withdraws: len(tables) == 0, Changes: &pb.Tables{Positions: tables}}
	t.history = append(t.history, change)
	return change
}

// erasures spares the totals from before the last erasure, and no others.
func (t *twinShard) erasures() *pb.Erasures {
	erasures := new(pb.Erasures)
	for _, change := range t.history {
		if change.Withdraws {
			erasures.Last, erasures.Horizon = change.Version, erasures.Last
		}
	}
	return erasures
}

func (t *twinShard) configure(fork *pb.Fork, changes ...*pb.DayChange) {
	settings := pb.EncodeOrdered(&budget.Settings{Sharing: t.sharing})
	for _, s := range []*Shard{t.steady, t.forgetful} {
		dataset := &pb.DatasetChange{Id: 1, Cap: 1, Settings: settings, Changes: changes, Erasures: t.erasures()}
		s.configure(&pb.Configure{CatalogVersion: t.version, Fork: fork, Datasets: []*pb.DatasetChange{dataset}})
	}
}

// rollBack loses some of the last changes, and may give their versions to others.
func (t *twinShard) rollBack(random *rand.Rand) {
	kept, newest := max(2, len(t.history)-1-random.IntN(3)), t.version
	t.history, t.version = slices.Clone(t.history[:kept]), max(t.history[kept-1].Version, t.fork.GetThrough())
	after := t.history[kept-1].Version
	for range random.IntN(3) {
		t.change(drawTables(random)...)
	}
	t.version = max(t.version, newest) + 1
	if t.fork != nil {
		after = min(after, t.fork.After)
	}
	t.fork = &pb.Fork{After: after, Through: t.version}
	t.configure(t.fork, t.history...)
}

func drawTables(random *rand.Rand) []uint32 { return [][]uint32{{0}, {1}, {1}, nil}[random.IntN(4)] }

// offer reports whether both replicas then have the same draws for the job's question.
func (t *twinShard) offer(job *pb.Job) bool {
	clear(t.forgetful.offers)
	draws := func(s *Shard) []*pb.Original {
		s.offerForReuse(job, 0, false)
		key, _ := s.originalKeys(job, job.Fingerprint)
		return s.originalsUnder(key)
	}
	return slices.EqualFunc(draws(t.steady), draws(t.forgetful), func(a, b *pb.Original) bool { return proto.Equal(a, b) })
}

// mayGive reports whether a draw of table 0 that followed one change may answer a job now.
func (t *twinShard) mayGive(read *pb.DayChange) bool {
	at, erasures := slices.Index(t.history, read), t.erasures()
	isReloaded := slices.ContainsFunc(t.history[at+1:], func(later *pb.DayChange) bool { return slices.Contains(later.Changes.Positions, 0) })
	return at >= 0 && !isReloaded && read.Version >= (&budget.Settings{Sharing: t.sharing}).OldestTotals(erasures.Last, erasures.Horizon)
}

func TestReplicasFileTheSameDrawsThroughErasuresAndRollbacks(t *testing.T) {
	outlived := 0
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		twins, reads := newTwinShard(&budget.Sharing{SurvivesErasures: seed%2 == 0}), map[string]*pb.DayChange{}
		for step := range 30 {
			switch choice := random.IntN(10); {
			case choice == 0:
				twins.rollBack(random)
			case choice < 4:
				twins.configure(nil, twins.change(drawTables(random)...))
			}
			scales, newest := &pb.Scales{Gaussian: []float64{float64(1 + random.IntN(2))}}, twins.history[len(twins.history)-1]
			job := &pb.Job{
				Id: strconv.Itoa(step), Claim: &pb.Claim{Dataset: 1, Analyst: 1, Cost: 1}, Reads: &pb.Tables{Positions: []uint32{0}},
				Fingerprint: []byte("count"), Reuse: true, Scales: scales, NoiseSize: scales.Gaussian[0],
			}
			if original := twins.steady.OriginalFor(job); original != nil && !twins.mayGive(reads[original.Id]) {
				t.Fatalf("seed %d, step %d: a job gets a draw of other rows, from step %s", seed, step, original.Id)
			} else if original != nil && reads[original.Id] != newest {
				outlived++
			}
			if reads[job.Id] = newest; !twins.offer(job) {
				t.Fatalf("seed %d, step %d: the replicas have filed different draws", seed, step)
			}
			if twins.steady.OriginalFor(job) == nil {
				t.Fatalf("seed %d, step %d: a question that was just paid for would pay again", seed, step)
			}
		}
	}
	if outlived == 0 {
		t.Error("no draw outlived a change")
	}
}
