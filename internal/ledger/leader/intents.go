package leader

import (
	"encoding/binary"
	"slices"
	"time"

	"ration/internal/budget"
	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/state"
)

// This is a home's side of journal/intents.md. Before a job with a self-chosen ID is logged, either every other shard has kept
// its claim, or the vault has its intent. Settling tells every shard of the latter IDs, so that their intents can be deleted.

const (
	// mostShardsToClaim is where an intent becomes cheaper than a claim on every shard.
	mostShardsToClaim = 8
	// Those claims get claimPatience, beside three calls to the vault. Once they have failed, jobs take intents for claimPause.
	claimPatience, claimPause = 500 * time.Millisecond, 5 * time.Second
	// longestSettling is when a home gives up a request to settle, as its caller has by then.
	longestSettling = 15 * time.Second
)

// intents is a leader's soft state for that.
type intents struct {
	// ticket is what a submission must bring for its intent to count. It is zero until one is asked for.
	ticket      uint64
	settlements []*settlement
	claims      []*lastingClaim // oldest first
	failedAt    time.Time       // of the last claim that did
}

// A lastingClaim is an attempt's wait for every other shard to keep its ID.
type lastingClaim struct {
	attempt *attempt // nil once that wait has ended
	beganAt time.Time
}

// A settlement waits for the attempts that were running when it began, and then until every shard has kept the IDs up to end.
type settlement struct {
	from     caller
	beganAt  time.Time
	attempts int
	end      *state.Position
}

// lacksIntent reports whether an attempt's node could write an intent, and has none that is sure to be still in the vault.
func (i *intents) lacksIntent(a *attempt) bool {
	return a.intent != nil && (i.ticket == 0 || a.intent.Ticket != i.ticket)
}

// claimForGood has every other shard keep the claim of an attempt's ID, or else ends the attempt by asking for an intent.
// The index goes first, so that one of two requests that race wins.
func (l *leader) claimForGood(a *attempt, listing *pb.Listing, index int) {
	others := append(l.shardsAfter(index, func(int) bool { return true }), index)
	others = slices.DeleteFunc(others, func(shard int) bool { return shard == l.index })
	isAway := func(shard int) bool { return !l.reachable(shard) }
	a.needsIntent = l.shards > mostShardsToClaim || l.reach != budget.InReach || l.recently(l.intents.failedAt, claimPause) || slices.ContainsFunc(others, isAway)
	if a.needsIntent {
		return
	}
	a.awaited++
	c := &lastingClaim{a, l.now}
	l.intents.claims = append(l.intents.claims, c)
	goOn := func(next func()) func(*pb.Listing, bool) {
		return func(rival *pb.Listing, heard bool) {
			if rival != nil || !heard {
				l.endClaim(c, rival, heard)
			} else if c.attempt != nil {
				next()
			}
		}
	}
	askAll := func() {
		kept := goOn(countdown(len(others), func() { l.endClaim(c, nil, true) }))
		for _, shard := range others {
			l.askToKeep(shard, listing, kept)
		}
	}
	if slices.Equal(others, []int{index}) {
		askAll()
	} else {
		l.askToList(index, listing, goOn(askAll))
	}
}

func (l *leader) endClaim(c *lastingClaim, rival *pb.Listing, heard bool) {
	a := c.attempt
	if a == nil {
		return
	}
	if c.attempt, a.rival, a.needsIntent = nil, rival, !heard; !heard {
		l.intents.failedAt = l.now
	}
	l.heard(a)
}

// endLateClaims keeps a job from waiting long for a shard that it does not need.
func (l *leader) endLateClaims() {
	for len(l.intents.claims) > 0 {
		oldest := l.intents.claims[0]
		if oldest.attempt != nil && l.recently(oldest.beganAt, claimPatience+3*l.vaultCall) {
			return
		}
		l.intents.claims = l.intents.claims[1:]
		l.endClaim(oldest, nil, false)
	}
}

// askForIntent replies at once, since a ticket rests on no entry.
func (l *leader) askForIntent(a *attempt) {
	for l.intents.ticket == 0 {
		var random [8]byte
		l.env.Random(random[:])
		l.intents.ticket = binary.LittleEndian.Uint64(random[:])
	}
	l.post(*a.submitter, &pb.Reply{Status: pb.Status_STATUS_NEEDS_INTENT, Ticket: l.intents.ticket})
}

// settleIDs replies once every shard has kept the ID of each job that this home can ever log under an earlier ticket,
// or under a catalog from before a version.
func (l *leader) settleIDs(from caller, catalogVersion uint64) {
	if l.IsBehind(0, catalogVersion) {
		l.reply(from, &pb.Reply{Status: pb.Status_STATUS_BEHIND})
		return
	}
	if slices.ContainsFunc(l.intents.settlements, func(s *settlement) bool { return s.from == from }) {
		return
	}
	s := &settlement{from: from, beganAt: l.now}
	l.intents.ticket, l.intents.settlements = 0, append(l.intents.settlements, s)
	for _, a := range l.attempts {
		if a.submitter != nil {
			s.attempts++
			a.then(func() { s.attempts-- })
		}
	}
}

func (l *leader) tickSettlements() {
	l.intents.settlements = slices.DeleteFunc(l.intents.settlements, func(s *settlement) bool {
		if s.attempts == 0 && s.end == nil {
			s.end = new(l.ArrivalsEnd())
		}
		if s.end == nil || !l.isKeptEverywhere(*s.end) {
			return !l.recently(s.beganAt, longestSettling)
		}
		// The read shows that this replica still leads, and that no restore will undo what it has logged.
		l.read(s.from, &pb.Read{Freshness: pb.Freshness_FRESHNESS_CURRENT, Shipped: l.Attached()})
		return true
	})
}
