package traffic

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"ration/client"
	"ration/internal/apitypes"
	"ration/test/faults/record"
)

// Revocations, limits and reloads go on beside the crowd. The moment that one is
// confirmed, every node is sent a job that the old state would treat otherwise.

const (
	// visitPercent is how many jobs the visitors add to every hundred.
	visitPercent = 20
	// changeInterval is the longest pause between changes of one kind.
	changeInterval = 4 * time.Second
	revisedDays    = 3 * record.RunDays
)

// visit runs a job of a visitor, who now and then sends a token that they know to be old.
func (c *Crowd) visit() {
	job := c.NewJob(Analysts+rand.N(visitors), c.anyRequest(c.era.Load()))
	if chance(10) {
		job.token.Store(max(0, job.token.Load()-1))
	}
	job.live()
}

// probe sends a new job through each node, with one of an analyst's tokens.
func (c *Crowd) probe(analyst, token int, request record.Request) {
	c.throughEach(func(node int) {
		job := c.NewJob(analyst, request)
		job.token.Store(int32(token))
		job.Put(node, 0)
	})
}

// revoke ends a visitor's token and gives them another, again and again.
func (c *Crowd) revoke(ctx context.Context, visitor int) {
	var probes sync.WaitGroup
	defer probes.Wait()
	user := c.analysts[visitor]
	for Sleep(ctx, rand.N(2*changeInterval)) {
		event := record.Event{Kind: record.Revocation, Method: http.MethodDelete, Analyst: user.name}
		event.Token = user.newestToken()
		var body []byte
		replacement := apitypes.NewToken{Replace: chance(60), Token: apitypes.NewTokenText()}
		if replacement.Replace {
			event.Method = http.MethodPost
			body, _ = json.Marshal(replacement) // these fields always encode
		}
		// The run's end does not cut this short, or it could revoke the token that Settle issues.
		err := Persist(context.Background(), func() error {
			event.Node = c.anyNode()
			reply := c.exchange(event, c.target.Token, "/v1/users/"+user.name+"/tokens", body, 2*replyTimeout)
			if reply.Status != http.StatusOK {
				return fmt.Errorf("revoking a token: %d %s%s", reply.Status, reply.Body, reply.Error)
			}
			return nil
		})
		c.log.Fail(err)
		days := Last(1+rand.N(eraDays), c.Days(c.archive))
		request := record.Request{Dataset: c.archive.Name, Days: days, Cost: record.LeastCost}
		probes.Go(func() { c.probe(visitor, event.Token, request) })
		if replacement.Replace {
			user.addToken(replacement.Token)
		} else {
			c.log.Fail(c.issue(context.Background(), user))
		}
	}
}

func (s *Session) issue(ctx context.Context, user *analyst) error {
	token := client.NewToken{Token: apitypes.NewTokenText()}
	err := Persist(ctx, func() error { _, err := s.Admin.AddToken(ctx, user.name, token); return err })
	if err == nil {
		user.addToken(token.Token)
	}
	return err
}

// limit gives a visitor a limit in each era. It never gives a second, since a try
// at the first could still be on its way, and nobody could say which one stands.
func (c *Crowd) limit(ctx context.Context, visitor int) {
	var limited *Dataset
	user := c.analysts[visitor]
	for Sleep(ctx, rand.N(changeInterval)) {
		era := c.era.Load()
		if era == limited {
			continue
		}
		limited = era
		limit := rand.N[client.Rho](40) * record.LeastCost
		event := record.Event{Kind: record.Limit, Start: c.log.Now(), Dataset: era.Name, Analyst: user.name, Cap: limit}
		change := client.PolicyChange{Limits: map[string]*client.Rho{user.name: &limit}}
		err := Persist(ctx, func() error { _, err := c.Admin.ChangePolicy(ctx, era.Name, change); return err })
		if err != nil {
			event.Error = err.Error()
		}
		c.log.Add(event)
		if ctx.Err() == nil {
			c.log.Fail(err)
		}
		request := record.Request{Dataset: era.Name, Days: Last(1+rand.N(eraDays), c.Days(era)), Cost: record.LeastCost}
		c.probe(visitor, user.newestToken(), request)
	}
}

// revise asks one question over and over, accepting reuse, and between times replaces
// a few of its days. Those are mostly not on the shard that is the question's home.
func (c *Crowd) revise(ctx context.Context) {
	var revised *Dataset
	var probes sync.WaitGroup
	defer probes.Wait()
	days := client.Range{First: firstDay, Last: firstDay + revisedDays - 1}
	for generation := 1; Sleep(ctx, rand.N(changeInterval)); generation++ {
		var err error
		if revised == nil || c.isDoubted(revised) {
			revised, err = c.NewDataset(ctx, LargestCap, "immediate", days)
		} else {
			first := days.First + rand.N[client.Day](revisedDays)
			err = c.Load(ctx, revised, days.Intersect(client.Range{First: first, Last: first + 2}), generation)
		}
		if ctx.Err() == nil {
			c.log.Fail(err)
		}
		if err != nil {
			return
		}
		request := record.Request{Dataset: revised.Name, Days: days, Cost: record.LeastCost, Reuse: true}
		probes.Go(func() { c.probe(rand.N(Analysts), 0, request) })
	}
}
