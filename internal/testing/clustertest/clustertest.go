// Package clustertest runs clusters of real ration processes for tests.
//
// A package that uses it must call Main from its TestMain.
package clustertest

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"ration/client"
	"ration/client/load"
	"ration/internal/cluster/transport"
	"ration/internal/day"
	"ration/internal/deploy"
	"ration/internal/lab/synth"
	"ration/internal/schema"
	"ration/internal/server/node"
)

// Patience bounds every wait. It only ends a test that has already failed.
const Patience = 2 * time.Minute

var binaryDir string

// Main runs a package's tests, and then deletes the binary that they built.
func Main(m *testing.M) {
	var err error
	if binaryDir, err = os.MkdirTemp("", "ration-binary-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(binaryDir)
	m.Run()
}

var build = sync.OnceValues(func() (string, error) {
	// "go test" caches a result until a file that the test looked at changes, and
	// does not see what a child process reads.
	module, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("finding the module: %w", err)
	}
	for _, source := range []string{"internal", "cmd", "client"} {
		root := filepath.Join(filepath.Dir(string(module)), source)
		_ = filepath.WalkDir(root, func(string, fs.DirEntry, error) error { return nil })
	}
	path := filepath.Join(binaryDir, "ration")
	if output, err := exec.Command("go", "build", "-buildvcs=false", "-o", path, "ration/cmd/ration").CombinedOutput(); err != nil {
		return "", fmt.Errorf("building ration: %w\n%s", err, output)
	}
	return path, nil
})

// Binary returns the path of a ration executable built from this tree.
func Binary(t testing.TB) string {
	t.Helper()
	if binaryDir == "" {
		t.Fatal("call clustertest.Main from TestMain")
	}
	path, err := build()
	Must(t, err)
	return path
}

// Tests take their ports in blocks. These are below the ephemeral range, so no
// outgoing connection takes a port while its node is down.
const (
	firstBlock    = 14000
	portsPerBlock = 128
	blocks        = 140
)

// portRange returns the ports that tests may take. RATION_TEST_PORTS=FIRST-LAST names others, on a shared machine.
func portRange(t testing.TB) (first, last int) {
	setting := os.Getenv("RATION_TEST_PORTS")
	if setting == "" {
		return firstBlock, firstBlock + blocks*portsPerBlock - 1
	}
	if _, err := fmt.Sscanf(setting, "%d-%d", &first, &last); err != nil {
		t.Fatalf("RATION_TEST_PORTS must be FIRST-LAST: %v", err)
	}
	return first, last
}

// FreePort returns the first of enough free ports for this many nodes. They are
// the test's until it ends, even those that it is not using: it listens on the
// first port of their block, which keeps other tests and processes out.
func FreePort(t testing.TB, nodes int) (port int) {
	t.Helper()
	Await(t, func() (err error) { // all packages together can want more blocks than there are
		port, err = claimPorts(t, nodes)
		return err
	})
	return port
}

func claimPorts(t testing.TB, nodes int) (int, error) {
	first, last := portRange(t)
	// A process that another test is starting would keep a probed port open until it runs its program.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	if deploy.PortsOf(nodes) >= portsPerBlock { // a benchmark's cluster, which has the machine to itself
		return deploy.FreePort(nodes, first)
	}
	for _, block := range rand.Perm((last - first + 1) / portsPerBlock) {
		start := first + block*portsPerBlock
		claim, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", start))
		if err != nil {
			continue
		}
		port, err := deploy.FreePort(nodes, start+1)
		if err == nil && port+deploy.PortsOf(nodes) <= start+portsPerBlock {
			t.Cleanup(func() { _ = claim.Close() })
			return port, nil
		}
		_ = claim.Close()
	}
	return 0, fmt.Errorf("no block of ports has room for %d nodes", nodes)
}

// Must ends the test at an error.
func Must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Await polls until check returns nil.
func Await(t testing.TB, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(Patience); ; time.Sleep(50 * time.Millisecond) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting:", err)
		}
	}
}

// Options describe a cluster. Zeros stand for the defaults of "ration up".
type Options struct {
	Nodes, Shards, Replicas int
	// Configure, if set, alters each node's settings before it first starts.
	Configure func(*node.Config)
	// CopyOf, if set, is the folder of a stopped local cluster to carry on from.
	CopyOf fs.FS
	// Down, if set, is a node that does not start until Restart.
	Down int
	// TLS makes the cluster as "ration init" does, so clients must trust Cluster.Authority.
	TLS bool
	// Spares is how many of the last nodes of such a cluster are spares.
	Spares int
	// Undecided leaves such a cluster with no choice about a vault, as releases before 0.6.0 did.
	Undecided bool
	// Vault, if set, is the URL of a new cluster's vault: "file://" and a folder, or from vaulttest.URL. Spaces separate three.
	Vault     string
	Allowance string // as --allowance takes it
}

// Cluster is a local cluster. Its methods name nodes by ID, from 1, and must be
// called from the test's goroutine.
type Cluster struct {
	Dir        string
	AdminToken string
	Authority  string         // the path of the clients' authority, with Options.TLS
	Admin      *client.Client // has every role, and fails over between the first nodes

	// These are for AuditAtEnd. EndsBroken says that the test leaves the cluster unable to serve its admin.
	EndsBroken, HasLostCharges bool

	t         testing.TB
	folder    *deploy.Folder
	processes map[int]*process
}

type process struct {
	deploy.Process
	command *exec.Cmd // nil while it is stopped
}

// Start returns a cluster that serves, and kills it when the test ends. The
// ends of the nodes' logs are printed if the test has failed.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	c := &Cluster{Dir: t.TempDir(), t: t, processes: map[int]*process{}}
	if options.CopyOf != nil {
		Must(t, os.CopyFS(c.Dir, options.CopyOf))
	}
	const spareNodes = 4
	var err error
	local := deploy.Options{
		Dir: c.Dir, Nodes: options.Nodes, Port: FreePort(t, max(3, options.Nodes)+spareNodes),
		Shape: deploy.Shape{Shards: options.Shards, Replicas: options.Replicas},
	}
	addVault(t, options, &local.Shape)
	if options.TLS {
		local.NoVault = options.Vault == "" && !options.Undecided
		c.initSecure(local, options.Spares)
	} else {
		c.folder, err = deploy.OpenLocal(local)
		Must(t, err)
	}
	c.findProcesses()
	for id := range c.processes {
		if options.Configure != nil {
			c.configure(id, options.Configure)
		}
	}
	clear(c.processes) // their folders may have moved
	t.Cleanup(c.end)
	c.findProcesses()
	var urls []string
	for id, p := range c.processes {
		if id != options.Down {
			c.Restart(id)
			urls = append(urls, p.URL)
		}
	}
	c.AdminToken = c.folder.AdminToken()
	c.Admin = c.connect(urls)
	for id := range c.processes {
		if id != options.Down {
			c.AwaitServing(id)
		}
	}
	return c
}

// ConfigDir returns a node's configuration folder.
func (c *Cluster) ConfigDir(id int) string { return c.folder.ConfigDir(transport.NodeID(id)) }

func (c *Cluster) configure(id int, alter func(*node.Config)) {
	config, err := node.ReadConfig(c.ConfigDir(id))
	Must(c.t, err)
	alter(&config)
	Must(c.t, deploy.WriteConfig(c.ConfigDir(id), config))
}

// findProcesses notes the nodes whose configuration is new.
func (c *Cluster) findProcesses() {
	processes, err := c.folder.Processes(Binary(c.t))
	Must(c.t, err)
	for _, p := range processes {
		if c.processes[int(p.ID)] == nil {
			c.processes[int(p.ID)] = &process{Process: p}
		}
	}
}

func (c *Cluster) end() {
	for id, p := range c.processes {
		c.Kill(id)
		if c.t.Failed() {
			log := c.Log(id)
			c.t.Logf("end of %s:\n%s", p.Log, log[max(0, len(log)-3000):])
		}
	}
}

func (c *Cluster) connect(urls []string) *client.Client {
	connected, err := client.New(client.Config{URLs: urls, Token: c.AdminToken, RootCAs: c.Roots(), RetryFor: Patience})
	Must(c.t, err)
	c.t.Cleanup(connected.Close)
	return connected
}

// Node returns a node's URL, folder, command and latest process ID.
func (c *Cluster) Node(id int) deploy.Process { return c.processes[id].Process }

// Through returns the admin's client for one node only.
func (c *Cluster) Through(id int) *client.Client { return c.connect([]string{c.Node(id).URL}) }

// Log returns all that a node has logged.
func (c *Cluster) Log(id int) string {
	log, _ := os.ReadFile(c.Node(id).Log) // missing if the node never started
	return string(log)
}

// Restart starts a node that is stopped, or that "ration cluster add" has just
// added. It does not wait for it to serve.
func (c *Cluster) Restart(id int) {
	c.t.Helper()
	c.findProcesses()
	var err error
	c.processes[id].command, err = c.processes[id].Start(context.Background())
	Must(c.t, err)
}

// Signal sends a signal, such as SIGSTOP or SIGCONT, to a running node. It waits for a stop to take effect.
func (c *Cluster) Signal(id int, signal syscall.Signal) {
	c.t.Helper()
	process := c.processes[id].command.Process
	Must(c.t, process.Signal(signal))
	if signal == syscall.SIGSTOP {
		// On a busy machine, a node's threads run on for a moment, which is enough to accept a request.
		_, err := syscall.Wait4(process.Pid, nil, syscall.WUNTRACED, nil)
		Must(c.t, err)
	}
}

// Wait waits for a node's process to end, and returns its exit code.
func (c *Cluster) Wait(id int) int {
	command := c.processes[id].command
	c.processes[id].command = nil
	defer time.AfterFunc(Patience, func() { _ = command.Process.Kill() }).Stop()
	_ = command.Wait() // ProcessState says the same
	return command.ProcessState.ExitCode()
}

// Kill ends a node at once, if it is running.
func (c *Cluster) Kill(id int) {
	if command := c.processes[id].command; command != nil {
		_ = command.Process.Kill() // it may have ended by itself
		c.Wait(id)
	}
}

// Stop shuts a node down gracefully, and requires it to succeed.
func (c *Cluster) Stop(id int) {
	c.t.Helper()
	c.Signal(id, syscall.SIGTERM)
	if code := c.Wait(id); code != 0 {
		c.t.Fatalf("node %d stopped with exit code %d", id, code)
	}
}

// Reinstall gives a stopped node a new machine, with its configuration as it was first written.
func (c *Cluster) Reinstall(id int) {
	c.t.Helper()
	marks, err := filepath.Glob(filepath.Join(c.folder.ConfigDir(transport.NodeID(id)), "mark*"))
	Must(c.t, err)
	joined, err := filepath.Glob(filepath.Join(c.ConfigDir(id), node.JoinedPrefix+"*"))
	Must(c.t, err)
	for _, path := range append(append(marks, joined...), c.Node(id).Dir) {
		Must(c.t, os.RemoveAll(path))
	}
}

// AwaitServing waits until a node is ready and knows its groups' leaders.
func (c *Cluster) AwaitServing(id int) {
	c.t.Helper()
	if c.Authority != "" {
		_, err := c.Through(id).Holds(c.t.Context())
		Must(c.t, err)
		return
	}
	Await(c.t, func() error { return c.processes[id].CheckServing(c.t.Context()) })
}

// Command returns a ration command that is pointed at the cluster, as its admin.
func (c *Cluster) Command(args ...string) *exec.Cmd {
	var urls []string
	for _, p := range c.processes {
		urls = append(urls, p.URL)
	}
	command := exec.CommandContext(c.t.Context(), Binary(c.t), args...)
	command.Env = append(os.Environ(), "RATION_URL="+strings.Join(urls, ","), "RATION_TOKEN="+c.AdminToken)
	command.Env = append(command.Env, "RATION_CA="+c.Authority)
	return command
}

// Run runs a Command, requires it to succeed, and returns its standard output.
func (c *Cluster) Run(args ...string) string {
	c.t.Helper()
	var complaints bytes.Buffer
	command := c.Command(c.patiently(args)...)
	command.Stderr = &complaints
	output, err := command.Output()
	if err != nil {
		c.t.Fatalf("ration %s: %v\n%s", strings.Join(args, " "), err, &complaints)
	}
	return string(output)
}

// patiently has a command that retries do so for as long as Admin does, unless it is told otherwise.
func (c *Cluster) patiently(args []string) []string {
	const flag = "--retry-for"
	help, _ := c.Command(slices.Concat(args, []string{"--help"})...).Output() // the command itself then fails too
	if slices.Contains(args, flag) || !bytes.Contains(help, []byte(flag+" duration")) {
		return args
	}
	return slices.Concat(args, []string{flag, Patience.String()})
}

// LoadVisits creates a dataset, whose schema is synth.Schema or an altered copy,
// and loads synthetic visits into it.
func (c *Cluster) LoadVisits(s *schema.Schema, spec synth.Spec) day.Range {
	c.t.Helper()
	_, err := c.Admin.CreateDataset(c.t.Context(), schema.Of(s))
	Must(c.t, err)
	return c.LoadMore(s.Name, spec)
}

// LoadMore loads synthetic visits into a dataset that exists, in place of any on their days.
func (c *Cluster) LoadMore(dataset string, spec synth.Spec) day.Range {
	c.t.Helper()
	generator, err := synth.New(spec)
	Must(c.t, err)
	days, path := generator.Days(), filepath.Join(c.t.TempDir(), "visits.csv")
	Must(c.t, generator.WriteFile(path, nil))
	_, err = load.File(c.t.Context(), c.Admin, dataset, path, load.Options{From: days.First, To: days.Last, AllowFewer: true})
	Must(c.t, err)
	return days
}
