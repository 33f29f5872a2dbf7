package catalog

import (
	"cmp"
	"slices"
	"time"

	"ration/internal/bucket"
	"ration/internal/budget"
	"ration/internal/catalog/catalogpb"
	"ration/internal/day"
)

// Shared tables and paid answers count the patients as they were at their charge. An erasure or a merge suspends them.
// A steward may keep them in use, until such lists have named too many patients. journal/paid-totals.md has the argument.

// MostListedPercent is the part of a dataset's patients whom later lists may name before a paid total ends.
const MostListedPercent = 1

// Erasures says which of a dataset's paid totals its erasures have ended. A merge is an erasure too.
type Erasures struct {
	// Last is the version of the last one, or 0. It passes over those that named nobody new, of which repeated is the last.
	Last, repeated uint64
	// Horizon is that of the last whose earlier totals are ended for good, or 0. It never falls.
	Horizon uint64
	// spared has, in order, each that ended no total merely by taking place. Older Views share it.
	spared []sparingErasure
	// keptFrom is the version at which a steward first chose to keep totals, or 0.
	keptFrom uint64

	// The noisy count has everybody who ever had a row. These say how many of them may have gone:
	// the count of which writtenOff is 1%, and listedSince more. With mayHaveLeft, so may all that the next erasure counts.
	writtenOff, listedSince int
	mayHaveLeft             bool
}

type sparingErasure struct {
	version    uint64
	listed     int
	unixMillis int64
}

// A Listing is what the catalog learns of one erasure. It names no erased patient.
type Listing struct {
	// SparesTotals is false if all earlier totals end. Before release 0.7.0 the two numbers were then 0.
	SparesTotals bool
	// Listed counts the IDs and pairs that no earlier list had. MostListed is 1% of a noisy count of all who ever had a row.
	Listed, MostListed int
	// These are secret.
	Merged []Pair
	Drops  []bucket.MergeDrop
}

func encodeListing(l *Listing) *catalogpb.Listing {
	if l == nil {
		return nil
	}
	encoded := &catalogpb.Listing{SparesTotals: l.SparesTotals, Listed: uint32(l.Listed), MostListed: uint32(l.MostListed)}
	for _, pair := range l.Merged {
		encoded.Merged = append(encoded.Merged, pair.From, pair.Into)
	}
	for _, drop := range l.Drops {
		encoded.Drops = append(encoded.Drops, int64(drop.Table), int64(drop.Source), int64(drop.Day), drop.Rows)
	}
	return encoded
}

// decodeListing takes an erasure with none, as an earlier release made them, for one that ends all totals.
func decodeListing(encoded *catalogpb.Listing) Listing {
	l := Listing{SparesTotals: encoded.GetSparesTotals(), Listed: int(encoded.GetListed()), MostListed: int(encoded.GetMostListed())}
	for hashes := encoded.GetMerged(); len(hashes) >= 2; hashes = hashes[2:] {
		l.Merged = append(l.Merged, Pair{From: hashes[0], Into: hashes[1]})
	}
	for fields := encoded.GetDrops(); len(fields) >= 4; fields = fields[4:] {
		l.Drops = append(l.Drops, bucket.MergeDrop{Table: int(fields[0]), Source: uint32(fields[1]), Day: day.Day(fields[2]), Rows: fields[3]})
	}
	return l
}

// With returns the Erasures after one more.
func (e Erasures) With(l Listing, version uint64, at time.Time) Erasures {
	isCounted := l.SparesTotals || l.Listed > 0 || l.MostListed > 0
	if e.mayHaveLeft && isCounted {
		e.writtenOff, e.listedSince, e.mayHaveLeft = l.MostListed, 0, false
	}
	e.listedSince, e.mayHaveLeft = e.listedSince+l.Listed, e.mayHaveLeft || !isCounted
	if e.Last = version; !l.SparesTotals {
		e.Horizon = version
		return e
	}
	e.spared = append(slices.Clip(e.spared), sparingErasure{version, l.Listed, at.UnixMilli()})
	listed := 0
	for _, one := range slices.Backward(e.sparedAfter(e.Horizon)) {
		if listed += one.listed; listed > e.MostListed(l) {
			e.Horizon = one.version
			break
		}
	}
	return e
}

// MostListed returns 1% of a lower bound on the patients who are left after the last erasure, given its Listing.
// A total ends once the lists since its charge have named more.
func (e Erasures) MostListed(last Listing) int {
	return max(0, last.MostListed-e.writtenOff-e.listedSince*MostListedPercent/100)
}

// noteDepartures is for a load that may leave any number of patients without a row.
func (e *Erasures) noteDepartures() { e.Horizon, e.mayHaveLeft = e.Last, true }

// mayRemovePatients goes by a load's flags and days, and by no row.
func (d *Dataset) mayRemovePatients(load Load) bool {
	removes := load.Kind == bucket.Delete || load.Rules&bucket.AllowsFewer != 0 && load.Kind.Folds()
	return load.Retires() || removes && !load.IsUndated() && len(d.TableDays(load.Table, load.Days)) > 0
}

// followChoice applies the steward's choice about paid totals, after it or the erasures have changed.
func (d *Dataset) followChoice(version uint64) {
	if !d.Settings.GetSharing().GetSurvivesErasures() {
		d.Erasures.Horizon = d.Erasures.Last
	} else if d.KeepsTotals() {
		d.Erasures.keptFrom = cmp.Or(d.Erasures.keptFrom, version)
	}
}

func (e Erasures) sparedAfter(version uint64) []sparingErasure {
	first, _ := slices.BinarySearchFunc(e.spared, version+1, func(one sparingErasure, version uint64) int { return cmp.Compare(one.version, version) })
	return e.spared[first:]
}

// Listed returns how many IDs and pairs the lists have named since the oldest total that is still in use could be charged.
func (e Erasures) Listed() (listed int) {
	for _, one := range e.sparedAfter(e.Horizon) {
		listed += one.listed
	}
	return listed
}

// HorizonTime returns the time of the erasure at the Horizon, if that is one which spared totals at first.
func (e Erasures) HorizonTime() (at time.Time) {
	if later := e.sparedAfter(e.Horizon - 1); len(later) > 0 && later[0].version == e.Horizon {
		at = time.UnixMilli(later[0].unixMillis).UTC()
	}
	return at
}

// HaveOutdated reports whether a total that read the data of one version has outlived an erasure by another.
func (e Erasures) HaveOutdated(read, now uint64) bool {
	later := e.sparedAfter(read)
	return len(later) > 0 && later[0].version <= now
}

// RightUntil returns the time of the first erasure that a total of one version has outlived, for a job of another.
// It is zero if there is none, or if no steward had yet chosen to keep totals.
func (e Erasures) RightUntil(read, now uint64) (at time.Time) {
	if later := e.sparedAfter(read); len(later) > 0 && e.keptFrom != 0 && e.keptFrom <= now {
		at = time.UnixMilli(later[0].unixMillis).UTC()
	}
	return at
}

// KeepsTotals reports whether a steward has chosen that paid totals stay in use after small erasures.
func (d *Dataset) KeepsTotals() bool {
	return d.Settings.GetSharing().GetSurvivesErasures() && d.Settings.Sharing.KeepsTotals
}

// SuspendsTotals reports whether some paid totals may be out of use only because no steward has chosen yet.
func (d *Dataset) SuspendsTotals() bool { return d.OldestTotals() > d.Erasures.Horizon }

// OldestTotals returns the oldest version of the data whose shared tables and answers are in use.
func (d *Dataset) OldestTotals() uint64 {
	if d.KeepsTotals() {
		return d.Erasures.Horizon
	}
	return d.Erasures.Last
}

// Orders returns the shared tables to buy. Demand buys none while totals are suspended, since those may come back.
// Nor does it during a backfill: an order goes by age, and would buy the newest days of every step.
func (d *Dataset) Orders() []*budget.Order {
	if d.SuspendsTotals() || len(d.Settings.GetSharing().GetChosen()) > 0 && d.BackfillsUntil().After(time.Now()) {
		return d.Settings.GetSharing().GetDeclared()
	}
	return d.Settings.Orders()
}

// HasErasedSince reports whether patients were erased or merged after a version.
func (d *Dataset) HasErasedSince(version uint64) bool { return d.Erasures.Last > version }

// hasListedSince is HasErasedSince, also for patients who were erased already.
func (d *Dataset) hasListedSince(version uint64) bool {
	return max(d.Erasures.Last, d.Erasures.repeated) > version
}

// HasEndedTotals reports whether erasures have put out of use a shared table or an answer that read the data of a version.
func (d *Dataset) HasEndedTotals(read uint64) bool { return read < d.OldestTotals() }
