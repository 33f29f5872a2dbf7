package node

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"time"

	"go.yaml.in/yaml/v3"

	"ration/internal/cluster/pki"
	"ration/internal/cluster/transport"
	"ration/internal/format"
)

// The files in a node's configuration folder, which is never its data folder.
const (
	ConfigFile   = "node.yaml"
	IdentityFile = "identity.json"
	removedFile  = "removed" // empty; written by a node that has left the cluster
	// JoinedPrefix and a cluster's ID name an empty file that the node writes once that cluster is founded.
	JoinedPrefix = "joined."
)

// DataFolder holds the data of nodes on separate machines, unless an operator moves it.
const DataFolder = "/var/lib/ration"

// catalogMarkSuffix names the catalog's mark, which lies beside Config.MarkFile.
const catalogMarkSuffix = ".catalog"

// A DiskKind says what a node makes of an empty disk.
type DiskKind string

const (
	// LastingDisks may be mounted late, so the node waits.
	LastingDisks DiskKind = "lasting"
	// TemporaryDisks never come back, so an empty one is a new one.
	TemporaryDisks DiskKind = "temporary"
)

// Config is what an operator may edit. Relative paths start at the
// configuration folder.
type Config struct {
	DataDir string `yaml:"data_dir"`
	// MarkFile records how far DataDir had got, so that an empty or old one is noticed.
	MarkFile string `yaml:"mark_file"`
	// Disks says whether an empty DataDir or a missing MarkFile needs an operator's Order. Unless set, it is LastingDisks.
	Disks DiskKind `yaml:"disks,omitempty"`
	// NeverRolledBack is an operator's word, for every boot, that this machine is never restored from a snapshot or a backup.
	NeverRolledBack bool `yaml:"never_rolled_back,omitempty"`
	// OrderFile may hold an Order as JSON, which the node carries out and deletes.
	OrderFile string `yaml:"order_file,omitempty"`

	URL            string `yaml:"url"`
	Listen         string `yaml:"listen"`
	TLSCertificate string `yaml:"tls_certificate,omitempty"`
	TLSKey         string `yaml:"tls_key,omitempty"`
	// PostgresListen is where the node speaks PostgreSQL's protocol, if anywhere.
	PostgresListen string `yaml:"postgres_listen,omitempty"`

	PeerListen string `yaml:"peer_listen"`
	// Peers overrides the catalog's addresses, and adds nodes that it doesn't know yet.
	Peers map[transport.NodeID]string `yaml:"peers,omitempty"`

	// ReplaceAfter is how long a node may be silent before others take over its share.
	ReplaceAfter time.Duration `yaml:"replace_after"`
	// CatalogStaleAfter bounds the life of a revoked token on a node that is cut off.
	// It also makes jobs depend on the catalog, so the default is 0, which is no bound.
	CatalogStaleAfter time.Duration `yaml:"catalog_stale_after"`
	// MemoryMiB is the memory that the node may use. 0 is all of its machine's or container's.
	MemoryMiB uint32 `yaml:"memory_mib"`
	// UserStorageMiBPerDay bounds what one user's jobs may store through this node. 0 is the default.
	UserStorageMiBPerDay uint32 `yaml:"user_storage_mib_per_day"`
	// BlockMemoryMiB bounds the blocks kept in memory. 0 is half of the node's.
	BlockMemoryMiB uint32 `yaml:"block_memory_mib"`
	// SecurityLogMiB and SecurityLogDays bound the security log. 0 is the default.
	SecurityLogMiB  uint32     `yaml:"security_log_mib,omitempty"`
	SecurityLogDays uint16     `yaml:"security_log_days,omitempty"`
	LogLevel        slog.Level `yaml:"log_level"`
}

// DefaultConfig returns the settings that don't depend on the machine.
func DefaultConfig() Config {
	return Config{MarkFile: "mark", ReplaceAfter: 10 * time.Minute}
}

// The formats of IdentityFile, which have one layout.
const (
	identityWithoutOwner = 1 // its node may have data from before a data_dir named its owner
	// IdentityFormat is that of a node whose data_dir has always named its owner.
	IdentityFormat = 2
)

// Identity is what makes a process a certain node of a certain cluster. It is
// secret, and never changes.
type Identity struct {
	Format      int
	Credentials pki.Credentials    // for the links between nodes; they name the node
	ReceiptKey  ed25519.PrivateKey // the cluster's first; the catalog has the later ones
	Founding    []byte             // the catalog's first entry
}

// ClusterID names a cluster by the first key that signed its receipts.
func ClusterID(receiptKey ed25519.PrivateKey) string {
	return hex.EncodeToString(receiptKey.Public().(ed25519.PublicKey))
}

// ReadConfig reads a configuration folder's ConfigFile, as it is written.
func ReadConfig(dir string) (Config, error) {
	path := filepath.Join(dir, ConfigFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return Config{}, fmt.Errorf(`%w; "ration init" writes a node's configuration folder`, err)
	}
	config := DefaultConfig()
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	if err = decoder.Decode(&config); err == nil {
		err = config.Resolved(dir).validate(dir)
	}
	if err != nil {
		return Config{}, fmt.Errorf("%s: %w", path, err)
	}
	return config, nil
}

// Resolved returns c with paths that don't depend on the configuration folder.
func (c Config) Resolved(dir string) Config {
	for _, path := range []*string{&c.DataDir, &c.MarkFile, &c.OrderFile, &c.TLSCertificate, &c.TLSKey} {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(dir, *path)
		}
	}
	return c
}

func (c Config) validate(dir string) error {
	host, _, err := net.SplitHostPort(c.Listen)
	postgresHost, _, postgresErr := net.SplitHostPort(c.PostgresListen)
	switch {
	case c.DataDir == "" || c.MarkFile == "" || c.PeerListen == "" || err != nil:
		return errors.New("data_dir, mark_file, listen and peer_listen are needed, the last two as HOST:PORT")
	case within(c.DataDir, c.MarkFile) || within(c.DataDir, dir):
		return errors.New("mark_file and the configuration must be outside data_dir, or the loss of data_dir could go unnoticed")
	case c.Disks != "" && c.Disks != LastingDisks && c.Disks != TemporaryDisks:
		return fmt.Errorf("disks is %s or %s", LastingDisks, TemporaryDisks)
	case c.OrderFile != "" && within(dir, c.OrderFile):
		return errors.New("order_file must be outside the configuration folder, or each copy of that would repeat the order")
	case (c.TLSCertificate == "") != (c.TLSKey == ""):
		return errors.New("set both tls_certificate and tls_key")
	case c.TLSCertificate == "" && !net.ParseIP(host).IsLoopback():
		return fmt.Errorf("plain HTTP is served on loopback only, and %s is not: set tls_certificate and tls_key, or listen on 127.0.0.1", c.Listen)
	case c.PostgresListen != "" && (postgresErr != nil || c.TLSCertificate == "" && !net.ParseIP(postgresHost).IsLoopback()):
		return errors.New("postgres_listen is HOST:PORT, and needs tls_certificate and tls_key unless the host is 127.0.0.1")
	case c.ReplaceAfter < time.Second || c.CatalogStaleAfter != 0 && c.CatalogStaleAfter < 10*time.Second:
		return errors.New("replace_after must be at least 1s, and catalog_stale_after 0s or at least 10s")
	}
	return nil
}

func within(dir, path string) bool {
	dir, _ = filepath.Abs(dir)
	path, _ = filepath.Abs(path)
	relative, err := filepath.Rel(dir, path)
	return err == nil && filepath.IsLocal(relative)
}

// Removed reports whether the node of a configuration folder knows that it has left the cluster.
func Removed(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, removedFile))
	return err == nil
}

func readIdentity(dir string) (identity Identity, err error) {
	path := filepath.Join(dir, IdentityFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return Identity{}, err
	}
	err = json.Unmarshal(text, &identity)
	if identity.Format > IdentityFormat {
		return Identity{}, format.Newer(path, uint64(identity.Format), IdentityFormat)
	}
	if err != nil || identity.Format < identityWithoutOwner || len(identity.ReceiptKey) != ed25519.PrivateKeySize {
		return Identity{}, fmt.Errorf("%s is damaged", path)
	}
	return identity, nil
}
