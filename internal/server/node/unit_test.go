package node

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"ration/internal/cluster/replica"
	"ration/internal/server/door"
	"ration/internal/store/segmentstore"
)

const unitPath = "../../../deploy/ration.service"

// readUnit returns the systemd unit's text, and its settings by section and name.
func readUnit(t *testing.T) (text string, settings map[string]string) {
	data, err := os.ReadFile(unitPath)
	if err != nil {
		t.Fatal(err)
	}
	section, settings := "", map[string]string{}
	for _, line := range strings.Split(string(data), "\n") {
		name, value, _ := strings.Cut(line, "=")
		if strings.HasPrefix(line, "[") {
			section = line
		}
		settings[section+name] = value
	}
	return string(data), settings
}

func TestTheUnitRestartsForEverUnlessTheNodeStoppedOnPurpose(t *testing.T) {
	_, unit := readUnit(t)
	for name, want := range map[string]string{
		"[Unit]StartLimitIntervalSec":       "0",
		"[Service]Restart":                  "always",
		"[Service]RestartPreventExitStatus": fmt.Sprint(ExitRemoved, ExitOutdated),
	} {
		if unit[name] != want {
			t.Errorf("%s is %q, want %q", name, unit[name], want)
		}
	}
}

func TestTheUnitOutwaitsANodeThatIsStopping(t *testing.T) {
	_, unit := readUnit(t)
	allowed, err := time.ParseDuration(unit["[Service]TimeoutStopSec"] + "s")
	needed := door.FinishTimeout + door.ReplyTimeout + segmentstore.LongestFinish + replica.LongestClose
	if err != nil || allowed < 2*needed { // the stores close too, with no timeout of their own
		t.Errorf("the unit allows %v (%v), and the node's timeouts add up to %v", allowed, err, needed)
	}
}

func TestTheUnitLetsANodeWriteWhereItIsToldTo(t *testing.T) {
	_, unit := readUnit(t)
	_, dir, _ := strings.Cut(unit["[Service]ExecStart"], " --config ")
	// These are the folders that systemd.exec(5) says each setting closes.
	closedBy := map[string][]string{"full": {"/usr", "/boot", "/efi", "/etc"}, "strict": {"/"}}
	closed := append(closedBy[unit["[Service]ProtectSystem"]], "/home", "/root", "/run/user")
	state := filepath.Join("/var/lib", unit["[Service]StateDirectory"])
	opened := append(strings.Fields(unit["[Service]ReadWritePaths"]), state)
	if state != DataFolder {
		t.Errorf("the unit makes %s, and nodes use %s", state, DataFolder)
	}

	written := []string{DataFolder, filepath.Join(dir, removedFile), "/mnt/data/ration"}
	for _, mark := range []string{DefaultConfig().Resolved(dir).MarkFile, "/mnt/other-disk/ration/mark"} {
		written = append(written, mark, mark+catalogMarkSuffix)
	}
	for _, path := range written {
		holds := func(folder string) bool { return within(folder, path) }
		if slices.ContainsFunc(closed, holds) && !slices.ContainsFunc(opened, holds) {
			t.Errorf("a node cannot write %s", path)
		}
	}
}

func TestTheUnitLetsAMarkInMemoryOutliveTheProcess(t *testing.T) {
	_, unit := readUnit(t)
	for _, name := range []string{"RemoveIPC", "DynamicUser", "PrivateIPC", "TemporaryFileSystem", "InaccessiblePaths"} {
		if unit["[Service]"+name] != "" {
			t.Errorf("with %s, /dev/shm may not keep a node's files", name)
		}
	}
}

func TestSystemdAcceptsTheUnit(t *testing.T) {
	if _, err := exec.LookPath("systemd-analyze"); err != nil {
		t.Skip(err)
	}
	text, _ := readUnit(t)
	path := filepath.Join(t.TempDir(), filepath.Base(unitPath))
	text = strings.Replace(text, "/usr/local/bin/ration", "/bin/true", 1) // the program must exist
	if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
	// An unknown setting is only a warning, which names the unit.
	output, err := exec.Command("systemd-analyze", "verify", path).CombinedOutput()
	if err != nil || strings.Contains(string(output), filepath.Base(path)) {
		t.Errorf("%v\n%s", err, output)
	}
}
