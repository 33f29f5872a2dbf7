package leader

import (
	"time"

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

// spreading is how far a leader has got with one shard.
type spreading struct {
	next    state.Position
	calling bool
	dueAt   time.Time
	// learning says that a message from that shard is on its way into this one's log.
	learning bool
}

func newSpreading(s *state.Shard) []spreading {
	all := make([]spreading, s.Shards())
	for shard := range all {
		all[shard].next = s.FirstUntold(shard)
	}
	return all
}

func (l *leader) spreadIDs() {
	gap := time.Duration(l.shards) * spreadGapPerShard
	for shard := range l.spreading {
		to := &l.spreading[shard]
		if shard == l.index || to.calling || l.pending(to.dueAt, gap) || !l.links[shard].downSince.IsZero() {
			continue
		}
		listings, next := l.ArrivalsFrom(to.next)
		if next == to.next {
			l.spreadOldIDs(shard, gap)
			continue
		}
		endsPage := next.Page > to.next.Page
		if to.calling = true; !endsPage {
			to.dueAt = l.now.Add(gap)
		}
		l.call(shard, &pb.Request{Kind: &pb.Request_Learn{Learn: listings}}, func(reply *pb.Reply) {
			if to.calling = false; reply == nil {
				return
			}
			if to.next = next; endsPage || next.Bytes-l.FirstUntold(shard).Bytes >= unloggedBytes {
				told := &pb.Told{Shard: uint32(shard), Pages: next.Page, Bytes: uint32(next.Bytes)}
				l.proposeLazily(&pb.Command{Kind: &pb.Command_Told{Told: told}}, nil)
			}
		})
	}
}

// spreadOldIDs uses the turns in which a shard has all of the arrivals.
func (l *leader) spreadOldIDs(shard int, gap time.Duration) {
	listings, told := l.OldIDs(shard)
	if told == nil {
		return
	}
	to := &l.spreading[shard]
	to.calling, to.dueAt = true, l.now.Add(gap)
	log := func() {
		l.proposeLazily(&pb.Command{Kind: &pb.Command_Told{Told: told}}, func(state.Result) { to.calling = false })
	}
	if len(listings) == 0 {
		log()
		return
	}
	l.call(shard, &pb.Request{Kind: &pb.Request_Learn{Learn: listings}}, func(reply *pb.Reply) {
		if to.calling = reply != nil; to.calling {
			log()
		}
	})
}

// learnFrom is the other shard's side. It drops what comes meanwhile, or a slow shard would log every resend.
func (l *leader) learnFrom(from caller, listings []byte) {
	home := &l.spreading[*from.shard]
	if home.learning {
		return
	}
	home.learning = true
	l.propose(&pb.Command{Kind: &pb.Command_Learn{Learn: listings}}, func(r state.Result) {
		home.learning = false
		l.reply(from, &pb.Reply{Status: r.Status})
	})
}
