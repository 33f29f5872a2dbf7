package slab

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"

	"ration/internal/lanes/circuit"
)

// A filler gives the random bits of empty slots, which are the AES key stream of a seed.
// Set bits slow a processor a little, so zeros would show how many slots are empty.
type filler struct {
	stream cipher.Stream
	buffer [len(zeros)]byte
	unused []byte // the end of buffer
}

var zeros [64 * circuit.VectorBytes]byte

// newFiller returns the stream of one step in filling one table of one slab.
func newFiller(seed [32]byte, table, slab, step int) *filler {
	block, _ := aes.NewCipher(seed[:]) // fails only on a key of another length
	var first [aes.BlockSize]byte
	binary.BigEndian.PutUint64(first[:], uint64(table)<<32|uint64(slab))
	binary.BigEndian.PutUint32(first[8:], uint32(step))
	return &filler{stream: cipher.NewCTR(block, first[:])}
}

// take returns random bytes, which stay as they are until the next call.
func (f *filler) take(count int) []byte {
	if len(f.unused) < count {
		f.stream.XORKeyStream(f.buffer[:], zeros[:])
		f.unused = f.buffer[:]
	}
	taken := f.unused[:count]
	f.unused = f.unused[count:]
	return taken
}

func (f *filler) word() uint64 { return binary.LittleEndian.Uint64(f.take(8)) }

// scramble sets random bits in the lanes that are not real, where the vectors have zeros.
func (f *filler) scramble(vectors []circuit.Vector, isReal *circuit.Vector) {
	random := f.take(len(vectors) * circuit.VectorBytes)
	for bit := range vectors {
		vector, bytes := &vectors[bit], (*[circuit.VectorBytes]byte)(random[bit*circuit.VectorBytes:])
		for i := range vector {
			vector[i] |= binary.LittleEndian.Uint64(bytes[8*i:]) &^ isReal[i]
		}
	}
}
