// Package inject runs a cluster of real processes on this machine, and harms
// their processes, their disks and the network between them.
package inject

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"go.yaml.in/yaml/v3"

	"ration/internal/deploy"
	"ration/internal/testing/audittest"
	"ration/test/faults/record"
)

const loopback = "127.0.0.1"

// Options describe a cluster. It uses two ports for each node and spare, from Port up.
type Options struct {
	Binary, Dir                   string
	Nodes, Shards, Replicas, Port int
	Spares                        int    // how many nodes can be added
	Seed                          uint64 // of the choices in a storm
}

// Cluster is nodes that reach each other only through proxies. They are named by
// ID, from 1. Calls about different nodes may overlap. What goes wrong is
// written to the record, as is a node that stops by itself.
type Cluster struct {
	Options
	URLs  []string
	Token string

	log       *record.Writer
	network   network
	processes []*process // by ID; nil while stopped
	stop      context.CancelFunc

	present   []int            // the nodes that run, or will again
	used      int              // the highest ID so far
	installed []folder         // each configuration as it was first written, by ID
	proxies   []map[int]string // the addresses that each node dials, by ID
	vacancies []func()         // each frees the ports of a node that is not present, by ID
}

type process struct {
	command  *exec.Cmd
	expected atomic.Bool // it was told to end
	ended    chan struct{}
}

// Start configures a cluster as an operator would, and starts its nodes.
func Start(options Options, log *record.Writer) (*Cluster, error) {
	ctx, stop := context.WithCancel(context.Background())
	most := options.Nodes + options.Spares
	c := &Cluster{
		Options: options, log: log, network: newNetwork(most), processes: make([]*process, most+1), stop: stop,
		used: options.Nodes, installed: make([]folder, most+1), proxies: make([]map[int]string, most+1),
		vacancies: make([]func(), most+1),
	}
	command := exec.Command(c.Binary, "init", "--no-vault", "--json", "--dir", c.Dir, "--shards", strconv.Itoa(c.Shards), "--replicas", strconv.Itoa(c.Replicas))
	for node := 1; node <= most; node++ {
		c.URLs = append(c.URLs, "http://"+c.address(node, 0))
		if node <= c.Nodes {
			command.Args, c.present = append(command.Args, c.address(node, 0)), append(c.present, node)
		} else {
			c.vacate(node)
		}
	}
	command.Stderr = os.Stderr
	output, err := command.Output()
	var made struct {
		Token string `json:"admin_token"`
	}
	err = errors.Join(err, json.Unmarshal(output, &made), c.openProxies(ctx))
	for _, node := range c.Others() {
		if err == nil {
			err = c.configure(node)
		}
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	c.Token = made.Token
	for _, node := range c.Others() {
		c.callDiskNew(node, "--found")
		c.Restart(node)
	}
	return c, nil
}

func (c *Cluster) address(node, offset int) string {
	return fmt.Sprint(loopback, ":", c.Port+2*(node-1)+offset)
}

func (c *Cluster) path(folder string, node int) string {
	return filepath.Join(c.Dir, folder, fmt.Sprint("node", node))
}

// openProxies covers the spares too, since a node reads its peers' addresses only when it starts.
func (c *Cluster) openProxies(ctx context.Context) error {
	for node := 1; node <= len(c.URLs); node++ {
		c.proxies[node] = map[int]string{}
		for peer := 1; peer <= len(c.URLs); peer++ {
			if peer == node {
				continue
			}
			address, err := c.network.proxy(ctx, node, peer, c.address(peer, 1))
			if err != nil {
				return err
			}
			c.proxies[node][peer] = address
		}
	}
	return nil
}

func (c *Cluster) configure(node int) error {
	path := filepath.Join(c.path("config", node), "node.yaml")
	text, err := os.ReadFile(path)
	settings, peers := map[string]any{}, c.proxies[node]
	if err := errors.Join(err, yaml.Unmarshal(text, &settings)); err != nil {
		return err
	}
	settings["peers"], settings["url"], settings["data_dir"] = peers, c.URLs[node-1], filepath.Join("..", "..", "data", fmt.Sprint("node", node))
	delete(settings, "tls_certificate")
	delete(settings, "tls_key")
	if text, err = yaml.Marshal(settings); err != nil {
		return err
	}
	err = os.WriteFile(path, text, 0o600)
	c.installed[node] = c.readConfiguration(node)
	return err
}

// Others returns every node but these.
func (c *Cluster) Others(nodes ...int) (others []int) {
	for _, node := range c.present {
		if !slices.Contains(nodes, node) {
			others = append(others, node)
		}
	}
	return others
}

// Close kills the nodes, and leaves their folders.
func (c *Cluster) Close() {
	c.Kill(c.Others()...)
	c.stop()
	for _, free := range c.vacancies {
		if free != nil {
			free()
		}
	}
}

// MendAndAudit ends every cut and pause, starts the stopped nodes, and has both verifiers check the cluster's own receipts.
func (c *Cluster) MendAndAudit(hasLostCharges bool) error {
	c.network.each(c.Others(), c.Others(), func(l *link) { l.cuts.Store(0) })
	c.Signal(syscall.SIGCONT, c.Others()...)
	c.Restart(slices.DeleteFunc(c.Others(), func(node int) bool { return c.processes[node] != nil })...)
	return audittest.Cluster{Binary: c.Binary, Env: c.env(), HasLostCharges: hasLostCharges}.Audit(c.Dir)
}

// Restart starts stopped nodes, and does not wait for them to serve.
func (c *Cluster) Restart(nodes ...int) {
	for _, node := range nodes {
		launcher := deploy.Process{Log: c.path("logs", node) + ".log", Command: []string{c.Binary, "node", "--config", c.path("config", node), "--cores", "2"}}
		command, err := launcher.Start(context.Background())
		if c.log.Fail(err); err != nil {
			continue
		}
		p := &process{command: command, ended: make(chan struct{})}
		c.processes[node] = p
		go func() {
			defer close(p.ended)
			if err := command.Wait(); !p.expected.Load() {
				c.log.Fail(fmt.Errorf("node %d stopped by itself (%v): see %s", node, err, launcher.Log))
			}
		}()
	}
}

// Signal sends a signal to those of the nodes that are running.
func (c *Cluster) Signal(signal syscall.Signal, nodes ...int) {
	for _, node := range nodes {
		if p := c.processes[node]; p != nil {
			_ = p.command.Process.Signal(signal) // one that has died is in the record
		}
	}
}

// Kill ends nodes at once.
func (c *Cluster) Kill(nodes ...int) { c.end(syscall.SIGKILL, nodes) }

func (c *Cluster) end(signal syscall.Signal, nodes []int) {
	var ending sync.WaitGroup
	defer ending.Wait()
	for _, node := range nodes {
		if p := c.processes[node]; p != nil {
			p.expected.Store(true)
			c.Signal(signal, node)
			c.processes[node] = nil
			ending.Go(func() {
				select {
				case <-p.ended:
				case <-time.After(time.Minute):
					c.log.Fail(fmt.Errorf("node %d ignored %v for a minute", node, signal))
					_ = p.command.Process.Signal(syscall.SIGQUIT) // which logs its stacks
					<-p.ended
				}
			})
		}
	}
}

// Cut stops the bytes that some nodes send to others, until heal is called.
func (c *Cluster) Cut(senders, receivers []int) (heal func()) {
	c.network.each(senders, receivers, func(l *link) { l.cuts.Add(1) })
	return func() { c.network.each(senders, receivers, func(l *link) { l.cuts.Add(-1) }) }
}

// Split cuts some nodes off from the rest, both ways.
func (c *Cluster) Split(nodes ...int) (heal func()) {
	out, in := c.Cut(nodes, c.Others(nodes...)), c.Cut(c.Others(nodes...), nodes)
	start := c.log.Now()
	return func() {
		c.log.Add(record.Event{Kind: record.Split, Start: start, Nodes: nodes})
		out()
		in()
	}
}

// Slow delays what a node receives.
func (c *Cluster) Slow(node int, delay time.Duration) (heal func()) {
	add := func(delay time.Duration) {
		c.network.each(c.Others(node), []int{node}, func(l *link) { l.delay.Add(int64(delay)) })
	}
	add(delay)
	return func() { add(-delay) }
}

// reset breaks a node's connections, and loses what is in them.
func (c *Cluster) reset(node int) {
	bump := func(l *link) { l.resets.Add(1) }
	c.network.each(c.Others(node), []int{node}, bump)
	c.network.each([]int{node}, c.Others(node), bump)
}
