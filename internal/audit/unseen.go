package audit

import (
	"fmt"
	"maps"
	"slices"

	"ration/internal/day"
	"ration/internal/schema"
)

// unseen is what an export admits that it lacks. The report counts each such day as spent to
// its cap, or further if the evidence says so, so an exporter gains nothing by leaving a shard out.
type unseen struct {
	days                  map[day.Day]bool
	absent, absentEarlier []int // shards
	catalogUnconfirmed    bool
	unpriced              int // answers that name a forgotten purchase
	reservedDays          int // whose write-offs may have stopped at projects' reserves, short of the forgotten jobs
	// ofLostUsers counts the charges of users whom the catalog has lost.
	ofLostUsers int
	// Of the jobs whose home is absent: what the answers cost, and what the other shards show.
	released, shown totals
	// The same jobs' costs on the base: of the answers, and of what the other shards have charged.
	releasedBase, chargedBase totals
	// What their answers alone have spent.
	signed totals
	meter  meter
}

func newUnseen() unseen {
	return unseen{
		days: map[day.Day]bool{}, released: totals{}, shown: totals{},
		releasedBase: totals{}, chargedBase: totals{}, signed: totals{}, meter: meter{},
	}
}

// skipShard takes the line of a shard that could not be read.
func (v *verifier) skipShard() {
	shard := len(v.heads)
	v.heads, v.shard = append(v.heads, mark{}), nil
	v.unseen.absent = append(v.unseen.absent, shard)
	v.hideDays(shard)
}

// hideDays makes all of a shard's days unseen that have been loaded so far, or that a wide charge on those can have reached.
func (v *verifier) hideDays(shard int) {
	for _, days := range v.loads {
		if v.schema.Unit.PatientShare > 0 && days.Len() > 0 {
			days = schema.WideDays(days, true)
		}
		for d := days.First; d <= days.Last; d++ {
			if d.Run().Shard(v.shards) == shard {
				v.unseen.days[d] = true
			}
		}
	}
}

// unseenShards returns the shards whose part of a job on these days cannot be in the export.
func (v *verifier) unseenShards(days day.Range) map[int]bool {
	if len(v.unseen.days) == 0 {
		return nil
	}
	shards := map[int]bool{}
	for d := days.First; d <= days.Last; d++ {
		if v.unseen.days[d] {
			shards[d.Run().Shard(v.shards)] = true
		}
	}
	return shards
}

// countUnseen counts a signed release whose home is absent.
func (v *verifier) countUnseen(signed terms) {
	v.unseen.meter.add(&v.folds, signed, v.unseen.signed)
	if len(v.unseenShards(signed.paying())) == v.shardsOf(signed.paying()) { // so no other shard has counted it
		v.countSpend(signed)
	} else {
		v.unseen.released.addJob(signed)
		v.unseen.releasedBase.addBase(signed)
	}
}

// checkUnseenHomes requires the shards that are shown to have paid for the answers of absent homes.
// Only a home's charge names its job, so this goes by each day's sum.
func (v *verifier) checkUnseenHomes() {
	released, shown := v.unseen.released.byDay(), v.unseen.shown.byDay()
	releasedBase, chargedBase := v.unseen.releasedBase.byDay(), v.unseen.chargedBase.byDay()
	signed, committed := v.unseen.signed.byDay(), v.committed.byDay()
	for _, d := range slices.Sorted(maps.Keys(released)) {
		if v.unseen.days[d] {
			v.committed.add(day.Range{First: d, Last: d}, max(0, releasedBase[d]-chargedBase[d], signed[d]-committed[d]))
		} else if missing := max(0, released[d]-shown[d]) - v.writtenOff[d]; missing > 0 {
			v.fail(CodeMissingCharge, "%s lacks %s of what the answers of absent shards cost. %s", d, missing, orLater)
			v.committed.add(day.Range{First: d, Last: d}, missing)
			v.lost.add(day.Range{First: d, Last: d}, missing)
		}
	}
}

// listNotSeen says what a valid report has had to take on trust.
func (v *verifier) listNotSeen(options Options) {
	note := func(format string, args ...any) {
		v.report.NotSeen = append(v.report.NotSeen, fmt.Sprintf(format, args...))
		if options.Strict {
			v.fail(CodeNotSeen, format, args...)
		}
	}
	if len(v.unseen.absent) > 0 {
		note("shards %v are absent from the export, so their days count as spent to the cap", v.unseen.absent)
	}
	if v.catalogIsShorter() && v.unseen.mayLackChanges() {
		note("the catalog is shorter than the earlier export's. Its node may have been cut off: export again later to check for a rollback")
	}
	if v.earlier != nil && len(v.unseen.absentEarlier) > 0 {
		note("shards %v are absent from the earlier export, so nothing shows that they were not rolled back: give an older one too, in another run", v.unseen.absentEarlier)
	}
	without := v.report.Jobs - v.report.JobsOfUnseenHomes
	if v.report.Answers != nil {
		without -= v.report.Answers.Charged
		v.report.Answers.JobsWithout = without
	}
	if without > 0 {
		note("%d charged jobs have no answer or receipt in --answers", without)
	}
	if v.unseen.unpriced > 0 {
		note("%d answers are from shared tables whose purchases a restore forgot, so nothing shows that the write-off is enough", v.unseen.unpriced)
	}
	if v.unseen.reservedDays > 0 {
		note("on %d days a write-off may have stopped at projects' reserves, so only the cap bounds the forgotten jobs", v.unseen.reservedDays)
	}
	if v.unseen.ofLostUsers > 0 {
		note("%d charges are of users whom the catalog has lost, so nothing shows who sent them", v.unseen.ofLostUsers)
	}
	if v.projects.unchecked > 0 {
		note("%d charges are of projects that a lost history of the catalog may have changed, so nothing shows that they kept to their terms", v.projects.unchecked)
	}
	if options.PublicKey == nil && options.Earlier == nil && len(options.Answers) > 0 {
		note("only the answers show that this cluster signed the export: give --key or --earlier too")
	}
}

// mayLackChanges reports whether the export's node may have been cut off from the catalog. Before format 4, only an absent shard shows that.
func (u *unseen) mayLackChanges() bool { return u.catalogUnconfirmed || len(u.absent) > 0 }

// catalogIsShorter reports whether the export has fewer changes than the earlier one.
func (v *verifier) catalogIsShorter() bool {
	return v.earlier != nil && v.changes.length < v.earlier.changes.length
}
