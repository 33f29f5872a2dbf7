// Package clients tests the command line, the R example and the manual's
// examples against a cluster of real processes.
package clients

import (
	"os/exec"
	"testing"

	"ration/client"
	"ration/internal/lab/synth"
	"ration/internal/schema"
	"ration/internal/testing/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// startCluster returns a cluster with visits for December 2026.
func startCluster(t *testing.T) *clustertest.Cluster { return startClusterWith(t, synth.Schema()) }

func startClusterWith(t *testing.T, visits *schema.Schema) *clustertest.Cluster {
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 3, Shards: 2})
	cluster.LoadVisits(visits, synth.Spec{From: client.Date(2026, 12, 1), Days: 31, Rows: 31_000, Seed: 1})
	return cluster
}

// skipWithout skips the test unless a command succeeds.
func skipWithout(t *testing.T, program string, args ...string) {
	if err := exec.Command(program, args...).Run(); err != nil {
		t.Skipf("%s %q: %v", program, args, err)
	}
}
