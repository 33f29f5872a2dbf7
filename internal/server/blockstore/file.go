package blockstore

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"

	"ration/internal/catalog"
)

// fileFormatTrailer is the first file format: the block, then in little-endian
// order its dataset, day and load, this number, and a CRC-32C of all before.
// The key is inside, so that a sound block under a wrong name is caught too.
// Files travel between nodes whole, so the check is end to end.
const fileFormatTrailer = 1

const (
	trailerBytes    = 24
	temporaryPrefix = "incoming-"
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	errDamaged = errors.New("the block's checksum or name is wrong")
)

func appendLabel(data []byte, k key) []byte {
	data = binary.LittleEndian.AppendUint32(data, k.dataset)
	data = binary.LittleEndian.AppendUint32(data, uint32(k.day))
	data = binary.LittleEndian.AppendUint64(data, k.load)
	return binary.LittleEndian.AppendUint32(data, fileFormatTrailer)
}

// seal returns the file for a block.
func seal(k key, block []byte) []byte {
	file := appendLabel(append(make([]byte, 0, len(block)+trailerBytes), block...), k)
	return binary.LittleEndian.AppendUint32(file, crc32.Checksum(file, castagnoli))
}

// unseal checks a file and returns the block in it.
func unseal(k key, file []byte) ([]byte, error) {
	end, sumAt := len(file)-trailerBytes, len(file)-crc32.Size
	if end < 0 || !slices.Equal(file[end:sumAt], appendLabel(nil, k)) ||
		binary.LittleEndian.Uint32(file[sumAt:]) != crc32.Checksum(file[:sumAt], castagnoli) {
		return nil, errDamaged
	}
	return file[:end:end], nil
}

// digestOf returns the hash by which the catalog names a file.
func digestOf(file []byte) string {
	sum := sha256.Sum256(file)
	return string(sum[:catalog.DigestBytes])
}

// writeFile puts a synced file in place, whole or not at all. The name is
// durable only once the directory is synced as well.
func writeFile(path string, data []byte) (os.FileInfo, error) {
	file, err := os.CreateTemp(filepath.Dir(path), temporaryPrefix)
	if err != nil {
		return nil, err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return nil, errors.Join(err, os.Remove(file.Name()))
	}
	return os.Stat(path)
}

func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
