package upload_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/schema"
	"ration/internal/server/admission/admissiontest"
	"ration/internal/server/upload"
)

// servedDays returns the days on which each patient had rows in any version of the dataset.
func (c *cluster) servedDays() map[uint64][]day.Day {
	served := map[uint64][]day.Day{}
	for _, load := range c.dataset().Loads {
		c.noteRows(c.dataset().AsOf(load.Version), load.Days, served)
	}
	for patient, days := range served {
		served[patient] = slices.Compact(slices.Sorted(slices.Values(days)))
	}
	return served
}

func (c *cluster) noteRows(dataset *catalog.Dataset, days day.Range, served map[uint64][]day.Day) {
	for of := days.First; of <= days.Last; of++ {
		block, err := c.stores[0].Get(c.Context(), dataset, of)
		c.check(err)
		for _, patient := range block.Rows().Patients {
			served[patient] = append(served[patient], of)
		}
	}
}

func TestNoOrderOfLoadsPassesAPatientsDays(t *testing.T) {
	c := newClusterWith(t, "days_per_year: 60, burst: 3")
	c.options.AllowFewer, c.options.Repeats = true, "skip"
	var stewards sync.WaitGroup
	for steward := range uint64(3) {
		stewards.Go(func() {
			random := rand.New(rand.NewPCG(steward, 1))
			for range 6 {
				days := day.Range{First: first + day.Day(random.IntN(30))}
				days.Last = days.First + day.Day(random.IntN(8))
				var rows []string
				for range 8 * days.Len() {
					rows = append(rows, fmt.Sprintf("%d,%s,1", random.IntN(1+random.IntN(40)), days.First+day.Day(random.IntN(days.Len()))))
				}
				if _, err := c.loadRange(t.Context(), days, random.IntN(2) == 0, rows...); err != nil {
					t.Error(err)
				}
			}
		})
	}
	stewards.Wait()
	atTheLimit := false
	for _, days := range c.servedDays() {
		for i := range days {
			for j := i; j < len(days); j++ {
				most := c.dataset().Schema.Unit.MostDays(int(days[j]-days[i]) + 1)
				if j-i+1 > most {
					t.Fatalf("one patient was served on %v", days[i:j+1])
				}
				atTheLimit = atTheLimit || j-i+1 == most && most > 3
			}
		}
	}
	if !atTheLimit {
		t.Error("no patient reached the limit")
	}
}

func TestADayThatWasReplacedStillCounts(t *testing.T) {
	c := newClusterWith(t, "days_per_year: 2, burst: 2")
	c.options.AllowFewer = true
	for _, step := range []struct {
		rows []string
		want string
	}{
		{[]string{"a,2020-12-02,1", "a,2020-12-03,2"}, "[[] [1] [2]]"},
		{nil, "[[] [] []]"},
		{[]string{"a,2020-12-01,3", "b,2020-12-01,4"}, "[[4] [] []]"},
		{[]string{"a,2020-12-01,5", "a,2020-12-03,6"}, "[[] [] [6]]"},
	} {
		_, err := c.load(t.Context(), 3, false, step.rows...)
		c.check(err)
		c.expect(step.want)
	}
}

func TestLoadsAtOnceShareAPatientsDays(t *testing.T) {
	c := newClusterWith(t, "days_per_year: 2, burst: 2")
	_, err := c.load(t.Context(), 1, false, "a,2020-12-01,1")
	c.check(err)
	// No commit is served until each load has taken the patient's last day for itself.
	const loads = 3
	c.holdCommits(loads)
	var stewards sync.WaitGroup
	for of := first + 1; of <= first+loads; of++ {
		stewards.Go(func() {
			if _, err := c.loadRange(t.Context(), day.Range{First: of, Last: of}, false, "a,"+of.String()+",1"); err != nil {
				t.Error(err)
			}
		})
	}
	stewards.Wait()
	for _, days := range c.servedDays() {
		if len(days) != 2 {
			t.Errorf("the patient was served on %v", days)
		}
	}
}

// losingStore has lost every copy of some days.
type losingStore struct {
	upload.Store
	lost day.Range
}

func (s losingStore) Lost(_ *catalog.Dataset, days day.Range) bool {
	return days.Intersect(s.lost).Len() > 0
}

func (s losingStore) EverKept(_ context.Context, _ *catalog.Dataset, days day.Range, _ column.PatientFilter) ([][]byte, []day.Day) {
	return make([][]byte, days.Len()), []day.Day{s.lost.First, s.lost.Last}
}

func TestOnlyARestoringLoadGoesOnWithoutALostDay(t *testing.T) {
	c := newClusterWith(t, "days_per_year: 24")
	_, err := c.load(t.Context(), 3, false, "a,2020-12-01,1")
	c.check(err)
	store := losingStore{c.stores[0], day.Range{First: first, Last: first + 1}}
	service := upload.NewService(c.catalogs.Catalog(1), store, openLedger{}, admissiontest.New(2))
	for _, try := range []struct {
		from, to         day.Day
		appends, allowed bool
	}{
		{first + 2, first + 2, false, false},
		{first, first, true, false},
		{first, first, false, true},
		{first, first + 3, false, true},
		{first + 1, first + 1, false, false},
		{first + 1, first + 3, false, false},
		{first - 1, first, false, false},
	} {
		request := apitypes.LoadRequest{From: &try.from, To: &try.to, Append: try.appends, IDRules: schema.OneFormIDRules}
		ticket, err := service.Begin(t.Context(), c.dataset(), request)
		c.check(err)
		_, err = service.Kept(t.Context(), c.dataset(), ticket.ID, apitypes.KeptRequest{From: first, To: first + 1})
		if (err == nil) != try.allowed || err != nil && !apitypes.HasCode(err, "day_lost") {
			t.Errorf("%+v: got %v", try, err)
		}
	}
}
