package operations

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"ration/client"
	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/privacy"
	"ration/internal/schema"
	"ration/internal/testing/clustertest"
	"ration/internal/testing/oidctest"
)

// forkCatalog makes the catalog lose the changes of lost, and keep those of kept in their place.
// It returns once that is healed. Only the catalog's majority is running during kept.
func forkCatalog(t *testing.T, cluster *clustertest.Cluster, lost func(), kept func(*client.Client)) (problems string) {
	status := cluster.AwaitHealthy()
	// With five nodes these two have no replica of the shard, which so keeps what the catalog loses.
	members := slices.SortedStableFunc(slices.Values(status.Catalog.Wanted), func(a, b uint32) int {
		return slices.Index(status.Shards[0].Wanted, a) - slices.Index(status.Shards[0].Wanted, b)
	})
	rolledBack, away := int(members[0]), int(members[1])
	cluster.Kill(away)
	restore := copyMachine(t, cluster, rolledBack)
	lost()
	var others []int
	for _, node := range status.Nodes {
		if id := int(node.ID); id != rolledBack && id != away {
			others = append(others, id)
			cluster.Stop(id)
		}
	}
	restore()
	cluster.Restart(away)
	cluster.AwaitServing(away)
	kept(cluster.Through(away))
	for _, id := range others {
		cluster.Restart(id)
	}
	clustertest.Await(t, func() (err error) {
		status, err = cluster.Through(away).Status(t.Context())
		if problems = strings.Join(status.Problems, "\n"); !strings.Contains(problems, "the catalog lost changes") {
			return fmt.Errorf("the problems are %q, %w", problems, err)
		}
		return nil
	})
	acknowledgeUntilHealthy(t, cluster)
	return problems
}

func addAnalyst(t *testing.T, through *client.Client, name string) string {
	credential, err := through.AddUser(t.Context(), client.NewUser{Name: name, Roles: []string{"analyst"}})
	must(t, err)
	return credential.Token
}

func TestNoUserGetsTheJobsOfOneWhomTheCatalogLost(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	days := loadVisits(t, cluster)
	var eve string
	forkCatalog(t, cluster, func() {
		for _, name := range []string{"bob", "carl"} {
			_, err := count(t.Context(), cluster.Admin.WithToken(addAnalyst(t, cluster.Admin, name)), days)
			must(t, err)
		}
	}, func(through *client.Client) { eve = addAnalyst(t, through, "eve") })
	for _, token := range []string{eve, addAnalyst(t, cluster.Admin, "dora")} {
		if list, err := cluster.Admin.WithToken(token).Jobs(t.Context(), "", 10); err != nil || len(list.Jobs) > 0 {
			t.Errorf("a user who has sent no job has %+v, %v", list.Jobs, err)
		}
	}
}

// The shard is on other nodes than the catalog's two, so it keeps the job of bob, whose place eve gets.
func TestAUserInALostUsersPlaceHasNeitherTheirJobsNorTheirSpend(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 5, Replicas: 3})
	days := loadVisits(t, cluster)
	request := client.JobRequest{SQL: countSQL, From: days.First, To: days.Last, Rho: "1", Reuse: new(false)}
	wantStatus := func(user *client.Client, id string, want int) {
		clustertest.Await(t, func() error {
			if reply, err := user.SubmitRaw(t.Context(), id, request, time.Minute); reply.Status != want {
				return fmt.Errorf("the job %s got %d, %w", id, reply.Status, err)
			}
			return nil
		})
	}
	var eve *client.Client
	forkCatalog(t, cluster, func() {
		wantStatus(cluster.Admin.WithToken(addAnalyst(t, cluster.Admin, "bob")), "private", http.StatusOK)
	}, func(through *client.Client) { eve = cluster.Admin.WithToken(addAnalyst(t, through, "eve")) })
	wantStatus(eve, "own", http.StatusOK)
	if list, err := eve.Jobs(t.Context(), "", 10); err != nil || len(list.Jobs) != 1 {
		t.Fatalf("a user who has sent one job has %+v, %v", list.Jobs, err)
	}
	_, err := eve.Job(t.Context(), "private", 0)
	if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Status != http.StatusNotFound {
		t.Errorf("another's job gave %v", err)
	}
	usage, err := cluster.Admin.Usage(t.Context(), "visits", days)
	if err != nil || len(usage.Analysts) != 1 || usage.Analysts[0].Name != "eve" || usage.Analysts[0].Largest != privacy.One {
		t.Errorf("the usage is %+v, %v", usage, err)
	}
	wantStatus(eve, "private", http.StatusOK)
	export := filepath.Join(t.TempDir(), "export")
	cluster.Run("audit", "export", "visits", "--out", export)
	if report := cluster.VerifyAlone(export); !strings.Contains(report, "1 charges are of users whom the catalog has lost") {
		t.Errorf("the audit says\n%s", report)
	}
}

func TestALostReplacementOfTokensDoesNotUndoALaterRevocation(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	addAnalyst(t, cluster.Admin, "ada")
	var replacement client.Credential
	forkCatalog(t, cluster, func() {
		must(t, json.Unmarshal([]byte(cluster.Run("user", "token", "ada", "--replace", "--json")), &replacement))
	}, func(*client.Client) { cluster.Run("user", "revoke", "ada") })
	if reply, err := cluster.Admin.WithToken(replacement.Token).SubmitRaw(t.Context(), "job", client.JobRequest{}, 0); reply.Status != http.StatusUnauthorized {
		t.Errorf("a revoked user got %d, %v", reply.Status, err)
	}
}

func TestAShardLeavesTheHistoryThatTheCatalogLost(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 5, Replicas: 3})
	days := loadVisits(t, cluster)
	declare := func(name string, limit privacy.Rho) *schema.Schema {
		s := synth.Schema()
		s.Name, s.Cap, s.Unlock = name, privacy.Cap{Rho: limit}, schema.Immediate
		return s
	}
	spec := synth.Spec{From: day.Date(2026, 1, 1), Days: 1, Rows: 100}
	problems := forkCatalog(t, cluster, func() {
		cluster.LoadVisits(declare("practice", 1000*privacy.One), spec)
		cluster.LoadVisits(declare("trial", 1000*privacy.One), spec)
		cluster.LoadMore("visits", synth.Spec{From: days.Last + 1, Days: 1, Rows: 100})
	}, func(through *client.Client) {
		clustertest.Await(t, func() error {
			// It fails even if it is recorded, since the shard is away.
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			_, _ = through.CreateDataset(ctx, schema.Of(declare("meanwhile", privacy.One)))
			_, err := through.Dataset(t.Context(), "meanwhile")
			return err
		})
	})
	if !strings.Contains(problems, "meanwhile is closed") || !strings.Contains(problems, "practice is closed") {
		t.Errorf("the problems were %s", problems)
	}
	cluster.LoadMore("meanwhile", spec)
	cluster.LoadVisits(declare("later", privacy.One), spec)
	cluster.LoadMore("practice", spec)
	for name, want := range map[string]int{"meanwhile": 0, "practice": 0, "later": 1} {
		answered := 0
		for i := range 3 {
			request := client.JobRequest{SQL: "SELECT COUNT(*) FROM " + name, From: spec.From, To: spec.From, Rho: "0.9", Reuse: new(false)}
			if reply, _ := cluster.Admin.SubmitRaw(t.Context(), fmt.Sprint(name, i), request, 0); reply.Status == http.StatusOK {
				answered++
			}
		}
		if answered != want {
			t.Errorf("%s answered %d jobs of 0.9", name, answered)
		}
	}
	days.Last++
	cluster.LoadMore("visits", synth.Spec{From: days.Last, Days: 1, Rows: 100})
	_, err := count(t.Context(), cluster.Admin, days)
	must(t, err)
}

func TestNoAnswerOfALostLoadIsReusedForTheLoadWithItsVersion(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 5, Replicas: 3})
	days := loadVisits(t, cluster)
	next := days.Last + 1
	ask := func(on day.Day) *client.Job {
		job, err := cluster.Admin.Query(t.Context(), client.JobRequest{SQL: countSQL, From: on, To: on, Rho: "1"})
		must(t, err)
		return job
	}
	ask(days.First)
	holders := cluster.AwaitHealthy().Shards[0].Wanted
	rows := filepath.Join(t.TempDir(), "visits.csv")
	generator, err := synth.New(synth.Spec{From: next, Days: 1, Rows: 500})
	must(t, errors.Join(err, generator.WriteFile(rows, nil)))
	forkCatalog(t, cluster, func() {
		cluster.LoadMore("visits", synth.Spec{From: next, Days: 1, Rows: 100})
		// Only one node can answer before the answer is stored. Unstored, the job would be stranded.
		id := ask(next).ID
		for _, node := range holders {
			_, err := cluster.Through(int(node)).Run(t.Context(), id, client.JobRequest{SQL: countSQL, From: next, To: next, Rho: "1"}, nil)
			must(t, err)
		}
	}, func(through *client.Client) {
		clustertest.Await(t, func() error {
			// The command fails even if the load is recorded, since the shard is away.
			said, _ := cluster.Command("load", "visits", rows, "--from", next.String(), "--to", next.String(), "--retry-for", "2s").CombinedOutput()
			if dataset, err := through.Dataset(t.Context(), "visits"); err != nil || dataset.Loaded[0].To != next {
				return fmt.Errorf("the load said %s: %w", said, err)
			}
			return nil
		})
	})
	if job := ask(next); job.Reused {
		t.Errorf("the job got the lost load's answer: %s", job.Raw)
	}
	if job := ask(days.First); !job.Reused {
		t.Errorf("an answer from before the fork was paid for again: %s", job.Raw)
	}
}

func TestALostRevocationOfTheLastOperatorIsRepeatedToo(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	cluster.AwaitHealthy()
	cluster.Kill(3)
	restore := copyMachine(t, cluster, 2)
	olga, err := cluster.Admin.AddUser(t.Context(), client.NewUser{Name: "olga", Roles: []string{"operator"}})
	must(t, err)
	revoke := cluster.Command("user", "revoke", "admin")
	revoke.Env = append(revoke.Env, "RATION_TOKEN="+olga.Token)
	must(t, revoke.Run())
	cluster.Stop(1)
	restore()
	cluster.Restart(3)
	cluster.AwaitServing(3)
	addAnalyst(t, cluster.Through(3), "ada")
	cluster.Restart(1)
	through := cluster.Through(3)
	clustertest.Await(t, func() error {
		if reply, err := through.SubmitRaw(t.Context(), "job", client.JobRequest{}, 0); reply.Status != http.StatusUnauthorized {
			return fmt.Errorf("the revoked token got %d, %w", reply.Status, err)
		}
		return nil
	})
}

func TestLostWithdrawalsOfAccessAreRepeated(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	days := loadVisits(t, cluster)
	ada, bob := addAnalyst(t, cluster.Admin, "ada"), addAnalyst(t, cluster.Admin, "bob")
	provider := oidctest.Start(t)
	cluster.Run("user", "sign-on", "--issuer", provider.URL, "--client-id", oidctest.ClientID, "--role", "analyst=research")
	eve := provider.Token(provider.Claims("eve", "research"))
	forkCatalog(t, cluster, func() {
		_, err := cluster.Admin.WithToken(eve).Me(t.Context())
		must(t, err)
		cluster.Run("user", "revoke", "sso:eve@example.org")
		cluster.Run("dataset", "access", "visits", "--user", "bob", "--group", "research")
		cluster.Run("user", "set", "bob", "--role", "auditor")
	}, func(*client.Client) { cluster.Run("user", "set", "bob", "--group", "research") })
	for token, want := range map[string]string{ada: "access_denied", bob: "wrong_role", eve: "token_revoked"} {
		_, err := count(t.Context(), cluster.Admin.WithToken(token), days)
		if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Code != want {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestLostExitsFromProjectsAreRepeated(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	days := loadVisits(t, cluster)
	for _, name := range []string{"ada", "bob", "eve"} {
		addAnalyst(t, cluster.Admin, name)
	}
	for _, name := range []string{"lasting", "ended"} {
		cluster.Run("project", "create", name, "--dataset", "visits", "--from", days.First.String(), "--to", days.Last.String(), "--rho", "0.01",
			"--approval", "1", "--ends", "180d", "--members", "ada,bob,eve")
	}
	change := func(through *client.Client, change client.MembersChange) {
		_, err := through.ChangeMembers(t.Context(), "lasting", change)
		must(t, err)
	}
	forkCatalog(t, cluster, func() {
		change(cluster.Admin, client.MembersChange{Remove: []string{"bob", "eve"}})
		_, err := cluster.Admin.EndProject(t.Context(), "ended")
		must(t, err)
	}, func(through *client.Client) { change(through, client.MembersChange{Add: []string{"eve"}}) })
	lasting, err := cluster.Admin.Project(t.Context(), "lasting")
	if err != nil || !slices.Equal(lasting.Members, []string{"ada", "eve"}) {
		t.Errorf("the members are %v, %v", lasting.Members, err)
	}
	if ended, err := cluster.Admin.Project(t.Context(), "ended"); err != nil || ended.State != "ended" {
		t.Errorf("the project that had ended is %+v, %v", ended, err)
	}
}

func TestTheGroupsOfANewerTokenOutlastARollback(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	days := loadVisits(t, cluster)
	provider := oidctest.Start(t)
	cluster.Run("user", "sign-on", "--issuer", provider.URL, "--client-id", oidctest.ClientID, "--role", "analyst=staff")
	cluster.Run("dataset", "access", "visits", "--group", "research")
	issued := func(ago time.Duration, groups ...string) string {
		claims := provider.Claims("eve", groups...)
		claims["iat"] = time.Now().Add(-ago).Unix()
		return provider.Token(claims)
	}
	first, older, newest := issued(20*time.Minute, "staff", "research"), issued(10*time.Minute, "staff", "research"), issued(0, "staff")
	_, err := count(t.Context(), cluster.Admin.WithToken(first), days)
	must(t, err)
	isDenied := func() error {
		_, err := count(t.Context(), cluster.Admin.WithToken(older), days)
		if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Code != "access_denied" {
			return fmt.Errorf("the older token got %w", err)
		}
		return nil
	}
	forkCatalog(t, cluster, func() {
		addAnalyst(t, cluster.Admin, "bob")
		clustertest.Await(t, func() error {
			_, err := cluster.Admin.WithToken(newest).Me(t.Context())
			return errors.Join(err, isDenied())
		})
	}, func(through *client.Client) {
		addAnalyst(t, through, "carl")
		_, err := through.WithToken(older).Me(t.Context())
		must(t, err)
	})
	must(t, isDenied())
}

func TestALostRuleIsRepeatedWithoutTheUsersWhoWereLost(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	days := loadVisits(t, cluster)
	ada, carl := addAnalyst(t, cluster.Admin, "ada"), addAnalyst(t, cluster.Admin, "carl")
	problems := forkCatalog(t, cluster, func() {
		addAnalyst(t, cluster.Admin, "bob")
		cluster.Run("dataset", "access", "visits", "--user", "bob", "--user", "carl")
	}, func(through *client.Client) { addAnalyst(t, through, "eve") })
	_, err := count(t.Context(), cluster.Admin.WithToken(ada), days)
	if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Code != "access_denied" {
		t.Errorf("an analyst whom the rule left out got %v", err)
	}
	_, err = count(t.Context(), cluster.Admin.WithToken(carl), days)
	if must(t, err); !strings.Contains(problems, "left out of the readers of visits: bob") {
		t.Errorf("the status says %q", problems)
	}
}

func TestALostDatasetThatWasDeletedLeavesItsNameToItsSuccessor(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	create := func(limit privacy.Rho) {
		s := synth.Schema()
		s.Cap = privacy.Cap{Rho: limit}
		_, err := cluster.Admin.CreateDataset(t.Context(), schema.Of(s))
		must(t, err)
	}
	problems := forkCatalog(t, cluster, func() {
		create(1000 * privacy.One)
		must(t, cluster.Admin.DeleteDataset(t.Context(), "visits"))
		create(privacy.One)
	}, func(through *client.Client) { addAnalyst(t, through, "eve") })
	dataset, err := cluster.Admin.Dataset(t.Context(), "visits")
	if must(t, err); dataset.Schema.Cap.Rho != privacy.One || !strings.Contains(problems, "lost_1_visits is closed") {
		t.Errorf("the cap is %v, and the status says %q", dataset.Schema.Cap, problems)
	}
}

func TestALostRuleBindsWhenItsLostColumnComesBack(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	days := loadVisits(t, cluster)
	ada := cluster.Admin.WithToken(addAnalyst(t, cluster.Admin, "ada"))
	addColumn := func() {
		dataset, err := cluster.Admin.Dataset(t.Context(), "visits")
		must(t, err)
		table := dataset.Schema.Tables[0]
		table.Columns = append(table.Columns, schema.Column{Name: "secret", Type: schema.Boolean, Nullable: true})
		_, err = cluster.Admin.UpdateDataset(t.Context(), dataset.Schema)
		must(t, err)
	}
	forkCatalog(t, cluster, func() {
		addColumn()
		cluster.Run("dataset", "access", "visits", "--column", "secret", "--group", "research")
	}, func(through *client.Client) { addAnalyst(t, through, "eve") })
	addColumn()
	request := client.JobRequest{SQL: "SELECT COUNT(*) FROM visits WHERE secret", From: days.First, To: days.Last, Rho: "1"}
	if reply, err := ada.SubmitRaw(t.Context(), "job", request, time.Minute); reply.Status != http.StatusForbidden {
		t.Errorf("an analyst whom the rule left out got %d %s, %v", reply.Status, reply.Body, err)
	}
}
