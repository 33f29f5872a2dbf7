package catalog

import (
	"slices"
	"time"

	"ration/internal/bucket"
	"ration/internal/catalog/catalogpb"
	"ration/internal/day"
	"ration/internal/schema"
)

// A withdrawal is a load that only takes rows away: an erasure of patients, or a retirement of days. Reclaims, censuses and preparations for a restore are committed like one.
// It gives its loaded days a new version, and changes nothing else about them. journal/erasure.md has the argument.

// withdrawalNames has the kinds under which auditors see withdrawals.
var withdrawalNames = map[bucket.Kind]string{bucket.Erase: "erase", bucket.Retire: "retire", bucket.Reclaim: "reclaim", bucket.Prepare: "prepare_restore", bucket.TakeCensus: "pay_for_lanes"}

func (d *Dataset) noteWithdrawal(load Load, listing Listing) {
	switch load.Kind {
	case bucket.Erase:
		if d.Withdrawn = load.Version; load.Rules&bucket.RepeatsErasure != 0 {
			d.Erasures.repeated = load.Version
			return
		}
		d.Erasures = d.Erasures.With(listing, load.Version, time.UnixMilli(load.unixMillis))
		d.Aliases = d.Aliases.With(listing.Merged, load.Version, load.Rules&bucket.CarriesHistory != 0)
		d.recordDrops(listing.Drops)
		d.followChoice(load.Version)
	case bucket.Retire:
		d.Withdrawn, d.Retired = load.Version, &load.Days.Last
	case bucket.TakeCensus:
		d.startShapes(load.Version)
	}
}

// Retires reports whether a load is a retirement. Each one covers all days of the one before.
func (l *Load) Retires() bool { return l.Kind == bucket.Retire }

// IsRetired reports whether a day can never be read or loaded again.
func (d *dayIndex) IsRetired(of day.Day) bool { return d.Retired != nil && of <= *d.Retired }

// UnretiredDays is LoadedDays without the retired ones.
func (d *dayIndex) UnretiredDays() day.Range {
	days := d.LoadedDays()
	if d.Retired != nil {
		days.First = *d.Retired + 1
	}
	return days
}

// CheckNotRetired returns the refusal of a load of some days, or nil.
func (d *Dataset) CheckNotRetired(days day.Range) error {
	if d.IsRetired(days.First) && days != day.UndatedRange {
		return refuse(CodeInvalid, "the days of %s up to %s are retired, and can't be loaded again: give a later --from", d.Schema.Name, d.Retired)
	}
	return nil
}

func isReclaim(change *catalogpb.CommitLoad) bool {
	return bucket.Kind(change.GetDelivery().GetKind()) == bucket.Reclaim
}

// CheckReclaim returns the reason why no day can be reclaimed, or nil. After a rollback, only
// a restore can bring back a reclaim and the rows with it: see journal/regaining-loads.md.
func (v *View) CheckReclaim() error {
	switch {
	case v.Vault == nil:
		return refuse(CodeNoVault, `nothing was reclaimed, since that needs a vault: an operator can attach one with "ration vault attach"`)
	case v.Vault.Backfilling:
		return refuse(CodeNoVault, `nothing was reclaimed, since the vault has yet to get all rows: try again once "ration status --wait 1h" returns`)
	}
	return nil
}

// IsPrepared reports whether a table's last load on any of some days was a preparation for a restore of them all.
func (d *Dataset) IsPrepared(table int, days day.Range) bool {
	for i := range slices.Backward(d.Loads) {
		if load := &d.Loads[i]; load.Table == table && load.Days.Intersect(days).Len() > 0 && (load.Kind == bucket.Prepare || !load.Kind.Withdraws()) {
			return load.Kind == bucket.Prepare && load.Days.Intersect(days) == days
		}
	}
	return false
}

// UnreclaimedRemovals returns the recent loads that removed rows from some of a range's days, unless a later reclaim has all of theirs.
func (d *Dataset) UnreclaimedRemovals(days day.Range) (removals []*Load) {
	for i := range d.Loads {
		if load := &d.Loads[i]; load.Kind == bucket.Reclaim {
			removals = slices.DeleteFunc(removals, func(earlier *Load) bool { return earlier.Days.Intersect(load.Days) == earlier.Days })
		} else if load.Counts.Removed > 0 && load.Days.Intersect(days).Len() > 0 {
			removals = append(removals, load)
		}
	}
	return removals
}

// EmptiedDays returns the parts of a range that its UnreclaimedRemovals cover.
func (d *Dataset) EmptiedDays(days day.Range) (emptied []day.Range) {
	for _, load := range d.UnreclaimedRemovals(days) {
		emptied = append(emptied, load.Days.Intersect(days).Intersect(d.UnretiredDays()))
	}
	return emptied
}

// RevisionsUpTo returns each schema that the dataset has had by a version, the newest first.
func (d *schemaHistory) RevisionsUpTo(version uint64) (revisions []*schema.Dataset) {
	if d.Revision <= version {
		revisions = append(revisions, d.Schema)
	}
	for _, older := range slices.Backward(d.earlier) {
		if older.version <= version {
			revisions = append(revisions, older.schema)
		}
	}
	return revisions
}
