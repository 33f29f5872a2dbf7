package operations

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"ration/client"
	"ration/internal/deploy"
	"ration/internal/server/node"
	"ration/internal/testing/clustertest"
)

// ration returns a command that runs outside the checkout, as an installed binary would.
func ration(t *testing.T, environment []string, args ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), clustertest.Binary(t), args...)
	command.Dir, command.Env = t.TempDir(), append(os.Environ(), environment...)
	return command
}

// background starts a command, and returns what stops it and gives its output.
func background(t *testing.T, command *exec.Cmd) (stop func() string) {
	var output bytes.Buffer
	command.Stdout, command.Stderr = &output, &output
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	must(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	return func() string {
		must(t, errors.Join(command.Cancel(), command.Wait()))
		return output.String()
	}
}

func up(t *testing.T, dir string, args ...string) (manifest deploy.Manifest, stop func() string) {
	path := filepath.Join(dir, deploy.ManifestFile)
	os.Remove(path)
	stop = background(t, ration(t, nil, append([]string{"up", "--dir", dir}, args...)...))
	clustertest.Await(t, func() error {
		text, err := os.ReadFile(path)
		return errors.Join(err, json.Unmarshal(text, &manifest))
	})
	return manifest, stop
}

func connect(t *testing.T, manifest deploy.Manifest) *client.Client {
	connected, err := client.New(client.Config{URLs: manifest.URLs(), Token: manifest.AdminToken})
	must(t, err)
	t.Cleanup(connected.Close)
	return connected
}

func TestTheDemoAnswersAndItsClusterRestarts(t *testing.T) {
	dir := t.TempDir()
	output, err := ration(t, nil, "demo", "--dir", dir, "--port", fmt.Sprint(clustertest.FreePort(t, 3))).CombinedOutput()
	if err != nil || !strings.Contains(string(output), "telehealth") {
		t.Fatalf("%v\n%s", err, output)
	}

	// On other ports, as after copying the folder to another machine.
	manifest, stop := up(t, dir, "--port", fmt.Sprint(clustertest.FreePort(t, 3)))
	var advice []string
	for line := range strings.Lines(string(output)) {
		if strings.HasPrefix(line, "  ration ") || strings.HasPrefix(line, "  export ") && !strings.Contains(line, "RATION_URL") {
			advice = append(advice, line)
		}
	}
	shell := exec.Command("sh", "-ec", strings.Join(advice, ""))
	shell.Env = []string{"PATH=" + os.Getenv("PATH"), "RATION_URL=" + manifest.Nodes[0].URL}
	if output, err := shell.CombinedOutput(); err != nil || !strings.Contains(string(output), "R12") || !strings.Contains(string(output), "LEADER") {
		t.Fatalf("following %q: %v\n%s", advice, err, output)
	}
	clustertest.Await(t, func() error {
		_, listed := get(t, manifest.Nodes[0].URL+"/v1/node-urls", manifest.AdminToken)
		if !strings.Contains(listed, strings.Join(manifest.URLs(), `","`)) {
			return fmt.Errorf("the nodes are at %q, and not at %s", manifest.URLs(), listed)
		}
		return nil
	})
	jobs, err := connect(t, manifest).Jobs(t.Context(), "", 10)
	if err != nil || len(jobs.Jobs) != 2 {
		t.Errorf("the jobs are %+v and %v, want the demo's and the advised one", jobs, err)
	}
	stop()
}

func TestTheDemoOverwritesNothing(t *testing.T) {
	own := filepath.Join(t.TempDir(), "visits.csv")
	must(t, os.WriteFile(own, []byte("mine"), 0o600))
	said, err := ration(t, nil, "demo", "--dir", filepath.Dir(own), "--port", fmt.Sprint(clustertest.FreePort(t, 3))).CombinedOutput()
	if text, _ := os.ReadFile(own); err == nil || string(text) != "mine" {
		t.Errorf("the file has %d bytes, after %v: %s", len(text), err, said)
	}
}

// isRunning is false once a node's process has been waited for, though a busy machine may give its ID to another.
func isRunning(process deploy.Process) bool {
	command, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", process.PID)) // empty while it is ending
	return err == nil && (len(command) == 0 || string(command) == strings.Join(process.Command, "\x00")+"\x00")
}

func TestUp(t *testing.T) {
	dir, port := t.TempDir(), clustertest.FreePort(t, 3)
	manifest, stop := up(t, dir, "--port", fmt.Sprint(port))
	if output, err := ration(t, nil, "up", "--dir", dir).CombinedOutput(); err == nil || !strings.Contains(string(output), "stop it first") {
		t.Errorf("a second up gave %s", output)
	}
	last := manifest.Nodes[2]
	if want := fmt.Sprint("http://127.0.0.1:", port+2); last.URL != want {
		t.Errorf("the last node is at %s, want %s", last.URL, want)
	}

	if !isRunning(last) {
		t.Fatalf("the manifest does not name the process of %+v", last)
	}
	must(t, syscall.Kill(last.PID, syscall.SIGKILL))
	clustertest.Await(t, func() error {
		if isRunning(last) {
			return errors.New("the node lives")
		}
		return os.RemoveAll(last.Dir)
	})
	stopNode := background(t, ration(t, nil, last.Command[1:]...))
	if output, err := ration(t, []string{"RATION_URL=" + last.URL, "RATION_TOKEN=" + manifest.AdminToken}, "status", "--wait", "2m").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	stopNode()

	if output := stop(); !strings.Contains(output, "node 3 ended") || strings.Contains(output, manifest.AdminToken) {
		t.Errorf("up said %s", output)
	}
	if isRunning(manifest.Nodes[0]) {
		t.Error("a node outlived up")
	}
}

func TestUpListsNoPostgreSQLAddressThatAnotherProgramHolds(t *testing.T) {
	const nodes = 2
	port := clustertest.FreePort(t, nodes)
	other, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port+2*nodes))
	must(t, err)
	defer other.Close()
	manifest, stop := up(t, t.TempDir(), "--nodes", fmt.Sprint(nodes), "--replicas", "1", "--port", fmt.Sprint(port))
	if taken, free := manifest.Nodes[0].Postgres, manifest.Nodes[1].Postgres; taken != "" || free == "" {
		t.Errorf("the manifest lists %q and %q", taken, free)
	}
	stop()
}

func TestInitServesClientsOverTLSOnly(t *testing.T) {
	port, args := clustertest.FreePort(t, 3), []string{"init", "--no-vault", "--json", "--dir", t.TempDir()}
	for i := range 3 {
		args = append(args, fmt.Sprintf("127.0.0.1:%d@zone%d", port+2*i, i))
	}
	output, err := ration(t, nil, args...).Output()
	must(t, err)
	var plan struct {
		Token string `json:"admin_token"`
		CA    string
		Nodes []struct{ URL, Config string }
	}
	must(t, json.Unmarshal(output, &plan))
	for _, each := range plan.Nodes {
		config, err := node.ReadConfig(each.Config)
		must(t, err)
		config.DataDir = t.TempDir()
		must(t, deploy.WriteConfig(each.Config, config))
		defer background(t, ration(t, nil, "node", "--config", each.Config))()
	}
	environment := []string{"RATION_URL=" + plan.Nodes[0].URL, "RATION_TOKEN=" + plan.Token}
	if output, err := ration(t, environment, "status", "--wait", "2m", "--retry-for", "2m", "--ca", plan.CA).CombinedOutput(); err != nil || !strings.Contains(string(output), "zone2") {
		t.Fatalf("%v\n%s", err, output)
	}
	if output, err := ration(t, environment, "status").CombinedOutput(); err == nil {
		t.Errorf("without the authority: %s", output)
	}
	if status, _ := get(t, fmt.Sprintf("http://127.0.0.1:%d/healthz", port), ""); status != http.StatusBadRequest {
		t.Errorf("plain HTTP got %d", status)
	}
	if output, err := ration(t, nil, args...).CombinedOutput(); err == nil {
		t.Errorf("init overwrote a cluster's keys: %s", output)
	}
}

func TestTheListOfURLsFollowsANodesConfiguration(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	awaitListed := func(url string) {
		clustertest.Await(t, func() error {
			if _, listed := get(t, cluster.Node(1).URL+"/v1/node-urls", cluster.AdminToken); !strings.Contains(listed, url) {
				return fmt.Errorf("the list is %s", listed)
			}
			return nil
		})
	}
	first := cluster.Node(2).URL
	awaitListed(first)
	cluster.Stop(2)
	second := strings.Replace(first, "127.0.0.1", "localhost", 1)
	path := filepath.Join(cluster.ConfigDir(2), node.ConfigFile)
	text, err := os.ReadFile(path)
	must(t, err)
	must(t, os.WriteFile(path, []byte(strings.Replace(string(text), first, second, 1)), 0o600))
	cluster.Restart(2)
	awaitListed(second)
}
