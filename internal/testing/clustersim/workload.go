package clustersim

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/ledger/budget"
	pb "ration/internal/ledger/ledgerpb"
)

const (
	datasetID   = 1
	blockCap    = 1_000_000
	analysts    = 4
	stepSeconds = 3 // between steps of unlocking
	// Catalog version 1 loads every day, and version 2 loads the last few again.
	reloadedDays = 5
)

// workload is the analysts. They are outside the cluster, and try one node after
// another until they get a reply.
type workload struct {
	days     int32 // numbered from 0
	settings *budget.Settings
	meanCost int64

	jobs      []*job
	calls     []*call // every one ever made; a call's number is its index plus 1
	open      []*call
	busyUntil time.Duration
}

type job struct {
	*pb.Job
	home   int
	shards []int

	// The model's knowledge.
	logged    bool       // its home has committed something about it
	final     *pb.Record // once its home has committed one
	stored    bool       // its home has committed its answer's key
	cancelled bool       // somebody has asked for that
}

type call struct {
	job     *job
	request *pb.Request
	shard   int
	via     *process
	// loggedBefore is whether the job was in the log before the call was made.
	loggedBefore bool
	reply        *pb.Reply
}

func newWorkload(w *world) workload {
	return workload{
		days: int32(day.RunDays * (w.shards + pick(w, 0, 1))),
		settings: &budget.Settings{
			Policy:    pick(w, budget.PolicyFair, budget.PolicyFair, budget.PolicyFair, budget.PolicyDPFT),
			Parameter: 3, Immediate: w.chance(0.4), HorizonDays: pick[uint32](w, 3, 30, 200),
			DaySeconds: stepSeconds * budget.StepsPerDay, Analysts: analysts,
		},
		meanCost: pick[int64](w, blockCap/100, blockCap/30, blockCap/10),
	}
}

// catalog is what the node's copy has after a version.
func (n *node) catalog(after uint64) *pb.Configure {
	version := max(1, n.catalogVersion)
	if after >= version {
		return nil
	}
	loads := []*pb.DayChange{{Last: n.days - 1, Version: 1}, {First: n.days - reloadedDays, Last: n.days - 1, Version: 2}}
	return &pb.Configure{CatalogVersion: version, Datasets: []*pb.DatasetChange{{
		Id: datasetID, Cap: blockCap, Settings: proto.CloneOf(n.settings), Newest: n.days - 1, Changes: loads[after:version],
	}}}
}

// work has the analysts come in bursts for a while.
func (w *world) work(duration time.Duration) {
	w.busyUntil = w.now + duration
	var burst func()
	burst = func() {
		if w.now >= w.busyUntil {
			return
		}
		for range pick(w, 1, 1, 1, 2, 5) {
			w.after(w.between(0, 5*time.Millisecond), w.act)
		}
		w.after(w.between(0, 700*time.Millisecond), burst)
	}
	burst()
}

func (w *world) act() {
	if len(w.jobs) == 0 || w.chance(0.65) {
		last := w.days - 1 - pick(w, 0, 0, w.random.Int32N(w.days))
		j := w.newJob(max(0, last-pick(w, 6, day.RunDays, w.random.Int32N(w.days), w.days)), last)
		for range pick(w, 1, 1, 1, 2) {
			w.submit(j)
		}
		return
	}
	j := w.jobs[len(w.jobs)-1-w.random.IntN(min(len(w.jobs), pick(w, 3, 1000)))]
	switch w.random.IntN(4) {
	case 0:
		j.cancelled = true
		w.ask(j, func(*node) *pb.Request {
			return &pb.Request{Kind: &pb.Request_Cancel{Cancel: &pb.JobKey{Analyst: j.Claim.Analyst, Id: j.Id}}}
		})
	case 1:
		w.ask(j, func(*node) *pb.Request { return j.lookup() })
	default:
		w.submit(j)
	}
}

func (w *world) newJob(first, last int32) *job {
	claim := &pb.Claim{
		Dataset: datasetID, Analyst: 1 + w.random.Uint32N(analysts), Cost: 1 + w.random.Int64N(2*w.meanCost),
		First: first, Last: last,
	}
	id, days := fmt.Sprint(len(w.jobs)), ledger.Days(claim.First, claim.Last)
	j := &job{
		Job: &pb.Job{
			Id: id, Claim: claim, Digest: []byte(id), Fingerprint: fmt.Append(nil, claim.First, claim.Last), Reuse: w.chance(0.15),
			PatienceMillis: pick[int64](w, 0, 3000, 3_600_000, 3_600_000), Indexing: pb.Indexing_INDEXING_LATER,
		},
		home: ledger.Home(days, w.shards), shards: ledger.ShardsOf(days, w.shards),
	}
	if ledger.IndexShard(claim.Analyst, w.shards) == j.home {
		j.Indexing = pb.Indexing_INDEXING_HERE
	}
	w.jobs = append(w.jobs, j)
	return j
}

func (j *job) lookup() *pb.Request {
	return &pb.Request{Kind: &pb.Request_Lookup{Lookup: &pb.Lookup{Analyst: j.Claim.Analyst, Id: j.Id}}}
}

func (w *world) submit(j *job) {
	w.ask(j, func(via *node) *pb.Request {
		planned := proto.CloneOf(j.Job)
		if planned.DataVersion = 1; j.Claim.Last >= w.days-reloadedDays {
			planned.DataVersion = max(1, via.catalogVersion)
		}
		return &pb.Request{Kind: &pb.Request_Submit{Submit: planned}}
	})
}

// finish stands for a node's work on a charged job, which a crash can interrupt.
func (p *process) finish(j *job, release *pb.Release) {
	stored := &pb.Stored{Job: &pb.JobKey{Analyst: j.Claim.Analyst, Id: j.Id}, Nonce: release.Nonce, AnswerSha256: []byte(j.Id)}
	p.later(p.between(0, 300*time.Millisecond), func() {
		p.router.Send(groupOf(j.home), ledger.Encode(&pb.Message{Requests: []*pb.Request{{Kind: &pb.Request_Stored{Stored: stored}}}}))
	})
}

// ask calls a job's home through any node, and again until there is an answer.
func (w *world) ask(j *job, request func(via *node) *pb.Request) {
	via := pick(w, w.nodes...)
	c := w.call(via, j, j.home, request(via))
	w.after(w.between(time.Second, 3*time.Second), func() {
		w.open = slices.DeleteFunc(w.open, func(other *call) bool { return other == c })
		if c.reply == nil || c.reply.Status != pb.Status_STATUS_OK {
			w.ask(j, request)
		}
	})
}

func (w *world) call(via *node, j *job, shard int, request *pb.Request) *call {
	c := &call{job: j, request: request, shard: shard, via: via.process, loggedBefore: j != nil && j.logged}
	w.calls, w.open = append(w.calls, c), append(w.open, c)
	request.Call = uint64(len(w.calls))
	if c.via != nil {
		c.via.step(c.send)
	}
	return c
}

func (c *call) send() {
	c.via.router.Send(groupOf(c.shard), ledger.Encode(&pb.Message{Requests: []*pb.Request{c.request}}))
}

func (p *process) resendCalls(shard int) {
	for _, c := range p.open {
		if c.via == p && c.shard == shard && c.reply == nil {
			c.send()
		}
	}
}

func (p *process) receiveReplies(payload []byte) {
	message := decode(payload, &pb.Message{})
	for _, reply := range message.Replies {
		c := p.calls[reply.Call-1]
		c.reply = reply
		if release := decode(reply.Record, &pb.Record{}).Release; release.GetSeed() != nil {
			p.finish(c.job, release)
		}
	}
	for _, encoded := range message.Unfinished {
		record := decode(encoded, &pb.Record{})
		p.count("recovery: charged job passed on")
		p.finish(p.job(record.Job.Id), record.Release)
	}
}

func decode[M proto.Message](data []byte, message M) M {
	if err := proto.Unmarshal(data, message); err != nil {
		failf("cannot decode a %T: %v", message, err)
	}
	return message
}
