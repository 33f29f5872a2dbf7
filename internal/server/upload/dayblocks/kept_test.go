package dayblocks_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"ration/client/load"
	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/ingest"
	"ration/internal/schema"
	"ration/internal/server/upload/dayblocks"
	"ration/internal/store/blockstore"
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

// losingStore lacks the blocks of cluster.lose.
type losingStore struct {
	dayblocks.Store
	*cluster
}

// lose loses every copy of some days.
func (c *cluster) lose(days day.Range) {
	spans, _, _ := c.dataset().Resolve(days)
	for _, span := range spans {
		for of := span.Days.First; of <= span.Days.Last; of++ {
			c.lost.Store(of, span.Load.ID)
		}
	}
}

// Lost looks at the first day alone.
func (s losingStore) Lost(dataset *catalog.Dataset, days day.Range) bool {
	id, found := s.lost.Load(days.First)
	spans, _, _ := dataset.Resolve(days)
	return found && id == spans[0].Load.ID
}

func (s losingStore) Get(ctx context.Context, dataset *catalog.Dataset, of day.Day) (*column.Block, error) {
	if s.Lost(dataset, day.Range{First: of, Last: of}) {
		return nil, blockstore.ErrUnavailable
	}
	return s.Store.Get(ctx, dataset, of)
}

func (s losingStore) EverKept(ctx context.Context, dataset *catalog.Dataset, days day.Range, filter column.PatientFilter) ([][]byte, []day.Day) {
	records, unread := s.Store.EverKept(ctx, dataset, days, filter)
	for of := days.First; of <= days.Last; of++ {
		if s.Lost(dataset, day.Range{First: of, Last: of}) {
			records[of-days.First], unread = nil, append(unread, of)
		}
	}
	return records, unread
}

func TestADayThatIsLostDuringItsReloadNeedsARestore(t *testing.T) {
	c := newClusterWith(t, "days_per_year: 24")
	_, err := c.load(t.Context(), 1, false, "a,2020-12-01,1")
	c.check(err)
	ticket, err := c.client.BeginLoad(t.Context(), "visits", apitypes.LoadRequest{From: new(first), To: new(first), IDRules: schema.OneFormIDRules})
	c.check(err)
	body, err := ingest.AppendDay(nil, column.Rows{Patients: []uint64{7}, Codes: [][]uint32{{0}}})
	c.check(err)
	c.lose(day.Range{First: first, Last: first})
	if _, err := c.client.UploadDays(t.Context(), "visits", ticket.ID, first, body); !apitypes.HasCode(err, apitypes.CodeLoadIncomplete) {
		t.Errorf("got %v", err)
	}
}

func TestOnlyALoadThatRestoresAllLostDaysGoesOnWithoutThem(t *testing.T) {
	c := newClusterWith(t, "days_per_year: 24")
	_, err := c.load(t.Context(), 3, false, "a,2020-12-01,1")
	c.check(err)
	c.lose(day.Range{First: first, Last: first + 1})
	c.options.Restore = load.RestoreAll
	for _, try := range []struct {
		from, to day.Day
		appends  bool
	}{{2, 2, false}, {0, 1, true}, {0, 0, false}, {1, 1, false}, {1, 3, false}, {-1, 0, false}} {
		_, err := c.loadRange(t.Context(), day.Range{First: first + try.from, Last: first + try.to}, try.appends, "a,2020-12-01,1")
		if !apitypes.HasCode(err, apitypes.CodeDayLost) {
			t.Errorf("%+v: got %v", try, err)
		}
	}
	_, err = c.load(t.Context(), 4, false, "a,2020-12-01,1")
	c.check(err)
	c.expect("[[1] [] [] []]")
}

func TestRestoredDaysCountAgainstAllWhoMayHaveBeenKeptOnThem(t *testing.T) {
	c := newClusterWith(t, "days_per_year: 2, burst: 2")
	c.options.AllowFewer, c.options.Repeats, c.options.Restore = true, "skip", load.RestoreAll
	rows := []string{"a,2020-12-03,1", "a,2020-12-04,1", "b,2020-12-04,2", "a,2020-12-01,1", "a,2020-12-02,1", "b,2020-12-02,2"}
	load := func(days int, appends bool, rows []string, want string) {
		t.Helper()
		_, err := c.load(t.Context(), days, appends, rows...)
		c.check(err)
		c.expect(want)
	}
	load(4, false, rows[:3], "[[] [] [1] [1 2]]")
	load(4, true, rows[3:], "[[] [2] [1] [1 2]]")
	c.lose(day.Range{First: first + 2, Last: first + 2})
	load(4, false, rows, "[[] [2] [1] [1 2]]") // the other days show that this one fitted

	c.lose(day.Range{First: first, Last: first + 3})
	load(4, false, rows, "[[] [2] [] [2]]")
	load(4, false, rows, "[[] [2] [] [2]]")
	load(4, true, rows[3:], "[[] [2] [] [2]]")
	load(5, false, []string{"a,2020-12-05,1", "c,2020-12-05,3"}, "[[] [] [] [] [3]]")
}

func TestALostDayCountsAgainstEverybodyUnlessTheFileHasAllItsRows(t *testing.T) {
	c := newClusterWith(t, "days_per_year: 2, burst: 2")
	_, err := c.load(t.Context(), 1, false, "a,2020-12-01,1")
	c.check(err)
	c.lose(day.Range{First: first, Last: first})
	if _, err = c.load(t.Context(), 1, false, "b,2020-12-01,2"); err == nil || !strings.Contains(err.Error(), "--restore") {
		t.Fatalf("got %v", err)
	}
	c.options.Restore = load.RestoreSome
	_, err = c.load(t.Context(), 1, false, "b,2020-12-01,2")
	c.check(err)
	c.expect("[[2]]")

	c.options.Restore = ""
	_, err = c.load(t.Context(), 1, true, "c,2020-12-01,3") // a new block must carry the doubt on
	c.check(err)
	rows := []string{"a,2020-12-02,1", "a,2020-12-03,1", "b,2020-12-02,2", "b,2020-12-03,2", "d,2020-12-03,4"}
	_, err = c.loadRange(t.Context(), day.Range{First: first + 1, Last: first + 2}, false, rows...)
	c.check(err)
	c.expect("[[2 3] [1 2] [4]]")
}
