package admission

import (
	"sync/atomic"
	"time"
)

// A job that waits for the vault needs no core, so it lends its place in the window to one that can run. It takes the place back when
// its wait ends, even if that overdraws the window. So busy cores still let in fewer jobs. Only as many places are lent
// as the vault's distance explains, or a slow ledger would let in a flood.

// A window's worth of places may be lent for each lendingTime that a call to the vault takes, up to mostLentWindows.
const lendingTime, mostLentWindows = 25 * time.Millisecond, 16

// Loans has the places that jobs have lent while they wait for the vault.
type Loans struct {
	window     *Pool
	places     int64 // of the window
	most, lent atomic.Int64
}

// SetVaultWait says how long a call to the vault takes.
func (l *Loans) SetVaultWait(wait time.Duration) {
	l.most.Store(l.places * int64(min(wait, mostLentWindows*lendingTime)) / int64(lendingTime))
}

// Lend frees a job's place, if that is in the window and few enough are lent. The job must call takeBack before it uses or releases the place.
func (l *Loans) Lend(place *Allotment) (takeBack func()) {
	p := l.window
	if place.pool != p || l.lent.Load() >= l.most.Load() {
		return func() {}
	}
	p.mutex.Lock()
	amount := place.amount
	p.mutex.Unlock()
	l.lent.Add(amount)
	place.Release()
	return func() {
		l.lent.Add(-amount)
		p.mutex.Lock()
		defer p.mutex.Unlock()
		place.amount, place.taker.held, p.used = amount, place.taker.held+amount, p.used+amount
		p.reorder(place.taker)
	}
}
