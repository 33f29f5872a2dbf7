package faults

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/testing/clustertest"
	"ration/internal/testing/oidctest"
	"ration/test/faults/record"
	"ration/test/faults/traffic"
)

func TestAWithdrawalBindsThroughANodeThatMissedIt(t *testing.T) {
	for name, withdraw := range map[string]func(w *ward) error{
		"a rule": func(w *ward) error {
			_, err := w.Admin.SetAccess(w.t.Context(), "ward", client.Rule{Users: []string{"admin"}})
			return err
		},
		"a role": func(w *ward) error {
			_, err := w.Admin.ChangeUser(w.t.Context(), "nurse", client.UserChange{Roles: []string{"auditor"}})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWard(t, 3, 1, 3, "paced")
			follower := w.Others(int(w.newestShard().Leader))[0]
			analyst := w.through(follower, w.token)
			_, err := w.Admin.WithToken(w.token).Submit(t.Context(), "answered", w.count("1"), time.Minute)
			clustertest.Must(t, err)
			if job, err := w.patient(follower).WithToken(w.token).Submit(t.Context(), "waits", w.count(lockedRho), 0); err != nil || job.State != client.Waiting {
				t.Fatalf("got %+v, %v", job, err)
			}
			var requests sync.WaitGroup
			refused := func(id string, request client.JobRequest) {
				requests.Go(func() {
					if reply, _ := analyst.SubmitRaw(t.Context(), id, request, time.Minute); reply.Status == http.StatusOK || reply.Status == http.StatusUnauthorized {
						t.Errorf("job %s got %s", id, reply.Body)
					}
				})
			}
			refused("waits", w.count(lockedRho))

			heal := w.Split(follower)
			clustertest.Must(t, withdraw(w))
			refused("answered", w.count("1"))
			for i := range 50 {
				refused(fmt.Sprint("late", i), w.count("1"))
			}
			clustertest.Must(t, w.Admin.UnlockEarly(t.Context(), "ward", w.today(), 1))
			heal()
			requests.Wait()

			_, err = w.Admin.ChangeUser(t.Context(), "nurse", client.UserChange{Roles: []string{"analyst"}})
			clustertest.Must(t, err)
			if job, err := w.Admin.WithToken(w.token).Job(t.Context(), "waits", time.Minute); err != nil || job.State != client.Cancelled {
				t.Errorf("the waiting job is %+v, %v", job, err)
			}
			w.wantSpent("1")
		})
	}
}

func TestAKnownUserOfTheProviderNeedsNoMajorityOfTheCatalog(t *testing.T) {
	t.Parallel()
	s, provider := newScene(t, 7, 6, 3), oidctest.Start(t)
	_, err := s.Admin.SetSignOn(t.Context(), client.SignOn{Issuer: provider.URL, ClientID: oidctest.ClientID, Roles: map[string][]string{"analyst": {"research"}}})
	clustertest.Must(t, err)
	days := client.Range{First: s.days.Last - 9, Last: s.days.Last - 3}
	members := traffic.Members(s.status.Shards[record.Shard(days.Last, s.Shards)])
	var survivors []int
	for i, member := range members {
		if pair := []int{member, members[(i+1)%len(members)]}; !hasMajority(pair, s.status.Catalog) {
			survivors = pair
		}
	}
	ask := func(groups ...string) error {
		ada := (&ward{scene: s}).through(survivors[0], provider.Token(provider.Claims("ada", groups...)))
		request := client.JobRequest{SQL: "SELECT COUNT(*) FROM " + s.dataset.Name, From: days.First, To: days.Last, Rho: "1", Reuse: new(false)}
		job, err := ada.Submit(t.Context(), client.NewID(), request, time.Second)
		if err == nil && job.State != client.Answered {
			return fmt.Errorf("got %+v", job)
		}
		return err
	}
	clustertest.Await(t, func() error { return ask("research") })

	s.Kill(slices.DeleteFunc(traffic.Members(s.status.Catalog), func(node int) bool { return slices.Contains(survivors, node) })[:2]...)
	provider.RotateKey()
	clustertest.Await(t, func() error { return ask("research", "a new group") })
	if err := ask("a new group"); !apitypes.HasCode(err, "no_role") {
		t.Errorf("a token without her group got %v", err)
	}
}

func TestANodeThatIsCutOffShowsNoLookup(t *testing.T) {
	t.Parallel()
	w, folder := newWard(t, 3, 1, 3, "paced"), t.TempDir()
	const text = "name: fees\ncap: {rho: 1}\nunit: {column: p, protect: day}\nlookups: {prices: {file: prices.csv, columns: {payer: text}}}\n" +
		"tables: {bills: {day: {column: t}, rows_per_day: 1, columns: {x: {type: boolean}}}}"
	clustertest.Must(t, os.WriteFile(filepath.Join(folder, "prices.csv"), []byte("payer\nacme\n"), 0o600))
	clustertest.Must(t, os.WriteFile(filepath.Join(folder, "fees.yaml"), []byte(text), 0o600))
	schema, err := client.ReadSchema(filepath.Join(folder, "fees.yaml"))
	clustertest.Must(t, err)
	_, err = w.Admin.CreateDataset(t.Context(), schema)
	clustertest.Must(t, err)
	follower, request := w.Others(int(w.newestShard().Leader))[0], client.JobRequest{SQL: "SELECT * FROM prices"}
	_, err = w.patient(follower).WithToken(w.token).Submit(t.Context(), "before", request, time.Minute)
	clustertest.Must(t, err)

	defer w.Split(follower)()
	_, err = w.Admin.SetAccess(t.Context(), "fees", client.Rule{Table: "prices"})
	clustertest.Must(t, err)
	if reply, _ := w.through(follower, w.token).SubmitRaw(t.Context(), "after", request, time.Second); reply.Status == http.StatusOK {
		t.Errorf("got %s", reply.Body)
	}
}
