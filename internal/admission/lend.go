package admission

import (
	"sync/atomic"
	"time"
)

// A job that waits for the vault needs no core, so it lends its place in the window to one that can run. It takes the place back when
// its wait ends, even if that overdraws the window. So busy cores still let in fewer jobs. Only as many places are lent
// as the vault's distance explains, or a slow ledger would let in a flood.
//
// What a user takes back beyond their share is their debt, or one user's burst would keep everybody else out until it had run.
// A debt still counts as lent, so the window and the loans together bound all jobs.

// A window's worth of places may be lent for each lendingTime that a call to the vault takes, up to mostLentWindows.
const lendingTime, mostLentWindows = 25 * time.Millisecond, 16

// Loans has the places that jobs have lent while they wait for the vault.
type Loans struct {
	window *Pool
	places int64 // of the window
	most   atomic.Int64
	lent   int64 // guarded by the window's mutex
}

// SetVaultWait says how long a call to the vault takes.
func (l *Loans) SetVaultWait(wait time.Duration) {
	l.most.Store(l.places * int64(min(wait, mostLentWindows*lendingTime)) / int64(lendingTime))
}

// Lend frees a job's place, if that is in the window and few enough are lent. The job must call takeBack before it uses or releases the place.
func (l *Loans) Lend(place *Allotment) (takeBack func()) {
	p := l.window
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if place.pool != p || l.lent+p.debt >= l.most.Load() {
		return func() {}
	}
	amount := place.amount
	p.add(place, -amount)
	l.lent, place.amount = l.lent+amount, 0
	p.reconsider(place.taker)
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if l.lent, place.amount = l.lent-amount, amount; place.taker.held > 0 {
			p.add(place, amount)
		} else { // a user's first place is no debt, so many light users overdraw the window itself
			place.taker.held, p.used = amount, p.used+amount
		}
		p.reorder(place.taker)
	}
}
