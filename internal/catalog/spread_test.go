package catalog_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/catalog/catalogtest"
	"ration/internal/cluster/transport"
	"ration/internal/kv"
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

func TestAClosedCopyTakesNoChange(t *testing.T) {
	cluster := catalogtest.New(t, 2, 1, 1)
	addUser(t, cluster.Catalog(2), "ada")
	must(t, cluster.Catalog(2).Close())
	stored := cluster.Catalog(2).View().Version
	must(t, cluster.Catalog(1).RevokeTokens(t.Context(), "admin", "ada"))
	if version := cluster.Catalog(2).View().Version; version != stored {
		t.Errorf("it shows its peers version %d, and has stored %d", version, stored)
	}
	awaitCode(t, cluster.Open(2), cluster.AdminToken, "")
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

// link delays or fails the replies to a node's calls.
type link struct {
	catalog.Network
	deliver func(ctx context.Context, reply []byte) error
}

func (l link) Call(ctx context.Context, to transport.NodeID, kind transport.Kind, payload []byte) ([]byte, error) {
	reply, err := l.Network.Call(ctx, to, kind, payload)
	return reply, errors.Join(err, l.deliver(ctx, reply))
}

func TestANodeCatchesUpOnAnEntryThatTakesItsLinkSeconds(t *testing.T) {
	cluster := catalogtest.New(t, 2, 1, 1)
	token := addUser(t, cluster.Catalog(2), "ada")
	cluster.Link = func(network catalog.Network) catalog.Network {
		return link{network, func(ctx context.Context, reply []byte) error {
			select {
			case <-time.After(time.Duration(len(reply)) * 2500 * time.Millisecond >> 20):
			case <-ctx.Done():
			}
			return ctx.Err()
		}}
	}
	returned := restart(t, cluster, 2, func(string) error {
		return errors.Join(
			cluster.Catalog(1).ReportLoss(t.Context(), strings.Repeat("x", 1<<20)),
			cluster.Catalog(1).RevokeTokens(t.Context(), "admin", "ada"))
	})
	cluster.Network.Isolate(2, false)
	awaitCode(t, returned, token, catalog.CodeTokenRevoked)
}

// After a pause or a start, the first calls may go over links that are dead.
func TestANodeThatWasAwayAsksAgainBeforeItAcceptsAToken(t *testing.T) {
	cluster := catalogtest.New(t, 2, 1, 1)
	token := addUser(t, cluster.Catalog(2), "ada")
	must(t, cluster.Catalog(2).Close())
	cluster.Network.Isolate(2, true)
	must(t, cluster.Catalog(1).RevokeTokens(t.Context(), "admin", "ada"))
	cluster.Network.Isolate(2, false)
	var calls atomic.Int64
	cluster.Link = func(network catalog.Network) catalog.Network {
		return link{network, func(context.Context, []byte) error {
			if calls.Add(1) <= 8 {
				return transport.ErrUnreachable
			}
			return nil
		}}
	}
	opened := time.Now()
	_, err := cluster.Open(2).Authenticate(token)
	if gaveUp := time.Since(opened) >= 3*time.Second; err == nil && !gaveUp {
		t.Error("the revoked token was accepted")
	}
}

func TestALeaderThatWakesVouchesForNothingUntilItHasCommitted(t *testing.T) {
	cluster := catalogtest.New(t, 1, 1, 1)
	cluster.LoseMajority()
	c := cluster.Catalog(1)
	leader := c.Machine(kv.Memory{})
	leader.Lead(2)
	// Turns are dated in the future, so that a negative age shows which one vouched.
	woke := time.Now().Add(24 * time.Hour)
	probe := leader.Turn(woke)
	leader.Turn(woke.Add(time.Millisecond))
	if c.Age() < 0 || probe == nil {
		t.Fatalf("with no word from a majority, the copy's age is %v and the proposal %q", c.Age(), probe)
	}
	leader.Apply(2, 1, probe)
	leader.Turn(woke.Add(2 * time.Millisecond))
	if c.Age() >= 0 {
		t.Error("a leader that has committed does not vouch for its copy")
	}
}

func TestADamagedMarkIsOverruledByTheMajority(t *testing.T) {
	cluster := catalogtest.New(t, 2, 1, 1)
	token := addUser(t, cluster.Catalog(1), "ada")
	damaged := restart(t, cluster, 2, func(dir string) error {
		return os.WriteFile(dir+".mark", []byte{0, 0, 0, 0, 1, 0, 0, 2}, 0o600)
	})
	cluster.Network.Isolate(2, false)
	awaitCode(t, damaged, token, "")
	awaitCode(t, restart(t, cluster, 2, func(string) error { return nil }), token, "") // cut off, so the mark was mended
}

// An aloof node polls nobody.
type aloof struct{ catalog.Network }

func (aloof) Up(transport.NodeID) bool { return false }

func TestTheGroupTakesBackChangesFromANodeThatItsLeaderDoesNotPoll(t *testing.T) {
	cluster := catalogtest.New(t, 2, 1, 1)
	token := addUser(t, cluster.Catalog(2), "ada")
	must(t, cluster.Catalog(2).Close())
	cluster.Link = func(network catalog.Network) catalog.Network { return aloof{network} }
	cluster.RollBack()
	cluster.Link = nil
	must(t, cluster.Open(2).Confirm(t.Context()))
	awaitCode(t, cluster.Catalog(1), token, "")
}

func TestAForkIsFoundThoughBothHistoriesEndInOneChange(t *testing.T) {
	cluster := catalogtest.New(t, 2, 1, 1)
	addUser(t, cluster.Catalog(2), "ada")
	must(t, cluster.Catalog(2).ReportExposure(t.Context(), 1, 7))
	cluster.Network.Isolate(2, true)
	cluster.RollBack()
	addUser(t, cluster.Catalog(1), "bob")
	must(t, cluster.Catalog(1).ReportExposure(t.Context(), 1, 7))
	cluster.Network.Isolate(2, false)
	for returned := cluster.Catalog(2); !errors.Is(cluster.Stopped(2), catalog.ErrForked); time.Sleep(10 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		err := returned.Confirm(ctx)
		if cancel(); err == nil {
			t.Fatalf("the group has confirmed a copy of another history, whose ada is %+v", returned.View().UserNamed("ada"))
		}
	}
}

// The group that confirms the forked copy is that of the late disks, whose history then yields to another.
func TestACopyThatWasJustSetAsideIsNotSalvagedAgainstItself(t *testing.T) {
	cluster := catalogtest.New(t, 2, 1, 1)
	addUser(t, cluster.Catalog(2), "ada")
	if left := cluster.Catalog(2).SalvageBeforeStopping(); len(left) != 1 {
		t.Errorf("the copies left for the next start to salvage are %q", left)
	}
}
