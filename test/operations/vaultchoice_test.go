package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/testing/clustertest"
)

func TestInitNeedsAChoiceOfVault(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "cluster")
	for _, flags := range [][]string{nil, {"--no-vault=false"}, {"--no-vault", "--vault", "file://" + t.TempDir()}} {
		output, err := ration(t, nil, append([]string{"init", "--dir", dir, "127.0.0.1"}, flags...)...).CombinedOutput()
		if _, unwritten := os.Stat(dir); err == nil || unwritten == nil || !strings.Contains(string(output), "a cap twice") {
			t.Errorf("with %q, init said %s", flags, output)
		}
	}
}

func TestAClusterOnSeparateMachinesIsNotHealthyUntilItsVaultIsChosen(t *testing.T) {
	t.Parallel()
	for _, declines := range []bool{true, false} {
		t.Run(fmt.Sprint("declines=", declines), func(t *testing.T) {
			t.Parallel()
			cluster := clustertest.Start(t, clustertest.Options{Nodes: 1, TLS: true, Undecided: true})
			cluster.Run("user", "add", "ada", "--role", "analyst") // it serves meanwhile
			status, err := cluster.Admin.Status(t.Context())
			if err != nil || !strings.Contains(strings.Join(status.Problems, "\n"), "ration vault decline") {
				t.Fatalf("the problems are %q, %v", status.Problems, err)
			}
			if declines {
				cluster.Run("vault", "decline")
				cluster.Stop(1)
				cluster.Restart(1)
				cluster.AwaitHealthy()
			}
			cluster.Run("vault", "attach", "file://"+t.TempDir())
			cluster.AwaitHealthy()
			if err := cluster.Admin.DeclineVault(t.Context()); !apitypes.HasCode(err, catalog.CodeVaultExists) {
				t.Errorf("declining a vault that is attached gives %v", err)
			}
		})
	}
}
