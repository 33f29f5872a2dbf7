package simulation

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"ration/internal/cluster/replica/core"
	"ration/internal/day"
	"ration/internal/ledger/internal/pb"
)

// The model checks safety. It does its own accounting, from the costs that the
// analysts asked for and the answers that were committed, and compares the
// ledger's balances with that after every entry.
type model struct {
	*world
	logs      []*shardLog
	blocks    []block // by day, of those that can be loaded
	allBlocks []block // those with their neighbours: see blockOn
	holds     []*hold // open ones, oldest first
	committed map[pb.AttemptID]bool
	leaders   int // terms that had one, on any shard

	settings      []settingsChange
	boundSettings uint64 // the newest version of them that has been confirmed
	seeds         map[string]*seedUse
	answerStore   map[string]bool

	fork     *fork     // nil while there is one history
	disaster *disaster // nil until then; fork is set too
}

type shardLog struct {
	observer  *observer
	histories map[uint64]uint64 // the hash of the entries up to each index
	lastIndex uint64
	// ledIndex is the last entry that a leader has applied. Its followers may be ahead of it.
	ledIndex uint64
	leaders  map[uint64]core.NodeID // by term
	hasPaid  bool                   // for shapes
}

type block struct {
	answered   meter
	answeredBy [lastUser + 1]meter

	unlocked, held, spent, wide int64 // the ledger's word; wide is held or spent
	isLoaded                    bool  // likewise
	reserved, wideReserved      int64 // likewise

	// Versions of the day's loads: all of them, the newest that has been confirmed,
	// and the oldest whose block is not dropped.
	loads                 []uint64
	boundLoad, oldestKept uint64
	folds                 []uint64 // the loads that were not appends
}

type hold struct {
	*pb.Hold
	shard int
	since time.Duration
}

func newModel(w *world) *model {
	m := &model{world: w, allBlocks: make([]block, w.chargeableDays().Len()), seeds: map[string]*seedUse{}, answerStore: map[string]bool{}}
	m.blocks = m.allBlocks[-w.chargeableDays().First:][:w.days]
	m.committed = map[pb.AttemptID]bool{}
	for shard := range w.shards {
		m.logs = append(m.logs, &shardLog{
			observer: newObserver(shard, w.shards), histories: map[uint64]uint64{}, leaders: map[uint64]core.NodeID{},
		})
	}
	return m
}

func (m *model) led(node core.NodeID, shard int, term uint64) {
	if other := m.logs[shard].leaders[term]; other != 0 && m.fork == nil {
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
	if m.disaster != nil {
		commands := pb.DecodeEntry(data).Decoded()
		m.logf("node %d applies entry %d of term %d of shard %d: %v", node, index, term, shard, commands)
		for _, command := range commands {
			nonce := string(command.GetDecide().GetNonce())
			m.disaster.boundSettings[nonce] = cmp.Or(m.disaster.boundSettings[nonce], m.boundSettings)
			m.noteStoredInDisaster(command.GetStored())
			m.noteHeeded(command.GetHeed())
		}
		return
	}
	if m.fork != nil && index > log.lastIndex {
		batch := pb.DecodeEntry(data)
		m.logf("node %d applies entry %d of term %d of shard %d: %v", node, index, term, shard, batch.Decoded())
		m.fork.noteEntry(node, entryName{shard, term, index}, batch)
		return
	}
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
	if 2*copies <= m.fewestVoters() {
		failf("entry %d of shard %d is applied with %d synced copies", index, shard, copies)
	}
	batch := pb.DecodeEntry(data)
	m.logf("shard %d commits entry %d of term %d: %v", shard, index, term, batch.Decoded())
	log.observer.machine.Apply(term, index, data)
	m.observe(shard, batch)
	m.checkBlocks()
	m.projects.check()
}

func (w *world) readAll(freshness pb.Freshness) *pb.Request {
	read := &pb.Read{Dataset: datasetID, First: int32(w.chargeableDays().First), Last: int32(w.chargeableDays().Last), ListHolds: true, Freshness: freshness}
	return &pb.Request{Kind: &pb.Request_Read{Read: read}}
}

func (m *model) observe(shard int, batch *pb.Batch) {
	observer := m.logs[shard].observer
	balance := observer.ask(m.readAll(pb.Freshness_FRESHNESS_LOOSE), m.vault != nil && m.vault.outages > 0)
	if balance.Status == pb.Status_STATUS_OK {
		m.noteBalance(shard, balance)
	}
	var records []*pb.Record
	for _, command := range batch.Decoded() {
		m.notePayment(shard, command.GetConfigure())
		if key := keyIn(command); key != nil {
			record, decide := observer.machine.Record(key.Analyst, key.Id), command.GetDecide()
			if decide.GetAttempt() != nil && record.GetDraw() != nil && bytes.Equal(record.Draw.Nonce, decide.Nonce) {
				m.committed[decide.Attempt.ID()] = true
			}
			records = append(records, record)
		}
	}
	records = slices.DeleteFunc(records, func(record *pb.Record) bool { return record == nil })
	// An entry's answers come first, since they may be why it reuses or refuses.
	slices.SortStableFunc(records, func(a, b *pb.Record) int { return cmp.Compare(a.State, b.State) })
	for _, record := range records {
		m.noteRecord(record)
	}
}

// keyIn returns the job whose record a command may change, or nil.
func keyIn(command *pb.Command) *pb.JobKey {
	switch kind := command.Kind.(type) {
	case *pb.Command_Decide:
		return &pb.JobKey{Analyst: kind.Decide.Job.Claim.Analyst, Id: kind.Decide.Job.Id}
	case *pb.Command_End:
		return &pb.JobKey{Analyst: kind.End.Analyst, Id: kind.End.Id}
	default:
		return command.GetStored().GetJob()
	}
}

func (m *model) noteBalance(shard int, balance *pb.Reply) {
	// However clocks jump, a step takes half its time, a jump or a new leader.
	most := uint64(2*m.now/time.Second/stepSeconds) + uint64(m.report.Counts[clockJump]+m.leaders+1)
	if balance.Snapshot.Step > most {
		failf("shard %d has made %d steps of unlocking, and at most %d are due", shard, balance.Snapshot.Step, most)
	}
	for _, run := range balance.Snapshot.Runs {
		for i := range run.Used {
			b, spent := m.blockOn(int(run.Run)*day.RunDays+i), run.Used[i]-run.Held[i]
			if spent < b.spent {
				failf("day %d had %d spent, and now has %d", int(run.Run)*day.RunDays+i, b.spent, spent)
			}
			b.unlocked, b.held, b.spent, b.wide, b.isLoaded = run.Unlocked[i], run.Held[i], spent, 0, run.Versions[i] != 0
			if run.WideUsed != nil {
				b.wide = run.WideUsed[i]
			}
		}
	}
	m.projects.noteBalance(shard, balance.Snapshot)
	m.holds = slices.DeleteFunc(m.holds, func(h *hold) bool {
		same := func(open *pb.Hold) bool { return sameAttempt(open, h.Hold) }
		ended := h.shard == shard && !slices.ContainsFunc(balance.Holds, same)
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
	return a.Attempt.Home == b.Attempt.Home && a.Attempt.Term == b.Attempt.Term &&
		a.Attempt.Sequence == b.Attempt.Sequence
}

func (m *model) holding(shard int, attempt *pb.Hold) bool {
	return slices.ContainsFunc(m.holds, func(h *hold) bool { return h.shard == shard && sameAttempt(h.Hold, attempt) })
}

func (m *model) blocksOf(claim *pb.Claim) []block { return m.blocks[claim.First : claim.Last+1] }

// checkBlocks is promises 1 and 2: every answer is held or spent on all of its
// blocks, nothing else is spent, and no block passes its cap or its patient share.
func (m *model) checkBlocks() {
	for d := int(m.chargeableDays().First); d <= int(m.chargeableDays().Last); d++ {
		b, shard := m.blockOn(d), day.Day(d).Run().Shard(m.shards)
		used, spent := b.answered, b.answered
		for _, h := range m.holds {
			if h.shard != shard {
				continue
			}
			switch part := partOn(h.Claim, d); {
			case part == nil:
			case m.committed[h.Attempt.ID()]: // it is among the answers, and its shard has yet to hear so
				spent = spent.plus(part, b.foldAsOf(h.Claim.Version), -1)
			default:
				used = used.plus(part, b.foldAsOf(h.Claim.Version), 1)
			}
		}
		if b.spent != spent.spend() || b.spent+b.held != used.spend() || b.answered.spend() > b.spent+b.held ||
			b.spent+b.held > blockCap || b.unlocked > blockCap {
			failf("day %d, with a cap of %d, should have %d in use and %d spent, and is %+v", d, blockCap, used.spend(), spent.spend(), *b)
		}
		if b.wide != used.wide || b.wide > m.wideLimit() {
			failf("day %d, with a patient share of %d, should have %d of that in use, and has %d", d, m.wideLimit(), used.wide, b.wide)
		}
	}
}
