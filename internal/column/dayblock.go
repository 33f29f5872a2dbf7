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
	// Formats 1 to 3 were never released.

	// blockFormatOrders holds the row count as a uint32 and, unless that is 0:
	// zeros up to byte 64; each order's stored columns, tile by tile and plane
	// by plane; the patients; and for each run of each order, its number of rows
	// as a varint. A checksum ends it.
	blockFormatOrders = 4
	// blockFormatFormer has, as words before the checksum, Rows.Former, Rows.Doubted and how many those last are.
	blockFormatFormer = 5

	// NewestDayBlockFormat is the highest number that Open reads.
	NewestDayBlockFormat = blockFormatFormer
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

// DayBlock is one day's rows. It is immutable and safe for concurrent use.
type DayBlock struct {
	// data can be read a whole vector past the start of any plane.
	data     []byte
	rows     int
	views    []view // by order
	patients int    // offset in data
	former   []byte // Rows.Former as words
	doubted  []byte // Rows.Doubted likewise

	wholeTiles, lastPlaneBytes int
}

// view is a block's rows in one order.
type view struct {
	*DayBlock
	Order
	columns   []placement
	runStarts []uint32 // for each run, its first row; then the row count
}

// placement locates a column in a block. One that isn't stored has no planes.
type placement struct {
	offset, planes int
}

// layOut places the columns and the patients of a block.
func layOut(s *schema.Schema, rows int) *DayBlock {
	b := &DayBlock{rows: rows, patients: blockHeaderBytes}
	for _, o := range orders(s) {
		b.views = append(b.views, view{DayBlock: b, Order: o, columns: make([]placement, len(s.Columns))})
	}
	// The last tile's planes are whole chunks, which keeps them aligned, or
	// whole words in a block smaller than a chunk.
	b.wholeTiles, b.lastPlaneBytes = rows/tileRows, chunkBytes*ceilingDivide(rows%tileRows, chunkRows)
	if rows < chunkRows {
		b.lastPlaneBytes = 8 * ceilingDivide(rows, 64)
	}
	b.patients = chunkBytes
	for _, v := range b.views {
		for c, stored := range v.stored {
			if stored {
				v.columns[c] = placement{b.patients, bits.Len32(s.Columns[c].Null())}
				b.patients += v.columns[c].planes * (b.wholeTiles*tileBytes + b.lastPlaneBytes)
			}
		}
	}
	if rows == 0 {
		b.patients = blockHeaderBytes
	}
	return b
}

func ceilingDivide(a, b int) int { return (a + b - 1) / b }

func (b *DayBlock) tiles() int { return ceilingDivide(b.rows, tileRows) }

// planeBytes returns the stored length of a tile's planes.
func (b *DayBlock) planeBytes(tile int) int {
	if tile < b.wholeTiles {
		return tileBytes
	}
	return b.lastPlaneBytes
}

func (v *view) planeOffset(column, bit, tile int) int {
	place := v.columns[column]
	if tile > v.wholeTiles { // it has no rows, and lies at the column's end
		tile, bit = v.wholeTiles, place.planes
	}
	return place.offset + tile*place.planes*tileBytes + bit*v.planeBytes(tile)
}

// planeRow returns a column's first plane in a tile, and the bytes from each plane to the
// next. Their bits past the tile's rows mean nothing.
func (v *view) planeRow(column, tile int) (first unsafe.Pointer, step int) {
	offset := v.planeOffset(column, 0, tile)
	if tile <= v.wholeTiles {
		step = v.planeBytes(tile)
	}
	return unsafe.Pointer(&v.data[offset : offset+(v.columns[column].planes-1)*step+tileBytes][0]), step
}

// planes appends all of a column's planes in a tile.
func (v *view) planes(list []*vector, column, tile int) []*vector {
	first, step := v.planeRow(column, tile)
	for bit := range v.columns[column].planes {
		list = append(list, (*vector)(unsafe.Add(first, bit*step)))
	}
	return list
}

// patientBytes returns the patients from a row of the main order on, and whatever follows them.
func (b *DayBlock) patientBytes(row int) []byte { return b.data[b.patients+8*row:] }

// Open verifies a block. The Block refers to data, which must not change, and
// which scans fastest if it starts at a multiple of 64.
func Open(s *schema.Schema, data []byte) (*DayBlock, error) {
	format := uint32(blockFormatOrders)
	if len(data) > 0 && data[0] == blockFormatFormer {
		format = blockFormatFormer
	}
	body, err := unseal(data, format, blockHeaderBytes)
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
	for i := range b.views {
		b.views[i].readRuns(&r)
	}
	if format == blockFormatFormer {
		b.former, b.doubted = SplitRecord(r.words(uint64(len(r.rest) / 8)))
	}
	if r.failed || len(r.rest) > 0 {
		return nil, errMisfit
	}
	b.data = body
	if b.rows < chunkRows {
		b.widen()
	}
	return b, nil
}

// widen copies a small block, and gives each plane a whole chunk. Gates are slower on planes that
// straddle cache lines, so a long filter's time would show whether the block has 448 rows or 449.
func (b *DayBlock) widen() {
	stored, storedPlaneBytes := b.data, b.lastPlaneBytes
	planes := 0
	for _, v := range b.views {
		for c := range v.columns {
			v.columns[c].offset = planes * chunkBytes
			planes += v.columns[c].planes
		}
	}
	b.data, b.lastPlaneBytes = resident[byte](planes*chunkBytes+max(tileBytes, 8*b.rows)), chunkBytes
	for plane := range planes * min(1, b.rows) {
		copy(b.data[plane*chunkBytes:], stored[chunkBytes+plane*storedPlaneBytes:][:storedPlaneBytes])
	}
	copy(b.data[planes*chunkBytes:], stored[b.patients:][:8*b.rows])
	b.patients = planes * chunkBytes
}

func (v *view) readRuns(r *reader) {
	v.runStarts = make([]uint32, v.Runs()+1)
	if v.rows == 0 {
		return
	}
	left := uint64(v.rows)
	for run := range v.Runs() {
		length := r.varint()
		r.failed = r.failed || length > left
		v.runStarts[run+1], left = v.runStarts[run]+uint32(length), left-length
	}
	r.failed = r.failed || left > 0
}

// Len returns the number of rows, which no analyst may learn.
func (b *DayBlock) Len() int { return b.rows }

// Rows decodes the block. The rows need not be in the order given to Build.
func (b *DayBlock) Rows() Rows {
	v := &b.views[mainOrder]
	rows := Rows{Patients: make([]uint64, b.rows), Codes: make([][]uint32, len(v.columns))}
	for row := range rows.Patients {
		rows.Patients[row] = binary.LittleEndian.Uint64(b.patientBytes(row))
	}
	for c, stored := range v.stored {
		codes := make([]uint32, ceilingDivide(b.rows, chunkRows)*chunkRows)
		rows.Codes[c] = codes[:b.rows]
		if !stored {
			for code := 1; code < len(v.runStarts); code++ {
				for row := v.runStarts[code-1]; row < v.runStarts[code]; row++ {
					codes[row] = uint32(code - 1)
				}
			}
			continue
		}
		for tile := range b.tiles() {
			fastest.decode(v.planes(nil, c, tile), &constants[operandHigh], 0, codes[tile*tileRows:min(len(codes), (tile+1)*tileRows)])
		}
	}
	return rows
}
