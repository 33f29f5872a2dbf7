// Package together runs all features at once on real processes under faults, and checks what the clients saw.
//
// The clients and the checker are the Python files beside this one. They know Ration only from its manual.
package together

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"ration/internal/testing/clustertest"
)

var rounds = flag.Int("rounds", 0, "run so many rounds of three minutes of random faults, in place of the short ones")

var options = flag.String("options", "", "with -rounds: more options of run.py, such as --power-cuts, --no-vault or --allowance=0.03")

var shortRounds = map[string]string{
	"default settings":         "--faults=kill,one_of_three_silent,empty_disk,restore_in_outage_with_waiters --plant",
	"an allowance":             "--faults=kill,split,restore_in_outage --plant --stores=1 --allowance=0.03",
	"power cuts with no vault": "--faults=power_cut,power_cut_most,power_cut_all --power-cuts --no-vault",
}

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
	if *rounds > 0 {
		play(t, append(strings.Fields(*options), fmt.Sprint("--rounds=", *rounds)))
		return
	}
	for name, options := range shortRounds {
		t.Run(name, func(t *testing.T) { play(t, strings.Fields("--seconds=0 --longest=2 "+options)) })
	}
}

func needLoopDevices(t *testing.T) {
	const script = `cd "$1"; truncate --size=8M image; mkfs.ext4 -q image; mkdir disk; mount -o loop image disk`
	if output, err := exec.CommandContext(t.Context(), "unshare", "--mount", "sh", "-ec", script, "sh", t.TempDir()).CombinedOutput(); err != nil {
		t.Skipf("this user cannot mount a disk in a file: %v: %s", err, output)
	}
}

func play(t *testing.T, options []string) {
	if slices.Contains(options, "--power-cuts") {
		needLoopDevices(t)
	}
	folder, err := os.MkdirTemp("", "together") // a round that breaks a rule stays in it
	clustertest.Must(t, err)
	port := fmt.Sprint("--port=", clustertest.FreePort(t, portsOfNodes))
	command := exec.CommandContext(t.Context(), "python3", append([]string{"-B", "run.py", clustertest.Binary(t), folder, port}, options...)...)
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) } // so that it stops its nodes
	command.Stdout, command.Stderr = t.Output(), t.Output()
	clustertest.Must(t, command.Run())
	clustertest.Must(t, os.Remove(folder))
}
