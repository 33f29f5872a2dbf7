package catalog_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/catalog/catalogtest"
	"ration/internal/cluster/transport"
)

// awaitCode waits until a token gets this refusal, or none for an empty code.
func awaitCode(t *testing.T, c *catalog.Catalog, token, code string) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		_, err := c.Authenticate(token)
		if refusal, _ := err.(*catalog.Error); err == nil && code == "" || err != nil && refusal.Code == code {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("still %v, want %q", err, code)
		}
	}
}

// restart cuts a node off, lets harm alter its folder, and opens it again.
func restart(t *testing.T, cluster *catalogtest.Cluster, node transport.NodeID, harm func(dir string) error) *catalog.Catalog {
	t.Helper()
	must(t, cluster.Catalog(node).Close())
	cluster.Network.Isolate(node, true)
	must(t, harm(cluster.Dir(node)))
	return cluster.Open(node)
}

func TestARevocationSpreadsWithoutTheGroup(t *testing.T) {
	cluster := catalogtest.New(t, 4, 1, 1)
	token := addUser(t, cluster.Catalog(1), "ada")
	awaitCode(t, cluster.Catalog(4), token, "")
	cluster.Network.Isolate(4, true)
	must(t, cluster.Catalog(1).RevokeTokens(t.Context(), "admin", "ada"))
	cluster.Network.Isolate(1, true) // the group's only member
	cluster.Network.Isolate(4, false)
	awaitCode(t, cluster.Catalog(4), token, catalog.CodeTokenRevoked)
}

func TestANodeThatIsCutOffDoesNotDenyANewToken(t *testing.T) {
	cluster := catalogtest.New(t, 2, 1, 1)
	cluster.Network.Isolate(2, true)
	token := addUser(t, cluster.Catalog(1), "ada")
	awaitCode(t, cluster.Catalog(2), token, catalog.CodeStale)
	awaitCode(t, cluster.Catalog(2), "no token at all", catalog.CodeUnknownToken)
	cluster.Network.Isolate(2, false)
	awaitCode(t, cluster.Catalog(2), token, "")
	awaitCode(t, cluster.Catalog(2), apitypes.NewTokenText(), catalog.CodeUnknownToken)
}

func TestALostOrDamagedCopyAnswersOnlyAfterCatchingUp(t *testing.T) {
	for name, harm := range map[string]func(dir string) error{
		"emptied": os.RemoveAll,
		"damaged": func(dir string) error {
			path := filepath.Join(dir, "entries.2")
			data, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			data[len(data)-1] ^= 1
			return os.WriteFile(path, data, 0o600)
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := catalogtest.New(t, 3, 1, 1)
			err := cluster.Catalog(1).AddToken(t.Context(), "admin", "admin", apitypes.NewTokenText(), never, true)
			must(t, err)
			cluster.LoseMajority()
			restarted := restart(t, cluster, 3, harm)
			restarted.Refresh(t.Context())
			_, err = restarted.Authenticate(cluster.AdminToken)
			wantCode(t, err, catalog.CodeStale)
			cluster.Network.Isolate(3, false)
			awaitCode(t, restarted, cluster.AdminToken, catalog.CodeTokenRevoked)
		})
	}
}

func TestAnOldCopyDoesNotAcceptATokenThatTheNodeHadRefused(t *testing.T) {
	cluster := catalogtest.New(t, 3, 1, 1)
	token := addUser(t, cluster.Catalog(1), "ada")
	awaitCode(t, cluster.Catalog(2), token, "")
	awaitCode(t, cluster.Catalog(3), token, "")
	old := t.TempDir()
	must(t, os.CopyFS(old, os.DirFS(cluster.Dir(3))))
	cluster.Network.Isolate(2, true)
	must(t, cluster.Catalog(1).RevokeTokens(t.Context(), "admin", "ada"))
	restarted := restart(t, cluster, 3, func(dir string) error {
		return errors.Join(os.RemoveAll(dir), os.Rename(old, dir))
	})

	// Node 2 has not heard of the revocation either, and must not vouch for the old copy.
	cluster.Network.Isolate(1, true)
	cluster.Network.Isolate(2, false)
	cluster.Network.Isolate(3, false)
	for range 3 {
		_, err := restarted.Authenticate(token)
		wantCode(t, err, catalog.CodeStale)
	}
	cluster.Network.Isolate(1, false)
	awaitCode(t, restarted, token, catalog.CodeTokenRevoked)
}

// The node's copy was the newest only a moment ago.
func TestANodeThatHasJustBeenCutOffDoesNotDenyANewToken(t *testing.T) {
	cluster := catalogtest.New(t, 2, 1, 1)
	cluster.Catalog(2).Refresh(t.Context())
	cluster.LoseMajority()
	_, err := cluster.Catalog(2).Authenticate(apitypes.NewTokenText())
	wantCode(t, err, catalog.CodeStale)
}

func TestAnHonestRestartNeedsNoPeer(t *testing.T) {
	cluster := catalogtest.New(t, 2, 1, 1)
	token := addUser(t, cluster.Catalog(2), "ada")
	awaitCode(t, restart(t, cluster, 2, func(string) error { return nil }), token, "")
}

func TestNodesThatHearOnlyEachOtherGoStale(t *testing.T) {
	cluster := catalogtest.New(t, 3, 1, 1)
	cluster.StaleAfter = 2 * time.Second
	for _, node := range []transport.NodeID{2, 3} {
		must(t, cluster.Catalog(node).Close())
		awaitCode(t, cluster.Open(node), cluster.AdminToken, "")
	}
	cluster.Network.Isolate(1, true)
	awaitCode(t, cluster.Catalog(2), cluster.AdminToken, catalog.CodeStale)
	cluster.Network.Isolate(1, false)
	awaitCode(t, cluster.Catalog(2), cluster.AdminToken, "")
}
