package column

import (
	"encoding/binary"
	"fmt"
	"math/bits"

	"ration/internal/schema"
)

// blockFormatBytes is the first block format. In little-endian order it holds
// this number and the row count as uint32s; the patients; each column's codes
// in 1, 2 or 4 bytes; and a checksum.
const blockFormatBytes = 1

const blockHeaderBytes = 8

// Block is one day's rows. It is immutable and safe for concurrent use.
type Block struct {
	rows     int
	patients []byte
	columns  [][]byte
}

func codeBytes(c *schema.Column) int {
	return 1 << bits.Len(uint(bits.Len32(c.Null()|1)-1)/8)
}

// Build checks rows against the schema and encodes them as a block.
func Build(s *schema.Schema, rows Rows) ([]byte, error) {
	if err := rows.check(s); err != nil {
		return nil, err
	}
	data := make([]byte, 0, blockBytes(s, len(rows.Patients))+checksumBytes)
	data = binary.LittleEndian.AppendUint32(data, blockFormatBytes)
	data = binary.LittleEndian.AppendUint32(data, uint32(len(rows.Patients)))
	for _, patient := range rows.Patients {
		data = binary.LittleEndian.AppendUint64(data, patient)
	}
	for c, codes := range rows.Codes {
		spare := 4 - codeBytes(&s.Columns[c])
		for _, code := range codes {
			data = binary.LittleEndian.AppendUint32(data, code)
			data = data[:len(data)-spare]
		}
	}
	return seal(data), nil
}

func blockBytes(s *schema.Schema, rows int) int {
	size := blockHeaderBytes + 8*rows
	for c := range s.Columns {
		size += rows * codeBytes(&s.Columns[c])
	}
	return size
}

// Open verifies a block. The Block refers to data, which must not change.
func Open(s *schema.Schema, data []byte) (*Block, error) {
	body, err := unseal(data, blockFormatBytes, blockHeaderBytes)
	if err != nil {
		return nil, fmt.Errorf("open block: %w", err)
	}
	b := &Block{rows: int(binary.LittleEndian.Uint32(body[4:]))}
	if len(body) != blockBytes(s, b.rows) {
		return nil, fmt.Errorf("open block: %w: the length disagrees with the schema", ErrDamaged)
	}
	body = body[blockHeaderBytes:]
	b.patients, body = body[:8*b.rows], body[8*b.rows:]
	for c := range s.Columns {
		size := b.rows * codeBytes(&s.Columns[c])
		b.columns, body = append(b.columns, body[:size]), body[size:]
	}
	return b, nil
}

// Len returns the number of rows, which no analyst may learn.
func (b *Block) Len() int { return b.rows }

// Rows decodes the block. The rows need not be in the order given to Build.
func (b *Block) Rows() Rows {
	rows := Rows{Patients: make([]uint64, b.rows), Codes: make([][]uint32, len(b.columns))}
	for i := range rows.Patients {
		rows.Patients[i] = binary.LittleEndian.Uint64(b.patients[8*i:])
	}
	for c := range rows.Codes {
		rows.Codes[c] = make([]uint32, b.rows)
		b.decode(c, 0, rows.Codes[c])
	}
	return rows
}

// decode fills codes with a column's codes from a row on.
func (b *Block) decode(column, first int, codes []uint32) {
	data := b.columns[column]
	switch len(data) {
	case b.rows:
		for i, code := range data[first:][:len(codes)] {
			codes[i] = uint32(code)
		}
	case 2 * b.rows:
		for i := range codes {
			codes[i] = uint32(binary.LittleEndian.Uint16(data[2*(first+i):]))
		}
	default:
		for i := range codes {
			codes[i] = binary.LittleEndian.Uint32(data[4*(first+i):])
		}
	}
}
