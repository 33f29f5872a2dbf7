package replica

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ration/internal/cluster/replica/raftlog"
	"ration/internal/cluster/replica/store"
)

// Under Config.Dir. Data that cannot be trusted is moved and not deleted, in case
// it is all that an operator has left. The latest is at setAsideName, and earlier ones get a number.
const (
	lockName     = "lock"
	currentName  = "current"
	setAsideName = "set-aside"
	logName      = "log"   // under current
	stateName    = "state" // under current
)

// FormatChecks look for the machines' own data from a later release.
type FormatChecks struct {
	Entry func(group GroupID, data []byte) error
	State func(get func(key []byte) []byte) error // is given the state of every group
}

// CheckFormat returns format.ErrNewer if a later release has written the replicas in a
// folder, or else the first error from the checks. It changes nothing.
func CheckFormat(fs vfs.FS, dir string, checks FormatChecks) error {
	err := raftlog.CheckFormat(logFolder(fs, dir), func(group uint32, data []byte) error { return checks.Entry(GroupID(group).Base(), data) })
	if err != nil {
		return err
	}
	return store.CheckFormat(fs, fs.PathJoin(dir, currentName, stateName), checks.State)
}

// IsMarked reports whether a mark file exists, and knows the disk of any replicas in a folder. It changes nothing.
func IsMarked(fs vfs.FS, dir, markFile string) (bool, error) {
	marks, err := fs.Open(markFile)
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	defer marks.Close()
	missing, err := raftlog.MissingMark(logFolder(fs, dir), marks)
	return missing == raftlog.Mark{}, err
}

// BeginMark makes IsMarked true. Only the machine's memory and the peers can then show that the replicas are an old copy.
func BeginMark(fs vfs.FS, dir, markFile string) error {
	marks, err := fs.OpenReadWrite(markFile, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(raftlog.BeginMark(logFolder(fs, dir), marks), marks.Close())
}

func logFolder(fs vfs.FS, dir string) raftlog.DiskFolder {
	return raftlog.DiskFolder{FS: fs, Path: fs.PathJoin(dir, currentName, logName)}
}

// MayPass reports whether an error is that of a full or failing disk, which is tried again.
func MayPass(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EROFS)
}

// lock keeps a second process away from the data and the mark file.
func (h *Host) lock() (io.Closer, error) {
	fs := h.config.FS
	if _, err := raftlog.MakeFolder(fs, h.config.Dir); err != nil {
		return nil, err
	}
	lock, err := fs.Lock(fs.PathJoin(h.config.Dir, lockName))
	if err != nil {
		return nil, fmt.Errorf("locking %s (is another node using it?): %w", h.config.Dir, err)
	}
	return lock, nil
}

func (h *Host) openMarkFile() (raftlog.File, error) {
	fs := h.config.FS
	folder, err := raftlog.MakeFolder(fs, fs.PathDir(h.config.MarkFile))
	if err != nil {
		return nil, err
	}
	file, _, err := folder.Open(fs.PathBase(h.config.MarkFile))
	return file, err
}

// setAside leaves the node with no data, and a mark that stops it from founding.
func (h *Host) setAside(cause error) error {
	h.config.Logger.Warn("setting this node's replicas aside; it will rejoin their groups as a learner", "cause", cause, "moved_to", h.asidePath())
	// A mark that refuses an old copy must stay, for the true disk may yet come back.
	if !errors.Is(cause, raftlog.ErrBehindMark) {
		if err := raftlog.Condemn(h.markFile); err != nil {
			return err
		}
	}
	return h.moveAside(h.config.FS.PathJoin(h.config.Dir, currentName))
}

func (h *Host) asidePath() string { return h.config.FS.PathJoin(h.config.Dir, setAsideName) }

// moveAside does nothing if the folder is missing.
func (h *Host) moveAside(folder string) error {
	fs, aside := h.config.FS, h.asidePath()
	if _, err := fs.Stat(folder); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err := vacate(fs, aside); err != nil {
		return err
	}
	if err := fs.Rename(folder, aside); err != nil {
		return err
	}
	return raftlog.DiskFolder{FS: fs, Path: h.config.Dir}.Sync()
}

// vacate renames what is at a path, if anything, by adding the first unused number.
func vacate(fs vfs.FS, path string) error {
	_, err := fs.Stat(path)
	free := path
	for number := 1; err == nil; number++ {
		free = fmt.Sprint(path, ".", number)
		_, err = fs.Stat(free)
	}
	if !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if free == path {
		return nil
	}
	return fs.Rename(path, free)
}
