package catalog

import (
	"testing"
	"time"

	"ration/internal/bucket"
	"ration/internal/budget"
)

func TestATablesRhythmFollowsItsRoutineNights(t *testing.T) {
	type load struct {
		minute, oldestAge, newestAge int
		source                       string
	}
	for name, c := range map[string]struct {
		loads                 []load
		settling, busyMinutes int
	}{
		"only the new day":           {[]load{{}}, 0, 0},
		"the last three days":        {[]load{{0, 2, 0, ""}}, 2, 0},
		"the new day, then late":     {[]load{{}, {5, 2, 1, ""}}, 3, 5},
		"late, then the new day":     {[]load{{0, 2, 1, ""}, {5, 0, 0, ""}}, 3, 5},
		"senders that are not named": {[]load{{}, {minute: 60}, {minute: 240}}, 1, 240},
		"expected sources":           {[]load{{source: "north"}, {minute: 240, source: "south"}}, 0, 0},
		"those, with late rows":      {[]load{{0, 2, 0, "north"}, {240, 2, 0, "south"}}, 3, 240},
	} {
		l := newFeedLog(t)
		if c.loads[0].source != "" {
			l.expect(nights(100, 999), "north", "south")
		}
		l.load(0, "", bucket.Append, nights(0, 99))
		l.load(0, "", bucket.Append, nights(80, 99))
		midnight := time.Now().Truncate(time.Second)
		for newest := 100; newest < 120; newest++ {
			midnight = midnight.Add(24 * time.Hour)
			for i, load := range c.loads {
				if l.now = midnight.Add(time.Duration(load.minute) * time.Minute); newest == 110 {
					load.oldestAge = 20 // an exception
				}
				l.load(0, load.source, bucket.Append, nights(newest-load.oldestAge, newest-load.newestAge))
				var want time.Time
				if c.busyMinutes > 0 {
					want = midnight.Add(time.Duration(c.busyMinutes) * time.Minute)
				}
				got, hasSeenANight := l.dataset().RhythmOf(0), newest > 100 || i == len(c.loads)-1
				if hasSeenANight && newest != 110 && (got.Settling() != c.settling || !got.BusyUntil.Equal(want)) {
					t.Fatalf("%s, night %d: got %v, want %v", name, newest, got, want)
				}
			}
			l.load(1, "", bucket.Append, nights(newest, newest))
		}
		l.equal(l.dataset().RhythmOf(1), Rhythm{})
	}

	l := newFeedLog(t)
	l.load(0, "", bucket.Append, nights(0, 99))
	l.now = time.Now().Add(24 * time.Hour)
	l.load(0, "", bucket.Append, nights(80, 99)) // a correction, which brings no new day
	l.equal(l.dataset().RhythmOf(0), Rhythm{})
}

func TestADayAwaitsTheSourcesThatLoadedTheDaysBefore(t *testing.T) {
	l := newFeedLog(t)
	l.load(0, "north", bucket.Append, nights(0, 99))
	l.load(0, "south", bucket.Append, nights(0, 99))
	for newest := 100; newest < 110; newest++ {
		l.now = l.now.Add(24 * time.Hour)
		tonight := nights(newest, newest)
		l.load(0, "north", bucket.Append, tonight)
		if lacks := l.dataset().LacksUsualSource(0, tonight.First); lacks != (newest <= 103+usualDays) {
			t.Errorf("night %d lacks a source: %v", newest, lacks)
		}
		if newest <= 103 {
			l.now = l.now.Add(time.Hour)
			l.load(0, "south", bucket.Append, tonight)
			if d := l.dataset(); d.LacksUsualSource(0, tonight.First) || d.RhythmOf(0).Settling() > 0 {
				t.Errorf("night %d is not over once both sources have loaded", newest)
			}
		}
	}
}

func TestATablesFirstLoadOfADayIsNeitherAnothersNorItsLast(t *testing.T) {
	l, start := newFeedLog(t), time.Now().Truncate(time.Second)
	for hour, table := range []int{1, 0, 0} {
		l.now = start.Add(time.Duration(hour) * time.Hour)
		l.load(table, "", bucket.Append, nights(0, 6))
	}
	if got := l.dataset().FirstLoadOf(0, nights(6, 6).First); !got.Equal(start.Add(time.Hour)) {
		t.Errorf("got %v after the start", got.Sub(start))
	}
}

func TestDemandBuysNothingWhileABackfillMovesTheNewestDay(t *testing.T) {
	const night = 24 * time.Hour
	for name, c := range map[string]struct {
		table, steps, days int
		apart              time.Duration
		waits              bool
	}{
		"months":                  {0, 3, 30, time.Hour, true},
		"single days":             {0, 40, 1, time.Minute, true},
		"one month at once":       {0, 1, 30, time.Hour, false},
		"a week after an outage":  {0, 7, 1, time.Minute, false},
		"a month in each night":   {0, 3, 30, night, false},
		"another table's history": {1, 3, 30, time.Hour, false},
	} {
		l := newFeedLog(t)
		l.now = time.Now().Add(-100 * night)
		l.load(0, "", bucket.Append, nights(0, 99))
		first := 100 * (1 - c.table)
		for step := range c.steps {
			l.now = time.Now().Add(-time.Duration(c.steps-step) * c.apart)
			l.load(c.table, "", bucket.Append, nights(first+step*c.days, first+(step+1)*c.days-1))
		}
		dataset := *l.dataset()
		dataset.Settings = &budget.Settings{Reuse: budget.Reuse_REUSE_ANYONE, Sharing: &budget.Sharing{Percent: 80, Chosen: []*budget.Order{{Name: "visits", Cost: 1, Days: 7}}}}
		if waits, until := len(dataset.Orders()) == 0, dataset.BackfillsUntil(); waits != c.waits || until.After(l.now.Add(night/2)) {
			t.Errorf("%s: waiting is %v, until %v", name, waits, until)
		}
	}
}
