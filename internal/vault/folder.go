package vault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"math/rand/v2"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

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
	parallelSyncs  = 4 // of one listing
)

// folder is a Store in a folder that several processes or machines share.
type folder struct {
	path  string
	open  func(path string) (openRoot, error)
	calls chan struct{} // holds a value for each call under way
}

func newFolder(path string) *folder {
	return &folder{path: path, open: openDiskRoot, calls: make(chan struct{}, maxFolderCalls)}
}

// prepare turns a folder, which need not exist, into a store.
func (f *folder) prepare() error {
	if err := durable.MakeFolder(vfs.Default, f.path); err != nil {
		return err
	}
	return f.markAsStore()
}

func (f *folder) markAsStore() error {
	root, err := f.open(f.path)
	if err != nil {
		return err
	}
	defer root.Close()
	return errors.Join(makeFolder(root, draftsFolder), root.syncFolder("."))
}

// inFolder runs work if the store is there. It returns when ctx ends, even if the work hangs.
func inFolder[T any](ctx context.Context, f *folder, work func(openRoot) (T, error)) (none T, _ error) {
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
		root, err := f.open(f.path)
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
		_, err := inFolder(ctx, f, func(root openRoot) (any, error) {
			return nil, write(ctx, root, draftsFolder, name, data, func(string) error { return nil })
		})
		if !errors.Is(err, errDraftGone) {
			return err
		}
	}
}

// errDraftGone means that a draft, or its file's empty folder, was deleted before it could take its file's place.
var errDraftGone = errors.New("a file vanished from the vault while it was being written")

// write makes a draft in the folder drafts, and renames it to name if approve allows that.
func write(ctx context.Context, root openRoot, drafts, name string, data []byte, approve func(draft string) error) error {
	if err := errors.Join(makeFolder(root, drafts), makeFolder(root, path.Dir(name))); err != nil {
		return err
	}
	draft := path.Join(drafts, fmt.Sprint(durable.DraftPrefix, path.Base(name), rand.Int64()))
	file, err := root.createFile(draft)
	if err != nil {
		return err
	}
	if err = passGuard(ctx); err == nil {
		_, err = file.Write(data)
	}
	if err == nil {
		err = approve(path.Base(draft))
	}
	if err == nil {
		err = file.Sync()
	}
	if err = cmp.Or(err, file.Close()); err == nil {
		err = root.Rename(draft, name)
	}
	if err == nil {
		return syncWay(root, name)
	}
	_ = root.Remove(draft) // a rival may have deleted it
	if errors.Is(err, fs.ErrNotExist) {
		return errDraftGone
	}
	return err
}

// makeFolder leaves the syncs to syncWay.
func makeFolder(root openRoot, name string) error {
	if _, err := root.Stat(name); name == "." || !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := makeFolder(root, path.Dir(name)); err != nil {
		return err
	}
	if err := root.createFolder(name); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// syncWay makes a name, or its absence, durable. It syncs every folder on the way there,
// since whoever made one may have died before its sync, or failed in it, or still be at it.
func syncWay(root openRoot, name string) error {
	var syncs errgroup.Group // together they cost the disk about as much as one
	for parent := path.Dir(name); parent != name; name, parent = parent, path.Dir(parent) {
		syncs.Go(func() error { return ignoreMissing(root.syncFolder(parent)) })
	}
	return syncs.Wait()
}

// swapDrafts returns the folder for the drafts of all who swap one file.
func swapDrafts(name string) string { return path.Join(draftsFolder, url.PathEscape(name)) }

// Swap takes no lock, because a process that was paused while it held one would stop all others.
// A writer makes its draft, deletes every rival's draft, compares the file, and renames its draft.
// Of two writers whose drafts exist at once, the later one deletes the earlier one's draft before
// it compares. So no rename comes between another writer's comparison and that writer's rename.
func (f *folder) Swap(ctx context.Context, name string, old Tag, data []byte) (Tag, error) {
	for patience := 5 * time.Millisecond; ; patience = min(2*patience, time.Second) {
		tag, err := inFolder(ctx, f, func(root openRoot) (Tag, error) {
			if err := compare(root, name, old); err != nil {
				return Absent, err // a writer that cannot win disturbs nobody
			}
			return tagOf(data), write(ctx, root, swapDrafts(name), name, data, func(own string) error {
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

func compare(root openRoot, name string, expected Tag) error {
	data, err := root.ReadFile(name)
	switch {
	case err == nil && tagOf(data) == expected, errors.Is(err, fs.ErrNotExist) && expected == Absent:
		return nil
	case err == nil, errors.Is(err, fs.ErrNotExist):
		return ErrChanged
	}
	return err
}

func deleteDrafts(root openRoot, drafts string, chosen func(fs.DirEntry) bool) error {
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
	data, err := inFolder(ctx, f, func(root openRoot) ([]byte, error) {
		data, err := root.ReadFile(name)
		if errors.Is(err, fs.ErrNotExist) {
			return nil, ErrNotFound
		}
		// A reader acts on a swap that it sees, though the writer may have died before it synced.
		if _, neverSwapped := root.Stat(swapDrafts(name)); err == nil && neverSwapped == nil {
			err = syncWay(root, name)
		}
		return data, err
	})
	if err != nil {
		return nil, Absent, err
	}
	return data, tagOf(data), nil
}

// List syncs what it has read, since nobody writes a listed file again, or deletes an unlisted one.
func (f *folder) List(ctx context.Context, prefix string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for walk := (&folderWalk{prefix, []string{path.Dir(prefix) + "/"}}); len(walk.left) > 0; {
			names, err := inFolder(ctx, f, func(root openRoot) ([]string, error) { return walk.nextPage(ctx, root) })
			if err != nil {
				yield("", err)
				return
			}
			for _, name := range names {
				if !yield(name, nil) {
					return
				}
			}
		}
	}
}

// A folderWalk finds the names that start with a prefix, in order.
type folderWalk struct {
	prefix string
	left   []string // with the next one last; a folder's name ends with a slash
}

// pageNames is how many names a walk finds at a time.
const pageNames = 1000

func (w *folderWalk) nextPage(ctx context.Context, root openRoot) (names []string, err error) {
	var syncs errgroup.Group
	syncs.SetLimit(parallelSyncs)
	for len(w.left) > 0 && len(names) < pageNames && err == nil {
		next := w.left[len(w.left)-1]
		w.left = w.left[:len(w.left)-1]
		name, isFolder := strings.CutSuffix(next, "/")
		if progressOf(ctx)(); !isFolder {
			names = append(names, name)
			continue
		}
		err = ignoreMissing(w.enter(root, name))
		syncs.Go(func() error {
			defer progressOf(ctx)()
			if name == path.Dir(w.prefix) {
				return errors.Join(syncWay(root, name), ignoreMissing(root.syncFolder(name)))
			}
			return ignoreMissing(root.syncFolder(name))
		})
	}
	return names, errors.Join(err, syncs.Wait())
}

// enter adds what a folder has under the prefix to what is left.
func (w *folderWalk) enter(root openRoot, folder string) error {
	start := ""
	if folder == path.Dir(w.prefix) {
		_, start = path.Split(w.prefix)
	}
	entries, err := root.readFolder(folder, start)
	var found []string
	for _, entry := range entries {
		switch name := path.Join(folder, entry.Name()); {
		case name == draftsFolder && w.prefix != Drafts, name == "lost+found":
		case entry.IsDir():
			found = append(found, name+"/")
		default:
			found = append(found, name)
		}
	}
	slices.Sort(found)
	slices.Reverse(found)
	w.left = append(w.left, found...)
	return err
}

// Delete also clears away the folder that it empties, and the drafts that crashes have left.
func (f *folder) Delete(ctx context.Context, name string) error {
	_, err := inFolder(ctx, f, func(root openRoot) (any, error) {
		if err := root.Remove(name); errors.Is(err, fs.ErrNotExist) {
			return nil, syncWay(root, name) // whoever deleted it may not have
		} else if err != nil {
			return nil, err
		}
		_ = root.Remove(swapDrafts(name)) // most files have no such folder, and one that is in use must stay
		if parent := path.Dir(name); strings.Count(parent, "/") >= lastingDepth && root.Remove(parent) == nil {
			name = parent
		}
		return nil, errors.Join(syncWay(root, name), deleteDrafts(root, draftsFolder, func(draft fs.DirEntry) bool {
			info, err := draft.Info()
			return err == nil && strings.HasPrefix(draft.Name(), durable.DraftPrefix) && time.Since(info.ModTime()) > draftLifetime
		}))
	})
	return err
}
