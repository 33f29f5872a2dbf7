package client

import (
	"context"

	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger/internal/pb"
)

// Reusable describes a release that would answer a request.
type Reusable struct {
	DataVersion   uint64
	ChargedMillis int64 // zero in format 1, whose answers are in the ledger
}

// FirstReusable returns the release that would answer the first of some requests that has
// one, or nil. They have the same days. It changes nothing.
func (c *Client) FirstReusable(ctx context.Context, user *catalog.User, dataset *catalog.Dataset, requests []*Request) (*Reusable, error) {
	days := requests[0].Claim.Days
	read := readOf(dataset, day.Range{First: days.Last, Last: days.Last}, pb.Freshness_FRESHNESS_LOOSE)
	for _, request := range requests {
		read.Reuse = append(read.Reuse, request.question())
	}
	request := readRequest(read)
	request.Bearer = bearerOf(user)
	reply, err := c.ask(ctx, c.Home(days), required, request)
	return reusableIn(reply), err
}

// question returns the parts of a job that decide which release can answer it.
func (r *Request) question() *pb.Job {
	return &pb.Job{Claim: pb.NewClaim(r.Dataset, r.Claim), Reuse: true, Fingerprint: r.Fingerprint, NoiseSize: r.NoiseSize, EarlierLoad: r.EarlierLoad}
}

func reusableIn(reply *pb.Reply) *Reusable {
	release := reply.GetReusable()
	if release == nil {
		return nil
	}
	return &Reusable{DataVersion: release.DataVersion, ChargedMillis: release.ChargedMillis}
}
