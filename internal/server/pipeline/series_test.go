package pipeline

import (
	"fmt"
	"math"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger/client"
	"ration/internal/schema"
	"ration/internal/trim"
)

func (f *fixture) unnamed(node int, request apitypes.JobRequest) (id string) {
	outcome, err := f.nodes[node].SubmitUnnamed(f.t.Context(), f.user, request)
	if !apitypes.HasCode(err, apitypes.CodeFinishing) {
		f.must(err)
	}
	return outcome.ID
}

func (f *fixture) wantPaid(request apitypes.JobRequest) {
	f.t.Helper()
	if state, err := f.nodes[1].StateOfUnnamed(f.t.Context(), f.user, request); state != apitypes.Answered {
		f.t.Errorf("the paid job is %q, with %v", state, err)
	}
}

// untilDue returns a request whose last day is in a lookup, and what updates that.
func (f *fixture) untilDue() (request apitypes.JobRequest, setDue func(day.Day)) {
	const labs = `
name: labs
cap: {rho: 1000}
unit: {column: patient, rows_per_day: 1, protect: day}
day: {column: day, zone: UTC}
columns: {sex: {type: category, values: [F, M]}}
lookups: {calendar: {file: calendar.csv, columns: {due: date}}}
`
	with := func(due day.Day) *schema.Dataset {
		parsed, err := schema.ParseWith([]byte(labs), func(string) ([]byte, error) { return fmt.Appendf(nil, "due\n%s\n", due), nil })
		f.must(err)
		return parsed
	}
	ctx := f.t.Context()
	_, err := f.catalog.CreateDataset(ctx, "admin", with(0), immediate())
	f.must(err)
	delivery := catalog.Delivery{Parcels: []catalog.Parcel{{LastHash: math.MaxUint64, Days: loaded}}}
	var trial catalog.Trial
	trial.Version, trial.Counted = f.catalog.View().Version, f.catalog.View().Version
	trial.Tallies = make([]trim.Tally, loaded.Len())
	_, err = f.catalog.CommitDelivery(ctx, "admin", "labs", catalog.Load{ID: 2, Days: loaded, Delivery: delivery}, trial)
	f.must(err)
	request = count()
	request.SQL = "SELECT COUNT(*) FROM labs WHERE day <= (SELECT MAX(due) FROM calendar)"
	return request, func(due day.Day) {
		_, _, err := f.catalog.UpdateDataset(ctx, "admin", with(due))
		f.must(err)
		f.await("the update", func() bool { return f.nodes[0].Ledger.AwaitMeanings(ctx, f.catalog.View().Meanings()) == nil })
	}
}

func TestASeriesIsFoundAtTheHomeOfTheDaysThatItReads(t *testing.T) {
	f, narrowed := newFixture(t, 2, immediate()), count()
	narrowed.SQL = fmt.Sprintf("SELECT COUNT(*) FROM visits WHERE day <= '%s'", loaded.Last-day.RunDays)
	f.unnamed(0, narrowed)
	f.wantPaid(narrowed)

	moved, setDue := f.untilDue()
	f.unnamed(0, moved)
	setDue(day.RunDays)
	f.unnamed(0, moved)
	f.wantPaid(moved)
}

func TestACopyThatWasPlannedBeforeItsHomeMovedPaysNothingMore(t *testing.T) {
	f := newFixture(t, 2, immediate())
	request, setDue := f.untilDue()
	setDue(1)
	var paid string
	f.afterPlanning.Store(new(func() {
		setDue(day.RunDays)
		paid = f.unnamed(1, request)
	}))
	if late := f.unnamed(0, request); late != paid {
		t.Errorf("one copy became the job %s, and the other %s", paid, late)
	}
}

func TestAnAbandonedJobIsOver(t *testing.T) {
	f := newFixture(t, 1, immediate())
	f.lost.Store(1)
	f.unaware.Store(true)
	first := f.unnamed(0, count())
	stored, err := f.nodes[0].Ledger.Find(t.Context(), f.user, first)
	f.must(err)
	var stuck client.Stuck
	stuck.ID, stuck.Claim = stored.ID, stored.Claim
	_, err = f.nodes[0].Ledger.Abandon(t.Context(), f.user, []client.Stuck{stuck})
	f.must(err)
	f.lost.Store(0)
	if again := f.unnamed(1, count()); again == first {
		t.Errorf("the query still has the abandoned job %s", first)
	}
}
