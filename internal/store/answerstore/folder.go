package answerstore

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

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

// idNamePattern names an empty file with a random number, which shows a running node that the folder has become another.
const idNamePattern = "folder.%d"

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
	if err := durable.MakeFolder(fs, dir); err != nil {
		return 0, err
	}
	names, err := fs.List(dir)
	if err != nil {
		return 0, err
	}
	id = rand.Uint64()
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
	return id, durable.SyncFolder(fs, dir)
}
