package catalog_test

import (
	"testing"

	"ration/internal/catalog"
	"ration/internal/catalog/catalogtest"
	"ration/internal/day"
)

func TestALoadThatIsRefusedByItsIDAloneIsNeverCommitted(t *testing.T) {
	own := catalogtest.New(t, 1, 1, 1).Catalog(1)
	_, err := createVisits(t, own)
	must(t, err)
	commit := func(id uint64) error {
		_, err := own.CommitLoad(t.Context(), "admin", "visits", catalog.Load{ID: id, Days: day.Range{First: 5, Last: 9}}, catalog.LoadBase{})
		return err
	}
	must(t, commit(1))
	for _, id := range []uint64{1, 2} {
		_, err := own.RefuseLoad(t.Context(), catalog.ClusterActor, "visits", catalog.Load{ID: id, Days: catalog.AnyDays}, &catalog.Error{Code: "no"})
		wantCode(t, err, "no")
	}
	must(t, commit(1))
	wantCode(t, commit(2), "no")
	must(t, commit(3))
}
