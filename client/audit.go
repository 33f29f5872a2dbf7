package client

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"time"

	"ration/internal/apitypes"
)

// ExportAudit streams a dataset's signed ledger to w, for `ration audit verify`.
// It covers every answer that was released before the call. After ErrCutShort,
// discard what w has and call again.
func (c *Client) ExportAudit(ctx context.Context, dataset string, w io.Writer) error {
	return c.exportAudit(ctx, dataset, nil, w)
}

// ExportPartialAudit is ExportAudit, but leaves out the shards that have no majority, and marks them absent.
func (c *Client) ExportPartialAudit(ctx context.Context, dataset string, w io.Writer) error {
	return c.exportAudit(ctx, dataset, url.Values{"partial": {"true"}}, w)
}

func (c *Client) exportAudit(ctx context.Context, dataset string, query url.Values, w io.Writer) error {
	// A node sends nothing while it waits out an election, which it may do more than once.
	const silence = 25 * time.Second
	var end tail
	export := request{method: http.MethodGet, path: "/v1/datasets/" + dataset + "/audit", query: query, timeout: silence}
	if err := c.sender.download(ctx, export, io.MultiWriter(w, &end)); err != nil {
		return err
	}
	// A proxy that speaks HTTP/1.0 to the node passes on a broken connection as a finished reply.
	if !endLine.Match(end) {
		return fmt.Errorf("%w: the export has no end line", ErrCutShort)
	}
	return nil
}

// AuditReceipt returns the receipt of an analyst's answer. It needs the role auditor.
func (c *Client) AuditReceipt(ctx context.Context, analyst, id string) (json.RawMessage, error) {
	return c.auditReceipt(ctx, analyst, id, nil)
}

// AuditReceiptOf is AuditReceipt from a job's own shard, since an ID can name another job elsewhere.
func (c *Client) AuditReceiptOf(ctx context.Context, job AnsweredJob) (json.RawMessage, error) {
	return c.auditReceipt(ctx, job.Analyst, job.ID, url.Values{"shard": {strconv.Itoa(job.Shard)}})
}

func (c *Client) auditReceipt(ctx context.Context, analyst, id string, query url.Values) (json.RawMessage, error) {
	if err := apitypes.CheckID(id); err != nil {
		return nil, err
	}
	reply, err := call[apitypes.Receipt](ctx, c, request{method: http.MethodGet, path: "/v1/users/" + analyst + "/receipts/" + id, query: query, timeout: jobTimeout})
	return reply.Receipt, err
}

// AnsweredJob names a job among those of all analysts.
type AnsweredJob = apitypes.AnsweredJob

// A Bookmark says how far each shard's answered jobs have been listed. The zero value is the start.
type Bookmark struct {
	Shards []string `json:"shards"`
}

// AnsweredJobs calls each for every job of a dataset that a shard has answered since a bookmark, and moves that on.
// It also gives the bookmark a place for every other shard. A job can come again after a restore. It needs the role auditor.
func (c *Client) AnsweredJobs(ctx context.Context, dataset string, shard int, mark *Bookmark, each func(AnsweredJob) error) error {
	for more := true; more; {
		query := url.Values{"shard": {strconv.Itoa(shard)}}
		if shard < len(mark.Shards) {
			query.Set("after", mark.Shards[shard])
		}
		page, err := call[apitypes.AnsweredJobs](ctx, c, request{method: http.MethodGet, path: "/v1/datasets/" + dataset + "/answered-jobs", query: query})
		if err != nil {
			return err
		}
		for _, job := range page.Jobs {
			job.Shard = shard // release 0.4.0 does not say
			if err := each(job); err != nil {
				return err
			}
		}
		for len(mark.Shards) < max(page.Shards, shard+1) {
			mark.Shards = append(mark.Shards, "")
		}
		mark.Shards[shard], more = page.Next, page.More
	}
	return nil
}

var endLine = regexp.MustCompile(`\n\{"type":"end",.*\}\n$`)

// tail keeps enough of the last bytes written to hold an end line.
type tail []byte

func (t *tail) Write(data []byte) (int, error) {
	const keptBytes = 1024
	all := append(*t, data...)
	*t = append(all[:0], all[max(0, len(all)-keptBytes):]...)
	return len(data), nil
}
