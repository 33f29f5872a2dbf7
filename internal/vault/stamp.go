package vault

import (
	"context"
	"fmt"
	"io/fs"
	"path"
	"strings"

	"github.com/minio/minio-go/v7"
)

// A Stamp is what a listing shows of a file. Any write changes it, but the decay of a disk does not.
type Stamp struct {
	storedBytes int64
	version     string
}

// MayHold reports whether a file has the length of some content, bare or in either format of encryption.
func (s Stamp) MayHold(contentBytes int64) bool {
	const tagBytes = 16
	extra := int(s.storedBytes - contentBytes)
	return extra == 0 || extra == headerBytes+tagBytes || extra == headerBytes+generationBytes+tagBytes
}

func (f *folder) Stamps(ctx context.Context, prefix string) (map[string]Stamp, error) {
	return inFolder(ctx, f, func(root openRoot) (map[string]Stamp, error) {
		stamps := map[string]Stamp{}
		return stamps, fs.WalkDir(root.FS(), path.Dir(prefix), func(name string, entry fs.DirEntry, err error) error {
			if progressOf(ctx)(); err != nil || entry.IsDir() || !strings.HasPrefix(name, prefix) {
				return ignoreMissing(err)
			}
			info, err := entry.Info()
			if err == nil {
				stamps[name] = Stamp{info.Size(), fmt.Sprint(info.ModTime().UnixNano())}
			}
			return ignoreMissing(err)
		})
	})
}

func (s *s3Store) Stamps(ctx context.Context, prefix string) (map[string]Stamp, error) {
	stamps := map[string]Stamp{}
	for object := range s.client.ListObjectsIter(ctx, s.name, minio.ListObjectsOptions{Prefix: s.prefix + prefix, Recursive: true}) {
		if object.Err != nil {
			return nil, translate(object.Err)
		}
		progressOf(ctx)()
		stamps[strings.TrimPrefix(object.Key, s.prefix)] = Stamp{object.Size, object.ETag}
	}
	return stamps, ctx.Err() // the library ends a cancelled listing as if it were whole
}

// Stamps implements Store.
func (m *Memory) Stamps(ctx context.Context, prefix string) (map[string]Stamp, error) {
	stamps := map[string]Stamp{}
	return stamps, m.call(ctx, List, prefix, func() error {
		for name, data := range m.files {
			if strings.HasPrefix(name, prefix) {
				stamps[name] = Stamp{int64(len(data)), tagOf(data).String()}
			}
		}
		return nil
	})
}

// Stamps implements Store.
func (find Finder) Stamps(ctx context.Context, prefix string) (map[string]Stamp, error) {
	store, err := find(ctx)
	if err != nil {
		return nil, err
	}
	return store.Stamps(ctx, prefix)
}
