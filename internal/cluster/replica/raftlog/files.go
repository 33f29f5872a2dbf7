package raftlog

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ration/internal/durable"
)

// File is durable only as far as SyncData has returned nil. A write or sync that
// fails may still have taken effect.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	SyncData() error
}

// Folder holds files. Its changes are durable when they return.
type Folder interface {
	List() ([]string, error)
	// Open creates the file if it is missing.
	Open(name string) (file File, size int64, err error)
	// Remove leaves an open File readable.
	Remove(name string) error
}

// DiskFolder is a Folder that exists on a file system.
type DiskFolder struct {
	FS   vfs.FS
	Path string
}

// MakeFolder creates a folder and its missing parents, durably.
func MakeFolder(fs vfs.FS, path string) (DiskFolder, error) {
	return DiskFolder{fs, path}, durable.MakeFolder(fs, path)
}

func (f DiskFolder) List() ([]string, error) { return f.FS.List(f.Path) }

func (f DiskFolder) Open(name string) (File, int64, error) {
	file, err := f.FS.OpenReadWrite(f.FS.PathJoin(f.Path, name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, 0, err
	}
	info, err := file.Stat()
	if err == nil && info.Size() == 0 {
		err = f.Sync()
	}
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, info.Size(), nil
}

func (f DiskFolder) Remove(name string) error {
	if err := f.FS.Remove(f.FS.PathJoin(f.Path, name)); err != nil {
		return err
	}
	return f.Sync()
}

// Sync makes the folder's list of names durable.
func (f DiskFolder) Sync() error { return durable.SyncFolder(f.FS, f.Path) }
