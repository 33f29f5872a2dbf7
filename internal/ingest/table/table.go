// Package table reads chosen columns of a CSV or Parquet file, or of a folder of
// them, as text, on all cores and in bounded memory.
package table

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/text/encoding"
)

// Options say what to read.
type Options struct {
	// Wanted names the columns, in any case. With none, see File.Top.
	Wanted []string
	// Optional says, for the first wanted columns, whether a file may lack them. Their values are then empty.
	Optional []bool
	// HeaderLine says that the rows above this line are titles, if the header is on it.
	HeaderLine int64
	// Spare counts the last wanted columns, which are empty if a file lacks them, has them twice, or has them in a type that can't be read.
	Spare int
	// StandIns gives, for a wanted column, the one to read if a file lacks it.
	StandIns map[string]string
	// Rivals are further names for the only wanted column. Each file must have just one of them all.
	Rivals []string
	// Encoding is that of CSV without a byte-order mark. Nil means UTF-8.
	Encoding encoding.Encoding
	// INT96, if set, overrides what a Parquet file says of such timestamps.
	INT96 Clock
	// Quoting is how CSV quotes its fields.
	Quoting Quoting
	// Multiline lets quoted fields hold line breaks. Two stray quotation marks look just like
	// such a field, and would swallow the rows between them.
	Multiline bool
	// EndsWithNewline says that CSV whose last row has no line end has been cut short.
	EndsWithNewline bool
	// ID, if set, names the column whose bytes are an identifier, where Parquet doesn't call them text.
	ID string
	// Key, if set, is the wanted column in which no row of data has the name of a column.
	Key string
	// IsSurelyRecord, if set, tells the lines of a quoted field that are whole rows, so that its marks must be stray.
	IsSurelyRecord func(values [][]byte) bool
	// IsRecord reports whether values of the wanted columns look like a row's, and not like a title's.
	IsRecord func(values [][]byte) bool
	// HoldsRecord, if set, reports whether some of a row's fields, in any order, look like a record's. keys are those of the first records.
	HoldsRecord func(fields, keys []string) bool
	// IsDate, if set, tells a field that every row has, so that rows with other columns than the header's are known too.
	IsDate func(field []byte) bool
}

func (o *Options) isSpare(wanted int) bool { return wanted >= len(o.Wanted)-o.Spare }

// A Kind says what a column's values were before they became text.
type Kind uint8

// The kinds. Those from ExactNumber on are spelled with a decimal point and no other mark.
const (
	Text   Kind = iota
	Absent      // the file lacks this optional column
	Bytes       // of any length, which some programs write for text
	FixedBytes
	ExactNumber
	Float16
	Float32
	Float64
)

// A Batch is a run of rows. It is valid until the call that received it returns.
type Batch struct {
	// Lines holds the line on which each row starts, or in Parquet the row's
	// number. Both count from 1, and run on through a folder: see File.Locate.
	Lines []int64
	// Columns holds each wanted column's values, without surrounding space.
	Columns [][][]byte
	Kinds   []Kind // of Columns
	// Headers lists the lines that repeat the header, where files were joined end to end.
	Headers []int64
	// Unended says that the last row ends its file without a line end.
	Unended bool
}

// batchRows keeps a batch within the processor's cache.
const batchRows = 512

// A Row is the fields that start on a line of CSV.
type Row struct {
	Line   int64
	Fields []string
}

// A File is an open table whose header has been found.
type File struct {
	Header []string
	// Top holds the first rows of CSV by their lines, if no columns are wanted. Which of them
	// is the header is then for the caller to say.
	Top []Row
	// Titles has, after Scan, the lines that were skipped above a header. They count as those of a Batch do.
	Titles []int64

	path      string
	options   Options
	located   []string // the first member's wanted columns, with its stand-ins
	size      int64
	readBytes atomic.Int64
	first     *part          // the first member, until Scan takes it
	closing   sync.WaitGroup // of the members that Scan took

	mutex   sync.Mutex
	members []member
	started int // members whose linesBefore is known
}

// A piece is a stretch of a file that can be read apart from the others.
type piece func(batch *Batch, consume func(*Batch) error) error

// Open opens a file or a folder, and finds the header that has all the wanted
// columns. No error from this package names path.
func Open(path string, options Options) (*File, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, errors.Unwrap(err)
	}
	f := &File{path: path, options: options}
	if !info.IsDir() {
		f.members, f.size = []member{{}}, info.Size()
	} else if err := f.listFolder(); err != nil {
		return nil, err
	}
	if f.first, err = f.openMember(f.members[0]); err != nil {
		return nil, err
	}
	f.located = f.first.options.Wanted
	f.Header, f.Top = slices.Clone(f.first.header), f.first.top
	f.Header = append(f.Header, slices.Sorted(maps.Keys(f.first.fromPath))...)
	return f, nil
}

// StandsIn reports whether the wanted column at a position is read from its stand-in.
func (f *File) StandsIn(position int) bool { return f.located[position] != f.options.Wanted[position] }

// Located returns the name by which the wanted column at a position was found.
func (f *File) Located(position int) string { return f.located[position] }

// HasTabs reports, before Scan, whether tabs part the fields of the file, or of a folder's first.
func (f *File) HasTabs() bool { return f.first != nil && f.first.hasTabs }

// Close releases the file.
func (f *File) Close() {
	if f.first != nil {
		f.first.close()
	}
	f.closing.Wait()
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
			batch := &Batch{Columns: make([][][]byte, len(f.options.Wanted))}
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
	b.Lines, b.Headers, b.Unended = b.Lines[:0], b.Headers[:0], false
	return err
}

// isTrimmed is true of most texts that have no space around them.
func isTrimmed(text []byte) bool {
	return len(text) > 0 && text[0]-'!' < 0x5f && text[len(text)-1]-'!' < 0x5f
}

// trim is bytes.TrimSpace, with a quick check in front.
func trim(text []byte) []byte {
	if isTrimmed(text) {
		return text
	}
	return bytes.TrimSpace(text)
}
