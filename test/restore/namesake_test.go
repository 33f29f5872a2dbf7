package restore

import (
	"strings"
	"testing"

	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/schema"
	"ration/internal/testing/clustertest"
)

func TestADrillShowsNoCostsOfADeletedDataset(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 1, Vault: "file://" + t.TempDir()})
	cluster.Run("vault", "allowance", "0.05")
	declared := synth.Schema()
	declared.Unlock = schema.Immediate
	cluster.LoadVisits(declared, synth.Spec{From: day.Date(2025, 1, 1), Days: 1, Rows: 100})
	cluster.Run("dataset", "delete", "visits", "--yes")
	cluster.LoadVisits(declared, synth.Spec{From: day.Date(2026, 1, 1), Days: 1, Rows: 100})
	cluster.AwaitHealthy()
	if said := cluster.Run("vault", "drill", "--config", cluster.ConfigDir(1)); strings.Contains(said, "2025-01-01") {
		t.Errorf("the drill says %s", said)
	}
}
