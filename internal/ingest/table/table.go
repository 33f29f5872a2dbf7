// Package table reads chosen columns of a CSV, gzipped CSV or Parquet file as
// text, on all cores and in bounded memory.
package table

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/klauspost/pgzip"
)

// A Batch is a run of rows. It is valid until the call that received it returns.
type Batch struct {
	// Lines holds the line on which each row starts, or in Parquet the row's
	// number. Both count from 1.
	Lines []int64
	// Columns holds each wanted column's values, without surrounding space.
	Columns [][][]byte
	// Short lists the lines with fewer fields than the header. They are among
	// the rows, with the missing fields empty.
	Short []int64
	// Long lists the lines with values beyond the header's last field. Their
	// fields may have shifted, so they are not among the rows.
	Long []int64
}

// batchRows keeps a batch within the processor's cache.
const batchRows = 512

// A File is an open table whose header has been found.
type File struct {
	Header    []string
	Delimiter byte // 0 in Parquet

	file      *os.File
	size      int64
	readBytes atomic.Int64
	wanted    []int // positions in Header
	closeGzip func() error

	// split sends the file's pieces in order, until send returns false.
	split func(send func(piece) bool) error
}

// A piece is a part of a file that can be read apart from the others.
type piece func(batch *Batch, consume func(*Batch) error) error

// Open opens a file and finds the header that has all the wanted columns,
// whatever their case. With none wanted, it looks for a row of names.
func Open(path string, wanted []string) (*File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, errors.Unwrap(err) // no error from this package names the file
	}
	f := &File{file: file}
	if err := f.open(wanted); err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

func (f *File) open(wanted []string) error {
	info, err := f.file.Stat()
	if err != nil {
		return err
	}
	f.size = info.Size()
	raw := bufio.NewReaderSize(countingReader{f.file, &f.readBytes}, 256<<10)
	magic, err := raw.Peek(4)
	switch {
	case err != nil && err != io.EOF:
		return err
	case string(magic) == "PAR1":
		return f.openParquet(wanted)
	case string(magic) == "PK\x03\x04":
		return errors.New("this is a zip archive or a spreadsheet; unpack it, or save it as CSV")
	case bytes.HasPrefix(magic, []byte("\x1f\x8b")):
		unpacked, err := pgzip.NewReaderN(raw, 1<<20, 8)
		if err != nil {
			return err
		}
		f.closeGzip = unpacked.Close
		return f.openCSV(unpacked, wanted)
	}
	return f.openCSV(raw, wanted)
}

// Close releases the file.
func (f *File) Close() {
	// Nothing was written, so there is no error worth reporting.
	f.file.Close()
	if f.closeGzip != nil {
		f.closeGzip()
	}
}

// Progress returns how many of the file's bytes have been read, and its size,
// which is 0 for a pipe. It may be called during Scan.
func (f *File) Progress() (readBytes, size int64) { return min(f.readBytes.Load(), f.size), f.size }

// Scan reads every row once. It calls newConsumer, serially, for each of its
// goroutines, which then pass batches to their own consumer in file order. Of
// several errors it returns the one that is earliest in the file.
func (f *File) Scan(ctx context.Context, newConsumer func() func(*Batch) error) error {
	type numbered struct {
		number int
		read   piece
	}
	var (
		pieces      = make(chan numbered)
		workers     sync.WaitGroup
		mutex       sync.Mutex
		failure     error
		failedPiece int
	)
	running, stop := context.WithCancel(ctx)
	defer stop()
	for range runtime.GOMAXPROCS(0) {
		consume := newConsumer()
		workers.Go(func() {
			batch := &Batch{Columns: make([][][]byte, len(f.wanted))}
			for i := range batch.Columns {
				batch.Columns[i] = make([][]byte, batchRows)
			}
			for piece := range pieces {
				err := piece.read(batch, func(batch *Batch) error { return cmp.Or(ctx.Err(), consume(batch)) })
				if err == nil {
					continue
				}
				stop()
				mutex.Lock()
				if failure == nil || piece.number < failedPiece {
					failure, failedPiece = err, piece.number
				}
				mutex.Unlock()
				return
			}
		})
	}
	sent := 0
	err := f.split(func(read piece) bool {
		select {
		case pieces <- numbered{sent, read}:
			sent++
			return running.Err() == nil
		case <-running.Done():
			return false
		}
	})
	close(pieces)
	workers.Wait()
	return cmp.Or(ctx.Err(), failure, err)
}

// flush hands over the rows gathered so far, and empties the batch.
func (b *Batch) flush(consume func(*Batch) error) error {
	for i := range b.Columns {
		b.Columns[i] = b.Columns[i][:len(b.Lines)]
	}
	err := consume(b)
	for i := range b.Columns {
		b.Columns[i] = b.Columns[i][:batchRows]
	}
	b.Lines, b.Short, b.Long = b.Lines[:0], b.Short[:0], b.Long[:0]
	return err
}

// trim is bytes.TrimSpace, with a check in front that is inlined.
func trim(text []byte) []byte {
	if len(text) > 0 && text[0]-'!' < 0x5f && text[len(text)-1]-'!' < 0x5f {
		return text
	}
	return bytes.TrimSpace(text)
}

type countingReader struct {
	io.Reader
	count *atomic.Int64
}

func (r countingReader) Read(buffer []byte) (int, error) {
	n, err := r.Reader.Read(buffer)
	r.count.Add(int64(n))
	return n, err
}
