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
	low := 0
	for high := len(p); low < high; { // sort.Search makes a call for each comparison
		if middle := (low + high) / 2; p[middle].Day > d {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return low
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

// A join makes one amount of two. It is not a func, since a call for each step would take most of a charge's time.
type join struct {
	isLarger bool
	// Otherwise it is the first plus sign times the second, but at most limit.
	sign, limit privacy.Rho
}

var (
	sum        = join{sign: 1, limit: math.MaxInt64}
	difference = differenceUpTo(math.MaxInt64)
	larger     = join{isLarger: true}
)

func differenceUpTo(limit privacy.Rho) join { return join{sign: -1, limit: limit} }

func (j join) of(a, b privacy.Rho) privacy.Rho {
	if j.isLarger {
		return max(a, b)
	}
	return min(a+j.sign*b, j.limit)
}

// combine returns a new Profile that has join of two amounts on each of some days, and 0 on the others.
func combine(a, b Profile, days day.Range, join join) Profile {
	return appendJoined(nil, a, b, days, join).then(days.Last+1, 0)
}

// appendJoined appends the steps that combine has on those days, and leaves room for one more.
func appendJoined(joined, a, b Profile, days day.Range, join join) Profile {
	if days.First > days.Last {
		return joined
	}
	i, j := a.stepAfter(days.First), b.stepAfter(days.First)
	ofA, ofB, last, length := a.before(i), b.before(j), joined.before(len(joined)), len(joined)
	a, b = a[i:a.stepAfter(days.Last)], b[j:b.stepAfter(days.Last)]
	joined = slices.Grow(joined, len(a)+len(b)+2)
	joined = joined[:cap(joined)]
	for d := days.First; d <= days.Last; {
		amount := join.of(ofA, ofB)
		if joined[length] = (Step{d, amount}); amount != last {
			length++
		}
		if last, d = amount, days.Last+1; len(a) > 0 {
			d = a[0].Day
		}
		if len(b) > 0 && b[0].Day <= d {
			d, ofB, b = b[0].Day, b[0].Amount, b[1:]
		}
		if len(a) > 0 && a[0].Day == d {
			ofA, a = a[0].Amount, a[1:]
		}
	}
	return joined[:length]
}

// within returns a copy that is 0 outside some days.
func (p Profile) within(days day.Range) Profile { return combine(p, nil, days, sum) }

var scratchProfiles = sync.Pool{New: func() any { return new(Profile) }}

// update is combine, except that the other days keep p's amounts. It reuses p's memory, and a or b may be p.
func (p Profile) update(a, b Profile, days day.Range, join join) Profile {
	from := sort.Search(len(p), func(i int) bool { return p[i].Day >= days.First })
	to := p.stepAfter(days.Last + 1)
	steps := scratchProfiles.Get().(*Profile)
	defer scratchProfiles.Put(steps)
	*steps = append((*steps)[:0], Step{Amount: p.before(from)}) // only for the next step to be compared with
	*steps = appendJoined(*steps, a, b, days, join).then(days.Last+1, p.before(to))
	return slices.Replace(p, from, to, (*steps)[1:]...)
}
