package admission

import (
	"context"
	"time"
)

// A short job never waits behind long ones. So each pool that a job holds while it scans is graded: medium work may
// fill only a part of it, and long work only a part of that. Each part is a Pool of its own, and work
// takes the innermost first. Long work thus queues in its own line, and is in nobody else's. See journal/room-for-short-jobs.md.

// Length grades work by an estimate of its time, which follows from public and noisy numbers alone.
type Length uint8

// The lengths, from the shortest up.
const (
	Short Length = iota
	Medium
	Long
)

// The most time on one core that work of these lengths is expected to take. Nearly all of the cohort mix is short,
// since a longer job must be planned before it can be refused.
const mostShortTime, mostMediumTime = 250 * time.Millisecond, 3 * time.Second

// LengthOf grades work that is expected to take one core this long.
func LengthOf(estimate time.Duration) Length {
	switch {
	case estimate <= mostShortTime:
		return Short
	case estimate <= mostMediumTime:
		return Medium
	}
	return Long
}

// newGradedPool is given what all work may hold, and then what that of each further length, or a greater one, may.
func newGradedPool(capacities ...int64) *Pool {
	p := NewPool(capacities[0])
	if len(capacities) > 1 {
		p.longer = newGradedPool(capacities[1:]...)
	}
	return p
}

// newPoolKeeping returns a graded pool in which each length has some room that no longer work takes.
func newPoolKeeping(room, capacity int64) *Pool {
	return newGradedPool(capacity, capacity-room, capacity-2*room)
}

// IsLarge reports whether an amount is too large for the room that longer work leaves. A pool that is resized must be asked only about 1.
func (p *Pool) IsLarge(amount int64) bool {
	return amount > 1 && p.longer != nil && 2*amount > p.capacity-p.longer.capacity
}

// TakeFor is Take for work of some length. A large amount would fill the room for short work, or hold up
// its line for as long as longer work lasts. So it counts as medium if it is free at once, and otherwise as long.
func (p *Pool) TakeFor(ctx context.Context, length Length, amount int64) (*Allotment, error) {
	if length < Long && p.IsLarge(amount) {
		if allotment := p.TryTakeFor(ctx, Medium, amount); allotment != nil {
			return allotment, nil
		}
		length = Long
	}
	return p.takeInward(length, amount, func(part *Pool, amount int64) (*Allotment, error) { return part.Take(ctx, amount) })
}

// TryTakeFor is TryTake for work of some length.
func (p *Pool) TryTakeFor(ctx context.Context, length Length, amount int64) *Allotment {
	allotment, _ := p.takeInward(length, amount, func(part *Pool, amount int64) (*Allotment, error) { return part.TryTake(ctx, amount), nil })
	return allotment
}

// takeInward takes an amount of each part that work of some length counts in, or of none.
func (p *Pool) takeInward(length Length, amount int64, take func(*Pool, int64) (*Allotment, error)) (*Allotment, error) {
	if length == Short || p.longer == nil {
		return take(p, amount)
	}
	inner, err := p.longer.takeInward(length-1, amount, take)
	if inner == nil {
		return nil, err
	}
	allotment, err := take(p, inner.amount)
	if allotment == nil {
		inner.Release()
		return nil, err
	}
	allotment.inner = inner
	return allotment, nil
}

// TryLengthen makes an allotment one for work of at least some length. It reports whether there was room.
// Only the allotment's one holder may call it.
func (h *Allotment) TryLengthen(ctx context.Context, length Length) bool {
	if length == Short || h.pool.longer == nil {
		return true
	} else if h.inner != nil {
		return h.inner.TryLengthen(ctx, length-1)
	}
	h.inner = h.pool.longer.TryTakeFor(ctx, length-1, h.amount)
	return h.inner != nil
}

// hasLongWork reports whether a user holds or awaits any of the pool's innermost part.
func (p *Pool) hasLongWork(user uint32) bool {
	if p.longer != nil {
		return p.longer.hasLongWork(user)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	h := p.takers[user]
	return h != nil && (h.held > 0 || len(h.takes) > 0)
}
