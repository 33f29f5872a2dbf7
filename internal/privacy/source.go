package privacy

import (
	"crypto/rand"
	"encoding/binary"
	"math/bits"
	"sync"
)

// source hands out bits from crypto/rand, each of them once.
type source struct {
	buffer [4096]byte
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
	rand.Read(s.buffer[:])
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
