package pipeline

import "testing"

func TestOnlyALoadAtTheCalendarsPaceEndsAnOldHistory(t *testing.T) {
	const today = 1000
	for waited, ends := range map[float64]bool{0.001: false, 1: false, 6: true, 30: true} {
		if endsHistory(100, 107, today, waited) != ends {
			t.Errorf("a week that comes after %v days: want %v", waited, ends)
		}
	}
}
