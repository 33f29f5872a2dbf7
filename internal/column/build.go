package column

import (
	"encoding/binary"
	"slices"

	"ration/internal/schema"
)

// Build checks rows against the schema and encodes them as a block. Equal rows
// in an equal order give equal bytes.
func Build(s *schema.Schema, rows Rows) ([]byte, error) {
	if err := rows.check(s); err != nil {
		return nil, err
	}
	b := layOut(s, len(rows.Patients))
	order, runLengths := sortRows(s, rows, b.runColumn)
	size := b.patients + 8*b.rows
	b.data = make([]byte, size, size+len(runLengths)+checksumBytes)
	binary.LittleEndian.PutUint32(b.data, blockFormatPlanes)
	binary.LittleEndian.PutUint32(b.data[4:], uint32(b.rows))
	for c, codes := range rows.Codes {
		if c != b.runColumn {
			b.putPlanes(c, codes, order)
		}
	}
	for position, row := range order {
		binary.LittleEndian.PutUint64(b.data[b.patients+8*position:], rows.Patients[row])
	}
	return seal(append(b.data, runLengths...)), nil
}

// sortRows returns the rows' numbers in a stable order by the run column, and
// the stored form of that column.
func sortRows(s *schema.Schema, rows Rows, runColumn int) (order []uint32, runLengths []byte) {
	order = make([]uint32, len(rows.Patients))
	if runColumn == noColumn || len(order) == 0 {
		for row := range order {
			order[row] = uint32(row)
		}
		return order, nil
	}
	next := make([]uint32, s.Columns[runColumn].Null()+1)
	for _, code := range rows.Codes[runColumn] {
		next[code]++
	}
	start := uint32(0)
	for code, length := range slices.Clone(next) {
		runLengths = binary.AppendUvarint(runLengths, uint64(length))
		next[code], start = start, start+length
	}
	for row, code := range rows.Codes[runColumn] {
		order[next[code]] = uint32(row)
		next[code]++
	}
	return order, runLengths
}

// putPlanes writes a column's planes, 64 rows at a time.
func (b *Block) putPlanes(column int, codes, order []uint32) {
	for first := 0; first < b.rows; first += 64 {
		var matrix bitMatrix
		for i, row := range order[first:min(first+64, b.rows)] {
			matrix[i%32] |= uint64(codes[row]) << (i & 32)
		}
		matrix.transpose()
		tile := first / tileRows
		at, stride := b.planeOffset(column, 0, tile)+first%tileRows/8, b.planeBytes(tile)
		for bit, word := range matrix[:b.columns[column].planes] {
			binary.LittleEndian.PutUint64(b.data[at+bit*stride:], word)
		}
	}
}
