package blockstore

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"slices"

	"ration/internal/column"
	"ration/internal/schema"
)

// The formats of a block, whose number is its first uint32. All numbers are little-endian. Formats 1 to 3 were never released.
const (
	// formatOrders holds the count of rows as a uint32 and, unless that is 0: zeros up to byte 64; each order's
	// stored columns, tile by tile and plane by plane; the patients; and for each run of each order, its number
	// of rows as a varint. A checksum ends it.
	formatOrders = 4
	// formatFormer has, as uint64s before the checksum, Rows.Former, Rows.Doubted and how many those last are.
	formatFormer = 5
)

const (
	headerBytes, planesOffset = 8, 64
	chunkRows, tileRows       = 512, 8192
)

// A blockLayout is what the table decided about a block. The rows are stored in a main order, and perhaps again in a side order.
type blockLayout struct {
	// runColumn is the column that the main order is sorted by and has no planes of, or -1.
	runColumn int
	mainRuns  int
	// These are 0 if there is no side order.
	sideRuns, sidePlanes int
}

func planesOf(c *schema.Column) int { return bits.Len32(c.Null()) }

// layoutOf repeats the rule by which blocks were written, so it must never change.
func layoutOf(table *schema.Schema) blockLayout {
	const leastRunCodes, mostRunCodes, mostNarrowRuns, mostSidePlanes = 32, 2048, 256, 16
	var narrow []*schema.Column
	widest, widestSize := -1, uint32(leastRunCodes-1)
	for i := range table.Columns {
		if c := &table.Columns[i]; c.Null() < leastRunCodes {
			narrow = append(narrow, c)
		} else if c.Type == schema.Category && c.Null() > widestSize && c.Null() <= mostRunCodes {
			widest, widestSize = i, c.Null()
		}
	}
	slices.SortStableFunc(narrow, func(a, b *schema.Column) int { return cmp.Compare(a.Null(), b.Null()) })
	runs, isSorted, planes, sidePlanes := 1, false, 0, 0
	for _, c := range narrow {
		if c.Type == schema.Category && runs*int(c.Null()+1) <= mostNarrowRuns {
			runs, isSorted = runs*int(c.Null()+1), true
		}
		if planes += planesOf(c); planes <= mostSidePlanes {
			sidePlanes = planes
		}
	}
	switch {
	case widest < 0:
		return blockLayout{runColumn: -1, mainRuns: runs}
	case !isSorted:
		return blockLayout{runColumn: widest, mainRuns: int(widestSize + 1)}
	}
	return blockLayout{runColumn: -1, mainRuns: runs, sideRuns: int(widestSize + 1), sidePlanes: sidePlanes}
}

// planeBytes returns the length of one plane of so many rows. Only a block that is smaller than a chunk ends with less than a whole one.
func planeBytes(rows int) int {
	if rows < chunkRows {
		return (rows + 63) / 64 * 8
	}
	return (rows + chunkRows - 1) / chunkRows * chunkRows / 8
}

// decode returns all that a block holds, or errDamaged.
func decode(table *schema.Schema, block []byte) (column.Rows, error) {
	end := len(block) - crc32.Size
	if end < headerBytes || crc32.Checksum(block[:end], castagnoli) != binary.LittleEndian.Uint32(block[end:]) {
		return column.Rows{}, errDamaged
	}
	format, count := binary.LittleEndian.Uint32(block), int(binary.LittleEndian.Uint32(block[4:]))
	if format != formatOrders && format != formatFormer || 8*count > end {
		return column.Rows{}, errDamaged
	}
	r, rows := &blockReader{rest: block[headerBytes:end], rows: count}, column.Rows{Codes: make([][]uint32, len(table.Columns))}
	if count > 0 {
		r.readRows(table, &rows)
	}
	if format == formatFormer {
		listed := column.ListedPatients(r.take(len(r.rest) / 8 * 8))
		last := len(listed) - 1
		if last < 0 || listed[last] > uint64(last) {
			return column.Rows{}, errDamaged
		}
		former := last - int(listed[last])
		rows.Former, rows.Doubted = listed[:former:former], listed[former:last]
	}
	if r.failed || len(r.rest) > 0 {
		return column.Rows{}, errDamaged
	}
	return rows, nil
}

// A blockReader consumes the body of a block with so many rows. Once it has failed, what it returns means nothing.
type blockReader struct {
	rest   []byte
	rows   int
	failed bool
}

func (r *blockReader) take(length int) (taken []byte) {
	if length > len(r.rest) {
		r.failed = true
		return nil
	}
	taken, r.rest = r.rest[:length], r.rest[length:]
	return taken
}

func (r *blockReader) readRows(table *schema.Schema, rows *column.Rows) {
	layout := layoutOf(table)
	r.take(planesOffset - headerBytes)
	for c := range table.Columns {
		if c != layout.runColumn {
			rows.Codes[c] = r.readColumn(planesOf(&table.Columns[c]))
		}
	}
	r.take(layout.sidePlanes * planeBytes(r.rows))
	rows.Patients = column.ListedPatients(r.take(8 * r.rows))
	if runs := r.readRuns(layout.mainRuns); layout.runColumn >= 0 {
		rows.Codes[layout.runColumn] = runs
	}
	if layout.sideRuns > 0 {
		r.readRuns(layout.sideRuns)
	}
}

func (r *blockReader) readColumn(planes int) []uint32 {
	codes := make([]uint32, 8*planeBytes(r.rows))
	for tile := range slices.Chunk(codes, tileRows) {
		for bit := range planes {
			for at, plane := 0, r.take(len(tile)/8); at < len(plane); at += 8 {
				for word := binary.LittleEndian.Uint64(plane[at:]); word != 0; word &= word - 1 {
					tile[8*at+bits.TrailingZeros64(word)] |= 1 << bit
				}
			}
		}
	}
	return codes[:r.rows]
}

// readRuns returns the run of each row.
func (r *blockReader) readRuns(runs int) []uint32 {
	runOf := make([]uint32, 0, r.rows)
	for run := range uint32(runs) {
		length, size := binary.Uvarint(r.rest)
		if size <= 0 || length > uint64(r.rows-len(runOf)) {
			r.failed = true
			return nil
		}
		r.take(size)
		for range length {
			runOf = append(runOf, run)
		}
	}
	r.failed = r.failed || len(runOf) < r.rows
	return runOf
}
