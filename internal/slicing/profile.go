package slicing

import (
	"iter"
	"math"
	"slices"
	"sort"
	"sync"

	"ration/internal/day"
	"ration/internal/privacy"
)

// A Profile has an amount for every day, as the steps at which it changes. It is 0 before the
// first step and after the last. So one charge on ten years takes two steps, and not 3,650 amounts.
type Profile []Step

// A Step's amount holds from its day until the next step.
type Step struct {
	Day    day.Day
	Amount privacy.Rho
}

// AllDays has every day that a Profile can.
var AllDays = day.Range{First: math.MinInt32, Last: math.MaxInt32 - 1}

// At returns a day's amount.
func (p Profile) At(d day.Day) privacy.Rho {
	if p == nil {
		return 0
	}
	return p.lookUp(d)
}

func (p Profile) lookUp(d day.Day) privacy.Rho { return p.before(p.stepAfter(d)) }

// stepAfter returns the index of the first step that is later than a day.
func (p Profile) stepAfter(d day.Day) int {
	return sort.Search(len(p), func(i int) bool { return p[i].Day > d })
}

// before returns the amount that holds until the step at an index.
func (p Profile) before(index int) privacy.Rho {
	if index == 0 {
		return 0
	}
	return p[index-1].Amount
}

// Stretches yields each range of days that has one amount, other than 0.
func (p Profile) Stretches() iter.Seq2[day.Range, privacy.Rho] {
	return func(yield func(day.Range, privacy.Rho) bool) {
		for i, step := range p {
			if step.Amount != 0 && !yield(day.Range{First: step.Day, Last: p[i+1].Day - 1}, step.Amount) {
				return
			}
		}
	}
}

// then appends a step, unless it would change nothing.
func (p Profile) then(d day.Day, amount privacy.Rho) Profile {
	if amount == p.before(len(p)) {
		return p
	}
	return append(p, Step{d, amount})
}

func sum(a, b privacy.Rho) privacy.Rho        { return a + b }
func difference(a, b privacy.Rho) privacy.Rho { return a - b }
func larger(a, b privacy.Rho) privacy.Rho     { return max(a, b) }

// combine returns a new Profile that has join of two amounts on each of some days, and 0 on the others.
func combine(a, b Profile, days day.Range, join func(a, b privacy.Rho) privacy.Rho) Profile {
	return appendJoined(nil, a, b, days, join).then(days.Last+1, 0)
}

// appendJoined appends the steps that combine has on those days.
func appendJoined(joined, a, b Profile, days day.Range, join func(a, b privacy.Rho) privacy.Rho) Profile {
	i, j := a.stepAfter(days.First), b.stepAfter(days.First)
	for d := days.First; d <= days.Last; {
		joined, d = joined.then(d, join(a.before(i), b.before(j))), days.Last+1
		if i < len(a) {
			d = min(d, a[i].Day)
		}
		if j < len(b) && b[j].Day <= d {
			d = b[j].Day
			j++
		}
		if i < len(a) && a[i].Day == d {
			i++
		}
	}
	return joined
}

// within returns a copy that is 0 outside some days.
func (p Profile) within(days day.Range) Profile { return combine(p, nil, days, sum) }

var scratchProfiles = sync.Pool{New: func() any { return new(Profile) }}

// update is combine, except that the other days keep p's amounts. It reuses p's memory, and a or b may be p.
func (p Profile) update(a, b Profile, days day.Range, join func(a, b privacy.Rho) privacy.Rho) Profile {
	from := sort.Search(len(p), func(i int) bool { return p[i].Day >= days.First })
	to := p.stepAfter(days.Last + 1)
	steps := scratchProfiles.Get().(*Profile)
	defer scratchProfiles.Put(steps)
	*steps = append((*steps)[:0], Step{Amount: p.before(from)}) // only for the next step to be compared with
	*steps = appendJoined(*steps, a, b, days, join).then(days.Last+1, p.before(to))
	return slices.Replace(p, from, to, (*steps)[1:]...)
}
