package scheduler

import (
	"testing"

	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/privacy"
)

func TestIdleDatasetUnlocksEvenlyToItsHorizon(t *testing.T) {
	book := openBook(privacy.MaxRho, &budget.Settings{HorizonDays: 200})
	for step := 1; step <= 201*budget.StepsPerDay; step++ {
		book.Unlock(Step(book, &Demand{}))
		newest := book.Blocks(days(99, 99))[0]
		if part := newest.Unlocked.Float64() / newest.Cap.Float64(); step == 100*budget.StepsPerDay && (part < 0.49 || part > 0.51) {
			t.Errorf("halfway to its horizon, the newest block has unlocked %v", part)
		}
	}
	if verdict := book.Check(claim(1, 0, 99, privacy.MaxRho)); verdict != nil {
		t.Errorf("past the horizon: %v", verdict)
	}
}

func TestBlockLoadedPastItsHorizonDoesNotOpenAtOnce(t *testing.T) {
	book := openBook(privacy.One, &budget.Settings{HorizonDays: 10})
	for range budget.StepsPerDay {
		book.Unlock(Step(book, &Demand{}))
	}
	if unlocked := book.Blocks(days(0, 0))[0].Unlocked; unlocked == 0 || unlocked > privacy.One/50 {
		t.Errorf("unlocked %v in a day", unlocked)
	}
}

// flood has twenty analysts ask the newest week for far more than there is, for
// some days. A day is loaded daily if grow is set.
func flood(book *budget.Book, length int, grow bool) {
	var demand Demand
	for step := range length * budget.StepsPerDay {
		if next := book.Newest() + 1; grow && step%budget.StepsPerDay == 0 {
			book.Open(days(next, next), 1, next)
		}
		book.Unlock(Step(book, &demand))
		for analyst := range budget.Analyst(20) {
			small := claim(analyst, book.Newest()-6, book.Newest(), privacy.One/2000*privacy.Rho(1+step%5))
			demand.Observe(small)
			book.Grant(small)
		}
	}
}

func TestSmallJobsStarveNeitherModestNorLargeOnes(t *testing.T) {
	for _, grow := range []bool{true, false} {
		book := openBook(privacy.One, &budget.Settings{Analysts: 200})
		flood(book, 60, grow)
		week := days(book.Newest()-6, book.Newest())
		if spent := book.Blocks(week)[0].Spent; spent < privacy.One/2 {
			t.Errorf("growing %v: only %v of a contended block was spent", grow, spent)
		}
		for analyst, cost := range map[budget.Analyst]privacy.Rho{100: book.Share(100), 101: 4 * book.Share(101)} {
			if had := book.Spend(0, week)[0]; had < cost {
				t.Fatalf("growing %v: the others have had only %v", grow, had)
			}
			if verdict := book.Check(claim(analyst, 0, week.Last, cost)); verdict != nil {
				t.Errorf("growing %v: a newcomer's %v: %v", grow, cost, verdict)
			}
		}
	}
}

func TestStepSurvivesAMissingShardAndAStrangeForecast(t *testing.T) {
	shards := []*budget.Book{budget.NewBook(privacy.One, 0, 2), budget.NewBook(privacy.One, 1, 2)}
	for _, shard := range shards {
		shard.Open(days(0, 99), 1, 99)
		shard.Unlock(&budget.Step{Number: 1, Forecast: []byte("not a forecast")})
	}
	var demand Demand
	demand.Observe(claim(1, 90, 99, 5))
	step := Step(budget.Assemble(shards[0].Survey(true)), &demand)
	if !shards[0].Unlock(step) || shards[0].Blocks(days(0, 0))[0].Unlocked == 0 {
		t.Error("the shard that answered did not unlock")
	}
	if shards[1].Unlock(step); !shards[1].Fits(claim(1, day.RunDays, day.RunDays, privacy.One/10)) {
		t.Error("the step closed a block that it did not see")
	}
}

func TestFarFutureLoadOpensNoBlockAtOnce(t *testing.T) {
	book := openBook(privacy.One, &budget.Settings{})
	for range 100 * budget.StepsPerDay {
		book.Unlock(Step(book, &Demand{}))
	}
	before := book.Blocks(days(99, 99))[0].Unlocked
	book.Open(days(3000, 3000), 2, 3000)
	for range budget.StepsPerDay {
		book.Unlock(Step(book, &Demand{}))
	}
	if more := book.Blocks(days(99, 99))[0].Unlocked - before; more > privacy.One/80 {
		t.Errorf("unlocked %v in the day after the load", more)
	}
}

// Each flood asks some days for far more than a share, so it is not modest, and a rare large job goes before it.
func TestAFloodDoesNotPassForModestDemand(t *testing.T) {
	for name, flood := range map[string]struct {
		age, length         day.Day
		jobsADay, inUseDays int
		parts               privacy.Rho // of the cap, of which each job asks one
	}{
		"on old days":                  {100, 300, 5, 1, 50},
		"of small jobs from age six":   {6, 394, 50, 1, 2000},
		"of small jobs from age seven": {7, 393, 50, 1, 5000},
		"on one old week":              {370, 7, 500, 1, 50},
		"past the horizon":             {1150, 300, 500, 1, 50},
		"by a newcomer on old days":    {100, 300, 5, 20, 50},
		"by a newcomer on recent days": {5, 300, 5, 20, 50},
	} {
		const newest, flooder, other = 1499, 1, 2
		book := budget.NewBook(privacy.One, 0, 1)
		book.Configure(&budget.Settings{Analysts: 20})
		book.Open(days(0, newest), 1, newest)
		var demand Demand
		for today := -flood.inUseDays; today < 10; today++ {
			next := book.Newest() + 1
			book.Open(days(next, next), 1, next)
			for analyst := range budget.Analyst(10) {
				demand.Observe(claim(10+analyst, next-6, next, privacy.One/5000))
			}
			for i := 0; today >= 0 && i < flood.jobsADay; i++ {
				demand.Observe(claim(flooder, next-flood.age-flood.length+1, next-flood.age, privacy.One/flood.parts))
			}
			for range budget.StepsPerDay {
				book.Unlock(Step(book, &demand))
			}
			if today >= 0 && !book.Fits(claim(other, next-6, next, privacy.One*8/100)) {
				t.Errorf("day %d of a flood %s closes the newest week", today, name)
				break
			}
		}
	}
}

func TestOldDaysThatNobodyAsksAboutOpenBesideBusyOnes(t *testing.T) {
	book := openBook(privacy.One, &budget.Settings{Analysts: 20, HorizonDays: 30})
	flood(book, budget.ShortestLifeDays+1, false)
	if verdict := book.Check(claim(100, 0, 6, privacy.One)); verdict != nil {
		t.Errorf("past the horizon: %v", verdict)
	}
}
