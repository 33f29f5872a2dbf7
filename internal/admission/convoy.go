package admission

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Convoys gathers work that is cheaper when it is done together. A convoy is some waiting items of
// one class, which share one turn on a core. It leaves if none of its class is under way, or if there are
// fewer convoys than cores and no work waits for one. So items gather only while the cores are busy.
//
// Nothing that a caller can see follows from the time that one item takes. journal/convoys.md relies on that.
type Convoys[Item any] struct {
	cores *Cores
	seats int
	drive func(*Turn, []Item)

	mutex    sync.Mutex
	waiting  []*rider[Item] // the oldest first
	underWay []int          // the class of each convoy
}

// An item that has waited so long no longer lets busy cores hold it back. The convoy before it may be one that others keep passing.
const boardingPatience = 100 * time.Millisecond

type rider[Item any] struct {
	arrived  time.Time
	item     Item
	class    int
	user     *coreUser
	estimate time.Duration
	giveUp   func()             // is set when it gets a seat
	part     chan time.Duration // gets its part of the convoy's time, at the end
}

// NewConvoys returns convoys of up to so many items. drive does their work, and may stop once the turn fails.
func NewConvoys[Item any](cores *Cores, seats int, drive func(*Turn, []Item)) *Convoys[Item] {
	return &Convoys[Item]{cores: cores, seats: seats, drive: drive}
}

// Ride returns when the item's convoy has ended, or when the context does before the item has a seat.
// The convoy's time is divided by the items' estimates, which must be positive. Ride returns this
// item's part, which counts against its user's share.
func (c *Convoys[Item]) Ride(ctx context.Context, class int, estimate time.Duration, item Item) (time.Duration, error) {
	r := &rider[Item]{item: item, class: class, user: c.cores.userOf(UserOf(ctx)), estimate: estimate, part: make(chan time.Duration, 1)}
	if err := r.user.share.rest(ctx, r.user.share.spend(time.Now(), 0)); err != nil {
		return 0, err
	}
	c.mutex.Lock()
	r.arrived, c.waiting = time.Now(), append(c.waiting, r)
	c.dispatch()
	c.mutex.Unlock()

	select {
	case part := <-r.part:
		return part, context.Cause(ctx)
	case <-ctx.Done():
	}
	c.mutex.Lock()
	c.waiting = slices.DeleteFunc(c.waiting, func(other *rider[Item]) bool { return other == r })
	giveUp := r.giveUp
	c.mutex.Unlock()
	if giveUp != nil {
		giveUp()
		<-r.part
	}
	return 0, context.Cause(ctx)
}

// dispatch starts every convoy that may leave. It needs the mutex.
func (c *Convoys[Item]) dispatch() {
	for {
		first := slices.IndexFunc(c.waiting, func(r *rider[Item]) bool {
			hasRoom := len(c.underWay) < c.cores.count && (!c.cores.Contended() || time.Since(r.arrived) >= boardingPatience)
			return hasRoom || !slices.Contains(c.underWay, r.class)
		})
		if first < 0 {
			return
		}
		riders := c.board(c.waiting[first].class)
		c.underWay = append(c.underWay, riders[0].class)
		go c.run(c.turnOf(riders), riders)
	}
}

// board takes a class's next riders from those who wait. Every user gets a seat before any gets a second.
func (c *Convoys[Item]) board(class int) (riders []*rider[Item]) {
	counts, places := map[*coreUser]int{}, map[*rider[Item]]int{}
	for _, r := range c.waiting {
		if r.class == class {
			counts[r.user]++
			riders, places[r] = append(riders, r), counts[r.user]
		}
	}
	slices.SortStableFunc(riders, func(a, b *rider[Item]) int { return places[a] - places[b] })
	riders = riders[:min(len(riders), c.seats)]
	c.waiting = slices.DeleteFunc(c.waiting, func(r *rider[Item]) bool { return slices.Contains(riders, r) })
	return riders
}

// turnOf returns a turn that fails once all riders have given up. It queues as the
// lightest of their users, so that nobody waits behind another's flood.
func (c *Convoys[Item]) turnOf(riders []*rider[Item]) *Turn {
	now := time.Now()
	lightest := slices.MinFunc(riders, func(a, b *rider[Item]) int { return cmp.Compare(a.user.share.ahead(now), b.user.share.ahead(now)) })
	ctx, cancel := context.WithCancel(For(context.Background(), lightest.user.id))
	var gone atomic.Int64
	giveUp := func() {
		if int(gone.Add(1)) == len(riders) {
			cancel()
		}
	}
	for _, r := range riders {
		r.giveUp = giveUp
	}
	return &Turn{cores: c.cores, ctx: ctx, isShared: true}
}

func (c *Convoys[Item]) run(turn *Turn, riders []*rider[Item]) {
	items, estimates := make([]Item, len(riders)), 0.0
	for i, r := range riders {
		items[i], estimates = r.item, estimates+float64(r.estimate)
	}
	c.drive(turn, items)
	turn.End()
	for _, r := range riders {
		part := time.Duration(float64(turn.owed) * float64(r.estimate) / estimates)
		r.user.share.spend(time.Now(), c.cores.shareOf(part))
		r.part <- part
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	at := slices.Index(c.underWay, riders[0].class)
	c.underWay = slices.Delete(c.underWay, at, at+1)
	c.dispatch()
}
