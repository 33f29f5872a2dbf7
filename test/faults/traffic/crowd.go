package traffic

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"ration/client"
	"ration/test/faults/record"
)

const (
	threeYears  = 1095
	eraDays     = 150
	maxInFlight = 3000
	// hunger is how many jobs must be turned away before the steward supplies
	// more budget, which keeps the newest blocks nearly spent.
	hunger      = 120
	unlockSteps = 5
)

var firstDay = client.Date(2022, 1, 1)

// Crowd is uneven traffic. Most of it goes to the present era, a short dataset
// that is replaced when it is spent, and some to an archive of three years.
type Crowd struct {
	*Session
	archive, bait *Dataset
	era           atomic.Pointer[Dataset]
	turnedAway    atomic.Int64 // from the era, since the last supply
	fed           atomic.Int64 // how many appends have begun
}

// NewCrowd loads the datasets that the traffic starts with.
func NewCrowd(ctx context.Context, s *Session) (*Crowd, error) {
	c, days := &Crowd{Session: s}, client.Range{First: firstDay, Last: firstDay + threeYears - 1}
	var err error
	if c.archive, err = s.NewDataset(ctx, LargestCap, "immediate", days); err != nil {
		return nil, err
	}
	if c.bait, err = s.NewDataset(ctx, LargestCap, "immediate", days); err != nil {
		return nil, err
	}
	if err := c.declareFeed(ctx); err != nil {
		return nil, err
	}
	if err := s.openDashboard(ctx); err != nil {
		return nil, err
	}
	return c, c.newEra(ctx, "paced")
}

func (c *Crowd) newEra(ctx context.Context, unlock string) error {
	first := firstDay + rand.N[client.Day](threeYears)
	era, err := c.NewDataset(ctx, (650+rand.N[client.Rho](1350))*record.LeastCost, unlock, client.Range{First: first, Last: first + eraDays - 1})
	if err == nil {
		c.era.Store(era)
	}
	return err
}

// NewestShard returns the home of most jobs, whose leader also schedules them.
func (c *Crowd) NewestShard() int { return record.Shard(c.Days(c.era.Load()).Last, c.shards) }

// Run sends about this many jobs a second until ctx ends, and waits for their clients.
func (c *Crowd) Run(ctx context.Context, jobsPerSecond float64) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { c.steward(ctx) })
	running.Go(func() { c.revise(ctx) })
	running.Go(func() { c.dashboard.run(ctx) })
	for range feeders {
		running.Go(func() { c.feed(ctx) })
	}
	for visitor := Analysts; visitor < Analysts+visitors; visitor++ {
		running.Go(func() { c.revoke(ctx, visitor) })
		running.Go(func() { c.limit(ctx, visitor) })
	}
	running.Go(func() {
		for Sleep(ctx, 150*time.Millisecond) {
			running.Go(c.look)
		}
	})

	places := make(chan struct{}, maxInFlight)
	due := 0.0
	for last := time.Now(); Sleep(ctx, 10*time.Millisecond); {
		now := time.Now()
		bursts := [...]float64{0.1, 1, 0.5, 3, 0.4, 1, 1}
		due, last = due+now.Sub(last).Seconds()*jobsPerSecond*bursts[now.UnixMilli()/600%int64(len(bursts))], now
		for ; due >= 1; due-- {
			select {
			case places <- struct{}{}:
				running.Go(func() { c.runJob(); <-places })
				if chance(visitPercent) {
					running.Go(c.visit)
				}
			default: // these clients never come
			}
		}
	}
}

func (c *Crowd) runJob() {
	era := c.era.Load()
	request, analyst := c.anyRequest(era), rand.N(1+rand.N(1+rand.N(Analysts)))
	// Visitors have no such jobs. All of theirs share the largest amount, so a limit is on the plain sum of their charges.
	request.OneBand = chance(50)
	status := c.NewJob(analyst, request).live()
	if request.Dataset == era.Name && era == c.era.Load() && status != http.StatusOK && !Unknown(status) {
		c.turnedAway.Add(1)
	}
}

func (c *Crowd) anyRequest(era *Dataset) record.Request {
	dataset, width := era, [...]int{1, 7, 7, 7, 7, 7, 30, 30, 90, eraDays}[rand.N(10)]
	switch n := rand.N(100); {
	case n < 5:
		dataset, width = c.archive, [...]int{365, threeYears}[n%2]
	case n < 8:
		all := c.allDatasets()
		if old := all[rand.N(len(all))]; old != c.bait && !old.abandoned {
			dataset = old
		}
	}
	days := c.Days(dataset)
	if width < threeYears && chance(45) {
		days.Last -= client.Day(rand.N(days.Len()))
	}
	request := record.Request{
		Dataset: dataset.Name, Days: Last(width, days), LeastAmount: record.BandWidth * rand.N(3), Reuse: chance(12),
		Cost: record.LeastCost + rand.N(record.LeastCost/1e6)*1e6, PatienceSeconds: [...]float64{0, 2, 10, 3600}[rand.N(4)],
	}
	if chance(1) {
		request.Cost *= 20
	}
	return request
}

// look reads a balance or the holds in doubt.
func (c *Crowd) look() {
	dataset := c.era.Load()
	switch n := rand.N(20); {
	case n < 10:
		c.exchange(record.Event{Kind: record.Holds, Node: c.anyNode(), Method: http.MethodGet}, c.target.Token, "/v1/holds", nil, replyTimeout)
		return
	case n == 10:
		dataset = c.archive
	}
	_, _ = c.readBudget(record.Balance, dataset.Name, Last(eraDays, c.Days(dataset))) // the record has the outcome
}

// steward supplies budget as it runs out, by unlocking more or by starting an
// era, and meanwhile loads new days and replaces old ones.
func (c *Crowd) steward(ctx context.Context) {
	paced, unlocked, reloaded := true, 0, false
	for Sleep(ctx, 100*time.Millisecond) {
		era := c.era.Load()
		days, hungry := c.Days(era), c.turnedAway.Load() >= hunger
		var err error
		switch {
		case hungry && paced && unlocked < unlockSteps:
			unlocked++
			err = Persist(ctx, func() error { return c.Admin.UnlockEarly(ctx, era.Name, days, float64(unlocked)/unlockSteps) })
		case hungry:
			_ = c.export(ctx, era, record.EarlierExport(c.dir, era.Name)) // it may fail while a shard has no majority
			paced, unlocked, reloaded = !paced, 0, false
			err = c.newEra(ctx, map[bool]string{true: "paced", false: "immediate"}[paced])
		case chance(3):
			err = c.Load(ctx, era, client.Range{First: days.Last + 1, Last: days.Last + 1}, 0)
		case chance(2) && !reloaded:
			reloaded = true
			err = c.Load(ctx, era, Last(record.RunDays+2, days), 1)
		}
		if hungry {
			c.turnedAway.Store(0)
		}
		if ctx.Err() == nil {
			c.log.Fail(err)
		}
	}
}
