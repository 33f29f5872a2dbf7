package upload_test

import (
	"cmp"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"ration/client/load"
	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/day"
	"ration/internal/schema"
)

const visitsByDay = "{name: visits, cap: {rho: 1}, unit: {column: id, rows_per_day: 2, protect: day}, day: {column: date, %s}, columns: {n: {type: integer, min: 0, max: 9}}}"

func (c *cluster) update(format string, arguments ...any) {
	c.Helper()
	updated, err := schema.ParseDataset(fmt.Appendf(nil, format, arguments...))
	c.check(err)
	_, _, err = c.catalogs.Catalog(1).UpdateDataset(c.Context(), "admin", updated)
	c.check(err)
}

// updateMovingNoRows is update with the steward's word that a table's stored rows stay where they are.
func (c *cluster) updateMovingNoRows(table, format string, arguments ...any) {
	c.Helper()
	updated, err := schema.ParseDataset(fmt.Appendf(nil, format, arguments...))
	c.check(err)
	updated.MovesNoRows = []string{table}
	_, err = c.client.UpdateDataset(c.Context(), updated)
	c.check(err)
}

// updateAsEarlierRelease is update, and leaves the schema as release 0.5.0 did.
func (c *cluster) updateAsEarlierRelease(format string, arguments ...any) {
	c.Helper()
	c.update(format, arguments...)
	for node := transport.NodeID(1); node <= 3; node++ {
		c.check(c.catalogs.Catalog(node).Confirm(c.Context()))
		c.catalogs.Catalog(node).View().Dataset("visits").Schema.Tables[0].Moves = schema.Unasked
	}
}

func TestARowThatMovesWithoutItsOldColumnCountsOnce(t *testing.T) {
	t.Parallel()
	for _, source := range []string{"", "north"} {
		c := newClusterOf(t, fmt.Sprintf(visitsByDay, "source: booked"))
		c.header, c.options.Source = "id,booked,n", source
		c.loaded(c.load(t.Context(), 2, true, "1,2020-12-01,1", "2,2020-12-02,2"))
		c.update(visitsByDay, "source: seen")
		c.header = "id,seen,n"
		c.loaded(c.loadDay(first+2, true)) // neither an empty night nor another update ends the doubt
		c.update(strings.Replace(visitsByDay, "columns: {", "columns: {later: {type: boolean, nullable: true}, ", 1), "source: seen")
		for _, appends := range []bool{true, false} {
			_, err := c.loadDay(first+2, appends, []string{"1,2020-12-03,1"})
			c.stopsAsUnsure("from 2020-12-01 to 2020-12-02 were loaded before an update", err)
		}
		c.options.AllowFewer = true
		_, err := c.loadRange(t.Context(), day.Range{First: first + 1, Last: first + 2}, false, "1,2020-12-03,1", "2,2020-12-02,2")
		c.stopsAsUnsure("--moves-no-rows visits", err)
		c.loaded(c.load(t.Context(), 3, false, "1,2020-12-03,1", "2,2020-12-02,2"))
		c.options.AllowFewer = false
		c.loaded(c.loadDay(first+3, true, []string{"1,2020-12-04,3"}))
		c.expect("[[] [2] [1] [3]]")
	}
}

func TestASourceThatJoinsAfterAnUpdateIsNotAskedAboutIt(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, fmt.Sprintf(visitsByDay, "source: booked"))
	c.header, c.options.Source = "id,booked,n", "north"
	c.loaded(c.loadDay(first, true, []string{"1,2020-12-01,1"}))
	c.update(visitsByDay, "source: seen")
	c.header, c.options.Source = "id,seen,n", "south"
	c.loaded(c.loadDay(first, true, []string{"2,2020-12-01,2"}))
	c.loaded(c.loadDay(first+1, true, []string{"2,2020-12-02,3"}))
	c.expect("[[1 2] [3]]")
}

func TestANamedFeedAndItsUnnamedHistoryAreReloadedInTurn(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, fmt.Sprintf(visitsByDay, "source: booked"))
	send := func(source string, of day.Day) error {
		c.options.Source = source
		_, err := c.loadDay(of, false, []string{fmt.Sprintf("1,%s,%[1]s,1", of)})
		return err
	}
	c.header = "id,booked,seen,n"
	c.check(cmp.Or(send("", first), send("north", first+1)))
	c.update(visitsByDay, "source: seen")
	c.check(send("north", first+1))
	c.stopsAsUnsure("with no source", send("north", first+2))
	c.check(cmp.Or(send("", first), send("north", first+2)))
}

func TestNoLoadDoublesARowThatAnUpdateMovesIntoItsRange(t *testing.T) {
	t.Parallel()
	for _, change := range []struct{ before, after, row string }{
		{"source: booked", "source: seen", "1,2020-12-01,2020-01-12,1"},
		{"source: seen, format: MM/DD/YYYY", "source: seen, format: DD/MM/YYYY", "1,,12/01/2020,1"},
	} {
		c, moved := newClusterOf(t, fmt.Sprintf(visitsByDay, change.before)), first.NewYear(0)+11
		c.header, c.options.Repeats = "id,booked,seen,n", load.SkipRepeats
		c.loaded(c.load(t.Context(), 1, true, change.row))
		c.update(visitsByDay, change.after)
		for _, c.options.Source = range []string{"north", ""} {
			for _, appends := range []bool{true, false} {
				_, err := c.loadDay(moved, appends, []string{change.row})
				c.stopsAsUnsure("would count twice", err)
			}
		}
		c.options.DateFormat = "DD/MM/YYYY"
		_, err := c.loadDay(moved, false, []string{change.row})
		c.stopsAsUnsure("would count twice", err)
		c.options.AllowFewer = true
		c.loaded(c.load(t.Context(), 1, false, change.row))
		c.loaded(c.loadDay(moved, true, []string{change.row}))
		c.expect("[[1] []]")
	}
}

func TestAnUpdateThatMovesNoStoredRowStopsNoNewDay(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, fmt.Sprintf(visitsByDay, "source: seen"))
	c.header = "id,booked,seen,n"
	c.loaded(c.loadDay(first, true, []string{"1,2020-12-01,2020-12-01,1"}))
	c.update(visitsByDay, "source: booked")
	c.update(visitsByDay, "source: seen")
	c.loaded(c.loadDay(first+1, true, []string{"1,2020-12-01,2020-12-02,1"}))
	c.updateMovingNoRows("visits", visitsByDay, "source: seen, format: DD.MM.YYYY")
	c.loaded(c.loadDay(first+2, true, []string{"1,2020-12-01,03.12.2020,1"}))
	c.update(visitsByDay, "source: renamed") // the steward's word was about the update before
	c.header = "id,booked,renamed,n"
	_, err := c.loadDay(first+3, true, []string{"1,2020-12-01,2020-12-04,1"})
	c.stopsAsUnsure("--moves-no-rows", err)
	c.updateMovingNoRows("visits", visitsByDay, "source: renamed")
	c.update(visitsByDay, "source: Renamed")
	c.loaded(c.loadDay(first+3, true, []string{"1,2020-12-01,2020-12-04,1"}))
	c.expect("[[1] [1] [1] [1]]")
}

func TestNoAppendDoublesAMonthThatAnUpdateMovesToAnotherYear(t *testing.T) {
	t.Parallel()
	const table = `{span: {start: month, end: month}, rows_per_year: 12, columns: {month: {type: date, min: 2015-01-01, max: 2030-12-31, source: %s}}}`
	c := newMembers(t, fmt.Sprintf(table, "billed"), "id,billed,covered")
	c.loaded(c.loadMembers(load.Options{}, endOf2020, "1,2018-12-01,2019-01-01"))
	c.update(membersWith(table), "covered")
	_, err := c.loadMembers(load.Options{Append: true}, endOf2020, "1,2018-12-01,2019-01-01")
	c.stopsAsUnsure("would count twice", err)
}

func TestAFileIsReadAgainIfAnUpdateOvertakesItsLoad(t *testing.T) {
	t.Parallel()
	const declared = "{name: visits, cap: {rho: 1}, unit: {column: id, rows_per_day: 2, protect: day}, day: {column: date%s}, columns: {n: {type: category, other: b, values: [a, b%s}}}"
	for name, change := range map[string]struct{ day, columns, stored string }{
		"day":    {", source: seen", "]", "[[] [1]]"},
		"map":    {"", "], map: {c: a}", "[[0] []]"},
		"value":  {"", ", c]", "[[2] []]"},
		"column": {"", "]}, later: {type: boolean, nullable: true", "[[1] []]"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newClusterOf(t, fmt.Sprintf(declared, "", "]"))
			var commits atomic.Int32
			c.intercept.Store(new(func(r *http.Request, serve func()) {
				if strings.HasSuffix(r.URL.Path, "/commit") && commits.Add(1) == 1 {
					c.update(declared, change.day, change.columns)
				}
				serve()
			}))
			c.header = "id,date,seen,n,later"
			c.loaded(c.load(t.Context(), 2, true, "1,2020-12-01,2020-12-02,c,true"))
			c.expect(change.stored)
			c.equal(commits.Load() > 1, true)
		})
	}
}

func TestALoadLandsInNoNewDatasetOfTheSameName(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	var tickets atomic.Int32
	c.intercept.Store(new(func(r *http.Request, serve func()) {
		if strings.HasSuffix(r.URL.Path, "/loads") && tickets.Add(1) == 2 {
			old := c.dataset()
			c.check((&catalog.Closings{Catalog: c.catalogs.Catalog(1)}).DeleteDataset(t.Context(), "admin", old, func(*catalog.Dataset) error { return nil }))
			_, err := c.catalogs.Catalog(1).CreateDataset(t.Context(), "admin", old.Schema, budget.DefaultSettings())
			c.check(err)
		}
		serve()
	}))
	_, err := c.load(t.Context(), 1, false, "a,2020-12-01,1")
	c.equal(strings.Contains(fmt.Sprint(err), "deleted meanwhile"), true)
	c.expect("[]")
}

func TestARowThatComesAgainAfterAnUpdateKeepsItsPlace(t *testing.T) {
	t.Parallel()
	const earlier, later = ", earlier: {type: boolean, nullable: true}", ", later: {type: boolean, nullable: true}"
	for _, kind := range []string{"span: {start: began, end: ended}, rows_per_year: 1", "day: {column: date}, rows_per_day: 1"} {
		table := `{` + kind + `, columns: {n: {type: boolean, nullable: true}, began: ` + dateColumn + `, ended: ` + dateColumn + `%s}}`
		c, store := newMemoryCluster(t, fmt.Sprintf(membersWith(table), ""))
		c.header = "id,date,began,ended,n,earlier,later"
		of := day.Date(2018, 1, 1)
		send := func(values ...string) string {
			var rows []string
			for i := range 20 * len(values) {
				rows = append(rows, fmt.Sprintf("%d,%s,%[2]s,%s", i%20, of, values[i/20]))
			}
			c.loaded(c.loadMembers(load.Options{MaxLossPercent: 100, AllowBadValues: true}, of, append(rows, "")...))
			c.check(store.catchUp(c.members(), false))
			return fmt.Sprint(store.rows(c, of).Values)
		}
		c.update(membersWith(table), earlier)
		send("2018-10-01,,,true")
		c.update(membersWith(table), earlier+later)
		// The rivals end later, lack the new value, or have one in an older column.
		withRivals := send("2018-10-01,,,true", "2018-11-01,,,true", "2018-11-01,,,", "2018-10-01,true,,true", "2018-10-01,,true,true")
		c.equal(withRivals, send("2018-10-01,,,true"))
	}
}

func TestAnUpdateOfTheKeysHeaderDoublesNoRow(t *testing.T) {
	t.Parallel()
	const declared = "{name: visits, cap: {rho: 1}, unit: {column: id, rows_per_day: 2, protect: day}, day: {column: date}, key: visit, " +
		"columns: {n: {type: integer, min: 0, max: 9}, visit: {type: id, source: %s}}}"
	c := newClusterOf(t, fmt.Sprintf(declared, "old"))
	c.header = "id,date,n,old,new"
	c.loaded(c.load(t.Context(), 1, true, "1,2020-12-01,1,V1,E1", "2,2020-12-01,2,V2,V2"))
	c.update(declared, "new")
	for _, c.options.Correct = range []bool{false, true} {
		_, err := c.load(t.Context(), 1, !c.options.Correct, "1,2020-12-01,1,V1,E1")
		c.stopsAsUnsure("would count twice", err)
	}
	c.loaded(c.loadDay(first+1, false))
	c.options = load.Options{Delete: true}
	for _, row := range []string{"1,2020-12-01,1,V1,E1", "1,2020-12-02,1,V1,E1"} {
		_, err := c.load(t.Context(), 2, false, row)
		c.stopsAsUnsure("before an update", err)
	}
	c.expect("[[1 2] []]")
	c.options = load.Options{AllowFewer: true}
	c.loaded(c.load(t.Context(), 1, false, "1,2020-12-01,1,V1,E1"))
	c.loaded(c.load(t.Context(), 1, true, "1,2020-12-01,4,V4,E4"))
}

func TestALoadIsResumedAfterAnUpdate(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, fmt.Sprintf(visitsByDay, "source: date"))
	c.options.Repeats = load.KeepRepeats
	c.loseCommit(true, true, "1,2020-12-01,1")
	c.update(strings.Replace(visitsByDay, "columns: {", "columns: {later: {type: boolean, nullable: true}, ", 1), "source: date")
	c.loaded(c.load(t.Context(), 1, true, "1,2020-12-01,1"))
	c.expect("[[1]]")
}

func TestAReloadEndsTheDoubtAboutAColumnsFormat(t *testing.T) {
	t.Parallel()
	const table = `{span: {start: month, end: month}, rows_per_year: 12, columns: {month: {type: date, min: 2015-01-01, max: 2030-12-31, format: %s}}}`
	c := newMembers(t, fmt.Sprintf(table, "YYYYMM"), "id,month")
	c.loaded(c.loadMembers(load.Options{}, day.Date(2018, 1, 31), "1,201801"))
	c.update(membersWith(table), "YYYY-MM")
	c.loaded(c.loadMembers(load.Options{}, day.Date(2018, 1, 31), "1,2018-01"))
	c.loaded(c.loadMembers(load.Options{Append: true}, day.Date(2018, 2, 28), "1,2018-02"))
}

func TestAnUndeclaredCodeIsReadAgainIfItIsDeclaredMeanwhile(t *testing.T) {
	t.Parallel()
	const declared = "{name: visits, cap: {rho: 1}, unit: {column: id, rows_per_day: 2, protect: day}, day: {column: date}, columns: {n: {type: category, values: [%s]}}}"
	c := newClusterOf(t, fmt.Sprintf(declared, "a"))
	c.intercept.Store(new(func(r *http.Request, serve func()) {
		if strings.HasSuffix(r.URL.Path, "/commit") {
			c.update(declared, "a, b")
		}
		serve()
	}))
	c.options.AllowBadValues = true
	c.loaded(c.load(t.Context(), 1, true, "1,2020-12-01,b"))
	c.expect("[[1]]")
}

func TestADeletionOfSpansAsksAfterAnUpdateOfTheKey(t *testing.T) {
	t.Parallel()
	c, deletes := newMembers(t, keyedSpans, "id,began,ended,plan,renamed"), load.Options{Delete: true, DryRun: true}
	c.loaded(c.loadMembers(load.Options{}, endOf2020, "1,2018-01-01,,A,A", "2,2018-01-01,2018-02-01,B,B"))
	renamed := membersWith(strings.Replace(keyedSpans, "type: id", "type: id, source: renamed", 1))
	c.update("%s", renamed)
	_, err := c.loadMembers(deletes, endOf2020, "1,2018-01-01,2018-01-01,A,A", "2,2018-01-01,2018-01-01,B,C")
	c.stopsAsUnsure("before an update", err)
	c.updateMovingNoRows("members", "%s", renamed)
	c.loaded(c.loadMembers(deletes, endOf2020, "2,2018-01-01,,B,B"))
}

func TestAKeyedRowIsNotDoubledByAnUpdateOfBothItsKeyAndItsDay(t *testing.T) {
	t.Parallel()
	const declared = "{name: visits, cap: {rho: 1}, unit: {column: id, rows_per_day: 2, protect: day}, day: {column: date, source: %s}, key: visit, " +
		"columns: {n: {type: integer, min: 0, max: 9}, visit: {type: id, source: %s}}}"
	c := newClusterOf(t, fmt.Sprintf(declared, "booked", "old"))
	c.header = "id,booked,seen,n,old,new"
	c.loaded(c.loadDay(first, true, []string{"1,2020-12-01,2020-12-02,1,V1,E1"}))
	c.update(declared, "seen", "old") // the key still tells a new row from a moved one
	c.loaded(c.loadDay(first+1, true, []string{"2,2020-12-01,2020-12-02,2,V2,E2"}))
	c.update(declared, "seen", "new")
	_, err := c.loadDay(first+2, true, []string{"1,2020-12-01,2020-12-03,1,V1,E1"})
	c.stopsAsUnsure("would count twice", err)
}

// crowdedDay declares a table with three columns that say nothing of n.
const crowdedDay = "{name: visits, cap: {rho: 1}, unit: {column: id, rows_per_day: %d, protect: day}, day: {column: date}, columns: {n: {type: integer, min: 0, max: 999}, " +
	"a: {type: boolean}, b: {type: boolean}, c: {type: boolean}}}"

func TestACorrectedRowOfACrowdedDayKeepsItsPlaceOrTheLoadAsks(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		places int
		values string
		asks   bool
	}{{3, "t,f,f", false}, {3, "t,t,f", false}, {3, "t,t,t", true}, {65, "t,f,f", false}, {400, "f,f,t", false}, {65, "t,t,f", true}} {
		c := newClusterOf(t, fmt.Sprintf(crowdedDay, test.places))
		c.header, c.options.MaxLossPercent, c.options.AllowBadValues = "id,date,n,a,b,c", 100, true
		send := func(count int, values string) (*load.Report, error) {
			var rows []string
			for n := range count {
				rows = append(rows, fmt.Sprintf("1,2020-12-01,%d,%s", n, values))
			}
			return c.loadDay(first, false, rows)
		}
		c.loaded(send(test.places, "f,f,f"))
		stored := c.values(c.dataset(), first)
		if !test.asks {
			c.loaded(send(2*test.places, test.values))
			c.expect(fmt.Sprint([][]uint32{stored}))
			continue
		}
		c.wouldRemove(send(2*test.places, test.values))
		c.loaded(send(test.places, test.values)) // with no rival, each row is a correction
		c.options.AllowFewer = true
		c.loaded(send(2*test.places, "f,f,f"))
	}
}

func TestTheStewardsWordOnOneUpdateSaysNothingOfAnEarlierOne(t *testing.T) {
	t.Parallel()
	for _, isReloaded := range []bool{false, true} {
		c := newClusterOf(t, fmt.Sprintf(visitsByDay, "source: booked"))
		c.header = "id,booked,seen,renamed,n"
		const row = "1,2020-12-01,2020-12-02,2020-12-02,1"
		c.loaded(c.loadDay(first, true, []string{row}))
		c.update(visitsByDay, "source: seen")
		if c.options.AllowFewer = isReloaded; isReloaded {
			c.loaded(c.load(t.Context(), 2, false, row))
		}
		c.updateMovingNoRows("visits", visitsByDay, "source: renamed")
		_, err := c.loadDay(first+2, true, []string{"2,2020-12-01,2020-12-03,2020-12-03,2"})
		if isReloaded {
			c.check(err)
			continue
		}
		c.stopsAsUnsure("would count twice", err)
		c.updateMovingNoRows("visits", visitsByDay, "source: renamed")
		c.loaded(c.loadDay(first+2, true, []string{"2,2020-12-01,2020-12-03,2020-12-03,2"}))
	}
}

func TestAnEarlierReleasesUpdateStopsOnlyTheRowsThatItMoves(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, fmt.Sprintf(visitsByDay, "source: booked"))
	c.header = "id,booked,seen,renamed,n"
	c.loaded(c.loadDay(first, true, []string{"1,2020-12-01,2020-12-04,2020-12-04,1"}))
	c.updateAsEarlierRelease(visitsByDay, "source: seen")
	for i, header := range []string{"seen", "renamed"} {
		of := first + 1 + day.Day(i)
		c.loaded(c.loadDay(of, true, []string{fmt.Sprintf("2,%s,%[1]s,%[1]s,2", of)}))
		for _, appends := range []bool{true, false} {
			_, err := c.loadDay(first+3, appends, []string{"1,2020-12-01,2020-12-04,2020-12-04,1"})
			c.stopsAsUnsure("from 2020-12-01 were loaded before an update", err)
		}
		if header == "seen" {
			c.updateMovingNoRows("visits", visitsByDay, "source: renamed")
		}
	}
	c.expect("[[1] [2] [2]]")
}

func TestAnUpdateOfThePatientsHeaderDoublesNoRowOfATableOfPatients(t *testing.T) {
	t.Parallel()
	const table = "{one_row_per: patient, unit: {source: %s}, columns: {n: {type: integer, min: 0, max: 9}}}, visits: {day: {column: date}, rows_per_day: 1}"
	c := newMembers(t, fmt.Sprintf(table, "old"), "old,new,n")
	send := func(options load.Options, rows ...string) (*load.Report, error) {
		options.Undated = true
		return load.File(t.Context(), c.client, "members", c.write(rows), options)
	}
	c.loaded(send(load.Options{}, "1,7,1"))
	c.update(membersWith(table), "new")
	_, err := send(load.Options{Correct: true}, "1,7,1")
	c.stopsAsUnsure("the rows with no source were loaded before an update", err)
	c.loaded(send(load.Options{AllowFewer: true}, "1,7,1"))
	c.loaded(send(load.Options{Correct: true}, "2,8,2"))
}

func TestAddingAValueForUndeclaredCodesStopsNoFeed(t *testing.T) {
	t.Parallel()
	const declared = "{name: visits, cap: {rho: 1}, unit: {column: id, rows_per_day: 4, protect: day}, day: {column: date}, %s columns: {n: {type: category, values: [a, b]%s}}}"
	for _, key := range []string{"", "key: [id, date, n],"} {
		c := newClusterOf(t, fmt.Sprintf(declared, key, ""))
		c.options.AllowBadValues = true
		c.loaded(c.loadDay(first, true, []string{"1,2020-12-01,a", "2,2020-12-01,z"}))
		c.update(declared, key, ", undeclared: unlisted")
		c.loaded(c.loadDay(first, true, []string{"1,2020-12-01,b"}))
		_, err := c.loadDay(first, true, []string{"2,2020-12-01,z"}) // which is stored as NULL
		c.stopsAsUnsure("--append", err)
	}
}

func TestAKeyStaysTheSameInAnotherSpellingAndOnceItsCodeIsDeclared(t *testing.T) {
	t.Parallel()
	const declared = "{name: visits, cap: {rho: 1}, unit: {column: id, rows_per_day: 4, protect: day}, day: {column: date}, key: [id, code, line], " +
		"columns: {n: {type: integer, min: 0, max: 9}, code: {type: category, values: [a%s], undeclared: unlisted}, line: {type: integer, min: 0, max: 9}}}"
	for _, test := range []struct{ first, value, again string }{
		{"9201.0,1", "9201", "9201.0,1"}, {"1e+05,1", "100000", "100000,1"}, {"a’b,1", "a'b", "a’b,1"}, {"a,+5", "b", "a,5"}, {"a,2e1", "b", "a,20"},
	} {
		c := newClusterOf(t, fmt.Sprintf(declared, ""))
		c.header, c.options.AllowBadValues = "id,date,n,code,line", true
		c.loaded(c.loadDay(first, false, []string{"1,2020-12-01,1," + test.first}))
		c.update(declared, fmt.Sprintf(", %q", test.value))
		c.options.Correct = true
		c.loaded(c.loadDay(first, false, []string{"1,2020-12-01,2," + test.again}))
		c.expect("[[2]]")
	}
}

func TestMonthsAreAppendedAfterTheirHeaderWasOnlyRenamed(t *testing.T) {
	t.Parallel()
	const table = `{span: {start: month, end: month}, rows_per_year: 12, columns: {month: {type: date, min: 2015-01-01, max: 2030-12-31, %s}}}`
	c := newMembers(t, fmt.Sprintf(table, "format: YYYYMM"), "id,month")
	c.loaded(c.loadMembers(load.Options{}, day.Date(2018, 1, 31), "1,201801"))
	c.updateMovingNoRows("members", membersWith(table), "format: YYYY-MM, source: period")
	c.header = "id,period"
	c.loaded(c.loadMembers(load.Options{Append: true}, day.Date(2018, 2, 28), "1,2018-02"))
}

func TestAnEarlierReleasesUpdateOfAKeyStopsNoCorrectionOfLaterDays(t *testing.T) {
	t.Parallel()
	const declared = "{name: visits, cap: {rho: 1}, unit: {column: id, rows_per_day: 2, protect: day}, day: {column: date}, key: visit, " +
		"columns: {n: {type: integer, min: 0, max: 9}, visit: {type: id, source: %s}}}"
	c := newClusterOf(t, fmt.Sprintf(declared, "old"))
	c.header, c.options.Correct = "id,date,n,old,new", true
	c.loaded(c.load(t.Context(), 1, false, "1,2020-12-01,1,V1,E1"))
	c.updateAsEarlierRelease(declared, "new")
	c.loaded(c.load(t.Context(), 2, false, "1,2020-12-02,2,V2,E2"))
	_, err := c.load(t.Context(), 2, false, "1,2020-12-01,1,V1,E1")
	c.stopsAsUnsure("would count twice", err)
	c.expect("[[1] [2]]")
}

func TestAReloadDoublesNoRowThatAnUpdateMovesFromUnnamedDays(t *testing.T) {
	t.Parallel()
	for _, update := range []func(*cluster, string, ...any){(*cluster).update, (*cluster).updateAsEarlierRelease} {
		c := newClusterOf(t, fmt.Sprintf(visitsByDay, "source: booked"))
		send := func(source string, of day.Day) error {
			c.header, c.options.Source = "id,booked,seen,n", source
			_, err := c.loadDay(of, false, []string{"1,2020-12-01,2020-12-02,1", "2,2020-12-02,2020-12-02,2"})
			return err
		}
		c.check(cmp.Or(send("", first), send("north", first+1)))
		update(c, visitsByDay, "source: seen")
		c.options.AllowFewer = true
		c.stopsAsUnsure("with no source from 2020-12-01", send("north", first+1))
		c.check(cmp.Or(send("", first), send("north", first+1)))
		c.expect("[[] [1 2]]")
	}
}

func TestTwoUnreadableValuesAreTwoKeys(t *testing.T) {
	t.Parallel()
	for _, column := range []string{"type: date, min: 2020-01-01, max: 2020-12-31", "type: boolean"} {
		c := newClusterOf(t, "{name: visits, cap: {rho: 1}, unit: {column: id, rows_per_day: 4, protect: day}, day: {column: date}, key: [id, part], "+
			"columns: {n: {type: integer, min: 0, max: 9}, part: {missing: [unknown], "+column+"}}}")
		c.header, c.options.AllowBadValues = "id,date,n,part", true
		c.loaded(c.loadDay(first, false, []string{"1,2020-12-01,1,early", "2,2020-12-01,2,"}))
		c.options.Correct = true
		c.loaded(c.loadDay(first, false, []string{"1,2020-12-01,3,late", "2,2020-12-01,4,unknown"}))
		c.expect("[[1 3 4]]")
	}
}
