package segmentstore

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ration/internal/admission"
	"ration/internal/day"
	"ration/internal/schema"
	"ration/internal/segment"
)

// timeOfSum returns how long a scan of all days takes on the first node.
func (c *cluster) timeOfSum() time.Duration {
	began := time.Now()
	must(c.node(1).store.Scan(c.t.Context(), c.dataset(), 0, sumOfAllDays))
	return time.Since(began)
}

// makeCold empties the first node's cache, and gives each of its reads a time.
func (c *cluster) makeCold(eachRead time.Duration) {
	for _, held := range c.node(1).store.localFiles.list() {
		held.sections.list.Store(nil)
	}
	c.node(1).readNanoseconds.Store(int64(eachRead))
}

func TestAColdScanTakesAsLongWhateverItsReadsTake(t *testing.T) {
	simulate(t, 1, 1, func(c *cluster) {
		c.fill()
		quick := c.timeOfSum()
		c.makeCold(200 * time.Microsecond)
		var first sync.WaitGroup
		first.Go(func() {
			if slow := c.timeOfSum(); slow != quick {
				c.t.Errorf("the scan took %s with quick reads, and %s with slow ones", quick, slow)
			}
		})
		time.Sleep(quick * 9 / 10)
		if probe := c.timeOfSum(); probe != quick {
			c.t.Errorf("a second scan took %s, and so saw that the first one's reads had ended", probe)
		}
		if first.Wait(); c.timeOfSum() != 0 {
			c.t.Error("a warm scan waited")
		}
	})
}

func TestArraysOfPatientsTakeAsLongWhateverTheirRows(t *testing.T) {
	simulate(t, 1, 1, func(c *cluster) {
		const numbers = 1 << 18
		s, table := c.node(1).store, &schema.Schema{Unit: schema.Unit{RowsPerDay: 1, DaysPerYear: 100, Burst: 14}}
		timeOf := func(patients uint32) time.Duration {
			var rows segment.Rows
			for patient := range patients {
				rows.Patients = append(rows.Patients, patient)
			}
			built := must(segment.Build(table, segment.Header{Days: day.UndatedRange, Patients: numbers}, map[day.Day]segment.Rows{day.Undated: rows}))
			r, began := &reading{localFiles: s.localFiles}, time.Now()
			built.NeedArray = func(array segment.Array) {
				r.needArray(segment.Array{IsWarm: array.IsWarm, Make: func(func() bool) error {
					return array.Make(func() bool { time.Sleep(40 * time.Microsecond); return !array.IsWarm.Load() }) // for each tile of rows
				}}, numbers)
			}
			c.must(built.PrepareByPatient(table, segment.Presence, nil))
			c.must(s.warm(c.t.Context(), []piece{{reading: r}}))
			return time.Since(began)
		}
		if few, many := timeOf(1), timeOf(numbers); few != many {
			c.t.Errorf("one row took %s, and many %s", few, many)
		}
	})
}

func TestOneScansColdWorkHoldsUpNoOthers(t *testing.T) {
	simulate(t, 1, 1, func(c *cluster) {
		s := c.node(1).store
		timeOf := func(work time.Duration, patients uint32) time.Duration {
			began, pieces := time.Now(), make([]piece, s.config.Admission.Cores.Count())
			for i := range pieces {
				pieces[i].reading = &reading{localFiles: s.localFiles}
				pieces[i].reading.needArray(segment.Array{IsWarm: new(atomic.Bool), Make: func(func() bool) error { return sleep(s.ctx, work) }}, patients)
			}
			must(0, s.warm(s.ctx, pieces))
			return time.Since(began)
		}
		for _, others := range []int{1, coldPlacesPerCore} {
			probeBeside := func(work time.Duration) time.Duration {
				var long sync.WaitGroup
				defer long.Wait()
				for range others {
					long.Go(func() { timeOf(work, 1<<24) })
					time.Sleep(time.Microsecond)
				}
				return timeOf(0, 1)
			}
			if less, more := probeBeside(time.Millisecond), probeBeside(100*time.Millisecond); less != more {
				c.t.Errorf("beside %d scans a probe took %s, and %s if their work was longer", others, less, more)
			}
		}
	})
}

func TestKnownColdWorkThatOutlastsItsAllowanceShows(t *testing.T) {
	simulate(t, 1, 1, func(c *cluster) {
		c.fill()
		quick := c.timeOfSum()
		c.makeCold(quick)
		if slow := c.timeOfSum(); slow == quick || slow%quick != 0 {
			c.t.Errorf("the scan took %s and %s; if the bug has gone, take it out of the README's known issues", quick, slow)
		}
	})
	t.Skip("KNOWN BUG: a job shows within a factor of two how long such work took")
}

func TestKnownAScanShowsWhetherAnotherHasReadItsColumn(t *testing.T) {
	simulate(t, 1, 1, func(c *cluster) {
		c.fill()
		alone := c.timeOfSum()
		c.makeCold(0)
		must(c.node(1).store.Scan(admission.For(c.t.Context(), 7), c.dataset(), 0, sumOfAllDays))
		if c.timeOfSum() == alone {
			c.t.Error("the bug has gone, so take it out of the README's known issues")
		}
	})
	t.Skip("KNOWN BUG: all analysts share a node's columns")
}

func TestLegsOfPackedSegmentsTakeAsLongWhateverTheirReadsTake(t *testing.T) {
	simulate(t, 1, 1, func(c *cluster) {
		c.fill()
		c.timeOfSum() // which reads the headers
		quick := c.timeOfSum()
		c.makeCold(100 * time.Microsecond)
		if slow := c.timeOfSum(); slow != quick {
			c.t.Errorf("the scan took %s with quick reads, and %s with slow ones", quick, slow)
		}
		c.scanEverywhere(c.view(), allDays)
	}, compact, func(c *cluster) { c.memoryBytes = 0 })
}
