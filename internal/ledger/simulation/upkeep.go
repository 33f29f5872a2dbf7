package simulation

import (
	"context"
	"io"
	"slices"

	"ration/internal/bucket"
	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/catalog/catalogpb"
	"ration/internal/ledger"
)

// RunWithUpkeep plays a seed in which the steward erases patients, and half of the questions read a table that no load changes.
func RunWithUpkeep(seed uint64, trace io.Writer) Report {
	return play(seed, trace, func(w *world) {
		w.release, w.sharing, w.upkeep = catalog.ThisRelease, &budget.Sharing{SurvivesErasures: w.chance(0.8), KeepsTotals: true}, &upkeep{world: w}
		pick(w.random, w.withoutVault, w.withVault)()
	})
}

// mostListed is how many patients a paid answer may outlive.
const mostListed = 4

// upkeep is the steward's part of such a run, and the model's account of it. Its methods for other runs take nil.
type upkeep struct {
	*world
	erasures []erasure
}

type erasure struct {
	version uint64
	listed  uint32
}

// act may erase some patients. It leaves rollbacks and disasters to the other changes.
func (u *upkeep) act() {
	if u == nil || u.model.fork != nil || u.model.disaster != nil || !u.chance(0.1) {
		return
	}
	view, newest, listed := u.latest(), u.newestDay(), 1+u.random.Uint32N(3)
	version := u.commit(&catalogpb.Entry{Change: &catalogpb.Entry_CommitLoad{CommitLoad: &catalogpb.CommitLoad{
		Dataset: datasetName, LoadId: u.drawID(), LastDay: newest, Appends: true, Delivery: &catalogpb.Delivery{Kind: uint32(bucket.Erase)},
		Begun: view.Version, History: u.dataset().History(view.Version), Counted: view.Version,
		Listing: &catalogpb.Listing{SparesTotals: u.sharing.SurvivesErasures, Listed: listed, MostListed: mostListed},
	}}})
	u.erasures = append(u.erasures, erasure{version, listed})
	u.model.noteLoad(version, 0, newest, true)
	u.confirm("erasure", version,
		func(t *task) error {
			return t.client.AwaitLoad(context.Background(), t.view.DatasetByID(datasetID), ledger.Days(0, newest), version)
		},
		func() { u.model.bindLoad(version, 0, newest) })
}

// draw lets most jobs reuse.
func (u *upkeep) draw(j *job) { j.reuse = j.reuse || u != nil && u.chance(0.6) }

// tablesOf returns those that a job reads. Every load is of table 0.
func (u *upkeep) tablesOf(j *job) []uint32 {
	if u == nil {
		return nil
	}
	return []uint32{uint32(j.claim.First+j.claim.Last) % 2}
}

// mayReuse reports whether a job may get a draw of one version of the data, once a later one is in force.
func (u *upkeep) mayReuse(j *job, read, inForce uint64) bool {
	if u == nil {
		return false
	}
	listed := uint32(0)
	for _, one := range u.erasures {
		if read < one.version && one.version <= inForce {
			listed += one.listed
		}
	}
	if listed > mostListed || listed > 0 && !u.sharing.SurvivesErasures {
		return false
	}
	isReloaded := slices.ContainsFunc(u.model.blocksOf(j.claim), func(b block) bool {
		return slices.ContainsFunc(b.loads, func(load uint64) bool {
			return read < load && load <= inForce && !slices.ContainsFunc(u.erasures, func(one erasure) bool { return one.version == load })
		})
	})
	if listed > 0 {
		u.count("job: reused after an erasure")
	}
	if isReloaded {
		u.count("job: reused after a load of another table")
	}
	return !isReloaded || u.tablesOf(j)[0] != 0
}
