package blockstore

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"
	"strings"

	"ration/internal/catalog"
	"ration/internal/durable"
)

// fileFormatTrailer is the first file format: the block, then in little-endian
// order its dataset, day and load, this number, and a CRC-32C of all before.
// The key is inside, so that a sound block under a wrong name is caught too.
// Files travel between nodes whole, so the check is end to end.
const fileFormatTrailer = 1

const (
	trailerBytes    = 24
	temporaryPrefix = "incoming-" // of the drafts of release 0.3.0 and earlier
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

// isDraft reports whether a name is that of a block's file which was never finished.
func isDraft(name string) bool {
	return strings.HasPrefix(name, temporaryPrefix) || strings.HasPrefix(name, durable.DraftPrefix) && strings.Contains(name, ".block")
}
