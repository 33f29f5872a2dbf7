package client

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"regexp"
	"slices"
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
	if err := c.download(ctx, export, io.MultiWriter(w, &end)); err != nil {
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
	if err := apitypes.CheckID(id); err != nil {
		return nil, err
	}
	reply, err := call[apitypes.Receipt](ctx, c, request{method: http.MethodGet, path: "/v1/users/" + analyst + "/receipts/" + id, timeout: jobTimeout})
	return reply.Receipt, err
}

// JobName names a job among those of all analysts.
type JobName = apitypes.JobName

// FreeJobs calls each for every job of a dataset that was answered without a charge, except on the shards
// in leftOut. A job can come twice if a shard changes its leader meanwhile. It needs the role auditor.
func (c *Client) FreeJobs(ctx context.Context, dataset string, leftOut []uint64, each func(JobName) error) error {
	for shard, shards := uint64(0), uint64(math.MaxUint64); shard < shards; shard++ {
		for after, more := "", !slices.Contains(leftOut, shard); more; more = after != "" {
			query := url.Values{"shard": {strconv.FormatUint(shard, 10)}, "after": {after}}
			page, err := call[apitypes.FreeJobs](ctx, c, request{method: http.MethodGet, path: "/v1/datasets/" + dataset + "/free-jobs", query: query})
			if err != nil {
				return err
			}
			for _, job := range page.Jobs {
				if err := each(job); err != nil {
					return err
				}
			}
			after, shards = page.Next, uint64(page.Shards)
		}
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
