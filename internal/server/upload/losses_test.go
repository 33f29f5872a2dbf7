package upload_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"ration/client/load"
	"ration/internal/day"
	"ration/internal/trim"
)

// visits returns a row with the value n for each of count patients, who are numbered from firstID on.
func visits(of day.Day, firstID, count, n int) (rows []string) {
	for id := range count {
		rows = append(rows, fmt.Sprintf("%d,%s,%d", firstID+id, of, n))
	}
	return rows
}

// threeEach returns three rows for each patient, of which the schema keeps two.
func threeEach(of day.Day, patients int) []string {
	return slices.Concat(visits(of, 1, patients, 1), visits(of, 1, patients, 2), visits(of, 1, patients, 3))
}

func (c *cluster) loadDay(of day.Day, appends bool, rows ...[]string) (*load.Report, error) {
	return c.loadRange(c.Context(), day.Range{First: of, Last: of}, appends, slices.Concat(rows...)...)
}

func (c *cluster) loaded(report *load.Report, err error) *load.Report {
	c.Helper()
	c.check(err)
	c.check(c.catalogs.Catalog(1).Await(c.Context(), report.Version))
	return report
}

// excessOf names the loss that stopped a load.
func excessOf(_ *load.Report, err error) string {
	if excess, ok := errors.AsType[*load.ExcessLoss](err); ok {
		return fmt.Sprintf("%s %.0f of %d", excess.Kind, excess.Lost, excess.Rows)
	}
	return fmt.Sprint(err)
}

func (c *cluster) equal(got, want any) {
	c.Helper()
	if got != want {
		c.Errorf("got %v, want %v", got, want)
	}
}

func (c *cluster) bound(from, to day.Day) trim.Bound {
	bound, _ := c.dataset().LossBound(day.Range{First: from, Last: to})
	return bound
}

func TestSmallLossesAddUpOverAYearAndOtherYearsDoNotDiluteThem(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.loaded(c.loadDay(first-365, false, visits(first-365, 1, 30_000, 1)))
	for range 2 { // the same file counts once
		c.loaded(c.loadDay(first, true, threeEach(first, 150)))
	}
	c.equal(c.bound(first, first), trim.Default)
	for _, c.options.DryRun = range []bool{true, false} {
		c.equal(excessOf(c.loadDay(first+1, true, threeEach(first+1, 51))), "dropped_rows 201 of 603")
	}
	c.equal(c.dataset().Newest, first)

	c.options.MaxLossPercent = 50
	c.loaded(c.loadDay(first+1, true, threeEach(first+1, 51)))
	c.options.MaxLossPercent = 0
	c.loaded(c.loadDay(first+2, true, threeEach(first+2, 300)))
	c.equal(c.bound(first, first+2), trim.Bound(50))
	c.options.MaxLossPercent = 5 // which must hold in years that the load doesn't touch
	c.equal(excessOf(c.loadDay(first+1000, true, visits(first+1000, 1, 1, 1))), "dropped_rows 501 of 1503")
}

func TestLoadsThatRunAtOnceDoNotPassTheBoundTogether(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	var loads sync.WaitGroup
	var passed atomic.Int32
	for of := first; of < first+6; of++ {
		loads.Go(func() {
			if _, err := c.loadDay(of, false, threeEach(of, 100)); err == nil {
				passed.Add(1)
			}
		})
	}
	loads.Wait()
	c.equal(passed.Load(), int32(2))
}

func TestClampingStopsALoadByRowsOrByTheSum(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.equal(excessOf(c.loadDay(first, false, visits(first, 1, 4700, 50), visits(first, 9001, 300, 100))), "clamped_rows 300 of 5000")
	c.equal(excessOf(c.loadDay(first, false, visits(first, 1, 4990, 99), visits(first, 9001, 10, 5599))), "clamped_sum 500 of 5000")
	c.loaded(c.loadDay(first, false, visits(first, 1, 4990, 99), visits(first, 9001, 10, 99999))) // a code for no value
}

func TestAReportAndADryRunSayWhatAnAppendStores(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.loaded(c.loadDay(first, true, visits(first, 1, 300, 1), visits(first, 1, 300, 2)))
	for _, c.options.DryRun = range []bool{true, false} {
		c.equal(excessOf(c.loadDay(first, true, visits(first, 1, 400, 3))), "dropped_rows 300 of 1000")
		c.equal(len(c.dataset().Loads), 1)
		report := c.loaded(c.loadDay(first, true, visits(first, 1, 7, 1), visits(first, 271, 40, 3)))
		c.equal(fmt.Sprint(report.Rows, report.Kept, report.Repeated, report.Dropped, report.Appended.Added), "47 10 7 30 10")
		c.equal(report.Findings[len(report.Findings)-1].Examples[0].Line, int64(9))
	}
}

func TestAMistypedYearCreatesNoDays(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	days, rows := day.Range{First: first - 1201, Last: first}, visits(first, 1, 300, 1)
	if _, err := c.loadRange(t.Context(), days, false, rows...); err == nil || !strings.Contains(err.Error(), "1201 new days") {
		t.Fatalf("got %v", err)
	}
	c.options.AllowEmptyDays, c.options.DryRun = true, true
	c.equal(c.loaded(c.loadRange(t.Context(), days, false, rows...)).EmptyDays, 1201)
	c.options.AllowEmptyDays, days = false, day.Range{First: first - 1200, Last: first + 400}
	c.equal(c.loaded(c.loadRange(t.Context(), days, false, rows...)).EmptyDays, 1600)
}

func TestResumingALoadDoesNotPassTheBound(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.loseCommit(false, true, threeEach(first, 300)...)
	c.equal(excessOf(c.loadDay(first, true, threeEach(first, 300))), "dropped_rows 300 of 900")
	c.equal(len(c.dataset().Loads), 0)
}

func TestALoadStopsIfItLosesMuchOfItself(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.loaded(c.loadDay(first, false, visits(first, 1, 30_000, 1)))
	c.wouldRemove(c.loadDay(first+1, false, threeEach(first+1, 201)))
	c.options.MaxLossPercent = 2
	c.loaded(c.loadDay(first+1, false, threeEach(first+1, 201)))
}

func TestRemovedRowsCrowdOutNoTrueOnesUnseen(t *testing.T) {
	t.Parallel()
	c := newClusterWith(t, "days_per_year: 8, burst: 1")
	c.options.AllowFewer = true
	c.loaded(c.loadDay(first, false, visits(first, 1, 9, 1)))
	c.loaded(c.loadDay(first, false))
	c.wouldRemove(c.loadDay(first+1, false, visits(first+1, 1, 9, 1)))
}

func TestRemovedRowsStopNoLoadThatTheyDoNotCrowd(t *testing.T) {
	t.Parallel()
	c := newClusterWith(t, "days_per_year: 8, burst: 1")
	c.options.AllowFewer = true
	c.loaded(c.loadDay(first-300, false, visits(first-300, 1, 9, 1)))
	c.loaded(c.loadDay(first-300, false)) // the same patients, long ago
	c.loaded(c.loadDay(first, false, visits(first, 1, 18, 1)))
	c.loaded(c.loadDay(first, false, visits(first, 1, 9, 1))) // others, just before
	c.equal(c.loaded(c.loadDay(first+1, false, visits(first+1, 1, 9, 1))).Kept, int64(0))
	c.wouldRemove(c.loadDay(first+2, false, visits(first+2, 10, 9, 1)))
}

func TestOneFileCrowdsOutNoRowsByMovingThem(t *testing.T) {
	t.Parallel()
	c := newClusterWith(t, "days_per_year: 8, burst: 1")
	c.options.AllowFewer = true
	c.loaded(c.loadDay(first, false, visits(first, 1, 9, 1)))
	c.wouldRemove(c.load(t.Context(), 2, false, visits(first+1, 1, 9, 1)...))
}

func TestAnAppendCountsEachDroppedRowOnce(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	stored := append(visits(first, 1, 2000, 1), visits(first, 1, 2000, 2)...)
	c.loaded(c.loadDay(first, false, stored))
	for late := 100; late <= 130; late += 10 { // a feed whose nights overlap
		c.loaded(c.loadDay(first, true, stored, visits(first, 1, late, 3)))
	}
	_, err := c.loadDay(first, true, stored, visits(first, 1001, 130, 3))
	c.equal(strings.HasPrefix(excessOf(nil, err), "dropped_rows"), true)
}
