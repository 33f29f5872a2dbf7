package blockstore

import (
	"iter"

	"ration/internal/day"
)

// index maps keys to copies, with one map entry for a run of days. A map entry
// for each block would cost a wide scan a cache miss or two per block before it
// could begin. The copies of one day, from different loads, form a list.
type index map[runKey]*[day.RunDays]*blockCopy

type runKey struct {
	dataset uint32
	run     day.Run
}

func (k key) run() runKey { return runKey{k.dataset, k.day.Run()} }

// link returns the pointer that leads to a key's copy, or would lead to it.
func link(days *[day.RunDays]*blockCopy, k key) **blockCopy {
	next := &days[k.day-k.day.Run().Days().First]
	for *next != nil && (*next).key.load != k.load {
		next = &(*next).sameDay
	}
	return next
}

// lookUp yields each key with its copy, or with nil.
func (x index) lookUp(keys []key) iter.Seq2[key, *blockCopy] {
	return func(yield func(key, *blockCopy) bool) {
		var days *[day.RunDays]*blockCopy
		for i, k := range keys {
			if i == 0 || k.run() != keys[i-1].run() {
				days = x[k.run()]
			}
			var found *blockCopy
			if days != nil {
				found = *link(days, k)
			}
			if !yield(k, found) {
				return
			}
		}
	}
}

// put adds a copy, in place of any with the same key.
func (x index) put(c *blockCopy) {
	if x[c.key.run()] == nil {
		x[c.key.run()] = new([day.RunDays]*blockCopy)
	}
	at := link(x[c.key.run()], c.key)
	if *at != nil {
		c.sameDay = (*at).sameDay
	}
	*at = c
}

// remove takes out a copy that was once put, and reports whether it was still there.
func (x index) remove(c *blockCopy) bool {
	at := link(x[c.key.run()], c.key)
	if *at != c {
		return false
	}
	*at = c.sameDay
	return true
}

func (x index) all(yield func(*blockCopy) bool) {
	for _, days := range x {
		for _, c := range days {
			for ; c != nil; c = c.sameDay {
				if !yield(c) {
					return
				}
			}
		}
	}
}
