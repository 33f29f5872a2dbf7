package blockstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"ration/internal/column"
	"ration/internal/format"
)

// CheckFormat returns format.ErrNewer if a later release has written any block, which
// the store would take for damaged and replace. It changes nothing.
func CheckFormat(dir string) error {
	files, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	var readers errgroup.Group
	readers.SetLimit(parallelWrites)
	for _, file := range files {
		if k, isBlock := parseFileName(file.Name()); isBlock {
			readers.Go(func() error { return checkFileFormat(filepath.Join(dir, file.Name()), k) })
		}
	}
	return readers.Wait()
}

// checkFileFormat relies on what every format keeps: a file begins with its block's
// number, and ends with its key, its own number and a checksum. A higher number
// beside a wrong key or checksum is damage, and so is a file that cannot be read.
func checkFileFormat(path string, k key) error {
	const numberBytes = 4
	file, _ := os.Open(path)
	if file == nil {
		return nil
	}
	defer file.Close()
	info, _ := file.Stat()
	if info == nil {
		return nil
	}
	numberAt := func(offset int64) uint64 {
		var number [numberBytes]byte
		_, _ = file.ReadAt(number[:], offset) // which leaves 0 after an error
		return uint64(binary.LittleEndian.Uint32(number[:]))
	}
	sumAt := info.Size() - crc32.Size
	var newer error
	switch blockFormat, fileFormat := numberAt(0), numberAt(sumAt-numberBytes); {
	case fileFormat > fileFormatTrailer:
		newer = format.Newer(path, fileFormat, fileFormatTrailer)
	case blockFormat > column.NewestDayBlockFormat:
		newer = format.Newer("the block in "+path, blockFormat, column.NewestDayBlockFormat)
	default:
		return nil
	}
	// One file in 256 that has lost its last byte still ends in a right checksum.
	want := appendLabel(nil, k)[:trailerBytes-numberBytes-crc32.Size]
	label := make([]byte, len(want))
	_, _ = file.ReadAt(label, info.Size()-trailerBytes)
	sum := crc32.New(castagnoli)
	_, _ = io.CopyN(sum, file, sumAt) // after an error the checksum is wrong
	if !bytes.Equal(label, want) || uint64(sum.Sum32()) != numberAt(sumAt) {
		return nil
	}
	return newer
}
