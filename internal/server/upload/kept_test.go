package upload_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"ration/internal/catalog"
	"ration/internal/day"
)

// servedDays returns the days on which each patient had rows in any version of the dataset. A row's n must name its patient.
func (c *cluster) servedDays() map[uint32][]day.Day {
	served := map[uint32][]day.Day{}
	for _, load := range c.dataset().Loads {
		c.noteRows(c.dataset().AsOf(load.Version), load.Days, served)
	}
	for patient, days := range served {
		served[patient] = slices.Compact(slices.Sorted(slices.Values(days)))
	}
	return served
}

func (c *cluster) noteRows(dataset *catalog.Dataset, days day.Range, served map[uint32][]day.Day) {
	for of := days.First; of <= days.Last; of++ {
		for _, patient := range c.values(dataset, of) {
			served[patient] = append(served[patient], of)
		}
	}
}

func TestNoOrderOfLoadsPassesAPatientsDays(t *testing.T) {
	t.Parallel()
	c := newClusterWith(t, "days_per_year: 60, burst: 3")
	c.options.AllowFewer, c.options.Repeats = true, "skip"
	c.options.MaxLossPercent = 100 // most of these rows are meant to meet the limit
	var stewards sync.WaitGroup
	for steward := range uint64(3) {
		stewards.Go(func() {
			random := rand.New(rand.NewPCG(steward, 1))
			for range 6 {
				days := day.Range{First: first + day.Day(random.IntN(30))}
				days.Last = days.First + day.Day(random.IntN(8))
				var rows []string
				for range 8 * days.Len() {
					rows = append(rows, fmt.Sprintf("%d,%s,%[1]d", random.IntN(1+random.IntN(40)), days.First+day.Day(random.IntN(days.Len()))))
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
	t.Parallel()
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
	t.Parallel()
	c := newClusterWith(t, "days_per_year: 2, burst: 2")
	_, err := c.load(t.Context(), 1, false, "a,2020-12-01,1")
	c.check(err)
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
