package faults

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"ration/client"
	"ration/client/load"
	"ration/internal/apitypes"
	"ration/internal/testing/clustertest"
	"ration/test/faults/record"
	"ration/test/faults/traffic"
)

func errOf[T any](_ T, err error) error { return err }

func (w *ward) loadDay(through *client.Client, day client.Day) {
	path := filepath.Join(w.t.TempDir(), "rows.csv")
	clustertest.Must(w.t, os.WriteFile(path, fmt.Appendf(nil, "p,t,x\n1,%s,true\n", day), 0o600))
	clustertest.Must(w.t, errOf(load.File(w.t.Context(), through, "ward", path, load.Options{From: day, To: day})))
}

func TestANodeThatIsCutOffTellsNothingOfWhatItMayHaveMissed(t *testing.T) {
	w := newWard(t, 3, 1, 3, "immediate")
	node := w.Others(int(w.status.Catalog.Leader), int(w.newestShard().Leader))[0]
	sound, stale := w.patient(w.Others(node)...), w.through(node, w.Token)
	defer w.Split(node)()
	next := client.Range{First: w.days.Last + 1, Last: w.days.Last + 1}
	w.loadDay(sound, next.First)
	clustertest.Must(t, errOf(sound.AddUser(t.Context(), client.NewUser{Name: "bob", Roles: []string{"analyst"}})))

	ctx, job := t.Context(), w.count("1")
	job.From, job.To = next.First, next.Last
	var requests sync.WaitGroup
	for name, ask := range map[string]func() error{
		"quote":    func() error { return errOf(stale.Quote(ctx, job)) },
		"budget":   func() error { return errOf(stale.Budget(ctx, "ward", next)) },
		"usage":    func() error { return errOf(stale.Usage(ctx, "ward", next)) },
		"datasets": func() error { return errOf(stale.Datasets(ctx)) },
		"policy":   func() error { return errOf(stale.Policy(ctx, "ward")) },
		"users":    func() error { return errOf(stale.Users(ctx)) },
		"unlock":   func() error { return stale.UnlockEarly(ctx, "ward", next, 1) },
	} {
		requests.Go(func() {
			err := ask()
			if failure, replied := errors.AsType[*apitypes.Error](err); err == nil || replied && !failure.Retryable() {
				t.Errorf("%s got %v", name, err)
			}
		})
	}
	requests.Wait()
}

// The job's home is on the side that is cut off, and has no need to hear of the earlier day.
func TestADayThatWasLoadedBeyondACutIsNotDenied(t *testing.T) {
	w := newWard(t, 5, 8, 3, "immediate")
	for day := w.days.Last - w.days.Last%28 + 2*28; day < w.days.Last+28*11; day += 28 {
		home, before := w.status.Shards[record.Shard(day, w.Shards)], w.status.Shards[record.Shard(day-1, w.Shards)]
		members := traffic.Members(home)
		for i := range members {
			side := slices.Delete(slices.Clone(members), i, i+1)
			if hasMajority(side, before) || hasMajority(side, w.status.Catalog) {
				continue
			}
			w.loadDay(w.Admin, day)
			defer w.Split(side...)()
			w.loadDay(w.patient(w.Others(side...)...), day-1)
			job := w.count("1")
			clustertest.Await(t, func() error { // for the home to have a leader on that side
				job.From, job.To = day, day
				return errOf(w.through(side[0], w.Token).Quote(t.Context(), job))
			})
			job.From = day - 1
			if _, err := w.through(side[0], w.Token).Submit(t.Context(), "both", job, 0); apitypes.HasCode(err, "day_not_loaded") {
				t.Errorf("after the load was confirmed, a job got %v", err)
			}
			return
		}
	}
	t.Fatalf("no two nodes are a majority of one shard alone: %+v", w.status)
}

func TestWithoutTheCatalogTheShardsVouchForDaysAndTokens(t *testing.T) {
	w := newWard(t, 6, 1, 3, "immediate")
	w.Kill(traffic.Members(w.status.Catalog)[1:]...)
	ctx, admin := t.Context(), w.patient(traffic.Members(w.newestShard())...)
	clustertest.Must(t, errors.Join(
		errOf(admin.Dataset(ctx, "ward")), errOf(admin.Budget(ctx, "ward", client.AllDays())), errOf(admin.Usage(ctx, "ward", client.AllDays())),
		admin.ExportAudit(ctx, "ward", io.Discard)))
	job := w.count("1")
	job.To++
	if _, err := admin.Submit(ctx, "unloaded", job, 0); !apitypes.HasCode(err, "day_not_loaded") {
		t.Errorf("a job on a day that is not loaded got %v", err)
	}
}

// patient returns the admin's client of some nodes, which waits out elections.
func (w *ward) patient(nodes ...int) *client.Client {
	var urls []string
	for _, node := range nodes {
		urls = append(urls, w.URLs[node-1])
	}
	c, err := client.New(client.Config{URLs: urls, Token: w.Token, RetryFor: 2 * time.Minute})
	clustertest.Must(w.t, err)
	w.t.Cleanup(c.Close)
	return c
}
