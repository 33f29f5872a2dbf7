package restore

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"ration/internal/server/node"
)

// decay zeroes a file, and keeps its length and its time, so that only a read can find it.
func decay(path string) error {
	was, err := os.Stat(path)
	if err == nil {
		err = os.WriteFile(path, make([]byte, was.Size()), 0o600)
	}
	if err != nil {
		return err
	}
	return os.Chtimes(path, was.ModTime(), was.ModTime())
}

func TestAnOverdueScrubIsReportedUntilItHasFoundWhatDecayed(t *testing.T) {
	t.Parallel()
	cluster, w, folder := startWithFolder(t)
	each(nodes, cluster.Kill)
	store, err := node.OpenVault(cluster.ConfigDir(1))
	must(t, err)
	setProgress := func(due time.Time) {
		longAgo := time.Now().AddDate(0, 0, -8).Format(time.RFC3339)
		for _, kind := range []string{"rows", "answers", "logs"} {
			progress := fmt.Appendf(nil, `{"Format": 1, "Began": %q, "Ended": %[1]q, "Due": %q}`, longAgo, due.Format(time.RFC3339))
			must(t, store.Put(t.Context(), "scrub/"+kind, progress))
		}
	}
	setProgress(time.Now().AddDate(0, 0, 1))
	for _, part := range []string{"answers", "segments", "groups/1/state"} {
		spoil(t, filepath.Join(folder, part), decay)
	}
	each(nodes, cluster.Restart)
	for _, kind := range []string{"rows", "answers", "logs"} {
		awaitProblem(t, cluster.Admin, "the vault's "+kind+" is overdue")
	}

	setProgress(time.Now())
	awaitDrill(t, cluster, "can be restored, with")
	cluster.AwaitHealthy()
	checkWholeRestore(t, cluster, w)
}
