package budget

import (
	"iter"

	"ration/internal/day"
	"ration/internal/privacy"
)

// The simple version gives each analyst an amount for each day, and adds each claim to those. For a century and 900
// analysts that is a gigabyte. So the amounts are curves. And while budget is plentiful nobody reads them. So a claim
// is only noted, and notes are posted to the curves when those are next read, or when the analyst has many.

// mostNotes is how many ranges an analyst may have unposted. Dashboards repeat a few.
const mostNotes = 32

// account is a copy of one analyst's record on a run.
type account struct {
	used     amounts // held + spent; without slices, a run's accounts add up to its own used and excess
	asked    amounts // granted or not, as far as steps have told; at most the cap
	wide     amounts // the part of used that counts against the patient share
	proposed amounts // see Propose
}

// takenWide is at least the part of taken that is wide.
func (a *account) takenWide(i int) privacy.Rho { return a.wide[i] + a.proposed[i] }

// taken returns what the analyst has in use on a block, or is proposed to.
func (a *account) taken(i int) privacy.Rho { return a.used[i] + a.proposed[i] }

// note is what has still to be added to an analyst's accounts, on each of some days.
type note struct {
	days           day.Range
	used, proposed privacy.Rho
	wide           privacy.Rho // part of used
}

// accounts are all of one analyst's.
type accounts struct {
	used, asked, wide, proposed curve             // as in an account
	growth                      map[day.Run]int64 // see mostGrowth
	unsaved                     unsaved

	notes           []note
	hasUnsavedNotes bool
	// The analyst has taken no more of any one day than the sum of these: the largest amount in the accounts that the
	// book was given, or unknownAmount, and the costs of all claims since, and of those proposed.
	restored, claimed, allProposed privacy.Rho
	// ranges counts those of the analyst's sliced claims: see mostOwnRanges.
	ranges uint32
}

const unknownAmount = -1

// An accountTable has what each analyst has taken of the blocks.
type accountTable struct {
	*blockTable

	byAnalyst map[Analyst]*accounts
	// These list the analysts whose notes, and whose other records, have changed since the last savepoint.
	changedNotes, changedAccounts []Analyst
	accountFormat
}

func (t *accountTable) ensureAccounts(analyst Analyst) *accounts {
	own := t.byAnalyst[analyst]
	if own == nil {
		own = &accounts{}
		t.byAnalyst[analyst] = own
	}
	return own
}

var noAccounts accounts

// peekAccounts returns an analyst's accounts for reading only, and posts no note.
func (t *accountTable) peekAccounts(analyst Analyst) *accounts {
	if own := t.byAnalyst[analyst]; own != nil {
		return own
	}
	return &noAccounts
}

// mostTaken is at least what an analyst has in use or proposed on any day that has room. It posts no note.
func (t *accountTable) mostTaken(analyst Analyst) privacy.Rho {
	own := t.peekAccounts(analyst)
	if own.restored == unknownAmount {
		own.restored = own.used.largest()
	}
	return own.restored + own.claimed + own.allProposed
}

// startOf returns the place of the first day of one of this shard's runs.
func (t *blockTable) startOf(number day.Run) place {
	return place((int(number)-t.shard)/t.shards) * day.RunDays
}

// runAt returns the run of this shard that has a place.
func (t *blockTable) runAt(at place) day.Run {
	return day.Run(int(day.Day(at).Run())*t.shards + t.shard)
}

// places yields the start and the end of each stretch of places that have a balance, among some days.
func (t *blockTable) places(days day.Range) iter.Seq2[place, place] {
	return func(yield func(place, place) bool) {
		for runs := t.overlapping(days); len(runs) > 0; {
			count := len(runs)
			if int(runs[count-1].number-runs[0].number) != (count-1)*t.shards {
				for count = 1; int(runs[count].number-runs[count-1].number) == t.shards; {
					count++
				}
			}
			first, last := runs[0].number, runs[count-1].number
			from, _ := offsets(first, days)
			_, to := offsets(last, days)
			if runs = runs[count:]; !yield(t.startOf(first)+place(from), t.startOf(last)+place(to)) {
				return
			}
		}
	}
}

// postedAccounts is the only way to read an analyst's accounts with their notes. It lasts until the book next changes.
type postedAccounts struct {
	table *blockTable
	own   *accounts
	run   *run // the one that was last read
	read  account
}

// on returns the account on a run, for reading only, and until the next call.
func (p *postedAccounts) on(r *run) *account {
	if p.run == r {
		return &p.read
	}
	p.run = r
	start := p.table.startOf(r.number)
	for _, field := range [...]struct {
		from *curve
		into *amounts
	}{{&p.own.used, &p.read.used}, {&p.own.asked, &p.read.asked}, {&p.own.wide, &p.read.wide}, {&p.own.proposed, &p.read.proposed}} {
		if len(field.from.starts) > 0 {
			field.from.read(start, field.into)
		}
	}
	return &p.read
}

// accountsOf posts an analyst's notes.
func (t *accountTable) accountsOf(analyst Analyst) *postedAccounts {
	return &postedAccounts{table: t.blockTable, own: t.post(analyst)}
}

func (t *accountTable) post(analyst Analyst) *accounts {
	own := t.peekAccounts(analyst)
	if len(own.notes) == 0 {
		return own
	}
	for _, n := range own.notes {
		for start, end := range t.places(n.days) {
			own.used.add(start, end, n.used)
			own.wide.add(start, end, n.wide)
			own.proposed.add(start, end, n.proposed)
			if n.used != 0 || n.wide != 0 {
				t.change(analyst, own, start, end)
			}
		}
	}
	own.notes = own.notes[:0]
	t.changeNotes(analyst, own)
	return own
}

// note takes only days that have a balance, so the runs that they touch are the same when it is posted.
func (t *accountTable) note(analyst Analyst, added note) {
	own := t.ensureAccounts(analyst)
	own.claimed, own.allProposed = min(t.cap, own.claimed+max(0, added.used)), own.allProposed+added.proposed
	if added.used != 0 {
		t.changeNotes(analyst, own)
	}
	for i := range own.notes {
		if n := &own.notes[i]; n.days == added.days {
			n.used, n.wide, n.proposed = n.used+added.used, n.wide+added.wide, n.proposed+added.proposed
			return
		}
	}
	if len(own.notes) == mostNotes {
		t.post(analyst)
	}
	own.notes = append(own.notes, added)
}

// ask adds to what an analyst has asked of some days, up to the cap.
func (t *accountTable) ask(analyst Analyst, days day.Range, cost privacy.Rho) {
	for start, end := range t.places(days) {
		own := t.ensureAccounts(analyst)
		own.asked.add(start, end, cost)
		t.change(analyst, own, start, end)
		own.asked.limit(start, end, t.cap, own.unsaved.mark)
	}
}

// grow counts steps on a run: see mostGrowth. It returns how many, since an analyst's count stays at 0 or more.
func (t *accountTable) grow(analyst Analyst, number day.Run, steps int64) int64 {
	own, start := t.ensureAccounts(analyst), t.startOf(number)
	steps = max(steps, -own.growth[number])
	own.setGrowth(number, own.growth[number]+steps)
	t.change(analyst, own, start, start+1)
	return steps
}

func (a *accounts) setGrowth(number day.Run, growth int64) {
	switch {
	case growth == 0:
		delete(a.growth, number)
	case a.growth == nil:
		a.growth = map[day.Run]int64{number: growth}
	default:
		a.growth[number] = growth
	}
}

func (t *accountTable) changeNotes(analyst Analyst, own *accounts) {
	if !own.hasUnsavedNotes {
		own.hasUnsavedNotes, t.changedNotes = true, append(t.changedNotes, analyst)
	}
}
