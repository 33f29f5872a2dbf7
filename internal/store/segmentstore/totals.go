package segmentstore

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"time"

	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/schema"
	"ration/internal/totals"
)

// stretchDays are the lengths of the stretches that can have totals, the longest first. Each
// divides the one before, and a stretch starts at a multiple of its length.
var stretchDays = []int{4 * day.RunDays, day.RunDays}

const (
	// What a kind has lost is halved after each sweepInterval, so a total is built only if it soon pays.
	sweepInterval = time.Minute
	// A total is dropped once no scan has used it for this many sweeps.
	idleSweeps = 10
	// mostKinds bounds those whose losses are counted, at about 200 bytes each.
	mostKinds = 1 << 15
	// totalsParts gives totals at most this part of the memory that columns may have.
	totalsParts = 8
	wordBytes   = 8
	// Building keeps its core, so it may have only one of builderParts of them, and no job does it with a longer delay than this.
	builderParts, longestBuildDelay = 2, 250 * time.Millisecond
)

// totalsCache keeps exact totals of stretches of days, so that a scan adds up a few cells of each in place of its rows.
// What is built, kept and dropped follows from requests, loads and the schema, and never from rows.
// Nothing in use is dropped to make room. journal/running-totals.md has the arguments.
type totalsCache struct {
	limitBytes   int64
	mostBuilders int
	isEager      bool // see limits

	mutex    sync.Mutex
	kinds    map[kindKey]*totalKind
	bytes    int64 // of the totals that are kept or being built
	builders int
}

// A kindKey is the same for the scans that can use the same totals.
type kindKey struct {
	dataset       uint32
	revision      *schema.Dataset // not its number, which a rollback can give out again
	table         int
	buckets, name string
}

type totalKind struct {
	lost   time.Duration // by scans for want of totals, as estimated, and not yet spent on one
	totals map[day.Range]*total
}

// A total is of some days' rows after one load. Its words are valid only while it is reachable.
type total struct {
	days             day.Range
	version, history uint64 // of the load
	bytes            int64
	idle             int      // sweeps since it was last used
	words            []uint64 // nil while it is being built
}

func (t *total) isOf(last *catalog.Load) bool {
	return last != nil && last.Version == t.version && last.History == t.history
}

// A division says which days a scan gets from totals. It reads the rows of all others.
type division struct {
	plan     *totals.Plan
	key      kindKey
	kept     []*total
	building *total // may be nil
}

func (d *division) keeps(of day.Day) bool {
	return slices.ContainsFunc(d.kept, func(t *total) bool { return t.days.Contains(of) })
}

func (d *division) builds(of day.Day) bool { return d.building != nil && d.building.days.Contains(of) }

// rowsJitter returns the jitter for the days that no total has. No row moves the time of the others.
func (d *division) rowsJitter(q *question) time.Duration {
	if len(d.kept) == 0 {
		return q.scan.Jitter
	}
	return privacy.JitterOfPart(q.scan.Jitter, d.patientDays(q), q.schema.Unit.MergedDays(q.days.Len()))
}

// patientDays returns how many of the days that no total has can be one patient's.
func (d *division) patientDays(q *question) int {
	unit, days, unbroken := q.schema.Unit, 0, 0
	for run := range q.days.Runs() {
		if d.keeps(run.Days().First) {
			days, unbroken = days+unit.MergedDays(unbroken), 0
		} else {
			unbroken += run.Days().Intersect(q.days).Len()
		}
	}
	return min(days+unit.MergedDays(unbroken), unit.MergedDays(q.days.Len()))
}

// buildJitter returns the jitter for building the total of some days.
func (d *division) buildJitter(q *question, days day.Range) time.Duration {
	unit := q.schema.Unit
	return privacy.JitterOfPart(d.plan.BuildJitter(), unit.MergedDays(days.Len()), unit.MergedDays(q.days.Len()))
}

// divide plans a scan of some buckets, which have about dayRows between them. The caller must pass the result to end.
func (c *totalsCache) divide(g *gather, dataset *catalog.Dataset, buckets []bucketID, dayRows int64) (d division) {
	if g.followsPatients() || g.isLastResort || g.schema != dataset.Schema || g.days.Len() < day.RunDays {
		return d
	}
	if d.plan = totals.For(g.result, dayRows); d.plan == nil {
		return d
	}
	var names []byte
	for _, b := range slices.Sorted(slices.Values(buckets)) {
		names = binary.AppendUvarint(names, uint64(b))
	}
	d.key = kindKey{g.dataset, dataset.Schema, g.table, string(names), d.plan.Name}

	c.mutex.Lock()
	defer c.mutex.Unlock()
	k := c.kinds[d.key]
	if k == nil {
		k = new(totalKind)
	}
	var wanted *total
	for _, length := range stretchDays {
		for days := stretchOf(g.days.Last, length); days.First >= g.days.First; days = stretchOf(days.First-1, length) {
			if d.keeps(days.First) || !d.plan.Suits(days) {
				continue
			}
			switch last, known := dataset.LastLoad(days), k.totals[days]; {
			case last == nil || last.Version > g.pinVersion:
			case known != nil && known.words != nil && known.isOf(last):
				known.idle, d.kept = 0, append(d.kept, known)
			case wanted == nil && (known == nil || known.words != nil):
				wanted = &total{days: days, version: last.Version, history: last.History, bytes: wordBytes * int64(d.plan.Words)}
			}
		}
	}
	if wanted != nil && (c.kinds[d.key] != nil || len(c.kinds) < mostKinds) {
		c.kinds[d.key] = k
		c.rentOrBuy(&d, k, wanted, g.question)
	}
	return d
}

// rentOrBuy counts the time that a scan loses on the days that it reads, and has it build a total once its kind has lost enough.
func (c *totalsCache) rentOrBuy(d *division, k *totalKind, wanted *total, q *question) {
	for run := range q.days.Runs() {
		if days := run.Days(); !d.keeps(days.First) && (d.plan.Suits(days) || d.plan.Suits(stretchOf(days.First, stretchDays[0]))) {
			k.lost += d.plan.ScanTime(days.Len())
		}
	}
	delay := privacy.MeanDelay(d.buildJitter(q, wanted.days))
	cost := d.plan.BuildTime(wanted.days.Len()) + delay
	if k.lost < cost && !c.isEager || delay > longestBuildDelay || c.builders == c.mostBuilders {
		return
	}
	if stale := k.totals[wanted.days]; stale != nil {
		c.drop(k, stale)
	}
	if c.bytes+wanted.bytes > c.limitBytes {
		return
	}
	if k.totals == nil {
		k.totals = map[day.Range]*total{}
	}
	k.lost, k.totals[wanted.days], c.bytes = k.lost-cost, wanted, c.bytes+wanted.bytes
	c.builders++
	d.building, d.kept = wanted, slices.DeleteFunc(d.kept, func(t *total) bool { return wanted.days.Contains(t.days.First) })
}

// stretchOf returns the stretch of some length that holds a day.
func stretchOf(d day.Day, length int) day.Range {
	first := d - day.Day((int(d)%length+length)%length)
	return day.Range{First: first, Last: first + day.Day(length) - 1}
}

// end gives other scans the total that a division was to build. The words are nil if that failed. Only the first call counts.
func (c *totalsCache) end(d *division, words []uint64) {
	if d.building == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if d.building.words = words; words == nil {
		c.drop(c.kinds[d.key], d.building)
	}
	d.building, c.builders = nil, c.builders-1
}

func (c *totalsCache) drop(k *totalKind, t *total) {
	c.bytes -= t.bytes
	delete(k.totals, t.days)
}

// sweep drops the totals that are idle or out of date, and forgets the kinds that few scans have.
func (c *totalsCache) sweep(view *catalog.View) {
	const leastLost = 10 * time.Millisecond
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.kinds, func(key kindKey, k *totalKind) bool {
		dataset := view.DatasetByID(key.dataset)
		for _, t := range k.totals {
			if t.idle++; t.words != nil && (t.idle > idleSweeps || dataset == nil || dataset.Schema != key.revision || !t.isOf(dataset.LastLoad(t.days))) {
				c.drop(k, t)
			}
		}
		k.lost /= 2
		return len(k.totals) == 0 && k.lost < leastLost
	})
}

func (c *totalsCache) usedBytes() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.bytes
}
