package restore

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"ration/client"
	"ration/internal/testing/clustertest"
)

func TestMachinesThatBootInAnOutageServeNoOldCopy(t *testing.T) {
	t.Parallel()
	folder := newVaultFolder(t)
	cluster, w := start(t, clustertest.Options{Vault: "file://" + folder})
	ann, err := cluster.Admin.AddUser(t.Context(), client.NewUser{Name: "ann", Roles: []string{"analyst", "auditor"}})
	must(t, err)
	each(nodes, cluster.Kill)
	data, config := backUp(t, filepath.Join(cluster.Dir, "data")), backUp(t, filepath.Join(cluster.Dir, "config"))
	each(nodes, cluster.Restart)
	cluster.Run("user", "revoke", "ann")
	each(nodes, cluster.Kill)
	data()
	config()
	each(nodes, cluster.Reboot)
	mount := breakFolder(t, folder)
	wantNoService := func() {
		t.Helper()
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		if _, err := cluster.Admin.WithToken(ann.Token).Datasets(ctx); err == nil {
			t.Fatal("a revoked token is served")
		}
	}
	for range 2 { // a restart proves nothing about the boot before it
		each(nodes, cluster.Kill)
		each(nodes, cluster.Restart)
		awaitProblem(t, cluster.Admin, "does not vote yet in the catalog, shard 0")
		wantNoService()
	}
	mount()
	awaitProblem(t, cluster.Admin, "the catalog decides nothing")
	wantNoService()
	restore(cluster, "--all")
	w.mustAnswer(cluster, loaded, smallCost)
	wantNoService()
}

// A snapshot with memory is no boot, so only the fence shows it.
func TestANodeWhoseCatalogIsFencedAcceptsNoToken(t *testing.T) {
	t.Parallel()
	cluster, _ := start(t, clustertest.Options{Vault: "file://" + t.TempDir()})
	cluster.EndsBroken = true
	ann, err := cluster.Admin.AddUser(t.Context(), client.NewUser{Name: "ann", Roles: []string{"analyst"}})
	must(t, err)
	each(nodes, cluster.Kill)
	putBack := []func(){backUp(t, filepath.Join(cluster.Dir, "data")), backUp(t, filepath.Join(cluster.Dir, "config"))}
	each(nodes, func(id int) { putBack = append(putBack, clustertest.CopyMemory(t, cluster.ConfigDir(id))) })
	each(nodes, cluster.Restart)
	cluster.Run("user", "revoke", "ann")
	each(nodes, cluster.Kill)
	for _, step := range putBack {
		step()
	}
	each(nodes, cluster.Restart)
	await(t, func() error {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, cluster.Node(1).URL+"/v1/me", nil)
		must(t, err)
		request.Header.Set("Authorization", "Bearer "+ann.Token)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if body, _ := io.ReadAll(response.Body); !strings.Contains(string(body), "was rolled back") || !strings.Contains(string(body), "needs_restore") {
			return fmt.Errorf("the revoked token got %s", body)
		}
		return nil
	})
}

func TestMachinesThatBootInAnOutageServeOnAnOperatorsWord(t *testing.T) {
	t.Parallel()
	folder := newVaultFolder(t)
	cluster, _ := start(t, clustertest.Options{Vault: "file://" + folder})
	each(nodes, cluster.Kill)
	each(nodes, cluster.Reboot)
	breakFolder(t, folder)
	each(nodes, cluster.Restart)
	awaitProblem(t, cluster.Admin, "does not vote yet")
	await(t, func() error {
		if output, err := cluster.Command("disk", "vouch", "--config", cluster.ConfigDir(1), "--all").CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err := cluster.Admin.Users(ctx)
		return err
	})
	_, err := cluster.Admin.Budget(t.Context(), "visits", loaded)
	must(t, err)
}

// The catalog has no leader to vouch for the copy.
func TestANodeThatBootsChecksItsCatalogAgainstTheVault(t *testing.T) {
	t.Parallel()
	cluster, _ := start(t, clustertest.Options{Vault: "file://" + t.TempDir()})
	cluster.EndsBroken = true
	cluster.AwaitMerged(1)
	time.Sleep(2 * time.Second) // for the copy to get the last change
	each(nodes, cluster.Kill)
	cluster.Reboot(1)
	cluster.Restart(1)
	await(t, func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err := cluster.Through(1).Me(ctx)
		return err
	})
}

// The last node has no replica, so all that it waits for is a check of its copy of the catalog.
func TestAWordForAllMachinesReachesOneThatOnlyRefusesTokens(t *testing.T) {
	t.Parallel()
	const spare = 7
	folder := newVaultFolder(t)
	cluster := clustertest.Start(t, clustertest.Options{Nodes: spare, Shards: 1, Replicas: 3, Vault: "file://" + folder})
	for id := 1; id <= spare; id++ {
		cluster.Kill(id)
	}
	cluster.Reboot(spare)
	breakFolder(t, folder)
	cluster.Restart(spare)
	await(t, func() error {
		if output, err := cluster.Command("disk", "vouch", "--config", cluster.ConfigDir(spare), "--all").CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err := cluster.Through(spare).Me(ctx)
		return err
	})
}
