package audit

import (
	"cmp"
	"maps"
	"slices"

	"ration/internal/audit/receipt"
	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/privacy"
)

// A restore may forget a shard's newest charges and holds, and writes off at least what they cost. So
// what a restored shard lacks is no fault, as long as each day's write-off pays for all of it.

// restores is what the verifier adds up to check that.
type restores struct {
	// recordedAt has the catalog version of each restore. The old group charged nothing at that version or a later one.
	recordedAt map[restoreName]uint64
	// forgotten is what the evidence shows to have been spent, on the days whose shards have no charge or hold that names it.
	forgotten totals
	meter     meter
	purchases map[forgottenPurchase]bool // whether each has a receipt of its own
	// homeless is what other shards have charged or hold for attempts that a restored home has forgotten.
	homeless totals
	stated   map[day.Day]privacy.Rho // each block's spend, by its own line
	onSlices map[day.Day]privacy.Rho // the part of that which is counters
}

// restoreName is a shard's first restore, or its second, and so on.
type restoreName struct{ shard, number int }

func newRestores() restores {
	return restores{map[restoreName]uint64{}, totals{}, meter{}, map[forgottenPurchase]bool{}, totals{}, map[day.Day]privacy.Rho{}, map[day.Day]privacy.Rho{}}
}

// mayBeForgotten reports whether a restore of its home may have come after a receipt's charge, and not kept it.
func (v *verifier) mayBeForgotten(opened *receipt.Opened) bool {
	home := ledger.Home(opened.Release.Days, v.shards)
	return v.isRestoredSince(home, opened.Release.CatalogVersion) && (opened.Charge == nil || opened.Charge.Charges > slices.Min(v.kept[home]))
}

// isRestoredSince reports whether a shard may have been restored after a version of the catalog.
func (v *verifier) isRestoredSince(shard int, catalogVersion uint64) bool {
	version, recorded := v.restores.recordedAt[restoreName{shard, len(v.kept[shard])}]
	return len(v.kept[shard]) > 0 && (!recorded || catalogVersion < version)
}

// lostEarlierHead reports whether a restore since the earlier export has cut a shard's log short of that export's.
func (v *verifier) lostEarlierHead(shard int) bool {
	since := v.kept[shard][min(len(v.earlier.kept[shard]), len(v.kept[shard])):]
	return len(since) > 0 && slices.Min(since) < v.earlier.heads[shard].length
}

// isHomeless reports whether an attempt has no charge at a home that has been restored since. Nobody knows
// whether it was answered, so its holds become spend on some shards, and may have been refunded on others.
func (v *verifier) isHomeless(a attempt) bool {
	name := a.first.attempt
	return a.payment == nil && ledger.RestoresBefore(name.sequence) < len(v.kept[int(name.home)])
}

// countHomeless counts such an attempt only where it shows.
func (v *verifier) countHomeless(a attempt) {
	for run, days := range a.first.paying().Runs() {
		if slices.Contains(a.shards, uint32(run.Shard(v.shards))) {
			v.restores.homeless.addJob(a.first.within(days))
		}
	}
}

// excuseMissingParts reports whether each shard that lacks its part of an attempt is absent or has been
// restored. If so, it counts those parts against the write-offs.
func (v *verifier) excuseMissingParts(a attempt) bool {
	var missing []day.Range
	for run, days := range a.first.paying().Runs() {
		switch shard := run.Shard(v.shards); {
		case slices.Contains(a.shards, uint32(shard)) || v.unseen.days[days.First]:
		case len(v.kept[shard]) == 0:
			return false
		default:
			missing = append(missing, days)
		}
	}
	for _, days := range missing {
		v.restores.meter.add(&v.folds, a.first.within(days), v.restores.forgotten)
	}
	return true
}

// countForgotten counts a signed release that its home no longer has, once for each seal.
func (v *verifier) countForgotten(seen *sealSoFar, use sealUse) {
	if seen.counted != use.terms {
		v.restores.meter.add(&v.folds, use.terms, v.restores.forgotten)
		v.countSpend(use.terms)
		v.report.ForgottenJobs++
	}
	v.noteUnlogged(seen, use)
}

// checkWriteOffs requires each day's write-off to pay for what was forgotten there, and never to fall.
// Forgotten jobs may also have lain under the day's counters, and raised no total.
// A write-off stops at the cap less the reserves, so on a day with nothing left, checkSpend alone bounds the forgotten jobs.
func (v *verifier) checkWriteOffs() {
	forgotten, homeless, reserved := v.restores.forgotten.byDay(), v.restores.homeless.byDay(), v.projects.unspentByDay(v.restoreVersions())
	for _, d := range slices.Sorted(maps.Keys(forgotten)) {
		unpaid := max(0, forgotten[d]-homeless[d]-v.restores.onSlices[d]) - v.writtenOff[d]
		switch left := v.schema.DayCap() - v.restores.stated[d]; {
		case unpaid <= 0 || v.unseen.days[d] || left <= 0:
		case left <= reserved[d]:
			v.unseen.reservedDays++
		default:
			v.fail(CodeMissingCharge, "%s lacks %s of what the jobs cost that a restore forgot", d, unpaid)
		}
	}
	if v.earlier == nil {
		return
	}
	for _, d := range slices.Concat(slices.Sorted(maps.Keys(v.earlier.writtenOff)), slices.Sorted(maps.Keys(v.earlier.fees))) {
		if was := v.earlier.uncharged(d); v.uncharged(d) < was && !v.unseen.days[d] {
			v.fail(CodeRolledBack, "%s has %s written off, and had %s in the earlier export", d, v.uncharged(d), was)
		}
	}
}

// restoreVersions returns the catalog's version at each restore. One that it has yet to record is at its end.
func (v *verifier) restoreVersions() (versions []uint64) {
	for shard, kept := range v.kept {
		for number := range kept {
			versions = append(versions, cmp.Or(v.restores.recordedAt[restoreName{shard, number + 1}], v.changes.length+1))
		}
	}
	return versions
}
