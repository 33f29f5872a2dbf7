package client

import (
	"context"
	"encoding/base64"
	"net/http"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/ledger/internal/pb"
)

var (
	errBadCursor = apitypes.Errorf(http.StatusBadRequest, "bad_cursor", "after must be the next of an earlier page")
	errOldLeader = apitypes.Errorf(http.StatusServiceUnavailable, catalog.CodeUpgrading, "Answered jobs can be listed once every node is upgraded.")
)

// AnsweredJobs returns a page of a dataset's answered jobs whose home is a shard. The cursor after is empty for the
// first page. A paid job is listed once its answer is stored. After a restore or a rollback the pages start again.
func (c *Client) AnsweredJobs(ctx context.Context, users func() *catalog.View, dataset uint32, shard int, after string) (apitypes.AnsweredJobs, error) {
	page := apitypes.AnsweredJobs{Jobs: []apitypes.AnsweredJob{}, Shards: c.Shards()}
	read := &pb.ReadAnsweredJobs{Dataset: dataset, From: new(pb.RecordCursor)}
	if cursor, err := base64.RawURLEncoding.DecodeString(after); err != nil || read.From.UnmarshalVTUnsafe(cursor) != nil {
		return page, errBadCursor
	}
	reply, err := c.caller.ask(ctx, shard, required, readRequest(&pb.Read{Freshness: pb.Freshness_FRESHNESS_CURRENT, AnsweredJobs: read}))
	if err != nil {
		return page, err
	}
	found := reply.AnsweredJobs
	if found == nil {
		return page, errOldLeader
	}
	for _, job := range found.Jobs {
		analyst := users().User(job.Analyst)
		if analyst == nil {
			return page, ErrBehind
		}
		page.Jobs = append(page.Jobs, apitypes.AnsweredJob{Analyst: analyst.Name, ID: job.Id, Free: job.Free, Shard: shard, Submitted: time.UnixMilli(job.SubmittedMillis).UTC()})
	}
	if page.Next, page.More = base64.RawURLEncoding.EncodeToString(pb.Encode(found.Next)), found.More; page.More {
		c.host.NewSignal().Wait(ctx, listPause)
	}
	return page, nil
}
