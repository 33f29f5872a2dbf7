package state

import (
	"encoding/binary"
	"hash/maphash"
	"math"
)

// offers remembers the last accuracy that was offered under each key. Offering the same again changes
// nothing, and finding that out from the archive would cost more than all the rest of a charge.
//
// It maps a hash of the key to a hash of the key and the accuracy. The seed is secret, so a
// wrong match has a chance of 1 in 2⁶⁴. It is only a cache, and replicas differ in what they have.
type offers map[uint64]uint64

// mostOffers take about 35 MB.
const mostOffers = 900_000

var offerSeed = maphash.MakeSeed()

// forget makes the next offer under a key count as new.
func (o offers) forget(key []byte) { delete(o, maphash.Bytes(offerSeed, key)) }

// repeats records an offer, and reports whether it is known to equal the last under its key, with no erasure or fork between the two.
func (o offers) repeats(key []byte, offered accuracy, lastErasure, lastFork uint64) bool {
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
	if last, known := o[name]; known && last == tag {
		return true
	} else if !known && len(o) == mostOffers {
		for other := range o { // forgetting all at once would slow the shard down for seconds
			delete(o, other)
			break
		}
	}
	o[name] = tag
	return false
}
