package blockstore

import (
	"maps"
	"slices"
	"sort"
	"sync"
	"time"

	"ration/internal/column"
	"ration/internal/day"
)

// periodDays are the lengths of the periods that can have totals, the longest first. Each
// divides the one before, and a period starts at a multiple of its length.
var periodDays = []int{stripeDays, day.RunDays, 1}

const (
	// What a period has lost is halved this often, so a total is built only if it soon pays.
	sweepInterval = 15 * time.Second
	// A period that no scan has wanted for this many sweeps is forgotten, with its total.
	idleSweeps = 4
	// mostPeriods bounds those whose demand is counted, at about 150 bytes each.
	mostPeriods = 1 << 16
	// totalsParts gives totals this part of the memory that blocks may have, on top of it.
	totalsParts = 8
	wordBytes   = 8
)

// totals keeps exact totals of this node's blocks, for periods of days, so that a scan
// adds up a few cells of each in place of its rows.
//
// A period gets a total once scans have lost as much time for want of it as building it
// takes. A charged scan then builds it, in place of its own pass over the same blocks, and
// it is named by their loads. What is built, kept and dropped follows from requests and the
// schema, and never from rows. Nothing in use is dropped to make room.
type totals struct {
	limit  int64
	memory memory

	mutex    sync.Mutex
	kinds    map[totalKind]map[day.Range]*period
	periods  int
	bytes    int64   // of the totals that are kept or being built
	building *period // only one at a time, so that building takes at most one core
}

type totalKind struct {
	dataset  uint32
	revision int // of the schema, which gives the codes their meaning
	name     string
}

type period struct {
	lost  time.Duration // by scans that read its rows, as estimated
	idle  int           // sweeps since it was last wanted
	bytes int64         // set aside for its total
	total *total        // may be nil
}

// total is immutable once it is kept. Its words are valid only while it is reachable.
type total struct {
	days  day.Range
	loads []uint64 // by day
	words []uint64
}

func (t *total) isOf(keys []key) bool {
	return t != nil && slices.EqualFunc(t.loads, keys, func(load uint64, k key) bool { return load == k.load })
}

// division is how one scan gets each of its days: from a total that is kept, from the
// one that it builds, or from the rows.
type division struct {
	plan     *column.Totals
	kept     []*total
	building []key // may be nil
	rest     []key
}

// divide takes keys of one dataset, in order of day. If the result has days to
// build, the caller must end with built.
func (t *totals) divide(plan *column.Totals, revision int, keys []key) division {
	if plan == nil || len(keys) == 0 {
		return division{rest: keys}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	kind := totalKind{keys[0].dataset, revision, plan.Name}
	if t.kinds[kind] == nil && t.periods < mostPeriods {
		t.kinds[kind] = map[day.Range]*period{}
	}
	d := division{plan: plan}
	t.cover(&d, t.kinds[kind], keys, periodDays, true)
	return d
}

// cover gives each day to the longest period that has a total. If counts is set, the longest
// period that could have had one counts the time that is lost. It needs the mutex.
func (t *totals) cover(d *division, periods map[day.Range]*period, keys []key, lengths []int, counts bool) {
	if len(lengths) == 0 {
		d.rest = append(d.rest, keys...)
		return
	}
	for len(keys) > 0 {
		days := periodOf(keys[0].day, lengths[0])
		inside := keys[:sort.Search(min(len(keys), days.Len()), func(i int) bool { return keys[i].day > days.Last })]
		keys = keys[len(inside):]
		if len(inside) < days.Len() || !d.plan.Suits(days) {
			t.cover(d, periods, inside, lengths[1:], counts)
			continue
		}
		p := periods[days]
		if p == nil && counts && t.periods < mostPeriods {
			p = new(period)
			periods[days], t.periods = p, t.periods+1
		}
		if p != nil && p.total.isOf(inside) {
			p.idle, d.kept = 0, append(d.kept, p.total)
			continue
		}
		kept, rest := len(d.kept), len(d.rest)
		t.cover(d, periods, inside, lengths[1:], false)
		if p == nil || !counts {
			continue
		}
		p.idle, p.lost = 0, p.lost+d.plan.ScanTime(len(d.rest)-rest)
		if p.lost >= d.plan.BuildTime(days.Len()) && t.startBuilding(p, int64(d.plan.Words)*wordBytes) {
			d.building, d.kept, d.rest = inside, d.kept[:kept], d.rest[:rest]
		}
	}
}

// periodOf returns the period of some length that holds a day.
func periodOf(d day.Day, length int) day.Range {
	first := d - day.Day((int(d)%length+length)%length)
	return day.Range{First: first, Last: first + day.Day(length) - 1}
}

// startBuilding drops any total of other loads, and reports whether the caller may build. It needs the mutex.
func (t *totals) startBuilding(p *period, bytes int64) bool {
	if t.building != nil || t.bytes-p.bytes+bytes > t.limit {
		return false
	}
	t.bytes += bytes - p.bytes
	t.building, *p = p, period{bytes: bytes}
	return true
}

// built ends the building of a total, which is nil if that failed.
func (t *totals) built(whole *total) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.building
	t.building, p.total, p.lost, p.idle = nil, whole, 0, 0
	if whole == nil {
		t.bytes, p.bytes = t.bytes-p.bytes, 0
	}
}

func (t *totals) usedBytes() int64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.bytes
}

func (s *Store) sweepTotals() {
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-time.After(sweepInterval):
			s.totals.sweep()
		}
	}
}

func (t *totals) sweep() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, periods := range t.kinds {
		for days, p := range periods {
			p.lost, p.idle = p.lost/2, p.idle+1
			if p.idle > idleSweeps && p != t.building {
				t.bytes, t.periods = t.bytes-p.bytes, t.periods-1
				delete(periods, days)
			}
		}
	}
	maps.DeleteFunc(t.kinds, func(_ totalKind, periods map[day.Range]*period) bool { return len(periods) == 0 })
}
