package vaultmodel

import (
	"strings"
	"testing"
)

// register models one record over three stores, as journal/three-stores.md has it. A request that was once sent may reach
// any store at any later time, again and again, or never. That covers a store that is down, and a reader who helps.
// Each store's reply is read at a moment of its own. The last store is the one that may lose its files.
type register struct {
	ballots [2][]uint8 // that each writer may use in turn; the first starts as the leader of an old epoch, with ballot 1
	slots   uint8      // how many values the record may have in turn
	reader  bool
	// fault is "emptied", "rolled back" (and found out), "rolled back unseen", or "emptied unseen". After the last, the old
	// leader's swaps still succeed there, since MinIO lets them create a file.
	fault string
	// unanimous has each round of the restore need all three stores, unless an operator has given one up.
	unanimous bool
	bug       string
}

const (
	mostSlots, mostBallots = 2, 3
	faultyStore            = 2
	theRestore, theReader  = 1, 2
)

// A proposal's value is the ballot that first proposed it.
type proposal struct{ slot, ballot, value uint8 }

func (p proposal) before(q proposal) bool {
	return p.slot < q.slot || p.slot == q.slot && p.ballot < q.ballot
}

type registerCell struct {
	proposal
	promised uint8
	life     uint8 // of the faulty store, as this one has it
}

func (c registerCell) holds(p proposal) bool { return c.ballot == p.ballot && c.slot >= p.slot }

type registerPhase uint8

const (
	resting registerPhase = iota
	surveying
	confirming
	leading
)

type registerActor struct {
	phase        registerPhase
	used, ballot uint8
	heard        set
	newest       proposal
	holders      uint8 // of newest
	// ownLife is in the faulty store's reply, and demandedLife is the highest in the others'.
	ownLife, demandedLife uint8
	toldBefore            uint8 // the highest slot that anybody had been told of when the operation began
	seen                  uint8 // the highest slot that this actor has been told of, which its marks keep it from going below
}

type registerState struct {
	cells    [3]registerCell
	actors   [3]registerActor
	prepared set
	sent     [mostSlots + 1][mostBallots + 1]uint8 // the value of each proposal
	told     [mostSlots + 1]uint8

	backup                  registerCell
	hasBackup, struck, lost bool
	raised                  set // the stores in which the mender has raised the life
	merged                  registerCell
	mergedAgree             bool
	wrong                   string
}

func (m register) start() (s registerState) {
	s.actors[0] = registerActor{phase: leading, ballot: 1}
	s.cells[0].promised, s.cells[faultyStore].promised, s.prepared = 1, 1, 1<<1
	return s
}

func (m register) next(s registerState, step func(string, int, registerState)) {
	for store := range s.cells {
		m.deliver(s, store, step)
	}
	for who := range s.actors {
		if who != theReader || m.reader {
			m.act(s, who, step)
		}
	}
	m.strike(s, step)
	if s.lost {
		m.revive(s, step)
	}
}

func (m register) deliver(s registerState, store int, step func(string, int, registerState)) {
	cell := s.cells[store]
	for ballot := uint8(1); ballot <= mostBallots; ballot++ {
		if t := s; s.prepared&(1<<ballot) != 0 && ballot > cell.promised {
			t.cells[store].promised = ballot
			step("store promises", store, t)
		}
		for slot := uint8(1); slot <= mostSlots; slot++ {
			p := proposal{slot, ballot, s.sent[slot][ballot]}
			if t := s; p.value != 0 && cell.before(p) && (ballot >= cell.promised || m.bug == "no promise") {
				t.cells[store].proposal, t.cells[store].promised = p, max(ballot, cell.promised)
				step("store accepts", store, t)
			}
		}
	}
}

func (m register) act(s registerState, who int, step func(string, int, registerState)) {
	a, t := s.actors[who], s
	switch {
	case who == theReader && a.used == 0:
		t.actors[who] = registerActor{phase: surveying, used: 1, toldBefore: s.highestTold()}
		step("begins to read", who, t)
	case who != theReader && int(a.used) < len(m.ballots[who]):
		ballot := m.ballots[who][a.used]
		t.actors[who] = registerActor{phase: surveying, used: a.used + 1, ballot: ballot, toldBefore: s.highestTold(), seen: a.seen}
		t.prepared |= 1 << ballot
		step("prepares", who, t)
	}
	if t = s; a.phase == leading && a.newest.slot < m.slots {
		t.propose(who, proposal{a.newest.slot + 1, a.ballot, a.ballot})
		step("swaps", who, t)
	}
	if t = s; a.phase == confirming && m.bug == "a ballot outlives a failed swap" && who == 0 && a.newest.value == a.ballot {
		t.propose(who, proposal{a.newest.slot, a.ballot, a.ballot + mostBallots})
		step("swaps again", who, t)
	}
	for store, cell := range s.cells {
		swapsBlindly := m.fault == "emptied unseen" && a.phase == confirming && a.ballot == 1
		isAway := store == faultyStore && s.lost && !swapsBlindly && m.bug != "believes a lost store"
		if t = s; a.heard&(1<<store) == 0 && !isAway && m.hear(&t, who, store, cell) {
			step("hears store "+"012"[store:store+1], who, t)
		}
	}
}

func (s *registerState) propose(who int, p proposal) {
	s.sent[p.slot][p.ballot] = p.value
	s.confirm(who, p)
}

func (s *registerState) confirm(who int, p proposal) {
	a := s.actors[who]
	s.actors[who] = registerActor{phase: confirming, used: a.used, ballot: a.ballot, newest: p, toldBefore: a.toldBefore, seen: a.seen}
}

// hear reports whether a store's reply counts for an actor's present round.
func (m register) hear(s *registerState, who, store int, cell registerCell) bool {
	a := &s.actors[who]
	switch {
	case a.phase == confirming && cell.holds(a.newest):
	case a.phase != surveying || who != theReader && cell.promised != a.ballot:
		return false
	case a.heard == 0 || a.newest.before(cell.proposal) && m.bug != "takes the first reply":
		a.newest, a.holders = cell.proposal, 1
	case cell.proposal == a.newest || m.bug == "takes the first reply":
		a.holders++
	}
	if a.heard |= 1 << store; store == faultyStore {
		a.ownLife = cell.life
	} else {
		a.demandedLife = max(a.demandedLife, cell.life)
	}
	if a.heard&(1<<faultyStore) != 0 && a.ownLife < a.demandedLife && m.bug != "no lives" {
		return false
	}
	switch quorum := m.quorum(who, a.phase); {
	case a.heard.size() < quorum:
	case a.newest.slot < a.seen:
		return false
	case a.phase == confirming || a.holders >= quorum || m.bug == "no write-back":
		s.tell(who)
	case who == theReader:
		s.confirm(who, a.newest)
	default:
		s.propose(who, proposal{a.newest.slot, a.ballot, a.newest.value})
	}
	return true
}

func (m register) quorum(who int, phase registerPhase) uint8 {
	isLax := m.bug == "a restore surveys two stores" && phase == surveying || m.bug == "a restore writes to two stores" && phase == confirming
	if m.unanimous && who == theRestore && !isLax {
		return 3
	}
	return 2
}

func (s *registerState) tell(who int) {
	a := s.actors[who]
	switch earlier := s.told[a.newest.slot]; {
	case earlier != 0 && earlier != a.newest.value:
		s.wrong = "two histories"
	case a.newest.slot < a.toldBefore:
		s.wrong = "stale"
	}
	s.told[a.newest.slot] = a.newest.value
	if s.actors[who] = (registerActor{used: a.used}); who != theReader {
		s.actors[who] = registerActor{phase: leading, used: a.used, ballot: a.ballot, newest: proposal{slot: a.newest.slot}, seen: a.newest.slot}
	}
}

func (s *registerState) highestTold() (slot uint8) {
	for slot = mostSlots; slot > 0 && s.told[slot] == 0; slot-- {
	}
	return slot
}

func (m register) strike(s registerState, step func(string, int, registerState)) {
	switch t := s; {
	case m.fault == "" || s.struck:
	case strings.HasPrefix(m.fault, "rolled back") && !s.hasBackup:
		t.backup, t.hasBackup = s.cells[faultyStore], true
		step("is copied", faultyStore, t)
	default:
		t.cells[faultyStore], t.backup, t.struck, t.lost = s.backup, registerCell{}, true, m.fault != "rolled back unseen"
		step(m.fault, faultyStore, t)
	}
}

func (m register) revive(s registerState, step func(string, int, registerState)) {
	for store, cell := range s.cells[:faultyStore] {
		if t := s; s.raised&(1<<store) == 0 {
			t.cells[store].life, t.raised = 1, s.raised|1<<store
			t.mergedAgree, t.merged.promised = s.raised != 0 && s.merged.proposal == cell.proposal, max(s.merged.promised, cell.promised)
			if s.merged.before(cell.proposal) {
				t.merged.proposal = cell.proposal
			}
			step("raises the life", store, t)
		}
	}
	isSettled := s.mergedAgree || s.merged.promised <= s.merged.ballot || m.bug == "revives with an outvoted value"
	if t := s; isSettled && (s.raised.size() == 2 || s.raised != 0 && m.bug == "revives from one store") {
		if m.bug == "revives without the promise" {
			s.merged.promised = s.merged.ballot
		}
		t.cells[faultyStore] = registerCell{s.merged.proposal, s.merged.promised, 1}
		t.lost, t.raised, t.merged, t.mergedAgree = false, 0, registerCell{}, false
		step("is revived", faultyStore, t)
	}
}

func (m register) broken(s registerState) string { return s.wrong }

// goal is a restore's write in the last slot, with the fault and any revival done.
func (m register) goal(s registerState) bool {
	return s.told[m.slots] == 2 && s.struck == (m.fault != "") && !s.lost
}

func TestRegister(t *testing.T) {
	restore, duel := [2][]uint8{nil, {2}}, [2][]uint8{{3}, {2}}
	for _, c := range []struct {
		name, want string
		register
	}{
		{"a restore", "safe", register{ballots: restore, slots: 2}},
		{"a restore and a reader", "safe", register{ballots: restore, slots: 2, reader: true}},
		{"a duel", "safe", register{ballots: duel, slots: 2}},
		{"a duel and a reader", "safe", register{ballots: duel, slots: 2, reader: true}},
		{"emptied", "safe", register{ballots: restore, slots: 1, fault: "emptied"}},
		{"emptied, with two values", "safe", register{ballots: restore, slots: 2, fault: "emptied"}},
		{"emptied, with a reader", "safe", register{ballots: restore, slots: 1, reader: true, fault: "emptied"}},
		{"emptied in a duel", "safe", register{ballots: duel, slots: 2, fault: "emptied"}},
		{"rolled back", "safe", register{ballots: restore, slots: 2, fault: "rolled back"}},
		{"rolled back unseen", "safe", register{ballots: restore, slots: 2, fault: "rolled back unseen", unanimous: true}},
		{"rolled back unseen in a duel", "safe", register{ballots: duel, slots: 2, fault: "rolled back unseen", unanimous: true}},
		{"emptied unseen", "safe", register{ballots: restore, slots: 2, fault: "emptied unseen", unanimous: true}},
		{"emptied unseen in a duel", "safe", register{ballots: duel, slots: 2, fault: "emptied unseen", unanimous: true}},
		{"the limit: rolled back unseen, with another given up", "stale", register{ballots: restore, slots: 1, fault: "rolled back unseen"}},
		{"the limit: emptied unseen, with another given up that still works", "two histories", register{ballots: restore, slots: 1, fault: "emptied unseen"}},
		{"a restore surveys two stores", "stale", register{ballots: restore, slots: 1, fault: "rolled back unseen", unanimous: true, bug: "a restore surveys two stores"}},
		{"a restore writes to two stores", "stale", register{ballots: duel, slots: 1, fault: "rolled back unseen", unanimous: true, bug: "a restore writes to two stores"}},
	} {
		check(t, c.name, c.want, c.register)
	}
	for bug, want := range map[string]string{
		"no promise":                      "two histories",
		"no write-back":                   "stale",
		"takes the first reply":           "stale",
		"a ballot outlives a failed swap": "two histories",
		"believes a lost store":           "stale",
		"no lives":                        "stale",
		"revives from one store":          "stale",
		"revives without the promise":     "two histories",
		"revives with an outvoted value":  "two histories",
	} {
		check(t, bug, want, register{ballots: restore, slots: 1, reader: bug == "no write-back", fault: "emptied", bug: bug})
	}
}
