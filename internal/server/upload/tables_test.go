package upload_test

import (
	"fmt"
	"strings"
	"testing"

	"ration/client/load"
	"ration/internal/day"
)

const twoTables = `{day: {column: date}, rows_per_day: 1}, labs: {day: {column: date}, rows_per_day: 1, unit: {source: patient}}`

func TestAnErasureKnowsEveryTablesHeader(t *testing.T) {
	t.Parallel()
	c, read := newMembers(t, twoTables, "id,patient"), ""
	options := load.EraseOptions{Read: func(column string, _ int) { read = column }}
	_, err := load.Erase(t.Context(), c.client, "members", c.write([]string{"1,17"}), options)
	c.equal(strings.Contains(fmt.Sprint(err), "has both id and patient"), true)
	for _, c.header = range []string{"id,mrn", "patient,mrn"} {
		_, err = load.Erase(t.Context(), c.client, "members", c.write([]string{"1,17"}), options)
		c.equal(strings.Contains(fmt.Sprint(err), "keep only the column"), true)
	}
	c.header = "patient"
	_, err = load.Erase(t.Context(), c.client, "members", c.write([]string{"17"}), options)
	c.check(err)
	c.equal(read, "patient")
}

func TestASourceIsMissedOnDaysThatAnotherTableCreated(t *testing.T) {
	t.Parallel()
	c := newMembers(t, twoTables, "id,patient,date")
	for _, options := range []load.Options{{Table: "labs", To: first + 9}, {Source: "south", To: first + 1}, {Source: "north", To: first + 9}} {
		options.From = first
		c.loaded(load.File(t.Context(), c.client, "members", c.write(nil), options))
	}
	gaps := c.catalogs.Catalog(1).View().Dataset("members").Gaps(day.Range{First: first + 2, Last: first + 2})
	c.equal(fmt.Sprint(gaps), "[south has not loaded members for 2020-12-03]")
}

func TestAPayerThatLoadedRecentMonthsIsMissed(t *testing.T) {
	t.Parallel()
	c, february := newMembers(t, monthsTable, "id,month"), day.Date(2018, 2, 1)
	c.loaded(c.loadMembers(load.Options{Source: "south"}, february-1))
	c.loaded(c.loadMembers(load.Options{Source: "north"}, february))
	gaps := c.catalogs.Catalog(1).View().Dataset("members").Gaps(day.Range{First: february.NewYear(0), Last: february})
	c.equal(fmt.Sprint(gaps), "[south has not loaded members for 2018-02-01]")
}

func TestAPreparedTableIsRestoredThoughItsRowsHaveSourcesAndAreWhole(t *testing.T) {
	t.Parallel()
	c := newMembers(t, twoTables, "id,date")
	send := func(options load.Options) (*load.Report, error) {
		options.From, options.To = first, first
		return load.File(t.Context(), c.client, "members", c.write([]string{"1,2020-12-01"}), options)
	}
	for range 2 {
		c.loaded(send(load.Options{Source: "north"}))
		c.wouldRemove(send(load.Options{Restore: load.RestoreAll}))
		c.loaded(send(load.Options{Restore: load.RestorePrepare}))
		c.loaded(send(load.Options{Restore: load.RestoreAll}))
		c.loaded(load.File(t.Context(), c.client, "members", c.write(nil), load.Options{From: first, To: first, AllowFewer: true}))
	}
}

func TestALongLoadLeavesEachDayItsOwnOwedSources(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	for _, options := range []load.Options{{Source: "south", From: first, To: first}, {Source: "west", From: first + 300, To: first + 300}, {Source: "north", From: first, To: first + 500}} {
		c.loaded(load.File(t.Context(), c.client, "visits", c.write(nil), options))
	}
	for of := first + 1; of <= first+500; of++ {
		if isOwed := (of-first-1)%300 < 31; len(c.dataset().Gaps(day.Range{First: of, Last: of})) > 0 != isOwed {
			t.Fatalf("whether %s is owed is not %t", of, isOwed)
		}
	}
}

func TestAPreparationLacksNoRowThatHasWonItsPlace(t *testing.T) {
	t.Parallel()
	c := newClusterWith(t, "days_per_year: 24")
	var rows []string
	for i := range 60 {
		rows = append(rows, fmt.Sprintf("%d,2020-12-01,%d", i%20, i/20))
	}
	c.options.Source = "north"
	c.loaded(c.load(t.Context(), 1, false, rows[:40]...))
	c.options = load.Options{Restore: load.RestorePrepare}
	c.loaded(c.load(t.Context(), 1, false, rows...))
}

func TestAnEarlyErasureLeavesTheSignOfIDsToALaterLoad(t *testing.T) {
	t.Parallel()
	c := newClusterWith(t, `protect: day, id_form: ""`)
	_, err := load.Erase(t.Context(), c.client, "visits", c.write([]string{"4611686018427387903,,"}), load.EraseOptions{})
	c.check(err)
	c.useSourcesToken()
	c.loaded(c.load(t.Context(), 1, true, "-4611686018427387903,2020-12-01,1"))
	_, err = c.load(t.Context(), 1, true, "13835058055282163713,2020-12-01,1")
	c.equal(strings.Contains(fmt.Sprint(err), "with a sign"), true)
}

func TestAnyErasureBeforeTheFirstLoadSettlesTheSignOfIDs(t *testing.T) {
	t.Parallel()
	c := newClusterWith(t, `protect: day, id_form: ""`)
	for _, id := range []string{"4611686018427387903", "-4611686018427387903"} {
		_, err := load.Erase(t.Context(), c.client, "visits", c.write([]string{id + ",,"}), load.EraseOptions{})
		c.check(err)
	}
	_, err := c.load(t.Context(), 1, true, "13835058055282163713,2020-12-01,1")
	c.equal(strings.Contains(fmt.Sprint(err), "with a sign"), true)
}

func TestNeitherADeletionNorOneOfTwoTrustedSpellingsSettlesTheSign(t *testing.T) {
	t.Parallel()
	rows := []string{"-4611686018427387903,2020-12-01,1,A", "13835058055282163714,2020-12-01,1,B"}
	c := newKeyedCluster(t)
	c.loaded(c.load(t.Context(), 1, true))
	c.options.Delete = true
	for range 2 { // the first also settles the form
		c.loaded(c.load(t.Context(), 1, false, rows[0]))
	}
	c.options.Delete = false
	c.loaded(c.load(t.Context(), 1, true, rows[1]))

	c = newKeyedCluster(t)
	c.options.TrustIDs = true
	c.loaded(c.load(t.Context(), 1, true, rows...))
	c.options.TrustIDs = false
	for _, row := range rows {
		c.loaded(c.load(t.Context(), 1, true, row))
	}
}

const signedRow, unsignedRow = "-4611686018427387903,2020-12-01,1", "13835058055282163713,2020-12-01,1"

func (c *cluster) stopsAtSign(rows ...string) {
	c.Helper()
	if _, err := c.load(c.Context(), 1, true, rows...); !strings.Contains(fmt.Sprint(err), "with a sign") {
		c.Errorf("got %v, want a stop at the sign of IDs", err)
	}
}

func TestAStewardTrustsASecondSignOnce(t *testing.T) {
	t.Parallel()
	c := newClusterWith(t, `protect: day, id_form: ""`)
	c.loaded(c.load(t.Context(), 1, true, signedRow))
	c.stopsAtSign(unsignedRow)
	c.options.TrustIDs = true
	c.loaded(c.load(t.Context(), 1, true, unsignedRow))
	c.options.TrustIDs = false
	for _, rows := range [][]string{{unsignedRow}, {signedRow}, {signedRow, unsignedRow}} {
		c.loaded(c.load(t.Context(), 1, true, rows...))
	}
}

func TestATokenTrustsASecondSignOnlyInItsFile(t *testing.T) {
	t.Parallel()
	for _, isSettled := range []bool{false, true} {
		c := newClusterWith(t, `protect: day, id_form: ""`)
		if c.useSourcesToken(); isSettled {
			c.loaded(c.load(t.Context(), 1, true, "1,2020-12-01,1"))
		}
		c.options.TrustIDs = true
		for _, rows := range [][]string{{signedRow, unsignedRow}, {signedRow}, {unsignedRow}} {
			c.loaded(c.load(t.Context(), 1, true, rows...))
		}
		c.options.TrustIDs = false
		c.stopsAtSign(unsignedRow)
	}
}

func TestAnErasedPatientDoesNotReturnWithTheOtherSign(t *testing.T) {
	t.Parallel()
	c := newClusterWith(t, `protect: day, id_form: ""`)
	c.loaded(c.load(t.Context(), 1, true, "1,2020-12-01,1"))
	_, err := load.Erase(t.Context(), c.client, "visits", c.write([]string{signedRow}), load.EraseOptions{})
	c.check(err)
	c.stopsAtSign(unsignedRow)
}

func TestErasingBothSpellingsLeavesTheCheckOfSigns(t *testing.T) {
	t.Parallel()
	c := newClusterWith(t, `protect: day, id_form: ""`)
	_, err := load.Erase(t.Context(), c.client, "visits", c.write([]string{signedRow, unsignedRow}), load.EraseOptions{TrustIDs: true})
	c.check(err)
	c.loaded(c.load(t.Context(), 1, true, signedRow))
	c.stopsAtSign(unsignedRow)
}

func TestAMisspeltListEndsNoCheckOfSigns(t *testing.T) {
	t.Parallel()
	c := newClusterWith(t, `protect: day, id_form: ""`)
	steward := c.client
	erase := func(row string, trusts bool) error {
		_, err := load.Erase(t.Context(), steward, "visits", c.write([]string{row}), load.EraseOptions{TrustIDs: trusts})
		return err
	}
	c.check(erase(signedRow, false))
	c.useSourcesToken()
	c.options.TrustIDs = true
	c.loaded(c.load(t.Context(), 1, true, unsignedRow))
	c.options.TrustIDs = false
	_, err := c.load(t.Context(), 1, true, unsignedRow)
	c.equal(strings.Contains(fmt.Sprint(err), "erase them again"), true)

	c.check(erase(unsignedRow, true))
	c.client, c.options.TrustIDs = steward, true
	c.loaded(c.load(t.Context(), 1, true, unsignedRow))
	c.options.TrustIDs = false
	c.loaded(c.load(t.Context(), 1, true, unsignedRow))
	c.stopsAtSign(signedRow)
	c.equal(strings.Contains(fmt.Sprint(erase(signedRow, false)), "with a sign"), true)
}

func TestATokensLoadConfirmsTheSignOfAList(t *testing.T) {
	t.Parallel()
	c := newClusterWith(t, `protect: day, id_form: ""`)
	steward := c.client
	_, err := load.Erase(t.Context(), steward, "visits", c.write([]string{signedRow}), load.EraseOptions{})
	c.check(err)
	c.useSourcesToken()
	c.loaded(c.load(t.Context(), 1, true, signedRow))
	c.client, c.options.TrustIDs = steward, true
	c.loaded(c.load(t.Context(), 1, true, unsignedRow))
	c.options.TrustIDs = false
	c.loaded(c.load(t.Context(), 1, true, signedRow))
}
