// Package deploy writes the configuration of a cluster's nodes, and runs a
// cluster of processes on one machine.
package deploy

import (
	"cmp"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.yaml.in/yaml/v3"
	"google.golang.org/protobuf/proto"

	"ration/internal/catalog"
	"ration/internal/catalog/catalogpb"
	"ration/internal/cluster/pki"
	"ration/internal/cluster/replica/raftlog"
	"ration/internal/cluster/transport"
	"ration/internal/durable"
	"ration/internal/server/node"
	"ration/internal/vault"
)

// A cluster's folder holds these, and a configuration folder for each node
// under config. A local cluster also keeps data, logs and ManifestFile there.
const (
	secretsFile = "secrets.json"
	// ClientAuthorityFile is what clients of a cluster on separate machines must trust.
	ClientAuthorityFile = "client-ca.pem"
)

// DefaultPort is the first node's port for clients.
const DefaultPort = 7400

const (
	secretsFormat = 1
	// By default a shard survives two failures if there are nodes enough, and otherwise one.
	fewReplicas, manyReplicas = 3, 5
	maxNodes                  = 1000
	maxShards                 = 1000
	maxPort                   = 65535
)

// Shape is what a cluster is founded with. Zeros stand for the defaults.
type Shape struct {
	Shards, Replicas int
	// Vault has no URL if there is none. These two are stored with the nodes, since they can change.
	Vault     vault.Config      `json:"-"`
	Allowance catalog.Allowance `json:"-"`
	// NoVault says that the operator has chosen to have none. The founding entry records it.
	NoVault bool `json:"-"`
}

// Folder is a cluster's folder. Whoever can read it can add nodes and sign receipts.
type Folder struct {
	Dir     string
	secrets secrets
}

type secrets struct {
	Format          int
	Shape           Shape
	Local           bool // all nodes run on this machine, from this folder
	AdminToken      string
	Authority       pki.Authority
	ClientAuthority keyPair // unless Local
	ReceiptKey      ed25519.PrivateKey
	Founding        []byte
}

// Init writes the folder of a new cluster whose nodes run on separate machines.
func Init(dir string, sites []Site, shape Shape) (*Folder, error) {
	return create(dir, sites, shape, false)
}

func defaultReplicas(nodes int) int {
	if nodes >= manyReplicas {
		return manyReplicas
	}
	return min(fewReplicas, nodes)
}

func create(dir string, sites []Site, shape Shape, local bool) (*Folder, error) {
	shape.Shards = cmp.Or(shape.Shards, 1)
	active := len(slices.DeleteFunc(slices.Clone(sites), func(site Site) bool { return site.Spare }))
	shape.Replicas = cmp.Or(shape.Replicas, defaultReplicas(active))
	switch {
	case len(sites) < 1 || len(sites) > maxNodes:
		return nil, fmt.Errorf("a cluster starts with 1 to %d nodes", maxNodes)
	case shape.Shards < 1 || shape.Shards > maxShards:
		return nil, fmt.Errorf("a cluster has 1 to %d shards", maxShards)
	case shape.Replicas < 1 || shape.Replicas > min(catalog.MaxReplicas, active):
		return nil, fmt.Errorf("a shard has 1 to %d replicas, and no more than the %d nodes", catalog.MaxReplicas, active)
	}
	f := &Folder{Dir: dir, secrets: secrets{Format: secretsFormat, Shape: shape, Local: local}}
	var founders []catalog.Node
	for i, site := range sites {
		if err := site.Validate(); err != nil {
			return nil, err
		}
		founders = append(founders, catalog.Node{ID: transport.NodeID(i + 1), URL: f.URL(site), PeerAddress: site.PeerAddress(), Zone: site.Zone})
		if site.Spare {
			founders[i].State, founders[i].Spare = catalog.Draining, true
		}
	}
	if err := f.secrets.generate(founders); err != nil {
		return nil, err
	}
	if err := claimFolder(dir); err != nil {
		return nil, err
	}
	if err := f.foundVault(); err != nil {
		return nil, errors.Join(err, os.Remove(filepath.Join(dir, "config"))) // so that the command can be repeated
	}
	for i, site := range sites {
		if err := f.writeNode(f.ConfigDir(founders[i].ID), founders[i].ID, site, nil); err != nil {
			return nil, err
		}
		if err := f.leaveOrder(founders[i].ID, site, node.Order{Found: true}); err != nil {
			return nil, err
		}
	}
	if !local {
		if err := writeFile(filepath.Join(dir, ClientAuthorityFile), f.secrets.ClientAuthority.CertificatePEM); err != nil {
			return nil, err
		}
	}
	return f, writeJSON(filepath.Join(dir, secretsFile), f.secrets) // last, since it marks the folder as whole
}

// claimFolder fails if a new cluster would replace a file. Of several at once, one succeeds.
func claimFolder(dir string) error {
	taken := func(name string) error {
		return fmt.Errorf("%s already holds a cluster's configuration (%s): choose another folder", dir, name)
	}
	for _, name := range []string{secretsFile, ClientAuthorityFile, ManifestFile} {
		if _, err := os.Lstat(filepath.Join(dir, name)); err == nil {
			return taken(name)
		}
	}
	folder, err := raftlog.MakeFolder(vfs.Default, dir)
	if err != nil {
		return err
	}
	err = os.Mkdir(filepath.Join(dir, "config"), 0o700)
	if errors.Is(err, fs.ErrExist) {
		return taken("config")
	}
	return errors.Join(err, folder.Sync())
}

// Founded returns the catalog as the cluster began.
func (f *Folder) Founded() (*catalog.View, error) {
	founding := new(catalogpb.Entry)
	if err := proto.Unmarshal(f.secrets.Founding, founding); err != nil {
		return nil, err
	}
	return new(catalog.View).Apply(founding)
}

func (s *secrets) generate(founders []catalog.Node) error {
	founding, token, err := catalog.Found(founders, s.Shape.Shards, s.Shape.Replicas)
	if err != nil {
		return err
	}
	s.AdminToken, founding.GetFound().DeclinesVault = token, s.Shape.NoVault
	if s.Founding, err = proto.Marshal(founding); err != nil {
		return err
	}
	if s.Authority, err = pki.NewAuthority(); err != nil {
		return err
	}
	if _, s.ReceiptKey, err = ed25519.GenerateKey(nil); err != nil {
		return err
	}
	if !s.Local {
		s.ClientAuthority, err = newClientAuthority()
	}
	return err
}

// Open reads a cluster's folder. The error is fs.ErrNotExist if it holds none.
func Open(dir string) (*Folder, error) {
	path := filepath.Join(dir, secretsFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf(`%w; give the folder that "ration init" or "ration up" wrote`, err)
	}
	f := &Folder{Dir: dir}
	if json.Unmarshal(text, &f.secrets) != nil || f.secrets.Format != secretsFormat {
		return nil, fmt.Errorf("%s is damaged, or from a newer version of Ration", path)
	}
	return f, nil
}

// AdminToken returns the token that the cluster's first user was given.
func (f *Folder) AdminToken() string { return f.secrets.AdminToken }

// ClusterID returns the name by which the cluster's status calls it.
func (f *Folder) ClusterID() string { return node.ClusterID(f.secrets.ReceiptKey) }

// Local reports whether Up runs the cluster.
func (f *Folder) Local() bool { return f.secrets.Local }

// ConfigDir returns a node's configuration folder.
func (f *Folder) ConfigDir(id transport.NodeID) string {
	return filepath.Join(f.Dir, "config", nodeName(id))
}

func nodeName(id transport.NodeID) string { return fmt.Sprint("node", id) }

// nodes returns the IDs that have a configuration folder, in order, but for
// those that have learned of their removal.
func (f *Folder) nodes() (ids []transport.NodeID, err error) {
	entries, err := os.ReadDir(filepath.Join(f.Dir, "config"))
	for _, entry := range entries {
		var id transport.NodeID
		if _, err := fmt.Sscanf(entry.Name(), "node%d", &id); err == nil && entry.Name() == nodeName(id) && !node.Removed(f.ConfigDir(id)) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids, err
}

// URL returns where clients reach a node at this site.
func (f *Folder) URL(site Site) string {
	if f.Local() {
		return "http://" + site.address(site.Port)
	}
	return "https://" + site.address(site.Port)
}

// HasNode reports whether a node has a configuration folder.
func (f *Folder) HasNode(id transport.NodeID) bool {
	_, err := os.Stat(filepath.Join(f.ConfigDir(id), node.IdentityFile))
	return err == nil
}

// AddNode writes the configuration folder of a node that a running cluster has added, whole
// or not at all. It leaves one that exists, whose keys may be in use.
func (f *Folder) AddNode(id transport.NodeID, site Site, peers map[transport.NodeID]string) error {
	parent, err := raftlog.MakeFolder(vfs.Default, filepath.Dir(f.ConfigDir(id)))
	if err != nil {
		return err
	}
	draft, err := os.MkdirTemp(parent.Path, "new-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(draft)
	if err := f.writeNode(draft, id, site, peers); err != nil {
		return err
	}
	if !f.HasNode(id) {
		if err := f.leaveOrder(id, site, node.Order{}); err != nil {
			return err
		}
	}
	if err := os.Rename(draft, f.ConfigDir(id)); err != nil && !f.HasNode(id) {
		return err
	}
	return parent.Sync()
}

// leaveOrder gives a node on this machine the order for its first start, which the node deletes.
// A node on another machine gets its order there, from "ration disk new".
func (f *Folder) leaveOrder(id transport.NodeID, site Site, order node.Order) error {
	if !site.IsThisMachine() {
		return nil
	}
	return writeJSON(filepath.Join(f.Dir, orderFile(id)), order)
}

func orderFile(id transport.NodeID) string { return filepath.Join("orders", nodeName(id)+".json") }

// writeNode writes a node's configuration to a folder. A node that is not one of the first
// needs the addresses of some peers.
func (f *Folder) writeNode(dir string, id transport.NodeID, site Site, peers map[transport.NodeID]string) error {
	credentials, err := f.secrets.Authority.Issue(uint32(id))
	if err != nil {
		return err
	}
	identity := node.Identity{Format: node.IdentityFormat, Credentials: credentials, ReceiptKey: f.secrets.ReceiptKey, Founding: f.secrets.Founding}
	if err := writeJSON(filepath.Join(dir, node.IdentityFile), identity); err != nil {
		return err
	}
	if err := f.writeVault(dir, peers); err != nil {
		return err
	}
	config := node.DefaultConfig()
	config.URL, config.Peers = f.URL(site), peers
	config.Listen, config.PeerListen = site.address(site.Port), site.PeerAddress()
	if f.Local() {
		config.DataDir, config.PostgresListen = filepath.Join("..", "..", "data", nodeName(id)), site.postgresAddress()
		config.Disks, config.OrderFile = node.TemporaryDisks, filepath.Join("..", "..", orderFile(id))
		return WriteConfig(dir, config)
	}

	if site.IsThisMachine() {
		if config.OrderFile, err = filepath.Abs(filepath.Join(f.Dir, orderFile(id))); err != nil {
			return err
		}
	} else { // a machine's name need not resolve to one of its own interfaces
		config.Listen, config.PeerListen = fmt.Sprint(":", site.Port), fmt.Sprint(":", site.PeerPort)
		config.PostgresListen = fmt.Sprint(":", machinePostgresPort)
	}
	config.DataDir = filepath.Join(node.DataFolder, nodeName(id))
	config.TLSCertificate, config.TLSKey = certificateFile, keyFile
	server, err := f.secrets.ClientAuthority.issue(site.Host)
	if err != nil {
		return err
	}
	return errors.Join(
		writeFile(filepath.Join(dir, config.TLSCertificate), server.CertificatePEM),
		writeFile(filepath.Join(dir, config.TLSKey), server.KeyPEM),
		WriteConfig(dir, config))
}

// WriteConfig replaces the settings in a node's configuration folder.
func WriteConfig(dir string, config node.Config) error {
	text, err := yaml.Marshal(config)
	if err != nil {
		return err
	}
	return writeFile(filepath.Join(dir, node.ConfigFile), text)
}

func writeJSON(path string, value any) error {
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return writeFile(path, append(text, '\n'))
}

// writeFile replaces a file durably, and whole or not at all. Only its owner can read it.
func writeFile(path string, data []byte) error {
	folder, err := raftlog.MakeFolder(vfs.Default, filepath.Dir(path))
	if err != nil {
		return err
	}
	if err := durable.WriteFile(path, data); err != nil {
		return err
	}
	return folder.Sync()
}
