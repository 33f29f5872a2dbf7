package budget

import (
	"ration/internal/day"
	"ration/internal/privacy"
)

// The simple version adds each claim to its analyst's account on every run that it touches. For
// three years that is 40 accounts, far apart in memory, and 40 records at the next savepoint.
// But while budget is plentiful nobody reads them. So a claim is only noted, and notes are
// posted to the accounts when those are next read, or when the analyst has many.

// mostNotes is how many ranges an analyst may have unposted. Dashboards repeat a few.
const mostNotes = 32

// account is one analyst's record on a run.
type account struct {
	used     amounts  // held + spent; without slices, a run's accounts add up to its own used and excess
	asked    amounts  // granted or not, as far as steps have told; at most the cap
	wide     *amounts // the part of used that counts against the patient share; nil is none
	proposed *amounts // see Propose; nil is none
	growth   int64    // see mostGrowth
	changed  bool
}

// An accountTable has what each analyst has taken of the blocks.
type accountTable struct {
	*blockTable

	notes        map[Analyst]*notes
	changedNotes []Analyst
}

// add posts what a note has in use.
func (a *account) add(from, to int, n note) {
	a.used.add(from, to, n.used)
	if n.wide != 0 {
		if a.wide == nil {
			a.wide = new(amounts)
		}
		a.wide.add(from, to, n.wide)
	}
}

// takenWide is at least the part of taken that is wide.
func (a *account) takenWide(i int) privacy.Rho {
	proposed := a.taken(i) - a.used[i]
	if a.wide == nil {
		return proposed
	}
	return a.wide[i] + proposed
}

// taken returns what the analyst has in use on a block, or is proposed to.
func (a *account) taken(i int) privacy.Rho {
	if a.proposed == nil {
		return a.used[i]
	}
	return a.used[i] + a.proposed[i]
}

// note is what has still to be added to an analyst's accounts, on each of some days.
type note struct {
	days           day.Range
	used, proposed privacy.Rho
	wide           privacy.Rho // part of used
}

type notes struct {
	list    []note
	changed bool // since the last savepoint
	// The analyst has taken no more of any one day than the sum of these: the largest amount
	// in the accounts that the book was given, and the costs of all claims since, and of those proposed.
	restored, claimed, proposed privacy.Rho
	// ranges counts those of the analyst's sliced claims: see mostOwnRanges.
	ranges uint32
}

func (t *accountTable) notesOf(analyst Analyst) *notes {
	own := t.notes[analyst]
	if own == nil {
		own = &notes{}
		t.notes[analyst] = own
	}
	return own
}

// mostTaken is at least what an analyst has in use or proposed on any day that has room. It reads no account.
func (t *accountTable) mostTaken(analyst Analyst) privacy.Rho {
	own := t.notes[analyst]
	if own == nil {
		return 0
	}
	return own.restored + own.claimed + own.proposed
}

// postedAccounts is the only way to read an analyst's accounts. It lasts until the book next changes.
type postedAccounts struct{ analyst Analyst }

var emptyAccount account

// on returns the account on a run, for reading only.
func (p postedAccounts) on(r *run) *account {
	if found := r.accounts[p.analyst]; found != nil {
		return found
	}
	return &emptyAccount
}

// accountsOf posts an analyst's notes.
func (t *accountTable) accountsOf(analyst Analyst) postedAccounts {
	if own := t.notes[analyst]; own != nil && len(own.list) > 0 {
		for _, n := range own.list {
			t.post(analyst, n)
		}
		own.list = own.list[:0]
		t.changeNotes(analyst, own)
	}
	return postedAccounts{analyst}
}

func (t *accountTable) post(analyst Analyst, n note) {
	for _, r := range t.overlapping(n.days) {
		from, to := offsets(r.number, n.days)
		if n.used != 0 || n.wide != 0 {
			r.changeAccount(analyst).add(from, to, n)
		}
		if n.proposed != 0 {
			own := r.ensureAccount(analyst)
			if own.proposed == nil {
				own.proposed = new(amounts)
			}
			own.proposed.add(from, to, n.proposed)
		}
	}
}

// note takes only days that have a balance, so the runs that they touch are the same when it is posted.
func (t *accountTable) note(analyst Analyst, added note) {
	own := t.notesOf(analyst)
	own.claimed, own.proposed = min(t.cap, own.claimed+max(0, added.used)), own.proposed+added.proposed
	if added.used != 0 {
		t.changeNotes(analyst, own)
	}
	for i := range own.list {
		if n := &own.list[i]; n.days == added.days {
			n.used, n.wide, n.proposed = n.used+added.used, n.wide+added.wide, n.proposed+added.proposed
			return
		}
	}
	if len(own.list) == mostNotes {
		t.accountsOf(analyst)
	}
	own.list = append(own.list, added)
}

func (t *accountTable) changeNotes(analyst Analyst, own *notes) {
	if !own.changed {
		own.changed, t.changedNotes = true, append(t.changedNotes, analyst)
	}
}

// changeAccount returns an analyst's account, marked for the next savepoint.
func (r *run) changeAccount(analyst Analyst) *account {
	own := r.ensureAccount(analyst)
	if !own.changed {
		own.changed = true
		r.changedAccounts = append(r.changedAccounts, analyst)
	}
	return own
}

func (r *run) ensureAccount(analyst Analyst) *account {
	own := r.accounts[analyst]
	if own == nil {
		own = &account{}
		r.accounts[analyst] = own
	}
	return own
}
