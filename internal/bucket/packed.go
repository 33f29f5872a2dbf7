package bucket

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// Each keeper receives, hashes, syncs and reads every byte of a parcel, so its codes take only the bits that they need.

// packedSlack bytes must follow packed codes somewhere, so that each can be read within a whole word.
const packedSlack = 8

// appendPacked appends the width of the largest code as a byte, and then the codes bit after bit.
func appendPacked(data []byte, codes []uint32) []byte {
	var union uint32
	for _, code := range codes {
		union |= code
	}
	width := bits.Len32(union)
	size := (len(codes)*width + 7) / 8
	data = slices.Grow(append(data, byte(width)), size+packedSlack)
	pack(data[len(data):][:size+packedSlack], codes, uint(width))
	return data[:len(data)+size]
}

// appendPackedLists appends the length of each list and what appendPacked makes of it, and then packedSlack.
func appendPackedLists(data []byte, lists [][]uint32) []byte {
	for _, list := range lists {
		data = appendPacked(appendUint32s(data, uint32(len(list))), list)
	}
	return append(data, make([]byte, packedSlack)...)
}

//go:noinline
func pack(to []byte, codes []uint32, width uint) {
	var word uint64
	var at, filled uint
	for _, code := range codes {
		word |= uint64(code) << (filled % 8)
		binary.LittleEndian.PutUint64(to[at:at+8], word)
		filled = filled%8 + width
		at, word = at+filled/8, word>>(filled&56)
	}
}

// packed reads so many codes that appendPacked wrote.
func (d *decoder) packed(count int) []uint32 {
	width := d.bytes(1)
	if !d.require(len(width) == 1 && width[0] <= 32 && (count*int(width[0])+7)/8+packedSlack <= len(d.rest)) {
		return nil
	}
	codes := make([]uint32, count)
	unpack(codes, d.rest, uint(width[0]))
	d.bytes((count*int(width[0]) + 7) / 8)
	return codes
}

// packedList reads a length, and then so many codes.
func (d *decoder) packedList() []uint32 { return d.packed(int(d.uint32())) }

//go:noinline
func unpack(codes []uint32, from []byte, width uint) {
	mask, bit := uint32(uint64(1)<<width-1), uint(0)
	for i := range codes {
		codes[i] = uint32(binary.LittleEndian.Uint64(from[bit/8:bit/8+8])>>(bit%8)) & mask
		bit += width
	}
}
