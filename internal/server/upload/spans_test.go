package upload_test

import (
	"fmt"
	"strings"
	"testing"

	"ration/client/load"
	"ration/internal/admission/admissiontest"
	"ration/internal/apitypes"
	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/schema"
)

const (
	dateColumn    = `{type: date, min: 2015-01-01, max: 2030-12-31, nullable: true}`
	spansTable    = `{span: {start: began, end: ended}, rows_per_year: 1, columns: {began: ` + dateColumn + `, ended: ` + dateColumn + `}}`
	keyedSpans    = `{span: {start: began, end: ended}, rows_per_year: 2, key: plan, columns: {began: ` + dateColumn + `, ended: ` + dateColumn + `, plan: {type: id}}}`
	monthsTable   = `{span: {start: month, end: month}, rows_per_year: 12, columns: {month: ` + dateColumn + `}}`
	patientsTable = `{one_row_per: patient, columns: {n: {type: integer, min: 0, max: 9}}}, visits: {day: {column: date}, rows_per_day: 1}`
)

func membersWith(table string) string {
	return `{name: members, cap: {rho: 1}, unit: {column: id, days_per_year: 24}, tables: {members: ` + table + `}}`
}

func (c *cluster) members() *catalog.Dataset { return c.catalogs.Catalog(1).View().Dataset("members") }

// newMembers returns a cluster that also has the dataset members, with a table of that name.
func newMembers(t *testing.T, table, header string) *cluster {
	c := newCluster(t)
	declared, err := schema.ParseDataset([]byte(membersWith(table)))
	c.check(err)
	_, err = c.catalogs.Catalog(1).CreateDataset(t.Context(), "admin", declared, budget.DefaultSettings())
	c.check(err)
	c.shareIDs("members")
	c.header = header
	return c
}

// loadMembers loads the days from the start of 2018 to one day.
func (c *cluster) loadMembers(options load.Options, to day.Day, rows ...string) (*load.Report, error) {
	options.From, options.To = day.Date(2018, 1, 1), to
	return c.file(c.Context(), "members", c.write(rows), options)
}

var endOf2020 = day.Date(2020, 12, 31)

func TestAMonthIsReplacedOnlyByItself(t *testing.T) {
	t.Parallel()
	for _, source := range []string{"", "payer"} {
		c, plain := newMembers(t, monthsTable, "id,month"), load.Options{Source: source}
		january, february := day.Date(2018, 1, 31), day.Date(2018, 2, 28)
		c.loaded(c.loadMembers(plain, january, "1,2018-01-01"))
		c.wouldRemove(c.loadMembers(plain, february, "1,2018-02-01"))
		c.loaded(c.loadMembers(plain, february, "1,2018-01-01", "1,2018-02-01"))
		_, err := c.loadMembers(load.Options{Source: source, AllowFewer: true}, january, "1,2018-01-01")
		c.equal(apitypes.HasCode(err, "bad_range") && strings.Contains(err.Error(), "--to 2018-02-28"), true)
	}
}

func TestASpanMayEndSoonerButNotGiveWayToAnother(t *testing.T) {
	t.Parallel()
	c, payer := newMembers(t, spansTable, "id,began,ended"), load.Options{Source: "payer"}
	c.loaded(c.loadMembers(payer, endOf2020, "1,2018-02-01,"))
	ended := c.loaded(c.loadMembers(payer, endOf2020, "1,2018-02-01,2018-05-31", "1,2018-06-01,2018-12-31"))
	c.equal(fmt.Sprint(ended.Kept, ended.Changed, ended.Removed), "1 3 0")
	c.wouldRemove(c.loadMembers(payer, endOf2020, "1,2018-01-01,2018-01-31"))
}

func TestASpanThatAYearDropsIsLostInAllLaterYears(t *testing.T) {
	t.Parallel()
	c := newMembers(t, spansTable, "id,began,ended")
	c.loaded(c.loadMembers(load.Options{Source: "old"}, endOf2020, "1,2018-01-01,2018-05-31"))
	c.equal(c.loaded(c.loadMembers(load.Options{Source: "new"}, endOf2020, "1,2018-06-01,", "2,2018-06-01,")).Kept, int64(3))
}

func TestASpanIsNotMovedIntoAFullYear(t *testing.T) {
	t.Parallel()
	full := []string{"1,2019-01-01,2019-01-31,A", "1,2019-02-01,2019-02-28,B"}
	for stored, moved := range map[string]string{
		"1,2020-01-01,,C":           "1,2019-12-01,,C",
		"1,2020-02-01,,C":           "1,2018-12-01,,C",
		"1,2018-01-01,2018-01-31,C": "1,2019-03-01,2019-03-31,C",
	} {
		c := newMembers(t, keyedSpans, "id,began,ended,plan")
		c.loaded(c.loadMembers(load.Options{Source: "payer"}, endOf2020, append(full, stored)...))
		c.wouldRemove(c.loadMembers(load.Options{Source: "payer", Correct: true}, endOf2020, moved))
		c.wouldRemove(c.loadMembers(load.Options{Source: "payer"}, endOf2020, append(full, moved)...))
	}
}

func TestChangesOpenNoYearOfSpansAfterARetirement(t *testing.T) {
	t.Parallel()
	c, endOf2018 := newMembers(t, keyedSpans, "id,began,ended,plan"), day.Date(2018, 12, 31)
	c.loaded(c.loadMembers(load.Options{Source: "payer"}, endOf2018, "1,2018-01-01,,A"))
	c.check(c.service(c.stores[0], admissiontest.New(2)).Retire(t.Context(), c.admin(), c.catalogs.Catalog(1).View().Dataset("members"), endOf2018))
	changes := load.Options{Source: "payer", Correct: true, From: endOf2018 + 1, To: endOf2018 + 31}
	_, err := load.File(t.Context(), c.client, "members", c.write([]string{"2,2019-01-01,,B"}), changes)
	c.equal(apitypes.HasCode(err, "bad_range"), true)
}

func TestACorrectionStopsAtAPatientsRowThatItCannotChange(t *testing.T) {
	t.Parallel()
	c := newMembers(t, patientsTable, "id,n")
	send := func(options load.Options, row string) error {
		options.Undated = true
		_, err := c.file(t.Context(), "members", c.write([]string{row}), options)
		return err
	}
	c.check(send(load.Options{}, "1,1"))
	stops := func(words string) {
		c.stopsAsUnsure(words, send(load.Options{Source: "north", Correct: true}, "1,2"))
		c.stopsAsUnsure(words, send(load.Options{Source: "north", Delete: true}, "1,2"))
	}
	stops("only one of the two loads")
	c.useTokenOf("members")
	stops("only one of the two loads")
}

func TestALoadWithNoSourceRemovesWaitingRowsOnlyIfAllowedAndForGood(t *testing.T) {
	t.Parallel()
	c := newMembers(t, patientsTable, "id,n")
	send := func(options load.Options, row string) (*load.Report, error) {
		options.Undated = true
		return load.File(t.Context(), c.client, "members", c.write([]string{row}), options)
	}
	c.loaded(send(load.Options{}, "1,1"))
	c.loaded(send(load.Options{Source: "south"}, "1,1"))
	c.equal(c.loaded(send(load.Options{}, "1,4")).Removed, 0)
	c.wouldRemove(send(load.Options{}, "2,1"))
	c.loaded(send(load.Options{Correct: true}, "1,2"))
	c.equal(c.loaded(send(load.Options{AllowFewer: true}, "1,2")).Removed, 1)
	c.loaded(send(load.Options{Delete: true}, "1,2"))
	c.equal(c.loaded(send(load.Options{Source: "north"}, "1,3")).Kept, int64(1))
	c.wouldRemove(send(load.Options{}, "1,5")) // which no job would see behind north's
}

func TestAKeyNamesOneSpanWhateverItsYears(t *testing.T) {
	t.Parallel()
	c := newMembers(t, keyedSpans, "id,began,ended,plan")
	c.loaded(c.loadMembers(load.Options{DryRun: true}, endOf2020, "1,2017-01-01,,A", "1,2019-01-01,,B"))
	_, err := c.loadMembers(load.Options{}, endOf2020, "1,2018-01-01,2018-12-31,A", "1,2019-01-01,,A")
	c.equal(strings.Contains(fmt.Sprint(err), "line 2 and line 3"), true)
}

func TestALoadStopsAtManyLostSpansHoweverFewRowsTheyAre(t *testing.T) {
	t.Parallel()
	c, rows := newMembers(t, spansTable, "id,began,ended"), []string{}
	for patient := range 5 {
		rows = append(rows, fmt.Sprintf("%d,2018-01-01,2018-05-31", patient), fmt.Sprintf("%d,2018-06-01,", patient))
	}
	c.wouldRemove(c.loadMembers(load.Options{}, endOf2020, rows...))
	c.loaded(c.loadMembers(load.Options{MaxLossPercent: 2}, endOf2020, rows...))
}

func TestOneUnreadableEndStopsALoad(t *testing.T) {
	t.Parallel()
	c := newMembers(t, spansTable, "id,began,ended")
	_, err := c.loadMembers(load.Options{}, endOf2020, "1,2018-01-01,2018-06-31", "2,2018-01-01,2018-06-30")
	c.equal(strings.Contains(fmt.Sprint(err), "would never end"), true)
}

func TestAYearOfSpansIsRetiredWhole(t *testing.T) {
	t.Parallel()
	c := newMembers(t, monthsTable, "id,month")
	c.loaded(c.loadMembers(load.Options{}, endOf2020, "1,2018-10-01"))
	_, err := c.client.RetireDays(t.Context(), "members", day.Date(2018, 1, 31))
	c.equal(apitypes.HasCode(err, "bad_range"), true)
}

func TestSpansCanBeLoadedForTheRestOfAYearThatIsPartlyRetired(t *testing.T) {
	t.Parallel()
	c, through := newMembers(t, spansTable+`, visits: {day: {column: date}, rows_per_day: 1}`, "id,date"), day.Date(2018, 2, 28)
	c.loaded(c.loadMembers(load.Options{Table: "visits"}, through+1, "1,2018-03-01"))
	c.check(c.service(c.stores[0], admissiontest.New(2)).Retire(t.Context(), c.admin(), c.catalogs.Catalog(1).View().Dataset("members"), through))
	c.header = "id,began,ended"
	spans := c.write([]string{"1,2018-01-01,", "2,2018-06-01,2018-07-01"})
	for to, kept := range map[day.Day]int64{day.Date(2018, 12, 31): 0, endOf2020: 2} {
		c.equal(c.loaded(load.File(t.Context(), c.client, "members", spans, load.Options{Table: "members", From: through + 1, To: to, DryRun: true})).Kept, kept)
	}
}

func TestACorrectionWithNoEndAtAllAddsSpansAndReopensNone(t *testing.T) {
	t.Parallel()
	c := newMembers(t, keyedSpans, "id,began,ended,plan")
	correct := func(options load.Options, end string) (*load.Report, error) {
		var rows []string
		for patient := range 5 {
			rows = append(rows, fmt.Sprintf("%d,2018-01-01,%s,P%[1]d", patient, end))
		}
		options.Correct = true
		return c.loadMembers(options, endOf2020, rows...)
	}
	c.loaded(correct(load.Options{}, ""))
	c.loaded(correct(load.Options{}, "2018-06-30"))
	c.wouldRemove(correct(load.Options{}, ""))
	c.loaded(correct(load.Options{AllowBadValues: true}, ""))
}

func TestASpanThatIsSentAgainCorrectsNoOther(t *testing.T) {
	t.Parallel()
	c := newMembers(t, `{span: {start: began, end: ended}, rows_per_year: 1, columns: {n: {type: integer, min: 0, max: 9}, began: `+dateColumn+`, ended: `+dateColumn+`}}`, "id,n,began,ended")
	const short, corrected, long = "1,1,2019-03-01,2019-04-30", "1,2,2019-03-01,2019-04-30", "1,3,2018-01-01,2019-12-31"
	c.loaded(c.loadMembers(load.Options{}, endOf2020, short))
	c.loaded(c.loadMembers(load.Options{}, endOf2020, short, long)) // which has no room in 2019
	c.wouldRemove(c.loadMembers(load.Options{DryRun: true}, endOf2020, long))
	c.loaded(c.loadMembers(load.Options{}, endOf2020, corrected, long))
	c.equal(fmt.Sprint(c.values(c.catalogs.Catalog(1).View().Dataset("members"), day.Date(2019, 1, 1))), "[2]")
}

func TestASpanSucceedsOnlyOneAndInAnyOfItsYears(t *testing.T) {
	t.Parallel()
	c, payer := newMembers(t, strings.Replace(spansTable, "rows_per_year: 1", "rows_per_year: 3", 1), "id,began,ended"), load.Options{Source: "payer"}
	const medical, dental = "1,2018-12-15,", "1,2019-03-01,2019-12-31"
	c.loaded(c.loadMembers(payer, endOf2020, medical, dental))
	payer.DryRun = true
	c.wouldRemove(c.loadMembers(payer, endOf2020, "1,2018-12-15,2019-12-31"))
	c.equal(c.loaded(c.loadMembers(payer, endOf2020, "1,2019-01-01,", dental)).Removed, 0)
	c.equal(c.loaded(c.loadMembers(payer, endOf2020, "1,2018-12-15,2019-12-31", "1,2020-01-01,")).Removed, 0)
}

func TestAMonthThatCameInAdvanceIsKeptAndNotDoubled(t *testing.T) {
	t.Parallel()
	c, appends := newMembers(t, strings.Replace(monthsTable, "columns: {", "columns: {final: {type: boolean}, ", 1), "id,month,final"), load.Options{Append: true}
	c.equal(c.loaded(c.loadMembers(appends, day.Date(2018, 2, 1), "1,2018-02-01,true", "1,2018-03-01,false")).Kept, int64(2))
	appends.Repeats = load.SkipRepeats
	for range 2 { // a late member takes --to into March
		_, err := c.loadMembers(appends, day.Date(2018, 3, 31), "1,2018-03-01,true")
		c.stopsAsUnsure("a correction of that row or a further one", err)
		c.loaded(c.loadMembers(appends, day.Date(2018, 3, 2), "2,2018-02-01,true"))
	}
	c.loaded(c.loadMembers(appends, day.Date(2018, 4, 1), "1,2018-03-01,false", "1,2018-04-01,true"))
	appends.Repeats = load.KeepRepeats
	c.equal(c.loaded(c.loadMembers(appends, day.Date(2018, 4, 1), "1,2018-02-01,false")).Kept, int64(1))
}

func TestAnAppendedSpanThatMayCloseAStoredOneAsks(t *testing.T) {
	t.Parallel()
	c, appends := newMembers(t, strings.Replace(spansTable, "rows_per_year: 1", "rows_per_year: 4", 1), "id,began,ended"), load.Options{Append: true, Repeats: load.SkipRepeats}
	c.loaded(c.loadMembers(appends, endOf2020, "1,2018-02-01,", "2,2018-02-01,2018-06-30"))
	for _, row := range []string{"1,2018-02-01,2019-06-30", "1,2020-01-01,", "2,2018-01-01,2018-06-30"} {
		_, err := c.loadMembers(appends, endOf2020, row)
		c.stopsAsUnsure("a correction of that row or a further one", err)
	}
	c.loaded(c.loadMembers(appends, endOf2020, "1,2018-02-01,", "2,2018-07-01,", "3,2018-02-01,"))
}

func TestSpansWithNoSourceReachANewYearBesideASources(t *testing.T) {
	t.Parallel()
	c := newMembers(t, spansTable, "id,began,ended")
	c.loaded(c.loadMembers(load.Options{}, day.Date(2019, 12, 31), "1,2018-02-01,"))
	c.loaded(c.loadMembers(load.Options{Source: "south"}, endOf2020, "2,2018-02-01,"))
	_, err := c.loadMembers(load.Options{}, endOf2020, "1,2018-02-01,2020-06-30")
	c.equal(strings.Contains(fmt.Sprint(err), "--only-unnamed"), true)
	c.wouldRemove(c.loadMembers(load.Options{OnlyUnnamed: true}, endOf2020))
	c.loaded(c.loadMembers(load.Options{OnlyUnnamed: true}, endOf2020, "1,2018-02-01,2020-06-30"))
	_, isLacking := c.members().SourceWithoutYear(0, endOf2020.NewYear(0))
	c.equal(isLacking, false)
	c.equal(len(c.values(c.members(), endOf2020.NewYear(0))), 2)
}

func TestASpanThatIsPutOffWipesNoEnd(t *testing.T) {
	t.Parallel()
	c, end := newMembers(t, keyedSpans, "id,began,ended,plan"), day.Date(2018, 1, 31)
	c.loaded(c.loadMembers(load.Options{}, end, "9,2018-01-01,2018-06-30,P9"))
	rows := []string{"9,2019-01-01,2019-06-30,P9"}
	for patient := range 5 {
		rows = append(rows, fmt.Sprintf("%d,2018-01-01,,P%[1]d", patient))
	}
	c.loaded(c.loadMembers(load.Options{Correct: true}, end, rows...))
}

func TestADeletionOfSpansNeedsNoEnds(t *testing.T) {
	t.Parallel()
	c := newMembers(t, keyedSpans, "id,began,ended,plan")
	var stored, deleted []string
	for id := range 9 {
		stored = append(stored, fmt.Sprintf("%d,2018-02-01,2019-06-30,A%[1]d", id), fmt.Sprintf("%d,2019-07-01,,B%[1]d", id))
		deleted = append(deleted, fmt.Sprintf("%d,2018-02-01,A%[1]d", id))
	}
	c.loaded(c.loadMembers(load.Options{}, endOf2020, stored...))
	c.header = "id,began,plan"
	_, err := c.loadMembers(load.Options{Correct: true}, endOf2020, deleted...)
	c.equal(strings.Contains(fmt.Sprint(err), "ended"), true)
	report := c.loaded(c.loadMembers(load.Options{Delete: true}, endOf2020, append(deleted, "")...))
	c.equal(fmt.Sprint(report.Removed, report.Findings), "18 []")
	for year, want := range map[int]int{2018: 0, 2019: 9, 2020: 9} {
		c.equal(len(c.values(c.members(), day.Date(year, 1, 1))), want)
	}
}

func TestADeletionOfSpansBarsNoShorterReplacement(t *testing.T) {
	t.Parallel()
	c, north := newMembers(t, keyedSpans, "id,began,ended,plan"), load.Options{Source: "north"}
	const a, b = "1,2018-01-01,,A", "2,2018-01-01,,B"
	later := day.Date(2018, 3, 31)
	c.loaded(c.loadMembers(north, endOfJanuary, a, b))
	c.loaded(c.loadMembers(load.Options{Source: "south"}, later))
	c.loaded(c.loadMembers(load.Options{Source: "north", Delete: true}, later, b))
	c.loaded(c.loadMembers(north, endOfJanuary, a))
	_, err := c.loadMembers(north, endOfJanuary-1, a)
	c.equal(strings.Contains(fmt.Sprint(err), "--to 2018-01-31"), true)
}
