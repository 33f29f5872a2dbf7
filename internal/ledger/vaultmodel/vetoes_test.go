package vaultmodel

import "testing"

// vetoes models one attempt that a holder has said yes to, as journal/vetoes.md has it. The holder may give its home up at any time.
// A swap is sent and lands in two steps, so it may be late. In a trace, actor 0 is the home, 1 the holder and 2 an operator.
type vetoes struct {
	allowance, rollback, restore, loss bool
	bug                                string
}

const (
	heeded = disallowed + 1 + iota // aborts the attempt, and voids its charge
	elected
)

func (j journal) charges() bool { return j.has(committed) && !j.has(heeded) }

type recordStage uint8

const (
	running recordStage = iota
	ordered
	restored
	wanted
)

// Swaps compare whole records. That is weaker than a tag, which also differs between equal ones.
type vetoRecord struct {
	log     journal
	hasVeto bool
	stage   recordStage
}

// A vetoSwap is on its way to the vault.
type vetoSwap struct {
	isSent   bool
	old, new vetoRecord
}

type vetoHome struct {
	log, shipped journal
	known        vetoRecord
	hasRead      bool
	seedAtGate   journal // the log that it waits for
	hasAsked     bool    // the holder, since the record was lost
	wasRefunded  bool
}

type vetoState struct {
	record         vetoRecord
	home, snapshot vetoHome
	rollback       uint8 // 1 once the snapshot is taken, and 2 once it is used
	wasLost        bool
	shipment, veto vetoSwap
	reading        vetoRecord // the holder's
	isReading      bool

	answered, refund, spend bool
}

func (vetoes) start() (s vetoState) { return s }

func (m vetoes) next(s vetoState, step func(string, int, vetoState)) {
	for who, act := range []func(vetoState, *vetoState, func(string)){m.actAsHome, m.actAsHolder, m.actAsOperator} {
		t := s
		act(s, &t, func(what string) {
			if t != s {
				step(what, who, t)
			}
			t = s
		})
	}
}

func (m vetoes) actAsHome(s vetoState, t *vetoState, do func(string)) {
	h := s.home
	log := func(entry journal, what string) { t.home.log = h.log<<4 | entry; do(what) }
	if !h.log.has(committed) && !h.log.has(heeded) && !h.log.has(elected) {
		t.home.seedAtGate = h.log<<4 | committed
		log(committed, "commits")
	}
	if !h.log.has(elected) {
		t.home.seedAtGate, t.home.hasRead, t.home.known, t.home.hasAsked = 0, false, vetoRecord{}, false
		log(elected, "elects another leader")
	}
	if m.allowance && !h.log.has(allowed) {
		log(allowed, "logs an allowance")
	}
	if s.record.stage == wanted || s.record.stage == running && h.log.extends(s.record.log) {
		t.home.known, t.home.hasRead = s.record, true
		do("reads its record")
	}
	if h.known.stage == wanted && !h.hasAsked {
		t.home.hasAsked, t.home.wasRefunded = true, s.refund
		if m.bug != "a holder that is asked goes on with its reading" {
			t.isReading, t.reading, t.veto = false, vetoRecord{}, vetoSwap{}
		}
		do("asks for refunds")
	}
	mustHeed := (h.known.hasVeto || h.wasRefunded) && !h.log.has(heeded)
	if mustHeed {
		if m.bug != "the leader keeps its memory" {
			t.home.seedAtGate = 0
		}
		log(heeded, "heeds")
	}
	mustAsk := h.known.stage == wanted && !h.hasAsked && m.bug != "a lost record is simply replaced"
	if h.hasRead && !mustAsk && (!mustHeed || m.bug == "the home ships without heeding") {
		t.shipment = vetoSwap{true, h.known, vetoRecord{log: h.log}}
		do("sends a swap")
	}
	if s.shipment.isSent && s.shipment.old == s.record {
		if t.record, t.shipment = s.shipment.new, (vetoSwap{}); h.log.extends(t.record.log) {
			t.home.shipped = t.record.log
		}
		do("its swap lands")
	}
	mayLeave := h.shipped.has(committed) || h.shipped.allows()
	t.answered = s.answered || h.log.charges() && mayLeave || h.seedAtGate != 0 && h.shipped.extends(h.seedAtGate)
	do("releases the answer")
	t.spend = s.spend || h.log.charges() && mayLeave && !s.refund
	do("says committed")
}

func (m vetoes) actAsHolder(s vetoState, t *vetoState, do func(string)) {
	if s.veto.isSent && (s.veto.old == s.record || m.bug == "a veto is written over any record") {
		t.record, t.reading, t.veto = s.veto.new, s.veto.new, vetoSwap{}
		do("its veto lands")
	}
	if s.refund || s.spend {
		return
	}
	hasSummary := !s.record.log.allows() || m.bug == "a record with an allowance has a summary"
	if s.record.stage == running && hasSummary {
		t.reading, t.isReading = s.record, true
		do("reads the record")
	}
	switch r := s.reading; {
	case !s.isReading:
	case r.log.charges():
		t.spend = true
		do("spends")
	case r.hasVeto || r.log.has(heeded) || r.log.has(elected) || m.bug == "reading is enough":
		t.refund = true
		do("refunds")
	default:
		t.veto = vetoSwap{true, r, vetoRecord{log: r.log, hasVeto: true}}
		do("sends a veto")
	}
}

func (m vetoes) actAsOperator(s vetoState, t *vetoState, do func(string)) {
	if m.rollback && s.rollback < 2 {
		t.home, t.snapshot = [...]vetoHome{s.home, s.snapshot}[s.rollback], [...]vetoHome{s.home, {}}[s.rollback]
		t.rollback++
		do([...]string{"snapshot", "ROLLBACK"}[s.rollback])
	}
	if m.loss && !s.wasLost {
		t.record, t.wasLost = vetoRecord{stage: wanted}, true
		do("RECORD LOST")
	}
	switch {
	case !m.restore:
	case s.record.stage == running:
		t.record.stage, t.record.hasVeto = ordered, s.record.hasVeto && m.bug != "an order drops the vetoes"
		do("orders a restore")
	case s.record.stage == ordered:
		t.record.stage = running
		do("takes the order back")
		t.record.stage = restored
		do("RESTORED")
	default:
		t.answered = s.answered || s.record.log.charges()
		do("the new epoch releases the answer")
	}
}

func (vetoes) broken(s vetoState) string {
	switch {
	case s.answered && s.refund:
		return refund
	case s.spend && s.record.log.has(heeded):
		return wasted
	}
	return ""
}

// goal is a charge that was voided, since its hold was refunded.
func (vetoes) goal(s vetoState) bool {
	return s.refund && s.record.log.has(committed) && s.record.log.has(heeded)
}

func TestAVetoRefundsNoAnsweredJob(t *testing.T) {
	check(t, "an allowance comes, and the home is restored", safe, vetoes{allowance: true, restore: true})
	check(t, "the home is rolled back with its memory, and restored", safe, vetoes{rollback: true, restore: true})
	check(t, "all three", safe, vetoes{allowance: true, rollback: true, restore: true})
	check(t, "the record is lost", safe, vetoes{loss: true})
	for _, bug := range []string{
		"reading is enough", "a veto is written over any record", "the home ships without heeding", "the leader keeps its memory",
		"a record with an allowance has a summary", "an order drops the vetoes",
	} {
		check(t, bug, refund, vetoes{allowance: true, restore: true, bug: bug})
	}
	for _, bug := range []string{"a lost record is simply replaced", "a holder that is asked goes on with its reading"} {
		check(t, bug, refund, vetoes{loss: true, bug: bug})
	}
}
