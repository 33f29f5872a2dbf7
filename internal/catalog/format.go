package catalog

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"ration/internal/format"
)

// The highest number among the names of the files of entries gives the format.
const (
	entriesNamePattern = "entries.%d"
	newestFileFormat   = 3
)

// CheckFormat returns format.ErrNewer if a later release has written a node's copy of
// the catalog in another format. It changes nothing.
func CheckFormat(dir string) error {
	files, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	for _, file := range files {
		var number uint64
		if _, err := fmt.Sscanf(file.Name(), entriesNamePattern, &number); err == nil && number > newestFileFormat {
			return format.Newer(filepath.Join(dir, file.Name()), number, newestFileFormat)
		}
	}
	return nil
}

// IsOfFirstRelease reports whether no version after 0.1.0 has opened a node's copy of the catalog.
func IsOfFirstRelease(dir string) bool {
	info, err := os.Stat(filepath.Join(dir, barredName))
	return err == nil && !info.IsDir()
}
