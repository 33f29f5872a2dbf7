package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"ration/internal/apitypes"
)

// NamedJob is a job with its ID.
type NamedJob struct {
	ID string
	JobRequest
}

// QueryAll runs jobs side by side under new IDs, in as few requests as it can, and returns their answers
// in order. Each is charged by itself. One that fails leaves nil, and its *JobError is among those returned.
func (c *Client) QueryAll(ctx context.Context, jobs []JobRequest) ([]*Job, error) {
	const singlesAtOnce = 32
	named := make([]NamedJob, len(jobs))
	for i, job := range jobs {
		named[i] = NamedJob{NewID(), job}
	}
	// Whatever this leaves open, Run takes up under the same ID. It also gives any error its wording.
	replies, _ := c.SubmitMany(ctx, named, 0)
	answers, failures := make([]*Job, len(jobs)), make([]error, len(jobs))
	var singles errgroup.Group
	singles.SetLimit(singlesAtOnce)
	for i, job := range named {
		singles.Go(func() error {
			if replies[i].Status == http.StatusOK {
				answers[i], _ = decodeJob(replies[i], nil)
			}
			if answers[i] == nil {
				answers[i], failures[i] = c.run(ctx, job.ID, job.JobRequest, nil, nil)
			}
			return nil
		})
	}
	_ = singles.Wait() // none of them returns an error
	return answers, errors.Join(failures...)
}

// SubmitMany submits or retries jobs in as few requests as it can, and waits at most wait for each request's jobs to end.
// It returns each job's reply as SubmitRaw would, also after an error. A job that got none has the Status 0,
// and may have been charged.
func (c *Client) SubmitMany(ctx context.Context, jobs []NamedJob, wait time.Duration) ([]Reply, error) {
	replies := make([]Reply, len(jobs))
	var body []byte
	first := 0
	for i, job := range jobs {
		line, err := json.Marshal(jobBody(job.ID, job.JobRequest))
		if err != nil {
			return replies, err
		}
		if i > first && (i-first == apitypes.MaxBatchJobs || len(body)+len(line) >= apitypes.MaxBatchBytes) {
			if err := c.sendBatch(ctx, body, wait, replies[first:i]); err != nil {
				return replies, err
			}
			body, first = nil, i
		}
		body = append(append(body, line...), '\n')
	}
	if body == nil {
		return replies, nil
	}
	return replies, c.sendBatch(ctx, body, wait, replies[first:])
}

func (c *Client) sendBatch(ctx context.Context, body []byte, wait time.Duration, replies []Reply) error {
	// hedgePerJob keeps a long batch from being taken for a silent node.
	const hedgePerJob = 5 * time.Millisecond
	r := request{method: http.MethodPost, path: "/v1/jobs", body: body}.offering(wait)
	r.hedgeAfter += time.Duration(len(replies)) * hedgePerJob
	reply, err := c.send(ctx, r)
	if err == nil {
		err = reply.Err()
	}
	if err != nil {
		return err
	}
	for line := range bytes.Lines(reply.Body) {
		if index, own, ok := readBatchLine(line); ok && index < len(replies) {
			replies[index] = own
		}
	}
	return nil
}

// readBatchLine relies on the layout that a node writes, so as not to parse each answer twice.
func readBatchLine(line []byte) (index int, reply Reply, ok bool) {
	rest, opened := bytes.CutPrefix(line, []byte(`{"index":`))
	place, rest, _ := bytes.Cut(rest, []byte(`,"status":`))
	status, rest, _ := bytes.Cut(rest, []byte(`,"reply":`))
	body, closed := bytes.CutSuffix(rest, []byte("}\n"))
	index, placeErr := strconv.Atoi(string(place))
	code, statusErr := strconv.Atoi(string(status))
	return index, Reply{Status: code, Body: body[:len(body):len(body)]}, opened && closed && placeErr == nil && statusErr == nil && index >= 0
}
