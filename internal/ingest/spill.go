package ingest

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"os"
	"slices"
	"sync"

	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/schema"
)

// maxDayBytes bounds one day's coded rows, so that a day fits in memory and in
// a message. A row takes 8 bytes, and 1 to 4 for each column.
const maxDayBytes = 192 << 20

// segmentBytes is how much a goroutine gathers before it writes.
const segmentBytes = 4 << 20

// A spill sorts rows by day through one temporary file. Each goroutine fills a
// segment, groups it by day and appends it, and only the place of each group
// stays in memory. A file for each day would need tens of thousands open at once.
//
// A record is the patient's hash, the line, and each code in as few bytes as
// its column needs.
type spill struct {
	file        *os.File
	days        day.Range
	widths      []int
	recordBytes int

	mutex     sync.Mutex
	sizeBytes int64
	extents   [][]extent // by day, as is rows
	rows      []int
}

type extent struct {
	offsetBytes int64
	rows        int
}

const hashBytes, lineBytes = 8, 5

// slackBytes lets a code or a line be moved as a whole word at the end of a buffer.
const slackBytes = 8

// codeWidths returns the bytes that each uploaded column's codes take.
func codeWidths(table *schema.Schema) []int {
	widths := slices.Repeat([]int{4}, uploadedColumns(table))
	for i := range table.Columns {
		widths[i] = (bits.Len32(table.Columns[i].Null()) + 7) / 8
	}
	return widths
}

func newSpill(widths []int, days day.Range) (*spill, error) {
	file, err := os.CreateTemp("", "ration-load-")
	if err != nil {
		return nil, fmt.Errorf("%w; set TMPDIR to a folder that you can write to", err)
	}
	// Without a name, the rows are gone however the process ends.
	if err := os.Remove(file.Name()); err != nil {
		file.Close()
		return nil, err
	}
	sp := &spill{file: file, days: days, widths: widths, recordBytes: hashBytes + lineBytes, extents: make([][]extent, days.Len()), rows: make([]int, days.Len())}
	for _, width := range widths {
		sp.recordBytes += width
	}
	return sp, nil
}

func (s *spill) codedBytes(of day.Day) int {
	return s.rows[of-s.days.First] * (s.recordBytes - lineBytes)
}

// A spillWriter is one goroutine's way into a spill.
type spillWriter struct {
	*spill
	records, grouped []byte
	dayOfRecord      []int32 // counted from the first day
}

func (s *spill) newWriter() *spillWriter { return &spillWriter{spill: s} }

func (w *spillWriter) add(days []uint32, lines []int64, hashes []uint64, columns [][]uint32) error {
	start, size := len(w.records), len(days)*w.recordBytes
	w.records = slices.Grow(w.records, size+slackBytes)[:start+size]
	records := w.records[start : start+size+slackBytes]
	w.dayOfRecord = slices.Grow(w.dayOfRecord, len(days))
	for i, date := range days {
		w.dayOfRecord = append(w.dayOfRecord, int32(day.Day(date)-w.days.First))
		record := records[i*w.recordBytes:][:2*hashBytes]
		binary.LittleEndian.PutUint64(record, hashes[i])
		binary.LittleEndian.PutUint32(record[hashBytes:], uint32(lines[i]))
		record[hashBytes+lineBytes-1] = byte(lines[i] >> 32)
	}
	at := hashBytes + lineBytes
	for c, width := range w.widths {
		column.PutCodes(records[min(at, len(records)):], w.recordBytes, width, columns[c][:len(days)])
		at += width
	}
	if len(w.records) < segmentBytes {
		return nil
	}
	return w.flush()
}

func (w *spillWriter) flush() error {
	if len(w.records) == 0 {
		return nil
	}
	next := make([]int, w.days.Len()) // counts each day's records, and then says where its next one goes
	for _, d := range w.dayOfRecord {
		next[d]++
	}
	offsetBytes, err := w.reserve(next)
	if err != nil {
		return err
	}
	grouped := w.records
	if !slices.IsSorted(w.dayOfRecord) {
		w.grouped = slices.Grow(w.grouped[:0], len(w.records))[:len(w.records)]
		for i, d := range w.dayOfRecord {
			next[d] += copy(w.grouped[next[d]:], w.records[i*w.recordBytes:][:w.recordBytes])
		}
		grouped = w.grouped
	}
	w.records, w.dayOfRecord = w.records[:0], w.dayOfRecord[:0]
	if _, err := w.file.WriteAt(grouped, offsetBytes); err != nil {
		return fmt.Errorf("%w; set TMPDIR to a folder with more room", err)
	}
	return nil
}

// reserve makes room for a segment with these counts of rows by day, and
// replaces each count with the day's offset within the segment.
func (s *spill) reserve(counts []int) (offsetBytes int64, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	offsetBytes = s.sizeBytes
	for d, rows := range counts {
		if rows == 0 {
			continue
		}
		s.extents[d], s.rows[d] = append(s.extents[d], extent{s.sizeBytes, rows}), s.rows[d]+rows
		if of := s.days.First + day.Day(d); s.codedBytes(of) > maxDayBytes {
			return 0, fmt.Errorf("%s has more than %d rows, the most that a day of this schema can hold; check the day's column, or split the data into several datasets", of, maxDayBytes/(s.recordBytes-lineBytes))
		}
		counts[d] = int(s.sizeBytes - offsetBytes)
		s.sizeBytes += int64(rows * s.recordBytes)
	}
	return offsetBytes, nil
}

// read returns all of a day's rows with their lines, once every writer has flushed.
func (s *spill) read(of day.Day) (rows column.Rows, lines []int64, err error) {
	count := s.rows[of-s.days.First]
	rows, lines = column.Rows{Patients: make([]uint64, count)}, make([]int64, count)
	for range s.widths {
		rows.Codes = append(rows.Codes, make([]uint32, count))
	}
	row := 0
	err = s.eachExtent(of, func(records []byte) {
		first := row
		for at := 0; at < len(records)-slackBytes; at, row = at+s.recordBytes, row+1 {
			rows.Patients[row] = binary.LittleEndian.Uint64(records[at:])
			lines[row] = int64(binary.LittleEndian.Uint64(records[at+hashBytes:]) & (1<<(8*lineBytes) - 1))
		}
		at := hashBytes + lineBytes
		for c, width := range s.widths {
			column.GetCodes(rows.Codes[c][first:row], records[at:], s.recordBytes, width)
			at += width
		}
	})
	return rows, lines, err
}

// readPatients is read for the patients alone.
func (s *spill) readPatients(of day.Day) ([]uint64, error) {
	patients := make([]uint64, 0, s.rows[of-s.days.First])
	err := s.eachExtent(of, func(records []byte) {
		for at := 0; at < len(records)-slackBytes; at += s.recordBytes {
			patients = append(patients, binary.LittleEndian.Uint64(records[at:]))
		}
	})
	return patients, err
}

// eachExtent reads a day's records in pieces, each followed by slackBytes.
func (s *spill) eachExtent(of day.Day, consume func(records []byte)) error {
	const pieceBytes = 64 << 10 // which stay in the cache while each column is taken from them
	var records []byte
	for _, extent := range s.extents[of-s.days.First] {
		for done := 0; done < extent.rows; done += pieceBytes / s.recordBytes {
			size := min(extent.rows-done, pieceBytes/s.recordBytes) * s.recordBytes
			records = slices.Grow(records[:0], size+slackBytes)[:size+slackBytes]
			if _, err := s.file.ReadAt(records[:size], extent.offsetBytes+int64(done*s.recordBytes)); err != nil {
				return fmt.Errorf("read the temporary file: %w", err)
			}
			consume(records)
		}
	}
	return nil
}
