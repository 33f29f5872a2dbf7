package vaultmodel

import "testing"

// intents models one job ID that is sent to two homes. It has no index, which may be out of reach. See journal/intents.md.
type intents struct {
	tries, faults uint8 // of each request; new leaders and restores, in all
	// outages lets a try miss the vault. With allowance, it then asks no other home.
	outages, allowance, restores bool
	// moves makes the second request the first's retry after an update, and neither writes an intent.
	moves bool
	bug   string
}

const shared = "one ID, two jobs"

type tryPhase uint8

const (
	unsent tryPhase = iota
	ticketed
	written
	looked
	claiming
	keeping
	deciding
)

type settlePhase uint8

const (
	unsettled settlePhase = iota
	awaitingAttempt
	awaitingOther
	settled
)

// A homeLog has what a home's entries say of the ID.
type homeLog struct{ job, rivalClaim, update bool }

// A side is a home, with the request whose days it has.
type side struct {
	log, shipped homeLog
	ticket       uint8
	isKept       bool // the other home has acknowledged this one's job
	settling     settlePhase
	mustTell     bool // the job was logged before the settling's attempt ended

	phase         tryPhase
	tries, holds  uint8 // holds is the try's ticket
	foundOther    bool
	files, listed set // its intents by ticket, in the vault and in the sweep's listing
}

type intentsState struct {
	sides             [2]side
	faults            uint8
	isSweeping, swept bool
}

func (intents) start() (s intentsState) { return s }

func (m intents) next(s intentsState, step func(string, int, intentsState)) {
	for who := range s.sides {
		change := func(what string, when bool, edit func(own, other *side)) {
			if t := s; when {
				edit(&t.sides[who], &t.sides[1-who])
				step(what, who, t)
			}
		}
		m.try(s, who, change)
		m.home(s, who, change)
		m.fault(s, who, step)
	}
	m.sweep(s, step)
}

type sideChange func(what string, when bool, edit func(own, other *side))

func (m intents) try(s intentsState, who int, change sideChange) {
	now := s.sides[who]
	mayStart := now.phase == unsent && now.tries < m.tries && !now.log.job
	change("takes a ticket", mayStart && !m.moves, func(own, _ *side) { own.phase, own.holds, own.tries = ticketed, own.ticket, own.tries+1 })
	change("arrives", mayStart && m.moves && (who == 0 && !now.log.update || who == 1 && s.swept), func(own, _ *side) {
		own.phase, own.tries = deciding, own.tries+1
	})
	write := func(own, _ *side) { own.phase, own.files = own.phase+1, own.files|m.fileOf(own.holds) }
	list := func(own, other *side) { own.phase, own.foundOther = own.phase+1, other.files != 0 }
	writesAt, listsAt := ticketed, written
	if m.bug == "looks before it writes" {
		writesAt, listsAt = listsAt, writesAt
	}
	change("writes its intent", now.phase == writesAt, write)
	change("lists", now.phase == listsAt, list)
	change("misses the vault", m.outages && now.phase == ticketed, func(own, _ *side) { own.phase, own.foundOther = looked, !m.allowance })
	change("is sent again", now.phase == looked, func(own, _ *side) {
		switch {
		case own.holds != own.ticket && m.bug != "any ticket will do":
			own.phase = unsent
		case own.foundOther:
			own.phase = claiming
		default:
			own.phase = deciding
		}
		own.holds, own.foundOther = 0, false
	})
	change("claims at the other home", now.phase == claiming, func(own, other *side) {
		if own.phase = unsent; !other.log.job {
			own.phase, other.log.rivalClaim = deciding, true
		}
	})
	change("claims for good", mayStart && !m.moves && !s.sides[1-who].log.job, func(own, other *side) {
		own.phase, own.tries, other.log.rivalClaim = keeping, own.tries+1, true
	})
	change("hears that its claim is kept", now.phase == keeping && (s.sides[1-who].shipped.rivalClaim || m.bug == "a logged claim will do"), func(own, _ *side) {
		own.phase = deciding
	})
	change("hears nothing", now.phase == claiming || now.phase == keeping, func(own, _ *side) {
		if own.phase = unsent; m.bug == "a silent home is passed over" {
			own.phase = deciding
		}
	})
	change("is decided", now.phase == deciding, func(own, _ *side) { own.phase, own.log.job = unsent, !own.log.rivalClaim })
}

func (m intents) fileOf(ticket uint8) set {
	if m.bug == "tickets share a file" {
		return 1
	}
	return 1 << ticket
}

func (s side) isInAttempt() bool { return s.phase >= claiming }

func (m intents) home(s intentsState, who int, change sideChange) {
	now := s.sides[who]
	change("ships", true, func(own, _ *side) { own.shipped = own.log })
	change("tells the other home", now.log.job && !now.isKept, func(own, other *side) {
		other.log.rivalClaim, own.isKept = true, other.shipped.rivalClaim || m.bug == "a logged ID counts as kept"
	})
	change("logs the update", m.moves, func(own, _ *side) { own.log.update = true })
	hasUpdate := !m.moves || now.log.update || m.bug == "settles before the update"
	change("begins to settle", s.isSweeping && now.settling == unsettled && hasUpdate, func(own, _ *side) {
		if own.settling = awaitingAttempt; m.bug != "settling keeps the ticket" {
			own.ticket++
		}
	})
	change("a deposed leader replies", s.isSweeping && s.faults > 0 && m.bug == "any leader settles", func(own, _ *side) { own.settling = settled })
	change("has no attempt", now.settling == awaitingAttempt && (!now.isInAttempt() || m.bug == "settling ignores attempts"), func(own, _ *side) {
		own.settling, own.mustTell = awaitingOther, own.log.job && m.bug != "settling tells nobody"
	})
	change("has settled", now.settling == awaitingOther && (!now.mustTell || now.isKept), func(own, _ *side) { own.settling, own.shipped = settled, own.log })
}

func (m intents) fault(s intentsState, who int, step func(string, int, intentsState)) {
	if s.faults == m.faults {
		return
	}
	s.faults++
	own := &s.sides[who]
	if own.isKept = false; m.bug != "a new leader keeps the ticket" {
		own.ticket++
	}
	if own.isInAttempt() {
		own.phase = unsent
	}
	if own.settling != settled {
		own.settling = unsettled
	}
	step("NEW LEADER", who, s)
	if own.log = own.shipped; m.restores {
		step("RESTORED", who, s)
	}
}

// sweep runs once. Under moves, its end is the catalog's record.
func (m intents) sweep(s intentsState, step func(string, int, intentsState)) {
	a, b := &s.sides[0], &s.sides[1]
	switch {
	case s.swept:
	case !s.isSweeping:
		s.isSweeping, a.listed, b.listed = true, a.files, b.files
		step("the sweep lists", 0, s)
	case a.settling == settled && b.settling == settled:
		if m.bug == "the sweep lists last" {
			a.listed, b.listed = a.files, b.files
		}
		s.isSweeping, s.swept, a.files, b.files, a.listed, b.listed = false, true, a.files&^a.listed, b.files&^b.listed, 0, 0
		step("the sweep deletes", 0, s)
	}
}

func (intents) broken(s intentsState) string {
	if s.sides[0].shipped.job && s.sides[1].shipped.job {
		return shared
	}
	return ""
}

func (intents) goal(s intentsState) bool {
	return s.swept && s.sides[1].shipped.job && s.sides[1].files == 0
}

func TestAnIDNamesOneJob(t *testing.T) {
	check(t, "one try each", safe, intents{tries: 1})
	check(t, "one try each, two faults", safe, intents{tries: 1, faults: 2, restores: true})
	check(t, "two tries each", safe, intents{tries: 2})
	check(t, "two tries each, a fault", safe, intents{tries: 2, faults: 1, restores: true})
	check(t, "outages, a new leader", safe, intents{tries: 1, faults: 1, outages: true})
	check(t, "an update moves the request", safe, intents{tries: 2, faults: 2, restores: true, moves: true})
}

func TestTheLimitsOfIntentsAreReal(t *testing.T) {
	check(t, "an outage with an allowance", shared, intents{tries: 1, outages: true, allowance: true})
	check(t, "an outage and a restore", shared, intents{tries: 1, faults: 1, outages: true, restores: true})
}

func TestPlantedMistakesInIntentsAreCaught(t *testing.T) {
	for _, bug := range []string{
		"looks before it writes", "any ticket will do", "a silent home is passed over", "settling keeps the ticket",
		"settling ignores attempts", "settling tells nobody", "the sweep lists last",
	} {
		check(t, bug, shared, intents{tries: 1, bug: bug})
	}
	for _, bug := range []string{"a logged ID counts as kept", "a new leader keeps the ticket", "any leader settles", "a logged claim will do"} {
		check(t, bug, shared, intents{tries: 1, faults: 1, restores: true, bug: bug})
	}
	check(t, "tickets share a file", shared, intents{tries: 2, bug: "tickets share a file"})
	for _, bug := range []string{"settles before the update", "a logged ID counts as kept", "settling ignores attempts", "settling tells nobody"} {
		check(t, "after an update, "+bug, shared, intents{tries: 1, faults: 1, restores: true, moves: true, bug: bug})
	}
}
