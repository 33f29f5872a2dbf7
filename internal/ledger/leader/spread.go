package leader

import (
	"slices"
	"time"

	"ration/internal/budget"
	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/state"
)

// A home tells every other shard the ID of each job that it has logged, and no job waits for that.
// So an ID stays taken at any home, even while its index and its own home are both out of reach.
// Under DPF-N the same messages unlock the job's days.

// spreadGapPerShard spaces a home's calls to one shard, so that none gets over 200 a second from all.
const spreadGapPerShard = 5 * time.Millisecond

// unloggedBytes bounds what a home has told a shard without logging that, to about 15 IDs. The
// next leader tells it again, and an ID that a shard has costs it far more than a new one.
const unloggedBytes = 1 << 10

// mostRidingBytes keeps a home that has many pages to tell from waiting for a ride with each.
const mostRidingBytes = 16 << 10

// repeatPause spaces the tries to tell a shard again what it has acknowledged in an outage of the vault.
// A slow vault ships no try in time, and each costs a write, so that shard would never stop writing without slowRepeatPause.
const repeatPause, slowRepeatPause = 2 * time.Second, 3 * time.Minute

// calmBeforeRepeats is how long a home's own writes must have been prompt. Over a slow vault even one more write can make a job miss its turn.
const calmBeforeRepeats = 2 * time.Minute

// spreading is how far a leader has got with one shard.
type spreading struct {
	// The shard has logged the arrivals before next, and no restore can take those before kept from it.
	next, kept  state.Position
	repeatedAt  time.Time
	repeatPause time.Duration
	// troubledAt is when this home last lacked the vault.
	troubledAt time.Time
	calling    bool
	dueAt      time.Time
	// readySince is when the next call began to wait for a ride, or zero.
	readySince time.Time
	// learning says that a message from that shard is on its way into this one's log.
	learning bool
}

// An indexer tells other shards of this one's job IDs, in the background, and knows which of them may have missed some.
type indexer struct {
	*termState
	proposals *proposals
	mail      *mail
	rounds    *rounds
	gate      *gate

	listing   map[int]int // by index shard, listings that it is being told of
	unlisting map[int]int // by index shard, attempts that go ahead without it
	spreading []spreading // by shard
	relisting relisting
}

func newSpreading(s *state.Shard) []spreading {
	all := make([]spreading, s.Shards())
	for shard := range all {
		all[shard].next, all[shard].kept = s.FirstUntold(shard), s.FirstUntold(shard)
	}
	return all
}

func (x *indexer) spreadIDs() {
	gap, ride := time.Duration(x.shards)*spreadGapPerShard, x.ridingTimeOfIDs()
	for shard := range x.spreading {
		to := &x.spreading[shard]
		if x.gate.reach != budget.InReach {
			to.troubledAt = x.now
		}
		if shard == x.index || to.calling || x.pending(to.dueAt, gap) || !x.mail.links[shard].downSince.IsZero() {
			continue
		}
		from := to.next
		if !x.recently(to.troubledAt, calmBeforeRepeats) && !x.recently(to.repeatedAt, to.repeatPause) {
			from = to.kept
		}
		listings, next := x.ArrivalsFrom(from)
		if next == from {
			x.spreadOldIDs(shard, gap)
			continue
		}
		endsPage := next.Page > from.Page
		if to.readySince.IsZero() {
			to.readySince = x.now
		}
		if !endsPage && !x.mail.toShards[shard].urgent && x.recently(to.readySince, ride) {
			continue
		}
		if to.calling, to.readySince = true, (time.Time{}); !endsPage {
			to.dueAt = x.now.Add(gap)
		}
		x.mail.call(shard, &pb.Request{Kind: &pb.Request_Learn{Learn: listings}}, func(reply *pb.Reply) {
			if to.calling = false; reply == nil {
				return
			}
			if to.next.IsBefore(next) {
				to.next = next
			}
			if from != to.kept {
				return
			}
			if reply.Unshipped {
				if to.repeatedAt, to.repeatPause = x.now, repeatPause; reply.VaultIsSlow {
					to.repeatPause = slowRepeatPause
				}
				return
			}
			if to.kept = next; endsPage || next.Bytes-x.FirstUntold(shard).Bytes >= unloggedBytes {
				told := &pb.Told{Shard: uint32(shard), Pages: next.Page, Bytes: uint32(next.Bytes)}
				x.proposals.proposeLazily(&pb.Command{Kind: &pb.Command_Told{Told: told}}, nil)
			}
		})
	}
}

// isKeptEverywhere reports whether every other shard has, for good, the IDs of all jobs that were logged here before a position.
func (x *indexer) isKeptEverywhere(end state.Position) bool {
	for shard, to := range x.spreading {
		if shard != x.index && (to.kept.IsBefore(end) || x.HasOldIDs(shard) || x.HasUnlisted(shard) || x.MayHaveForgotten(shard)) {
			return false
		}
	}
	return true
}

// ridingTimeOfIDs is zero if a job may be waiting for the days that its arrival unlocks.
func (t *termState) ridingTimeOfIDs() time.Duration {
	unlocks := func(dataset uint32) bool { return t.Dataset(dataset).Book().UnlocksByArrival() }
	if ride := t.ridingTime(); ride > 0 && !slices.ContainsFunc(t.DatasetIDs(), unlocks) {
		return ride
	}
	return 0
}

// spreadOldIDs uses the turns in which a shard has all of the arrivals.
func (x *indexer) spreadOldIDs(shard int, gap time.Duration) {
	listings, told := x.OldIDs(shard)
	if told == nil {
		return
	}
	to := &x.spreading[shard]
	to.calling, to.dueAt = true, x.now.Add(gap)
	log := func() {
		x.proposals.proposeLazily(&pb.Command{Kind: &pb.Command_Told{Told: told}}, func(state.Result) { to.calling = false })
	}
	if len(listings) == 0 {
		log()
		return
	}
	x.mail.call(shard, &pb.Request{Kind: &pb.Request_Learn{Learn: listings}}, func(reply *pb.Reply) {
		if to.calling = reply != nil; to.calling {
			log()
		}
	})
}

// learnFrom is the other shard's side. It drops what comes meanwhile, or a slow shard would log every resend.
func (x *indexer) learnFrom(from caller, listings []byte) {
	home := &x.spreading[*from.shard]
	if home.learning {
		return
	}
	home.learning = true
	delay := x.ridingTimeOfIDs()
	if len(listings) >= mostRidingBytes {
		delay = 0
	}
	x.proposals.openEntry(delay).add(pb.Encode(&pb.Command{Kind: &pb.Command_Learn{Learn: listings}}), func(r state.Result) {
		home.learning = false
		x.gate.atGate(func(shipped bool) {
			x.mail.post(from, &pb.Reply{Status: r.Status, Unshipped: !shipped, VaultIsSlow: x.gate.reach == budget.Slow})
		})
	})
}
