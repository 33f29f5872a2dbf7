package column

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"unsafe"

	"ration/internal/schema"
)

// Formats of a block, the number being its first uint32. Words are little-endian.
const (
	// Format 1 held each code in whole bytes. It was never released.

	// blockFormatPlanes holds the row count as a uint32 and, unless that is 0:
	// zeros up to byte 64; each column but the run column, tile by tile and
	// plane by plane; the patients; and for each code of the run column, its
	// number of rows as a varint. A checksum ends it.
	blockFormatPlanes = 2
)

const (
	blockHeaderBytes = 8
	chunkBytes       = 64 // a cache line, and a vector register
	chunkRows        = 8 * chunkBytes
	tileChunks       = 16
	tileRows         = tileChunks * chunkRows
	tileBytes        = tileChunks * chunkBytes
	tileWords        = tileBytes / 8
)

// vector holds one bit for each row of a tile, row r at bit r%64 of word r/64.
// A plane is the vector of one bit of a column's codes.
type vector [tileWords]uint64

// The run column has a size between these. A narrower one is as cheap in
// planes, and a wider one has runs too short to pay.
const (
	leastRunCodes = 32
	mostRunCodes  = 2048
	noColumn      = -2
)

// runColumn returns the widest category that suits, or noColumn. A block's rows
// are sorted by it, and it is stored as run lengths instead of planes.
func runColumn(s *schema.Schema) int {
	best, bestSize := noColumn, uint32(leastRunCodes-1)
	for c := range s.Columns {
		if size := s.Columns[c].Size(); s.Columns[c].Type == schema.Category && size > bestSize && size <= mostRunCodes {
			best, bestSize = c, size
		}
	}
	return best
}

// Block is one day's rows. It is immutable and safe for concurrent use.
type Block struct {
	// data can be read a whole vector past the start of any plane.
	data      []byte
	rows      int
	columns   []placement
	patients  int // offset in data
	runColumn int
	runStarts []uint32 // for each code, its first row; then the row count

	wholeTiles, lastPlaneBytes int
}

// placement locates a column in a block. The run column has no planes.
type placement struct {
	offset, planes int
}

// layOut places the columns and the patients of a block.
func layOut(s *schema.Schema, rows int) *Block {
	b := &Block{rows: rows, columns: make([]placement, len(s.Columns)), runColumn: runColumn(s), patients: blockHeaderBytes}
	if rows == 0 {
		return b
	}
	// The last tile's planes are whole chunks, which keeps them aligned, or
	// whole words in a block smaller than a chunk.
	b.wholeTiles, b.lastPlaneBytes = rows/tileRows, chunkBytes*ceilingDivide(rows%tileRows, chunkRows)
	if rows < chunkRows {
		b.lastPlaneBytes = 8 * ceilingDivide(rows, 64)
	}
	b.patients = chunkBytes
	for c := range s.Columns {
		if c != b.runColumn {
			b.columns[c] = placement{b.patients, bits.Len32(s.Columns[c].Null())}
			b.patients += b.columns[c].planes * (b.wholeTiles*tileBytes + b.lastPlaneBytes)
		}
	}
	return b
}

func ceilingDivide(a, b int) int { return (a + b - 1) / b }

func (b *Block) tiles() int { return ceilingDivide(b.rows, tileRows) }

func (b *Block) rowsIn(tile int) int { return min(tileRows, b.rows-tile*tileRows) }

// planeBytes returns the stored length of a tile's planes.
func (b *Block) planeBytes(tile int) int {
	if tile < b.wholeTiles {
		return tileBytes
	}
	return b.lastPlaneBytes
}

func (b *Block) planeOffset(column, bit, tile int) int {
	place := b.columns[column]
	return place.offset + tile*place.planes*tileBytes + bit*b.planeBytes(tile)
}

// plane returns a tile's plane in place. Its bits past the tile's rows mean nothing.
func (b *Block) plane(column, bit, tile int) *vector {
	return (*vector)(unsafe.Pointer((*[tileBytes]byte)(b.data[b.planeOffset(column, bit, tile):])))
}

// planes appends all of a column's planes in a tile.
func (b *Block) planes(list []*vector, column, tile int) []*vector {
	for bit := range b.columns[column].planes {
		list = append(list, b.plane(column, bit, tile))
	}
	return list
}

// patientBytes returns the patients from a row on, and whatever follows them.
func (b *Block) patientBytes(row int) []byte { return b.data[b.patients+8*row:] }

// Open verifies a block. The Block refers to data, which must not change, and
// which scans fastest if it starts at a multiple of 64.
func Open(s *schema.Schema, data []byte) (*Block, error) {
	body, err := unseal(data, blockFormatPlanes, blockHeaderBytes)
	if err != nil {
		return nil, fmt.Errorf("open block: %w", err)
	}
	errMisfit := fmt.Errorf("open block: %w: it doesn't fit the schema", ErrDamaged)
	rows := binary.LittleEndian.Uint32(body[4:])
	if rows > MaxRows {
		return nil, errMisfit
	}
	b := layOut(s, int(rows))
	r := reader{rest: body}
	r.words(uint64(b.patients/8 + b.rows))
	if b.runColumn != noColumn && rows > 0 {
		b.runStarts = make([]uint32, s.Columns[b.runColumn].Null()+2)
		for code := 1; code < len(b.runStarts); code++ {
			start := b.runStarts[code-1]
			length := r.varint()
			if length > uint64(rows-start) {
				return nil, errMisfit
			}
			b.runStarts[code] = start + uint32(length)
		}
		if b.runStarts[len(b.runStarts)-1] != rows {
			return nil, errMisfit
		}
	}
	if r.failed || len(r.rest) > 0 {
		return nil, errMisfit
	}
	if b.data = body; rows > 0 && len(body) < b.patients+tileBytes {
		b.data = make([]byte, b.patients+tileBytes)
		copy(b.data, body)
	}
	return b, nil
}

// Len returns the number of rows, which no analyst may learn.
func (b *Block) Len() int { return b.rows }

// Rows decodes the block. The rows need not be in the order given to Build.
func (b *Block) Rows() Rows {
	rows := Rows{Patients: make([]uint64, b.rows), Codes: make([][]uint32, len(b.columns))}
	for row := range rows.Patients {
		rows.Patients[row] = binary.LittleEndian.Uint64(b.patientBytes(row))
	}
	for c := range b.columns {
		codes := make([]uint32, ceilingDivide(b.rows, chunkRows)*chunkRows)
		rows.Codes[c] = codes[:b.rows]
		if c == b.runColumn {
			for code := 1; code < len(b.runStarts); code++ {
				for row := b.runStarts[code-1]; row < b.runStarts[code]; row++ {
					codes[row] = uint32(code - 1)
				}
			}
			continue
		}
		for tile := range b.tiles() {
			fastest.decode(b.planes(nil, c, tile), 0, codes[tile*tileRows:min(len(codes), (tile+1)*tileRows)])
		}
	}
	return rows
}
