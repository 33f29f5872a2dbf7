package table

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// chunkBytes is the size of the pieces that are parsed in parallel. A row, and
// everything down to the header, must fit in one.
const chunkBytes = 1 << 20

// A tar archive has tarMagic at byte tarMagicAt, after the padding of a name.
const tarMagic, tarMagicAt = "ustar", 257

var chunks = sync.Pool{New: func() any { return new([chunkBytes]byte) }}

func (p *part) openCSV(raw io.Reader) error {
	named := cmp.Or(p.options.Encoding, encoding.Nop)
	text := transform.NewReader(raw, unicode.BOMOverride(named.NewDecoder()))
	if p.options.Quotes == BackslashQuotes {
		text = transform.NewReader(text, unescaper{})
	}
	chunk := chunks.Get().(*[chunkBytes]byte)
	size, ended, err := fill(text, chunk[:])
	if err != nil {
		return err
	}
	if bytes.HasPrefix(chunk[:size], []byte(parquetMagic)) {
		return errors.New("this is a Parquet file that was compressed again; unpack it")
	}
	if size > tarMagicAt && bytes.HasPrefix(chunk[tarMagicAt:size], []byte(tarMagic)) && chunk[tarMagicAt-1] == 0 {
		return errors.New("this is a tar archive; unpack it, and load the file or the folder")
	}
	header, err := p.findHeader(chunk[:size])
	if err != nil {
		return err
	}
	p.header, p.positions = header.names, header.positions
	size = copy(chunk[:], chunk[header.endBytes:size])
	line := header.nextLine

	p.split = func(send func(piece) bool) (int64, error) {
		for {
			if !ended {
				var added int
				if added, ended, err = fill(text, chunk[size:]); err != nil {
					return 0, err
				}
				size += added
			}
			end := size
			if !ended {
				end = header.dialect.lastRowEnd(chunk[:size])
			}
			if end == 0 && !ended {
				return 0, fmt.Errorf("line %d starts a row of more than %d bytes; "+
					"look there for a quotation mark that is never closed", line, chunkBytes)
			}
			full, rows := chunk, scanner{dialect: header.dialect, text: chunk[:end], line: line}
			chunk = chunks.Get().(*[chunkBytes]byte)
			size = copy(chunk[:], full[end:size])
			line += int64(bytes.Count(rows.text, []byte{rows.newline}))
			sent := send(func(batch *Batch, consume func(*Batch) error) error {
				defer chunks.Put(full)
				return p.readRows(&rows, batch, consume)
			})
			if !sent || ended {
				return line, nil
			}
		}
	}
	return nil
}

// fill reads until the buffer is full or the text ends. Unlike io.ReadFull, it
// tells the end of the text from a compressed stream that was cut short.
func fill(text io.Reader, buffer []byte) (size int, ended bool, err error) {
	for size < len(buffer) && err == nil {
		var n int
		n, err = text.Read(buffer[size:])
		size += n
	}
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return 0, false, errors.New("the compressed file is cut short; copy it again")
	}
	if err == io.EOF {
		return size, true, nil
	}
	return size, false, err
}

func (p *part) readRows(rows *scanner, batch *Batch, consume func(*Batch) error) error {
	unended := rows.more() && rows.text[len(rows.text)-1] != rows.newline
	for rows.more() {
		line := rows.line
		fields, err := rows.next()
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(fields, hasValue) {
			continue
		}
		if p.repeatsHeader(fields) {
			batch.Headers = append(batch.Headers, line)
			continue
		}
		if len(fields) != len(p.header) {
			return p.errFieldCount(line, fields)
		}
		batch.Unended = unended && !rows.more()
		for i, position := range p.positions {
			if position != inPath {
				batch.Columns[i][len(batch.Lines)] = trim(fields[position])
			}
		}
		batch.Lines = append(batch.Lines, line)
		if len(batch.Lines) == batchRows {
			if err := batch.flush(consume); err != nil {
				return err
			}
		}
	}
	return batch.flush(consume)
}

// repeatsHeader reports whether a row is the header again, as where files were joined end to end.
func (p *part) repeatsHeader(fields [][]byte) bool {
	if len(fields) != len(p.header) {
		return false
	}
	for i, name := range slices.Backward(p.header) {
		field := trim(fields[i])
		if i == 0 {
			// Behind a byte-order mark, a quoted name keeps its quotation marks.
			field = bytes.Trim(field, "\ufeff\"")
		}
		if len(field) != len(name) || !strings.EqualFold(string(field), name) {
			return false
		}
	}
	return true
}

// errFieldCount refuses a row whose values can't be matched to their columns.
func (p *part) errFieldCount(line int64, fields [][]byte) error {
	advice := "quote every value that holds the delimiter"
	switch {
	case len(fields) < len(p.header):
		advice = "look there for a missing field, an unquoted line break, a footer, or the end of a file that was cut short"
	case len(fields) == len(p.header)+1:
		advice += ". If every row has one more, such as R's row names or a closing delimiter, add a name for it to the header"
	}
	return fmt.Errorf("line %d has %d fields and the header has %d; %s", line, len(fields), len(p.header), advice)
}

func hasValue(field []byte) bool {
	// DOS programs end a file with Ctrl-Z.
	field = trim(field)
	return len(field) > 0 && string(field) != "\x1a"
}
