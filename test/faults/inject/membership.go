package inject

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// Add adds and starts the next spare node as an operator would. It replaces another, unless that is 0.
func (c *Cluster) Add(replaces int) (node int, err error) {
	node = c.used + 1
	err = c.operate("cluster", "add", "--dir", c.Dir, "--replace", strconv.Itoa(replaces), c.address(node, 0))
	if err != nil {
		return 0, err
	}
	if err := c.configure(node); err != nil {
		return 0, err
	}
	c.used, c.present = node, append(c.present, node)
	c.vacancies[node]()
	c.callDiskNew(node)
	c.Restart(node)
	return node, nil
}

// RaiseReplicas starts the move to more replicas, as an operator would.
func (c *Cluster) RaiseReplicas(replicas int) error {
	return c.operate("cluster", "replicas", strconv.Itoa(replicas))
}

// Remove removes a node that is draining, and waits for it to stop by itself if it runs.
func (c *Cluster) Remove(node int) error {
	running := c.processes[node]
	if running != nil {
		running.expected.Store(true)
	}
	if err := c.operate("cluster", "remove", "--wait", "5m", strconv.Itoa(node)); err != nil {
		return err
	}
	if running != nil {
		select {
		case <-running.ended:
		case <-time.After(time.Minute):
			return fmt.Errorf("node %d still runs a minute after its removal", node)
		}
	}
	c.Discard(node)
	return nil
}

// Discard kills a node for good.
func (c *Cluster) Discard(node int) {
	c.Kill(node)
	c.present = c.Others(node)
	if c.vacancies[node] == nil {
		c.vacate(node)
	}
}

func (c *Cluster) env() []string {
	return append(os.Environ(), "RATION_URL="+strings.Join(c.URLs, ","), "RATION_TOKEN="+c.Token)
}

func (c *Cluster) operate(arguments ...string) error {
	command := exec.Command(c.Binary, arguments...)
	command.Env = c.env()
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("ration %s: %w: %s", strings.Join(arguments, " "), err, output)
	}
	return nil
}

// vacate holds the ports of a node that is not there, and hangs up on callers. The other
// nodes and the clients still dial them, and must not reach some other program.
func (c *Cluster) vacate(node int) {
	var listeners []net.Listener
	for _, address := range []string{c.address(node, 0), c.address(node, 1)} {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			c.log.Fail(err)
			continue
		}
		listeners = append(listeners, listener)
		go hangUpOnAll(listener)
	}
	c.vacancies[node] = func() {
		// A process that is being started would keep the ports open until it runs its program.
		syscall.ForkLock.RLock()
		defer syscall.ForkLock.RUnlock()
		for _, listener := range listeners {
			listener.Close()
		}
		c.vacancies[node] = nil
	}
}

func hangUpOnAll(listener net.Listener) {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		connection.Close()
	}
}
