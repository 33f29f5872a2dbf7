package vocabulary

import (
	"encoding/binary"
	"errors"
	"iter"
)

// IDSet has a bit for each ID, so that a load can look up every row's. Athena's IDs take about 6 MB. The zero IDSet is empty.
type IDSet struct {
	blocks [(MaxID + 1) >> blockBits]*[1 << blockBits / 64]uint64
}

const blockBits = 16

func (s *IDSet) add(id uint32) {
	block := &s.blocks[id>>blockBits]
	if *block == nil {
		*block = new([1 << blockBits / 64]uint64)
	}
	(*block)[uint16(id)/64] |= 1 << (id % 64)
}

// Has takes an ID of at most MaxID.
func (s *IDSet) Has(id uint32) bool {
	block := s.blocks[id>>blockBits]
	return block != nil && block[uint16(id)/64]>>(id%64)&1 != 0
}

// idsFormat is the first byte of a list of IDs. Then comes a varint for each: by how much it exceeds the one before, or 0.
const idsFormat = 1

// EncodeIDs takes IDs that ascend.
func EncodeIDs(ids iter.Seq[uint32]) []byte {
	encoded, last := []byte{idsFormat}, uint32(0)
	for id := range ids {
		encoded, last = binary.AppendUvarint(encoded, uint64(id-last)), id
	}
	return encoded
}

var errIDs = errors.New("the list of the vocabulary's IDs is unreadable; use the same release as the cluster")

// DecodeIDs reads what EncodeIDs wrote.
func DecodeIDs(encoded []byte) (*IDSet, error) {
	if len(encoded) == 0 || encoded[0] != idsFormat {
		return nil, errIDs
	}
	set, id := new(IDSet), uint64(0)
	for rest := encoded[1:]; len(rest) > 0; {
		step, size := binary.Uvarint(rest)
		if id += min(step, MaxID+1); size <= 0 || id > MaxID {
			return nil, errIDs
		}
		set.add(uint32(id))
		rest = rest[size:]
	}
	return set, nil
}
