package vaultmodel

import "math/bits"

// shard models one day, whose charges cost 1 each. A Raft group is one actor, and no group ever
// has to die, so each old one may go on for ever. A swap's read, write and reply are separate steps.
type shard struct {
	cap, allowance uint8
	spare          uint8 // how far releases may pass the cap
	outages        bool  // a leader may give up on the vault at any moment
	restores       int
	rollbacks      uint8 // of a whole group, to one snapshot that is taken at any moment
	memory         bool
	vaultRollback  bool
	lower          bool // the steward lowers the allowance to 1
	bootRestores   bool
	track          string // marked charges are one ID's, or those of an analyst with a limit of 1
	bug            string
}

// A set of charges has a bit for each. No two share a bit, so a subset stands for a prefix of a hash chain.
type set uint8

func (s set) size() uint8 { return uint8(bits.OnesCount8(uint8(s))) }

type record struct {
	epoch, nonce        uint8
	log                 set
	lowered             bool // the log has the entry that lowers the allowance
	writtenOff, ceiling uint8
}

func (r record) used() uint8 { return r.writtenOff + r.log.size() }

const (
	idle = iota
	sent
	doomed // sent, and the record has changed since it was read
	landed
	unknown // a restore's reply was lost
)

type swap struct {
	stage uint8
	to    record
}

type group struct {
	record
	running, booted, stopped bool
	shipped                  set // in the leader's memory
	swap                     swap
}

type shardState struct {
	vault, oldVault       record
	groups                [3]group
	late                  swap // from a leader that has crashed or timed out
	snapshot              group
	snapshotOf, rollbacks uint8
	vaultStage, charges   uint8
	released, marked      set
}

func (m shard) start() (s shardState) {
	s.vault.ceiling = m.allowance
	s.groups[0] = group{record: s.vault, running: true}
	return s
}

func (s *shardState) write(r record) {
	s.vault = r
	for _, w := range [...]*swap{&s.groups[0].swap, &s.groups[1].swap, &s.groups[2].swap, &s.snapshot.swap} {
		if w.stage == sent {
			w.stage = doomed
		}
	}
	s.late = swap{}
}

func (m shard) sameEpoch(a, b record) bool {
	return a.epoch == b.epoch && (a.nonce == b.nonce || m.bug == "epoch is only a counter")
}

// follows reports whether a leader may replace a record: the epoch is its own, and its log contains the head.
func (m shard) follows(g, vault record) bool {
	switch m.bug {
	case "proposal":
		return m.sameEpoch(g, vault) && vault.ceiling <= g.ceiling
	case "head compared by index":
		return m.sameEpoch(g, vault) && vault.log.size() <= g.log.size()
	case "leader ignores the epoch":
		return vault.log&^g.log == 0
	}
	return m.sameEpoch(g, vault) && vault.log&^g.log == 0 && (g.lowered || !vault.lowered)
}

func (m shard) learn(g *group, r record) {
	g.shipped, g.booted = g.shipped|r.log&g.log, false
	if r.lowered == g.lowered || m.bug == "old ceiling logged after lowering" {
		g.ceiling = max(g.ceiling, r.ceiling)
	}
}

// successor is the record that a leader writes over the one that it has read.
func (m shard) successor(g, vault record) record {
	allowance, floor := m.allowance, vault.ceiling
	if g.lowered || m.bug == "vault lowered before the log" {
		allowance = 1
		if !vault.lowered {
			floor = 0
		}
	}
	g.ceiling = max(floor, min(m.cap, g.used()+allowance))
	return g
}

// releasable returns the charges that are shipped, and in an outage those within the logged ceiling.
func (m shard) releasable(g group) set {
	out := g.shipped
	if m.outages && !g.booted {
		used := g.writtenOff
		for rest := g.log; rest != 0; rest &= rest - 1 {
			if used++; used <= g.ceiling || m.bug == "advance skips the ceiling" {
				out |= rest & -rest
			}
		}
	}
	return out
}

func (m shard) next(s shardState, step func(string, int, shardState)) {
	t := s
	for i, g := range s.groups[:1+m.restores] {
		h := &t.groups[i]
		do := func(what string) { step(what, i, t); t = s }
		if g.swap.stage == sent || g.swap.stage == doomed && (m.bug == "store ignores conditions" || m.bug == "restore keeps its first reading" && !g.running) {
			t.write(g.swap.to)
			h.swap.stage = landed
			do("swap lands")
		}
		if !g.running {
			switch {
			case g.swap.stage == idle:
				r := s.vault
				r.epoch, r.nonce = r.epoch+1, uint8(i)
				if m.bug != "restore at shipped spend" {
					r.writtenOff = r.ceiling - r.log.size()
				}
				h.swap = swap{sent, r}
				do("restore reads")
			case g.swap.stage != unknown:
				h.swap.stage = unknown
				do("reply lost")
			}
			if g.swap.stage == landed || g.swap.stage == unknown && m.sameEpoch(g.swap.to, s.vault) {
				*h = group{record: g.swap.to, running: true}
				do("new group starts")
			}
			continue
		}
		if g.stopped {
			continue
		}
		if g.used() < m.cap && s.charges < m.cap+m.spare+2 && (m.bug != "proposal" || g.used() < g.ceiling) {
			charge := set(1) << s.charges
			h.log, t.charges = g.log|charge, s.charges+1
			do("charge")
			if m.track != "" && g.log&s.marked == 0 && (m.track == "two answers" || g.writtenOff == 0 || m.bug == "gap counts against no limit") {
				h.log, t.charges, t.marked = g.log|charge, s.charges+1, s.marked|charge
				do("charge marked job")
			}
		}
		if out := m.releasable(g) &^ s.released; out != 0 {
			t.released |= out
			do("release")
		}
		switch {
		case g.swap.stage == landed:
			m.learn(h, g.swap.to)
			h.swap = swap{}
			do("reply")
		case g.swap.stage != idle:
		case !m.follows(g.record, s.vault):
			*h = group{running: true, stopped: true}
			do("reads and stops")
		default:
			m.learn(h, s.vault)
			if r := m.successor(g.record, s.vault); r != s.vault {
				h.swap = swap{sent, r}
				switch m.bug {
				case "ceiling logged before the swap":
					h.ceiling = r.ceiling
				case "a read in place of a swap":
					h.shipped = g.log
				}
			}
			do("reads")
		}
		h.swap, h.shipped = swap{}, 0
		if g.swap.stage == sent {
			t.late = g.swap
		}
		do("leader crashes or reply lost")
		if m.lower && !g.lowered {
			h.lowered, h.ceiling = true, min(g.ceiling, g.used()+1)
			do("logs lower allowance")
		}
		if s.rollbacks < m.rollbacks && !s.snapshot.running {
			t.snapshot, t.snapshotOf = g, uint8(i)
			if !m.memory {
				t.snapshot = group{record: g.record, running: true, booted: true, stopped: m.bootRestores}
			}
			do("snapshot")
		}
	}
	do := func(what string) { step(what, int(s.snapshotOf), t); t = s }
	if s.late.stage == sent {
		t.write(s.late.to)
		do("late swap lands")
	}
	if s.snapshot.running {
		t.groups[s.snapshotOf] = s.snapshot
		if t.rollbacks++; t.rollbacks == m.rollbacks {
			t.snapshot, t.snapshotOf = group{}, 0
		}
		do("ROLLBACK")
	}
	if m.vaultRollback && s.vaultStage == 0 {
		t.oldVault, t.vaultStage = s.vault, 1
		do("vault copied")
	}
	if s.vaultStage == 1 {
		t.write(s.oldVault)
		t.oldVault, t.vaultStage = record{}, 2
		do("VAULT ROLLBACK")
	}
}

func (m shard) broken(s shardState) string {
	switch {
	case s.released.size() > m.cap+m.spare:
		return "over cap"
	case (s.released & s.marked).size() > 1:
		return m.track
	case s.groups[0].stopped && s.vault.epoch == 0 && m.rollbacks == 0 && m.restores == 0 && !m.vaultRollback:
		return "false alarm"
	}
	return ""
}

// goal is that the whole cap is released after every fault has happened.
func (m shard) goal(s shardState) bool {
	return s.released.size() >= m.cap && int(s.vault.epoch) == m.restores && s.rollbacks == m.rollbacks && s.groups[m.restores].log&s.released != 0
}
