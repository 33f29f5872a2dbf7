package trim

import (
	"encoding/binary"
	"math"
)

// A node keeps a Total for every source and day, so it keeps them encoded, at about 30 bytes each.
// The encoding never leaves a process, and so has no format number.

// AppendTo appends what DecodeTotal reads.
func (t Total) AppendTo(data []byte) []byte {
	data = appendFloats(appendFloats(appendCounts(data, t.stored, t.dropped, t.clamped), t.sums), t.cuts)
	for _, rows := range t.counted {
		data = binary.LittleEndian.AppendUint64(data, rows.hash)
		data = appendSketch(appendFloats(appendCounts(data, rows.held, rows.dropped, rows.clamped), rows.cuts), rows.drops)
	}
	return data
}

func appendCounts(data []byte, counts ...int64) []byte {
	for _, count := range counts {
		data = binary.AppendUvarint(data, uint64(count))
	}
	return data
}

// appendFloats leaves out the zeros at the end, since a short list counts as padded with them.
func appendFloats(data []byte, floats []float32) []byte {
	for len(floats) > 0 && floats[len(floats)-1] == 0 {
		floats = floats[:len(floats)-1]
	}
	data = appendCounts(data, int64(len(floats)))
	for _, value := range floats {
		data = binary.LittleEndian.AppendUint32(data, math.Float32bits(value))
	}
	return data
}

// appendSketch lists the cells that are not zero, each after its number plus 1, and then a 0. The first cell is always listed.
func appendSketch(data []byte, sketch Sketch) []byte {
	for i, cell := range sketch[:min(len(sketch), sketchCells)] {
		if cell != 0 || i == 0 {
			data = binary.AppendVarint(append(data, byte(i+1)), int64(cell))
		}
	}
	return append(data, 0)
}

// DecodeTotal reads all that AppendTo has written.
func DecodeTotal(data []byte) Total {
	r := reader(data)
	t := Total{stored: r.count(), dropped: r.count(), clamped: r.count(), sums: r.floats(), cuts: r.floats()}
	for len(r) > 0 {
		t.counted = append(t.counted, countedRows{binary.LittleEndian.Uint64(r.take(8)), r.count(), r.count(), r.count(), r.floats(), r.sketch()})
	}
	return t
}

type reader []byte

func (r *reader) take(length int) (taken []byte) {
	taken, *r = (*r)[:length], (*r)[length:]
	return taken
}

func (r *reader) count() int64 {
	count, length := binary.Uvarint(*r)
	r.take(length)
	return int64(count)
}

func (r *reader) floats() (floats []float32) {
	for range r.count() {
		floats = append(floats, math.Float32frombits(binary.LittleEndian.Uint32(r.take(4))))
	}
	return floats
}

func (r *reader) sketch() (sketch Sketch) {
	for number := r.count(); number != 0; number = r.count() {
		if sketch == nil {
			sketch = make(Sketch, sketchCells)
		}
		cell, length := binary.Varint(*r)
		r.take(length)
		sketch[number-1] = int32(cell)
	}
	return sketch
}
