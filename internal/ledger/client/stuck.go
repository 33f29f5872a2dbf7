package client

import (
	"cmp"
	"context"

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
	replies, _ := c.askEach(ctx, c.everyShard(), optional, readRequest(&pb.Read{ListStuck: true}))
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

// Abandon gives jobs up for good, and returns those that had not been finished meanwhile.
// Their IDs and their spend stay, and their seeds and pins go.
func (c *Client) Abandon(ctx context.Context, steward *catalog.User, jobs []Stuck) (abandoned []Stuck, err error) {
	calls := make([]*call, len(jobs))
	for i, job := range jobs {
		key := &pb.JobKey{Analyst: uint32(job.Claim.Analyst), Id: job.ID}
		calls[i] = c.begin(c.Home(job.Claim.Days), required, &pb.Request{Bearer: bearerOf(steward), Kind: &pb.Request_Abandon{Abandon: key}})
	}
	for i, pending := range calls {
		reply, failure := c.wait(ctx, pending, 0)
		if job := jobIn(reply, nil); job != nil && job.State == Abandoned {
			abandoned = append(abandoned, jobs[i])
		}
		err = cmp.Or(err, failure)
	}
	return abandoned, err
}
