package upload_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"ration/client"
	"ration/client/load"
	"ration/internal/apitypes"
	"ration/internal/day"
)

var endOfJanuary = day.Date(2018, 1, 31)

func TestOnlyUnnamedGuessesNothingAboutASourcesRows(t *testing.T) {
	t.Parallel()
	c := newMembers(t, keyedSpans, "id,began,ended,plan")
	const open, ended = "1,2018-01-01,,P", "1,2018-01-01,2018-01-09,P"
	c.loaded(c.loadMembers(load.Options{Source: "south"}, endOfJanuary, open))
	for _, row := range []string{open, ended} {
		_, err := c.loadMembers(load.Options{OnlyUnnamed: true}, endOfJanuary, row)
		c.stopsAsUnsure("--repeats", err)
	}
	c.loaded(c.loadMembers(load.Options{OnlyUnnamed: true, Repeats: load.KeepRepeats}, endOfJanuary, open))
	c.equal(len(c.values(c.members(), endOfJanuary.NewYear(0))), 2)

	c.options.OnlyUnnamed = true
	_, err := c.load(t.Context(), 1, false)
	c.equal(apitypes.HasCode(err, "bad_request"), true)
}

func TestOnlyUnnamedDoublesNoSourcesRowAfterAnUpdate(t *testing.T) {
	t.Parallel()
	table := strings.Replace(spansTable, "rows_per_year: 1", "rows_per_year: 2", 1)
	c := newMembers(t, table, "id,began,ended,later")
	c.loaded(c.loadMembers(load.Options{Source: "south"}, endOfJanuary, "1,2018-01-01,,true"))
	c.update("%s", membersWith(strings.Replace(table, "columns: {", "columns: {later: {type: boolean, nullable: true}, ", 1)))
	_, err := c.loadMembers(load.Options{OnlyUnnamed: true}, endOfJanuary, "1,2018-01-01,,true")
	c.stopsAsUnsure("--repeats keep", err)
}

func TestOnlyUnnamedDoublesNoCorrectionOfASourcesRow(t *testing.T) {
	t.Parallel()
	for _, table := range []string{monthsTable, strings.Replace(spansTable, "rows_per_year: 1", "rows_per_year: 3", 1)} {
		c := newMembers(t, strings.Replace(table, "columns: {", "columns: {n: {type: integer, min: 0, max: 9}, ", 1), "id,month,began,ended,n")
		const january, february = "1,2018-01-01,2018-01-01,2018-01-31,", "1,2018-02-01,2018-02-01,2018-02-28,"
		to, unnamed := day.Date(2018, 2, 28), load.Options{OnlyUnnamed: true}
		c.loaded(c.loadMembers(load.Options{Source: "south"}, to, january+"1"))
		c.loaded(c.loadMembers(unnamed, to, february+"2"))
		_, err := c.loadMembers(unnamed, to, january+"3", february+"2")
		c.stopsAsUnsure("--repeats keep", err)

		c.loaded(c.loadMembers(load.Options{OnlyUnnamed: true, Repeats: load.KeepRepeats}, to, january+"3", february+"2"))
		c.loaded(c.loadMembers(unnamed, to, january+"3", february+"4"))
		c.equal(fmt.Sprint(c.values(c.members(), to.NewYear(0))), "[1 3 4]")
	}
}

func TestOnlyUnnamedCarriesAStoredSpanIntoANewYear(t *testing.T) {
	t.Parallel()
	c := newMembers(t, strings.Replace(spansTable, "rows_per_year: 1", "rows_per_year: 2", 1), "id,began,ended")
	const own = "1,2018-01-15,"
	c.loaded(c.loadMembers(load.Options{}, endOfJanuary, own))
	c.loaded(c.loadMembers(load.Options{Source: "south", Repeats: load.SkipRepeats}, endOf2020, "1,2018-01-01,"))
	c.loaded(c.loadMembers(load.Options{OnlyUnnamed: true}, endOf2020, own))
	c.equal(len(c.values(c.members(), endOf2020.NewYear(0))), 2)
	_, err := c.loadMembers(load.Options{OnlyUnnamed: true}, endOf2020, own, own, "2,2018-01-01,2018-12-31")
	c.stopsAsUnsure("--repeats keep", err)
}

func TestOnlyUnnamedDoublesNoSourcesRowUnderANewKey(t *testing.T) {
	t.Parallel()
	c := newMembers(t, keyedSpans, "id,began,ended,plan,contract")
	const row = "1,2018-01-01,,P,C"
	c.loaded(c.loadMembers(load.Options{Source: "south"}, endOfJanuary, row))
	c.update("%s", membersWith(strings.Replace(keyedSpans, "type: id", "type: id, source: contract", 1)))
	_, err := c.loadMembers(load.Options{OnlyUnnamed: true}, endOfJanuary, row)
	c.stopsAsUnsure("--repeats keep", err)
}

func TestATokenDoublesNoRowThatHasLostItsSource(t *testing.T) {
	t.Parallel()
	newMembers(t, strings.Replace(spansTable, "rows_per_year: 1", "rows_per_year: 2", 1), "id,began,ended").takeAndReturnATokensRow()
	newMembers(t, monthsTable, "id,month,unused").takeAndReturnATokensRow()
}

func (c *cluster) takeAndReturnATokensRow() {
	steward := c.client
	c.useTokenOf("members")
	token := c.client
	send := func(as *client.Client, options load.Options, rows ...string) error {
		c.client = as
		_, err := c.loadMembers(options, endOfJanuary, rows...)
		return err
	}
	const row = "1,2018-01-01,"
	c.check(send(token, load.Options{}, row))
	for _, options := range []load.Options{{AllowFewer: true}, {OnlyUnnamed: true}, {OnlyUnnamed: true, AllowFewer: true}} {
		c.check(send(steward, options, row))
		c.check(send(token, load.Options{BesideUnnamed: true}, row))
		c.equal(len(c.values(c.members(), endOfJanuary.NewYear(0))), 1)
	}
	c.check(send(steward, load.Options{OnlyUnnamed: true, AllowFewer: true}))
	c.check(send(token, load.Options{BesideUnnamed: true}, row))
	c.equal(len(c.values(c.members(), endOfJanuary.NewYear(0))), 1)
}

func TestATokenMovesNoKeyThatHasLostItsSource(t *testing.T) {
	t.Parallel()
	c := newKeyedCluster(t)
	for _, c.options = range []load.Options{{Source: "north"}, {AllowFewer: true}} {
		c.loaded(c.load(t.Context(), 1, false, "1,2020-12-01,1,V"))
	}
	c.useSourcesToken()
	c.options = load.Options{BesideUnnamed: true}
	_, err := c.loadDay(first+1, true, []string{"1,2020-12-02,1,V"})
	c.stopsAsUnsure("only one of the two loads", err)
}

func TestATokenStopsAtDaysThatAStewardHasEmptied(t *testing.T) {
	t.Parallel()
	c := newClusterWith(t, "days_per_year: 2, burst: 1")
	c.options.Source = "north"
	c.loaded(c.loadDay(first, false, visits(first, 1, 9, 1)))
	c.options = load.Options{AllowFewer: true}
	c.loaded(c.loadDay(first, false))
	c.useSourcesToken()
	c.options = load.Options{}
	c.wouldRemove(c.loadDay(first+1, false, visits(first+1, 1, 9, 1)))
}

func TestANamedFeedsChangeOfAPatientStopsUntilItsRowsAreHandedOver(t *testing.T) {
	t.Parallel()
	for _, isMerged := range []bool{false, true} {
		for _, named := range []load.Options{{}, {Correct: true}} {
			c, store := newMemoryCluster(t, membersWith(`{one_row_per: patient, columns: {n: {type: integer, min: 1, max: 9}}}, others: {day: {column: date}, rows_per_day: 1}`))
			c.header, named.Source = "id,n", "north"
			send := func(options load.Options, rows ...string) error {
				options.Table, options.Undated = "members", true
				_, err := load.File(t.Context(), c.client, "members", c.write(append(rows, "")), options)
				c.check(store.catchUp(c.members(), true))
				return err
			}
			shown := func() string {
				return fmt.Sprint(slices.Sorted(slices.Values(slices.Concat(store.rows(c, day.Undated).Values...))))
			}
			c.check(send(load.Options{}, map[bool]string{false: "1,1", true: "7,1"}[isMerged], "2,2"))
			if isMerged {
				c.mergeMembers("7,1")
				c.check(store.catchUp(c.members(), true))
			}
			c.check(send(named, "1,1", "2,2", "3,3"))
			c.stopsAsUnsure("hand them over", send(named, "1,4", "2,2", "3,3"))

			c.stopsAsUnsure("only one of the two loads", send(load.Options{Source: "north", Delete: true}, "1,4"))

			waiting := named
			waiting.Repeats = load.SkipRepeats
			c.check(send(waiting, "1,4", "2,2", "3,3"))
			c.equal(shown(), "[1 2 3]")
			c.check(send(load.Options{Delete: true, Repeats: load.SkipRepeats}, "1,4", "2,2", "3,3"))
			c.equal(shown(), "[2 3 4]")
			c.check(send(named, "1,4", "2,5", "3,3"))
			c.equal(shown(), "[3 4 5]")
		}
	}
}

func TestATableIsHandedOverPastAnEarlierSource(t *testing.T) {
	t.Parallel()
	for _, isMending := range []bool{false, true} {
		c, store := newMemoryCluster(t, membersWith(`{one_row_per: patient, columns: {n: {type: integer, min: 1, max: 9}}}, others: {day: {column: date}, rows_per_day: 1}`))
		c.header = "id,n"
		show := func(want string, options load.Options, rows ...string) {
			t.Helper()
			options.Table, options.Undated = "members", true
			c.loaded(load.File(t.Context(), c.client, "members", c.write(append(rows, "")), options))
			c.check(store.catchUp(c.members(), true))
			c.equal(fmt.Sprint(slices.Sorted(slices.Values(slices.Concat(store.rows(c, day.Undated).Values...)))), want)
		}
		north, south := []string{"1,1", "2,3"}, []string{"1,7", "2,8", "3,9"}
		deleting := func(source string) load.Options {
			return load.Options{Source: source, Delete: true, Repeats: load.SkipRepeats}
		}
		show("[1 2]", load.Options{}, "1,1", "2,2")
		show("[1 2 9]", load.Options{Source: "south", BesideUnnamed: true}, south...)
		show("[1 2 9]", load.Options{Source: "north", Repeats: load.SkipRepeats}, north...)
		if isMending {
			show("[7 8 9]", deleting(""), north...)
			show("[1 3 9]", deleting("south"), north...)
		} else {
			show("[1 2 9]", deleting("south"), north...)
			show("[1 3 9]", deleting(""), north...)
		}
		show("[1 3 9]", load.Options{Source: "south"}, south...)
		show("[3 4 9]", load.Options{Source: "north", Correct: true}, "1,4")
	}
}

func TestANamedFeedFindsItsUnnamedRowUnderAMergedID(t *testing.T) {
	t.Parallel()
	for _, named := range []load.Options{{}, {Correct: true}, {Append: true}} {
		c, store := newMemoryCluster(t, membersWith(`{day: {column: date}, rows_per_day: 2, key: [id, visit],
			columns: {n: {type: integer, min: 1, max: 9}, visit: {type: integer, min: 1, max: 9}}}`))
		c.header, named.Source = "id,date,n,visit", "north"
		send := func(options load.Options, of day.Day, patient, visit int) error {
			options.From, options.To = of, of
			_, err := load.File(t.Context(), c.client, "members", c.write([]string{fmt.Sprintf("%d,%s,1,%d", patient, of, visit), ""}), options)
			c.check(store.catchUp(c.members(), true))
			return err
		}
		c.check(send(load.Options{}, first, 7, 1))
		c.mergeMembers("7,1")
		c.check(store.catchUp(c.members(), true))
		c.stopsAsUnsure("only one of the two loads", send(named, first+1, 1, 1))
		c.check(send(named, first+1, 1, 2))
		named.Repeats = load.SkipRepeats
		c.check(send(named, first+2, 1, 1))
		c.stopsAsUnsure("which would stay; to change that row", send(named, first+3, 1, 2))
	}
}

func TestASecondSendersPatientsStopOnlyIfACommonOnesRowIsNews(t *testing.T) {
	t.Parallel()
	c, store := newMemoryCluster(t, membersWith(`{one_row_per: patient, columns: {n: {type: integer, min: 1, max: 9}}}, others: {day: {column: date}, rows_per_day: 1}`))
	c.header = "id,n"
	send := func(options load.Options, rows ...string) error {
		options.Table, options.Undated = "members", true
		_, err := load.File(t.Context(), c.client, "members", c.write(append(rows, "")), options)
		c.check(store.catchUp(c.members(), true))
		return err
	}
	c.check(send(load.Options{}, "1,1", "2,2", "3,3"))
	named := load.Options{Source: "south"}
	c.check(send(load.Options{Source: "south", Repeats: load.SkipRepeats}, "2,5", "4,4"))
	c.check(send(named, "2,5", "4,4"))
	c.check(send(named, "2,5", "4,6"))
	c.stopsAsUnsure("hand them over", send(named, "2,6", "4,6"))
	c.stopsAsUnsure("hand them over", send(named, "2,5", "3,5", "4,6"))
}
