package leader

import (
	"bytes"
	"iter"
	"maps"
	"slices"
	"time"

	"ration/internal/budget"
	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/state"
	"ration/internal/shipping"
)

// heeding is a home's side of vetoes: it logs them before it ships anything more. See journal/vetoes.md.
type heeding struct {
	// While there are unheeded vetoes the leader does nothing else. Both are encoded.
	unheeded, heeded []byte
	unshipped        iter.Seq[[]byte] // entries of the log
	mustStartAfresh  bool
	inquiry          *inquiry // nil unless the record is lost or stale

	// holdsFoldBack says that a load waits for sliced charges to be shipped, so no more may be made.
	holdsFoldBack bool
	// slicedDecisions counts those across shards that are proposed and not yet applied.
	slicedDecisions int
}

// An inquiry finds out the vetoes that a record may have lost, from the shards that would have made them.
type inquiry struct {
	refunds           pb.Vetoes
	hasEnded, isWhole bool
	endedAt           time.Time
}

// HasHeeded reports whether the log has a record's vetoes, and otherwise has the leader log them.
// A stale record waits for no shard that is down, since only a vault that has gone back needs its word.
func (m *Machine) HasHeeded(vetoes []byte, trust shipping.Trust, entries iter.Seq[[]byte]) bool {
	l := m.leader
	if l == nil {
		return false
	}
	if l.unshipped = entries; trust != shipping.Fresh && l.MayBeVetoed() {
		if l.inquiry == nil || l.inquiry.hasEnded && !l.recently(l.inquiry.endedAt, peerInterval) {
			l.askForRefunds(trust)
		}
		if l.inquiry == nil || !l.inquiry.hasEnded || !l.inquiry.isWhole && trust == shipping.Lost {
			return false
		}
		vetoes = slices.Concat(vetoes, pb.Encode(&l.inquiry.refunds))
	}
	if len(vetoes) == 0 || bytes.Equal(vetoes, l.heeded) {
		return true
	}
	l.unheeded = vetoes
	return false
}

// askForRefunds asks about each attempt that is under way, or whose charge may be unshipped. Unless the record is lost, it leaves out the young ones.
func (l *leader) askForRefunds(trust shipping.Trust) {
	asked := map[int][]*pb.Veto{}
	ask := func(attempt *pb.Attempt, claim *pb.Claim, since time.Time) {
		if trust == shipping.Stale && l.now.Sub(since).Abs() < shipping.StaleAfter {
			return
		}
		for _, shard := range ledger.ShardsOf(claim.Charged(), l.shards) {
			asked[shard] = append(asked[shard], &pb.Veto{Attempt: attempt, Dataset: claim.Dataset})
		}
	}
	for proposedAt, command := range l.unshippedCommands {
		if decide := command.GetDecide(); l.hasCharged(decide.GetAttempt()) {
			ask(decide.Attempt, decide.Job.Claim, proposedAt)
		}
	}
	for _, sequence := range slices.Sorted(maps.Keys(l.undecided)) {
		a := l.undecided[sequence]
		ask(a.reserve.Attempt, a.claim, a.heldAt)
	}
	if delete(asked, l.index); len(asked) > 0 && l.now.IsZero() {
		return // calls are timed from a turn
	}
	this := &inquiry{isWhole: true}
	l.inquiry = this
	l.callEach(slices.Sorted(maps.Keys(asked)), func(shard int) *pb.Request {
		return &pb.Request{Kind: &pb.Request_ListRefunds{ListRefunds: &pb.Vetoes{List: asked[shard]}}}
	}, func(_ int, reply *pb.Reply) {
		this.refunds.List, this.isWhole = append(this.refunds.List, reply.GetRefunds()...), this.isWhole && reply != nil
	}, func() { this.hasEnded, this.endedAt = true, l.now })
}

func (t *termState) hasCharged(attempt *pb.Attempt) bool {
	return attempt != nil && t.Outcome(attempt.ID()) == pb.Outcome_OUTCOME_COMMITTED
}

// unshippedCommands yields each with the time of its entry.
func (h *heeding) unshippedCommands(yield func(time.Time, *pb.Command) bool) {
	for entry := range h.unshipped {
		batch := pb.DecodeEntry(entry)
		for _, command := range batch.Decoded() {
			if !yield(time.UnixMilli(batch.NowMillis), command) {
				return
			}
		}
	}
}

// nextEntryOfVetoes proposes them once no other entry is under way, so that they meet the state that they were made for.
func (l *leader) nextEntryOfVetoes() []byte {
	if l.inFlight > 0 {
		return nil
	}
	encoded := l.unheeded
	vetoes := pb.Decode[pb.Vetoes](encoded)
	l.describeCharges(vetoes.List)
	l.entries = nil
	l.propose(&pb.Command{Kind: &pb.Command_Heed{Heed: vetoes}}, func(state.Result) { l.heeded, l.mustStartAfresh = encoded, true })
	return l.nextEntry()
}

// An entry of vetoes must fit a message. Once it has so many bytes of jobs, further ones end at no cost, and don't wait again.
const mostBytesForReusers, mostBytesForCharged = 16 << 20, 96 << 20

// describeCharges gives each veto of a charged attempt what the state has not kept: its whole job, and who has reused its draw.
func (l *leader) describeCharges(vetoes []*pb.Veto) {
	byAttempt, byJob := map[pb.AttemptID]*pb.Veto{}, map[pb.Key]*pb.Veto{}
	for _, veto := range slices.Backward(vetoes) { // of two for one attempt, the first voids it
		if l.hasCharged(veto.Attempt) {
			byAttempt[veto.Attempt.ID()] = veto
		}
	}
	jobBytes := 0
	for _, command := range l.unshippedCommands {
		decide, key := command.GetDecide(), pb.Key{Analyst: command.GetEnd().GetAnalyst(), ID: command.GetEnd().GetId()}
		if decide != nil {
			key = decide.Job.Key()
		}
		if veto := byAttempt[decide.GetAttempt().ID()]; veto != nil && jobBytes < mostBytesForCharged {
			veto.Job, byJob[key], jobBytes = decide.Job, veto, jobBytes+decide.Job.SizeVT()
		}
		if len(byJob) == 0 || decide == nil && command.GetEnd().GetState() != pb.State_STATE_EXPIRED {
			continue
		}
		switch veto := byJob[l.Record(key).GetOriginal().Key()]; {
		case veto == nil:
		case decide == nil || jobBytes >= mostBytesForReusers || decide.Obstacle.GetVerdict().GetObstacle() == budget.Obstacle_OBSTACLE_NOT_FREE:
			veto.Impatient = append(veto.Impatient, key.Message())
		default:
			veto.Reusers, jobBytes = append(veto.Reusers, decide.Job), jobBytes+decide.Job.SizeVT()
		}
	}
}

// leadAfresh drops all that the leader has in memory, since any of it may rest on a void charge. Its numbers go on, as its term does.
func (m *Machine) leadAfresh() {
	old, reach := m.leader, m.leader.reach
	m.Lead(old.leadTerm)
	l := m.leader
	l.sequence, l.firstCall, l.heeded = old.sequence, old.firstCall+uint64(len(old.calls)), old.heeded
	l.inbox, l.inboxBytes, l.vaultCall = old.inbox, old.inboxBytes, old.vaultCall
	l.setReach(reach)
}

func (a *attempt) slicesAcrossShards() bool { return a.reserve != nil && len(a.claim.Slice) > 0 }

// wouldFoldVoidable reports whether a change of the catalog may fold the slice of a charge that a veto could yet void. That could not be undone.
func (l *leader) wouldFoldVoidable(configure *pb.Configure) bool {
	folds := func(change *pb.DayChange) bool { return change.PartsPerMillion == 0 && !change.Appends }
	hasFold := func(dataset *pb.DatasetChange) bool { return slices.ContainsFunc(dataset.Changes, folds) }
	if !l.MayBeVetoed() || configure.Fork == nil && !slices.ContainsFunc(configure.Datasets, hasFold) {
		return false
	}
	for job := range l.AllUnfinished() {
		isShipped := job.Lease.(*lease).chargedAt <= l.head || l.spend.isAllShipped()
		if len(job.Claim.Slice) > 0 && !isShipped && ledger.SpansShards(job.Claim.Charged(), l.shards) {
			return true
		}
	}
	return l.slicedDecisions > 0
}
