package dayblocks_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/ingest"
	"ration/internal/schema"
	"ration/internal/server/upload/dayblocks"
)

// loadUnlimited is a loader that knows only the API, and keeps every day of every patient.
func (c *cluster) loadUnlimited(from day.Day, days ...[]uint64) error {
	request := apitypes.LoadRequest{From: &from, To: new(from + day.Day(len(days)-1)), AllowFewer: true, IDRules: schema.OneFormIDRules}
	ticket, err := c.client.BeginLoad(c.Context(), "visits", request)
	c.check(err)
	var body []byte
	for _, patients := range days {
		body, err = ingest.AppendDay(body, column.Rows{Patients: patients, Codes: [][]uint32{make([]uint32, len(patients))}})
		c.check(err)
	}
	_, err = c.client.UploadDays(c.Context(), "visits", ticket.ID, from, body)
	c.check(err)
	_, err = c.client.CommitLoad(c.Context(), "visits", ticket.ID, apitypes.CommitRequest{})
	return err
}

func TestANodeRefusesALoaderThatKeepsTooManyDays(t *testing.T) {
	for _, inShares := range []bool{false, true} {
		t.Run(fmt.Sprint("in shares ", inShares), func(t *testing.T) {
			if inShares {
				dayblocks.CheckInShares(t)
			}
			c, random := newClusterWith(t, "days_per_year: 24, burst: 3"), rand.New(rand.NewPCG(1, 2))
			const frequent = 1<<64 - 1 // who is in the last share
			seen, crowd := []uint64{frequent, frequent}, make([]uint64, 100)
			for i := range crowd {
				crowd[i] = random.Uint64()
			}
			c.check(c.loadUnlimited(first+40, crowd))
			for _, step := range []struct {
				what    string
				from    day.Day
				days    [][]uint64
				allowed bool
			}{
				{"four days at once", first, [][]uint64{seen, seen, seen, seen}, false},
				{"a burst", first, [][]uint64{seen, seen, seen}, true},
				{"the same days again", first, [][]uint64{seen, seen, seen}, true},
				{"a later day", first + 17, [][]uint64{seen}, false},
				{"an earlier day", first - 15, [][]uint64{seen}, false},
				{"a day moved by a reload", first + 2, [][]uint64{nil, seen}, false},
				{"a day that was earned", first + 18, [][]uint64{seen}, true},
			} {
				before := len(c.dataset().Loads)
				err := c.loadUnlimited(step.from, step.days...)
				published := len(c.dataset().Loads) > before
				if step.allowed && err != nil || !step.allowed && (published || !apitypes.HasCode(err, "too_many_patient_days")) {
					t.Errorf("%s: got %v", step.what, err)
				}
			}
		})
	}
}
