package privacy

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"math/bits"
	"sync"
)

// source hands out random bits, each of them once. Every buffer is the AES-256
// key stream of a fresh key from crypto/rand, which alone would take most of the
// sampler's time.
type source struct {
	buffer [16 << 10]byte
	left   uint
}

var sources = sync.Pool{New: func() any { return new(source) }}

func (s *source) word() uint64 {
	if s.left == 0 {
		s.refill()
	}
	s.left -= 8
	return binary.LittleEndian.Uint64(s.buffer[s.left:])
}

func (s *source) refill() {
	var key [32]byte
	rand.Read(key[:])
	block, _ := aes.NewCipher(key[:]) // fails only on a key of another length
	clear(s.buffer[:])
	cipher.NewCTR(block, make([]byte, aes.BlockSize)).XORKeyStream(s.buffer[:], s.buffer[:])
	s.left = uint(len(s.buffer))
}

// geometric returns k with probability 2^−(k+1).
func (s *source) geometric() (k uint64) {
	for {
		word := s.word()
		k += uint64(bits.TrailingZeros64(word))
		if word != 0 {
			return k
		}
	}
}
