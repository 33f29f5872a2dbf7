package traffic

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"ration/client"
	"ration/internal/testing/clustertest"
	"ration/test/faults/record"
)

// Settle ends a run whose faults and traffic have stopped. It reads every job
// again, lets the waiting ones that fit run, cancels the rest, and then takes
// each dataset's closing balance and audit export.
func (s *Session) Settle(ctx context.Context) error {
	s.log.Add(record.Event{Kind: record.Calm, Start: s.log.Now()})
	if _, err := s.AwaitHealthy(ctx); err != nil {
		return err
	}
	for _, visitor := range s.analysts[Analysts:] {
		if err := s.issue(ctx, visitor); err != nil {
			return err
		}
	}
	read := func(job *Job) record.Event {
		job.useNewestToken()
		return job.Get(s.anyNode(), 0)
	}
	byStatus, err := askEach(ctx, s.jobs, read)
	if err != nil {
		return err
	}
	// A request that a client gave up on may have been under way during the first reading.
	open := append(byStatus[http.StatusAccepted], byStatus[http.StatusNotFound]...)
	for deadline := time.Now().Add(progressTimeout + time.Second); ; time.Sleep(500 * time.Millisecond) {
		late := time.Now().After(deadline)
		balances, err := s.readEach(ctx, record.Balance)
		if err != nil {
			return err
		}
		if byStatus, err = askEach(ctx, open, read); err != nil {
			return err
		}
		open = byStatus[http.StatusAccepted]
		if late || !slices.ContainsFunc(open, func(job *Job) bool { return job.request.Fits(balances[job.request.Dataset]) }) {
			break
		}
	}
	if _, err := askEach(ctx, open, func(job *Job) record.Event { return job.Cancel(s.anyNode()) }); err != nil {
		return err
	}
	if _, err := s.readEach(ctx, record.Closing); err != nil {
		return err
	}
	for _, d := range s.allDatasets() {
		err = errors.Join(err, Persist(ctx, func() error { return s.export(ctx, d, record.Export(s.dir, d.Name)) }))
	}
	if s.dashboard != nil {
		err = errors.Join(err, s.dashboard.settle(ctx))
	}
	return errors.Join(err, s.awaitNoneSlow(ctx))
}

func (s *Session) awaitNoneSlow(ctx context.Context) error {
	return Persist(ctx, func() error {
		status, err := s.Admin.Status(ctx)
		if err == nil && !status.Healthy {
			Sleep(ctx, clustertest.Rest)
			err = fmt.Errorf("the cluster is not healthy at rest: %q", status.Problems)
		}
		return err
	})
}

// askEach asks about each job until the reply is definite, and sorts the jobs by its status.
func askEach(ctx context.Context, jobs []*Job, ask func(*Job) record.Event) (map[int][]*Job, error) {
	var mutex sync.Mutex
	byStatus := map[int][]*Job{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(128)
	for _, job := range jobs {
		group.Go(func() error {
			return Persist(ctx, func() error {
				if ctx.Err() != nil {
					return ctx.Err()
				}
				event := ask(job)
				if Unknown(event.Status) {
					return fmt.Errorf("job %s is unresolved: %d %s%s", job.id, event.Status, event.Body, event.Error)
				}
				mutex.Lock()
				defer mutex.Unlock()
				byStatus[event.Status] = append(byStatus[event.Status], job)
				return nil
			})
		})
	}
	return byStatus, group.Wait()
}

// readEach reads every dataset's balances, until they show no hold.
func (s *Session) readEach(ctx context.Context, kind record.Kind) (map[string][]client.Block, error) {
	balances := map[string][]client.Block{}
	for _, d := range s.allDatasets() {
		err := Persist(ctx, func() (err error) {
			if balances[d.Name], err = s.readBudget(kind, d.Name, s.Days(d)); err == nil && anyHeld(balances[d.Name]) {
				err = fmt.Errorf("%s still has holds", d.Name)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return balances, nil
}
