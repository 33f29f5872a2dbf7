package upload_test

import (
	"fmt"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/day"
)

func TestWithDaysAheadNoRowDecidesWhetherAFutureDayExists(t *testing.T) {
	t.Parallel()
	for ahead, isCreated := range map[int]bool{0: false, 1: false, 3: true} {
		for _, hasPatient := range []bool{false, true} {
			c := newClusterOf(t, fmt.Sprintf(`{name: visits, cap: {rho: 1}, unit: {column: id, rows_per_day: 2, protect: day}, day: {column: date}, `+
				`files: {days_ahead: %d}, columns: {n: {type: integer, min: 0, max: 99}}}`, ahead))
			today := c.dataset().Schema.Tables[0].Day.Today()
			days := day.Range{First: today, Last: today + 3} // the verdicts are the same if midnight passes
			rows := []string{fmt.Sprintf("1,%s,1", today)}
			for of := today + 1; hasPatient && of <= days.Last; of++ {
				rows = append(rows, fmt.Sprintf("7,%s,1", of))
			}
			_, err := c.loadRange(t.Context(), days, false, rows...)
			if c.dataset().HasDays() != isCreated || apitypes.HasCode(err, apitypes.CodeFutureDay) == isCreated {
				t.Errorf("with days_ahead %d, and the patient %v, got %v", ahead, hasPatient, err)
			}
		}
	}
}
