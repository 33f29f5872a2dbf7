package privacy

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"math/bits"
)

// A Seed decides all the noise of one answer. It is as secret as the rows,
// since it tells the noise from the exact result.
type Seed [32]byte

// NewSeed draws a seed from the operating system.
func NewSeed() (seed Seed) {
	rand.Read(seed[:])
	return seed
}

// A Stream hands out the random bits of a seed, each of them once. They are the
// AES-256 key stream of the seed, from a counter of zero, read as little-endian
// words. Charges that are stored rely on that order.
type Stream struct {
	cipher cipher.Stream
	buffer [1024]byte
	left   uint // bytes at the end of buffer that have not been handed out
}

// NewStream starts at the first of a seed's bits.
func NewStream(seed Seed) *Stream {
	block, _ := aes.NewCipher(seed[:]) // fails only on a key of another length
	return &Stream{cipher: cipher.NewCTR(block, make([]byte, aes.BlockSize))}
}

func (s *Stream) word() uint64 {
	if s.left == 0 {
		s.refill()
	}
	word := binary.LittleEndian.Uint64(s.buffer[uint(len(s.buffer))-s.left:])
	s.left -= 8
	return word
}

func (s *Stream) refill() {
	clear(s.buffer[:])
	s.cipher.XORKeyStream(s.buffer[:], s.buffer[:])
	s.left = uint(len(s.buffer))
}

// geometric returns k with probability 2^−(k+1).
func (s *Stream) geometric() (k uint64) {
	for {
		word := s.word()
		k += uint64(bits.TrailingZeros64(word))
		if word != 0 {
			return k
		}
	}
}
