package segmentstore

import (
	"context"
	"encoding/binary"
	"errors"
	"sync"

	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/format"
)

// A liveFile is a file that the catalog names, directly or through a manifest.
type liveFile struct {
	key
	// born is the number of the checkpoint that first named the file. It is part of the file's name in the vault.
	born uint64
	// days are those of a segment, of a record of kept days, or of a parcel's whole load. Other files have none.
	days      day.Range
	isSegment bool
	table     int   // of a segment
	sizeBytes int64 // is 0 for a manifest
}

// A manifestCache has the manifests that this node has read. It asks no other node for one.
type manifestCache struct {
	*common
	localDisk *localDisk

	manifests sync.Map // from a key to a *manifest
}

func keysOf(files []liveFile) []key {
	keys := make([]key, len(files))
	for i, file := range files {
		keys[i] = file.key
	}
	return keys
}

// manifestFormat is the first: this number, the checkpoint's number, the number of files and each
// one's liveFile.born, all as varints, and then the bucket's state as package bucket encodes it.
const manifestFormat = 1

// A manifest is one bucket as of a checkpoint.
type manifest struct {
	state *bucket.State
	files []liveFile
	// givenUp has the days that are marked as lost: see GiveUpLostFiles.
	givenUp []day.Range
	// encoded is the manifest's own file, from which a damaged copy is written again.
	encoded []byte
}

// newManifest describes a merged state. born is called for each of its files, in order.
func newManifest(dataset uint32, state *bucket.State, born func(key) uint64) *manifest {
	m := &manifest{state: state, givenUp: state.LostDays()}
	for _, file := range state.Files() {
		k := key{name: file.Name, dataset: dataset}
		m.files = append(m.files, liveFile{k, born(k), file.Days, file.Kind == bucket.SegmentFile, file.Table, file.SizeBytes})
	}
	return m
}

func emptyManifest(b bucketID) *manifest { return newManifest(0, bucket.Empty(b.hashes()), nil) }

func (m *manifest) encode(checkpoint uint64) ([]byte, error) {
	data := binary.AppendUvarint(binary.AppendUvarint([]byte{manifestFormat}, checkpoint), uint64(len(m.files)))
	for _, file := range m.files {
		data = binary.AppendUvarint(data, file.born)
	}
	state, err := m.state.Encode()
	return append(data, state...), err
}

// decodeManifest takes bytes that have matched their name, so some release of Ration wrote them.
func decodeManifest(dataset uint32, data []byte) (*manifest, error) {
	next := func() uint64 {
		number, length := binary.Uvarint(data)
		data = data[max(length, 0):]
		return number
	}
	if number := next(); number != manifestFormat {
		return nil, format.Newer("a manifest", number, manifestFormat)
	}
	next()
	born := make([]uint64, next())
	for i := range born {
		born[i] = next()
	}
	state, err := bucket.Decode(data)
	if err != nil {
		return nil, err
	}
	if len(state.Files()) != len(born) {
		return nil, errors.New("a manifest lists other files than its bucket has")
	}
	return newManifest(dataset, state, func(key) (first uint64) {
		first, born = born[0], born[1:]
		return first
	}), nil
}

func manifestFileOf(dataset uint32, checkpoint *catalog.Checkpoint, b bucketID) liveFile {
	return manifestWith(key{checkpoint.Manifests[b.position()], checkpoint.Number, dataset, manifestFile})
}

func manifestWith(k key) liveFile { return liveFile{key: k, born: k.owner, days: noDays} }

// knownManifest returns a bucket's manifest if it is in memory, and otherwise nil.
func (mc *manifestCache) knownManifest(dataset uint32, checkpoint *catalog.Checkpoint, b bucketID) *manifest {
	if checkpoint.Number == 0 {
		return emptyManifest(b)
	}
	known, _ := mc.manifests.Load(manifestFileOf(dataset, checkpoint, b).key)
	m, _ := known.(*manifest)
	return m
}

// manifestOf returns a bucket's manifest, from wherever a copy is.
func (f *fetcher) manifestOf(ctx context.Context, dataset *catalog.Dataset, checkpoint *catalog.Checkpoint, b bucketID) (*manifest, error) {
	if m := f.manifestCache.knownManifest(dataset.ID, checkpoint, b); m != nil {
		return m, nil
	}
	file := manifestFileOf(dataset.ID, checkpoint, b)
	data, err := f.obtain(ctx, dataset, b, file)
	if err != nil {
		return nil, err
	}
	return f.manifestCache.rememberManifest(file.key, data)
}

// ownManifest returns a manifest that is in this node's memory or on its disk.
func (mc *manifestCache) ownManifest(k key) (*manifest, error) {
	if known, found := mc.manifests.Load(k); found {
		return known.(*manifest), nil
	}
	data, err := mc.localDisk.localFiles.read(k)
	if err != nil {
		return nil, err
	}
	return mc.rememberManifest(k, data)
}

func (mc *manifestCache) rememberManifest(k key, data []byte) (*manifest, error) {
	m, err := decodeManifest(k.dataset, data)
	if err == nil {
		m.encoded = data
		mc.manifests.Store(k, m)
	}
	return m, err
}

// remembered returns the bytes of a manifest that is in memory, and nil for any other file.
func (mc *manifestCache) remembered(k key) []byte {
	if known, found := mc.manifests.Load(k); found {
		return known.(*manifest).encoded
	}
	return nil
}

// parcelsOf returns the parcels of some loads that may have rows of a bucket.
func parcelsOf(dataset uint32, b bucketID, loads ...catalog.Load) (files []liveFile) {
	hashes := b.hashes()
	for i := range loads {
		for _, parcel := range parcelsWithin(&loads[i], hashes) {
			files = append(files, parcelFileOf(dataset, &loads[i], parcel))
		}
	}
	return files
}

func parcelsWithin(load *catalog.Load, hashes bucket.Range) []catalog.Parcel {
	return those(load.Parcels, func(p catalog.Parcel) bool { return p.FirstHash <= hashes.Last && hashes.First <= p.LastHash })
}

func parcelFileOf(dataset uint32, load *catalog.Load, parcel catalog.Parcel) liveFile {
	return liveFile{key: key{parcel.Name, load.ID, dataset, parcelFile}, days: load.SentDays(), sizeBytes: parcel.SizeBytes}
}

// checkpointsOf returns a dataset's one or two checkpoints, the newest first.
func checkpointsOf(dataset *catalog.Dataset) []*catalog.Checkpoint {
	if storage := dataset.Storage; storage.Oldest != storage.Newest {
		return []*catalog.Checkpoint{storage.Newest, storage.Oldest}
	}
	return []*catalog.Checkpoint{dataset.Storage.Newest}
}

// learnManifests brings a bucket's manifests into memory.
func (f *fetcher) learnManifests(ctx context.Context, dataset *catalog.Dataset, b bucketID) (err error) {
	for _, checkpoint := range checkpointsOf(dataset) {
		_, failure := f.manifestOf(ctx, dataset, checkpoint, b)
		err = errors.Join(err, failure)
	}
	return err
}
