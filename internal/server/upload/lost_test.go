package upload_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"ration/client/load"
	"ration/internal/apitypes"
	"ration/internal/bucket"
	"ration/internal/cluster/transport"
	"ration/internal/day"
	"ration/internal/testing/clustertest"
)

// mount restarts the stores on other disks, and waits until each knows whether the loaded days are lost.
func (c *cluster) mount(dirs []string, isLost bool) {
	for i, store := range c.stores {
		store.Close() // which leaves its files on offer to the other nodes
		c.catalogs.Transport(transport.NodeID(i+1)).Serve(transport.BucketFile, func(context.Context, transport.NodeID, []byte) ([]byte, error) {
			return nil, transport.ErrUnreachable
		})
	}
	c.dirs = dirs
	c.start()
	for _, store := range c.stores {
		for status := store.Status(); (status.Lost != nil) != isLost || status.Missing > 0; status = store.Status() {
			time.Sleep(20 * time.Millisecond)
		}
	}
}

func (c *cluster) loseEveryDisk() { c.mount([]string{c.TempDir(), c.TempDir(), c.TempDir()}, true) }

func (c *cluster) needsLostDay(_ *load.Report, err error) {
	c.Helper()
	if !apitypes.HasCode(err, apitypes.CodeDayLost) || !strings.HasPrefix(err.Error(), "nothing was loaded") {
		c.Errorf("got %v, want a refusal because of a lost day", err)
	}
}

func TestALoadThatStopsGivesUpNoLateDisk(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	const norths, souths = "a,2020-12-01,1", "b,2020-12-01,2"
	c.options.Source = "south"
	c.loaded(c.load(t.Context(), 2, false, souths))
	c.options.Source = "north"
	c.loaded(c.load(t.Context(), 2, false, norths))
	late := c.dirs
	c.loseEveryDisk()

	c.needsLostDay(c.load(t.Context(), 2, false, norths))
	c.options.Source = ""
	c.wouldRemove(c.load(t.Context(), 2, false, norths))
	c.wouldRemove(c.load(t.Context(), 1, false, norths, souths))
	c.options.DryRun = true
	c.equal(c.loaded(c.load(t.Context(), 2, false, norths, souths)).Kept, int64(2))
	c.mount(late, false)
	c.expect("[[1 2] []]")

	c.loseEveryDisk()
	c.options.DryRun = false
	c.loaded(c.load(t.Context(), 2, false, norths, souths))
	c.expect("[[1 2] []]")
}

func TestALostDayCountsAgainstEverybodyUnlessTheFileHasAllItsRows(t *testing.T) {
	t.Parallel()
	c := newClusterWith(t, "days_per_year: 2, burst: 2")
	c.loaded(c.load(t.Context(), 1, false, "a,2020-12-01,1"))
	c.loseEveryDisk()
	if _, err := c.load(t.Context(), 1, false, "b,2020-12-01,2"); err == nil || !strings.Contains(err.Error(), "--restore") {
		t.Fatalf("got %v", err)
	}
	c.options.Restore = load.RestoreSome
	c.loaded(c.load(t.Context(), 1, false, "b,2020-12-01,2"))
	c.expect("[[2]]")

	c.options.Restore = ""
	c.loaded(c.load(t.Context(), 1, true, "c,2020-12-01,3"))
	rows := []string{"a,2020-12-02,1", "a,2020-12-03,1", "b,2020-12-02,2", "b,2020-12-03,2", "d,2020-12-03,4"}
	c.loaded(c.loadRange(t.Context(), day.Range{First: first + 1, Last: first + 2}, false, rows...))
	c.expect("[[2 3] [1 2] [4]]")
}

func TestOnlyALoadThatRestoresAllLostDaysGoesOnWithoutThem(t *testing.T) {
	t.Parallel()
	c := newClusterWith(t, "days_per_year: 24")
	c.loaded(c.load(t.Context(), 2, false, "a,2020-12-01,1"))
	c.loseEveryDisk()
	c.options.Restore = load.RestoreAll
	for _, try := range []struct {
		from, to day.Day
		appends  bool
	}{{2, 2, false}, {0, 1, true}, {0, 0, false}, {1, 1, false}, {1, 3, false}, {-1, 0, false}} {
		c.needsLostDay(c.loadRange(t.Context(), day.Range{First: first + try.from, Last: first + try.to}, try.appends, "a,2020-12-01,1"))
	}
	c.loaded(c.load(t.Context(), 4, false, "a,2020-12-01,1"))
	c.expect("[[1] [] [] []]")
}

func TestRestoredDaysCountAgainstAllWhoMayHaveBeenKeptOnThem(t *testing.T) {
	t.Parallel()
	c := newClusterWith(t, "days_per_year: 2, burst: 2")
	c.options.AllowFewer, c.options.Repeats, c.options.Restore = true, load.SkipRepeats, load.RestoreAll
	rows := []string{"a,2020-12-03,1", "a,2020-12-04,1", "b,2020-12-04,2", "a,2020-12-01,1", "a,2020-12-02,1", "b,2020-12-02,2"}
	leaves := func(days int, appends bool, rows []string, want string) {
		t.Helper()
		c.loaded(c.load(t.Context(), days, appends, rows...))
		c.expect(want)
	}
	leaves(4, false, rows[:3], "[[] [] [1] [1 2]]")
	leaves(4, true, rows[3:], "[[] [2] [1] [1 2]]")

	c.loseEveryDisk()
	leaves(4, false, rows, "[[] [2] [] [2]]")
	leaves(4, false, rows, "[[] [2] [] [2]]")
	leaves(4, true, rows[3:], "[[] [2] [] [2]]")
	leaves(5, false, []string{"a,2020-12-05,1", "c,2020-12-05,3"}, "[[] [] [] [] [3]]")
}

func TestARestoreFromTheSameRowsKeepsTheSameDays(t *testing.T) {
	t.Parallel()
	rows := []string{"a,2020-12-01,1", "a,2020-12-02,2", "a,2020-12-03,3"}
	for name, history := range map[string]struct {
		rows     []string
		nights   []day.Day
		restored string
	}{
		"the same":      {rows, []day.Day{0, 1, 2}, "[[1 9] [2 9] [9]]"},
		"days twice":    {rows, []day.Day{0, 1, 0, 2, 1}, "[[1 9] [2 9] [9]]"},
		"a late day":    {rows, []day.Day{1, 0, 2}, "[[1 9] [2 9] [9]]"},
		"a late row":    {rows[1:], []day.Day{0, 1, 2}, "[[9] [2 9] [3 9]]"},
		"more rows":     {rows[2:], []day.Day{0, 1, 2}, "[[9] [9] [9]]"},
		"another order": {rows, []day.Day{0, 2, 1}, "[[1 9] [9] [3 9]]"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newClusterWith(t, "days_per_year: 2, burst: 2")
			for i, night := range history.nights {
				c.loaded(c.loadDay(first+night, i == 4, history.rows, []string{fmt.Sprintf("b%d,%s,9", night, first+night)}))
			}
			c.loseEveryDisk()
			c.options.Restore = load.RestoreAll
			c.loaded(c.load(t.Context(), 3, false, append([]string{"b0,2020-12-01,9", "b1,2020-12-02,9", "b2,2020-12-03,9"}, rows...)...))
			c.expect(history.restored)
		})
	}
}

func TestADayThatIsLostDuringItsReloadNeedsARestore(t *testing.T) {
	t.Parallel()
	c := newClusterWith(t, "days_per_year: 24")
	c.loaded(c.load(t.Context(), 1, false, "a,2020-12-01,1"))
	l := c.begin(apitypes.LoadRequest{})
	c.loseEveryDisk()
	c.check(l.upload(c.stores[0]))
	if err := l.commit(c.stores[0]); !apitypes.HasCode(err, apitypes.CodeDayLost) {
		t.Errorf("got %v", err)
	}
}

func TestARestoreThatDropsTooMuchDoesNotAdviseASecondCap(t *testing.T) {
	t.Parallel()
	c := newClusterWith(t, "days_per_year: 2, burst: 2")
	var rows []string
	for patient := range 300 {
		rows = append(rows, fmt.Sprintf("p%c%c,2020-12-01,1", 'a'+patient/26, 'a'+patient%26))
	}
	c.loaded(c.load(t.Context(), 3, false, rows...))
	c.loseEveryDisk()
	c.options.Restore = load.RestoreSome
	_, err := c.load(t.Context(), 3, false, rows...)
	if said := fmt.Sprint(err); !strings.Contains(said, "counts against every patient") || strings.Contains(said, "use a new dataset") {
		t.Errorf("got %v", err)
	}
}

func TestRestoringATableOfPatientsEmptiesNoSoundBucketsWaitingRows(t *testing.T) {
	t.Parallel()
	c := newMembers(t, patientsTable, "id,date,n")
	c.loaded(load.File(t.Context(), c.client, "visits", c.write([]string{"a,2020-12-01,1"}), load.Options{From: first, To: first}))
	file := c.write([]string{"1,,1"})
	c.loaded(load.File(t.Context(), c.client, "members", file, load.Options{Undated: true}))
	c.loseEveryDisk()
	clustertest.Await(t, func() error { // the dataset has no day, and its loss may be found later than the other's
		_, err := load.File(t.Context(), c.client, "members", file, load.Options{Undated: true})
		return err
	})
	loads := c.catalogs.Catalog(1).View().Dataset("members").Loads
	c.equal(loads[len(loads)-1].Rules&bucket.SparesReserves, bucket.SparesReserves)
}

func TestARestoreKeepsTheSameDaysAfterALateRowWasDropped(t *testing.T) {
	t.Parallel()
	c := newClusterWith(t, "days_per_year: 2, burst: 2")
	rows := []string{"a,2020-12-01,1", "a,2020-12-02,2", "a,2020-12-03,3", "b,2020-12-01,9"}
	c.loaded(c.load(t.Context(), 3, false, rows[1:]...))
	c.loaded(c.load(t.Context(), 3, true, rows[0]))
	c.loseEveryDisk()
	c.options.Restore = load.RestoreAll
	c.loaded(c.load(t.Context(), 3, false, rows...))
	c.expect("[[9] [2] [3]]")
}

func TestARestoreFromAShortFilePassesNoPatientsDays(t *testing.T) {
	t.Parallel()
	c := newClusterWith(t, "days_per_year: 2, burst: 2")
	rows := []string{"a,2020-12-01,1", "b,2020-12-01,2", "c,2020-12-02,3"}
	c.loaded(c.load(t.Context(), 2, false, rows...))
	c.loseEveryDisk()
	c.options = load.Options{Restore: load.RestoreAll, AllowFewer: true}
	c.wouldRemove(c.load(t.Context(), 2, false, rows[1:]...))
	c.options.AllowShortDays = true
	c.loaded(c.load(t.Context(), 2, false, rows[1:]...))
	c.options = load.Options{}
	c.loaded(c.load(t.Context(), 4, true, "a,2020-12-03,1", "a,2020-12-04,1"))
	c.expect("[[2] [3] [1] []]")
}

func TestALostTableOfPatientsNeedsOneRowOfThoseWhomTwoSourcesSent(t *testing.T) {
	t.Parallel()
	c := newMembers(t, patientsTable, "id,date,n")
	send := func(source string, rows ...string) (*load.Report, error) {
		return load.File(t.Context(), c.client, "members", c.write(rows), load.Options{Undated: true, Source: source})
	}
	c.loaded(c.load(t.Context(), 1, false, "a,2020-12-01,1"))
	for range 2 {
		c.loaded(send("north", "1,,1", "2,,1"))
		c.loaded(send("south", "2,,1", "3,,1"))
	}
	c.loseEveryDisk()
	clustertest.Await(t, func() error { // this dataset's loss may be found later than the other's
		if _, err := send("", "1,,1", "2,,1"); !apitypes.HasCode(err, apitypes.CodeFewerRows) {
			return fmt.Errorf("a short file gave %w", err)
		}
		return nil
	})
	c.loaded(send("", "1,,1", "2,,1", "3,,1"))
}

func TestAnErasedPatientExcusesNoMoreRowsThanTheLimitsKeep(t *testing.T) {
	t.Parallel()
	c := newClusterWith(t, "days_per_year: 2, burst: 2")
	c.loaded(c.load(t.Context(), 3, false, slices.Concat(visits(first, 1, 2, 1), visits(first+1, 3, 2, 1), visits(first+2, 5, 2, 1))...))
	erase := func(restores bool) {
		_, err := load.Erase(t.Context(), c.client, "visits", c.write([]string{"9,,"}), load.EraseOptions{Restore: restores})
		c.check(err)
	}
	erase(false)
	c.loseEveryDisk()
	erase(true)
	c.options = load.Options{Restore: load.RestoreAll, AllowFewer: true}
	c.wouldRemove(c.load(t.Context(), 3, false))
	c.loaded(c.load(t.Context(), 3, false, visits(first, 1, 2, 1)...))
}
