package table

import (
	"bufio"
	"bytes"
	"compress/bzip2"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"
	"github.com/klauspost/pgzip"
)

// A part is one open file: the whole table, or one of a folder's files.
type part struct {
	options Options
	// fromPath holds the columns that the names of the folders above it give.
	fromPath map[string]string

	header    []string
	top       []Row
	titles    []int64 // the lines above the header
	positions []int   // of the wanted columns in header, or inPath
	kinds     []Kind  // of the wanted columns

	file          *os.File
	readBytes     *atomic.Int64
	closeUnpacker func()

	// split sends the pieces in order, until send returns false. It returns a
	// number that no line in them exceeds.
	split func(send func(piece) bool) (lastLine int64, err error)

	showsCuts atomic.Bool // it is compressed, and so far as one stream

	hasTabs         bool // between the fields of CSV
	isCompressed    bool
	hasNumberedName bool // some name in the header of CSV ends in a digit
}

// inPath is the position of a column that the file's path gives.
const inPath = -1

const (
	parquetMagic = "PAR1"
	magicBytes   = 10 // the longest that is looked for
	bufferBytes  = 256 << 10
)

// otherFormats names, by their first bytes, files that are easily taken for ones that can be read.
var otherFormats = map[string]string{
	"PK\x03\x04":       "a zip archive or a spreadsheet; unpack it, or save it as CSV",
	"\xd0\xcf\x11\xe0": "a spreadsheet; save it as CSV",
	"\xfd7zXZ\x00":     "compressed with xz; unpack it, or pipe it in as /dev/stdin",
	"\x04\x22\x4d\x18": "compressed with lz4; unpack it, or pipe it in as /dev/stdin",
	"ARROW1":           "an Arrow or Feather file; export it as Parquet or CSV",
	"SQLite for":       "an SQLite database; export the table as Parquet or CSV",
}

// inBlocks has the first bytes that bgzip, pzstd and pbzip2 write. Their blocks stand alone, so a file that is cut between two is well formed.
var inBlocks = []string{"\x1f\x8b\x08\x04", "\x50\x2a\x4d\x18", "BZh"}

func openPart(path string, fromPath map[string]string, options Options, readBytes *atomic.Int64) (*part, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, errors.Unwrap(err) // the caller names the file
	}
	p := &part{options: options, fromPath: fromPath, file: file, readBytes: readBytes, closeUnpacker: func() {}}
	p.kinds = make([]Kind, len(options.Wanted))
	if err := p.readHeader(); err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

func (p *part) readHeader() error {
	counted := &countingReader{Reader: p.file, count: new(atomic.Int64)}
	raw := bufio.NewReaderSize(counted, bufferBytes)
	magic, err := raw.Peek(magicBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if bytes.HasPrefix(magic, []byte(parquetMagic)) {
		return p.openParquet()
	}
	for start, format := range otherFormats {
		if bytes.HasPrefix(magic, []byte(start)) {
			return fmt.Errorf("this is %s", format)
		}
	}
	// Parquet counts its progress by row groups, so only now do the bytes read count.
	p.readBytes.Add(counted.count.Load())
	counted.count = p.readBytes
	isInBlocks := slices.ContainsFunc(inBlocks, func(start string) bool { return bytes.HasPrefix(magic, []byte(start)) })
	unpacked, err := p.unpack(raw, magic)
	if err != nil {
		return err
	}
	p.isCompressed = unpacked != raw
	p.showsCuts.Store(p.isCompressed && !isInBlocks)
	return p.openCSV(unpacked)
}

// unpack undoes the compression that a file's first bytes announce.
func (p *part) unpack(raw *bufio.Reader, magic []byte) (io.Reader, error) {
	const gzipBlocksAhead = 8
	switch {
	case bytes.HasPrefix(magic, []byte("\x1f\x8b")):
		unpacked, err := pgzip.NewReaderN(raw, chunkBytes, gzipBlocksAhead)
		if err != nil {
			return nil, err
		}
		p.closeUnpacker = func() { _ = unpacked.Close() }
		unpacked.Multistream(false)
		return gzipMembers{unpacked, raw, &p.showsCuts}, nil
	case bytes.HasPrefix(magic, []byte("\x28\xb5\x2f\xfd")), bytes.HasPrefix(magic, []byte("\x50\x2a\x4d\x18")):
		unpacked, err := zstd.NewReader(raw)
		if err != nil {
			return nil, err
		}
		p.closeUnpacker = unpacked.Close
		return unpacked, nil
	case bytes.HasPrefix(magic, []byte("BZh")) && (bytes.HasSuffix(magic, []byte("1AY&SY")) || bytes.HasSuffix(magic, []byte("\x17rE8P\x90"))):
		return bzip2.NewReader(raw), nil
	}
	return raw, nil
}

// gzipMembers reads joined gzip files. Left to itself, pgzip takes a cut in a later one's header for the end.
type gzipMembers struct {
	member *pgzip.Reader
	raw    *bufio.Reader
	isOne  *atomic.Bool // is cleared at a second member, since a third may be missing
}

func (g gzipMembers) Read(buffer []byte) (int, error) {
	for {
		n, err := g.member.Read(buffer)
		if err != io.EOF {
			return n, err
		} else if n > 0 {
			return n, nil
		}
		if _, err := g.raw.Peek(1); err != nil {
			return 0, err
		}
		if err := g.member.Reset(g.raw); err == io.EOF {
			return 0, io.ErrUnexpectedEOF
		} else if err != nil {
			return 0, err
		}
		g.member.Multistream(false)
		g.isOne.Store(false)
	}
}

func (p *part) close() {
	_ = p.file.Close() // nothing was written
	p.closeUnpacker()
}

type countingReader struct {
	io.Reader
	count *atomic.Int64
}

func (r *countingReader) Read(buffer []byte) (int, error) {
	n, err := r.Reader.Read(buffer)
	r.count.Add(int64(n))
	return n, err
}
