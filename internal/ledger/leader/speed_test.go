package leader

import (
	crand "crypto/rand"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/minio/minlz"
	"go.etcd.io/raft/v3/raftpb"

	"ration/internal/budget"
	"ration/internal/cluster/replica/core"
	"ration/internal/cluster/replica/store"
	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
)

const (
	benchDays, benchNodes = 40 * day.RunDays, 200
	benchRelays           = 12
	jobsPerBeat           = 300
	beatsToStore          = 15
	sampledBeats          = 32
)

// hotEnv has every other shard say yes, and every node store its answers.
type hotEnv struct {
	toShards, toNodes [][]byte
}

func (e *hotEnv) SendShard(_ int, message []byte)                { e.toShards = append(e.toShards, message) }
func (e *hotEnv) SendNode(_ uint32, message []byte)              { e.toNodes = append(e.toNodes, message) }
func (*hotEnv) Route(int) (uint64, bool)                         { return 1, true }
func (*hotEnv) MemoryBytes() int64                               { return 1 << 40 }
func (*hotEnv) WaitingOnNode() int                               { return 0 }
func (*hotEnv) EntryGap() time.Duration                          { return 0 }
func (*hotEnv) Nodes() []uint32                                  { return nil }
func (*hotEnv) IsBeingRevoked(uint32, uint64) bool               { return false }
func (*hotEnv) TokensEnd(uint32, uint64) int64                   { return 0 }
func (*hotEnv) Self() uint32                                     { return 1 }
func (*hotEnv) Up(uint32) bool                                   { return true }
func (*hotEnv) Pin(*pb.Claim, uint64, func() *pb.Tables) *pb.Pin { return nil }
func (*hotEnv) Expect(uint32)                                    {}
func (*hotEnv) Note(string, pb.Key, int)                         {}
func (*hotEnv) Alarm(pb.Key)                                     {}
func (*hotEnv) Report(ledger.Backlog)                            {}
func (*hotEnv) Random(secret []byte)                             { crand.Read(secret) }
func (*hotEnv) Go(func())                                        {}
func (*hotEnv) Wake(time.Duration)                               {}

func (*hotEnv) Staleness(*pb.Job, uint64) ledger.Staleness { return ledger.Staleness{} }
func (*hotEnv) IsDeleted(uint32) bool                      { return false }
func (*hotEnv) Check(*Question) ledger.Finding             { return ledger.Unknown }

func (*hotEnv) Catalog(after uint64) *pb.Configure {
	if after > 0 {
		return nil
	}
	return &pb.Configure{CatalogVersion: 1, Datasets: []*pb.DatasetChange{{
		Id: 1, Cap: 1e18, Settings: pb.EncodeOrdered(&budget.Settings{Analysts: 3000}), Newest: benchDays - 1,
		Changes: []*pb.DayChange{{Last: benchDays - 1, Version: 1}},
	}}}
}

// mixJob is a job of the standard mix. It ends on the newest day, or if anywhere is set, 15% of the time on another.
func mixJob(number int, anywhere bool) *pb.Job {
	widths := [20]int32{7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 30, 30, 30, 30, 30, 90, 90, 365, 365, 1095}
	width, last := widths[rand.N(20)], int32(benchDays-10)
	if anywhere && rand.N(100) < 15 {
		last = width - 1 + rand.N(last-width+2)
	}
	analyst, query := 1+rand.Uint32N(1+rand.Uint32N(3000)), rand.N(len(mixQueries))
	request := append(day.Day(last-width+1).Append([]byte(`{"from":"`)), mixQueries[query].text...)
	request = append(day.Day(last).Append(request), `"}`...)
	fingerprint := sha256.Sum256(request)
	whole, scales := sha256.Sum256(fingerprint[:]), &pb.Scales{Gaussian: []float64{22.411162870808845}}
	return &pb.Job{
		Id:          "k3f9x2-a" + strconv.Itoa(int(analyst)) + "-179922097401-" + strconv.Itoa(number),
		DataVersion: 1, DataHistory: 0x9e3779b97f4a7c15, Sampler: 2, PatienceMillis: 86_400_000,
		Claim:   &pb.Claim{Dataset: 1, Analyst: analyst, First: last - width + 1, Last: last, Cost: 1e10},
		Request: request, Noise: []byte(`[{"mechanism":"discrete_gaussian","scale":22.411162870808845,"sensitivity":1}]`),
		Plan: mixQueries[query].plan[:16], Fingerprint: fingerprint[:], NoiseSize: 22.411162870808845,
		Scales: scales, Whole: &pb.Search{Fingerprints: [][]byte{whole[:]}, Limits: scales},
	}
}

type mixQuery struct {
	text string
	plan [sha256.Size]byte
}

var mixQueries = func() (queries []mixQuery) {
	for i := range 4000 {
		sql := fmt.Sprintf([]string{
			"SELECT COUNT(*) FROM visits WHERE age >= %d AND length_of_stay < %d",
			"SELECT region, COUNT(*) FROM visits WHERE age BETWEEN %d AND %d GROUP BY region",
			"SELECT visit_type, payer, AVG(cost) FROM visits WHERE age >= %d AND wait_minutes < %d GROUP BY visit_type, payer",
			"SELECT diagnosis, COUNT(*) FROM visits WHERE age BETWEEN %d AND %d GROUP BY diagnosis",
		}[i%4], rand.N(80), rand.N(100))
		queries = append(queries, mixQuery{`","rho":0.01,"sql":"` + sql + `","to":"`, sha256.Sum256([]byte(sql))})
	}
	return queries
}()

// BenchmarkHotLeader is the leader of the newest days at 15,000 jobs/s, from a job's arrival until its
// record is on disk. Run it on one core and for millions of jobs, so that it pays for the collector
// and for compactions. Its stand-ins for the other nodes take about a fifth of the time.
func BenchmarkHotLeader(b *testing.B) {
	ballast := make([]byte, 256<<20) // as a node with a machine to itself has
	defer runtime.KeepAlive(ballast)
	for _, shards := range []int{1, 40} {
		b.Run(fmt.Sprint(shards, " shards"), func(b *testing.B) {
			env, disk, now := &hotEnv{}, openDisk(b), time.Unix(1_800_000_000, 0)
			machine := NewMachine(shards-1, shards, disk, env)
			machine.Lead(1)
			machine.Apply(1, 0, machine.Turn(now))
			others := standIns{shards: shards, keys: map[uint64]*pb.JobKey{}}
			var logged, saved, received, sent int
			b.ReportAllocs()
			for beat := 0; others.jobs < b.N; beat++ {
				inbox := others.beat(env)
				now = now.Add(20 * time.Millisecond)
				for i, message := range inbox {
					machine.Receive(uint32(1+i%benchNodes), message)
				}
				entry := machine.Turn(now)
				machine.Apply(1, 0, entry)
				logged += len(entry)
				if beat%sampledBeats == sampledBeats-1 {
					received += sampledBeats * packedBytes(inbox)
					sent += sampledBeats * (packedBytes(env.toNodes) + packedBytes(env.toShards))
				}
				if logged-saved > 5<<20 && !disk.Busy() {
					machine.Savepoint()
					disk.Commit(&raftpb.SnapshotMetadata{Index: new(uint64(beat))})
					saved = logged
				}
			}
			b.ReportMetric(float64(received)/float64(b.N), "received-B/op")
			b.ReportMetric(float64(sent)/float64(b.N), "sent-B/op")
			b.ReportMetric(float64(logged)/float64(b.N), "logged-B/op")
			if uncharged := len(others.keys); uncharged > 10*jobsPerBeat {
				b.Fatalf("%d jobs were not charged", uncharged)
			}
		})
	}
}

func openDisk(b *testing.B) core.Store {
	db, err := store.Open(vfs.Default, b.TempDir(), slog.New(slog.DiscardHandler), func(err error) { b.Error(err) })
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = db.Close() })
	disk, _, err := db.Open(1)
	if err != nil {
		b.Fatal(err)
	}
	return disk
}

// packedBytes is about what a beat's messages take in its relays' bundles.
func packedBytes(messages [][]byte) (size int) {
	for bundle := range slices.Chunk(messages, len(messages)/benchRelays+1) {
		packed, _ := minlz.Encode(nil, slices.Concat(bundle...), minlz.LevelFastest)
		size += len(packed)
	}
	return size
}

// standIns play all the other nodes and shards.
type standIns struct {
	shards int
	jobs   int
	keys   map[uint64]*pb.JobKey // of the jobs that are not charged yet, by call
	stored [][]*pb.Request       // by beat: each node reports an answer a while after its charge
}

// beat returns new jobs, and what the others say to all that the leader has sent.
func (s *standIns) beat(e *hotEnv) (inbox [][]byte) {
	for _, message := range e.toShards {
		for _, request := range pb.Decode[pb.Message](message).Requests {
			inbox = append(inbox, pb.Encode(&pb.Message{Replies: []*pb.Reply{{Call: request.Call}}}))
		}
	}
	var reports []*pb.Request
	for _, message := range e.toNodes {
		for _, reply := range pb.Decode[pb.Message](message).Replies {
			draw := pb.Decode[pb.Record](reply.Record).Draw
			hash := sha256.Sum256(draw.Seed)
			stored := &pb.Stored{Job: s.keys[reply.Call], Nonce: draw.Nonce[:8], AnswerSha256: hash[:], AnswerBytes: 900}
			reports = append(reports, &pb.Request{Kind: &pb.Request_Stored{Stored: pb.Encode(stored)}})
			delete(s.keys, reply.Call)
		}
	}
	e.toShards, e.toNodes, s.stored = nil, nil, append(s.stored, reports)
	nodes := make([]pb.Message, benchNodes)
	if len(s.stored) > beatsToStore {
		for i, report := range s.stored[0] {
			nodes[i%benchNodes].Requests = append(nodes[i%benchNodes].Requests, report)
		}
		s.stored = s.stored[1:]
	}
	for i := range jobsPerBeat {
		s.jobs++
		job, call := mixJob(s.jobs, s.shards == 1), uint64(1<<44+s.jobs)
		job.Indexing = job.IndexingAt(s.shards-1, s.shards)
		s.keys[call] = job.Key().Message()
		submit := &pb.Request{Call: call, Bearer: &pb.Bearer{User: job.Claim.Analyst}, Kind: &pb.Request_Submit{Submit: pb.Encode(job)}}
		nodes[i%benchNodes].Requests = append(nodes[i%benchNodes].Requests, submit)
	}
	for i := range nodes {
		inbox = append(inbox, pb.Encode(&nodes[i]))
	}
	return inbox
}
