package deploy

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"path/filepath"
	"runtime"
	"strconv"

	"ration/internal/cluster/transport"
	"ration/internal/server/node"
)

const (
	loopback     = "127.0.0.1"
	defaultNodes = 3
)

// Options describe a cluster on this machine. A zero stands for the setting
// that the folder has stored, or in a new folder for the default.
type Options struct {
	Dir   string
	Nodes int
	Port  int
	Shape
	Binary string // the ration executable
	// Restore, if set, restores the cluster once the nodes have started.
	// Emptied says that no node had any data.
	Restore func(cluster *Cluster, emptied bool) error
	// Prepare, if set, runs once the cluster serves, and before ManifestFile says so.
	Prepare func(*Cluster) error
}

// localSites gives clients the ports from port up, peers those that follow, and PostgreSQL's clients the next.
func localSites(nodes, port int) (sites []Site) {
	for i := range min(nodes, maxNodes+1) {
		sites = append(sites, Site{Host: loopback, Port: port + i, PeerPort: port + nodes + i})
		if nodes <= mostNodesWithThreePorts && port+3*nodes <= maxPort {
			sites[i].postgresPort = port + 2*nodes + i
		}
	}
	return sites
}

// OpenLocal creates the folder that the options describe, or checks it against them.
func OpenLocal(options Options) (*Folder, error) {
	f, err := Open(options.Dir)
	if errors.Is(err, fs.ErrNotExist) {
		return create(options.Dir, localSites(cmp.Or(options.Nodes, defaultNodes), cmp.Or(options.Port, DefaultPort)), options.Shape, true)
	}
	if err != nil {
		return nil, err
	}
	if err := f.confirmVault(options.Vault); err != nil {
		return nil, err
	}
	ids, configs, err := f.configs()
	switch shape := f.secrets.Shape; {
	case err != nil:
		return nil, err
	case !f.Local():
		return nil, fmt.Errorf(`the cluster in %s runs on separate machines: start each with "ration node"`, f.Dir)
	case cmp.Or(options.Shards, shape.Shards) != shape.Shards || cmp.Or(options.Replicas, shape.Replicas) != shape.Replicas:
		return nil, fmt.Errorf("the cluster in %s was founded with --shards %d and --replicas %d: leave them out, or choose another folder", f.Dir, shape.Shards, shape.Replicas)
	case cmp.Or(options.Nodes, len(ids)) != len(ids):
		return nil, fmt.Errorf(`the cluster in %s has %d nodes: leave --nodes out, and use "ration cluster" to add or drain one`, f.Dir, len(ids))
	}
	for i := range configs {
		if configs[i].Disks == "" { // as releases before 0.4.0 left it
			configs[i].Disks, configs[i].PostgresListen = node.TemporaryDisks, Site{Port: portOf(configs[i].Listen)}.postgresAddress()
			if err := WriteConfig(f.ConfigDir(ids[i]), configs[i]); err != nil {
				return nil, err
			}
		}
	}
	if options.Port != 0 && options.Port != portOf(configs[0].Listen) {
		err = f.move(ids, configs, localSites(len(ids), options.Port))
	}
	return f, err
}

func (f *Folder) configs() (ids []transport.NodeID, configs []node.Config, err error) {
	if ids, err = f.nodes(); err != nil || len(ids) == 0 {
		return nil, nil, fmt.Errorf("%s holds no node's configuration", f.Dir)
	}
	for _, id := range ids {
		config, err := node.ReadConfig(f.ConfigDir(id))
		if err != nil {
			return nil, nil, err
		}
		configs = append(configs, config)
	}
	return ids, configs, nil
}

func portOf(address string) int {
	parsed, _ := netip.ParseAddrPort(address) // a local cluster's addresses are numeric
	return int(parsed.Port())
}

// move gives the nodes of a stopped cluster other ports. The first node goes
// last, so that a move that is interrupted is made again.
func (f *Folder) move(ids []transport.NodeID, configs []node.Config, sites []Site) error {
	peers := map[transport.NodeID]string{}
	for i, site := range sites {
		if err := site.Validate(); err != nil {
			return err
		}
		peers[ids[i]] = site.PeerAddress()
	}
	for i := len(ids) - 1; i >= 0; i-- {
		config, site := configs[i], sites[i]
		config.URL, config.Listen, config.PeerListen, config.Peers = f.URL(site), site.address(site.Port), site.PeerAddress(), peers
		config.PostgresListen = site.postgresAddress()
		if err := WriteConfig(f.ConfigDir(ids[i]), config); err != nil {
			return err
		}
	}
	return nil
}

// NextLocalSite returns the two ports after those that a local cluster uses.
func (f *Folder) NextLocalSite() (Site, error) {
	_, configs, err := f.configs()
	last := 0
	for _, config := range configs {
		last = max(last, portOf(config.Listen), portOf(config.PeerListen), portOf(config.PostgresListen))
	}
	return Site{Host: loopback, Port: last + 1, PeerPort: last + 2}, err
}

// Processes describes the nodes of a local cluster.
func (f *Folder) Processes(binary string) (processes []Process, err error) {
	ids, configs, err := f.configs()
	for i, id := range ids {
		config := configs[i].Resolved(f.ConfigDir(id))
		processes = append(processes, Process{
			ID: id, URL: config.URL, Dir: config.DataDir, Log: filepath.Join(f.Dir, "logs", nodeName(id)+".log"),
			Command: f.nodeCommand(binary, id, len(ids)), Postgres: postgresURL(config),
			configDir: f.ConfigDir(id), addresses: []string{config.Listen, config.PeerListen}, postgresAddress: config.PostgresListen,
		})
	}
	return processes, err
}

// nodeCommand returns the command that runs one of several nodes on this
// machine. Scans get a node's share of the cores, since beyond that they would
// make every Raft message wait in the kernel. The rest of the node may use twice
// its share; with all of them, idle threads would spend the machine spinning.
func (f *Folder) nodeCommand(binary string, id transport.NodeID, nodes int) []string {
	cores := runtime.GOMAXPROCS(0)
	return []string{
		binary, "node", "--config", f.ConfigDir(id),
		"--cores", strconv.Itoa(min(cores, max(2, (2*cores+nodes-1)/nodes))),
		"--scan-cores", strconv.Itoa(max(1, cores/nodes)),
	}
}

// FreePort returns the lowest port, from a given one, at which a new local
// cluster finds all its ports free.
func FreePort(nodes, from int) (int, error) {
	first := from
	for port := from; port <= maxPort; port++ {
		if checkFree(net.JoinHostPort(loopback, strconv.Itoa(port))) != nil {
			first = port + 1
		} else if port-first+1 == PortsOf(nodes) {
			return first, nil
		}
	}
	return 0, fmt.Errorf("there are no %d free ports in a row on %s", PortsOf(nodes), loopback)
}

func checkFree(address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("%w: stop what is using it, or choose other ports with --port", err)
	}
	return listener.Close()
}
