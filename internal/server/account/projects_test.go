package account

import (
	"encoding/json"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/catalog/catalogtest"
	"ration/internal/day"
	"ration/internal/schema"
)

func TestAClientCanReadAProjectWhoseDaysEndWithTheCalendar(t *testing.T) {
	c := catalogtest.New(t, 1, 1, 1).Catalog(1)
	table, err := schema.Parse([]byte(`{name: visits, cap: {rho: 1}, unit: {column: patient, rows_per_day: 1, protect: day},
day: {column: day, zone: UTC}, columns: {sex: {type: category, values: [F, M]}}}`))
	if err != nil {
		t.Fatal(err)
	}
	if _, err = c.CreateDataset(t.Context(), "admin", schema.Of(table), &budget.Settings{}); err != nil {
		t.Fatal(err)
	}
	days := day.Range{First: day.Date(9999, 1, 1), Last: day.Date(9999, 12, 31)}
	sent, err := json.Marshal(DescribeProject(c.View(), &catalog.Project{Dataset: 1, Reserve: catalog.ReserveOf(days, 2, 1)}))
	if err != nil {
		t.Fatal(err)
	}
	var read apitypes.Project
	if err := json.Unmarshal(sent, &read); err != nil {
		t.Fatal(err)
	}
	if read.Wide.To != days.Last || read.Wide.From >= days.First {
		t.Errorf("the wide part is on the days from %s to %s", read.Wide.From, read.Wide.To)
	}
}
