package budget

import (
	"maps"
	"slices"

	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/slicing"
)

// A day's spend is its base, plus the largest counter of each column. A run stores only that
// total, in used and held. So a sliced claim adds to its column's counters, and then raises the
// total by as much as the largest counter rose. An analyst's account works the same way.
//
// A load that may change a day's stored rows folds the day: a row could now have another value, and
// be paid for under both. Folding sets the day's counters to 0 and leaves the total, which so becomes the base.
//
// A hold that is open at a fold was for the old rows. Its settlement or refund must go to the old
// counters, so the fold keeps a copy of them until the last such hold has ended.

// mostOwnRanges bounds the memory of one analyst's counters. After claims with so many ranges
// their account is folded on every day, which can only overstate what they spend later.
const mostOwnRanges = 2048

// wellFormed reports whether a claim's sliced or wide part, if it has one, is a proper part of it.
func (c Claim) wellFormed() bool {
	if c.Project != 0 && c.Sliced.Slice != "" {
		return false
	}
	if c.IsWide() {
		return c.onNeighbours || c.isProperlyWide()
	}
	return c.Sliced.Slice == "" && c.Sliced.Cost == 0 || c.Sliced.Slice != "" && 0 < c.Sliced.Cost && c.Sliced.Cost < c.Cost
}

// Whole returns the claim with all of its cost on the base.
func (c Claim) Whole() Claim {
	c.Sliced = slicing.Part{}
	return c
}

// Cheaper returns the claim at a lower cost. It keeps what is neither sliced nor wide, if the cost has room for that.
func (c Claim) Cheaper(cost privacy.Rho) Claim {
	if c.IsWide() {
		const timeParts = 8 // a far cheaper job pays less for its time too
		c.Cost, c.Wide.Cost = cost, max(1, c.Wide.Cost-(c.Cost-cost), min(c.Wide.Cost, cost-cost/timeParts))
		return c
	}
	if c.Cost, c.Sliced.Cost = cost, c.Sliced.Cost-(c.Cost-cost); c.Sliced.Cost <= 0 {
		return c.Whole()
	}
	return c
}

// Outlines names the counters that some claims are judged by.
func Outlines(claims ...Claim) (outlines []*Outline) {
	edges := slicing.EdgesOf(func(yield func(slicing.Slice) bool) {
		for _, claim := range claims {
			if !yield(claim.Sliced.Slice) {
				return
			}
		}
	})
	for _, column := range slices.Sorted(maps.Keys(edges)) {
		outlines = append(outlines, &Outline{Column: column, Edges: edges[column]})
	}
	return outlines
}

// A tally says which claims a set of counters counts. Any other value is an analyst's ID, for what they hold or have spent.
type tally int64

const (
	tallyUsed  tally = -1 // held and spent
	tallySpent tally = -2
)

type counterKey struct {
	fold   uint64 // the version of the fold that kept these counters, or 0 for the present ones
	tally  tally
	column uint32
}

type fold struct {
	version uint64
	days    day.Range
	spared  []uint32 // columns
}

func (f fold) spares(column uint32) bool { return slices.Contains(f.spared, column) }

func (f fold) cameDuring(hold Claim) bool {
	return hold.Sliced.Version < f.version && hold.Days.Intersect(f.days).Len() > 0 && !f.spares(hold.Sliced.Slice.Column())
}

// counters is the part of a Book that knows of slices.
type counters struct {
	byKey       map[counterKey]*slicing.Counters
	slicedHolds []Claim
	keptFolds   []fold // in order; those that came during one of slicedHolds

	changedKeys  map[counterKey]bool // since the last savepoint
	changedHolds bool                // or keptFolds
}

func newCounters() counters {
	return counters{byKey: map[counterKey]*slicing.Counters{}, changedKeys: map[counterKey]bool{}}
}

func (c *counters) ensureCounters(key counterKey) *slicing.Counters {
	if c.byKey[key] == nil {
		c.byKey[key] = new(slicing.Counters)
	}
	return c.byKey[key]
}

// saving returns, for each of a new claim's days, how much of its cost would not raise a tally's total.
func (c *counters) saving(of tally, claim Claim) slicing.Profile {
	if claim.Sliced.Slice == "" {
		return nil
	}
	column := c.byKey[counterKey{tally: of, column: claim.Sliced.Slice.Column()}]
	if column == nil {
		return nil
	}
	return column.Slack(claim.Sliced.Slice, claim.Days, claim.Sliced.Cost)
}

// heldBy returns the sliced costs of an analyst's open holds, whatever their days.
func (c *counters) heldBy(analyst Analyst) (held privacy.Rho) {
	for _, hold := range c.slicedHolds {
		if hold.Analyst == analyst {
			held = min(held+hold.Sliced.Cost, privacy.MaxRho)
		}
	}
	return held
}

// moveSliced is move for a claim's sliced part. It leaves the check of the blocks to its caller.
func (b *Book) moveSliced(claim Claim, how movement) {
	b.count(tallyUsed, claim, how.used, func(days day.Range, rise privacy.Rho) {
		b.add(days, rise, rise)
		b.addSavings(days, -rise)
	})
	b.addSavings(claim.Days, max(0, how.used)*claim.Sliced.Cost)
	b.count(tallySpent, claim, how.spent, func(days day.Range, rise privacy.Rho) { b.add(days, 0, -rise) })
	if how.sparesOwnCounters {
		return
	}
	b.count(tally(claim.Analyst), claim, how.used, func(days day.Range, rise privacy.Rho) {
		b.note(claim.Analyst, note{days: days, used: rise})
	})
	switch {
	case how.used > how.spent:
		b.slicedHolds, b.changedHolds = append(b.slicedHolds, claim), true
	case how.used < how.spent:
		b.endSlicedHold(claim)
	}
	if !b.scratch {
		b.boundOwnCounters(claim, how)
	}
}

// count adds a multiple of a claim's sliced cost to a tally, and reports how that changes each day's total.
func (b *Book) count(of tally, claim Claim, times privacy.Rho, report func(day.Range, privacy.Rho)) {
	if times == 0 {
		return
	}
	for rest := b.clip(claim.Days); rest.Len() > 0; {
		days, keptBy := b.firstGeneration(rest, claim.Sliced)
		key := counterKey{keptBy, of, claim.Sliced.Slice.Column()}
		b.changedKeys[key], rest.First = true, days.Last+1
		column := b.ensureCounters(key)
		before := column.Steps()
		for days, rise := range column.Add(claim.Sliced.Slice, days, times*claim.Sliced.Cost).Stretches() {
			report(days, rise)
		}
		if of == tallyUsed {
			b.addGrowth(claim.Analyst, claim.Days, column.Steps()-before)
		}
	}
}

// clip leaves out the days before this shard's first run among some days, and after its last.
func (t *blockTable) clip(days day.Range) day.Range {
	runs := t.overlapping(days)
	if len(runs) == 0 {
		return day.Range{First: 1}
	}
	return days.Intersect(day.Range{First: runs[0].number.Days().First, Last: runs[len(runs)-1].number.Days().Last})
}

// firstGeneration returns the first few days of a hold, and the earliest fold that has come to all of
// them since the hold was taken. That fold has kept their counters. It returns 0 if no fold has come.
func (c *counters) firstGeneration(days day.Range, hold slicing.Part) (first day.Range, keptBy uint64) {
	for _, f := range c.keptFolds {
		switch {
		case f.version <= hold.Version || f.days.Last < days.First || f.spares(hold.Slice.Column()):
		case f.days.Contains(days.First):
			return days.Intersect(f.days), f.version
		default:
			days.Last = min(days.Last, f.days.First-1)
		}
	}
	return days, 0
}

// Fold makes what some days have in use their base, because their rows may have changed. The
// version must be above that of every open hold and earlier fold, and no later claim's may be below it.
// It spares the counters of some columns, which are those of the tables whose rows have not changed.
func (b *Book) Fold(days day.Range, version uint64, spared ...uint32) {
	f := fold{version, days, spared}
	for _, hold := range b.slicedHolds {
		if !f.cameDuring(hold) {
			continue
		}
		for _, of := range []tally{tallyUsed, tallySpent, tally(hold.Analyst)} {
			present := counterKey{tally: of, column: hold.Sliced.Slice.Column()}
			if kept := (counterKey{version, of, present.column}); b.byKey[kept] == nil {
				b.byKey[kept], b.changedKeys[kept] = b.ensureCounters(present).Copy(days), true
			}
		}
	}
	if slices.ContainsFunc(b.slicedHolds, f.cameDuring) {
		b.keptFolds, b.changedHolds = append(b.keptFolds, f), true
	}
	b.clearCounters(days, func(key counterKey) bool { return key.fold == 0 && !f.spares(key.column) })
}

func (c *counters) clearCounters(days day.Range, chosen func(counterKey) bool) {
	for key, column := range c.byKey {
		if chosen(key) {
			column.Clear(days)
			c.changedKeys[key] = true
		}
	}
}

func (c *counters) endSlicedHold(claim Claim) {
	at := slices.Index(c.slicedHolds, claim)
	if at < 0 {
		panic("budget: a sliced claim that was not held has been settled or refunded")
	}
	c.slicedHolds, c.changedHolds = slices.Delete(c.slicedHolds, at, at+1), true
	c.keptFolds = slices.DeleteFunc(c.keptFolds, func(f fold) bool {
		if slices.ContainsFunc(c.slicedHolds, f.cameDuring) {
			return false
		}
		c.clearCounters(f.days, func(key counterKey) bool { return key.fold == f.version })
		return true
	})
}

// boundOwnCounters applies mostOwnRanges after a movement. It waits until the analyst has no hold to refund.
func (b *Book) boundOwnCounters(claim Claim, how movement) {
	own := b.ensureAccounts(claim.Analyst)
	if how.used > 0 {
		own.ranges += claim.ranges()
	}
	if own.ranges >= mostOwnRanges && b.heldBy(claim.Analyst) == 0 {
		b.clearCounters(slicing.AllDays, func(key counterKey) bool { return key.tally == tally(claim.Analyst) })
		own.ranges = 0
	}
	b.changeNotes(claim.Analyst, own)
}
