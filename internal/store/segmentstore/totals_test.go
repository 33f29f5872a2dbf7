package segmentstore

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/scan"
	"ration/internal/schema"
)

func eagerTotals(c *cluster) { c.limits.eagerTotals = true }

// sum checks a plain scan through node 1, and reports whether it read the disk.
func (c *cluster) sum(pinned *catalog.View, days day.Range) (readsRows bool) {
	c.t.Helper()
	n, spec, dataset := c.node(1), scanOf(days), pinned.DatasetByID(1)
	spec.Measures = spec.Measures[:2]
	for _, held := range n.store.localFiles.list() {
		held.sections.list.Store(nil)
	}
	c.must(n.Await(n.ctx, pinned.Version))
	before := n.readBytes.Load()
	partial, want := must(n.store.Scan(n.ctx, dataset, 0, spec)), c.model.totals(dataset, days)
	if count, sum := partial.Cells(0)[0].Low, partial.Cells(1)[0].Low; count != want[0] || sum != want[1] {
		c.t.Errorf("%s at version %d has %d rows and a sum of %d, want %v", days, pinned.Version, count, sum, want[:2])
	}
	return n.readBytes.Load() > before
}

func (c *cluster) sumUntilTotalsServe(days day.Range) (scans int) {
	c.t.Helper()
	for c.sum(c.view(), days) {
		if scans++; scans == 300 {
			c.t.Fatalf("%s got no totals", days)
		}
	}
	return scans
}

func TestTotalsAreBuiltOnceTheyPayAndDroppedOnceIdle(t *testing.T) {
	simulate(t, 1, 1, func(c *cluster) {
		years := day.Range{First: 0, Last: 9*day.RunDays - 1}
		c.must(c.load(1, years, bucket.Replace))
		c.settle()
		if scans := c.sumUntilTotalsServe(years); scans < 10 {
			c.t.Errorf("%d scans bought all totals", scans)
		}
		if !c.sum(c.view(), day.Range{First: 1, Last: years.Last}) {
			c.t.Error("a total stood for a day that the scan lacks")
		}
		time.Sleep((idleSweeps + 2) * sweepInterval)
		if totals := &c.node(1).store.totals; totals.usedBytes() != 0 || len(totals.kinds) != 0 {
			c.t.Errorf("%d bytes are left", totals.usedBytes())
		}
	})
}

func TestATotalServesOnlyThePinsThatHaveItsRows(t *testing.T) {
	simulate(t, 1, 1, func(c *cluster) {
		c.fill()
		for _, kind := range []bucket.Kind{bucket.AppendRepeats, bucket.Erase, bucket.Replace} {
			c.sumUntilTotalsServe(allDays)
			pinned, finish := c.charge()
			c.must(c.load(1, map[bool]day.Range{true: allDays, false: oldDays}[kind == bucket.Erase], kind))
			for range 4 {
				c.sum(c.view(), allDays)
				c.sum(pinned, allDays)
			}
			finish()
			c.settle()
		}
	}, eagerTotals)
}

func TestTotalsKeepToTheirMemory(t *testing.T) {
	simulate(t, 1, 1, func(c *cluster) {
		c.fill()
		for range 5 {
			c.sum(c.view(), allDays)
		}
		if used := c.node(1).store.totals.usedBytes(); used != 32 {
			c.t.Errorf("totals take %d bytes", used)
		}
	}, eagerTotals, func(c *cluster) { c.memoryBytes = 40 * totalsParts })
}

func TestTotalsAreExactUnderFaults(t *testing.T) {
	simulate(t, 4, 3, func(c *cluster) { c.storm(false) }, eagerTotals, func(c *cluster) { c.limits.firstClassRows = 1500 })
}

// After a rollback, another update of the schema can get the number of a lost one.
func TestATotalServesNoOtherSchemaWithItsRevisionsNumber(t *testing.T) {
	simulate(t, 1, 1, func(c *cluster) {
		c.fill()
		c.sumUntilTotalsServe(allDays)
		store, spec := c.node(1).store, scanOf(allDays)
		spec.Measures = spec.Measures[:2]
		own := store.view().DatasetByID(1)
		other := *own
		other.Schema = new(*own.Schema)
		for dataset, want := range map[*catalog.Dataset]bool{own: true, &other: false} {
			g := &gather{question: must(plainQuestion(dataset.Schema, 0, spec)), dataset: 1, revision: own.Revision, pinVersion: c.view().Version}
			d := store.totals.divide(g, dataset, bucketsOf(dataset), typicalDayRows)
			if store.totals.end(&d, nil); (len(d.kept) > 0) != want {
				t.Errorf("%d totals serve, want some: %v", len(d.kept), want)
			}
		}
	}, eagerTotals)
}

func TestTheDaysThatNoTotalHasGetAJitterThatCoversAnyPatient(t *testing.T) {
	const jitter = time.Second
	unit := schema.Unit{DaysPerYear: 24, Burst: 3}
	rapid.Check(t, func(t *rapid.T) {
		days := day.Range{First: day.Day(rapid.IntRange(0, 30).Draw(t, "first")), Last: day.Day(rapid.IntRange(30, 1100).Draw(t, "last"))}
		var d division
		for run := range days.Runs() {
			if run.Days().Intersect(days) == run.Days() && rapid.IntRange(0, 4).Draw(t, "lack") < 4 {
				d.kept = append(d.kept, &total{days: run.Days()})
			}
		}
		var history []day.Day // of a patient who comes on every day that is read, as far as the limit allows
		for on := days.First; on <= days.Last; on++ {
			fits := !d.keeps(on)
			for i, earlier := range history {
				fits = fits && len(history)-i < unit.MostDays(int(on-earlier)+1)
			}
			if fits {
				history = append(history, on)
			}
		}
		part := d.rowsJitter(&question{scan: &scan.Scan{Jitter: jitter}, schema: &schema.Dataset{Unit: unit}, days: days}).Seconds()
		readRuns := days.Len()/day.RunDays + 2 - len(d.kept)
		if covered := int(part*part*float64(unit.MostDays(days.Len())) + 1e-9); covered < len(history) || covered > readRuns*unit.MostDays(day.RunDays+7) {
			t.Fatalf("the jitter covers %d days, and a patient has %d", covered, len(history))
		}
	})
}
