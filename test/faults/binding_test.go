package faults

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"ration/client"
	"ration/client/load"
	"ration/internal/apitypes"
	"ration/internal/testing/clustertest"
	"ration/test/faults/traffic"
)

// ward is a dataset of one day, outside the scene's record, with an analyst of its own.
type ward struct {
	*scene
	token string
}

func newWard(t *testing.T, nodes, shards, replicas int, unlock string) *ward {
	w := &ward{scene: newScene(t, nodes, shards, replicas)}
	path := filepath.Join(t.TempDir(), "ward.yaml")
	text := "name: ward\ncap: {rho: 1000000}\nunit: {column: p, rows_per_day: 1, protect: day}\nday: {column: t}\ncolumns: {x: {type: boolean}}\nunlock: "
	clustertest.Must(t, os.WriteFile(path, []byte(text+unlock), 0o600))
	schema, err := client.ReadSchema(path)
	clustertest.Must(t, err)
	_, err = w.Admin.CreateDataset(t.Context(), schema)
	clustertest.Must(t, err)
	user, err := w.Admin.AddUser(t.Context(), client.NewUser{Name: "nurse", Roles: []string{"analyst"}})
	clustertest.Must(t, err)
	w.token = user.Token
	clustertest.Must(t, w.load(w.Admin, 5))
	return w
}

func (w *ward) today() client.Range { return traffic.Last(1, w.days) }

func (w *ward) load(through *client.Client, patients int) error {
	path, rows := filepath.Join(w.t.TempDir(), "rows.csv"), []byte("p,t,x\n")
	for patient := range patients {
		rows = fmt.Appendf(rows, "%d,%s,true\n", patient, w.days.Last)
	}
	clustertest.Must(w.t, os.WriteFile(path, rows, 0o600))
	_, err := load.File(w.t.Context(), through, "ward", path, load.Options{From: w.days.Last, To: w.days.Last, AllowFewer: true})
	return err
}

// through returns a client of one node, which gives up after its first refusal.
func (w *ward) through(node int, token string) *client.Client {
	c, err := client.New(client.Config{URLs: w.URLs[node-1 : node], Token: token, RetryFor: time.Millisecond})
	clustertest.Must(w.t, err)
	w.t.Cleanup(c.Close)
	return c
}

func (w *ward) count(rho string) client.JobRequest {
	return client.JobRequest{SQL: "SELECT COUNT(*) FROM ward", From: w.days.Last, To: w.days.Last, Rho: json.Number(rho), Reuse: new(false)}
}

func (w *ward) wantSpent(want string) {
	w.t.Helper()
	budget, err := w.Admin.Budget(w.t.Context(), "ward", w.today())
	if clustertest.Must(w.t, err); budget.Blocks[0].Spent.String() != want {
		w.t.Fatalf("want %s spent, got %+v", want, budget.Blocks[0])
	}
}

// lockedRho is more than a paced day gives anyone in advance, and drowns the noise.
const lockedRho = "600000"

func TestARevokedTokenSpendsNothingThroughANodeThatMissedIt(t *testing.T) {
	w := newWard(t, 3, 1, 3, "paced")
	follower := w.Others(int(w.newestShard().Leader))[0]
	analyst := w.through(follower, w.token)
	if job, err := w.patient(follower).WithToken(w.token).Submit(t.Context(), "waits", w.count(lockedRho), 0); err != nil || job.State != client.Waiting {
		t.Fatalf("got %+v, %v", job, err)
	}
	var requests sync.WaitGroup
	refused := func(id string, request client.JobRequest) {
		requests.Go(func() {
			if reply, _ := analyst.SubmitRaw(t.Context(), id, request, time.Minute); reply.Status == http.StatusOK {
				t.Errorf("job %s was answered: %s", id, reply.Body)
			}
		})
	}
	refused("waits", w.count(lockedRho))

	heal := w.Split(follower)
	_, err := w.Admin.RevokeTokens(t.Context(), "nurse")
	clustertest.Must(t, err)
	for i := range 50 {
		refused(fmt.Sprint("late", i), w.count("1"))
	}
	clustertest.Must(t, w.Admin.UnlockEarly(t.Context(), "ward", w.today(), 1))
	heal()
	requests.Wait()

	again, err := w.Admin.AddToken(t.Context(), "nurse", client.NewToken{})
	clustertest.Must(t, err)
	if job, err := w.Admin.WithToken(again.Token).Job(t.Context(), "waits", time.Minute); err != nil || job.State != client.Cancelled {
		t.Fatalf("got %+v, %v", job, err)
	}
	w.wantSpent("0")
}

// A node that missed a revocation still proposes what the token asks for, when it is back.
func TestARevokedTokenChangesNothingThroughANodeThatMissedIt(t *testing.T) {
	w := newWard(t, 3, 1, 3, "paced")
	eve, err := w.Admin.AddUser(t.Context(), client.NewUser{Name: "eve", Roles: []string{"operator", "steward"}})
	clustertest.Must(t, err)
	follower := w.Others(int(w.newestShard().Leader), int(w.status.Catalog.Leader))[0]
	heal := w.Split(follower)
	_, err = w.patient(w.Others(follower)[0]).RevokeTokens(t.Context(), "eve")
	clustertest.Must(t, err)

	revoked := w.through(follower, eve.Token)
	var requests sync.WaitGroup
	for _, change := range []func() error{
		func() error { _, err := revoked.AddToken(t.Context(), "eve", client.NewToken{}); return err },
		func() error {
			_, err := revoked.AddUser(t.Context(), client.NewUser{Name: "friend", Roles: []string{"operator"}})
			return err
		},
		func() error { return revoked.UnlockEarly(t.Context(), "ward", w.today(), 1) },
	} {
		requests.Go(func() {
			if change() == nil {
				t.Error("a revoked token's change was confirmed")
			}
		})
	}
	time.Sleep(300 * time.Millisecond) // for the proposals to be on their way
	heal()
	requests.Wait()

	// This change is proposed by the same node, after those.
	clustertest.Await(t, func() error {
		return w.through(follower, w.Token).UnlockEarly(t.Context(), "ward", w.today(), 0.5)
	})
	users, err := w.Admin.Users(t.Context())
	clustertest.Must(t, err)
	for _, user := range users {
		if user.Name == "friend" || user.Name == "eve" && len(user.Tokens) > 0 {
			t.Errorf("a revoked token made %+v", user)
		}
	}
	budget, err := w.Admin.Budget(t.Context(), "ward", w.today())
	clustertest.Must(t, err)
	if block := budget.Blocks[0]; block.Unlocked == block.Cap {
		t.Errorf("a revoked token unlocked %+v", block)
	}
}

func TestAChangeThatAShardHasNotLoggedIsNotConfirmed(t *testing.T) {
	w := newWard(t, 6, 1, 3, "immediate")
	shard := traffic.Members(w.newestShard())
	if slices.ContainsFunc(traffic.Members(w.status.Catalog), func(node int) bool { return slices.Contains(shard, node) }) {
		t.Fatalf("the catalog and the shard share a node: %+v", w.status)
	}
	steward := w.through(w.Others(shard...)[0], w.Token)
	limit := func() error {
		_, err := steward.ChangePolicy(t.Context(), "ward", client.PolicyChange{DefaultLimit: new(client.Rho)})
		return err
	}
	heal := w.Split(shard...)
	_, revocation := steward.RevokeTokens(t.Context(), "nurse")
	for _, err := range []error{limit(), revocation} {
		if !apitypes.HasCode(err, apitypes.CodeNotInForce) || !strings.Contains(err.Error(), "shards [0]") {
			t.Errorf("got %v", err)
		}
	}
	if err := w.load(steward, 3); !strings.HasPrefix(fmt.Sprint(err), "The load is recorded") {
		t.Errorf("a load got %v", err)
	}
	heal()

	clustertest.Await(t, limit)
	if _, err := w.patient(shard[0]).Submit(t.Context(), "job", w.count("1"), 0); !apitypes.HasCode(err, "over_limit") {
		t.Errorf("under a limit of 0 a job got %v", err)
	}
	w.wantSpent("0")
}

func TestAJobThatWaitedAnswersFromTheRowsAtItsCharge(t *testing.T) {
	w := newWard(t, 3, 1, 3, "paced")
	if job, err := w.Admin.Submit(t.Context(), "waits", w.count(lockedRho), 0); err != nil || job.State != client.Waiting {
		t.Fatalf("got %+v, %v", job, err)
	}
	clustertest.Must(t, w.load(w.Admin, 2))
	clustertest.Must(t, w.Admin.UnlockEarly(t.Context(), "ward", w.today(), 1))
	if job, err := w.Admin.Run(t.Context(), "waits", w.count(lockedRho), nil); err != nil || fmt.Sprint(job.Rows) != "[[2]]" {
		t.Fatalf("got %+v, %v", job, err)
	}
}

// The nodes die within moments of each reply, which is before its home can have
// logged that the answer is stored.
func TestAnAnswerThatWasNotStoredIsTheSameAfterACrashAndAReload(t *testing.T) {
	w := newWard(t, 3, 1, 3, "immediate")
	for round := range 3 {
		id := fmt.Sprint("job", round)
		first, err := w.Admin.SubmitRaw(t.Context(), id, w.count("0.001"), time.Minute)
		w.Kill(w.Others()...)
		if err != nil || first.Status != http.StatusOK {
			t.Fatalf("got %d %s, %v", first.Status, first.Body, err)
		}
		w.Restart(w.Others()...)
		clustertest.Await(t, func() error { return w.load(w.Admin, 1000*(round+1)) })
		for _, node := range w.Others() {
			clustertest.Await(t, func() error {
				again, err := w.through(node, w.Token).SubmitRaw(t.Context(), id, w.count("0.001"), time.Minute)
				if again.Status == http.StatusOK && !bytes.Equal(again.Body, first.Body) {
					t.Fatalf("the answer was %s\nand is now %s", first.Body, again.Body)
				}
				return errors.Join(err, again.Err())
			})
		}
	}
	w.wantSpent("0.003")
}
