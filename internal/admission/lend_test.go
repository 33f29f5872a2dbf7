package admission

import (
	"testing"
	"time"
)

func TestJobsLendAsManyPlacesAsTheVaultsDistanceExplains(t *testing.T) {
	const places = 100
	for wait, want := range map[time.Duration]int{0: 0, lendingTime / 2: places / 2, 4 * lendingTime: 4 * places, time.Minute: mostLentWindows * places} {
		loans := &Loans{window: NewPool(places), places: places}
		loans.SetVaultWait(wait)
		var jobs []*Allotment
		var takeBacks []func()
		for place := loans.window.TryTake(t.Context(), 1); place != nil; place = loans.window.TryTake(t.Context(), 1) {
			jobs, takeBacks = append(jobs, place), append(takeBacks, loans.Lend(place))
		}
		if len(jobs) != want+places/2 { // one user may have half of the window
			t.Errorf("with calls of %v, %d jobs got in", wait, len(jobs))
		}
		for _, takeBack := range takeBacks {
			takeBack()
		}
		if loans.window.Usage().Used != int64(len(jobs)) || loans.window.TryTake(t.Context(), 1) != nil {
			t.Errorf("once all %d jobs run again, the window is %+v", len(jobs), loans.window.Usage())
		}
		for _, place := range jobs {
			place.Release()
		}
		if usage := loans.window.Usage(); usage.Used != 0 || loans.lent != 0 {
			t.Errorf("in the end, the window is %+v, and %d places are lent", usage, loans.lent)
		}
	}
}

// Each user floods the node in turn, and no job ends.
func TestPlacesThatAUserTakesBackKeepNobodyElseOut(t *testing.T) {
	const places = 100
	loans := &Loans{window: NewPool(places), places: places}
	loans.SetVaultWait(4 * lendingTime)
	for user := range uint32(4) {
		var takeBacks []func()
		for place := loans.window.TryTake(as(t, user), 1); place != nil; place = loans.window.TryTake(as(t, user), 1) {
			takeBacks = append(takeBacks, loans.Lend(place))
		}
		if len(takeBacks) == 0 {
			t.Errorf("user %d gets no place in %+v", user, loans.window.Usage())
		}
		for _, takeBack := range takeBacks {
			takeBack()
		}
	}
	if usage := loans.window.Usage(); usage.Used > 5*places {
		t.Errorf("more jobs run than the window and its loans have room for: %+v", usage)
	}
}
