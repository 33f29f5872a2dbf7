package answerstore

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ration/internal/catalog"
	"ration/internal/cluster/database"
	"ration/internal/durable"
	"ration/internal/format"
)

// formatSegments is the first format: records in segments, and an index of them.
// An empty file's name gives the number, so damage to contents cannot change it.
const (
	formatSegments    = 1
	formatNamePattern = "format.%d"
)

// idNamePattern names an empty file with a random number, which shows when a folder was emptied,
// and in its catalog.DamageBits when it may have forgotten some answers.
const idNamePattern = "folder.%d"

// inheritedBit is set in the ID of a folder that had an index and no ID, as release 0.2.0 left it.
const inheritedBit = 1 << 63

// IsInherited reports whether a Status.Folder is one that the node had before release 0.3.0.
func IsInherited(folder uint64) bool { return folder&inheritedBit != 0 }

// Inherit makes the folder that a node of release 0.1.0 did not have, unless it is there.
func Inherit(fs vfs.FS, dir string) error {
	if err := fs.MkdirAll(fs.PathJoin(dir, indexName), 0o700); err != nil {
		return err
	}
	_, err := makeFolder(fs, dir)
	return err
}

// CheckFormat returns format.ErrNewer if a later release has written the folder.
// It changes nothing.
func CheckFormat(fs vfs.FS, dir string) error {
	names, err := fs.List(dir)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	for _, name := range names {
		var number uint64
		if _, err := fmt.Sscanf(name, formatNamePattern, &number); err == nil && number > formatSegments {
			return format.Newer(dir, number, formatSegments)
		}
	}
	return database.CheckFormat(fs, fs.PathJoin(dir, indexName))
}

// makeFolder returns the folder's ID.
func makeFolder(fs vfs.FS, dir string) (id uint64, err error) {
	if err := CheckFormat(fs, dir); err != nil {
		return 0, err
	}
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return 0, err
	}
	names, err := fs.List(dir)
	if err != nil {
		return 0, err
	}
	id = rand.Uint64N(inheritedBit)
	if slices.Contains(names, indexName) {
		id |= inheritedBit
	}
	for _, name := range names {
		_, _ = fmt.Sscanf(name, idNamePattern, &id) // any other name leaves it as it is
	}
	for _, name := range []string{fmt.Sprintf(formatNamePattern, formatSegments), fmt.Sprintf(idNamePattern, id)} {
		file, err := fs.OpenReadWrite(fs.PathJoin(dir, name), vfs.WriteCategoryUnspecified)
		if err != nil {
			return 0, err
		}
		if err := file.Close(); err != nil {
			return 0, err
		}
	}
	return id, errors.Join(durable.SyncFolder(fs, dir), durable.SyncFolder(fs, fs.PathDir(dir)))
}

// noteForgotten changes the folder's ID. It must come before the index is changed, which leaves no other trace.
func (s *shelf) noteForgotten() error {
	fs, dir := s.segments.fs, s.segments.dir
	path := func(id uint64) string { return fs.PathJoin(dir, fmt.Sprintf(idNamePattern, id)) }
	next := s.folder&^catalog.DamageBits | (s.folder+1)&catalog.DamageBits
	if err := fs.Rename(path(s.folder), path(next)); err != nil {
		return err
	}
	s.folder = next
	return durable.SyncFolder(fs, dir)
}
