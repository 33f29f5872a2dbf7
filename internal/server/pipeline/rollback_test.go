package pipeline

import (
	"math"
	"sync/atomic"
	"testing"

	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger/client/clienttest"
	"ration/internal/schema"
	"ration/internal/server/account"
	"ration/internal/trim"
)

const clinic = `
name: clinic
cap: {rho: 1000}
unit: {column: patient, protect: day}
tables:
  visits: {day: {column: day, zone: UTC}, rows_per_day: 1, columns: {sex: {type: category, values: [F, M]}}}
  labs: {day: {column: day, zone: UTC}, rows_per_day: 1}
`

// A tableLoad names a load by its table's position, and by an ID that stands for its rows.
type tableLoad struct{ table, id int }

func fixtureWith(t *testing.T, dataset string) *fixture {
	f := newFixture(t, 1, immediate())
	declared, err := schema.ParseDataset([]byte(dataset))
	f.must(err)
	_, err = f.catalog.CreateDataset(t.Context(), "admin", declared, immediate())
	f.must(err)
	return f
}

// clinicAfter returns a fixture whose dataset has had some loads.
func clinicAfter(t *testing.T, loads []tableLoad) *fixture {
	f := fixtureWith(t, clinic)
	for _, load := range loads {
		f.loadTable(load)
	}
	return f
}

func (f *fixture) loadTable(load tableLoad) { f.loadDays(load, loaded) }

func (f *fixture) loadDays(load tableLoad, days day.Range) {
	view := f.catalog.View()
	trial := catalog.Trial{Version: view.Version, Counted: view.Version, History: view.Dataset("clinic").History(view.Version), Tallies: make([]trim.Tally, days.Len())}
	delivery := catalog.Delivery{Table: load.table, Kind: bucket.Append, Parcels: []catalog.Parcel{{LastHash: math.MaxUint64, Days: days}}}
	_, err := f.catalog.CommitDelivery(f.t.Context(), "admin", "clinic", catalog.Load{ID: uint64(load.id), Days: days, Appends: true, Delivery: delivery}, trial)
	f.must(err)
}

// The catalog has given the versions of lost loads to others, and the shard has yet to hear of that.
func TestNoJobReusesAnAnswerAboutALoadThatItsCatalogLost(t *testing.T) {
	t.Parallel()
	const visits, labs = 0, 1
	for name, c := range map[string]struct {
		kept     []tableLoad
		isReused bool
	}{
		"nothing is lost":           {[]tableLoad{{visits, 1}, {visits, 2}, {labs, 3}}, true},
		"only the labs are lost":    {[]tableLoad{{visits, 1}, {visits, 2}, {labs, 13}}, true},
		"both versions are another": {[]tableLoad{{visits, 1}, {visits, 12}, {labs, 13}}, false},
		"the catalog is shorter":    {[]tableLoad{{visits, 11}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lost, kept := clinicAfter(t, []tableLoad{{visits, 1}, {visits, 2}}), clinicAfter(t, c.kept)
			var inForce atomic.Pointer[catalog.Catalog]
			inForce.Store(lost.catalog)
			ledger := clienttest.New(t, func() *catalog.View { return inForce.Load().View() }, 2)
			for node, f := range []*fixture{lost, kept} {
				config := lost.nodes[0].Config
				config.Catalog, config.Ledger, config.Accounts = f.catalog, ledger.Client(node+1), account.New(f.catalog, ledger.Client(node+1))
				f.nodes[0] = New(config)
				t.Cleanup(f.nodes[0].Close)
			}
			request := count()
			request.SQL = "SELECT sex, COUNT(*) FROM clinic.visits GROUP BY sex"
			lost.answered(0, "paid", request)
			lost.awaitStored("paid")
			lost.loadTable(tableLoad{labs, 3})
			lost.answered(0, "again", request)

			inForce.Store(kept.catalog)
			_, _ = kept.submit(0, "later", request) // which can't sign for a version that its catalog lacks
			stored, err := kept.nodes[0].Ledger.Find(t.Context(), kept.user, "later")
			if kept.must(err); (stored.Draw != nil) != c.isReused {
				t.Errorf("the job has a draw: %t", stored.Draw != nil)
			}
		})
	}
}
