package column

import (
	"encoding/binary"

	"ration/internal/schema"
)

// Build checks rows against the schema and encodes them as a block. Equal rows
// in an equal order give equal bytes.
func Build(s *schema.Schema, rows Rows) ([]byte, error) {
	if err := rows.check(s); err != nil {
		return nil, err
	}
	b := layOut(s, len(rows.Patients))
	size, runs := b.patients+8*b.rows, 0
	for _, v := range b.views {
		runs += v.Runs()
	}
	b.data = make([]byte, size, size+runs*binary.MaxVarintLen32+checksumBytes)
	binary.LittleEndian.PutUint32(b.data, blockFormatOrders)
	binary.LittleEndian.PutUint32(b.data[4:], uint32(b.rows))
	if b.rows == 0 {
		return sealWithFormer(b.data, rows), nil
	}
	given := make([]uint32, b.rows)
	for row := range given {
		given[row] = uint32(row)
	}
	for i, v := range b.views {
		sorted, runLengths := v.Sort(rows.Codes, given)
		v.putColumns(rows, sorted)
		if i == mainOrder {
			for position, row := range sorted {
				binary.LittleEndian.PutUint64(b.patientBytes(position), rows.Patients[row])
			}
		}
		for _, length := range runLengths {
			b.data = binary.AppendUvarint(b.data, uint64(length))
		}
	}
	return sealWithFormer(b.data, rows), nil
}

// putColumns writes the stored columns. Gathering and transposing cost the same
// for any width up to 32 bits, so narrow columns go through them side by side.
func (v *view) putColumns(rows Rows, sorted []uint32) {
	var together []int
	lanes, width := make([]uint32, v.rows), 0
	for c, place := range v.columns {
		if place.planes == 0 {
			continue
		}
		if width+place.planes > 32 {
			v.putPlanes(together, lanes, sorted)
			together, width = nil, 0
			clear(lanes)
		}
		for row, code := range rows.Codes[c][:len(lanes)] {
			lanes[row] |= code << (width & 31)
		}
		together, width = append(together, c), width+place.planes
	}
	v.putPlanes(together, lanes, sorted)
}

// putPlanes writes the planes of the columns that share lanes, 64 rows at a time.
func (v *view) putPlanes(columns []int, lanes, sorted []uint32) {
	for first := 0; first < v.rows; first += 64 {
		var matrix bitMatrix
		for i, row := range sorted[first:min(first+64, v.rows)] {
			matrix[i%32] |= uint64(lanes[row]) << (i & 32)
		}
		matrix.transpose()
		words, tile := matrix[:], first/tileRows
		for _, c := range columns {
			at, stride := v.planeOffset(c, 0, tile)+first%tileRows/8, v.planeBytes(tile)
			for bit, word := range words[:v.columns[c].planes] {
				binary.LittleEndian.PutUint64(v.data[at+bit*stride:], word)
			}
			words = words[v.columns[c].planes:]
		}
	}
}
