// Package durable writes files so that a crash leaves each one whole or absent.
package durable

import (
	"errors"
	"path/filepath"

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

// SyncFolder makes the names in a folder durable.
func SyncFolder(fs vfs.FS, path string) error {
	folder, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}
