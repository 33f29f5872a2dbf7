package budget

import (
	"math"
	"slices"

	"ration/internal/day"
	"ration/internal/privacy"
)

// A place numbers the days of one shard's runs, without gaps for the runs of others.
type place = int32

// endOfTime is after every place.
const endOfTime = math.MaxInt32

// A curve has an amount for each place. It takes memory only where the amount changes, so a claim on a century costs it no more than one on a week.
type curve struct {
	// Each amount holds from its start until the next, and differs from the one before it. Before the first it is 0.
	starts  []place
	amounts []privacy.Rho
}

// after returns the number of the first step that starts after a place.
func (c *curve) after(at place) int {
	step, isStart := slices.BinarySearch(c.starts, at)
	if isStart {
		return step + 1
	}
	return step
}

// before returns the amount that a step follows.
func (c *curve) before(step int) privacy.Rho {
	if step == 0 {
		return 0
	}
	return c.amounts[step-1]
}

func (c *curve) at(at place) privacy.Rho { return c.before(c.after(at)) }

func (c *curve) largest() (most privacy.Rho) {
	for _, amount := range c.amounts {
		most = max(most, amount)
	}
	return most
}

// read copies the amounts of the run that starts at a place.
func (c *curve) read(start place, into *amounts) {
	step := c.after(start)
	amount, i := c.before(step), 0
	for ; step < len(c.starts) && c.starts[step] < start+day.RunDays; step++ {
		for end := int(c.starts[step] - start); i < end; i++ {
			into[i] = amount
		}
		amount = c.amounts[step]
	}
	for ; i < day.RunDays; i++ {
		into[i] = amount
	}
}

// write replaces the amounts of the run that starts at a place.
func (c *curve) write(start place, run *amounts) {
	end := start + day.RunDays
	from, to := c.after(start-1), c.after(end)
	next := curve{make([]place, 0, day.RunDays+1), make([]privacy.Rho, 0, day.RunDays+1)}
	last := c.before(from)
	for i, amount := range run {
		if amount != last {
			next.starts, next.amounts, last = append(next.starts, start+place(i)), append(next.amounts, amount), amount
		}
	}
	if following := c.before(to); following != last {
		next.starts, next.amounts = append(next.starts, end), append(next.amounts, following)
	}
	c.starts, c.amounts = slices.Replace(c.starts, from, to, next.starts...), slices.Replace(c.amounts, from, to, next.amounts...)
}

// split makes a step start at a place, and returns its number.
func (c *curve) split(at place) int {
	step, isStart := slices.BinarySearch(c.starts, at)
	if !isStart {
		c.starts, c.amounts = slices.Insert(c.starts, step, at), slices.Insert(c.amounts, step, c.before(step))
	}
	return step
}

// join removes a step if it changes nothing.
func (c *curve) join(step int) {
	if c.amounts[step] == c.before(step) {
		c.starts, c.amounts = slices.Delete(c.starts, step, step+1), slices.Delete(c.amounts, step, step+1)
	}
}

// add adds to the amounts from one place until another.
func (c *curve) add(start, end place, amount privacy.Rho) {
	if amount == 0 || start >= end {
		return
	}
	from := c.split(start)
	to := c.split(end)
	for step := range c.amounts[from:to] {
		c.amounts[from+step] += amount
	}
	c.join(to)
	c.join(from)
}

// addChanges adds each of some changes to all places from its own on. The first is at start.
func (c *curve) addChanges(start place, changes []int64) {
	for i, change := range changes {
		c.add(start+place(i), endOfTime, privacy.Rho(change))
	}
}

// limit lowers the amounts from one place until another to a most, which no other amount passes.
// It reports each place whose difference from the place before it has thereby changed.
func (c *curve) limit(start, end place, most privacy.Rho, altered func(place)) {
	from, to := c.after(start-1), c.after(end)
	kept, wasLowered := from, false
	for step := from; step < to; step++ {
		at, amount := c.starts[step], c.amounts[step]
		if wasLowered || amount > most {
			altered(at)
		}
		if wasLowered, amount = amount > most, min(amount, most); amount != c.before(kept) {
			c.starts[kept], c.amounts[kept] = at, amount
			kept++
		}
	}
	c.starts, c.amounts = slices.Delete(c.starts, kept, to), slices.Delete(c.amounts, kept, to)
}
