package vault

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"math/rand/v2"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ration/internal/durable"
)

const (
	// draftsFolder holds files that are being written. It also marks a folder as a store: only
	// prepare makes it, so the empty mount point of an absent disk is never written to.
	draftsFolder = ".drafts"
	// A draft of this age was left by a crash.
	draftLifetime = 24 * time.Hour
	// Folders down to this depth are few, and stay when they are empty. So a writer can always make one in them.
	lastingDepth = 2
	// A call to a hung mount holds a thread until the mount is back.
	maxFolderCalls = 128
)

// folder is a Store in a folder that several processes or machines share.
type folder struct {
	path  string
	calls chan struct{} // holds a value for each call under way
}

func newFolder(path string) *folder {
	return &folder{path: path, calls: make(chan struct{}, maxFolderCalls)}
}

// prepare turns a folder, which need not exist, into a store.
func (f *folder) prepare() error {
	if err := os.MkdirAll(f.path, 0o700); err != nil {
		return err
	}
	root, err := os.OpenRoot(f.path)
	if err != nil {
		return err
	}
	defer root.Close()
	return errors.Join(f.makeFolder(root, draftsFolder), f.syncParent(draftsFolder), durable.SyncFolder(vfs.Default, filepath.Dir(f.path)))
}

// inFolder runs work if the store is there. It returns when ctx ends, even if the work hangs.
func inFolder[T any](ctx context.Context, f *folder, work func(*os.Root) (T, error)) (none T, _ error) {
	if err := ctx.Err(); err != nil {
		return none, err
	}
	select {
	case f.calls <- struct{}{}:
	case <-ctx.Done():
		return none, ctx.Err()
	}
	var result T
	done := make(chan error, 1)
	go func() {
		defer func() { <-f.calls }()
		root, err := os.OpenRoot(f.path)
		if err == nil {
			defer root.Close()
			_, err = root.Stat(draftsFolder)
		}
		if err != nil {
			done <- fmt.Errorf("there is no vault in %s, so its storage may not be mounted: %w", f.path, err)
			return
		}
		result, err = work(root)
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

func (f *folder) Put(ctx context.Context, name string, data []byte) error {
	for {
		_, err := inFolder(ctx, f, func(root *os.Root) (any, error) {
			return nil, f.write(root, draftsFolder, name, data, func(string) error { return nil })
		})
		if !errors.Is(err, errDraftGone) {
			return err
		}
	}
}

// errDraftGone means that a draft, or its file's empty folder, was deleted before it could take its file's place.
var errDraftGone = errors.New("a file vanished from the vault while it was being written")

// write makes a draft in the folder drafts, and renames it to name if approve allows that.
func (f *folder) write(root *os.Root, drafts, name string, data []byte, approve func(draft string) error) error {
	if err := errors.Join(f.makeFolder(root, drafts), f.makeFolder(root, path.Dir(name))); err != nil {
		return err
	}
	draft, err := durable.NewDraft(filepath.Join(f.path, drafts), filepath.Join(f.path, name))
	if err != nil {
		return err
	}
	defer func() { _ = draft.Cleanup() }() // a rival may have deleted it
	share(root, path.Join(drafts, filepath.Base(draft.Name())))
	if _, err := draft.Write(data); err != nil {
		return err
	}
	if err := approve(filepath.Base(draft.Name())); err != nil {
		return err
	}
	if err := draft.CloseAtomicallyReplace(); errors.Is(err, fs.ErrNotExist) {
		return errDraftGone
	} else if err != nil {
		return err
	}
	return f.syncParent(name)
}

func (f *folder) makeFolder(root *os.Root, name string) error {
	if _, err := root.Stat(name); name == "." || !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := f.makeFolder(root, path.Dir(name)); err != nil {
		return err
	}
	if err := root.Mkdir(name, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	share(root, name)
	return f.syncParent(name)
}

// share opens a new file or folder to all who may write to the store's own folder, since the commands and the nodes may
// run as different users. It does what it can: only root may give a file away, and some file systems have no modes.
func share(root *os.Root, name string) {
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

func (f *folder) syncParent(name string) error {
	return durable.SyncFolder(vfs.Default, filepath.Join(f.path, path.Dir(name)))
}

// swapDrafts returns the folder for the drafts of all who swap one file.
func swapDrafts(name string) string { return path.Join(draftsFolder, url.PathEscape(name)) }

// Swap takes no lock, because a process that was paused while it held one would stop all others.
// A writer makes its draft, deletes every rival's draft, compares the file, and renames its draft.
// Of two writers whose drafts exist at once, the later one deletes the earlier one's draft before
// it compares. So no rename comes between another writer's comparison and that writer's rename.
func (f *folder) Swap(ctx context.Context, name string, old Tag, data []byte) (Tag, error) {
	for patience := 5 * time.Millisecond; ; patience = min(2*patience, time.Second) {
		tag, err := inFolder(ctx, f, func(root *os.Root) (Tag, error) {
			if err := compare(root, name, old); err != nil {
				return Absent, err // a writer that cannot win disturbs nobody
			}
			return tagOf(data), f.write(root, swapDrafts(name), name, data, func(own string) error {
				isRival := func(draft fs.DirEntry) bool { return draft.Name() != own }
				if err := deleteDrafts(root, swapDrafts(name), isRival); err != nil {
					return err
				}
				return compare(root, name, old)
			})
		})
		if err == nil {
			return tag, nil
		}
		if !errors.Is(err, errDraftGone) {
			return Absent, err
		}
		time.Sleep(rand.N(patience)) // so that the rival can finish
	}
}

func compare(root *os.Root, name string, expected Tag) error {
	data, err := root.ReadFile(name)
	switch {
	case err == nil && tagOf(data) == expected, errors.Is(err, fs.ErrNotExist) && expected == Absent:
		return nil
	case err == nil, errors.Is(err, fs.ErrNotExist):
		return ErrChanged
	}
	return err
}

func deleteDrafts(root *os.Root, drafts string, chosen func(fs.DirEntry) bool) error {
	entries, err := fs.ReadDir(root.FS(), drafts)
	for _, entry := range entries {
		if !entry.IsDir() && chosen(entry) {
			err = errors.Join(err, ignoreMissing(root.Remove(path.Join(drafts, entry.Name()))))
		}
	}
	return err
}

func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (f *folder) Get(ctx context.Context, name string) ([]byte, Tag, error) {
	data, err := inFolder(ctx, f, func(root *os.Root) ([]byte, error) {
		data, err := root.ReadFile(name)
		if errors.Is(err, fs.ErrNotExist) {
			return nil, ErrNotFound
		}
		// A reader acts on a swap that it sees, though the writer may have died before it synced.
		if _, neverSwapped := root.Stat(swapDrafts(name)); err == nil && neverSwapped == nil {
			err = f.syncParent(name)
		}
		return data, err
	})
	if err != nil {
		return nil, Absent, err
	}
	return data, tagOf(data), nil
}

func (f *folder) List(ctx context.Context, prefix string) iter.Seq2[string, error] {
	return inOrder(func() ([]string, error) {
		return inFolder(ctx, f, func(root *os.Root) (names []string, err error) {
			err = fs.WalkDir(root.FS(), path.Dir(prefix), func(name string, entry fs.DirEntry, err error) error {
				switch {
				case err != nil:
					return ignoreMissing(err)
				case name == draftsFolder && prefix != Drafts || name == "lost+found":
					return fs.SkipDir
				case !entry.IsDir() && strings.HasPrefix(name, prefix):
					names = append(names, name)
				}
				return nil
			})
			return names, err
		})
	})
}

// Delete also clears away the folder that it empties, and the drafts that crashes have left.
func (f *folder) Delete(ctx context.Context, name string) error {
	_, err := inFolder(ctx, f, func(root *os.Root) (any, error) {
		if err := root.Remove(name); err != nil {
			return nil, ignoreMissing(err)
		}
		_ = root.Remove(swapDrafts(name)) // most files have no such folder, and one that is in use must stay
		if parent := path.Dir(name); strings.Count(parent, "/") >= lastingDepth && root.Remove(parent) == nil {
			name = parent
		}
		return nil, errors.Join(ignoreMissing(f.syncParent(name)), deleteDrafts(root, draftsFolder, func(draft fs.DirEntry) bool {
			info, err := draft.Info()
			return err == nil && time.Since(info.ModTime()) > draftLifetime
		}))
	})
	return err
}
