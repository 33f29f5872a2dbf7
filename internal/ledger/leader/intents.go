package leader

import (
	"encoding/binary"
	"slices"
	"time"

	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/state"
)

// This is a home's side of journal/intents.md. A job whose ID no other shard is sure to know of must first
// have an intent in the vault. Settling tells every shard of such IDs, so that their intents can be deleted.

// longestSettling is when a home gives up a request to settle, as its caller has by then.
const longestSettling = 15 * time.Second

// intents is a leader's soft state for that.
type intents struct {
	// ticket is what a submission must bring for its intent to count. It is zero until one is asked for.
	ticket      uint64
	settlements []*settlement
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

// askForIntent replies at once, since a ticket rests on no entry.
func (l *leader) askForIntent(a *attempt) {
	for l.intents.ticket == 0 {
		var random [8]byte
		l.env.Random(random[:])
		l.intents.ticket = binary.LittleEndian.Uint64(random[:])
	}
	l.mail.post(*a.submitter, &pb.Reply{Status: pb.Status_STATUS_NEEDS_INTENT, Ticket: l.intents.ticket})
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
