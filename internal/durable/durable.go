// Package durable writes files so that a crash leaves each one whole or absent.
package durable

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"
)

// DraftPrefix starts the name of every draft, so that those which a crash left can be found.
const DraftPrefix = "."

// NewDraft starts a file that replaces path at CloseAtomicallyReplace. Until then it lies in
// folder, which must be on the same file system. Only its owner can read it.
func NewDraft(folder, path string) (*renameio.PendingFile, error) {
	return renameio.NewPendingFile(path, renameio.WithTempDir(folder), renameio.WithPermissions(0o600))
}

// WriteFile puts a synced file in place. Its name is durable only after SyncFolder.
func WriteFile(path string, data []byte) (err error) {
	draft, err := NewDraft(filepath.Dir(path), path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, draft.Cleanup()) }()
	if _, err := draft.Write(data); err != nil {
		return err
	}
	return draft.CloseAtomicallyReplace()
}

// MakeFolder creates a folder and its missing parents, durably. It syncs the name of the deepest one that exists too,
// since whoever made that may have died before its sync, or failed in it. Only its owner can use a new folder.
func MakeFolder(fs vfs.FS, path string) error {
	path = filepath.Clean(path)
	parent := fs.PathDir(path)
	_, err := fs.Stat(path)
	switch {
	case parent == path:
		return err
	case err == nil:
		if err := SyncFolder(fs, parent); !isForeign(err) {
			return err
		}
		return nil
	case !errors.Is(err, os.ErrNotExist):
		return err
	}
	if err := MakeFolder(fs, parent); err != nil {
		return err
	}
	if err := fs.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return SyncFolder(fs, parent)
}

// isForeign reports whether a sync has failed on a folder in which this process can have made nothing durable.
func isForeign(err error) bool {
	return errors.Is(err, os.ErrPermission) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported)
}

// SyncFolder makes the names in a folder durable.
func SyncFolder(fs vfs.FS, path string) error {
	folder, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}
