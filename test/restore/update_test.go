package restore

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"ration/internal/lab/synth"
	"ration/internal/schema"
	"ration/internal/testing/clustertest"
)

func TestAnUpdateThatChangesNothingIsNotConfirmedOverOneThatWaitsForTheVault(t *testing.T) {
	t.Parallel()
	folder := filepath.Join(t.TempDir(), "vault")
	must(t, os.Mkdir(folder, 0o700))
	cluster := clustertest.Start(t, clustertest.Options{Vault: "file://" + folder})
	cluster.LoadVisits(synth.Schema(), visitsOn(loaded))
	cluster.AwaitHealthy()
	wider := synth.Schema()
	wider.Columns = append(wider.Columns, schema.Column{Name: "urgent", Type: schema.Boolean, Nullable: true})
	must(t, os.Rename(folder, folder+".away"))
	for _, table := range []*schema.Schema{wider, synth.Schema()} {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		_, err := cluster.Admin.UpdateDataset(ctx, schema.Of(table))
		if cancel(); err == nil {
			t.Errorf("an update to %d columns was confirmed without the vault", len(table.Columns))
		}
	}
}
