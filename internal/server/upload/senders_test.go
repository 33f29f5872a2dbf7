package upload_test

import (
	"fmt"
	"strings"
	"testing"

	"ration/client/load"
)

// varied gives each of so many patients one row on the first day. Their values differ, and move with a shift.
func varied(patients, shift int) (rows []string) {
	for patient := range patients {
		rows = append(rows, fmt.Sprintf("%d,%s,%d", patient, first, (patient+shift)%100))
	}
	return rows
}

func TestASecondSendersFileIsNoCorrection(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.loaded(c.loadDay(first, false, varied(30, 0)))
	c.wouldRemove(c.loadDay(first, false, varied(40, 7)))
	c.loaded(c.loadDay(first, false, varied(40, 0)[10:], varied(10, 7))) // late rows, and some corrections
	c.wouldRemove(c.loadDay(first, false, varied(40, 9)))                // other people with just the same IDs
	c.options.AllowFewer = true
	c.loaded(c.loadDay(first, false, varied(50, 0)))
}

func TestRowsThatAreAllAlikeAreNotTakenForRepeats(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, `{name: visits, cap: {rho: 1}, unit: {column: id, rows_per_day: 1, protect: day, id_form: <any>}, day: {column: date}, columns: {n: {type: integer, min: 0, max: 99}}}`)
	c.loaded(c.loadDay(first, true, varied(300, 0)))
	c.loaded(c.loadDay(first, true, varied(400, 0)))
	for range 2 {
		c.loaded(c.loadDay(first+1, true, visits(first+1, 1, 300, 4)))
	}
	_, err := c.loadDay(first+1, true, visits(first+1, 1, 400, 4))
	c.stopsAsUnsure("all alike", err)
	c.options.Repeats = load.SkipRepeats
	c.loaded(c.loadDay(first+1, true, visits(first+1, 1, 400, 4)))
}

func TestALoadWithNoSourceTakesOverNoSourcesRows(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.options.Source = "north"
	c.loaded(c.loadDay(first, false, varied(3, 0)))
	c.options.Source = ""
	for _, c.options.Restore = range []load.Restore{load.RestoreAll, ""} {
		c.wouldRemove(c.loadDay(first, false, varied(4, 0)))
	}
	c.options.AllowFewer = true
	c.loaded(c.loadDay(first, false, varied(4, 0)))
}

func TestATokenSendsNoKeyedVisitThatIsStoredWithNoSource(t *testing.T) {
	t.Parallel()
	c := newKeyedCluster(t)
	c.loaded(c.load(t.Context(), 1, false, "1,2020-12-01,1,A"))
	c.useSourcesToken()
	send := func(appends bool, rows ...string) error {
		_, err := c.loadDay(first+1, appends, rows)
		return err
	}
	for _, c.options = range []load.Options{{}, {Repeats: load.SkipRepeats}, {Repeats: load.KeepRepeats}, {Repeats: load.SkipRepeats, Correct: true}} {
		appends := c.options.Repeats != "" && !c.options.Correct
		c.stopsAsUnsure("only one of the two loads", send(appends, "1,2020-12-02,1,A"))
		c.stopsAsUnsure("only one of the two loads", send(appends, "1,2020-12-02,2,A"))
		for _, held := range c.held("visits") {
			c.check(c.steward().DismissLoad(t.Context(), "visits", held.Number))
		}
	}
	c.options = load.Options{}
	c.check(send(false, "1,2020-12-02,2,B", "1,2020-12-02,2,C", "1,2020-12-02,2,D"))
	c.options = load.Options{BesideUnnamed: true, AllowFewer: true}
	c.check(send(false, "1,2020-12-02,3,A"))
	c.expect("[[1] [3]]")
}

func TestACorrectionOutsideTheRangeIsNotSkippedUnasked(t *testing.T) {
	t.Parallel()
	c := newKeyedCluster(t)
	c.loaded(c.load(t.Context(), 1, false, "1,2020-12-01,1,A", "2,2020-12-01,2,B"))
	rows := []string{"1,2020-12-02,3,A", "2,2020-12-01,4,B"}
	for _, c.options = range []load.Options{{Correct: true}, {Delete: true}, {Correct: true, Repeats: load.SkipRepeats}} {
		_, err := c.load(t.Context(), 1, false, rows...)
		c.equal(strings.Contains(fmt.Sprint(err), "dated outside"), true)
	}
	c.options = load.Options{Correct: true, AllowOtherDays: true}
	c.loaded(c.load(t.Context(), 1, false, rows...))
	c.expect("[[1 4]]")
}

func TestCorrectionsOfPatientsAreNoSecondSenders(t *testing.T) {
	t.Parallel()
	c := newMembers(t, patientsTable, "id,date,n")
	for n, patients := range []int{30, 31} {
		c.loaded(load.File(t.Context(), c.client, "members", c.write(visits(first, 1, patients, n)), load.Options{Undated: true, Correct: true}))
	}
}

func TestNoCorrectionIsDroppedForItsDayOrPatientUnasked(t *testing.T) {
	t.Parallel()
	c := newKeyedCluster(t)
	c.loaded(c.load(t.Context(), 1, false, "1,2020-12-01,1,A", "2,2020-12-01,2,B"))
	for _, c.options = range []load.Options{{Correct: true}, {Delete: true}} {
		for _, bad := range []string{"1,2020-12-32,3,A", ",2020-12-01,3,A"} {
			_, err := c.load(t.Context(), 1, false, bad, "2,2020-12-01,4,B")
			c.equal(strings.Contains(fmt.Sprint(err), "--allow-bad-values"), true)
		}
	}
	c.expect("[[1 2]]")
}
