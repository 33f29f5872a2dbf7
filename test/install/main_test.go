// Package install tests each way to install Ration, outside the checkout: from a git URL,
// from the Debian package, from the container image with the Kubernetes manifests, and with pip.
package install

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"ration/internal/testing/clustertest"
)

func TestInstalling(t *testing.T) {
	clone := cloneTree(t)
	built := strings.Split(run(t, exec.Command("go", "run", "-C", filepath.Join(clone, "deploy/package"), ".")), "\n")
	debian, image := built[0], built[1]

	t.Run("FromGit", func(t *testing.T) {
		folder := t.TempDir()
		install := exec.Command("go", "install", "-C", clone, "./cmd/ration")
		install.Env = append(os.Environ(), "CGO_ENABLED=0", "GOBIN="+folder)
		run(t, install)
		program := filepath.Join(folder, "ration")
		runDemo(t, program)
		site := startSite(t, program)
		site.runStudy(t, clone)
		t.Run("Python", func(t *testing.T) { testPythonPackage(t, site, clone) })
	})
	t.Run("FromThePackage", func(t *testing.T) { testDebianPackage(t, debian) })
	t.Run("FromTheImage", func(t *testing.T) { testImageInPods(t, image) })
}

// cloneTree commits this tree as it is to a new repository, and returns a clone that is made from its URL.
func cloneTree(t *testing.T) string {
	skipWithout(t, "git")
	// "go test" caches a result until a file that the test looked at changes, and does not see what git reads.
	for _, source := range []string{"../../cmd", "../../deploy", "../../docs", "../../python"} {
		clustertest.Must(t, filepath.WalkDir(source, func(_ string, _ os.DirEntry, err error) error { return err }))
	}
	repository, clone := t.TempDir(), t.TempDir()
	run(t, exec.Command("git", "init", "--bare", repository))
	git := []string{"-C", "../..", "--git-dir", repository, "--work-tree", ".", "-c", "user.name=test", "-c", "user.email=test@example.org"}
	run(t, exec.Command("git", append(git, "add", ".", ":!test")...))
	run(t, exec.Command("git", append(git, "commit", "--message", "Install")...))
	run(t, exec.Command("git", "clone", "file://"+repository, clone))
	return clone
}

func runDemo(t *testing.T, program string) {
	const nodes = 3
	demo := exec.Command(program, "demo", "--dir", "cluster", "--port", fmt.Sprint(clustertest.FreePort(t, nodes)))
	demo.Dir = t.TempDir()
	if output := run(t, demo); !regexp.MustCompile(`emergency +\d+ ± \d+`).MatchString(output) {
		t.Fatalf("the demo printed no answer:\n%s", output)
	}
}

// run returns a command's standard output, and ends the test if the command fails.
func run(t *testing.T, command *exec.Cmd) string {
	t.Helper()
	var complaints strings.Builder
	command.Stderr = &complaints
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s%s", command, err, output, &complaints)
	}
	return string(output)
}

// runBeside starts a node, which must stop cleanly when the test ends.
func runBeside(t *testing.T, node *exec.Cmd) {
	node.Stderr = t.Output()
	clustertest.Must(t, node.Start())
	t.Cleanup(func() {
		_ = node.Process.Signal(syscall.SIGTERM) // if it has ended, Wait says why
		if err := node.Wait(); err != nil {
			t.Error(err)
		}
	})
}

func read(t *testing.T, path ...string) string {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(path...))
	clustertest.Must(t, err)
	return string(text)
}

func skipWithout(t *testing.T, programs ...string) {
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(err)
		}
	}
}

func skipUnlessRoot(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can give files to another user")
	}
}
