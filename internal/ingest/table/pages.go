package table

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/rle"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// Two common writers bend the format in ways that the Parquet library doesn't follow:
//
//   - DuckDB takes the differences of 32-bit integers in 64 bits, so they may be
//     33 bits wide. The library returns other numbers, and no error.
//   - fastparquet pads each page with 8 bytes, which is no whole number of INT96 values,
//     and in text makes the library print a warning for each page.
//
// Neither uses a dictionary for such a column. A looseCursor takes those pages
// apart itself, and leaves the decoding of each part to the library.
type looseCursor struct {
	pages    *rawPages
	chunk    *format.ColumnMetaData
	optional bool
	spell    speller

	values []parquet.Value // what is left of the page, with its nulls
	text   []byte          // backs the values that read last returned
}

// isLoose reports whether a column chunk needs a looseCursor.
func isLoose(chunk *format.ColumnMetaData, writer string) bool {
	uses := func(encoding format.Encoding) bool { return slices.Contains(chunk.Encoding, encoding) }
	//nolint:staticcheck // writers still use the deprecated name
	if uses(format.PlainDictionary) || uses(format.RLEDictionary) {
		return false
	}
	return chunk.Type == format.Int96 ||
		chunk.Type == format.ByteArray && strings.HasPrefix(writer, "fastparquet") ||
		chunk.Type == format.Int32 && uses(format.DeltaBinaryPacked)
}

func newLooseCursor(file io.ReaderAt, chunk *format.ColumnMetaData, optional bool, spell speller) *looseCursor {
	return &looseCursor{pages: &rawPages{file: file, chunk: chunk}, chunk: chunk, optional: optional, spell: spell}
}

func (c *looseCursor) close() {}

func (c *looseCursor) read(texts [][]byte) error {
	c.text = c.text[:0]
	for i := range texts {
		for len(c.values) == 0 {
			if err := c.nextPage(); err != nil {
				return err
			}
		}
		start := len(c.text)
		if !c.values[0].IsNull() {
			c.text = c.spell(c.text, c.values[0])
		}
		texts[i], c.values = trim(c.text[start:]), c.values[1:]
	}
	return nil
}

// A loosePage is a data page of either version, unpacked.
type loosePage struct {
	rows           int
	encoding       format.Encoding
	levels, values []byte
}

func (c *looseCursor) nextPage() error {
	page, err := c.unpackPage()
	if err != nil {
		return err
	}
	values, err := c.decode(page)
	if err != nil {
		return err
	}
	if !c.optional {
		if len(values) < page.rows {
			return io.ErrUnexpectedEOF
		}
		c.values = values[:page.rows]
		return nil
	}
	present, err := (&rle.Encoding{BitWidth: 1}).DecodeLevels(nil, page.levels)
	if err != nil {
		return err
	}
	if len(present) < page.rows || len(values) < bytes.Count(present[:page.rows], []byte{1}) {
		return io.ErrUnexpectedEOF
	}
	c.values = make([]parquet.Value, page.rows)
	for row := range c.values {
		if present[row] == 1 {
			c.values[row], values = values[0], values[1:]
		}
	}
	return nil
}

func (c *looseCursor) unpackPage() (loosePage, error) {
	header, raw, err := c.pages.next()
	if err != nil {
		return loosePage{}, err
	}
	codec := parquet.LookupCompressionCodec(c.chunk.Codec)
	switch header.Type {
	case format.DataPage:
		first := header.DataPageHeader.V
		page := loosePage{rows: int(first.NumValues), encoding: first.Encoding}
		page.values, err = codec.Decode(make([]byte, 0, header.UncompressedPageSize), raw)
		if err == nil && c.optional {
			const lengthBytes = 4
			end := lengthBytes + binary.LittleEndian.Uint32(page.values)
			page.levels, page.values = page.values[lengthBytes:end], page.values[end:]
		}
		return page, err
	case format.DataPageV2:
		second := header.DataPageHeaderV2.V
		raw = raw[second.RepetitionLevelsByteLength:]
		page := loosePage{rows: int(second.NumValues), encoding: second.Encoding}
		page.levels, page.values = raw[:second.DefinitionLevelsByteLength], raw[second.DefinitionLevelsByteLength:]
		if len(page.values) > 0 && (!second.IsCompressed.Valid || second.IsCompressed.V) {
			page.values, err = codec.Decode(make([]byte, 0, header.UncompressedPageSize), page.values)
		}
		return page, err
	default:
		return loosePage{}, fmt.Errorf("a page is of the unexpected type %s", header.Type)
	}
}

// decode returns the values of a page that aren't null, and perhaps some padding after them.
func (c *looseCursor) decode(page loosePage) ([]parquet.Value, error) {
	const int96Bytes = 12
	var values []parquet.Value
	encoding := parquet.LookupEncoding(page.encoding)
	switch {
	case len(page.values) == 0:
		return nil, nil
	case c.chunk.Type == format.Int96:
		times, err := encoding.DecodeInt96(nil, page.values[:len(page.values)/int96Bytes*int96Bytes])
		for _, time := range times {
			values = append(values, parquet.Int96Value(time))
		}
		return values, err
	case c.chunk.Type == format.ByteArray:
		texts, offsets, err := encoding.DecodeByteArray(nil, page.values, nil)
		for i := 1; err == nil && i < len(offsets); i++ {
			values = append(values, parquet.ByteArrayValue(bytes.Clone(texts[offsets[i-1]:offsets[i]])))
		}
		return values, err
	case page.encoding == format.DeltaBinaryPacked:
		// The low 32 bits of a sum are the same in whichever width it is taken.
		numbers, err := encoding.DecodeInt64(nil, page.values)
		values = make([]parquet.Value, len(numbers))
		for i, number := range numbers {
			values[i] = parquet.Int32Value(int32(number))
		}
		return values, err
	default:
		numbers, err := encoding.DecodeInt32(nil, page.values)
		for _, number := range numbers {
			values = append(values, parquet.Int32Value(number))
		}
		return values, err
	}
}

// rawPages reads the data pages of a column chunk as they are stored.
type rawPages struct {
	file  io.ReaderAt
	chunk *format.ColumnMetaData

	reader *bufio.Reader // nil until the first page
	count  int           // of the pages returned
	body   bytes.Buffer
}

// next returns a page's header, and its body, which is valid until the next call.
func (r *rawPages) next() (format.PageHeader, []byte, error) {
	if r.reader == nil {
		r.reader = bufio.NewReader(io.NewSectionReader(r.file, r.chunk.DataPageOffset, r.chunk.TotalCompressedSize))
	}
	for {
		var header format.PageHeader
		if err := thrift.NewDecoder(new(thrift.CompactProtocol).NewReader(r.reader)).Decode(&header); err != nil {
			return header, nil, err
		}
		r.body.Reset()
		if _, err := io.CopyN(&r.body, r.reader, int64(header.CompressedPageSize)); err != nil {
			return header, nil, err
		}
		if header.CRC != 0 && uint32(header.CRC) != crc32.ChecksumIEEE(r.body.Bytes()) {
			return header, nil, errors.New("a page fails its checksum")
		}
		if header.Type != format.DictionaryPage {
			r.count++
			return header, r.body.Bytes(), nil
		}
	}
}

// nullRows returns the rows of a page, counted from 1, if its header says that
// all of them are null, and otherwise 0. Some writers store no values at all for
// such a page, which the library can't unpack. Pages are asked for in order.
func (r *rawPages) nullRows(page int) int {
	for {
		header, _, err := r.next()
		if err != nil {
			return 0
		}
		if r.count < page {
			continue
		}
		second := header.DataPageHeaderV2
		if !second.Valid || second.V.NumNulls != second.V.NumValues {
			return 0
		}
		return int(second.V.NumValues)
	}
}
