// Package budget keeps the privacy budget of one dataset's blocks. A Book is
// replicated state: it uses integers only, reads no clock, and the same calls
// give the same book on every replica.
//
// Whatever it is told, a book keeps held + spent ≤ cap on every block, and
// only Void lowers spent. A block's cap is locked at first and unlocks in steps.
// What a block has in use beyond its unlocked part is an advance. That is
// derived and not stored, so refunding a hold undoes it and unlocking repays it.
package budget

import (
	"iter"
	"math"
	"math/bits"

	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/slicing"
)

// Analyst is a user's ID.
type Analyst uint32

// Claim asks for Cost on each of Days, which are the days that its job reads. It has a sliced part, a wide part or neither.
type Claim struct {
	Analyst Analyst
	Days    day.Range
	Cost    privacy.Rho
	Sliced  slicing.Part
	Wide    Wide
	// Project is the ID of the project whose reserve pays, or 0. Such a claim has no sliced part.
	Project uint64

	// onNeighbours marks a portion of a wide claim whose days are not read, and so need not be loaded.
	onNeighbours bool
}

// amounts has one amount for each day of a run.
type amounts [day.RunDays]privacy.Rho

func (a *amounts) add(from, to int, amount privacy.Rho) {
	part := a[from:to]
	for i := range part {
		part[i] += amount
	}
}

// run holds the blocks of one day.Run, field by field, so that a claim reads
// only the fields that it needs.
type run struct {
	number   day.Run
	loaded   uint32 // bit i is set when versions[i] is not zero
	versions [day.RunDays]uint64
	unlocked amounts // ≤ cap, never falls
	used     amounts // held + spent, ≤ cap
	held     amounts
	shared   amounts // the part of used that shared tables have spent
	wide     wideAmounts
	excess   amounts             // spent besides used: see ForceCharge
	proposed amounts             // see Propose
	levels   amounts             // see terms.room
	steps    [day.RunDays]uint64 // unlock steps since the day was first loaded
	growth   int64               // see mostGrowth
	crowding Crowding            // its shard's, in a copy
	queue    queue
	vaulted

	reserves     *reserves // nil if there are none
	projectSpent *amounts  // the part of used that projects have spent; nil is none

	changed bool // since the last savepoint
}

// A Book holds the blocks of one dataset that belong to one ledger shard, and
// passes over all other days in any range that it is given. It is used by one
// goroutine at a time, even for reading.
type Book struct {
	blockTable
	accountTable
	ceilingRules

	allShards   int  // the cluster's, even if the book is a copy of several
	scratch     bool // it is a copy for trying claims on: see Assemble
	settings    *Settings
	totalWeight int64
	step        uint64
	forecast    []byte
	freshLevel  privacy.Rho
	rates       map[Analyst]uint64  // jobs in RateDays
	baseRate    uint64              // added to each of them
	votes       map[uint32][]uint32 // by column: see popularity
	projects    []*Project          // those whose reserves it has
	changed     bool                // the fields above, or newest, since the last savepoint

	counters
	crowding Crowding
}

// NewBook returns an empty book for one of a cluster's shards. Shard 0 of 1
// holds every day.
func NewBook(cap privacy.Rho, shard, shards int) *Book {
	b := &Book{
		blockTable:   blockTable{cap: cap, shard: shard, shards: shards, newest: math.MinInt32},
		accountTable: accountTable{byAnalyst: map[Analyst]*accounts{}, accountFormat: accountFormat{oldRuns: map[day.Run]bool{}}},
		allShards:    shards, freshLevel: cap / firstLevelParts,
		votes: map[uint32][]uint32{}, rates: map[Analyst]uint64{}, counters: newCounters(), changed: true,
	}
	b.linkParts()
	return b
}

// Settings returns the settings in force, which the caller must not change.
func (b *Book) Settings() *Settings { return b.settings }

// Configure puts settings in force, and keeps them. What is unlocked stays so.
func (b *Book) Configure(settings *Settings) {
	b.settings, b.totalWeight, b.changed = settings, settings.totalWeight(), true
	if !settings.Paced() {
		b.UnlockEarly(b.Span(), million)
	}
}

// Open records that days were loaded at a data version, which is above zero.
// Each day keeps its spend. What wide claims had spent on it before its first load is unlocked.
func (b *Book) Open(days day.Range, version uint64, newest day.Day) {
	b.newest, b.changed = max(b.newest, newest, days.Last), true
	for number, part := range days.Runs() {
		if !b.owns(number) {
			continue
		}
		r := b.ensureRun(number)
		r.changed = true
		for i, end := offsets(number, part); i < end; i++ {
			if r.versions[i] == 0 {
				r.levels[i], r.unlocked[i] = b.freshLevel, r.used[i]-r.held[i]
			}
			r.loaded |= 1 << i
			r.versions[i] = max(r.versions[i], version, 1)
			if !b.settings.Paced() {
				r.unlocked[i] = b.cap
			}
		}
	}
}

// Block is the balance of one day. Held + Spent ≤ Unlocked ≤ Cap.
type Block struct {
	Day     day.Day
	Version uint64
	Cap     privacy.Rho
	// Unlocked includes Advanced, the part drawn ahead of the block's pace.
	Unlocked, Advanced privacy.Rho
	Held, Spent        privacy.Rho
	// Excess was spent beyond the cap, in a history that a rollback lost.
	Excess privacy.Rho
	// WrittenOff is the part of Spent that restores and PayFees added, and no charge.
	WrittenOff privacy.Rho
	// Shared is the part of Spent that bought shared tables.
	Shared privacy.Rho
	// Wide and WideHeld are the parts of Spent and Held that count against the patient share.
	Wide, WideHeld privacy.Rho
	// Reserved is what projects have left, which is no part of Unlocked, and WideReserved what they have of the patient share.
	Reserved, WideReserved privacy.Rho
	// Projects is the part of Spent that came from reserves.
	Projects privacy.Rho
	// Steps counts the unlock steps since the day was first loaded.
	Steps uint64
}

// Common returns what projects leave of the cap, for analysts and shared tables to divide.
func (b Block) Common() privacy.Rho { return max(0, b.Cap-b.Reserved-b.Projects) }

// AllSpent is what the block's charges and write-offs come to.
func (b Block) AllSpent() privacy.Rho { return b.Spent + b.Excess }

func (r *run) block(i int, cap privacy.Rho) Block {
	unlocked := r.unreserved(i, r.unlocked[i])
	reserved, wideReserved := r.reserved(i)
	return Block{
		Day: r.day(i), Version: r.versions[i], Cap: cap,
		Unlocked: max(unlocked, r.used[i]), Advanced: max(0, r.used[i]-unlocked),
		Reserved: min(reserved, cap-r.used[i]), WideReserved: wideReserved, Projects: r.spentByProjects(i),
		Held: r.held[i], Spent: r.used[i] - r.held[i], Excess: r.excess[i], WrittenOff: r.writtenOff[i], Shared: r.shared[i],
		Wide: r.wide.spent(i), WideHeld: r.wide.held[i], Steps: r.steps[i],
	}
}

// Spend returns what an analyst holds or has spent on each loaded day of a range.
func (t *accountTable) Spend(analyst Analyst, days day.Range) []privacy.Rho {
	runs, accounts := t.overlapping(days), t.accountsOf(analyst)
	spend := make([]privacy.Rho, 0, len(runs)*day.RunDays)
	for _, r := range runs {
		own := accounts.on(r)
		for i, end := offsets(r.number, days); i < end; i++ {
			if r.isLoaded(i) {
				spend = append(spend, own.used[i])
			}
		}
	}
	return spend
}

// Stretch shows consecutive blocks as one analyst sees them. Its slices are
// the book's own: they must not be changed, or kept past the next Stretch.
type Stretch struct {
	// Unlocked leaves advances out, so Used may be above it.
	Unlocked, Used, Own []privacy.Rho
}

// Stretches yields the blocks of a claim that fits, without copying them.
func (t *accountTable) Stretches(claim Claim) iter.Seq[Stretch] {
	return func(yield func(Stretch) bool) {
		accounts := t.accountsOf(claim.Analyst)
		for _, r := range t.overlapping(claim.Days) {
			from, to := offsets(r.number, claim.Days)
			if !yield(Stretch{r.unlocked[from:to], r.used[from:to], accounts.on(r).used[from:to]}) {
				return
			}
		}
	}
}

func (r *run) isLoaded(i int) bool { return r.loaded&(1<<i) != 0 }

func (r *run) day(offset int) day.Day { return r.number.Days().First + day.Day(offset) }

// offsets returns where days begin and end within a run that they touch.
func offsets(number day.Run, days day.Range) (from, to int) {
	first := int(number) * day.RunDays
	return max(0, int(days.First)-first), min(day.RunDays, int(days.Last)-first+1)
}

// scale returns amount × numerator / denominator, rounded down, or the
// largest amount if that is less. No argument may be negative.
func scale(amount privacy.Rho, numerator, denominator int64) privacy.Rho {
	high, low := bits.Mul64(uint64(amount), uint64(numerator))
	if high >= uint64(denominator) {
		return math.MaxInt64
	}
	quotient, _ := bits.Div64(high, low, uint64(denominator))
	return privacy.Rho(min(quotient, math.MaxInt64))
}

// linkParts gives each part the earlier ones that it uses. None has the Book itself, which must not be copied afterwards.
func (b *Book) linkParts() {
	b.accountTable.blockTable = &b.blockTable
	b.ceilingRules.blockTable = &b.blockTable
}
