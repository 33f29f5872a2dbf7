package slicing

import (
	"iter"
	"maps"
	"slices"

	"ration/internal/day"
	"ration/internal/privacy"
)

// Counters has an amount for each value of one column on each day. The zero value has all at 0.
//
// The simple version is a table of values by days. For 74,000 codes and ten years that is 2 GB,
// and ending a hold means searching it for each day's largest counter. So Counters is a binary
// tree over the values, with only the nodes that charges have named, and those where their paths part.
//
// The invariants:
//
//   - A value's counter is the sum of the own amounts of the nodes whose Spans have it.
//   - No own amount is negative. A caller takes away only what it has added, on the same slice.
//   - A node that is not stale has the largest counter under it, without what is above it.
//
// A charge therefore takes memory for the ends of its ranges and of its days, and not for their lengths.
type Counters struct {
	root    *node
	steps   int64
	changed map[Span]bool // whose own amounts Changes has yet to yield
}

type node struct {
	span         Span
	own, largest Profile
	halves       [2]*node
	stale        bool // largest is out of date, and so is that of every node above
}

// Add adds an amount to a slice's counters on some days, and returns the change in each day's largest counter.
func (c *Counters) Add(slice Slice, days day.Range, amount privacy.Rho) Profile {
	before, added := c.Largest().within(days), Profile{{days.First, amount}, {days.Last + 1, 0}}
	for _, r := range slice.Ranges() {
		for span := range r.spans() {
			c.Include(span, added)
			c.noteChange(span)
		}
	}
	c.root = c.root.refresh(days)
	return combine(c.Largest(), before, days, difference)
}

// Largest returns each day's largest counter. It lasts until the counters next change.
func (c *Counters) Largest() Profile {
	c.root = c.root.refresh(AllDays) // after Include
	return c.root.largestOrNil()
}

// LargestIn returns the largest of a slice's counters. It is right only on the days given, and lasts until the counters next change.
func (c *Counters) LargestIn(slice Slice, days day.Range) Profile {
	c.root = c.root.refresh(AllDays)
	return c.root.largestAmong(slice.Ranges(), days)
}

// Slack returns how much could be added to a slice on each of some days before that raised the
// day's largest counter, or most if that is less.
func (c *Counters) Slack(slice Slice, days day.Range, most privacy.Rho) Profile {
	return combine(c.Largest(), c.LargestIn(slice, days), days, differenceUpTo(most))
}

// Clear sets every counter of some days to 0.
func (c *Counters) Clear(days day.Range) {
	for span := range maps.Collect(c.All(days)) {
		n := c.reach(span)
		c.setOwn(n, n.own.update(nil, nil, days, sum))
		c.noteChange(span)
	}
	c.root = c.root.refresh(days)
}

// Copy returns counters that are the same on some days, and 0 on the others.
func (c *Counters) Copy(days day.Range) *Counters {
	copied := new(Counters)
	for span, own := range c.All(days) {
		copied.Include(span, own)
		copied.noteChange(span)
	}
	return copied
}

// All yields parts, in order, from which Include makes counters that are the same on some days.
func (c *Counters) All(days day.Range) iter.Seq2[Span, Profile] {
	return func(yield func(Span, Profile) bool) {
		c.root = c.root.refresh(AllDays)
		c.root.walk(days, func(Span) bool { return true }, yield)
	}
}

// Changes calls put, in order, with each part that has changed since the last call. A part that
// has gone is empty. The Profile lasts until the counters next change.
func (c *Counters) Changes(put func(Span, Profile)) {
	for _, span := range slices.Sorted(maps.Keys(c.changed)) {
		n := c.root
		for n != nil && n.span != span {
			n = n.halves[n.span.half(span)]
		}
		if n == nil {
			put(span, nil)
		} else {
			put(span, n.own)
		}
	}
	c.changed = nil
}

// Include adds a part that All or Changes gave. Any order will do.
func (c *Counters) Include(span Span, part Profile) {
	if len(part) > 0 {
		n := c.reach(span)
		c.setOwn(n, n.own.update(n.own, part, day.Range{First: part[0].Day, Last: part[len(part)-1].Day - 1}, sum))
	}
}

// Steps returns the number of steps in all the parts, which the counters' memory follows.
func (c *Counters) Steps() int64 { return c.steps }

func (c *Counters) setOwn(n *node, own Profile) {
	c.steps += int64(len(own) - len(n.own))
	n.own = own
}

func (c *Counters) noteChange(span Span) {
	if c.changed == nil {
		c.changed = map[Span]bool{}
	}
	c.changed[span] = true
}

// reach returns a Span's node, which it makes if need be, and marks the path to it stale.
func (c *Counters) reach(span Span) *node {
	for link := &c.root; ; link = &(*link).halves[(*link).span.half(span)] {
		if below := *link; below == nil {
			*link = &node{span: span}
		} else if both := enclosing(below.span, span); both != below.span {
			*link = &node{span: both, largest: slices.Clone(below.largest)}
			(*link).halves[both.half(below.span)] = below
		}
		if (*link).stale = true; (*link).span == span {
			return *link
		}
	}
}

func (n *node) largestOrNil() Profile {
	if n == nil {
		return nil
	}
	return n.largest
}

// refresh brings a subtree up to date that is stale only on some days. It returns the subtree
// without the nodes that no longer serve.
func (n *node) refresh(days day.Range) *node {
	if n == nil || !n.stale {
		return n
	}
	low, high := n.halves[0].refresh(days), n.halves[1].refresh(days)
	switch {
	case len(n.own) == 0 && low == nil:
		return high
	case len(n.own) == 0 && high == nil:
		return low
	}
	n.halves, n.stale = [2]*node{low, high}, false
	n.largest = n.largest.update(low.largestOrNil(), high.largestOrNil(), days, larger)
	if len(n.own) > 0 {
		n.largest = n.largest.update(n.largest, n.own, days, sum)
	}
	return n
}

// largestAmong is largest for just the values in some ranges. It is right only on the days given.
func (n *node) largestAmong(ranges []Range, days day.Range) Profile {
	if n == nil {
		return nil
	}
	switch ranges = n.span.touching(ranges); {
	case len(ranges) == 0:
		return nil
	case ranges[0].covers(n.span):
		return n.largest
	}
	both := func(a, b Profile, join join) Profile {
		switch {
		case len(a) == 0:
			return b
		case len(b) == 0:
			return a
		}
		return combine(a, b, days, join)
	}
	return both(n.own, both(n.halves[0].largestAmong(ranges, days), n.halves[1].largestAmong(ranges, days), larger), sum)
}

// walk yields a subtree's parts. One that it may not enter is a single part, with its largest counter.
func (n *node) walk(days day.Range, enter func(Span) bool, yield func(Span, Profile) bool) bool {
	largest := n.largestOrNil().within(days)
	if len(largest) == 0 {
		return true
	}
	if !enter(n.span) {
		return yield(n.span, largest)
	}
	own := n.own.within(days)
	return n.halves[0].walk(days, enter, yield) && (len(own) == 0 || yield(n.span, own)) && n.halves[1].walk(days, enter, yield)
}
