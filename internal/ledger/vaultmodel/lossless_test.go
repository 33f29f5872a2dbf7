package vaultmodel

import "testing"

// lossless models one attempt over three shards that start with no allowance, as journal/exact-restores.md has it.
// The home may get an allowance and lose it again, and be restored twice. Each other shard may be restored once.
// Old groups live on, and any message may be lost, late or repeated. In a trace, actor 21 is shard 2 in epoch 1.
type lossless struct {
	restores  [3]uint8 // the most, of each shard
	allowance bool     // the home may log one
	rollback  bool     // the home's first group may be rolled back with its memory
	twoShards bool     // the third has said yes, and does nothing more
	bug       string
}

const (
	spent = aborted + 1 + iota
	allowed
	disallowed
)

const unpaid, wasted = "answered and not paid", "spent and never answered"

type losslessGroup struct {
	log, shipped journal
	hasCeiling   bool
}

type losslessState struct {
	groups   [3][3]losslessGroup
	epochs   [3]uint8 // the newest
	vault    [3]journal
	intact   [2]bool // by epoch of the home: it has ended in a lossless restore
	snapshot losslessGroup
	rollback uint8 // 1 once the snapshot is taken, and 2 once it is used

	begun                   bool
	names                   [3]uint8
	yes, no                 [3]bool // messages; the home's are a commit and an abort
	answered, refund, spend bool
}

func (j journal) allows() bool { return j.has(allowed) && !j.has(disallowed) }

func (m lossless) start() (s losslessState) {
	if m.twoShards {
		s.vault[2], s.yes[2] = held, true
	}
	return s
}

func (m lossless) next(s losslessState, step func(string, int, losslessState)) {
	t := s
	for names := range uint8(8) {
		t.begun, t.names = true, [3]uint8{names & 1, names >> 1 & 1, names >> 2}
		if !s.begun && t.names[0] <= s.epochs[0] && t.names[1] <= s.epochs[1] && t.names[2] <= s.epochs[2] {
			step("attempt begins", int(t.names[0]), t)
		}
		t = s
	}
	if first := &t.groups[home][0]; m.rollback && s.rollback < 2 {
		*first, t.snapshot = [...]losslessGroup{*first, s.snapshot}[s.rollback], [...]losslessGroup{*first, {}}[s.rollback]
		t.rollback++
		step([...]string{"snapshot", "ROLLBACK"}[s.rollback], 0, t)
		t = s
	}
	for i := range 3 {
		if i == 2 && m.twoShards {
			break
		}
		for epoch := range s.epochs[i] + 1 {
			g, h := s.groups[i][epoch], &t.groups[i][epoch]
			do := func(what string) {
				if t != s {
					step(what, 10*i+int(epoch), t)
				}
				t = s
			}
			log := func(entry journal, what string) { h.log = g.log<<4 | entry; do(what) }
			if epoch == s.epochs[i] && g.log.extends(s.vault[i]) {
				t.vault[i], h.shipped, h.hasCeiling = g.log, g.log, g.log.allows()
				do("ships")
			}
			if epoch == s.epochs[i] && epoch < m.restores[i] {
				if i == home {
					t.intact[epoch] = !s.vault[i].allows()
				} else if m.bug == "a restore drops the hold" {
					t.vault[i] = 0
				}
				t.epochs[i]++
				t.groups[i][epoch+1] = losslessGroup{log: t.vault[i], shipped: t.vault[i]}
				do("RESTORED")
			}
			if i == home {
				m.actAsHome(s, &t, epoch, log, do)
				continue
			}
			if s.begun && s.names[i] == epoch && g.log == 0 {
				log(held, "holds")
				log(never, "logs a permanent no")
			}
			t.yes[i] = s.yes[i] || g.shipped.has(held)
			do("says yes")
			t.no[i] = s.no[i] || g.shipped.has(never)
			do("says no")
			if g.log == held && (s.no[home] || s.no[3-i]) {
				t.refund = true
				log(refunded, "refunds")
			}
			if g.log == held && s.yes[home] {
				t.spend = true
				log(spent, "spends")
			}
		}
	}
}

func (m lossless) actAsHome(s losslessState, t *losslessState, epoch uint8, log func(journal, string), do func(string)) {
	g, named := s.groups[home][epoch], s.names[home]
	if m.allowance && !g.log.has(allowed) {
		log(allowed, "logs an allowance")
	} else if g.log.allows() {
		t.groups[home][epoch].hasCeiling = false
		log(disallowed, "logs no allowance")
	}
	isOpen := s.begun && !g.log.has(committed) && !g.log.has(aborted)
	switch {
	case !isOpen || named > epoch:
	case named == epoch:
		if s.yes[1] && s.yes[2] {
			log(committed, "commits")
		}
		log(aborted, "aborts")
	case s.intact[named], m.bug == "every old attempt is aborted", m.bug == "the last restore speaks for all" && s.intact[epoch-1]:
		log(aborted, "aborts an old attempt")
	default:
		t.yes[home] = true
		do("says that an old attempt is committed")
	}
	mayTell := func(entry journal) bool { return g.shipped.has(entry) || g.log.has(entry) && g.hasCeiling }
	t.answered = s.answered || mayTell(committed)
	do("releases the answer")
	skipsGate := m.bug == "a commit skips the gate" || m.bug == "the gate goes by the allowance alone" && g.log.allows()
	t.yes[home] = s.yes[home] || mayTell(committed) || skipsGate && g.log.has(committed)
	do("says committed")
	t.no[home] = s.no[home] || mayTell(aborted) || g.log.has(aborted) && g.log.allows()
	do("says aborted")
}

func (lossless) broken(s losslessState) string {
	switch {
	case s.answered && s.refund:
		return refund
	case s.answered && (!s.vault[1].has(held) || !s.vault[2].has(held)):
		return unpaid
	case s.spend && s.intact[s.names[home]] && !s.vault[home].has(committed):
		return wasted
	}
	return ""
}

// goal is a hold that a restore has kept, and that is refunded since its home was restored too.
func (lossless) goal(s losslessState) bool {
	return s.groups[home][0].log.has(committed) && s.names[1] == 0 && s.groups[1][1].log.has(refunded)
}

func TestALosslessRestoreSpendsJustWhatWasAnswered(t *testing.T) {
	check(t, "each shard is restored", safe, lossless{restores: [3]uint8{1, 1, 1}})
	check(t, "the home's allowance comes and goes, and it is restored twice", safe, lossless{restores: [3]uint8{2, 1, 0}, allowance: true})
	check(t, "the same on two shards, restored once", safe, lossless{restores: [3]uint8{1, 1, 0}, allowance: true, twoShards: true})
	check(t, "the home is rolled back with its memory", safe, lossless{restores: [3]uint8{1, 1, 0}, rollback: true})
	for bug, want := range map[string]string{
		"a commit skips the gate": wasted, "the gate goes by the allowance alone": wasted, "a restore drops the hold": unpaid,
		"every old attempt is aborted": refund, "the last restore speaks for all": refund,
	} {
		model := lossless{restores: [3]uint8{2, 0, 0}, allowance: true, twoShards: true, bug: bug}
		if want == unpaid {
			model.restores = [3]uint8{0, 1, 0}
		}
		check(t, bug, want, model)
	}
}
