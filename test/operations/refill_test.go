package operations

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"ration/client"
	"ration/internal/catalog"
	"ration/internal/testing/clustertest"
)

func TestAnswersCountAsLostOnlyIfTheVaultLacksThemToo(t *testing.T) {
	t.Parallel()
	vault := t.TempDir()
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 1, Vault: "file://" + vault})
	answered{t, loadVisits(t, cluster), map[string]*client.Job{}}.ask(cluster.Admin, "job")
	clustertest.Await(t, func() error {
		_, err := os.Stat(filepath.Join(vault, "answers"))
		return err
	})
	cluster.AwaitHealthy()
	loseAnswers := func(folders ...string) {
		cluster.Stop(1)
		for _, folder := range folders {
			must(t, os.RemoveAll(filepath.Join(folder, "answers")))
		}
		cluster.Restart(1)
	}

	loseAnswers(cluster.Node(1).Dir)
	clustertest.Await(t, func() error {
		status, err := cluster.Admin.Status(t.Context())
		acknowledged, _ := cluster.Admin.AcknowledgeRollbacks(t.Context()) // which fails if nothing is lost
		if said := fmt.Sprint(status.Problems, acknowledged.Losses); strings.Contains(said, catalog.LostAnswers) {
			t.Fatal("the vault has the answer, and the cluster says:", said)
		}
		if !status.Healthy {
			return fmt.Errorf("the problems are %q: %w", status.Problems, err)
		}
		return nil
	})

	clustertest.Await(t, func() error { // restarts that come too fast would never let the job give up its seed
		if _, metrics := get(t, cluster.Node(1).URL+"/metrics", cluster.AdminToken); !strings.Contains(metrics, "\nration_jobs_unfinished 0\n") {
			return errors.New("the job still has its seed")
		}
		return nil
	})
	clustertest.Await(t, func() (outcome error) {
		loseAnswers(cluster.Node(1).Dir, vault)
		clustertest.Await(t, func() error {
			status, err := cluster.Admin.Status(t.Context())
			if status.Healthy {
				outcome = errors.New("the answer is back, as if its job still had its seed")
			} else if !strings.Contains(fmt.Sprint(status.Problems), catalog.LostAnswers+": 1,") {
				return fmt.Errorf("the problems are %q: %w", status.Problems, err)
			}
			return nil
		})
		return outcome
	})
	acknowledgeUntilHealthy(t, cluster)
}
