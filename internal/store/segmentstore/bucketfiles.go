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
	isCut   bool // whether the task cuts the bucket
}

func (s *Store) filesOf(ctx context.Context, dataset *catalog.Dataset, b bucketID, base *manifest, loads ...catalog.Load) *bucketFiles {
	return &bucketFiles{ctx: ctx, store: s, dataset: dataset, bucket: b, base: base, parcels: parcelsOf(dataset.ID, b, loads...)}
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
	data, err := f.store.readOrBorrowFile(f.ctx, f.dataset, f.bucket, key{name: name, dataset: f.dataset.ID})
	if err != nil {
		f.store.states.forget(bucketKey{f.dataset.ID, f.bucket})
	}
	return data, err
}

// anyParcels also reads a load's parcels of other buckets, and keeps no copy of those.
type anyParcels struct {
	*bucketFiles
	load *catalog.Load
}

func (f anyParcels) Read(name bucket.Name) ([]byte, error) {
	i := slices.IndexFunc(f.load.Parcels, func(parcel catalog.Parcel) bool { return parcel.Name == name })
	if i < 0 {
		return f.bucketFiles.Read(name)
	}
	defer f.store.progress.Note()
	file := parcelFileOf(f.dataset.ID, f.load, f.load.Parcels[i])
	b := bucketWith(f.dataset, f.load.Parcels[i].FirstHash)
	if data, err := f.store.readOrBorrowFile(f.ctx, f.dataset, b, file.key); err == nil {
		return data, nil
	}
	return f.store.download(f.ctx, f.dataset, b, file)
}

func withAllParcels(applied bucket.Load, load catalog.Load) bucket.Load {
	applied.Parcels = nil
	for _, parcel := range load.Parcels {
		applied.Parcels = append(applied.Parcels, bucket.Parcel{Name: parcel.Name, Days: parcel.Days})
	}
	return applied
}

func (f *bucketFiles) Write(data []byte) (bucket.Name, error) {
	name, write := sha256.Sum256(data), f.store.writeIfRoom
	if len(f.parcels) == 0 && !f.isCut && onlyRetires(f.dataset) { // with parcels, this is the trial of a further load
		write = f.store.localFiles.writeUnlessHung
	}
	return name, errors.Join(f.ctx.Err(), write(key{name: name, dataset: f.dataset.ID}, data))
}
