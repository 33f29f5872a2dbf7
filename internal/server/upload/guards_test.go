package upload_test

import (
	"fmt"
	"testing"

	"ration/client"
	"ration/client/load"
	"ration/internal/apitypes"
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
