package faults

import (
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"ration/internal/testing/audittest"
	"ration/internal/testing/clustertest"
	"ration/test/faults/check"
	"ration/test/faults/inject"
)

var seed = flag.Uint64("seed", rand.Uint64(), "the seed of the storm's choices")

func TestPromisesHoldUnderRandomFaults(t *testing.T) {
	options := inject.Options{Binary: clustertest.Binary(t), Dir: t.TempDir(), Nodes: 5, Shards: 4, Replicas: 3}
	options.Spares, options.Seed = 1, *seed
	t.Logf("the storm has -seed %d", *seed)
	options.Port = clustertest.FreePort(t, options.Nodes+options.Spares)
	defer showLogs(t, filepath.Join(options.Dir, "cluster"))
	clustertest.Must(t, Local(t.Context(), options, Load{Duration: 30 * time.Second, JobsPerSecond: 200}))
	report := requireKept(t, options.Dir)
	if check.Total(report.Faults) == 0 || report.Counts["identical retries"] == 0 || report.Counts["answered from shared tables"] == 0 {
		t.Error("the run tested nothing")
	}

	// The audit is part of the verdict: one dataset's export is moved over another's.
	exports, err := filepath.Glob(filepath.Join(options.Dir, "*.export"))
	clustertest.Must(t, err)
	clustertest.Must(t, os.Rename(exports[1], exports[0]))
	report, err = check.Folder(options.Dir, options.Binary)
	clustertest.Must(t, err)
	if report.Violations["audit_failed"] != 2*len(audittest.Verifiers(options.Binary)) {
		t.Errorf("a wrong export and a missing one gave %v", report.Violations)
	}
}
