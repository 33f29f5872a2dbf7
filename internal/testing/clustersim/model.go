package clustersim

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	"ration/internal/cluster/replica/core"
	"ration/internal/day"
	pb "ration/internal/ledger/ledgerpb"
)

// The model checks safety. It does its own accounting, from the costs that the
// analysts asked for and the answers that were committed, and compares the
// ledger's balances with that after every entry.
type model struct {
	*world
	logs    []*shardLog
	blocks  []block // by day
	holds   []*hold // open ones, oldest first
	leaders int     // terms that had one, on any shard
}

type shardLog struct {
	observer  *observer
	histories map[uint64]uint64 // the hash of the entries up to each index
	lastIndex uint64
	leaders   map[uint64]core.NodeID // by term
}

type block struct {
	answered              int64 // the model's sum
	unlocked, held, spent int64 // the ledger's word
}

type hold struct {
	*pb.Hold
	shard int
	since time.Duration
}

func newModel(w *world) *model {
	m := &model{world: w, blocks: make([]block, w.days)}
	for shard := range w.shards {
		m.logs = append(m.logs, &shardLog{observer: newObserver(shard, w.shards), histories: map[uint64]uint64{}, leaders: map[uint64]core.NodeID{}})
	}
	return m
}

func (m *model) led(node core.NodeID, shard int, term uint64) {
	if other := m.logs[shard].leaders[term]; other != 0 {
		failf("term %d of shard %d was led twice, by nodes %d and %d", term, shard, other, node)
	}
	m.logs[shard].leaders[term] = node
	m.leaders++
	m.count("recovery: leader elected")
}

// applied sees every entry on every replica, with the hash of that replica's
// entries before and after it.
func (m *model) applied(node core.NodeID, shard int, term, index uint64, data []byte, before, after uint64) {
	log := m.logs[shard]
	if index <= log.lastIndex {
		if log.histories[index] != after {
			failf("node %d has another history of shard %d up to entry %d than was committed", node, shard, index)
		}
		return
	}
	if before != log.histories[log.lastIndex] {
		failf("node %d applies entry %d of shard %d without all that was committed before", node, index, shard)
	}
	log.histories[index], log.lastIndex = after, index
	copies := 0
	for _, n := range m.nodes {
		if n.harmed || n.disk.hasSynced(data) {
			copies++
		}
	}
	if 2*copies <= m.replicas {
		failf("entry %d of shard %d is applied with %d synced copies", index, shard, copies)
	}
	batch := decode(data, &pb.Batch{})
	m.logf("shard %d commits entry %d of term %d: %v", shard, index, term, batch.Commands)
	log.observer.machine.Apply(term, index, data)
	m.observe(shard, batch)
	m.checkBlocks()
}

func (w *world) readAll(freshness pb.Freshness) *pb.Request {
	return &pb.Request{Kind: &pb.Request_Read{Read: &pb.Read{Dataset: datasetID, Last: w.days - 1, ListHolds: true, Freshness: freshness}}}
}

func (m *model) observe(shard int, batch *pb.Batch) {
	observer := m.logs[shard].observer
	if balance := observer.ask([]*pb.Request{m.readAll(pb.Freshness_FRESHNESS_LOOSE)})[0]; balance.Status == pb.Status_STATUS_OK {
		m.noteBalance(shard, balance)
	}
	var records []*pb.Record
	for _, command := range batch.Commands {
		id := cmp.Or(command.GetDecide().GetJob().GetId(), command.GetEnd().GetId(), command.GetStored().GetJob().GetId())
		if id == "" {
			continue
		}
		j := m.job(id)
		record := observer.machine.Record(j.Claim.Analyst, id)
		j.logged = record != nil
		j.stored = record.GetRelease().GetAnswerSha256() != nil
		if record.GetState() != pb.State_STATE_WAITING {
			records = append(records, record)
		}
	}
	// An entry's answers come first, since they may be why it reuses or refuses.
	slices.SortStableFunc(records, func(a, b *pb.Record) int { return cmp.Compare(a.State, b.State) })
	for _, record := range records {
		m.noteFinal(record)
	}
}

func (w *world) job(id string) *job {
	number, _ := strconv.Atoi(id)
	return w.jobs[number]
}

func (m *model) noteBalance(shard int, balance *pb.Reply) {
	// However clocks jump, a step takes half its time, a jump or a new leader.
	if most := uint64(2*m.now/time.Second/stepSeconds) + uint64(m.report.Counts[clockJump]+m.leaders+1); balance.Snapshot.Step > most {
		failf("shard %d has made %d steps of unlocking, and at most %d are due", shard, balance.Snapshot.Step, most)
	}
	for _, run := range balance.Snapshot.Runs {
		for i := range run.Used {
			b, spent := &m.blocks[int(run.Run)*day.RunDays+i], run.Used[i]-run.Held[i]
			if spent < b.spent {
				failf("day %d had %d spent, and now has %d", int(run.Run)*day.RunDays+i, b.spent, spent)
			}
			b.unlocked, b.held, b.spent = run.Unlocked[i], run.Held[i], spent
		}
	}
	m.holds = slices.DeleteFunc(m.holds, func(h *hold) bool {
		ended := h.shard == shard && !slices.ContainsFunc(balance.Holds, func(open *pb.Hold) bool { return sameAttempt(open, h.Hold) })
		if ended {
			m.report.LongestHold = max(m.report.LongestHold, m.now-h.since)
			if m.now-h.since > time.Second {
				m.count("recovery: abandoned hold ended")
			}
		}
		return ended
	})
	for _, open := range balance.Holds {
		if !m.holding(shard, open) {
			m.holds = append(m.holds, &hold{open, shard, m.now})
			m.spring(open)
		}
	}
}

func sameAttempt(a, b *pb.Hold) bool {
	return a.Attempt.Home == b.Attempt.Home && a.Attempt.Term == b.Attempt.Term && a.Attempt.Sequence == b.Attempt.Sequence
}

func (m *model) holding(shard int, attempt *pb.Hold) bool {
	return slices.ContainsFunc(m.holds, func(h *hold) bool { return h.shard == shard && sameAttempt(h.Hold, attempt) })
}

func (m *model) blocksOf(claim *pb.Claim) []block { return m.blocks[claim.First : claim.Last+1] }

func (m *model) noteFinal(record *pb.Record) {
	j := m.job(record.Job.Id)
	if j.final != nil {
		if !sameEnd(j.final, record) {
			failf("job %s ended as %v, and then as %v", j.Id, j.final, record)
		}
		return
	}
	var justified bool
	switch record.State {
	case pb.State_STATE_ANSWERED:
		justified = record.Release.GetDataVersion() >= record.Job.DataVersion
		for i := range m.blocksOf(j.Claim) {
			m.blocksOf(j.Claim)[i].answered += j.Claim.Cost
		}
	case pb.State_STATE_REUSED:
		justified = j.Reuse && slices.ContainsFunc(m.jobs, func(paid *job) bool {
			return paid.final.GetState() == pb.State_STATE_ANSWERED && paid.Id == record.Source.GetId() &&
				bytes.Equal(paid.Fingerprint, j.Fingerprint) && paid.Claim.Cost >= j.Claim.Cost
		})
	case pb.State_STATE_REFUSED:
		justified = record.Release == nil && slices.ContainsFunc(m.blocksOf(j.Claim), func(b block) bool { return b.answered+j.Claim.Cost > blockCap })
	case pb.State_STATE_CANCELLED:
		justified = record.Release == nil && j.cancelled
	case pb.State_STATE_EXPIRED:
		justified = record.Release == nil
	}
	if !justified {
		failf("job %s has no reason to end as %v", j.Id, record)
	}
	j.final = record
	m.count("job: " + record.State.String())
}

// sameEnd reports whether a record shows the end that was first committed. It may
// leave out the job, and may have traded its seed for its answer's key.
func sameEnd(first, shown *pb.Record) bool {
	if first == nil {
		return false
	}
	first, shown = proto.CloneOf(first), proto.CloneOf(shown)
	if shown.Job == nil {
		first.Job, first.SubmittedMillis = nil, 0
	}
	if first.Release != nil && shown.Release != nil && (first.Release.Seed == nil || shown.Release.Seed == nil) {
		first.Release.Seed, first.Release.AnswerSha256 = shown.Release.Seed, shown.Release.AnswerSha256
	}
	return proto.Equal(first, shown)
}

// checkBlocks is promises 1 and 2: every answer is held or spent on all of its
// blocks, nothing else is spent, and no block passes its cap.
func (m *model) checkBlocks() {
	held := make([]int64, m.days)
	for _, h := range m.holds {
		for d := h.Claim.First; d <= h.Claim.Last; d++ {
			if day.Day(d).Run().Shard(m.shards) == h.shard {
				held[d] += h.Claim.Cost
			}
		}
	}
	for d, b := range m.blocks {
		if b.spent > b.answered || b.answered > b.spent+b.held || b.spent+b.held > blockCap || b.unlocked > blockCap || b.held != held[d] {
			failf("day %d, with a cap of %d and holds for %d, is %+v", d, blockCap, held[d], b)
		}
	}
}

// replied is promise 3. It sees each reply to a client as it leaves a leader.
func (m *model) replied(message []byte) {
	sent := decode(message, &pb.Message{})
	for _, encoded := range sent.Unfinished {
		if record := decode(encoded, &pb.Record{}); !sameEnd(m.job(record.Job.Id).final, record) {
			failf("a node is asked to finish %v, and its committed end is %v", record, m.job(record.Job.Id).final)
		}
	}
	for _, reply := range sent.Replies {
		c := m.calls[reply.Call-1]
		if c.job == nil || reply.Status != pb.Status_STATUS_OK {
			continue
		}
		switch record := decode(reply.Record, &pb.Record{}); {
		case reply.Record == nil:
			if c.loggedBefore {
				failf("job %s is called unknown after it was committed", c.job.Id)
			}
		case record.State == pb.State_STATE_WAITING:
			if !c.job.logged || record.Release != nil {
				failf("job %s is called waiting before it is committed, or shows a seed: %v", c.job.Id, record)
			}
			m.count("job: told to wait")
		case !sameEnd(c.job.final, record):
			failf("job %s is given as %v, and its committed end is %v", c.job.Id, record, c.job.final)
		}
	}
}
