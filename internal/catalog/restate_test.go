package catalog_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"ration/internal/apitypes"
	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/catalog/catalogpb"
	"ration/internal/catalog/catalogtest"
	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/schema"
)

// A setter makes one of two changes to a subject, each of which would undo the other.
type setter func(ctx context.Context, c *catalog.Catalog, other bool) error

func either[T any](other bool, usual, unusual T) T {
	if other {
		return unusual
	}
	return usual
}

func visitsFrom(source string) *schema.Dataset {
	visits := *synth.Schema()
	visits.Columns = slices.Clone(visits.Columns)
	visits.Columns[0].Source = source
	return schema.Of(&visits)
}

func updateVisits(ctx context.Context, c *catalog.Catalog, other bool) error {
	_, _, err := c.UpdateDataset(catalog.Setting(ctx, "the schema of visits"), "admin", visitsFrom(either(other, "seen_on", "billed_on")))
	return err
}

// setters returns one for each kind of change that a later one could undo. Those of datasets are named so.
func setters() map[string]setter {
	token := apitypes.NewTokenText()
	return map[string]setter{
		"dataset's schema": updateVisits,
		"dataset's policy": func(ctx context.Context, c *catalog.Catalog, other bool) error {
			_, err := c.Configure(ctx, "admin", "visits", func(s *budget.Settings) error {
				s.Immediate = other
				return nil
			})
			return err
		},
		"dataset's readers": func(ctx context.Context, c *catalog.Catalog, other bool) error {
			return c.SetAccess(ctx, "admin", c.View().Dataset("visits"), catalog.Rule{Everyone: !other})
		},
		"dataset's sources": func(ctx context.Context, c *catalog.Catalog, other bool) error {
			return c.ExpectSources(ctx, "admin", "visits", 0, []string{"north"}, day.Range{First: 1, Last: either[day.Day](other, 0, 9)}, time.Hour)
		},
		"token": func(ctx context.Context, c *catalog.Catalog, other bool) error {
			return c.AddToken(ctx, "admin", "ada", either(other, token, apitypes.NewTokenText()), time.Time{}, true)
		},
		"revocation": func(ctx context.Context, c *catalog.Catalog, other bool) error {
			if other {
				return c.AddToken(ctx, "admin", "ada", apitypes.NewTokenText(), time.Time{}, false)
			}
			return c.RevokeTokens(ctx, "admin", "ada")
		},
		"roles": func(ctx context.Context, c *catalog.Catalog, other bool) error {
			return c.ChangeUser(ctx, "admin", "ada", apitypes.UserChange{Roles: []string{either(other, "analyst", "steward")}}, time.Time{})
		},
		"provider": func(ctx context.Context, c *catalog.Catalog, other bool) error {
			return c.SetProvider(ctx, "admin", apitypes.SignOn{Issuer: either(other, "", "https://id.example.org")}, catalog.Discovered{})
		},
		"node's state": func(ctx context.Context, c *catalog.Catalog, other bool) error {
			_, err := c.Arrange(ctx, "admin", func(nodes []catalog.Node) ([]catalog.Node, error) {
				nodes[1].State = either(other, catalog.Active, catalog.Draining)
				return nodes, nil
			})
			return err
		},
		"replicas": func(ctx context.Context, c *catalog.Catalog, other bool) error {
			return c.SetReplicas(ctx, "admin", apitypes.Replicas{Replicas: either(other, 1, 2)}, readyNodes(1, 2))
		},
		"certificate": func(ctx context.Context, c *catalog.Catalog, other bool) error {
			return c.RenewCertificate(ctx, "admin", &catalogpb.RenewCertificate{Node: 1, Certificate: fmt.Append(nil, other)})
		},
		"choice of a vault": func(ctx context.Context, c *catalog.Catalog, other bool) error {
			if other {
				return c.AttachVault(ctx, "admin", catalog.Attachment("file:///vault", "id", catalog.NoAllowance))
			}
			return catalog.DeclineVault(ctx, c, "admin")
		},
		"allowance": func(ctx context.Context, c *catalog.Catalog, other bool) error {
			if c.View().Vault == nil {
				return c.AttachVault(ctx, "admin", catalog.Attachment("file:///vault", "id", catalog.NoAllowance))
			}
			_, err := c.SetAllowance(ctx, "admin", either(other, catalog.NoAllowance, catalog.Allowance{}))
			return err
		},
	}
}

func withAdaAndVisits(t *testing.T, release catalog.Release) *catalogtest.Cluster {
	cluster := catalogtest.FoundedBy(t, release, 2, 1, 1)
	c := cluster.Catalog(1)
	must(t, c.AddUser(t.Context(), "admin", "ada", catalog.Analyst, apitypes.NewTokenText(), time.Time{}))
	_, err := c.CreateDataset(t.Context(), "admin", visitsFrom("seen_on"), budget.DefaultSettings())
	must(t, err)
	return cluster
}

func TestNoLateOrderUndoesOneThatAskedForWhatWasSo(t *testing.T) {
	for _, release := range []catalog.Release{catalog.OldestPeer, catalog.ThisRelease} {
		for name, set := range setters() {
			t.Run(fmt.Sprintf("%s under release %d", name, release), func(t *testing.T) {
				t.Parallel()
				cluster := withAdaAndVisits(t, release)
				c := cluster.Catalog(1)
				must(t, set(orderNow(t, c, "first"), c, false))
				late, again := orderNow(t, c, "late"), orderNow(t, c, "again")
				for range 2 { // the second is a retry
					must(t, set(again, c, false))
				}
				cluster.Upgrade(1, catalog.ThisRelease) // a restart forgets nothing of this
				c = cluster.Catalog(1)
				wantCode(t, set(late, c, true), catalog.CodeConflict)
				must(t, set(orderNow(t, c, "anew"), c, true))
			})
		}
	}
}

func TestNoLateDeletionFollowsAnyChangeToItsDataset(t *testing.T) {
	c := withAdaAndVisits(t, catalog.ThisRelease).Catalog(1)
	for name, set := range setters() {
		seen := c.View().Version
		must(t, c.View().Dataset("visits").CheckUnchangedSince(seen))
		if strings.HasPrefix(name, "dataset's") {
			must(t, set(orderNow(t, c, name), c, false))
			wantCode(t, c.View().Dataset("visits").CheckUnchangedSince(seen), catalog.CodeConflict)
		}
	}
}

func TestARestatedSchemaIsNoRevisionAndNeedsNoGuard(t *testing.T) {
	c := withAdaAndVisits(t, catalog.ThisRelease).Catalog(1)
	for range 2 {
		must(t, updateVisits(t.Context(), c, false))
	}
	changes, err := catalog.AllChanges(c)
	must(t, err)
	if last := changes[len(changes)-1]; last.Kind != "restate" || last.Dataset != "visits" || c.View().Dataset("visits").Revision != 0 {
		t.Errorf("the last change is %+v, and the revision %d", last, c.View().Dataset("visits").Revision)
	}
	wantCode(t, updateVisits(t.Context(), c, true), catalog.CodeGuardNeeded)
}

func TestOnlyAClusterOnSeparateMachinesAwaitsAChoiceOfVault(t *testing.T) {
	for _, url := range []string{"https://a.example.org:7400", "http://127.0.0.1:7400"} {
		view := catalog.View{Members: catalog.Members{Nodes: []catalog.Node{{URL: url}}}}
		if got := view.AwaitsChoiceOfVault(); got != strings.HasPrefix(url, "https") {
			t.Errorf("at %s, got %t", url, got)
		}
	}
}
