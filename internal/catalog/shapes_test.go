package catalog_test

import (
	"errors"
	"testing"
	"time"

	"ration/internal/apitypes"
	"ration/internal/bucket"
	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/catalog/catalogpb"
	"ration/internal/catalog/catalogtest"
	"ration/internal/day"
)

func TestANewDatasetHasShapesWithoutPaying(t *testing.T) {
	d := withAdaAndVisits(t, catalog.OldestPeer).Catalog(1).View().Dataset("visits")
	if d.ShapesFrom == 0 || !d.Schema.Tables[0].ReservesShapes || d.HasPaidForShapes() {
		t.Errorf("the dataset has shapes from version %d", d.ShapesFrom)
	}
}

func TestLanesAreBoughtOnlyOnceNoProjectCanOvertakeThePayment(t *testing.T) {
	c := catalogtest.FoundedBy(t, catalog.Release060, 2, 1, 1).Catalog(1)
	d, err := c.CreateWithoutShapes(t.Context(), "admin", visitsFrom("seen_on"), budget.DefaultSettings())
	must(t, err)
	wantCode(t, c.View().CheckShapesCanBeBought(d), catalog.CodeUpgrading)
}

func TestACensusIsCommittedOnlyOnceAndWhileItsDatasetStaysClosed(t *testing.T) {
	c, ctx := catalogtest.FoundedBy(t, catalog.Release060, 2, 1, 1).Catalog(1), t.Context()
	must(t, c.AddUser(ctx, "admin", "ada", catalog.Analyst, apitypes.NewTokenText(), time.Time{}))
	_, err := c.CreateWithoutShapes(ctx, "admin", visitsFrom("seen_on"), budget.DefaultSettings())
	must(t, err)
	dataset := func() *catalog.Dataset { return c.View().Dataset("visits") }
	var id uint64
	commit := func(checked *catalog.View) error {
		id++
		load := catalog.Load{ID: id, Days: day.Range{First: 1, Last: 1}, Delivery: catalog.Delivery{Kind: bucket.TakeCensus}}
		trial := catalog.Trial{Version: checked.Version, History: checked.Dataset("visits").History(checked.Version), Counted: checked.Version}
		_, err := c.CommitDelivery(ctx, "admin", "visits", load, trial)
		return err
	}
	pay := func(pay func() error) error {
		return (&catalog.Closings{Catalog: c}).Pay(ctx, "admin", dataset(), pay)
	}

	wantCode(t, commit(c.View()), catalog.CodeConflict)
	var earlier *catalog.View
	errFull := errors.New("a day is full")
	if err := pay(func() error { earlier = c.View(); return errFull }); !errors.Is(err, errFull) || dataset().Closed != 0 {
		t.Errorf("a payment that failed gave %v, and left the dataset closed at %d", err, dataset().Closed)
	}
	wantCode(t, pay(func() error { return commit(earlier) }), catalog.CodeConflict)
	wantCode(t, pay(func() error {
		checked := c.View()
		epoch, err := checked.Epoch(0).Next(1)
		must(t, err)
		_, err = c.RecordRestore(ctx, "admin", 0, epoch, false)
		must(t, err)
		return commit(checked)
	}), catalog.CodeConflict)

	must(t, c.RaiseRelease(ctx, catalog.ClusterActor, c.View(), catalog.Release070))
	wantCode(t, pay(func() error {
		checked := c.View()
		_, err := c.ChangeProject(ctx, "admin", &catalogpb.ChangeProject{
			Step: catalogpb.ChangeProject_CREATE, Name: "flu", Dataset: "visits", Cost: 1, Approval: "IRB 1", Add: []string{"ada"}, EndsUnixMillis: 1 << 50,
		})
		must(t, err)
		return commit(checked)
	}), catalog.CodeConflict)

	must(t, pay(func() error { return commit(c.View()) }))
	wantCode(t, pay(func() error { return commit(c.View()) }), catalog.CodeConflict)
	_, paid, err := c.UpdateDataset(ctx, "admin", visitsFrom("renamed"))
	if must(t, err); paid.Closed != 0 || !paid.HasShapes() || !paid.Schema.Tables[0].ReservesShapes || paid.SchemaAt(0).Tables[0].ReservesShapes {
		t.Errorf("after the payment and an update, the dataset is %+v", paid)
	}
}
