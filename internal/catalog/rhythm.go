package catalog

import (
	"slices"
	"time"

	"ration/internal/day"
)

// A load ends its days' shared tables, so their buyer needs to know which loads are still to come.
// It expects each table to be loaded as it was on recent nights.

const (
	// nightsKept is how many of a table's nights are remembered.
	nightsKept = 13
	// A night that adds more than mostNewDays loads history, and one that adds none, or goes back over more than mostLateDays, corrects it.
	mostNewDays, mostLateDays = 7, 31
	// Once this many nights are known, the one that went furthest back is taken for an exception.
	nightsForAnException = 7
	// A source is usual on a day if it has loaded one of the usualDays before, and no steward has said whether to expect it.
	usualDays = 3
)

// A night is a run of one table's loads. It ends after half a day, or when a second of its loads would add a newer day.
// A load is late for a day that already had all of its expected sources, unless the day lacked a usual one and this is it.
type night struct {
	began, ended   time.Time
	before, newest day.Day // the table's newest day before the night, and after it
	hasLate        bool
	oldestLate     day.Day
}

// noteNight counts a load that is about to be added.
func (d *Dataset) noteNight(load *Load) {
	if load.CreatesNoDay() {
		return
	}
	nights, at := slices.Clone(d.nights[load.Table]), time.UnixMilli(load.unixMillis)
	tonight := night{began: at, before: load.Days.First - 1, newest: load.Days.First - 1}
	if len(nights) > 0 {
		last := nights[len(nights)-1]
		tonight.before, tonight.newest = last.newest, last.newest
		if at.Sub(last.began).Abs() < d.NightLength() && (load.Days.Last <= last.newest || last.newest == last.before) {
			tonight, nights = last, nights[:len(nights)-1]
		}
	}
	tonight.ended, tonight.newest = at, max(tonight.newest, load.Days.Last)
	for of := load.Days.Last; of >= load.Days.First && tonight.newest-load.Days.First <= mostLateDays; of-- {
		if (!tonight.hasLate || of < tonight.oldestLate) && d.HasExpectedSources(load.Table, of) && !d.isUsualArrival(load, of) {
			tonight.hasLate, tonight.oldestLate = true, of
		}
	}
	d.nights = withKey(d.nights, load.Table, append(nights[max(0, len(nights)+1-nightsKept):], tonight))
}

// BackfillsUntil returns when the newest day will have come to rest, if several loads within a night's length have moved it
// by nightsKept days or more. Otherwise it returns the zero time.
func (d *Dataset) BackfillsUntil() (until time.Time) {
	last := d.FirstLoadedAt(d.Newest)
	if time.Until(last) > d.DayLength() { // some clock is wrong
		return until
	}
	for _, nights := range d.nights {
		steps, days := 0, day.Day(0)
		for _, n := range nights {
			if n.newest > n.before && last.Sub(n.began) < d.NightLength() && !d.FirstLoadedAt(n.newest).Before(n.began) {
				steps, days = steps+1, days+n.newest-n.before
			}
		}
		if steps > 1 && days >= nightsKept {
			return last.Add(d.NightLength())
		}
	}
	return until
}

// DayLength returns how long the scheduler takes a day to be.
func (d *Dataset) DayLength() time.Duration {
	return time.Duration(d.Settings.DayMillis()) * time.Millisecond
}

// NightLength returns the longest that a night's loads are taken to last.
func (d *Dataset) NightLength() time.Duration { return d.DayLength() / 2 }

// LacksUsualSource reports whether a usual source has yet to load a table on a day.
func (d *dayIndex) LacksUsualSource(table int, of day.Day) bool {
	return len(d.usualLacking(table, of)) > 0
}

func (d *dayIndex) isUsualArrival(load *Load, of day.Day) bool {
	return slices.Contains(d.usualLacking(load.Table, of), load.Source)
}

func (d *dayIndex) usualLacking(table int, of day.Day) (sources []uint32) {
	for _, today := range d.eachDay(day.Range{First: of, Last: of}) {
		for _, before := range d.eachDay(day.Range{First: of - usualDays, Last: of - 1}) {
			for feed := range before.arrived.without(today.arrived) {
				if f := d.feeds[feed]; f.table == table && f.source != 0 && !d.expected.statedFeeds().has(feed) {
					sources = append(sources, f.source)
				}
			}
		}
	}
	return sources
}

// Rhythm says which loads a table can still expect.
type Rhythm struct {
	// Nightly is how many of the newest days a night with late loads covers. It is 3 if those go back over two earlier days.
	Nightly int
	// BusyUntil is when tonight's loads should be over. It is the zero time if no more late ones are expected tonight.
	BusyUntil time.Time
}

// Settling returns how many of the newest days may be loaded again. The oldest of tonight's days
// is among them if a night has several loads, since nobody knows which is the last.
func (r Rhythm) Settling() int {
	if r.BusyUntil.IsZero() {
		return max(0, r.Nightly-1)
	}
	return r.Nightly
}

// RhythmOf goes by the nights that went furthest back, since a load that nobody expected wastes far more budget than caution does.
func (d *dayIndex) RhythmOf(table int) (rhythm Rhythm) {
	var covered []int
	var lengths []time.Duration
	for _, n := range d.nights[table] {
		days, length := 0, time.Duration(0)
		if n.hasLate {
			days, length = int(n.newest-n.oldestLate)+1, n.ended.Sub(n.began)
		}
		if added := n.newest - n.before; added > 0 && added <= mostNewDays {
			covered, lengths = append(covered, days), append(lengths, length)
		}
	}
	if covered == nil {
		return rhythm
	}
	slices.Sort(covered)
	slices.Sort(lengths)
	rhythm.Nightly = covered[len(covered)-1-len(covered)/nightsForAnException]
	tonight, usual := d.nights[table][len(d.nights[table])-1], lengths[len(lengths)/2]
	if usual > 0 || tonight.hasLate && tonight.ended.After(tonight.began) {
		rhythm.BusyUntil = tonight.began.Add(max(usual, tonight.ended.Sub(tonight.began)))
	}
	return rhythm
}
