package catalog

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// A chain has, for each version from 1, a hash of the IDs of all entries up to it. One entry's ID can't stand for its
// history, since a retry or a sign-on can log the same ID at the same version in two. It appends in place, as View does.
type chain []uint64

func (c chain) with(id []byte) chain {
	return append(c, xxhash.Sum64(append(binary.BigEndian.AppendUint64(nil, c.at(uint64(len(c)))), id...)))
}

// at returns 0 for a version that it lacks.
func (c chain) at(version uint64) uint64 {
	if version == 0 || version > uint64(len(c)) {
		return 0
	}
	return c[version-1]
}

// contradicts reports whether another history's hash at a version is not this one's. Release 0.6.0 sends 0, which tells nothing.
func (c chain) contradicts(version, hash uint64) bool {
	return hash != 0 && c.at(version) != 0 && c.at(version) != hash
}
