package vault

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ration/internal/durable/durabletest"
)

// testRoot is the openRoot of a simulated disk.
type testRoot struct{ disk vfs.FS }

func (testRoot) Close() error                            { return nil }
func (r testRoot) Stat(name string) (fs.FileInfo, error) { return fs.Stat(r.FS(), name) }
func (r testRoot) ReadFile(name string) ([]byte, error)  { return fs.ReadFile(r.FS(), name) }
func (r testRoot) Rename(from, to string) error          { return r.disk.Rename(from, to) }
func (r testRoot) Remove(name string) error              { return r.disk.Remove(name) }
func (r testRoot) createFolder(name string) error        { return r.disk.MkdirAll(name, 0o700) }

func (r testRoot) createFile(name string) (newFile, error) {
	return r.disk.Create(name, vfs.WriteCategoryUnspecified)
}

func (r testRoot) syncFolder(name string) error {
	folder, err := r.disk.OpenDir(path.Join("/", name))
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

func (r testRoot) FS() fs.FS {
	files := fstest.MapFS{}
	for left := []string{"/"}; len(left) > 0; left = left[1:] {
		for _, name := range must(r.disk.List(left[0])) {
			name = path.Join(left[0], name)
			if must(r.disk.Stat(name)).IsDir() {
				files[name[1:]], left = &fstest.MapFile{Mode: fs.ModeDir}, append(left, name)
				continue
			}
			file := must(r.disk.Open(name))
			files[name[1:]] = &fstest.MapFile{Data: must(io.ReadAll(file))}
			_ = file.Close()
		}
	}
	return files
}

func (r testRoot) readFolder(name, prefix string) ([]fs.DirEntry, error) {
	entries, err := fs.ReadDir(r.FS(), name)
	return slices.DeleteFunc(entries, func(entry fs.DirEntry) bool { return !strings.HasPrefix(entry.Name(), prefix) }), err
}

func folderOn(disk vfs.FS) *folder {
	store := newFolder("/")
	store.open = func(string) (openRoot, error) { return testRoot{disk}, nil }
	return store
}

func TestWhatIsConfirmedOutlivesAnyFailedWriteAndAPowerCut(t *testing.T) {
	ctx := t.Context()
	nameOf := func(item int) string { return fmt.Sprintf("%d/%d/%d/file", item/4, item/2, item) }
	put := func(store Store, name string) error { return store.Put(ctx, name, []byte(name)) }
	isListed := func(store Store, name string) (bool, error) {
		var names []string
		for listed, err := range store.List(ctx, name[:4]) {
			if err != nil {
				return false, err
			}
			names = append(names, listed)
		}
		return slices.Contains(names, name), nil
	}
	for way, confirm := range map[string]func(Store, string) error{
		"put": put,
		"put unless listed": func(store Store, name string) error {
			if isThere, err := isListed(store, name); isThere || err != nil {
				return err
			}
			return put(store, name)
		},
		"swap unless read": func(store Store, name string) error {
			_, _, err := store.Get(ctx, name)
			if errors.Is(err, ErrNotFound) {
				_, err = store.Swap(ctx, name, Absent, []byte(name))
			}
			return err
		},
	} {
		t.Run(way, func(t *testing.T) {
			durabletest.Sweep(t, durabletest.Store{
				Open: func(disk vfs.FS) (func(int) error, func(), error) {
					store := folderOn(disk)
					return func(item int) error { return confirm(store, nameOf(item)) }, func() {}, store.markAsStore()
				},
				Check: func(disk vfs.FS) error {
					for item := range durabletest.Items {
						if data, _, err := folderOn(disk).Get(ctx, nameOf(item)); string(data) != nameOf(item) {
							return errors.Join(fmt.Errorf("%s has %q", nameOf(item), data), err)
						}
					}
					return nil
				},
			})
		})
	}
}

func TestAConfirmedDeletionOutlivesAnyFailedWriteAndAPowerCut(t *testing.T) {
	nameOf := func(item int) string { return []string{"a", "b/c", "d/e/f/g"}[item/2] }
	durabletest.Sweep(t, durabletest.Store{
		Open: func(disk vfs.FS) (func(int) error, func(), error) {
			store := folderOn(disk)
			return func(item int) error {
				if item%2 == 0 {
					return store.Put(t.Context(), nameOf(item), []byte("rows"))
				}
				return store.Delete(t.Context(), nameOf(item))
			}, func() {}, store.markAsStore()
		},
		Check: func(disk vfs.FS) error {
			if left := namesIn(t, folderOn(disk), ""); left != nil {
				return fmt.Errorf("%v are back", left)
			}
			return nil
		},
	})
}
