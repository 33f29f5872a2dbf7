package upload_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"ration/client"
	"ration/client/load"
	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/day"
)

// shareIDs lets any sender load a dataset.
func (c *cluster) shareIDs(dataset string) {
	c.check(c.catalogs.Catalog(1).DeclareIDs(c.Context(), "admin", dataset, catalog.IDDeclaration{Others: true}))
}

func (c *cluster) declare(ids string, sources ...string) error {
	_, err := c.client.DeclareIDs(c.Context(), "visits", client.DeclaredIDs{Names: sources, IDs: ids})
	return err
}

// newClinics has room for one row of a patient on a day, so a day's values show who is taken for one person.
func newClinics(t *testing.T, unit string) *cluster {
	c := newUndeclaredCluster(t, `{name: visits, cap: {rho: 1}, unit: {column: id, rows_per_day: 1, `+unit+`}, day: {column: date}, key: visit,
		columns: {n: {type: integer, min: 0, max: 99}, visit: {type: id}}}`)
	c.header = "id,date,n,visit"
	return c
}

func (c *cluster) loadAs(options load.Options, rows ...string) error {
	c.options = options
	_, err := c.load(c.Context(), 1, options.Append, rows...)
	return err
}

func (c *cluster) isUndeclared(err error) {
	c.Helper()
	if !apitypes.HasCode(err, apitypes.CodeUndeclaredIDs) {
		c.Errorf("got %v, want a refusal that asks whose IDs these are", err)
	}
}

func (c *cluster) list(ids ...string) string {
	defer func(header string) { c.header = header }(c.header)
	c.header = "id"
	return c.write(append(ids, ""))
}

func TestASecondSenderLoadsOnlyOnceItsIDsAreDeclared(t *testing.T) {
	t.Parallel()
	for _, senders := range [][2]string{{"north", "south"}, {"", "south"}, {"north", ""}} {
		t.Run(fmt.Sprint(senders), func(t *testing.T) {
			t.Parallel()
			c := newClinics(t, "protect: day")
			c.check(c.loadAs(load.Options{Source: senders[0]}, "1,2020-12-01,1,A"))
			second := load.Options{Source: senders[1], Append: true, DryRun: true}
			for _, second.DryRun = range []bool{true, false} {
				c.isUndeclared(c.loadAs(second, "1,2020-12-01,2,B", "2,2020-12-01,3,C"))
			}
			c.check(c.loadAs(load.Options{Source: strings.ToUpper(senders[0])}, "1,2020-12-01,1,A"))
			_, err := c.client.DeclareIDs(t.Context(), "visits", client.DeclaredIDs{Names: strings.Fields(senders[1]), Unnamed: senders[1] == "", IDs: "shared"})
			c.check(err)
			c.check(c.loadAs(second, "1,2020-12-01,2,B", "2,2020-12-01,3,C"))
			c.expect("[[1 3]]")
			c.isUndeclared(c.loadAs(load.Options{Source: "third"}))
		})
	}
}

func TestOfTwoFirstSendersAtOnceOneMustBeDeclared(t *testing.T) {
	t.Parallel()
	c := newClinics(t, "protect: day, id_form: <number>")
	c.holdCommits(2)
	errs := make(chan error)
	for _, source := range []string{"north", "south"} {
		file := c.write([]string{"1,2020-12-01,1,A"})
		go func() {
			_, err := load.File(t.Context(), c.client, "visits", file, load.Options{From: first, To: first, Source: source})
			errs <- err
		}()
	}
	a, b := <-errs, <-errs
	c.equal((a == nil) != (b == nil) && apitypes.HasCode(a, apitypes.CodeUndeclaredIDs) != apitypes.HasCode(b, apitypes.CodeUndeclaredIDs), true)
}

func TestASourcesOwnIDsAreOtherPeoples(t *testing.T) {
	t.Parallel()
	c := newClinics(t, "protect: day")
	c.check(c.loadAs(load.Options{Source: "north"}, "1,2020-12-01,1,A", "2,2020-12-01,2,B"))
	c.check(c.declare("own", "South", "west"))
	_, err := c.client.DeclareIDs(t.Context(), "visits", client.DeclaredIDs{Names: []string{"south-labs"}, IDsOf: "south"})
	c.check(err)
	c.check(c.loadAs(load.Options{Source: "south"}, "1,2020-12-01,3,A", "2,2020-12-01,4,B"))
	c.check(c.loadAs(load.Options{Source: "west"}, "MRN1,2020-12-01,5,A"))
	c.check(c.loadAs(load.Options{Source: "south-labs"}, "1,2020-12-01,6,A", "3,2020-12-01,7,B"))
	c.expect("[[1 2 3 4 5 7]]")
	c.equal(strings.Contains(fmt.Sprint(c.loadAs(load.Options{Source: "west"}, "1,2020-12-01,5,A")), "MRN<number>"), true)
	for source, ids := range map[string]string{"north": "own", "south": "shared"} {
		c.equal(strings.Contains(fmt.Sprint(c.declare(ids, source)), "has sent rows"), true)
	}

	for _, unclear := range []load.EraseOptions{{}, {Source: "sooth"}} {
		_, err = load.Erase(t.Context(), c.client, "visits", c.list("1"), unclear)
		c.isUndeclared(err)
	}
	_, err = load.Erase(t.Context(), c.client, "visits", c.list("1"), load.EraseOptions{Source: "south-labs"})
	c.check(err)
	c.check(c.loadAs(load.Options{Source: "south"}, "1,2020-12-01,3,A", "2,2020-12-01,4,B"))
	c.expect("[[1 2 4 5 7]]")
	_, err = load.Erase(t.Context(), c.client, "visits", c.list("2"), load.EraseOptions{SharedIDs: true})
	c.check(err)
	c.check(c.loadAs(load.Options{Source: "west", Delete: true}, "MRN1,2020-12-01,5,A"))
	c.expect("[[1 4 7]]")
}

func TestASourceKeepsItsIDsOnceSomeWereErased(t *testing.T) {
	t.Parallel()
	c := newClinics(t, "protect: day")
	c.check(c.declare("shared", "south"))
	c.check(c.declare("own", "south"))
	_, err := load.Erase(t.Context(), c.client, "visits", c.list("1"), load.EraseOptions{Source: "south"})
	c.check(err)
	c.equal(strings.Contains(fmt.Sprint(c.declare("shared", "south")), "would come back"), true)
}

func TestALoadIsNotCommittedUnderIDsThatItsSourceNoLongerHas(t *testing.T) {
	t.Parallel()
	c := newClinics(t, "protect: day")
	c.check(c.loadAs(load.Options{Source: "north"}, "1,2020-12-01,1,A"))
	c.check(c.declare("shared", "south"))
	var isDeclared atomic.Bool
	c.intercept.Store(new(func(r *http.Request, serve func()) {
		if strings.HasSuffix(r.URL.Path, "/commit") && !isDeclared.Swap(true) {
			c.equal(c.declare("own", "south"), nil)
		}
		serve()
	}))
	c.equal(strings.Contains(fmt.Sprint(c.loadAs(load.Options{Source: "south"}, "2,2020-12-01,2,A")), "other IDs"), true)
	c.expect("[[1]]")
}

func TestARestoreKeepsOwnIDsApart(t *testing.T) {
	t.Parallel()
	c := newClinics(t, "days_per_year: 24")
	const norths, souths, erased = "1,2020-12-01,1,A", "1,2020-12-01,2,A", "2,2020-12-01,3,B"
	c.check(c.loadAs(load.Options{Source: "north"}, norths))
	c.check(c.declare("own", "south"))
	c.check(c.loadAs(load.Options{Source: "south"}, souths, erased))
	list := load.EraseOptions{Source: "south"}
	_, err := load.Erase(t.Context(), c.client, "visits", c.list("2"), list)
	c.check(err)
	c.loseEveryDisk()

	list.Restore = true
	_, err = load.Erase(t.Context(), c.client, "visits", c.list("2"), list)
	c.isUndeclared(err)
	list = load.EraseOptions{SharedIDs: true, Restore: true, With: map[string]load.SourceFile{"south": {Path: c.list("2")}}}
	_, err = load.Erase(t.Context(), c.client, "visits", c.list("9"), list)
	c.check(err)

	restore := load.Options{Restore: load.RestoreAll, AllowFewer: true}
	c.isUndeclared(c.loadAs(restore, norths, "1,2020-12-01,2,X"))
	restore.With = map[string]load.SourceFile{"south": {Path: c.write([]string{souths, erased})}}
	c.options = restore
	report := c.loaded(c.load(t.Context(), 1, false, norths))
	c.equal(fmt.Sprint(report.Rows, report.Kept, report.Erased), "3 2 1")
	c.expect("[[1 2]]")

	c.check(c.loadAs(load.Options{Source: "south", Append: true}, souths))
	c.isUndeclared(c.loadAs(load.Options{Append: true}, "5,2020-12-01,5,E")) // the restore was no further sender
	_, err = load.Erase(t.Context(), c.client, "visits", c.list("1"), load.EraseOptions{Source: "south"})
	c.check(err)
	c.expect("[[1]]")
}

func TestALoadWithNoSourceThatTakesNobodysPlaceIsAFurtherSender(t *testing.T) {
	t.Parallel()
	c := newClinics(t, "protect: day")
	c.options.Source = "north"
	c.loaded(c.load(t.Context(), 2, false, "1,2020-12-01,1,A"))
	c.options = load.Options{AllowFewer: true}
	for _, of := range []day.Day{first + 1, first + 2} {
		_, err := c.loadDay(of, false, []string{fmt.Sprintf("1,%s,2,B", of)})
		c.isUndeclared(err)
	}
	for n := range 2 {
		c.check(c.loadAs(c.options, fmt.Sprintf("1,2020-12-01,%d,A", n)))
	}
}

func TestNobodyJoinsSourcesWithOwnIDsUndeclared(t *testing.T) {
	t.Parallel()
	c := newClinics(t, "protect: day")
	const row = "1,2020-12-01,1,A"
	c.check(c.declare("own", "north", "south"))
	c.check(c.loadAs(load.Options{Source: "north"}, row))
	c.isUndeclared(c.loadAs(load.Options{Source: "nroth"}, row))
	c.isUndeclared(c.loadAs(load.Options{Append: true}, row))
	_, err := load.Erase(t.Context(), c.client, "visits", c.list("1"), load.EraseOptions{SharedIDs: true})
	c.isUndeclared(err)

	replaces := load.Options{AllowFewer: true, With: map[string]load.SourceFile{"north": {Path: c.write([]string{row})}}}
	c.says("would be other people's", c.loadAs(replaces, row))
	c.check(c.loadAs(replaces, ""))
	c.isUndeclared(c.loadAs(load.Options{Append: true}, row))
	c.isUndeclared(c.loadAs(load.Options{AllowFewer: true}, row))
	c.expect("[[1]]")
}

func TestTheFirstSenderHasTheIDsOfAnEarlierErasure(t *testing.T) {
	t.Parallel()
	c := newClinics(t, "protect: day")
	_, err := load.Erase(t.Context(), c.client, "visits", c.list("1"), load.EraseOptions{})
	c.check(err)
	c.equal(strings.Contains(fmt.Sprint(c.declare("own", "north", "south")), "would come back"), true)
	c.check(c.declare("shared", "north"))
	c.check(c.declare("own", "south"))
	c.equal(strings.Contains(fmt.Sprint(c.declare("own", "north")), "would come back"), true)
	c.check(c.loadAs(load.Options{Source: "north"}, "1,2020-12-01,1,A", "2,2020-12-01,2,B"))
	c.expect("[[2]]")
}

func TestASourceIsNotPartedFromOneThatUsesItsIDs(t *testing.T) {
	t.Parallel()
	c := newClinics(t, "protect: day")
	follow := func() {
		_, err := c.client.DeclareIDs(t.Context(), "visits", client.DeclaredIDs{Names: []string{"labs"}, IDsOf: "North"})
		c.check(err)
	}
	c.check(c.declare("shared", "north"))
	follow()
	c.equal(strings.Contains(fmt.Sprint(c.declare("own", "north")), "labs uses the IDs of north"), true)
	c.check(c.declare("shared", "labs"))
	c.check(c.declare("own", "north"))
	follow()
	c.check(c.loadAs(load.Options{Source: "north"}, "1,2020-12-01,1,A"))
	c.check(c.loadAs(load.Options{Source: "labs"}, "1,2020-12-01,2,B", "2,2020-12-01,3,C"))
	c.expect("[[1 3]]")
}
