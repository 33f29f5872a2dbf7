package vaultmodel

// sliced models one day with a column of two values. A charge costs 1, on the base or on one value. The
// shard is restored once, and its old group lives on in an outage. A swap and its reply are separate steps.
type sliced struct {
	cap, allowance uint8
	byDefault      bool // under the default allowance, claims count by their slices
	bug            string
}

// tally counts the charges on the base, and on each value.
type tally [3]uint8

func (t tally) spend() uint8 { return t[0] + max(t[1], t[2]) }
func (t tally) whole() uint8 { return t[0] + t[1] + t[2] }

type slicedRecord struct {
	log     tally
	ceiling uint8
}

type slicedState struct {
	vault, heard, logged slicedRecord // heard is the last record that the leader knows to have landed
	// What slices have saved in this period and the one before, and the length of the log when this one started.
	savings, earlierSavings, periodStart uint8

	restored   bool
	writtenOff uint8
	released   [2]tally // by epoch
}

func (m sliced) start() (s slicedState) { return s }

func (m sliced) next(s slicedState, step func(string, int, slicedState)) {
	t := s
	do := func(what string, epoch int) { step(what, epoch, t); t = s }
	for part := range s.logged.log {
		t.logged.log[part]++
		if spend := t.logged.log.spend(); spend <= m.cap {
			t.savings += 1 - (spend - s.logged.log.spend())
			do("charge", 0)
		}
		t = s
		if t.released[1][part]++; s.restored && s.vault.log.spend()+s.writtenOff+t.released[1].spend() <= m.cap {
			do("charge and release", 1)
		}
		t = s
	}
	if !s.restored {
		t.vault = slicedRecord{s.logged.log, min(m.cap, s.logged.log.spend()+m.allowance)}
		do("swap lands", 0)
		t.restored, t.writtenOff = true, s.vault.ceiling-s.vault.log.spend()
		do("RESTORED", 1)
	}
	t.heard = s.vault
	do("reply", 0)
	t.logged.ceiling = s.heard.ceiling
	if s.heard.log.whole() >= s.periodStart || m.bug == "savings forgotten before they are shipped" {
		t.savings, t.earlierSavings, t.periodStart = 0, s.savings, s.logged.log.whole()
	}
	do("logs the ceiling", 0)

	exposure, leaving := s.logged.log.spend(), s.heard.log
	if !m.byDefault && m.bug != "unshipped claims count by their slices" {
		exposure += s.savings + s.earlierSavings
	}
	if exposure <= s.logged.ceiling {
		leaving = s.logged.log
	}
	if leaving.whole() > s.released[0].whole() {
		t.released[0] = leaving
		do("release", 0)
	}
}

func (m sliced) broken(s slicedState) string {
	old, fresh := s.released[0], s.released[1]
	var forgotten tally
	for part, shipped := range s.vault.log {
		forgotten[part] = max(old[part], shipped) - shipped
	}
	againstLimits := s.writtenOff
	if m.bug != "a limit ignores what can hide under a counter" {
		againstLimits += max(s.vault.log[1], s.vault.log[2])
	}
	switch {
	case tally{old[0] + fresh[0], old[1] + fresh[1], old[2] + fresh[2]}.spend() > m.cap:
		return "over cap"
	case s.restored && forgotten.spend() > againstLimits,
		s.restored && !m.byDefault && old.whole() > s.vault.log.whole()+s.writtenOff:
		return "over limit" // all the forgotten charges may be one analyst's, and raise their spend in full
	}
	return ""
}

// goal is that slices have saved something, and that both epochs have released what the vault never had.
func (m sliced) goal(s slicedState) bool {
	old := s.released[0]
	return old.whole() > old.spend() && old.whole() > s.vault.log.whole() && s.released[1].whole() > 0
}
