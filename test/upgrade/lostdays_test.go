package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"ration/client/load"
	"ration/internal/lab/synth"
	"ration/internal/testing/clustertest"
)

func TestASmallFileGivesUpNoMigratedRowsThatAreAway(t *testing.T) {
	t.Parallel()
	cluster := startArchive(t, archiveOf(visitsArchives, "0.2.0"))
	awaitNoFiles(t, cluster.Dir, ".block")
	awaitNoFiles(t, cluster.Dir, ".parcel")
	for id := 1; id <= nodes; id++ {
		cluster.Kill(id)
	}
	for _, path := range slices.Concat(filesUnder(cluster.Dir, ".segment"), filesUnder(cluster.Dir, ".manifest")) {
		clustertest.Must(t, os.Remove(path))
	}
	for id := 1; id <= nodes; id++ {
		cluster.Restart(id)
	}
	few, err := synth.New(synth.Spec{From: days.First, Days: days.Len(), Rows: 10, Seed: 1})
	clustertest.Must(t, err)
	path := filepath.Join(t.TempDir(), "few.csv")
	clustertest.Must(t, few.WriteFile(path, nil))
	clustertest.Await(t, func() error {
		_, err := load.File(t.Context(), cluster.Admin, "visits", path, load.Options{From: days.First, To: days.Last, IDForm: "<any>"})
		if err == nil {
			t.Fatal("the file replaced the rows")
		} else if strings.Contains(fmt.Sprint(err), "did not count its rows") {
			return nil
		}
		return err
	})
}
