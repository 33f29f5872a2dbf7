package bench

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"ration/client"
)

// gatherSeconds is the longest that a job is held back for others to join its request.
const gatherSeconds = 0.1

// batches groups each analyst's jobs into requests, in the order in which those are due.
func (r *replay) batches() (batches [][]*outcome) {
	open := map[string]int{} // the index of each analyst's last batch
	for i := range r.outcomes {
		o := &r.outcomes[i]
		last, known := open[o.Analyst]
		if known && len(batches[last]) < r.Batch && o.At <= batches[last][0].At+gatherSeconds {
			batches[last] = append(batches[last], o)
			continue
		}
		open[o.Analyst], batches = len(batches), append(batches, []*outcome{o})
	}
	slices.SortStableFunc(batches, func(a, b []*outcome) int { return cmp.Compare(a[len(a)-1].At, b[len(b)-1].At) })
	return batches
}

// sendBatch follows jobs to their ends. Each is timed from when it was due, until the whole reply has come.
func (r *replay) sendBatch(ctx context.Context, batch []*outcome, start time.Time, submitted func()) {
	if r.Batch <= 1 {
		r.sendOne(ctx, batch[0], start.Add(batch[0].due()), submitted)
		return
	}
	jobs := make([]client.NamedJob, len(batch))
	for i, o := range batch {
		r.growth.await(o.request.To)
		jobs[i] = client.NamedJob{ID: o.id, JobRequest: o.request}
	}
	replies, _ := r.analysts[batch[0].Analyst].SubmitMany(ctx, jobs, r.Wait) // no reply is counted as status 0
	if r.Wait == 0 {
		submitted()
	}
	var singles sync.WaitGroup
	elapsed := time.Since(start)
	for i, o := range batch {
		o.reply, o.took = replies[i], elapsed-o.due()
		if status := o.reply.Status; r.Wait == 0 && (status == 0 || status == http.StatusAccepted || status >= http.StatusInternalServerError) {
			singles.Go(func() { r.sendOne(ctx, o, start.Add(o.due()), func() {}) })
		}
	}
	singles.Wait()
}
