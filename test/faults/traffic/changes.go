package traffic

import (
	"context"
	"encoding/json"
	"errors"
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
		path := "/v1/users/" + user.name + "/tokens"
		seen, err := c.catalogVersion(ctx)
		if err != nil {
			continue
		}
		named := nameChange(path, seen)
		// The run's end does not cut this short, or it could revoke the token that Settle issues.
		err = Persist(context.Background(), func() error {
			event.Node = c.anyNode()
			reply := c.exchange(event, c.target.Token, named, body, 2*replyTimeout)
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
		probes.Go(func() { c.sendLate(http.MethodDelete, user, nameChange(path, seen), nil) })
	}
}

func (s *Session) catalogVersion(ctx context.Context) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, replyTimeout)
	defer cancel()
	status, reply, err := s.send(ctx, http.MethodGet, s.target.URLs[s.anyNode()-1]+"/v1/catalog", s.target.Token, nil)
	if err != nil || status != http.StatusOK {
		return 0, errors.Join(fmt.Errorf("reading the catalog's version: %d %s", status, reply), err)
	}
	var catalog apitypes.Catalog
	err = json.Unmarshal(reply, &catalog)
	return catalog.Version, err
}

// nameChange gives a change an ID, and the version of the catalog that it is made against.
func nameChange(path string, seen uint64) string {
	return fmt.Sprintf("%s?change=c%d&seen=%d", path, rand.Uint64(), seen)
}

// sendLate delivers to every node a change that was made before one that is now confirmed.
func (s *Session) sendLate(method string, about *analyst, path string, body []byte) {
	s.throughEach(func(node int) {
		event := record.Event{Kind: record.Late, Node: node, Method: method, Analyst: about.name}
		s.exchange(event, s.target.Token, path, body, replyTimeout)
	})
}

func (s *Session) issue(ctx context.Context, user *analyst) error {
	token := client.NewToken{Token: apitypes.NewTokenText()}
	err := Persist(ctx, func() error { _, err := s.Admin.AddToken(ctx, user.name, token); return err })
	if err == nil {
		user.addToken(token.Token)
	}
	return err
}

// limit gives a visitor a limit in each era, after which an earlier change arrives that would lift it.
func (c *Crowd) limit(ctx context.Context, visitor int) {
	var limited *Dataset
	user := c.analysts[visitor]
	for Sleep(ctx, rand.N(changeInterval)) {
		era := c.era.Load()
		if era == limited {
			continue
		}
		seen, err := c.catalogVersion(ctx)
		if err != nil {
			continue
		}
		limited = era
		limit := rand.N[client.Rho](40) * record.LeastCost
		event := record.Event{Kind: record.Limit, Start: c.log.Now(), Dataset: era.Name, Analyst: user.name, Cap: limit}
		change := client.PolicyChange{Limits: map[string]*client.Rho{user.name: &limit}}
		err = Persist(ctx, func() error { _, err := c.Admin.ChangePolicy(ctx, era.Name, change); return err })
		if err != nil {
			event.Error = err.Error()
		}
		c.log.Add(event)
		if ctx.Err() == nil {
			c.log.Fail(err)
		}
		request := record.Request{Dataset: era.Name, Days: Last(1+rand.N(eraDays), c.Days(era)), Cost: record.LeastCost}
		c.probe(visitor, user.newestToken(), request)
		if err == nil {
			lift, _ := json.Marshal(client.PolicyChange{Limits: map[string]*client.Rho{user.name: nil}}) // these fields always encode
			c.sendLate(http.MethodPatch, user, nameChange("/v1/datasets/"+era.Name+"/policy", seen), lift)
		}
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
		if revised == nil {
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
