package account

import (
	"io"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/catalog/catalogtest"
	"ration/internal/ledger/client/clienttest"
	"ration/internal/schema"
)

func TestAnExportThatADeletionOvertakesFails(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	c := catalogtest.New(t, 1, 1, 1).Catalog(1)
	table, err := schema.Parse([]byte(`{name: visits, cap: {rho: 1}, unit: {column: patient, rows_per_day: 1, protect: day},
day: {column: day, zone: UTC}, columns: {sex: {type: category, values: [F, M]}}}`))
	must(err)
	_, err = c.CreateDataset(t.Context(), "admin", schema.Of(table), &budget.Settings{})
	must(err)
	dataset := c.View().Dataset("visits")
	must((&catalog.Closings{Catalog: c}).DeleteDataset(t.Context(), "admin", dataset, func(*catalog.Dataset) error { return nil }))
	service := New(c, clienttest.New(t, c.View, 1).Client(1))
	if err := service.Export(t.Context(), dataset, false, io.Discard); !apitypes.HasCode(err, catalog.CodeUnknownDataset) {
		t.Errorf("got %v", err)
	}
}
