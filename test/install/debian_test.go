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

// testDebianPackage installs, upgrades and purges the package in an empty root. Its scripts run, but only on that root.
func testDebianPackage(t *testing.T, file string) {
	skipWithout(t, "dpkg", "systemd-sysusers", "systemd-tmpfiles")
	skipUnlessRoot(t)
	root := t.TempDir()
	for _, folder := range []string{"etc", "var/lib/dpkg"} {
		clustertest.Must(t, os.MkdirAll(filepath.Join(root, folder), 0o755))
	}
	dpkg := func(action, target string) {
		run(t, exec.Command("dpkg", "--root", root, "--log", filepath.Join(root, "dpkg.log"), "--force-script-chrootless", "--force-depends", action, target))
	}
	dpkg("--install", file)

	unit := read(t, root, "usr/lib/systemd/system/ration.service")
	program := filepath.Join(root, regexp.MustCompile(`ExecStart=(\S+)`).FindStringSubmatch(unit)[1])
	manual := filepath.Join(root, "usr/share/doc/ration")
	runDemo(t, program)
	t.Run("Study", func(t *testing.T) { startSite(t, program).runStudy(t, manual) })
	checkManual(t, manual)

	folders := []string{filepath.Join(root, "etc/ration"), filepath.Join(root, "var/lib/ration")}
	for _, folder := range folders {
		if files, err := os.ReadDir(folder); err != nil || len(files) > 0 {
			t.Fatalf("%s should be empty, so that a node waits for an operator's order: %v, %v", folder, files, err)
		}
		clustertest.Must(t, os.WriteFile(filepath.Join(folder, "kept"), []byte("kept"), 0o600))
	}
	dpkg("--install", file) // over an installed package, this takes the steps of an upgrade
	dpkg("--purge", "ration")
	if _, err := os.Stat(filepath.Join(root, "usr/bin/ration")); err == nil {
		t.Error("the purge left the program")
	}
	for _, folder := range folders {
		if files, _ := os.ReadDir(folder); len(files) != 1 || read(t, folder, "kept") != "kept" {
			t.Errorf("%s has changed: %v", folder, files)
		}
		var info syscall.Stat_t
		clustertest.Must(t, syscall.Stat(folder, &info))
		if !strings.Contains(read(t, root, "etc/passwd"), fmt.Sprintf("ration:x:%d:", info.Uid)) || info.Mode&0o777 != 0o700 {
			t.Errorf("%s is not private to the user ration: owner %d, mode %o", folder, info.Uid, info.Mode)
		}
	}
}

// checkManual follows every link from one file to another.
func checkManual(t *testing.T, folder string) {
	link := regexp.MustCompile(`\]\(([^():#\s]+)[#)]`)
	pages, _ := filepath.Glob(filepath.Join(folder, "docs/*.md"))
	for _, page := range append(pages, filepath.Join(folder, "README.md"), filepath.Join(folder, "CHANGELOG.md")) {
		dir, name := filepath.Split(page)
		for _, match := range link.FindAllStringSubmatch(read(t, dir, name), -1) {
			if _, err := os.Stat(filepath.Join(dir, match[1])); err != nil {
				t.Errorf("the packaged %s has a dead link to %s", name, match[1])
			}
		}
	}
}
