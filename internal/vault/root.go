package vault

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"strings"
	"syscall"
)

// An openRoot is a store's folder for the time of one call. It stays on its disk, whatever is mounted at its path meanwhile.
type openRoot interface {
	io.Closer
	FS() fs.FS
	Stat(name string) (fs.FileInfo, error)
	ReadFile(name string) ([]byte, error)
	Rename(from, to string) error
	Remove(name string) error

	createFile(name string) (newFile, error)
	createFolder(name string) error
	// readFolder returns the entries whose names have a prefix.
	readFolder(name, prefix string) ([]fs.DirEntry, error)
	// syncFolder makes the names in a folder durable.
	syncFolder(name string) error
}

type newFile interface {
	io.WriteCloser
	Sync() error
}

// diskRoot is the operating system's openRoot.
type diskRoot struct{ *os.Root }

func openDiskRoot(path string) (openRoot, error) {
	root, err := os.OpenRoot(path)
	return diskRoot{root}, err
}

func (root diskRoot) createFile(name string) (newFile, error) {
	file, err := root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err == nil {
		root.share(name)
	}
	return file, err
}

func (root diskRoot) createFolder(name string) error {
	err := root.Mkdir(name, 0o700)
	if err == nil {
		root.share(name)
	}
	return err
}

// readFolder examines only the entries that it returns, since a year of answers puts a million in one folder.
func (root diskRoot) readFolder(name, prefix string) (entries []fs.DirEntry, _ error) {
	folder, err := root.OpenRoot(name)
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	listing, err := folder.Open(".")
	if err != nil {
		return nil, err
	}
	defer listing.Close()
	for {
		names, err := listing.Readdirnames(pageNames)
		if err == io.EOF {
			return entries, nil
		} else if err != nil {
			return nil, err
		}
		for _, each := range names {
			if !strings.HasPrefix(each, prefix) {
				continue
			}
			if info, err := folder.Lstat(each); err == nil {
				entries = append(entries, fs.FileInfoToDirEntry(info))
			} else if !errors.Is(err, fs.ErrNotExist) {
				return nil, err
			}
		}
	}
}

func (root diskRoot) syncFolder(name string) error {
	folder, err := root.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

// share opens a new file or folder to all who may write to the store's own folder, since the commands and the nodes may
// run as different users. It does what it can: only root may give a file away, and some file systems have no modes.
func (root diskRoot) share(name string) {
	top, topErr := root.Stat(".")
	made, err := root.Stat(name)
	if topErr != nil || err != nil {
		return
	}
	mode := 0o700 | top.Mode()&fs.ModeSetgid
	for _, class := range []fs.FileMode{0o070, 0o007} {
		if top.Mode()&class&0o022 != 0 {
			mode |= class
		}
	}
	if !made.IsDir() {
		mode &= 0o666
	}
	if wanted, owner := top.Sys().(*syscall.Stat_t), made.Sys().(*syscall.Stat_t); wanted.Uid != owner.Uid || wanted.Gid != owner.Gid {
		if root.Chown(name, int(wanted.Uid), int(wanted.Gid)) != nil {
			_ = root.Chown(name, -1, int(wanted.Gid))
		}
	}
	if mode != made.Mode()&^fs.ModeType {
		_ = root.Chmod(name, mode)
	}
}
