package answerstore

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Adopt copies the answers of another folder into a store that is closed. Its next Open takes them up.
func Adopt(dir string, other fs.FS) (err error) {
	files := &segments{fs: vfs.Default, dir: dir, maxBytes: standardLimits.segmentBytes}
	defer func() { err = errors.Join(err, files.close()) }()
	numbers, err := files.list()
	if err := errors.Join(err, CheckFormat(files.fs, dir)); err != nil {
		return err
	}
	if len(numbers) > 0 {
		files.newest = numbers[len(numbers)-1]
	}
	names, _ := fs.Glob(other, "*.answers") // the pattern is well formed
	for _, name := range names {
		data, err := fs.ReadFile(other, name)
		var intact []byte
		for _, r := range intactRecords(data) {
			intact = append(intact, r...)
		}
		if err == nil {
			_, err = files.append(intact)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
