package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/cluster/replica/raftlog"
	"ration/internal/format"
)

// An empty folder may be a new disk, or the mount point of a disk that is late, and no node can tell which.
// So a node writes nothing until it has all of its folders and its mark, or an Order says that the missing
// ones are new. The setting "disks: temporary" stands for that order at every start. See journal/disks.md.

// A label is an empty file whose name says which cluster and node own a folder. Having no
// content, it cannot be torn. Each folder that could be a disk of its own has one.
const (
	labelPrefix = "owner."
	labelFormat = 1
	labelName   = labelPrefix + "%d.cluster-%s.node-%d"
)

// dataFolders lists data_dir and the folders in it, in the order in which they are labelled.
// A file that matches the pattern shows that the folder is in use, even if an earlier release left it with no label.
var dataFolders = []struct{ name, pattern string }{
	{".", ""}, {blocksFolder, "*.block"}, {answersFolder, "format.*"}, {replicaFolder, "current"}, {catalogFolder, "entries.*"},
}

const keepTheData = "Nothing was changed. Keep that data, as it may be the last copy of a ledger: " +
	"mount the right disk, install the configuration that it belongs to, or set data_dir to a new folder"

// disks is all that one node keeps on disk: its data folders and its two marks.
type disks struct {
	configDir string
	config    Config // resolved. survey changes MarkFile to the mark that is in use.
	identity  Identity
	label     string
	held      map[string]*os.File // the labels and the marks by path, once they are claimed
}

func readDisks(configDir string) (*disks, error) {
	config, err := ReadConfig(configDir)
	if err != nil {
		return nil, err
	}
	if Removed(configDir) {
		return nil, ErrRemoved
	}
	identity, err := readIdentity(configDir)
	if err != nil {
		return nil, err
	}
	self, _, err := identity.Credentials.TLS()
	label := fmt.Sprintf(labelName, labelFormat, ClusterID(identity.ReceiptKey), self)
	return &disks{configDir, config.Resolved(configDir), identity, label, map[string]*os.File{}}, err
}

// missingError lists what a node waits for. It names settings and no paths, so anyone may see it.
type missingError []string

const missingMark = "mark_file is missing, or is not the mark of this data"

func (e missingError) Error() string {
	return "its " + strings.Join(e, ", and its ") +
		`. Mount the disk, or if that is new, run "ration disk new --config FOLDER" on the node's machine`
}

// claim readies the disks for a run, or changes nothing and says why it can't. The node then works
// inside data_dir and not by its path, so that it writes nothing to a disk which is mounted there later.
func (d *disks) claim() error {
	if err := d.obeyOrderFile(); err != nil {
		return err
	}
	missing, err := d.survey()
	if err != nil {
		return err
	}
	if len(missing) > 0 && d.config.Disks != TemporaryDisks {
		return missing
	}
	if err := d.prepare(); err != nil {
		return err
	}
	return os.Chdir(d.config.DataDir)
}

// survey returns what is missing. It fails if any data is another node's, or from a later release. It writes nothing.
func (d *disks) survey() (missing missingError, err error) {
	labelled, used := map[string]bool{}, map[string]bool{}
	var anyLabelled, anyUsed bool
	for _, folder := range dataFolders {
		labelled[folder.name], used[folder.name], err = d.inspect(d.path(folder.name), folder.pattern)
		if err != nil {
			return nil, err
		}
		anyLabelled, anyUsed = anyLabelled || labelled[folder.name], anyUsed || used[folder.name]
	}
	// Before 0.4.0 a node with no blocks left that folder empty, and 0.1.0 had no folder of answers.
	used[blocksFolder] = used[blocksFolder] || used[catalogFolder] && !labelled[catalogFolder]
	used[answersFolder] = used[answersFolder] || catalog.IsOfFirstRelease(d.path(catalogFolder))
	for _, folder := range dataFolders[1:] {
		switch {
		case !used[folder.name]:
			missing = append(missing, "data_dir/"+folder.name+" is empty")
		case !labelled[folder.name] && labelled[catalogFolder]:
			// The catalog's label came last, so this folder had one too. A running node
			// can write a few files into the mount point before it sees that the disk has gone.
			missing = append(missing, "data_dir/"+folder.name+" is not the folder that it had")
		}
	}
	if !anyUsed {
		missing = missingError{"data_dir is empty"}
	}

	if exists(d.spareMark()) {
		d.config.MarkFile = d.spareMark()
	}
	marked, err := replica.IsMarked(vfs.Default, d.path(replicaFolder), d.config.MarkFile)
	if err != nil {
		return nil, err
	}
	if !marked {
		missing = append(missing, missingMark)
	}
	// Data from before 0.3.0 has no label at all. It is this node's if the configuration is as old, and their marks agree.
	if anyUsed && !anyLabelled && (!marked || d.identity.Format != identityWithoutOwner) {
		return nil, fmt.Errorf("%s has data that names no cluster, and nothing shows that this configuration has run on it. %s. "+
			"Only if you are sure that this very node wrote it, create the empty file %s", d.config.DataDir, keepTheData, d.path(d.label))
	}
	return missing, checkFormats(d.config.DataDir)
}

// inspect looks for a folder's label, and for other signs of use. It fails at another node's label.
func (d *disks) inspect(folder, pattern string) (labelled, used bool, err error) {
	files, err := os.ReadDir(folder)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return false, false, err
	}
	for _, file := range files {
		var number uint64
		_, notLabel := fmt.Sscanf(file.Name(), labelPrefix+"%d", &number)
		switch {
		case notLabel != nil:
			matches, _ := filepath.Match(pattern, file.Name()) // the patterns are well formed
			used = used || matches
		case number > labelFormat:
			return false, false, format.Newer(filepath.Join(folder, file.Name()), number, labelFormat)
		case file.Name() != d.label:
			return false, false, fmt.Errorf("%s has the data of %s, and this is %s. %s", folder, ownerIn(file.Name()), ownerIn(d.label), keepTheData)
		default:
			labelled = true
		}
	}
	return labelled, used || labelled, nil
}

func ownerIn(label string) string {
	_, owner, _ := strings.Cut(strings.TrimPrefix(label, labelPrefix), ".")
	return strings.NewReplacer("-", " ", ".", ", ").Replace(owner)
}

// prepare makes whatever survey found missing, and shows that every disk takes writes.
func (d *disks) prepare() error {
	d.release()
	for _, folder := range dataFolders {
		if err := d.hold(d.path(folder.name, d.label)); err != nil {
			return err
		}
	}
	if err := d.leaveReadOnlyConfiguration(); err != nil {
		return err
	}
	if err := errors.Join(d.hold(d.config.MarkFile+catalogMarkSuffix), d.hold(d.config.MarkFile)); err != nil {
		return err
	}
	return replica.BeginMark(vfs.Default, d.path(replicaFolder), d.config.MarkFile)
}

// hold creates a file if it is missing, and keeps it open, so that no other file can get its inode.
func (d *disks) hold(path string) (err error) {
	if err := touch(path); err != nil {
		return err
	}
	d.held[path], err = os.Open(path)
	return err
}

func (d *disks) release() {
	for _, file := range d.held {
		_ = file.Close() // nothing was written
	}
	clear(d.held)
}

// spareMark is where the marks go if they should be in the configuration folder, and that is read-only.
// Once it exists it is the mark in use, since the other is out of date.
func (d *disks) spareMark() string {
	if _, err := os.Readlink(d.config.MarkFile); err == nil || filepath.Dir(d.config.MarkFile) != filepath.Clean(d.configDir) {
		return d.config.MarkFile // an operator has chosen its disk
	}
	return filepath.Clean(d.config.DataDir) + ".mark"
}

func (d *disks) leaveReadOnlyConfiguration() error {
	mark, spare := d.config.MarkFile, d.spareMark()
	if mark == spare || isWritable(mark) || !exists(mark) && isWritable(d.configDir) {
		return nil
	}
	for _, suffix := range []string{catalogMarkSuffix, ""} {
		err := vfs.Copy(vfs.Default, mark+suffix, spare+".new")
		if err == nil {
			err = os.Rename(spare+".new", spare+suffix)
		}
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	d.config.MarkFile = spare
	return raftlog.DiskFolder{FS: vfs.Default, Path: filepath.Dir(spare)}.Sync()
}

// watchDisks ends the run if a label or a mark is no longer the file that was claimed, as when a folder is emptied.
// The next run goes by what is there. If all of data_dir is moved or mounted over, the node still has its folder,
// and leaving that would be losing a disk. So it stays until an operator restarts it, unless it is of no use there.
func (n *node) watchDisks(ctx context.Context, d *disks, stop context.CancelCauseFunc) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(diskInterval):
		}
		hidden := isReplaced(d.held[d.path(d.label)], d.path(d.label))
		n.hiddenFolder.Store(hidden)
		changed := hidden && n.isUseless()
		for path, file := range d.held {
			if inside, _ := filepath.Rel(d.config.DataDir, path); filepath.IsLocal(inside) {
				changed = changed || isReplaced(file, inside)
			} else if !hidden {
				changed = changed || isReplaced(file, path)
			}
		}
		if changed {
			stop(fmt.Errorf("%w: a disk was emptied, moved or mounted over", errStartAgain))
		}
	}
}

// isUseless reports whether the node has no replica, and lacks the catalog or a leader to give it one.
func (n *node) isUseless() bool {
	readiness, err := n.Readiness()
	return (err != nil || readiness.Leaderless > 0) && !slices.ContainsFunc(n.host.Status(), func(r replica.Status) bool { return r.Applied > 0 })
}

// isReplaced reports whether a path no longer leads to an open file.
func isReplaced(file *os.File, path string) bool {
	open, openErr := file.Stat()
	present, err := os.Stat(path)
	return errors.Is(err, os.ErrNotExist) || err == nil && openErr == nil && !os.SameFile(open, present)
}

func (d *disks) path(names ...string) string {
	return filepath.Join(d.config.DataDir, filepath.Join(names...))
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// touch durably creates a file and its folders, unless they exist.
func touch(path string) error {
	folder, err := raftlog.MakeFolder(vfs.Default, filepath.Dir(path))
	if err != nil {
		return err
	}
	file, _, err := folder.Open(filepath.Base(path))
	if err != nil {
		return err
	}
	return errors.Join(file.SyncData(), file.Close())
}
