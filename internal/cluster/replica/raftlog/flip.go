package raftlog

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// A node that distrusts its log gives up its votes, so one flipped bit is put right where it lies.
// Frames and marks end in a hash for that. A frame's checksum could not do it alone: it points
// to some bit for one in 2³² of all damage for each bit that the frame has.
const hashBytes = 8

// appendHash appends the hash of data[from:].
func appendHash(data []byte, from int) []byte {
	return binary.LittleEndian.AppendUint64(data, xxhash.Sum64(data[from:]))
}

// endsInHash is false of what earlier releases wrote.
func endsInHash(data []byte) bool {
	end := len(data) - hashBytes
	return xxhash.Sum64(data[:end]) == binary.LittleEndian.Uint64(data[end:])
}

// flipIf flips a bit, and keeps the change if it makes the data whole.
func flipIf(data []byte, bit int, isWhole func() bool) bool {
	data[bit/8] ^= 1 << (bit % 8)
	if isWhole() {
		return true
	}
	data[bit/8] ^= 1 << (bit % 8)
	return false
}

// mendMark corrects a mark with its hash, if one bit is wrong.
func mendMark(data []byte) {
	isWhole := func() bool { return endsInHash(data) }
	for bit := 0; bit < 8*MarkBytes && !isWhole(); bit++ {
		flipIf(data, bit, isWhole)
	}
}

// mendFrame corrects the frame at the start of data if one bit is wrong, and returns that bit's byte.
func mendFrame(data []byte, sequence uint64) (offset int, mended bool) {
	if len(data) < frameHeadBytes {
		return 0, false
	}
	isWhole := func() bool {
		frame, _, length := decodeFrame(data, sequence)
		return frame != nil && endsInHash(data[4:length])
	}
	if _, _, length := decodeFrame(data, sequence); length > 0 {
		if bit, found := suspectBit(data[:length]); found && flipIf(data, bit, isWhole) {
			return bit / 8, true
		}
	}
	for bit := 32; bit < 64; bit++ { // of the length
		if flipIf(data, bit, isWhole) {
			return bit / 8, true
		}
	}
	return 0, false
}

// suspectBit returns the one bit whose flip would explain a frame's checksum. What a flip does
// to a CRC depends only on its distance from the end.
func suspectBit(frame []byte) (bit int, found bool) {
	difference := binary.LittleEndian.Uint32(frame) ^ checksum(frame[4:])
	if bits.OnesCount32(difference) == 1 {
		return bits.TrailingZeros32(difference), true
	}
	effect := uint32(1)
	for bit = 8*len(frame) - 1; bit >= 32; bit-- {
		if effect = effect>>1 ^ effect&1*crc32.Castagnoli; effect == difference {
			return bit, true
		}
	}
	return 0, false
}
