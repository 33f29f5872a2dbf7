package answerstore

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"iter"
	"slices"

	"github.com/klauspost/compress/zstd"
)

// A record is an answer as it is stored and as it travels, so its check is end to
// end. It has a marker, a CRC-32C of all that follows, the record's length, the
// key, an encoding and the answer. Numbers are big-endian.
type record []byte

// recordMarker lets a reader find the next record after damage. No UTF-8 text has it.
const recordMarker = "\xff\xfeRA"

// Where the parts of a record begin.
const (
	checksumAt = len(recordMarker)
	lengthAt   = checksumAt + 4
	keyAt      = lengthAt + 4
	encodingAt = keyAt + keyBytes
	answerAt   = encodingAt + 1
)

const (
	encodingPlain = 0
	encodingZstd  = 1
	// leastCompressedBytes is where compressing an answer starts to cost less than
	// carrying it to every keeper and storing it for good.
	leastCompressedBytes = 1024
	compressionWindow    = 128 << 10
	usualCompression     = 3
)

var (
	errDamaged = errors.New("the answer's checksum is wrong")
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	// Neither can fail with these options. A record has a checksum of its own.
	compressor, _ = zstd.NewWriter(nil,
		zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithWindowSize(compressionWindow))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0))
)

func newRecord(key recordKey, answer []byte) record {
	header := func(room int, encoding byte) []byte {
		return append(key.appendTo(make([]byte, keyAt, answerAt+room)), encoding)
	}
	var r record
	if len(answer) < leastCompressedBytes {
		r = append(header(len(answer), encodingPlain), answer...)
	} else {
		r = compressor.EncodeAll(answer, header(len(answer)/usualCompression, encodingZstd))
	}
	copy(r, recordMarker)
	binary.BigEndian.PutUint32(r[lengthAt:], uint32(len(r)))
	binary.BigEndian.PutUint32(r[checksumAt:], crc32.Checksum(r[lengthAt:], castagnoli))
	return r
}

func (r record) key() recordKey { return decodeKey(r[keyAt:]) }

// answer returns the answer's bytes, if they have the key's hash.
func (r record) answer(key Key) ([]byte, error) {
	answer := slices.Clone(r[answerAt:])
	if r[encodingAt] == encodingZstd {
		var err error
		answer, err = decompressor.DecodeAll(r[answerAt:], nil)
		if err != nil {
			return nil, err
		}
	}
	if sha256.Sum256(answer) != key.SHA256 {
		return nil, errDamaged
	}
	return answer, nil
}

// answerBytes returns the size of the record's answer, without expanding it.
func (r record) answerBytes() uint64 {
	var header zstd.Header
	if r[encodingAt] == encodingZstd && header.Decode(r[answerAt:]) == nil && header.HasFCS {
		return header.FrameContentSize
	}
	return uint64(len(r) - answerAt)
}

// firstRecord returns the intact record with which data begins, or nil.
func firstRecord(data []byte) record {
	if len(data) < answerAt || string(data[:checksumAt]) != recordMarker {
		return nil
	}
	length := int(binary.BigEndian.Uint32(data[lengthAt:]))
	if length < answerAt || length > len(data) ||
		binary.BigEndian.Uint32(data[checksumAt:]) != crc32.Checksum(data[lengthAt:length], castagnoli) {
		return nil
	}
	return data[:length:length]
}

// intactRecords yields each intact record with its offset, and skips damage.
func intactRecords(data []byte) iter.Seq2[int, record] {
	return func(yield func(int, record) bool) {
		for offset := 0; offset < len(data); {
			skipped := bytes.Index(data[offset:], []byte(recordMarker))
			if skipped < 0 {
				return
			}
			offset += skipped
			r := firstRecord(data[offset:])
			if r != nil && !yield(offset, r) {
				return
			}
			offset += max(1, len(r))
		}
	}
}

// splitRecords returns the records of a message, which must all be intact.
func splitRecords(data []byte) ([]record, error) {
	var records []record
	for len(data) > 0 {
		r := firstRecord(data)
		if r == nil {
			return nil, errDamaged
		}
		records, data = append(records, r), data[len(r):]
	}
	return records, nil
}
