package shape

import (
	"encoding/binary"
	"errors"
	"math"

	"ration/internal/format"
	"ration/internal/privacy"
)

// CounterFormat holds a counter's losses, cuts and steps, its census, and its nodes' seeds.
//
// It also fixes the rungs, the budgets, and how noise is drawn from a seed. Other noise on the same counts would be
// a second release of them, which nothing pays for.
const CounterFormat = 1

var errDamaged = errors.New("the counter of a bucket's shape is damaged")

// header is the part of a stored counter that has a fixed size. It is big-endian.
type header struct {
	Format       uint8
	Losses, Cuts uint32
	Steps        uint64
	Census       [Top]uint32 // from class 1
}

// AppendBinary implements encoding.BinaryAppender.
func (c Counter) AppendBinary(data []byte) ([]byte, error) {
	h := header{Format: CounterFormat, Losses: c.losses, Cuts: c.cuts, Steps: c.steps}
	for i, patients := range c.census[None+1:] {
		if patients < 0 || patients > math.MaxUint32 {
			return nil, errors.New("a patient rose from a class that the counter never had them in")
		}
		h.Census[i] = uint32(patients)
	}
	data, err := binary.Append(data, binary.BigEndian, h)
	for _, seed := range c.seeds {
		data = append(data, seed[:]...)
	}
	return data, err
}

// ParseCounter reads what AppendBinary wrote. It has no checksum, so the file that holds it needs one.
func ParseCounter(data []byte) (Counter, error) {
	if len(data) > 0 && data[0] > CounterFormat {
		return Counter{}, format.Newer("the counter of a bucket's shape", uint64(data[0]), CounterFormat)
	}
	var h header
	size, err := binary.Decode(data, binary.BigEndian, &h)
	if err != nil || h.Format != CounterFormat {
		return Counter{}, errDamaged
	}
	c := Counter{losses: h.Losses, cuts: h.Cuts, steps: h.Steps, seeds: make([]privacy.Seed, len(nodeEnds(h.Steps)))}
	for i, patients := range h.Census {
		c.census[i+1] = int(patients)
	}
	if rest, err := binary.Decode(data[size:], binary.BigEndian, c.seeds); err != nil || size+rest != len(data) {
		return Counter{}, errDamaged
	}
	return c, nil
}
