package deploy

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ration/internal/durable"
	"ration/internal/server/node"
)

// ManifestFile is written in a local cluster's folder once the cluster serves.
const ManifestFile = "cluster.json"

// Manifest is the content of ManifestFile.
type Manifest struct {
	AdminToken string    `json:"admin_token"`
	Nodes      []Process `json:"nodes"`
}

// URLs returns every node's URL.
func (m Manifest) URLs() (urls []string) {
	for _, process := range m.Nodes {
		urls = append(urls, process.URL)
	}
	return urls
}

const (
	// patience is how long Up waits for every node and group, before it settles
	// for a cluster that serves in part, so that an operator can look into it.
	patience    = time.Minute
	stopTimeout = 15 * time.Second
)

// Cluster is a running local cluster.
type Cluster struct {
	Manifest
	// Exits tells of each node whose process ends. None is restarted.
	Exits <-chan Exit
	// Degraded says what was still amiss when Up stopped waiting, if anything.
	Degraded error

	hadData bool // some node did, before it started
	lock    *os.File
	stop    context.CancelFunc
	running sync.WaitGroup
}

// ConfigDir returns the node's configuration folder.
func (p Process) ConfigDir() string { return p.configDir }

// Exit is the end of a node's process.
type Exit struct {
	Process
	State *os.ProcessState
}

func (e Exit) Error() string {
	return fmt.Sprintf("node %d ended (%s); its log is %s", e.ID, e.State, e.Log)
}

// Up starts or restarts a local cluster, and returns once it serves.
func Up(ctx context.Context, options Options) (_ *Cluster, err error) {
	if options.Dir, err = filepath.Abs(options.Dir); err != nil {
		return nil, err
	}
	c := &Cluster{stop: func() {}}
	if c.lock, err = lock(options.Dir); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			c.Stop()
		}
	}()
	if err := checkRestore(options); err != nil {
		return nil, err
	}
	folder, err := OpenLocal(options)
	if err != nil {
		return nil, err
	}
	if err := c.start(folder, options.Binary); err != nil {
		return nil, err
	}
	if options.Restore != nil {
		if err := options.Restore(c, !c.hadData); err != nil {
			return nil, err
		}
	}
	if err := c.await(ctx, newStartup(folder.secrets.Shape.Shards), options.Restore != nil); err != nil {
		return nil, err
	}
	if options.Prepare != nil && !errors.Is(c.Degraded, ErrNeedsRestore) {
		if err := options.Prepare(c); err != nil {
			return nil, err
		}
	}
	return c, writeJSON(filepath.Join(folder.Dir, ManifestFile), c.Manifest)
}

// lock keeps a second Up out of a folder until the file is closed.
func lock(dir string) (*os.File, error) {
	if err := durable.MakeFolder(vfs.Default, dir); err != nil {
		return nil, err
	}
	file, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) != nil {
		file.Close()
		return nil, fmt.Errorf(`another "ration up" is running the cluster in %s: stop it first`, dir)
	}
	return file, nil
}

func (c *Cluster) start(folder *Folder, binary string) error {
	processes, err := folder.Processes(binary)
	if err != nil {
		return err
	}
	for _, process := range processes {
		if files, _ := os.ReadDir(process.Dir); len(files) > 0 {
			c.hadData = true
		}
		for _, address := range process.addresses {
			if err := checkFree(address); err != nil {
				return err
			}
		}
	}
	if err := os.Remove(filepath.Join(folder.Dir, ManifestFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}

	var alive context.Context
	alive, c.stop = context.WithCancel(context.Background())
	exits := make(chan Exit, len(processes))
	c.Exits, c.AdminToken = exits, folder.AdminToken()
	for _, process := range processes {
		if process.Postgres != "" && checkFree(process.postgresAddress) != nil {
			process.Postgres = "" // or its clients would send their tokens to another program
		}
		command, err := process.Start(alive)
		if err != nil {
			return err
		}
		c.Nodes = append(c.Nodes, process)
		c.running.Go(func() {
			_ = command.Wait() // ProcessState says the same
			exits <- Exit{process, command.ProcessState}
		})
	}
	return nil
}

// await returns once the cluster serves, or waiting would not make it serve.
// Just after a restore, a node that says that it needs one has only yet to join the new groups.
func (c *Cluster) await(ctx context.Context, seen *startup, restored bool) error {
	giveUp := time.Now().Add(patience)
	for {
		err := seen.poll(ctx, c.Nodes)
		if isFinal := errors.Is(err, ErrNeedsRestore) || errors.Is(err, ErrUnverified); err == nil || isFinal && !restored || time.Now().After(giveUp) {
			c.Degraded = err
			return nil
		}
		select {
		case exit := <-c.Exits:
			if node.Removed(exit.configDir) { // while it was down, and it has only now heard
				c.Nodes = slices.DeleteFunc(c.Nodes, func(p Process) bool { return p.ID == exit.ID })
				continue
			}
			log, _ := os.ReadFile(exit.Log) // the error names the file anyway
			text := strings.TrimSpace(string(log))
			return fmt.Errorf("%w, and ends:\n%s", exit, text[strings.LastIndex(text, "\n")+1:])
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(20 * time.Millisecond):
		}
	}
}

// Stop asks the nodes to stop, kills those that don't, and waits for them all.
func (c *Cluster) Stop() {
	c.stop()
	c.running.Wait()
	c.lock.Close()
}
