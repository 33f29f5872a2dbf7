package segmentstore

import (
	"errors"
	"os"
	"path/filepath"

	"ration/internal/format"
)

// CheckFormat returns format.ErrNewer if a later release has written any manifest in a folder. It changes nothing.
// A release that changes the format of a bucket's other files must raise that of the manifest too.
func CheckFormat(dir string) error {
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	for _, entry := range entries {
		k, ok := parseFileName(entry.Name())
		if !ok || k.kind != manifestFile {
			continue
		}
		// A file that can't be read, or doesn't match its name, is only damaged.
		if data, err := os.ReadFile(filepath.Join(dir, entry.Name())); err == nil && k.matches(data) {
			if _, err := decodeManifest(k.dataset, data); errors.Is(err, format.ErrNewer) {
				return err
			}
		}
	}
	return nil
}
