package segmentstore

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"

	"ration/internal/bucket"
	"ration/internal/catalog"
)

// bucketFiles is the bucket.Files of one task.
type bucketFiles struct {
	ctx     context.Context
	store   *Store
	dataset *catalog.Dataset
	bucket  bucketID
	base    *manifest
	parcels []liveFile
}

func (s *Store) filesOf(ctx context.Context, dataset *catalog.Dataset, b bucketID, base *manifest, loads ...catalog.Load) *bucketFiles {
	return &bucketFiles{ctx, s, dataset, b, base, parcelsOf(dataset.ID, b, loads...)}
}

func (f *bucketFiles) Read(name bucket.Name) ([]byte, error) {
	if err := f.ctx.Err(); err != nil {
		return nil, err
	}
	defer f.store.progress.Note() // for the scans that wait for this task
	for _, files := range [][]liveFile{f.parcels, f.base.files} {
		if i := slices.IndexFunc(files, func(file liveFile) bool { return file.name == name }); i >= 0 {
			return f.store.obtain(f.ctx, f.dataset, f.bucket, files[i])
		}
	}
	data, err := f.store.shelf.read(key{name: name, dataset: f.dataset.ID})
	if err != nil {
		f.store.states.forget(bucketKey{f.dataset.ID, f.bucket})
	}
	return data, err
}

func (f *bucketFiles) Write(data []byte) (bucket.Name, error) {
	name := sha256.Sum256(data)
	return name, errors.Join(f.ctx.Err(), f.store.shelf.write(key{name: name, dataset: f.dataset.ID}, data))
}
