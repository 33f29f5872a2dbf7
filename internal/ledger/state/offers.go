package state

import (
	"encoding/binary"
	"hash/maphash"
	"math"
)

// offers remembers the last accuracy that was offered under each key. Offering the same again changes
// nothing, and would only lengthen the archive.
//
// It maps a hash of the key to a hash of the key and the accuracy. The seed is secret, so a
// wrong match has a chance of 1 in 2⁶⁴. It is only a cache, and replicas differ in what they have.
type offers map[uint64]uint64

// mostOffers take about 35 MB.
const mostOffers = 900_000

var offerSeed = maphash.MakeSeed()

// forget makes the next offer under a key count as new.
func (o offers) forget(key []byte) { delete(o, maphash.Bytes(offerSeed, key)) }

// note records an offer. It reports whether the last one under its key is known, and whether this equals it, with no erasure or fork between the two.
func (o offers) note(key []byte, offered accuracy, lastErasure, lastFork uint64) (isKnown, repeats bool) {
	var buffer [128]byte
	text := binary.BigEndian.AppendUint64(append(append(buffer[:0], byte(len(key))), key...), uint64(offered.cost))
	text = binary.AppendUvarint(binary.AppendUvarint(text, lastErasure), lastFork)
	for _, numbers := range [...][]float64{{offered.noiseSize}, offered.scales.GetGaussian(), offered.scales.GetLaplace()} {
		text = binary.AppendUvarint(text, uint64(len(numbers)))
		for _, number := range numbers {
			text = binary.BigEndian.AppendUint64(text, math.Float64bits(number))
		}
	}
	name, tag := maphash.Bytes(offerSeed, key), maphash.Bytes(offerSeed, text)
	last, isKnown := o[name]
	if !isKnown && len(o) == mostOffers {
		for other := range o { // forgetting all at once would slow the shard down for seconds
			delete(o, other)
			break
		}
	}
	o[name] = tag
	return isKnown, isKnown && last == tag
}
