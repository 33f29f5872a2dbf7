package account

import (
	"context"
	"encoding/json"
	"testing"
	"time"

	"ration/internal/apitypes"
	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/catalog/catalogpb"
	"ration/internal/catalog/catalogtest"
	"ration/internal/day"
	"ration/internal/schema"
)

func catalogWithVisits(t *testing.T) *catalog.Catalog {
	c := catalogtest.New(t, 1, 1, 1).Catalog(1)
	table, err := schema.Parse([]byte(`{name: visits, cap: {rho: 1}, unit: {column: patient, rows_per_day: 1, protect: day},
day: {column: day, zone: UTC}, columns: {sex: {type: category, values: [F, M]}}}`))
	if err != nil {
		t.Fatal(err)
	}
	if _, err = c.CreateDataset(t.Context(), "admin", schema.Of(table), &budget.Settings{}); err != nil {
		t.Fatal(err)
	}
	return c
}

func TestAClientCanReadAProjectWhoseDaysEndWithTheCalendar(t *testing.T) {
	c := catalogWithVisits(t)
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

type agreedOn time.Time

func (agreedOn) LeadsCatalog() bool                     { return true }
func (a agreedOn) AgreedTime(context.Context) time.Time { return time.Time(a) }

func TestOneNodesClockEndsNoProject(t *testing.T) {
	c, ends := catalogWithVisits(t), time.Now().Add(-time.Hour)
	_, err := c.ChangeProject(t.Context(), "admin", &catalogpb.ChangeProject{
		Step: catalogpb.ChangeProject_CREATE, Name: "flu", Dataset: "visits", Cost: 1, Approval: "IRB 1", Add: []string{"admin"}, EndsUnixMillis: ends.UnixMilli(),
	})
	if err == nil {
		err = c.AdvanceProject(t.Context(), c.View().ProjectNamed("flu"), catalogpb.ChangeProject_OPEN)
	}
	if err != nil {
		t.Fatal(err)
	}
	for _, past := range []time.Duration{-time.Minute, time.Minute} {
		err := New(c, nil).Projects().tendOnce(t.Context(), agreedOn(ends.Add(past)))
		if hasEnded := c.View().ProjectNamed("flu").HasEnded(); err != nil || hasEnded != (past > 0) {
			t.Errorf("%v past its end by the other clocks, it has ended: %t, %v", past, hasEnded, err)
		}
	}
}
