package state

import (
	"cmp"
	"slices"

	"ration/internal/day"
	"ration/internal/kv"
	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
)

// loadVersions has the versions of some last loads of each day. It covers every shard's days, since a home pins them all.
// The store keeps a load only while some day has its version, so neither grows with the number of loads.
type loadVersions struct {
	lasts, folds dayVersions
	// A load that names the tables which it changes is in byTable for each, and any other is in ofAllTables.
	byTable     map[uint32]*dayVersions
	ofAllTables dayVersions

	uses    map[uint64]int // how many places in all of those have each version
	retired *day.Day       // the last day that is retired
}

// dayVersions has a version for each day.
type dayVersions map[day.Run]*runVersions

type runVersions struct {
	days   [day.RunDays]uint64
	newest uint64 // the largest of those
}

// set gives some days a version, and reports each that it replaces.
func (v *dayVersions) set(days day.Range, version uint64, replace func(old uint64)) {
	if *v == nil {
		*v = dayVersions{}
	}
	for number, part := range days.Runs() {
		if (*v)[number] == nil {
			(*v)[number] = new(runVersions)
		}
		run, first := (*v)[number], number.Days().First
		for of := part.First; of <= part.Last; of++ {
			replace(run.days[of-first])
			run.days[of-first] = version
		}
		run.newest = slices.Max(run.days[:])
	}
}

// newest returns the largest version of any of some days.
func (v dayVersions) newest(days day.Range) (version uint64) {
	for number, part := range days.Runs() {
		run, first := v[number], number.Days().First
		switch from, to := part.First-first, part.Last-first+1; {
		case run == nil:
		case to-from == day.RunDays:
			version = max(version, run.newest)
		default:
			version = max(version, slices.Max(run.days[from:to]))
		}
	}
	return version
}

// add notes a load, and returns the versions that no day has any longer.
func (l *loadVersions) add(load *pb.DayChange) (unused []uint64) {
	if l.uses == nil {
		l.byTable, l.uses = map[uint32]*dayVersions{}, map[uint64]int{}
	}
	if load.Retires {
		l.retired = new(day.Day(load.Last))
	}
	changed := []*dayVersions{&l.lasts}
	if !load.Appends {
		changed = append(changed, &l.folds)
	}
	if load.Changes == nil {
		changed = append(changed, &l.ofAllTables)
	}
	for _, table := range load.Changes.GetPositions() {
		l.byTable[table] = cmp.Or(l.byTable[table], new(dayVersions))
		changed = append(changed, l.byTable[table])
	}
	for _, versions := range changed {
		versions.set(ledger.Days(load.First, load.Last), load.Version, func(old uint64) {
			l.uses[load.Version]++
			if l.uses[old]--; l.uses[old] <= 0 {
				if delete(l.uses, old); old != 0 {
					unused = append(unused, old)
				}
			}
		})
	}
	return unused
}

// lastChange returns the version of the last load that may have changed some tables on any of some days. Nil stands for all tables.
func (l *loadVersions) lastChange(tables *pb.Tables, days day.Range) uint64 {
	if tables == nil {
		return l.lasts.newest(days)
	}
	version := l.ofAllTables.newest(days)
	for _, table := range tables.Positions {
		if own := l.byTable[table]; own != nil {
			version = max(version, own.newest(days))
		}
	}
	return version
}

func openLoads(store kv.Store, dataset uint32) (loads loadVersions) {
	for _, value := range store.Range(numberedKey(prefixLoad, dataset), numberedKey(prefixLoad, dataset+1)) {
		loads.add(pb.Decode[pb.DayChange](value))
	}
	return loads
}

func (c *catalogCopy) addLoad(dataset uint32, load *pb.DayChange) {
	c.store.Set(numberedKey(prefixLoad, dataset, load.Version), pb.Encode(load))
	for _, version := range c.datasets[dataset].loads.add(load) {
		c.store.Delete(numberedKey(prefixLoad, dataset, version))
	}
}

func (c *catalogCopy) forgetLoads(dataset uint32) {
	var keys [][]byte
	for key := range c.store.Range(numberedKey(prefixLoad, dataset), numberedKey(prefixLoad, dataset+1)) {
		keys = append(keys, slices.Clone(key))
	}
	for _, key := range keys {
		c.store.Delete(key)
	}
	c.datasets[dataset].loads = loadVersions{}
}

// DataVersion returns the version of the newest load of any of a claim's days,
// which determines the version of every one of them.
func (c *catalogCopy) DataVersion(claim *pb.Claim) uint64 {
	return c.datasets[claim.Dataset].loads.lasts.newest(claim.Days())
}

// IsRetired reports whether one of a claim's days is retired. All count as such while their dataset is closed.
func (c *catalogCopy) IsRetired(claim *pb.Claim) bool {
	d := c.datasets[claim.Dataset]
	return d != nil && (d.isClosed || d.loads.retired != nil && claim.Days().First <= *d.loads.retired)
}
