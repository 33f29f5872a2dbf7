package segmentstore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/catalog/catalogpb"
	"ration/internal/cluster/transport"
	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/scan"
)

var (
	// allDays are three runs. Every node holds newDays, and only a bucket's holders have oldDays.
	allDays = day.Range{First: 0, Last: 83}
	oldDays = day.Range{First: 0, Last: 27}
	newDays = day.Range{First: 60, Last: 83}
)

// model is the naive twin of the store: a list of rows for each load.
type model struct {
	rows   sync.Map // from a load's ID to its []row
	lastID atomic.Uint64
}

type row struct {
	patient uint64
	day     day.Day
	value   uint32
}

// figures are a count of rows, a sum of their values and a count of their patients.
type figures [3]uint64

func (m *model) totals(dataset *catalog.Dataset, days day.Range) (sums figures) {
	var rows []row
	for _, load := range dataset.Loads {
		if load.Kind == bucket.Erase {
			continue
		}
		if !load.Appends {
			rows = slices.DeleteFunc(rows, func(r row) bool { return load.Days.Contains(r.day) })
		}
		loaded, _ := m.rows.Load(load.ID)
		rows = append(rows, loaded.([]row)...)
	}
	patients, erased := map[uint64]bool{}, m.erased(dataset)
	for _, r := range rows {
		if days.Contains(r.day) && !erased[r.patient] {
			patients[r.patient] = true
			sums = figures{sums[0] + 1, sums[1] + uint64(r.value), uint64(len(patients))}
		}
	}
	return sums
}

func (m *model) erased(dataset *catalog.Dataset) map[uint64]bool {
	erased := map[uint64]bool{}
	for _, load := range dataset.Loads {
		if rows, _ := m.rows.Load(load.ID); load.Kind == bucket.Erase {
			for _, r := range rows.([]row) {
				erased[r.patient] = true
			}
		}
	}
	return erased
}

// put stores the parcels of a load of random rows. An erasure names the patients of a few such rows.
func (c *cluster) put(through transport.NodeID, days day.Range, kind bucket.Kind) (load catalog.Load, err error) {
	const rowsPerLoad, patients, spreader = 200, 1000, 0x9e3779b97f4a7c15
	s := c.node(through).store
	dataset := s.view().DatasetByID(1)
	load = catalog.Load{ID: c.model.lastID.Add(1), Days: days}
	load.Kind, load.Seed[0] = kind, byte(load.ID)
	if c.isCompact {
		load.Rules = bucket.DrawsRoom | bucket.Compacts
	}
	rows := make([]row, rowsPerLoad)
	for i := range rows {
		rows[i] = row{uint64(c.draw(patients)) * spreader, days.First + day.Day(c.draw(days.Len())), uint32(c.draw(7))}
	}
	var erased []uint64
	if kind == bucket.Erase {
		rows = rows[:10]
		for _, r := range rows {
			erased = append(erased, r.patient)
		}
	}
	c.model.rows.Store(load.ID, rows)
	for _, hashes := range Buckets(dataset) {
		sent := make([]bucket.DayRows, days.Len())
		for i := range sent {
			sent[i].Day, sent[i].Codes = days.First+day.Day(i), make([][]uint32, 1)
		}
		for _, r := range those(rows, func(r row) bool { return hashes.Contains(r.patient) }) {
			one := &sent[r.day-days.First]
			one.Patients, one.Codes[0] = append(one.Patients, r.patient), append(one.Codes[0], r.value)
		}
		data := must(bucket.EncodeParcel(dataset.Schema.Tables[0], bucket.ParcelHeader{Load: load.ID, Hashes: hashes, Days: days}, sent))
		if kind == bucket.Erase {
			data = bucket.EncodeErasure(erased, nil, hashes, [32]byte{byte(load.ID), byte(len(load.Parcels))})
		}
		parcel, err := s.Put(s.ctx, dataset, load, catalog.Parcel{FirstHash: hashes.First, LastHash: hashes.Last, Days: days}, data)
		if err != nil {
			return load, err
		}
		load.Parcels = append(load.Parcels, parcel)
	}
	return load, nil
}

// finish confirms, tries and commits a load.
func (c *cluster) finish(through transport.NodeID, load catalog.Load) error {
	n, view := c.node(through), c.view()
	s, dataset := n.store, view.DatasetByID(1)
	if err := errors.Join(n.Await(s.ctx, view.Version), s.Confirm(s.ctx, dataset, load), s.GiveUpLostFiles(s.ctx, 1, load)); err != nil {
		return err
	}
	trials, err := s.Try(s.ctx, dataset, load)
	if err != nil {
		return err
	}
	rows, _ := c.model.rows.Load(load.ID)
	unstored := int64(len(rows.([]row)))
	erased := c.model.erased(dataset)
	keptOut := len(those(rows.([]row), func(r row) bool { return erased[r.patient] }))
	for _, trial := range trials {
		for _, tally := range trial.Tallies {
			unstored -= tally.Stored + int64(tally.Erased)
			keptOut -= tally.Erased
		}
	}
	if unstored != 0 && load.Kind != bucket.Erase {
		c.t.Errorf("a trial is wrong by %d rows", unstored)
	}
	delivery := &catalogpb.Delivery{Kind: uint32(load.Kind), Rules: uint32(load.Rules), Seed: load.Seed[:]}
	for _, p := range load.Parcels {
		delivery.Parcels = append(delivery.Parcels, &catalogpb.Parcel{
			FirstHash: p.FirstHash, LastHash: p.LastHash, FirstDay: int32(p.Days.First), LastDay: int32(p.Days.Last), Name: p.Name[:],
		})
	}
	err = c.commit(&catalogpb.Entry{Change: &catalogpb.Entry_CommitLoad{CommitLoad: &catalogpb.CommitLoad{
		Dataset: "visits", LoadId: load.ID, FirstDay: int32(load.Days.First), LastDay: int32(load.Days.Last), Delivery: delivery,
		Appends: !load.Kind.Folds(), Begun: view.Version, History: dataset.History(view.Version), Counted: view.Version,
	}}})
	if err == nil && keptOut != 0 && load.Kind != bucket.Erase { // an overtaken trial may have seen a later erasure
		c.t.Errorf("a trial is wrong by %d rows of erased patients", keptOut)
	}
	return err
}

func (c *cluster) load(through transport.NodeID, days day.Range, kind bucket.Kind) error {
	load, err := c.put(through, days, kind)
	if err != nil {
		return err
	}
	if err = c.finish(through, load); err != nil {
		err = c.finish(through, load) // since a trial may be overtaken
	}
	return err
}

// fill loads all days, and lets the cluster settle.
func (c *cluster) fill() {
	c.t.Helper()
	c.must(c.load(1, allDays, bucket.Replace))
	c.settle()
}

func scanOf(days day.Range) *scan.Scan {
	return &scan.Scan{Days: days, Measures: []scan.Measure{{Kind: scan.Count}, {Kind: scan.Sum}, {Kind: scan.Distinct}}}
}

func programOf(spec *scan.Scan) *cohort.Program {
	return &cohort.Program{
		Root:    &cohort.Node{Op: cohort.Read, Days: spec.Days, Columns: []int{0}},
		Columns: []cohort.Column{{Value: &cohort.Expr{Kind: cohort.Field}, Size: 7}}, Scan: spec,
	}
}

// scan asks a node for some days' totals, in one of three ways. A wrong answer fails the test, and an error does not.
func (c *cluster) scan(through transport.NodeID, pinned *catalog.View, days day.Range) error {
	return c.scanIn(c.draw(waysToScan), through, pinned, days)
}

// waysToScan read different sections of a segment, so one doesn't warm it for another.
const waysToScan = 3

func (c *cluster) scanIn(way int, through transport.NodeID, pinned *catalog.View, days day.Range) (err error) {
	n, dataset, spec := c.node(through), pinned.DatasetByID(1), scanOf(days)
	ctx, cancel := context.WithTimeout(n.ctx, time.Hour)
	defer cancel()
	if err := n.Await(ctx, pinned.Version); err != nil {
		return err
	}
	var partial *scan.Partial
	switch way {
	case 0:
		if c.hasLanes {
			spec.Gates = 1
		}
		partial, err = n.store.Run(ctx, dataset, programOf(spec))
	case 1:
		spec.Measures = spec.Measures[:2]
		fallthrough
	default:
		partial, err = n.store.Scan(ctx, dataset, 0, spec)
	}
	if err != nil {
		return fmt.Errorf("scanning %s through node %d: %w", days, through, err)
	}
	want := c.model.totals(dataset, days)
	for measure := range spec.Measures {
		if got := partial.Cells(measure)[0].Low; got != want[measure] {
			c.t.Errorf("measure %d of %s at version %d is %d through node %d, want %d", measure, days, pinned.Version, got, through, want[measure])
		}
	}
	return nil
}

func (c *cluster) scanEverywhere(pinned *catalog.View, days day.Range) {
	c.t.Helper()
	for _, id := range c.ids() {
		if c.node(id).isConnected() {
			c.must(c.scan(id, pinned, days))
		}
	}
}
