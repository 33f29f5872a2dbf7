package catalog_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"ration/internal/apitypes"
	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/catalog/catalogtest"
	"ration/internal/cluster/transport"
	"ration/internal/day"
	"ration/internal/schema"
)

var never time.Time

func wantCode(t *testing.T, err error, code string) {
	t.Helper()
	if refusal, ok := errors.AsType[*catalog.Error](err); !ok || refusal.Code != code {
		t.Fatalf("got %v, want %s", err, code)
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func addUser(t testing.TB, c *catalog.Catalog, name string) (token string) {
	t.Helper()
	token = apitypes.NewTokenText()
	err := c.AddUser(t.Context(), "admin", name, catalog.Analyst, token, never)
	must(t, err)
	return token
}

func createVisits(t *testing.T, c *catalog.Catalog) (*catalog.Dataset, error) {
	return c.CreateOnBlocks(t.Context(), "admin", schema.Of(&schema.Schema{Name: "visits"}), budget.DefaultSettings())
}

func TestAConfirmedChangeIsOnEveryNode(t *testing.T) {
	cluster := catalogtest.New(t, 7, 2, 3)
	var adders sync.WaitGroup
	for through := range transport.NodeID(7) {
		adders.Go(func() {
			for i := range 10 {
				token := apitypes.NewTokenText()
				err := cluster.Catalog(through+1).AddUser(t.Context(), "admin", fmt.Sprint("a", through, "-", i), catalog.Analyst, token, never)
				for node := transport.NodeID(1); err == nil && node <= 7; node++ {
					_, err = cluster.Catalog(node).Authenticate(token)
				}
				if err != nil {
					t.Error(err)
				}
			}
		})
	}
	adders.Wait()
	must(t, cluster.Catalog(2).RevokeTokens(t.Context(), "admin", "a0-0"))
	for node := range transport.NodeID(7) {
		if analysts := cluster.Catalog(node + 1).View().Analysts; analysts != 70 {
			t.Errorf("node %d counts %d analysts, want 69 and the admin", node+1, analysts)
		}
	}
}

func TestTokens(t *testing.T) {
	c := catalogtest.New(t, 1, 1, 1).Catalog(1)
	beforeAda := c.View()
	first := addUser(t, c, "ada")
	beforeRevoking := c.View()
	expiry := time.Now().Add(time.Hour).Truncate(time.Second)
	second := apitypes.NewTokenText()
	err := c.AddToken(t.Context(), "admin", "ada", second, expiry, true)
	must(t, err)

	_, err = c.Authenticate(first)
	wantCode(t, err, catalog.CodeTokenRevoked)
	_, err = c.Authenticate(second)
	must(t, err)
	_, err = c.View().Authenticate(second, expiry)
	wantCode(t, err, catalog.CodeTokenExpired)
	must(t, c.RevokeTokens(t.Context(), "admin", "ada"))
	_, err = c.Authenticate(second)
	wantCode(t, err, catalog.CodeTokenRevoked)

	// Older Views share structure with newer ones, and must not see their changes.
	_, err = beforeAda.Authenticate(first, time.Now())
	wantCode(t, err, catalog.CodeUnknownToken)
	_, err = beforeRevoking.Authenticate(first, time.Now())
	must(t, err)

	wantCode(t, c.RevokeTokens(t.Context(), "admin", "admin"), catalog.CodeLastOperator)
	must(t, c.AddUser(t.Context(), "admin", "deputy", catalog.Operator, apitypes.NewTokenText(), expiry))
	wantCode(t, c.RevokeTokens(t.Context(), "admin", "admin"), catalog.CodeLastOperator)
	wantCode(t, c.AddToken(t.Context(), "admin", "admin", apitypes.NewTokenText(), expiry, true), catalog.CodeLastOperator)
	must(t, c.AddToken(t.Context(), "admin", "deputy", apitypes.NewTokenText(), never, false))
	must(t, c.RevokeTokens(t.Context(), "admin", "admin"))
	wantCode(t, c.RevokeTokens(t.Context(), "admin", "nobody"), catalog.CodeUnknownUser)
	for name, code := range map[string]string{"ada": catalog.CodeUserExists, "": catalog.CodeInvalid, "=1+1": catalog.CodeInvalid, "\xff": catalog.CodeInvalid} {
		err = c.AddUser(t.Context(), "admin", name, catalog.Analyst, apitypes.NewTokenText(), never)
		wantCode(t, err, code)
	}
}

func TestADatasetIsNeverReplaced(t *testing.T) {
	c := catalogtest.New(t, 1, 1, 1).Catalog(1)
	_, err := createVisits(t, c)
	must(t, err)
	_, err = createVisits(t, c)
	wantCode(t, err, catalog.CodeDatasetExists)
}

func TestALoadIsDecidedOnceAndNeverOverALaterOne(t *testing.T) {
	cluster := catalogtest.New(t, 2, 1, 1)
	_, err := createVisits(t, cluster.Catalog(1))
	must(t, err)
	load := func(id uint64) catalog.Load { return catalog.Load{ID: id, Days: day.Range{First: 5, Last: 9}} }
	now := func() catalog.LoadBase {
		view := cluster.Catalog(1).View()
		return catalog.LoadBase{Begun: view.Version, History: view.Dataset("visits").History(view.Version)}
	}
	commit := func(node transport.NodeID, id uint64, base catalog.LoadBase) (uint64, error) {
		return cluster.Catalog(node).CommitLoad(t.Context(), "admin", "visits", load(id), base)
	}
	refuse := func(id uint64) (uint64, error) {
		return cluster.Catalog(2).RefuseLoad(t.Context(), "admin", "visits", load(id), &catalog.Error{Code: "no"})
	}
	empty := now()
	first, err := commit(1, 1, empty)
	must(t, err)
	second, err := commit(1, 2, now())
	must(t, err)
	_, err = commit(2, 3, empty)
	wantCode(t, err, catalog.CodeConflict)
	rolledBack := now()
	rolledBack.History++
	_, err = commit(2, 4, rolledBack)
	wantCode(t, err, catalog.CodeConflict)
	_, err = refuse(5)
	wantCode(t, err, "no")
	_, err = commit(1, 5, now())
	wantCode(t, err, "no")

	again, err := commit(2, 1, empty)
	must(t, err)
	unrefused, err := refuse(1)
	must(t, err)
	current, _ := cluster.Catalog(2).View().Dataset("visits").Version(load(0).Days)
	if again != first || unrefused != first || current != second {
		t.Errorf("the repeats got versions %d and %d, want %d; the days have %d, want %d", again, unrefused, first, current, second)
	}
}

func TestConcurrentEditsAreAllKept(t *testing.T) {
	cluster := catalogtest.New(t, 4, 1, 1)
	_, err := createVisits(t, cluster.Catalog(1))
	must(t, err)
	var editors sync.WaitGroup
	for node := range transport.NodeID(4) {
		editors.Go(func() {
			_, err := cluster.Catalog(node+1).Configure(t.Context(), "admin", "visits", func(s *budget.Settings) error {
				s.Parameter++
				return nil
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
	editors.Wait()
	if got := cluster.Catalog(1).View().Dataset("visits").Settings.Parameter; got != 4 {
		t.Errorf("%d of 4 edits were kept", got)
	}
}

func TestWithoutAMajorityTokensWorkAndChangesDoNot(t *testing.T) {
	cluster := catalogtest.New(t, 3, 1, 3)
	token := addUser(t, cluster.Catalog(2), "ada")
	cluster.LoseMajority()
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	wantCode(t, cluster.Catalog(2).RevokeTokens(ctx, "admin", "ada"), catalog.CodeUnavailable)
	_, err := cluster.Catalog(3).Authenticate(token)
	must(t, err)
}

func TestRecordsNameEachChangeAndNoSecret(t *testing.T) {
	c := catalogtest.New(t, 1, 1, 1).Catalog(1)
	addUser(t, c, "ada")
	_, err := createVisits(t, c)
	must(t, err)
	_, err = c.CommitLoad(t.Context(), "ada", "visits", catalog.Load{ID: 1}, catalog.LoadBase{})
	must(t, err)
	_, err = c.UnlockEarly(t.Context(), "ada", "visits", day.Range{}, 5)
	must(t, err)
	var got []string
	changes, _ := catalog.AllChanges(c)
	for _, r := range changes[1:] {
		got = append(got, r.Actor+" "+r.Kind+" "+r.User+r.Dataset)
	}
	if want := "admin add_user ada, admin create_dataset visits, ada load visits, ada unlock_early visits"; strings.Join(got, ", ") != want {
		t.Errorf("got %q, want %q", got, want)
	}
	text, err := json.Marshal(changes)
	must(t, err)
	if strings.Contains(string(text), "hash") {
		t.Errorf("a secret is in %s", text)
	}
}
