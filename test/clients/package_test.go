package clients

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"ration/internal/testing/clustertest"
)

func TestThePythonPackageInstallsAndRuns(t *testing.T) {
	skipWithout(t, "python3", "-c", "import pandas, pip, setuptools")
	skipWithout(t, "git", "--version")
	cluster := startCluster(t)
	run := func(program string, arguments ...string) {
		t.Helper()
		if output, err := exec.Command(program, arguments...).CombinedOutput(); err != nil {
			t.Fatalf("%s %q: %v\n%s", program, arguments, err, output)
		}
	}
	// A repository of its own holds the package as it is in this tree, committed or not.
	repository, wheels := t.TempDir(), t.TempDir()
	clustertest.Must(t, os.CopyFS(filepath.Join(repository, "python"), os.DirFS("../../python")))
	run("git", "-C", repository, "init")
	run("git", "-C", repository, "add", ".")
	run("git", "-C", repository, "-c", "user.name=test", "-c", "user.email=test@example.org", "commit", "-m", "Package")

	// Nothing is fetched: the build's tools and pandas are those already installed.
	pip := func(command string, arguments ...string) {
		t.Helper()
		offline := []string{"-m", "pip", command, "--no-index", "--no-deps", "--no-build-isolation", "--no-cache-dir"}
		run("python3", append(offline, arguments...)...)
	}
	pip("wheel", "--wheel-dir", wheels, filepath.Join(repository, "python"))
	built, _ := filepath.Glob(filepath.Join(wheels, "*.whl"))
	if len(built) != 1 {
		t.Fatalf("built %q", built)
	}
	for _, source := range []string{built[0], "git+file://" + repository + "#subdirectory=python"} {
		installed := t.TempDir()
		pip("install", "--target", installed, source)
		_, err := os.Stat(filepath.Join(installed, "ration", "py.typed"))
		clustertest.Must(t, err)
		expectAnswer(t, []string{"python3", "-c", pythonQuery},
			"PYTHONPATH="+installed, "RATION_URL="+cluster.Node(1).URL, "RATION_TOKEN="+cluster.AdminToken, forever)
	}
}
