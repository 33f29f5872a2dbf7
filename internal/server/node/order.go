package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"ration/internal/cluster/replica/raftlog"
)

// An Order is an operator's word that whatever a node misses on its disks is new, and not late.
type Order struct {
	// Found also lets the node take part in founding its cluster, which needs that order on every first node.
	Found bool
}

// foundFile is an empty file in data_dir that keeps an order to found until the cluster is founded.
// It is not in the configuration folder, so a machine that is installed again does not have it.
const foundFile = "found"

var errFoundedBefore = errors.New("this node has been part of its cluster before. A second founding would sell spent budget again, " +
	`so leave --found out to rejoin the cluster, or run "ration init" for a new one`)

// NewDisks carries out an Order for the node of a configuration folder, which may be stopped or waiting for it.
// It returns what was missing. It erases nothing, and fails if any data is another node's.
func NewDisks(configDir string, order Order) (missing []string, err error) {
	d, err := readDisks(configDir)
	if err != nil {
		return nil, err
	}
	defer d.release()
	return d.obey(order)
}

func (d *disks) obey(order Order) (missing []string, err error) {
	if missing, err = d.survey(); err != nil {
		return nil, err
	}
	if order.Found {
		// An emptied node whose mark has been used may have lost a founded cluster's ledger.
		mark, err := os.Stat(d.config.MarkFile)
		if exists(d.joinedFile()) || err == nil && mark.Size() > 0 && !exists(d.path(replicaFolder, d.label)) {
			return nil, errFoundedBefore
		}
		if err := touch(d.path(foundFile)); err != nil {
			return nil, err
		}
	}
	return missing, d.prepare()
}

// obeyOrderFile carries out the Order in Config.OrderFile, and deletes it. A file that could not be deleted
// would be obeyed at every start, so it counts as no order.
func (d *disks) obeyOrderFile() error {
	folder := raftlog.DiskFolder{FS: vfs.Default, Path: filepath.Dir(d.config.OrderFile)}
	if !exists(d.config.OrderFile) || !isWritable(folder.Path) {
		return nil
	}
	text, err := os.ReadFile(d.config.OrderFile)
	if err != nil {
		return err
	}
	var order Order
	if err := json.Unmarshal(text, &order); err != nil {
		return fmt.Errorf("%s is damaged: %w", d.config.OrderFile, err)
	}
	if _, err := d.obey(order); err != nil && !errors.Is(err, errFoundedBefore) {
		return err
	}
	return folder.Remove(filepath.Base(d.config.OrderFile))
}

func isWritable(path string) bool { return unix.Access(path, unix.W_OK) == nil }

func (d *disks) joinedFile() string {
	return filepath.Join(d.configDir, JoinedPrefix+ClusterID(d.identity.ReceiptKey))
}

// mayFound reports whether the node has an order to found, and knows of no founding.
func (n *node) mayFound() bool { return n.catalog.View().Version == 1 && exists(foundFile) }

// noteJoined uses up the order to found, and leaves a note that refuses another.
func (n *node) noteJoined(d *disks) {
	err := raftlog.DiskFolder{FS: vfs.Default, Path: "."}.Remove(foundFile)
	if errors.Is(err, os.ErrNotExist) {
		err = nil
	}
	if isWritable(d.configDir) {
		err = errors.Join(err, touch(d.joinedFile()))
	}
	if err != nil {
		n.logger.Warn("cannot note that the cluster is founded", "error", err)
	}
}
