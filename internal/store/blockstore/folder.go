package blockstore

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"ration/internal/catalog"
)

// A folder holds a node's own copies, among the files of the store for segments. It keeps no list of them,
// so a file that somebody puts back counts at once. It is safe for concurrent use.
type folder struct {
	dir    string
	logger *slog.Logger
	// verdicts has, by key, a verdict on the file when it was last read.
	verdicts sync.Map
}

type verdict struct {
	file    os.FileInfo
	isSound bool
}

// read returns a block's file, or nil if this node has no sound one. A damaged file stays,
// since the fault may pass and the copy may be the last.
func (f *folder) read(dataset *catalog.Dataset, k key) []byte {
	path := filepath.Join(f.dir, k.fileName())
	info, err := os.Stat(path)
	if err != nil {
		return nil
	}
	file, err := os.ReadFile(path)
	if err == nil {
		_, err = unseal(dataset, k, file)
	}
	last, wasRead := f.verdicts.Swap(k, verdict{info, err == nil})
	if err == nil {
		return file
	}
	if !wasRead || last.(verdict).isSound {
		f.logger.Error("a day block is unreadable, so another node's copy is needed", "file", path, "error", err)
	}
	return nil
}

// has reports whether read would return a file. It does not read one again that was sound, and looks the same.
func (f *folder) has(dataset *catalog.Dataset, k key) bool {
	if stored, wasRead := f.verdicts.Load(k); wasRead && stored.(verdict).isSound {
		last := stored.(verdict).file
		if now, err := os.Stat(filepath.Join(f.dir, k.fileName())); err == nil && now.Size() == last.Size() && now.ModTime().Equal(last.ModTime()) {
			return true
		}
	}
	return f.read(dataset, k) != nil
}

// sweep deletes the files of the datasets that have migrated, and any that were never finished.
func (f *folder) sweep(view *catalog.View) error {
	files, err := os.ReadDir(f.dir)
	for _, file := range files {
		k, isBlock := parseFileName(file.Name())
		if isBlock && hasMigrated(view.DatasetByID(k.dataset)) || isDraft(file.Name()) {
			f.verdicts.Delete(k)
			if failure := os.Remove(filepath.Join(f.dir, file.Name())); !errors.Is(failure, os.ErrNotExist) {
				err = errors.Join(err, failure)
			}
		}
	}
	return err
}

// hasMigrated is false for a nil dataset, which this node's catalog has yet to learn of.
func hasMigrated(dataset *catalog.Dataset) bool { return dataset != nil && !dataset.KeepsBlocks() }
