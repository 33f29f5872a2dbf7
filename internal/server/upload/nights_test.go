package upload_test

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"ration/client/load"
	"ration/internal/apitypes"
	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/ingest"
	"ration/internal/planes"
	"ration/internal/scan"
	"ration/internal/schema"
	"ration/internal/trim"
)

const (
	spansAndVisits = spansTable + `, visits: {day: {column: date}, rows_per_day: 2}`
	spansHeader    = "id,began,ended\n"
	visitsHeader   = "id,date\n"
)

// files has the text of each of a folder's files.
type files map[string]string

func (c *cluster) writeFolder(export files) string {
	folder := c.TempDir()
	for name, text := range export {
		c.check(os.MkdirAll(filepath.Dir(filepath.Join(folder, name)), 0o700))
		c.check(os.WriteFile(filepath.Join(folder, name), []byte(text), 0o600))
	}
	return folder
}

// loadFolder loads some days of the dataset members.
func (c *cluster) loadFolder(from, to day.Day, options load.Options, export files) error {
	options.From, options.To = from, to
	_, err := load.Folder(c.Context(), c.client, "members", c.writeFolder(export), options)
	return err
}

func TestAllowFewerOnSomeDaysOfAFolderRemovesNoSpan(t *testing.T) {
	t.Parallel()
	fewer, next := load.Options{AllowFewer: true}, first+1
	for _, hasVisits := range []bool{true, false} {
		c, whole := newMembers(t, spansAndVisits, ""), files{"members.csv": spansHeader + "1,2020-01-01,\n2,2020-01-01,\n"}
		if hasVisits {
			whole["visits.csv"] = visitsHeader + "1,2020-12-01\n"
		}
		c.check(c.loadFolder(first, next, load.Options{}, whole))
		whole["members.csv"] = spansHeader + "1,2020-01-01,\n"
		c.says("give all loaded days", c.loadFolder(next, next, fewer, whole))
		c.check(c.loadFolder(map[bool]day.Day{true: first, false: first.NewYear(0)}[hasVisits], next, fewer, whole))
	}
}

func TestAFolderPassesOverNoFileOfATable(t *testing.T) {
	t.Parallel()
	const rows = visitsHeader + "1,2020-12-01\n"
	c := newMembers(t, spansAndVisits, "")
	for _, name := range []string{"visits_2.csv", "visits (1).csv", "visits-late.csv", "vists.csv", "north/part-0.csv", "members.csv.zip"} {
		c.says(name[:5], c.loadFolder(first, first, load.Options{}, files{"visits.csv": rows, name: rows}))
	}
	c.check(c.loadFolder(first, first, load.Options{}, files{
		"visits/visits.csv": rows, "visits/visits_2.csv": visitsHeader + "2,2020-12-01\n",
		"notes.txt": "hello", "visits_codes.csv": "code,name\n1,a\n", "visits.json": "{}", "letters.csv": "id,written\n1,2020-12-01\n",
	}))
	c.equal(c.members().StoredRows(1, first), int64(2))
}

const planTable = `{span: {start: began, end: ended}, rows_per_year: 4, columns: {began: ` + dateColumn + `, ended: ` + dateColumn + `}}, visits: {day: {column: date}, rows_per_day: 2}`

var newYear = day.Date(2021, 1, 1)

// night loads a folder of some spans and no visits. It returns the reason why a token's folder was held.
func (c *cluster) night(from, to day.Day, options load.Options, spans ...string) error {
	before := len(c.held("members"))
	err := c.loadFolder(from, to, options, files{"members.csv": cmp.Or(c.header, "id,began,ended") + "\n" + strings.Join(spans, "\n"), "visits.csv": visitsHeader})
	if held := c.held("members"); err == nil && len(held) > before {
		return errors.New(held[before].Stop.Message)
	}
	return err
}

// spansIn counts the spans that are stored for a year.
func (c *cluster) spansIn(year int) uint64 {
	dataset, of := c.members(), day.Date(year, 1, 1)
	spec := &scan.Scan{Days: day.Range{First: of, Last: of}, Measures: []scan.Measure{{Kind: scan.Count}}}
	c.check(planes.Weigh(dataset.Schema.Tables[0], spec, 1<<30))
	partial, err := c.stores[0].Scan(c.Context(), dataset, 0, spec)
	c.check(err)
	return partial.Cells(0)[0].Low
}

func (c *cluster) dismissAll() {
	for _, held := range c.held("members") {
		c.check(c.steward().DismissLoad(c.Context(), "members", held.Number))
	}
}

func TestAnAppendOpensAYearOnlyWithEverySpanAndRemovesNone(t *testing.T) {
	t.Parallel()
	for _, sender := range []string{"", "north", "a token"} {
		c, appends := newMembers(t, planTable, ""), load.Options{Append: true}
		if sender == "a token" {
			c.useTokenOf("members")
		} else {
			appends.Source = sender
		}
		c.check(c.night(first, newYear-1, appends, "1,2020-01-01,", "2,2020-01-01,2020-06-30"))
		for _, lacking := range [][]string{{}, {"1,2021-01-01,", "2,2020-01-01,2020-06-30"}, {"1,2020-01-01,"}} {
			c.says("needs every span", c.night(newYear, newYear, appends, lacking...))
			c.dismissAll()
		}
		for range 2 {
			c.check(c.night(newYear, newYear, appends, "1,2020-01-01,", "2,2020-01-01,2020-06-30", "3,2021-01-01,"))
			c.equal(fmt.Sprint(c.spansIn(2020), c.spansIn(2021)), "2 2")
		}
	}
}

func TestACorrectionOpensAYearWhateverItCorrects(t *testing.T) {
	t.Parallel()
	c, corrects := newMembers(t, keyedSpans+`, visits: {day: {column: date}, rows_per_day: 2, key: [id, date]}`, "id,began,ended,plan"), load.Options{Correct: true}
	c.check(c.night(first, first, load.Options{}, "1,2018-01-01,,A", "2,2018-01-01,,B"))
	c.check(c.night(newYear-1, newYear-1, corrects, "3,2020-12-31,,C"))
	c.says("needs every span", c.night(newYear, newYear, corrects, "3,2020-12-31,,C"))
	c.check(c.night(newYear, newYear, corrects, "1,2018-01-01,2019-12-31,A", "2,2018-01-01,2020-12-31,B", "3,2020-12-31,,C"))
	c.equal(fmt.Sprint(c.spansIn(2020), c.spansIn(2021)), "2 1")
}

func TestALateFolderLoadsNoLaterDayOfSpans(t *testing.T) {
	t.Parallel()
	c := newMembers(t, keyedSpans+`, visits: {day: {column: date}, rows_per_day: 2, key: [id, date]}`, "id,began,ended,plan")
	c.check(c.night(first, newYear+5, load.Options{Source: "north"}, "1,2020-01-01,,A"))
	c.check(c.night(first, first, load.Options{Source: "south"}, "2,2020-01-01,,B", "3,2020-01-01,,C"))
	// The corrected span lies in a year that only north has.
	c.check(c.night(first+1, first+1, load.Options{Source: "south", Correct: true}, "3,2021-01-02,,C"))
	dataset := c.members()
	c.equal(dataset.HasFed(0, dataset.SourceNumber("south"), day.Range{First: first + 2, Last: newYear + 5}), false)
	c.equal(fmt.Sprint(c.spansIn(2020), c.spansIn(2021), dataset.Unfinished), "2 1 []")

	c.check(c.night(first, newYear, load.Options{Source: "south", Delete: true}, "3,2020-01-01,,C"))
	c.says("needs every span", c.night(newYear, newYear, load.Options{Source: "south", Append: true}))
}

func TestADismissedLoadAddsNoYearToLaterOnes(t *testing.T) {
	t.Parallel()
	c, appends := newMembers(t, planTable, ""), load.Options{Append: true}
	c.check(c.night(first, first, load.Options{Source: "other"}, "9,2019-01-01,"))
	c.useTokenOf("members")
	c.check(c.night(first, first, load.Options{}, "1,2019-01-01,"))
	c.says("lacks", c.night(first.NewYear(-1), newYear+3, load.Options{}, "2,2019-01-01,"))
	c.dismissAll()
	c.check(c.night(first+1, first+1, appends, "3,2019-01-01,"))
	c.header, appends.Table, appends.From, appends.To = "id,began,ended", "members", first.NewYear(0), first+2
	c.loaded(c.file(t.Context(), "members", c.write([]string{"4,2019-01-01,"}), appends))
	c.equal(c.members().LoadedDays(), day.Range{First: first.NewYear(0), Last: first + 2})
	c.equal(c.spansIn(2020), uint64(4))

	fewer := load.Options{Table: "members", From: first.NewYear(0), To: first + 1, AllowFewer: true}
	_, err := c.file(t.Context(), "members", c.write([]string{"1,2019-01-01,"}), fewer)
	c.says("--allow-fewer was given only for", err)
	fewer.To++
	c.loaded(c.file(t.Context(), "members", c.write([]string{"1,2019-01-01,"}), fewer))
	c.equal(c.members().LoadedDays(), day.Range{First: first.NewYear(0), Last: first + 2})
	c.equal(c.spansIn(2020), uint64(2))
}

func TestAFeedThatTakesANameOwnsAllCopiesOfASpanOrNone(t *testing.T) {
	t.Parallel()
	for _, handsOver := range []bool{false, true} {
		newMembers(t, planTable, "").nameAFeedOfSpans(handsOver)
	}
}

func (c *cluster) nameAFeedOfSpans(handsOver bool) {
	north, unnamed := load.Options{Source: "north"}, load.Options{OnlyUnnamed: true}
	const old, joiner = "1,2020-01-01,", "2,2020-12-31,"
	send := func(options load.Options, rows ...string) error {
		c.header, options.Table, options.From, options.To = "id,began,ended", "members", first.NewYear(0), newYear
		_, err := c.file(c.Context(), "members", c.write(rows), options)
		return err
	}
	c.check(c.night(first, first, load.Options{}, old))
	c.check(send(north, old, joiner))
	c.says("keep only the spans that were first loaded without --source", send(unnamed, old, joiner))
	if handsOver {
		unnamed.AllowFewer = true
		c.says("give --allow-fewer --beside-unnamed, and then load the whole table of north again", send(unnamed))
		unnamed.BesideUnnamed = true
		c.check(send(unnamed))
	} else {
		c.check(send(unnamed, old))
	}
	c.check(send(north, old, joiner))
	c.equal(fmt.Sprint(c.spansIn(2020), c.spansIn(2021)), "2 2")
}

func TestAFoldersStopSaysHowToLoadItsTableAlone(t *testing.T) {
	t.Parallel()
	c, appends := newMembers(t, planTable, "id,began,ended"), load.Options{Append: true}
	const left = "1,2020-01-01,2020-12-31"
	c.check(c.night(first, newYear-1, appends, "1,2020-01-01,"))
	c.says("--table members --from 2020-01-01 --to 2021-01-01", c.night(newYear, newYear, appends, left))
	c.loaded(c.file(t.Context(), "members", c.write([]string{left}), load.Options{Table: "members", From: first.NewYear(0), To: newYear, AllowFewer: true}))
	c.check(c.night(newYear, newYear, appends, left))
}

func TestALargeTableIsTriedBeforeAnyCommit(t *testing.T) {
	t.Parallel()
	c := newMembers(t, spansTable+`, visits: {day: {column: date}, rows_per_day: 2, key: visit, columns: {visit: {type: id}}}`, "")
	var rows strings.Builder
	for n := range 250_000 {
		fmt.Fprintf(&rows, "%d,%s,%[1]d\n", n+1, first+1)
	}
	c.check(c.loadFolder(first, first, load.Options{}, files{"visits.csv": "id,date,visit\n1,2020-12-01,1\n"}))
	c.says("nothing was loaded", c.loadFolder(first+1, first+1, load.Options{}, files{"members.csv": spansHeader, "visits.csv": "id,date,visit\n" + rows.String()}))
	c.equal(len(c.members().Loads), 1)
}

func TestOneLoadTakesSeveralSourcesRowsWithTheSameKeys(t *testing.T) {
	t.Parallel()
	c := newMembers(t, `{day: {column: date}, rows_per_day: 2, key: visit, columns: {visit: {type: id}}}`, "id,date,visit")
	send := func(options load.Options, of day.Day, rows ...string) error {
		options.From, options.To = of, of
		_, err := c.file(t.Context(), "members", c.write(rows), options)
		return err
	}
	north, south := []string{"1,2020-12-01,1", "2,2020-12-01,2"}, []string{"1,2020-12-01,1", "3,2020-12-01,2", "4,2020-12-01,3"}
	const later = "5,2020-12-02,3"
	c.check(cmp.Or(send(load.Options{Source: "north"}, first, north...), send(load.Options{Source: "south"}, first, south...), send(load.Options{Source: "north"}, first+1, later)))
	all := load.Options{Restore: load.RestoreAll, AllowFewer: true}
	c.says("--with SOURCE=FILE", send(all, first, append(north, south...)...))
	c.check(send(all, first, append(north, south[1:]...)...))
	c.check(send(all, first+1, later))

	all.With, all.Rows = map[string]load.SourceFile{"south": {Path: c.write(south)}}, new(int64(6))
	c.says("cut short", send(all, first, north...))
	all.Rows = new(int64(5))
	c.check(send(all, first, north...))
	c.equal(c.members().StoredRows(0, first), int64(5))
}

func TestANodeRefusesALoaderThatWouldIgnoreARule(t *testing.T) {
	t.Parallel()
	for setting, needed := range map[string]int{
		"columns: {n: {type: integer, min: 0, max: 9}}":                0,
		"columns: {n: {type: integer, min: 0, max: 9, literal: true}}": 6,
		"files: {end_with_newline: true}":                              7,
	} {
		c := newMembers(t, "{day: {column: date}, rows_per_day: 1, "+setting+"}", "id,date,n")
		for _, release := range []int{5, 6, 7} {
			request := apitypes.LoadRequest{From: &first, To: &first, IDRules: schema.OneFormIDRules, SendsAllRows: true}
			ticket, err := c.client.BeginLoad(t.Context(), "members", request)
			c.check(err)
			body, _ := ingest.AppendDay(nil, column.Rows{Codes: make([][]uint32, len(ticket.Schema.Columns))})
			reply, err := c.client.UploadDays(t.Context(), "members", ticket.ID, first, body)
			c.check(err)
			commit := apitypes.CommitRequest{Parts: [][]byte{reply.Part}, Clamps: make([]trim.Clamps, 1)}
			if release >= 6 { // as each release's command does
				commit.LackedColumns = []int{}
			}
			if release == 7 {
				commit.Release = release
			}
			_, err = c.client.CommitLoad(t.Context(), "members", ticket.ID, commit)
			c.equal(apitypes.HasCode(err, apitypes.CodeOldLoader), release < needed)
		}
		c.loaded(c.file(t.Context(), "members", c.write([]string{"1,2020-12-01,1", ""}), load.Options{From: first, To: first}))
	}
}

func TestAFarDateThatWasStoredAsNullIsNotAppendedBesideItself(t *testing.T) {
	t.Parallel()
	c := newMembers(t, "{day: {column: date}, rows_per_day: 4, columns: {due: {type: date, min: 2000-01-01, max: 2199-12-31, nullable: true}}}", "id,date,due")
	send := func(row string) error {
		_, err := c.file(t.Context(), "members", c.write([]string{row}), load.Options{From: first, To: first, Append: true})
		return err
	}
	c.check(cmp.Or(send("1,2020-12-01,"), send("1,2020-12-01,2030-05-17")))
	c.stopsAsUnsure("an upgrade", send("1,2020-12-01,2110-05-17"))
}

func TestALoadReportsSpansThatOverlapStoredOnes(t *testing.T) {
	t.Parallel()
	c := newMembers(t, strings.Replace(keyedSpans, "end: ended}", "end: ended, overlap: false}", 1), "id,began,ended,plan")
	c.loaded(c.loadMembers(load.Options{Source: "north"}, endOf2020, "1,2017-01-01,,A", "2,2018-01-01,2018-05-31,B", "3,2019-01-01,,C"))
	found := c.loaded(c.loadMembers(load.Options{Source: "south"}, endOf2020, "1,2017-06-01,,A", "2,2018-06-01,,B", "3,2018-01-01,2020-12-31,C")).Findings
	c.equal(slices.ContainsFunc(found, func(f load.Finding) bool { return f.Problem == ingest.OverlapsStored && f.Count == 2 }), true)
}
