package answerstore

import (
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ration/internal/cluster/database"
	"ration/internal/format"
)

// formatSegments is the first format: records in segments, and an index of them.
// An empty file's name gives the number, so damage to contents cannot change it.
const (
	formatSegments    = 1
	formatNamePattern = "format.%d"
)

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

func makeFolder(fs vfs.FS, dir string) error {
	if err := CheckFormat(fs, dir); err != nil {
		return err
	}
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	name := fmt.Sprintf(formatNamePattern, formatSegments)
	file, err := fs.OpenReadWrite(fs.PathJoin(dir, name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), syncDir(fs, dir), syncDir(fs, fs.PathDir(dir)))
}
