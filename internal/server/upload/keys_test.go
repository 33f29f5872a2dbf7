package upload_test

import (
	"fmt"
	"strings"
	"testing"

	"ration/client/load"
	"ration/internal/day"
	"ration/internal/ingest"
)

const claimLines = `{name: visits, cap: {rho: 1}, unit: {column: id, rows_per_day: 4, protect: day}, day: {column: date}, key: %s,
	columns: {n: {type: integer, min: 0, max: 99}, claim: {type: id}, line: {type: integer, min: 1, max: 9}, code: {type: category, values: [a, x%s], other: x}}}`

func TestAKeyOfSeveralColumnsNamesOneRow(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, fmt.Sprintf(claimLines, "[claim, line]", ""))
	c.header = "id,date,n,claim,line,code"
	// The parts must not run together, and lines 23 and 24 are two, though both are stored as 9.
	c.loaded(c.load(t.Context(), 2, true, "1,2020-12-01,1,1,23,a", "1,2020-12-01,2,12,3,a", "1,2020-12-01,3,1,24,a"))
	_, err := c.load(t.Context(), 2, true, "1,2020-12-01,4,7,1,a", "2,2020-12-02,5,007,1.0,a")
	c.equal(strings.Contains(fmt.Sprint(err), "have the same claim and line"), true)
	_, err = c.load(t.Context(), 2, true, "1,2020-12-02,2,12,3,a")
	c.stopsAsUnsure("the key of a stored row of 2020-12-01", err)

	c.options = load.Options{Correct: true}
	c.loaded(c.load(t.Context(), 2, false, "1,2020-12-02,7,0012,3.0,a"))
	c.expect("[[1 3] [7]]")
	c.header, c.options = "id,date,claim,line", load.Options{Delete: true}
	c.loaded(c.load(t.Context(), 2, false, "1,2020-12-01,1,24"))
	c.expect("[[1] [7]]")
}

func TestAKeyMayHaveThePatientTheDayAndACodeThatIsDeclaredLater(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, fmt.Sprintf(claimLines, "[id, date, code]", ""))
	c.header = "id,date,n,claim,line,code"
	c.loaded(c.load(t.Context(), 2, true, "1,2020-12-01,1,1,1,b", "1,2020-12-01,2,1,1,c", "1,2020-12-02,3,1,1,b", "2,2020-12-01,4,1,1,b"))
	c.update(claimLines, "[id, date, code]", ", b")
	c.options.Correct = true
	c.loaded(c.load(t.Context(), 2, false, "1,2020-12-01,9,1,1,b"))
	c.expect("[[2 4 9] [3]]")
}

func TestAMonthWithAKeyIsCorrectedAndNeverDoubled(t *testing.T) {
	t.Parallel()
	c := newMembers(t, strings.Replace(monthsTable, "columns: {", "key: [id, month], columns: {final: {type: boolean}, ", 1), "id,month,final")
	end := day.Date(2018, 3, 31)
	c.loaded(c.loadMembers(load.Options{Append: true}, end, "1,2018-02-01,true", "1,2018-03-01,false", "2,2018-03-01,false"))
	_, err := c.loadMembers(load.Options{Append: true}, end, "1,2018-03-01,true")
	c.stopsAsUnsure("--correct", err)
	c.equal(c.loaded(c.loadMembers(load.Options{Correct: true}, end, "1,2018-03-01,true")).Changed, 1)
	c.equal(fmt.Sprint(c.values(c.members(), end.NewYear(0))), "[0 1 1]")
}

func TestASpanIsKnownByItsPatientAndStartInAllOfItsYears(t *testing.T) {
	t.Parallel()
	c := newMembers(t, strings.Replace(keyedSpans, "key: plan", "key: [id, began]", 1), "id,began,ended,plan")
	c.loaded(c.loadMembers(load.Options{}, endOf2020, "1,2018-02-01,,A", "2,2018-02-01,,A"))
	c.loaded(c.loadMembers(load.Options{Correct: true}, endOf2020, "1,2018-02-01,2019-06-30,B"))
	c.equal(len(c.values(c.members(), endOf2020.NewYear(0))), 1)
	c.header = "id,began"
	c.loaded(c.loadMembers(load.Options{Delete: true}, endOf2020, "2,2018-02-01"))
	c.equal(len(c.values(c.members(), endOf2020.NewYear(0))), 0)
	c.equal(len(c.values(c.members(), day.Date(2018, 1, 1))), 1)
}

func TestUnderADraftOnePatientsNewCodeLeavesNoDayMissing(t *testing.T) {
	t.Parallel()
	scratch := &cluster{T: t, header: "patient_id,visit_date,sex"}
	text, err := ingest.Draft(t.Context(), []string{scratch.write([]string{"1,2020-12-01,F"})}, ingest.DraftOptions{})
	scratch.check(err)
	c := newClusterOf(t, string(text))
	c.header = scratch.header
	c.useSourcesToken()
	c.loaded(c.loadDay(first, true, []string{"1,2020-12-01,F", "2,2020-12-01,U"}))
	c.loaded(c.loadDay(first+1, true, []string{"3,2020-12-02,U"}))
	c.expect("[[0 3] [3]]")
	c.equal(c.dataset().Schema.Tables[0].Columns[0].Values[3], "unlisted")
}
