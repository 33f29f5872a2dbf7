package upload_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"ration/client"
	"ration/client/load"
	"ration/internal/admission/admissiontest"
	"ration/internal/apitypes"
	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/ingest"
	"ration/internal/schema"
)

func (c *cluster) wouldRemove(_ *load.Report, err error) {
	c.Helper()
	if !apitypes.HasCode(err, "fewer_rows") {
		c.Errorf("got %v, want a refusal to remove rows", err)
	}
}

func TestAResentFileRemovesNoOtherSendersRows(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	small, large := visits(first, 1, 1, 1), visits(first, 1001, 400, 2)
	c.loaded(c.loadDay(first, true, small))
	c.wouldRemove(c.loadDay(first, false, visits(first, 1, 400, 2))) // though it has that patient too
	c.loaded(c.loadDay(first, true, large))
	for _, c.options.DryRun = range []bool{true, false} {
		c.wouldRemove(c.loadDay(first, false, large))
		c.wouldRemove(c.loadDay(first, false, visits(first, 1001, 900, 2)))
	}
	c.equal(c.loaded(c.loadDay(first, false, large, small)).Removed, 0)
	c.options.AllowFewer = true
	c.equal(c.loaded(c.loadDay(first, false, large)).Removed, 1)
}

func TestOnlyTheirOwnStewardCorrectsADaysValues(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.loaded(c.loadDay(first, false, visits(first, 1, 3, 1)))
	c.wouldRemove(c.loadDay(first, false, visits(first, 2, 50, 1)))
	report := c.loaded(c.loadDay(first, false, visits(first, 1, 1, 1), visits(first, 2, 3, 5)))
	c.equal(fmt.Sprint(report.Kept, report.Changed, report.Removed), "4 2 0")

	other, err := c.client.AddUser(t.Context(), client.NewUser{Name: "other", Roles: []string{"steward"}})
	c.check(err)
	c.client = c.client.WithToken(other.Token)
	c.wouldRemove(c.loadDay(first, false, visits(first, 1, 4, 7)))
	c.expect("[[1 5 5 5]]")
}

func TestASourceLosesNoRowWithoutAFlag(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.useSourcesToken()
	c.loaded(c.loadDay(first, false, visits(first, 1, 4, 1)))
	c.wouldRemove(c.loadDay(first, false, visits(first, 1, 3, 1)))  // an export that is cut short
	c.wouldRemove(c.loadDay(first, false, visits(first, 11, 9, 2))) // late rows
	c.loaded(c.loadDay(first, false, visits(first, 1, 5, 3)))
	c.expect("[[3 3 3 3 3]]")
}

func TestARowWithAKeyIsChangedOnlyByThatKey(t *testing.T) {
	t.Parallel()
	for _, source := range []string{"", "north"} {
		c := newKeyedCluster(t)
		c.options.Source = source
		c.loaded(c.load(t.Context(), 2, false, "1,2020-12-01,1,A"))
		c.wouldRemove(c.load(t.Context(), 2, false, "1,2020-12-01,2,B"))
		moved := c.loaded(c.load(t.Context(), 2, false, "1,2020-12-02,3,A"))
		c.equal(fmt.Sprint(moved.Changed, moved.Removed), "1 0")
		c.expect("[[] [3]]")
	}
}

// manyVisits gives each of 40 patients one row on the first day, with a key that a name sets apart.
func manyVisits(n int, name string) (rows []string) {
	for patient := 1; patient <= 40; patient++ {
		rows = append(rows, fmt.Sprintf("%d,%s,%d,%s%[1]d", patient, first, n, name))
	}
	return rows
}

func TestARowThatComesAgainKeepsItsPlace(t *testing.T) {
	t.Parallel()
	for _, options := range []load.Options{{}, {AllowFewer: true}, {Source: "north"}, {Correct: true}} {
		c := newKeyedCluster(t)
		c.options = options
		c.loaded(c.loadDay(first, false, manyVisits(1, "a"), manyVisits(2, "b"), manyVisits(3, "c")))
		c.loaded(c.loadDay(first, false, manyVisits(1, "a"), manyVisits(2, "b"), manyVisits(4, "c"), manyVisits(5, "d")))
		c.equal(fmt.Sprint(slices.Compact(c.values(c.dataset(), first))), "[1 2 4]")
	}
}

func TestACorrectionThatFindsNoRoomStops(t *testing.T) {
	t.Parallel()
	c := newKeyedCluster(t)
	c.loaded(c.load(t.Context(), 2, false, "1,2020-12-01,1,A", "1,2020-12-02,2,B", "1,2020-12-02,2,C", "1,2020-12-02,2,D"))
	c.options.Correct = true
	c.wouldRemove(c.load(t.Context(), 2, false, "1,2020-12-02,1,A"))
	c.loaded(c.load(t.Context(), 2, false, "1,2020-12-02,1,A", "1,2020-12-01,2,B"))
	c.expect("[[2] [1 2 2]]")
}

func TestAResentFileKeepsItsRowsBesideEqualOnesWithNoSource(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	for _, c.options = range []load.Options{{Source: "north"}, {Repeats: load.KeepRepeats}, {Source: "north", Repeats: load.SkipRepeats}} {
		c.loaded(c.loadDay(first, c.options.Source == "", visits(first, 1, 2, 1)))
	}
	c.expect("[[1 1 1 1]]")
}

func TestASourcesTokenAppendsEachRowOnceBesideRowsWithNoSource(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.loaded(c.load(t.Context(), 1, false, "1,2020-12-01,7"))
	c.useSourcesToken()
	c.options.BesideUnnamed, c.options.Repeats = true, load.SkipRepeats
	c.loaded(c.load(t.Context(), 1, true, "2,2020-12-01,8"))
	c.loaded(c.load(t.Context(), 1, true, "1,2020-12-01,7", "2,2020-12-01,8"))
	c.expect("[[7 7 8]]")
}

func TestTheNodesRefuseAKeyThatIsThereTwice(t *testing.T) {
	t.Parallel()
	c := newKeyedCluster(t)
	for key, patients := range [][]uint64{{7, 7}, {7, 1 << 63}} {
		l, keys := c.begin(apitypes.LoadRequest{}), []uint32{uint32(key + 1), uint32(key + 1)}
		body, err := ingest.AppendDay(nil, column.Rows{Patients: patients, Codes: [][]uint32{{1, 2}, keys, keys, keys}})
		c.check(err)
		uploaded, err := c.client.UploadDays(t.Context(), "visits", l.id, first, body)
		c.check(err)
		l.request.Parts = [][]byte{uploaded.Part}
		c.stopsAsUnsure("the same key", l.commit(c.stores[0]))
	}
}

func TestAnAppendStopsIfAnUpdateMayHaveItsRepeatsReadOtherwise(t *testing.T) {
	t.Parallel()
	const declared = `{name: visits, cap: {rho: 1}, unit: {column: id, rows_per_day: 2, protect: day}, day: {column: date}, columns: {n: {type: category, values: [a, b], other: b%s}}}`
	for _, setting := range []string{", ignore_case: true", ", map: {A: a}", ", missing: [A], nullable: true"} {
		c := newClusterOf(t, fmt.Sprintf(declared, ""))
		c.loaded(c.load(t.Context(), 1, true, "1,2020-12-01,A"))
		newer, err := schema.ParseDataset(fmt.Appendf(nil, declared, setting))
		c.check(err)
		_, _, err = c.catalogs.Catalog(1).UpdateDataset(t.Context(), "admin", newer)
		c.check(err)
		_, err = c.load(t.Context(), 1, true, "1,2020-12-01,A")
		c.stopsAsUnsure("may be the same visits", err)
		for _, row := range []string{"1,2020-12-02,a", "1,2020-12-02,b"} { // a day that came after the update
			c.loaded(c.loadDay(first+1, true, []string{row}))
		}
	}
}

func TestManyEmptyValuesNeedANullableColumn(t *testing.T) {
	t.Parallel()
	c := newKeyedCluster(t)
	_, err := c.load(t.Context(), 1, false, "1,2020-12-01,1,A", "2,2020-12-01,,B", "3,2020-12-01,,C", "4,2020-12-01,,D", "5,2020-12-01,,E", "6,2020-12-01,,F")
	c.equal(strings.Contains(fmt.Sprint(err), "nullable: true"), true)
}

func TestASourceThatLoadedRecentDaysIsMissed(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	gaps := func(from, to day.Day) string { return fmt.Sprint(c.dataset().Gaps(day.Range{First: from, Last: to})) }
	c.options.Source = "south"
	c.loaded(c.loadDay(first, false))
	c.options.Source = "north"
	c.loaded(c.load(t.Context(), 2, false))
	c.loaded(c.loadDay(first+2, false))
	c.equal(gaps(first+2, first+2), "[south has not loaded visits for 2020-12-03]")
	c.loaded(c.loadRange(t.Context(), day.Range{First: first + 3, Last: first + 35}, false))
	c.equal(gaps(first+4, first+5), "[south has not loaded visits for 2 days between 2020-12-05 and 2020-12-06]")
	c.equal(gaps(first+32, first+35), "[]")
	c.loaded(c.load(t.Context(), 40, false))
	c.equal(gaps(first, first+39), "[south has not loaded visits for 31 days between 2020-12-02 and 2021-01-01]")
	c.check(c.catalogs.Catalog(1).ExpectSources(t.Context(), "admin", "visits", 0, []string{"south"}, day.Range{First: 1}, 0))
	c.loaded(c.loadDay(first+2, false))
	c.equal(gaps(first, first+39), "[]")
}

func TestALateCommitAddsNoRowWhereALaterLoadRemovedSome(t *testing.T) {
	t.Parallel()
	for late, later := range map[apitypes.LoadRequest]load.Options{
		{Source: "north", Append: true}: {Source: "north"}, {Source: "north"}: {}, {Source: "south", Append: true}: {}, {Append: true}: {},
	} {
		c := newCluster(t)
		c.loaded(c.loadDay(first-1, false, visits(first-1, 1, 1, 1))) // which settles the form of IDs
		l := c.begin(late)
		c.check(l.upload(c.stores[0]))
		c.options = later
		c.loaded(c.loadDay(first, false))
		c.loaded(c.loadDay(first, true, visits(first, 1, 1, 1)))
		c.equal(apitypes.HasCode(l.commit(c.stores[0]), apitypes.CodeLoadConflict), true)
	}
}

func TestALoadThatARetirementOvertakesIsRefusedForGood(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.loaded(c.loadDay(first, false))
	l := c.begin(apitypes.LoadRequest{})
	c.check(l.upload(c.stores[0]))
	c.check(c.service(c.stores[0], admissiontest.New(2)).Retire(t.Context(), c.admin(), c.dataset(), first))
	c.equal(apitypes.HasCode(l.commit(c.stores[0]), apitypes.CodeLoadConflict), true)
}

func TestAFileThatLacksAnAddedColumnWipesNoValue(t *testing.T) {
	t.Parallel()
	const declared = `{name: visits, cap: {rho: 1}, unit: {column: id, rows_per_day: 1, protect: day}, day: {column: date}, columns: {n: {type: boolean}%s}}`
	c := newClusterOf(t, fmt.Sprintf(declared, ""))
	newer, err := schema.ParseDataset(fmt.Appendf(nil, declared, ", later: {type: boolean, nullable: true}"))
	c.check(err)
	_, _, err = c.catalogs.Catalog(1).UpdateDataset(t.Context(), "admin", newer)
	c.check(err)
	send := func(header, row string) (*load.Report, error) {
		c.header = header
		return c.load(t.Context(), 1, false, row)
	}
	c.loaded(send("id,date,n", "1,2020-12-01,true"))
	c.loaded(send("id,date,n", "1,2020-12-01,false"))
	c.loaded(send("id,date,n,later", "1,2020-12-01,false,true"))
	c.wouldRemove(send("id,date,n", "1,2020-12-01,false"))
	c.loaded(send("id,date,n,later", "1,2020-12-01,false,"))

	// The command of release 0.4.0 doesn't say which columns its file lacks.
	c.editCommits(func(fields map[string]any) { delete(fields, "lacked_columns") })
	c.loaded(c.load(t.Context(), 1, false, "1,2020-12-01,false,true", "2,2020-12-01,false,true"))
	c.wouldRemove(c.load(t.Context(), 1, false, "1,2020-12-01,false,true", "2,2020-12-01,false,")) // as from two files of a folder
	c.header = "id,date,n"
	c.wouldRemove(c.load(t.Context(), 1, false, "1,2020-12-01,false", "2,2020-12-01,false"))
}

func (c *cluster) editCommits(edit func(fields map[string]any)) {
	c.intercept.Store(new(func(r *http.Request, serve func()) {
		if fields := map[string]any{}; strings.HasSuffix(r.URL.Path, "/commit") && json.NewDecoder(r.Body).Decode(&fields) == nil {
			edit(fields)
			body, _ := json.Marshal(fields)
			r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
		}
		serve()
	}))
}

func TestRoundedKeysStopALoadAndKeysInTensDoNot(t *testing.T) {
	t.Parallel()
	c := newKeyedCluster(t)
	send := func(firstKey int) error {
		var rows []string
		for patient := range 20 {
			rows = append(rows, fmt.Sprintf("%d,2020-12-01,1,%d", patient, firstKey+10*patient))
		}
		_, err := c.load(t.Context(), 1, true, rows...)
		return err
	}
	c.check(send(4_123_456_700))
	c.equal(strings.Contains(fmt.Sprint(send(2_345_678_901_234_500)), "rounded"), true)
}
