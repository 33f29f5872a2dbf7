package bucket

import (
	"encoding/binary"

	"ration/internal/format"
)

// The binary files of this package are little-endian, and start with the number of their format as a uint32.

func appendUint32s(data []byte, values ...uint32) []byte {
	for _, value := range values {
		data = binary.LittleEndian.AppendUint32(data, value)
	}
	return data
}

func appendUint64s(data []byte, values ...uint64) []byte {
	for _, value := range values {
		data = binary.LittleEndian.AppendUint64(data, value)
	}
	return data
}

func appendBool(data []byte, value bool) []byte {
	if value {
		return appendUint32s(data, 1)
	}
	return appendUint32s(data, 0)
}

// appendList appends the length of a list, and then the list.
func appendList(data []byte, values []uint64) []byte {
	return appendUint64s(appendUint32s(data, uint32(len(values))), values...)
}

// A decoder reads a file from its start. Past the end it returns zeros, and notes the failure.
type decoder struct {
	what   string
	rest   []byte
	failed bool
}

func newDecoder(what string, data []byte, known uint32) (*decoder, error) {
	d := &decoder{what: what, rest: data}
	switch found := d.uint32(); {
	case found > known:
		return nil, format.Newer(what, uint64(found), uint64(known))
	case found < known:
		return nil, errDamaged(what)
	}
	return d, nil
}

func (d *decoder) bytes(count int) (taken []byte) {
	if count > len(d.rest) {
		d.rest, d.failed = nil, true
		return nil
	}
	taken, d.rest = d.rest[:count], d.rest[count:]
	return taken
}

func (d *decoder) uint32() uint32 {
	if taken := d.bytes(4); taken != nil {
		return binary.LittleEndian.Uint32(taken)
	}
	return 0
}

func (d *decoder) uint64() uint64 { return uint64(d.uint32()) | uint64(d.uint32())<<32 }

// list reads what appendList wrote. An empty list is nil.
func (d *decoder) list() []uint64 {
	taken := d.bytes(8 * int(d.uint32()))
	if len(taken) == 0 {
		return nil
	}
	values := make([]uint64, len(taken)/8)
	for i := range values {
		values[i] = binary.LittleEndian.Uint64(taken[8*i:])
	}
	return values
}

// require notes a failure unless a condition holds, and reports whether all is well so far.
func (d *decoder) require(condition bool) bool {
	if !condition {
		d.rest, d.failed = nil, true
	}
	return !d.failed
}

// finish returns an error unless exactly the whole file was read.
func (d *decoder) finish() error {
	if !d.require(len(d.rest) == 0) {
		return errDamaged(d.what)
	}
	return nil
}
