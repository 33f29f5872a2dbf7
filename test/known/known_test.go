// Package known shows the bugs that are still open, on real processes.
//
// Each is a script, cases/NAME.py, that exits with 1 and prints "BUG: ..." if it shows its bug, and with
// 0 and "right: ..." if it does not. lib/lab.py says more. The README links to every one, but for those
// that show a limit of running without a vault, which docs/no-vault.md links to.
//
// The scripts in mended have the same form. Their bugs are fixed, so they must say "right".
package known

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"ration/internal/testing/clustertest"
)

var (
	runSlow  = flag.Bool("slow", false, "also run the cases that are slow")
	runLarge = flag.Bool("large", false, "also run the cases that need a machine to themselves")
)

// A script says in lines of its own how it is to be run.
const (
	// racy is for a bug that rests on a race. Its script may miss the bug, but must reach a verdict in one of racyTries.
	racy = "# known: racy\n"
	// slow is for a script that takes over half a minute, much memory, or root.
	slow = "# known: slow\n"
	// large is for a script that takes minutes of several cores, or freezes disks.
	large = "# known: large\n"
	// movesClocks is for a script that gives a node its own uptime.
	movesClocks = "# known: needs time namespaces\n"
)

// oldCommits is for a script that starts from an earlier release, which is built from the repository's history.
var oldCommits = map[string]string{
	"# known: needs 0.3.0\n": "8ff9a0e", "# known: needs 0.4.0\n": "9f65a2cf", "# known: needs 0.5.0\n": "da5665f5",
	"# known: needs 0.6.0\n": "1f7192b3",
}

const (
	// nodesPerCase gives a script 100 ports.
	nodesPerCase = 50
	longestCase  = 15 * time.Minute
	racyTries    = 3
)

var verdict = regexp.MustCompile(`(?m)^(BUG|right): .*`)

func TestMain(m *testing.M) { clustertest.Main(m) }

func scripts(t *testing.T, folder string) []string {
	paths, err := filepath.Glob(folder + "/*.py")
	clustertest.Must(t, err)
	return paths
}

func read(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	clustertest.Must(t, err)
	return string(text)
}

func TestKnownBugsStillShow(t *testing.T) {
	forEachVerdict(t, "cases", func(t *testing.T, script, said, output string) {
		switch {
		case strings.HasPrefix(said, "BUG"):
			t.Skip("KNOWN ", said)
		case strings.Contains(script, racy):
			t.Skip("it rests on a race, and did not show this time:\n", output)
		default:
			t.Errorf("the bug has gone, so move its script to mended and take it out of the manual: %s", said)
		}
	})
}

func TestMendedBugsStayMended(t *testing.T) {
	forEachVerdict(t, "mended", func(t *testing.T, _, said, output string) {
		if !strings.HasPrefix(said, "right") {
			t.Errorf("the bug is back:\n%s", output)
		}
	})
}

func forEachVerdict(t *testing.T, folder string, judge func(t *testing.T, script, said, output string)) {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("python3 is not on PATH")
	}
	t.Parallel()
	for _, path := range scripts(t, folder) {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".py"), func(t *testing.T) {
			t.Parallel()
			script := read(t, path)
			settings := prepare(t, script)
			output := run(t, path, settings)
			for try := 1; try < racyTries && strings.Contains(script, racy) && !verdict.MatchString(output); try++ {
				t.Logf("try %d reached no verdict:\n%s", try, output)
				output = run(t, path, settings)
			}
			said := verdict.FindString(output)
			if said == "" {
				t.Fatalf("the script could not run:\n%s", output)
			}
			judge(t, script, said, output)
		})
	}
}

// prepare skips a script that is not to run here. It returns what any other needs in its environment.
func prepare(t *testing.T, script string) (settings []string) {
	switch {
	case strings.Contains(script, slow) && !*runSlow:
		t.Skip("it is slow: give -slow")
	case strings.Contains(script, large) && !*runLarge:
		t.Skip("it is large: give -large")
	case strings.Contains(script, movesClocks):
		clustertest.NeedTimeNamespaces(t)
	}
	for line, commit := range oldCommits {
		if strings.Contains(script, line) {
			settings = append(settings, "RATION_PREVIOUS_BIN="+buildOld(t, commit))
		}
	}
	return settings
}

func buildOld(t *testing.T, commit string) (binary string) {
	if exec.Command("git", "cat-file", "-e", commit).Run() != nil {
		t.Skip("this checkout lacks the commit", commit)
	}
	folder := t.TempDir()
	build := exec.Command("sh", "-ec", `git -C ../.. archive "$1" | tar -x -C "$2"; cd "$2"; go build ./cmd/ration`, "sh", commit, folder)
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return filepath.Join(folder, "ration")
}

func run(t *testing.T, path string, settings []string) string {
	ctx, cancel := context.WithTimeout(t.Context(), longestCase)
	defer cancel()
	command := exec.CommandContext(ctx, "python3", "-B", path)
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) } // so that it stops its nodes
	command.Env = append(append(os.Environ(), settings...), "PYTHONPATH=lib", "RATION_SRC=../..", "RATION_BIN="+clustertest.Binary(t),
		fmt.Sprint("PORT=", clustertest.FreePort(t, nodesPerCase)))
	output, _ := command.CombinedOutput() // the verdict says more than the exit code
	return string(output)
}

func TestTheManualListsEveryKnownBug(t *testing.T) {
	bugs, limits := read(t, "../../README.md"), read(t, "../../docs/no-vault.md")+read(t, "../../docs/files.md")
	for _, path := range scripts(t, "cases") {
		if strings.Contains(bugs, "(test/known/"+path+")") == strings.Contains(limits, "(../test/known/"+path+")") {
			t.Errorf("either the README or a page of the manual must link to %s, and not both", path)
		}
	}
}
