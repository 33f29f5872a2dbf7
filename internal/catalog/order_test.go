package catalog_test

import (
	"context"
	"slices"
	"testing"

	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/catalog/catalogtest"
	"ration/internal/day"
	"ration/internal/schema"
)

func orderNow(t *testing.T, c *catalog.Catalog, id string) context.Context {
	return catalog.WithOrder(t.Context(), catalog.Order{ID: []byte(id), Seen: c.View().Version})
}

func TestALateDrainDoesNotUndoAResumeThatChangedNothing(t *testing.T) {
	c := catalogtest.New(t, 2, 1, 1).Catalog(1)
	set := func(ctx context.Context, state catalog.NodeState) error {
		_, err := c.Arrange(ctx, "admin", func(nodes []catalog.Node) ([]catalog.Node, error) {
			nodes[1].State = state
			return nodes, nil
		})
		return err
	}
	overtaken := orderNow(t, c, "a")
	must(t, set(t.Context(), catalog.Active))
	wantCode(t, set(overtaken, catalog.Draining), catalog.CodeConflict)

	repeated := orderNow(t, c, "b")
	must(t, set(repeated, catalog.Draining))
	must(t, set(t.Context(), catalog.Active))
	must(t, set(repeated, catalog.Draining))
	if state := c.View().Node(2).State; state != catalog.Active {
		t.Errorf("the node is %s", state)
	}
}

func TestALateAcknowledgementEndsNoNewerReport(t *testing.T) {
	cluster := catalogtest.New(t, 1, 4, 1)
	c := cluster.Catalog(1)
	must(t, c.ReportRecovery(t.Context(), 2, []byte("a")))
	repeated, overtaken := orderNow(t, c, "a"), orderNow(t, c, "b")
	for range 2 {
		ended, err := c.AcknowledgeLosses(repeated, "admin")
		if err != nil || !slices.Equal(catalog.RolledBack(ended), []int{2}) {
			t.Fatalf("got %q, %v", ended, err)
		}
		must(t, c.ReportRecovery(t.Context(), 3, []byte("b")))
	}
	cluster.Upgrade(1, catalog.ThisRelease) // a restart forgets nothing of this
	c = cluster.Catalog(1)
	_, err := c.AcknowledgeLosses(overtaken, "admin")
	wantCode(t, err, catalog.CodeConflict)
	if !slices.Contains(catalog.RolledBack(c.View().Losses), 3) {
		t.Errorf("the reports are %q", c.View().Losses)
	}
}

func TestARecoveryThatIsRepeatedIsNotReportedAgain(t *testing.T) {
	c := catalogtest.New(t, 1, 1, 1).Catalog(1)
	must(t, c.ReportRecovery(t.Context(), 0, []byte("a")))
	_, err := c.AcknowledgeLosses(t.Context(), "admin")
	must(t, err)
	must(t, c.ReportRecovery(t.Context(), 0, []byte("a")))
	if losses := c.View().Losses; len(losses) > 0 {
		t.Errorf("the reports are %q", losses)
	}
	must(t, c.ReportRecovery(t.Context(), 0, []byte("b")))
	if len(c.View().Losses) != 1 {
		t.Error("another rollback is not reported")
	}
}

func TestALateChangeNeverReachesPastADeletion(t *testing.T) {
	c := catalogtest.New(t, 1, 1, 1).Catalog(1)
	create := func(ctx context.Context) error {
		_, err := c.CreateDataset(ctx, "admin", schema.Of(&schema.Schema{Name: "visits"}), budget.DefaultSettings())
		return err
	}
	creation := orderNow(t, c, "create")
	must(t, create(t.Context()))
	unlock, policy := orderNow(t, c, "unlock"), orderNow(t, c, "policy")
	must(t, (&catalog.Closings{Catalog: c}).DeleteDataset(t.Context(), "admin", c.View().Dataset("visits"), func(*catalog.Dataset) error { return nil }))
	wantCode(t, create(creation), catalog.CodeConflict)

	must(t, create(orderNow(t, c, "anew")))
	_, err := c.UnlockEarly(unlock, "admin", "visits", day.Range{First: 1, Last: 2}, 1)
	wantCode(t, err, catalog.CodeConflict)
	_, err = c.Configure(policy, "admin", "visits", func(*budget.Settings) error { return nil })
	wantCode(t, err, catalog.CodeConflict)
}
