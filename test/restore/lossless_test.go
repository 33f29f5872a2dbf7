package restore

import (
	"bytes"
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"ration/client"
	"ration/internal/privacy"
	"ration/internal/testing/audittest"
	"ration/internal/testing/clustertest"
)

// The home of a job across shards loses its record just before it charges the job, and the site is then lost.
func TestWithNoAllowanceARestoreUndoesNothingThatWasSaidInAnOutage(t *testing.T) {
	t.Parallel()
	vault := t.TempDir()
	cluster, w := start(t, clustertest.Options{Shards: 2, Vault: "file://" + vault})
	record, away := filepath.Join(vault, "groups/2/record"), filepath.Join(t.TempDir(), "record")
	earlier := filepath.Join(t.TempDir(), "earlier")
	balances := func() []client.Block {
		budget, err := cluster.Admin.Budget(t.Context(), "visits", loaded)
		must(t, err)
		return budget.Blocks
	}
	once, err := client.New(client.Config{URLs: []string{cluster.Node(1).URL}, Token: cluster.AdminToken, RootCAs: cluster.Roots(), RetryFor: -1})
	must(t, err)
	var shown []client.Block
	for { // on a busy machine, the home may notice the outage first
		cluster.AwaitHealthy()
		w.mustAnswer(cluster, loaded, smallCost)
		cluster.Run("audit", "export", "visits", "--out", earlier)
		must(t, os.Rename(record, away))
		reply := w.submit(t.Context(), once, loaded, largeCost, 0)
		if shown = balances(); reply.Status == http.StatusServiceUnavailable && shown[len(shown)-1].Held > 0 {
			break
		}
		if bytes.Contains(reply.Body, []byte(`"finishing"`)) {
			t.Fatalf("a job was charged, and its days show %+v", shown)
		}
		// A write that was under way may have made a later record, which must stay.
		if err := os.Link(away, record); !errors.Is(err, fs.ErrExist) {
			must(t, err)
		}
		must(t, os.Remove(away))
	}
	var partial bytes.Buffer
	if must(t, cluster.Admin.ExportPartialAudit(t.Context(), "visits", &partial)); !bytes.Contains(partial.Bytes(), []byte(`{"type":"absent","shard":1}`)) {
		t.Errorf("an export has a charge that the vault lacks:\n%s", &partial)
	}
	if reply := w.submit(t.Context(), once, late, "0.99999", 0); reply.Status != http.StatusServiceUnavailable {
		t.Errorf("a job whose refusal the vault lacks got %d %s", reply.Status, reply.Body)
	}

	each(nodes, cluster.Kill)
	must(t, os.Rename(away, record))
	loseDisks(t, cluster, nodes...)
	restore(cluster, "--all")
	cluster.AwaitHealthy()
	var answered privacy.Rho
	for _, each := range w.answers {
		answered += each.Charged
	}
	for i, block := range balances() {
		if block.Spent != answered || block.Spent < shown[i].Spent || block.Held != 0 || block.WrittenOff != 0 {
			t.Errorf("the answers cost %s. A day was shown as %+v, and is restored as %+v", answered, shown[i], block)
		}
	}
	w.checkAudit(cluster)
	export := filepath.Join(t.TempDir(), "export")
	cluster.Run("audit", "export", "visits", "--out", export)
	must(t, audittest.Verify(clustertest.Binary(t), export, "--earlier", earlier))
}
