package vaultmodel

// holds models one attempt over three shards: its home, a shard whose day also has local jobs, and a
// third. Each may be restored once while its old group lives. Any message may be lost, late or repeated,
// and may reach either group. Swaps are atomic here. In a trace, actor 21 is shard 2 in epoch 1.
type holds struct {
	outages, rollback bool
	victim            int // with a rollback, the only shard that is rolled back or restored
	bug               string
}

const (
	home, metered     = 0, 1
	dayCap, allowance = 2, 1
	localJobs         = 3 // entries 1 to 3
)

const (
	held = localJobs + 1 + iota
	never
	refunded
	committed
	aborted
)

// A journal has an entry in each four bits, with the newest lowest. A hold that becomes spend changes no sum, and is left out.
type journal uint32

func (j journal) upTo(entry journal) journal {
	for j != 0 && j&15 != entry {
		j >>= 4
	}
	return j
}

func (j journal) has(entry journal) bool { return j.upTo(entry) != 0 }

func (j journal) extends(prefix journal) bool {
	for j > prefix {
		j >>= 4
	}
	return j == prefix
}

func (j journal) used() (n int8) {
	for ; j != 0; j >>= 4 {
		if j&15 <= held {
			n++
		} else if j&15 == refunded {
			n--
		}
	}
	return n
}

type party struct {
	log, shipped  journal
	base, ceiling int8
	running       bool
}

type holdsState struct {
	groups     [3][2]party
	vault      [3]journal
	ceiling    [3]int8
	snapshot   party
	snapshotOf uint8
	rolledBack bool
	begun      bool
	names      [3]uint8 // the epochs that the attempt names
	yes, no    [3]bool  // messages; the home's no is an abort
	answered   bool
	refund     bool
	local      set
	jobs       journal
}

func (m holds) start() (s holdsState) {
	for i := range s.groups {
		s.groups[i][0].running = true
	}
	return s
}

func (m holds) next(s holdsState, step func(string, int, holdsState)) {
	t := s
	for names := range uint8(8) {
		t.begun, t.names = true, [3]uint8{names & 1, names >> 1 & 1, names >> 2}
		if !s.begun && s.groups[0][t.names[0]].running && s.groups[1][t.names[1]].running && s.groups[2][t.names[2]].running {
			step("attempt begins", int(t.names[0]), t)
		}
		t = s
	}
	if s.snapshot.running {
		t.groups[s.snapshotOf/2][s.snapshotOf%2], t.snapshot, t.snapshotOf, t.rolledBack = s.snapshot, party{}, 0, true
		step("ROLLBACK", int(s.snapshotOf/2*10+s.snapshotOf%2), t)
		t = s
	}
	for i := range 3 {
		for epoch, g := range s.groups[i] {
			if !g.running {
				continue
			}
			h, named, restored := &t.groups[i][epoch], s.names[i] == uint8(epoch), s.groups[i][1].running
			do := func(what string) {
				if t != s {
					step(what, 10*i+epoch, t)
				}
				t = s
			}
			log := func(entry journal, what string) { h.log = g.log<<4 | entry; do(what) }
			mayTell := func(entry journal) bool { // the gate
				within := i != metered || entry > held || g.base+g.log.upTo(entry).used() <= g.ceiling
				return g.shipped.has(entry) || g.log.has(entry) && (m.outages && within ||
					entry == held && m.bug == "yes skips the gate" || entry == aborted && m.bug == "abort skips the vault")
			}
			if (epoch == 1) == restored && g.log.extends(s.vault[i]) {
				if i == metered {
					t.ceiling[i] = max(s.ceiling[i], min(dayCap, g.base+g.log.used()+allowance))
				}
				t.vault[i], h.shipped, h.ceiling = g.log, g.log, t.ceiling[i]
				do("ships")
			}
			if !restored && (!m.rollback || i == m.victim) {
				fresh := party{running: true, base: s.ceiling[i], ceiling: s.ceiling[i]}
				if i == home || m.bug == "restored hold is refunded" {
					fresh.log, fresh.shipped, fresh.base = s.vault[i], s.vault[i], fresh.base-s.vault[i].used()
				}
				t.groups[i][1], t.vault[i] = fresh, fresh.log
				do("RESTORED")
			}
			if m.rollback && i == m.victim && !s.rolledBack && !s.snapshot.running {
				t.snapshot, t.snapshotOf = g, uint8(2*i+epoch)
				do("snapshot")
			}
			if i == home {
				if s.begun && g.log == 0 {
					if named && s.yes[1] && s.yes[2] {
						log(committed, "commits")
					}
					if named || m.bug == [...]string{"old home aborts new attempt", "new home aborts old attempt"}[epoch] {
						log(aborted, "aborts")
					}
				}
				t.answered = s.answered || mayTell(committed)
				do("releases the answer")
				t.no[i] = s.no[i] || mayTell(aborted)
				do("says aborted")
				continue
			}
			if s.begun && !g.log.has(held) && !g.log.has(never) {
				if (named || m.bug == "yes from another epoch") && g.base+g.log.used() < dayCap {
					log(held, "holds")
				}
				if named || m.bug == "no from another epoch" {
					log(never, "logs a permanent no")
				}
			}
			t.yes[i] = s.yes[i] || mayTell(held)
			do("says yes")
			t.no[i] = s.no[i] || mayTell(never)
			do("says no")
			if g.log.has(held) && !g.log.has(refunded) && (s.no[home] || s.no[3-i]) {
				t.refund = true
				log(refunded, "refunds")
			}
			for job := journal(1); i == metered && job <= localJobs; job++ {
				if job == s.jobs+1 && g.base+g.log.used() < dayCap {
					t.jobs = job
					log(job, "charges a local job")
				}
				if mayTell(job) {
					t.local |= 1 << job
					do("releases a local job")
				}
			}
		}
	}
}

func (m holds) broken(s holdsState) string {
	switch {
	case s.answered && s.refund:
		return "bad refund"
	case s.local.size() > dayCap || s.answered && s.local.size() == dayCap:
		return "over cap"
	}
	return ""
}

func (m holds) goal(s holdsState) bool {
	return s.answered && s.local != 0 && (s.names == [3]uint8{1, 1, 1} || s.rolledBack && s.names[m.victim] == 1)
}
