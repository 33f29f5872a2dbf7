package table

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// chunkBytes is the size of the pieces that are parsed in parallel. A row, and
// everything down to the header, must fit in one.
const chunkBytes = 1 << 20

var chunks = sync.Pool{New: func() any { return new([chunkBytes]byte) }}

func (p *part) openCSV(raw io.Reader) error {
	named := cmp.Or(p.options.Encoding, encoding.Nop)
	text := transform.NewReader(raw, unicode.BOMOverride(named.NewDecoder()))
	chunk := chunks.Get().(*[chunkBytes]byte)
	size, ended, err := fill(text, chunk[:])
	if err != nil {
		return err
	}
	if bytes.HasPrefix(chunk[:size], []byte(parquetMagic)) {
		return errors.New("this is a Parquet file that was compressed again; unpack it")
	}
	header, err := findHeader(chunk[:size], p.options.Wanted, p.fromPath)
	if err != nil {
		return err
	}
	p.header, p.sample, p.positions = header.names, header.below, header.positions
	p.delimiter = header.dialect.delimiter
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
	// Unnamed fields at the end of the header don't count.
	width := len(p.header)
	for p.header[width-1] == "" {
		width--
	}
	for rows.more() {
		line := rows.line
		fields, err := rows.next()
		if err != nil {
			return err
		}
		if lastLine := rows.line - 1; lastLine > line {
			if err := p.checkLineBreaks(rows.dialect, fields, line, lastLine); err != nil {
				return err
			}
		}
		if p.isOtherHeader(fields) {
			return fmt.Errorf("line %d is a second header, with other columns or another order than the first; "+
				"put the files that were joined in a folder, and load that", line)
		}
		switch {
		case !slices.ContainsFunc(fields, hasValue):
			continue
		case len(fields) > len(p.header) && slices.ContainsFunc(fields[len(p.header):], hasValue):
			batch.Long = append(batch.Long, line)
			continue
		case len(fields) < width:
			batch.Short = append(batch.Short, line)
			fields = append(fields, make([][]byte, width-len(fields))...)
		}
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

// isOtherHeader reports whether a row is the header of a file that was appended
// to this one, and whose rows the first header would misread.
func (p *part) isOtherHeader(fields [][]byte) bool {
	// Looking for one name first keeps this cheap for ordinary rows.
	at := slices.IndexFunc(p.positions, func(position int) bool { return position != inPath })
	if at < 0 {
		return false
	}
	name := []byte(p.header[p.positions[at]])
	isName := func(field []byte) bool {
		// A byte-order mark may come before the name.
		return len(field) >= len(name) && bytes.EqualFold(field[len(field)-len(name):], name)
	}
	if !slices.ContainsFunc(fields, isName) {
		return false
	}
	names := make([]string, len(fields))
	for i, field := range fields {
		names[i] = string(trim(field))
	}
	positions, err := locate(names, p.options.Wanted, p.fromPath)
	return err == nil && (!slices.Equal(positions, p.positions) || len(names) > len(p.header))
}

func hasValue(field []byte) bool {
	// DOS programs end a file with Ctrl-Z.
	field = trim(field)
	return len(field) > 0 && string(field) != "\x1a"
}
