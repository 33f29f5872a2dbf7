package answerstore

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"

	"ration/internal/tally"
)

// stripes is the number of groups in which answers are placed on nodes.
const stripes = 256

// Key names a stored answer.
type Key struct {
	Millis int64    // the time of the charge
	SHA256 [32]byte // of the answer's bytes
	// Stripe is one more than the number of the stripe that Put chose. It is 0 for an
	// answer from release 0.2.0, whose stripe is the first byte of its hash.
	Stripe uint16
}

// A recordKey is a Key as the nodes know it. The stripe stands in the place of the hash's
// first byte, so answers of both kinds have one form. Get checks the whole hash.
type recordKey struct {
	millis int64
	name   [sha256.Size]byte
}

func (k Key) recordKey() recordKey {
	key := tally.NewKey(k.Millis, k.SHA256[:], k.Stripe)
	return decodeKey(key[:])
}

func (k recordKey) stripe() int { return int(k.name[0]) }

func compareKeys(a, b recordKey) int {
	if a.millis != b.millis {
		return cmp.Compare(uint64(a.millis), uint64(b.millis))
	}
	return bytes.Compare(a.name[:], b.name[:])
}

const keyBytes = tally.KeyBytes

// appendTo writes the key so that keys sort by time.
func (k recordKey) appendTo(data []byte) []byte {
	return append(binary.BigEndian.AppendUint64(data, uint64(k.millis)), k.name[:]...)
}

func decodeKey(data []byte) recordKey {
	return recordKey{int64(binary.BigEndian.Uint64(data)), [sha256.Size]byte(data[8:keyBytes])}
}

func encodeKeys(keys []recordKey) []byte {
	data := make([]byte, 0, len(keys)*keyBytes)
	for _, key := range keys {
		data = key.appendTo(data)
	}
	return data
}

func decodeKeys(data []byte) []recordKey {
	keys := make([]recordKey, 0, len(data)/keyBytes)
	for ; len(data) >= keyBytes; data = data[keyBytes:] {
		keys = append(keys, decodeKey(data))
	}
	return keys
}
