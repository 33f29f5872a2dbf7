package budget

import (
	"encoding/binary"
	"maps"
	"slices"

	"ration/internal/day"
	"ration/internal/privacy"
)

// Release 0.6.0 stores a record for each run on which an analyst has anything, so one claim on a century rewrites 1,300.
// A compact book stores only by how much each day differs from the shard's day before it, so such a claim rewrites two.

// accountFormat says how a book stores its accounts.
type accountFormat struct {
	// isCompact says that every replica can read compact records, and hasCompact that the store has them in place of the others.
	isCompact, hasCompact bool
	// oldRuns has each run of which the store may have records that are not compact.
	oldRuns map[day.Run]bool
}

// mostOldDeletions bounds what one savepoint spends on the records that compact ones have replaced.
const mostOldDeletions = 20_000

// Compact lets the book store and export its accounts in a form that release 0.6.0 can't read.
func (t *accountTable) Compact() { t.isCompact = true }

// unsaved is where an analyst's accounts have changed since the last savepoint.
type unsaved struct {
	start, end place          // all changes are between these
	runs       map[place]bool // the start of each run in which a day's difference from the one before has changed
}

func (u *unsaved) mark(at place) {
	if u.runs == nil {
		u.runs = map[place]bool{}
	}
	u.runs[place(day.Day(at).Run())*day.RunDays] = true
}

// change notes that an analyst's accounts have changed by one amount, from one place until another.
func (t *accountTable) change(analyst Analyst, own *accounts, start, end place) {
	u := &own.unsaved
	if u.start == u.end {
		u.start, u.end, t.changedAccounts = start, end, append(t.changedAccounts, analyst)
	}
	u.start, u.end = min(u.start, start), max(u.end, end)
	u.mark(start)
	u.mark(end)
}

func oldAccountKey(number day.Run, analyst Analyst) []byte {
	return binary.BigEndian.AppendUint64([]byte{keyAccountV1}, uint64(uint32(number))<<32|uint64(analyst))
}

// accountKey keeps an analyst's runs in order, so that a restart only appends to each curve.
func accountKey(number day.Run, analyst Analyst) []byte {
	return binary.BigEndian.AppendUint64([]byte{keyAccountV2}, uint64(analyst)<<32|uint64(uint32(number)^1<<31))
}

func (t *accountTable) savepointAccounts(write func(key []byte, record *Snapshot)) {
	if t.isCompact && !t.hasCompact {
		t.changeAll()
	}
	var read account
	for _, analyst := range t.changedAccounts {
		own := t.byAnalyst[analyst]
		if t.isCompact {
			for _, start := range slices.Sorted(maps.Keys(own.unsaved.runs)) {
				write(accountKey(t.runAt(start), analyst), &Snapshot{Analysts: []*AnalystState{t.compactState(analyst, start)}})
			}
		} else {
			changed := day.Range{First: t.runAt(own.unsaved.start).Days().First, Last: t.runAt(own.unsaved.end - 1).Days().Last}
			for _, r := range t.overlapping(changed) {
				t.read(own, r.number, &read)
				write(oldAccountKey(r.number, analyst), &Snapshot{Analysts: []*AnalystState{read.state(r.number, analyst, own)}})
				t.oldRuns[r.number] = true
			}
		}
		own.unsaved = unsaved{}
	}
	t.changedAccounts, t.hasCompact = t.changedAccounts[:0], t.isCompact
	if t.hasCompact && len(t.oldRuns) > 0 {
		t.deleteOldRecords(write)
	}
	t.savepointNotes(write)
}

func (t *accountTable) changeAll() {
	for _, analyst := range slices.Sorted(maps.Keys(t.byAnalyst)) {
		own := t.byAnalyst[analyst]
		for _, start := range slices.Concat(own.used.starts, own.asked.starts, own.wide.starts) {
			t.change(analyst, own, start, start+1)
		}
		for number := range own.growth {
			t.change(analyst, own, t.startOf(number), t.startOf(number)+1)
		}
	}
}

func (t *accountTable) deleteOldRecords(write func(key []byte, record *Snapshot)) {
	analysts, runs := slices.Sorted(maps.Keys(t.byAnalyst)), slices.Sorted(maps.Keys(t.oldRuns))
	for _, number := range runs[:min(len(runs), 1+mostOldDeletions/max(1, len(analysts)))] {
		for _, analyst := range analysts {
			write(oldAccountKey(number, analyst), nil)
		}
		delete(t.oldRuns, number)
	}
}

func (t *accountTable) savepointNotes(write func(key []byte, record *Snapshot)) {
	for _, analyst := range t.changedNotes {
		own := t.byAnalyst[analyst]
		state := &Notes{Analyst: uint32(analyst), Notes: make([]int64, 0, 3*len(own.notes)), Ranges: own.ranges}
		for _, n := range own.notes {
			state.Notes = append(state.Notes, int64(n.days.First), int64(n.days.Len()), int64(n.used))
		}
		if slices.ContainsFunc(own.notes, func(n note) bool { return n.wide != 0 }) {
			for _, n := range own.notes {
				state.Wide = append(state.Wide, int64(n.wide))
			}
		}
		write(binary.BigEndian.AppendUint32([]byte{keyNotesV1}, uint32(analyst)), &Snapshot{Notes: state})
		own.hasUnsavedNotes = false
	}
	t.changedNotes = t.changedNotes[:0]
}

func (t *accountTable) restoreNotes(state *Notes) {
	own := t.ensureAccounts(Analyst(state.Analyst))
	own.ranges = state.Ranges
	for n := range slices.Chunk(state.Notes, 3) {
		own.notes = append(own.notes, note{days: day.Range{First: day.Day(n[0]), Last: day.Day(n[0] + n[1] - 1)}, used: privacy.Rho(n[2])})
		own.claimed = min(t.cap, own.claimed+max(0, privacy.Rho(n[2])))
	}
	for i, wide := range state.Wide {
		own.notes[i].wide = privacy.Rho(wide)
	}
}

// read copies the stored fields of an account, without the notes.
func (t *accountTable) read(own *accounts, number day.Run, into *account) {
	start := t.startOf(number)
	own.used.read(start, &into.used)
	own.asked.read(start, &into.asked)
	own.wide.read(start, &into.wide)
}

func (a *account) state(number day.Run, analyst Analyst, own *accounts) *AnalystState {
	return &AnalystState{
		Run: int32(number), Analyst: uint32(analyst), Growth: own.growth[number],
		Changes: a.used.changes(0), AskedChanges: a.asked.changes(0), WideChanges: a.wide.changes(0),
	}
}

func (t *accountTable) compactState(analyst Analyst, start place) *AnalystState {
	own, number := t.byAnalyst[analyst], t.runAt(start)
	var read account
	t.read(own, number, &read)
	return &AnalystState{
		Run: int32(number), Analyst: uint32(analyst), Growth: own.growth[number], Changes: read.used.changes(own.used.at(start - 1)),
		AskedChanges: read.asked.changes(own.asked.at(start - 1)), WideChanges: read.wide.changes(own.wide.at(start - 1)),
	}
}

// restoreAccounts takes the records of both kinds in any order. A single compact one shows that all the others are out of date.
func (t *accountTable) restoreAccounts(states []*AnalystState, isCompact bool) {
	if isCompact && !t.hasCompact {
		for _, own := range t.byAnalyst {
			own.used, own.asked, own.wide, own.growth = curve{}, curve{}, curve{}, nil
		}
		t.isCompact, t.hasCompact = true, true
	}
	for _, state := range states {
		own, number := t.ensureAccounts(Analyst(state.Analyst)), day.Run(state.Run)
		if !isCompact {
			if t.oldRuns[number] = true; !t.hasCompact {
				t.absorbAccount(state)
			}
			continue
		}
		own.used.addChanges(t.startOf(number), state.Changes)
		own.asked.addChanges(t.startOf(number), state.AskedChanges)
		own.wide.addChanges(t.startOf(number), state.WideChanges)
		own.setGrowth(number, state.Growth)
		own.restored = unknownAmount
	}
}

// absorbAccount replaces an analyst's account on a run, and on those that repeat it.
func (t *accountTable) absorbAccount(state *AnalystState) {
	own := t.ensureAccounts(Analyst(state.Analyst))
	used, asked, wide := fromChanges(state.Changes), fromChanges(state.AskedChanges), fromChanges(state.WideChanges)
	for repeat := range state.Repeats + 1 {
		number := day.Run(state.Run) + day.Run(repeat*state.Stride)
		start := t.startOf(number)
		own.used.write(start, &used)
		own.asked.write(start, &asked)
		own.wide.write(start, &wide)
		own.setGrowth(number, state.Growth)
	}
	own.restored = unknownAmount
}

// exportAccounts copies an analyst's accounts on some runs, as they would be with the notes posted.
func (t *accountTable) exportAccounts(analyst Analyst, runs []*run) (states []*AnalystState) {
	own := t.peekAccounts(analyst)
	var last, next account
	for _, r := range runs {
		if t.peek(own, r.number, &next); next == (account{}) && own.growth[r.number] == 0 {
			continue
		}
		if count := len(states); t.isCompact && count > 0 && next == last {
			state := states[count-1]
			if int(r.number) == int(state.Run)+int(state.Repeats+1)*t.shards && state.Growth == own.growth[r.number] {
				state.Repeats, state.Stride = state.Repeats+1, uint32(t.shards)
				continue
			}
		}
		states, last = append(states, next.state(r.number, analyst, own)), next
	}
	return states
}

// changes returns each amount less the one before it, and leaves out the zeros at the end.
func (a *amounts) changes(before privacy.Rho) []int64 {
	var changes [day.RunDays]int64
	count := 0
	for i, amount := range a {
		if changes[i], before = int64(amount-before), amount; changes[i] != 0 {
			count = i + 1
		}
	}
	return append([]int64(nil), changes[:count]...)
}

func fromChanges(changes []int64) amounts {
	a := toAmounts(changes)
	for i := 1; i < len(a); i++ {
		a[i] += a[i-1]
	}
	return a
}
