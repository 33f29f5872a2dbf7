package client

import (
	"context"
	"encoding/base64"
	"net/http"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/ledger/internal/pb"
)

var (
	errBadCursor = apitypes.Errorf(http.StatusBadRequest, "bad_cursor", "after must be the next of an earlier page")
	errOldLeader = apitypes.Errorf(http.StatusServiceUnavailable, catalog.CodeUpgrading, "Free jobs can be listed once every node is upgraded.")
)

// A FreeJob was answered without a charge.
type FreeJob struct {
	Analyst uint32
	ID      string
}

// FreeJobs returns a page of a dataset's free jobs whose home is a shard. The cursor after is empty for the
// first page, and next is empty after the last. The pages have every job that was answered before the first
// was read. If the shard's leader changes they start again, so a job can be listed twice.
func (c *Client) FreeJobs(ctx context.Context, dataset *catalog.Dataset, shard int, after string) (jobs []FreeJob, next string, err error) {
	read := &pb.ReadFreeJobs{Dataset: dataset.ID, From: new(pb.RecordCursor)}
	if cursor, err := base64.RawURLEncoding.DecodeString(after); err != nil || read.From.UnmarshalVT(cursor) != nil {
		return nil, "", errBadCursor
	}
	reply, err := c.ask(ctx, shard, required, readRequest(&pb.Read{Freshness: pb.Freshness_FRESHNESS_CURRENT, FreeJobs: read}))
	if err != nil {
		return nil, "", err
	}
	if reply.FreeJobs == nil {
		return nil, "", errOldLeader
	}
	for _, job := range reply.FreeJobs.Jobs {
		jobs = append(jobs, FreeJob{job.Analyst, job.Id})
	}
	if reply.FreeJobs.Next != nil {
		next = base64.RawURLEncoding.EncodeToString(pb.Encode(reply.FreeJobs.Next))
		c.host.NewSignal().Wait(ctx, listPause)
	}
	return jobs, next, nil
}
