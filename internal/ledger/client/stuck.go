package client

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/ledger/internal/pb"
)

// Stuck is a charged job that a node has tried to finish, and could not.
type Stuck struct {
	ID      string
	Dataset uint32
	Claim   budget.Claim
	Data    Pin
	Cells   int // as in Request
}

// Stuck lists such jobs, from the shards that answer. It fails as well if one that is not frozen does not.
func (c *Client) Stuck(ctx context.Context) (jobs []Stuck, err error) {
	replies, _ := c.caller.askEach(ctx, c.everyShard(), optional, readRequest(&pb.Read{ListStuck: true}))
	var silent []int
	for shard, reply := range replies {
		if reply == nil {
			silent = append(silent, shard)
		}
		for _, job := range reply.GetStuck() {
			jobs = append(jobs, Stuck{job.Id, job.Claim.Dataset, job.Claim.Budget(), Pin{job.Pin.Version, job.Pin.History}, int(job.Cells)})
		}
	}
	if lacking := c.withoutFrozen(ctx, silent); len(lacking) > 0 {
		err = c.errSilent(lacking[0])
	}
	return jobs, err
}

// StillStuck returns those of some jobs that are unfinished after the call began, and counts those whose homes could not say.
func (c *Client) StillStuck(ctx context.Context, jobs []Stuck) (still []Stuck, unknown int) {
	byHome := map[int][]Stuck{}
	for _, job := range jobs {
		home := c.Home(job.Claim.Days)
		byHome[home] = append(byHome[home], job)
	}
	homes := slices.Sorted(maps.Keys(byHome))
	replies, _ := c.caller.askEach(ctx, homes, optional, readRequest(&pb.Read{ListStuck: true, Freshness: pb.Freshness_FRESHNESS_CURRENT}))
	for i, reply := range replies {
		listed := map[pb.Key]bool{}
		for _, job := range reply.GetStuck() {
			listed[pb.Key{Analyst: job.Claim.Analyst, ID: job.Id}] = true
		}
		for _, job := range byHome[homes[i]] {
			if reply == nil {
				unknown++
			} else if listed[pb.Key{Analyst: uint32(job.Claim.Analyst), ID: job.ID}] {
				still = append(still, job)
			}
		}
	}
	return still, unknown
}

// Abandon gives jobs up for good, and returns those that had not been finished meanwhile.
// Their IDs and their spend stay, and their seeds and pins go.
func (c *Client) Abandon(ctx context.Context, steward *catalog.User, jobs []Stuck) (abandoned []Stuck, err error) {
	calls := make([]*call, len(jobs))
	for i, job := range jobs {
		key := &pb.JobKey{Analyst: uint32(job.Claim.Analyst), Id: job.ID}
		calls[i] = c.caller.begin(c.Home(job.Claim.Days), required, &pb.Request{Bearer: bearerOf(steward), Kind: &pb.Request_Abandon{Abandon: key}})
	}
	for i, pending := range calls {
		reply, failure := c.caller.wait(ctx, pending, 0)
		if job := jobIn(reply, nil); job != nil && job.State == Abandoned {
			abandoned = append(abandoned, jobs[i])
		}
		err = cmp.Or(err, failure)
	}
	return abandoned, err
}
