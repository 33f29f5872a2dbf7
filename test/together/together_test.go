// Package together runs all features at once on real processes under faults, and checks what the clients saw.
//
// The clients and the checker are the Python files beside this one. They know Ration only from its manual.
package together

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"ration/internal/testing/clustertest"
)

var rounds = flag.Int("rounds", 0, "run so many rounds of three minutes of random faults, in place of the short one")

var powerCuts = flag.Bool("power-cuts", false, "with -rounds: also drop unsynced writes, which needs root and loop devices")

var noVault = flag.Bool("no-vault", false, "with -rounds: attach no vault, so that none makes up for a lost write")

// portsOfNodes is a number of nodes that has as many ports as run.py takes.
const portsOfNodes = 7

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestAllFeaturesTogetherKeepThePromisesUnderFaults(t *testing.T) {
	if _, err := exec.LookPath("minio"); err != nil {
		t.Skip("minio is not on PATH")
	}
	if err := exec.CommandContext(t.Context(), "python3", "-c", "import duckdb, pandas, psycopg2").Run(); err != nil {
		t.Skip("there is no python3 with duckdb, pandas and psycopg2")
	}
	folder, err := os.MkdirTemp("", "together") // a round that breaks a rule stays in it
	clustertest.Must(t, err)
	options := []string{"--seconds=0", "--longest=2", "--faults=kill,split,restore_in_outage", "--plant"}
	if *rounds > 0 {
		options = []string{fmt.Sprint("--rounds=", *rounds)}
	}
	if *powerCuts {
		options = append(options, "--power-cuts")
	}
	if *noVault {
		options = append(options, "--no-vault")
	}
	port := fmt.Sprint("--port=", clustertest.FreePort(t, portsOfNodes))
	command := exec.CommandContext(t.Context(), "python3", append([]string{"-B", "run.py", clustertest.Binary(t), folder, port}, options...)...)
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) } // so that it stops its nodes
	command.Stdout, command.Stderr = t.Output(), t.Output()
	clustertest.Must(t, command.Run())
	clustertest.Must(t, os.Remove(folder))
}
