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
	if p.options.Quoting == BackslashQuotes {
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
	p.header, p.positions, p.hasTabs = header.names, header.positions, header.dialect.delimiter == '\t'
	size = copy(chunk[:], chunk[header.endBytes:size])
	line := header.nextLine
	p.hasNumberedName = slices.ContainsFunc(p.header, func(name string) bool { return strings.TrimRight(name, "0123456789") != name })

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
				if end = header.dialect.lastRowEnd(chunk[:size-tailBytes]); end == 0 {
					end = header.dialect.lastRowEnd(chunk[:size])
				}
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
	if err := checkZeros(rows); err != nil {
		return err
	}
	unended := rows.more() && rows.text[len(rows.text)-1] != rows.newline
	mayBeCut := unended && !p.showsCuts.Load() && !bytes.ContainsAny(rows.text[len(rows.text)-1:], "\"\r\x1a")
	key, lengths := slices.Index(p.options.Wanted, p.options.Key), lastFields(nil)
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
			// No batch has rows from both sides of it.
			batch.Headers = append(batch.Headers, line)
			if err := batch.flush(consume); err != nil {
				return err
			}
			continue
		}
		if len(fields) != len(p.header) {
			return p.errFieldCount(line, fields)
		}
		if key >= 0 && p.isOtherHeader(fields, p.positions[key]) {
			return fmt.Errorf("line %d is a second header, with other columns or another order than the first; "+
				"put the files that were joined in a folder, and load that", line)
		}
		if lastLine := rows.line - 1; lastLine > line && p.holdsRecords(rows.dialect, fields) {
			return fmt.Errorf("line %d opens a quotation mark that line %d closes, and what is between looks like rows; "+
				"if the marks are part of the text, then %s. If it is all one field, give --allow-bad-values", line, lastLine, quotesAdvice)
		}
		batch.Unended = unended && !rows.more()
		if batch.Unended && p.options.EndsWithNewline {
			return errNoNewline(line)
		}
		if mayBeCut {
			lengths = append(lengths, len(trim(fields[len(fields)-1])))
		}
		if mayBeCut && batch.Unended {
			if err := lengths.check(line); err != nil {
				return err
			}
		}
		for i, position := range p.positions {
			if position != inPath {
				field := fields[position]
				if !isTrimmed(field) {
					field = bytes.TrimSpace(field)
				}
				batch.Columns[i][len(batch.Lines)] = field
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

// isOtherHeader reports whether a row has a column's name for its key, or else no digit there and two names elsewhere.
func (p *part) isOtherHeader(fields [][]byte, key int) bool {
	if key == inPath || len(fields[key]) == 0 || fields[key][0]-'0' <= 9 {
		return false
	}
	if id := fields[key]; id[len(id)-1]-'0' <= 9 && !p.hasNumberedName {
		return false
	}
	isName := func(field []byte) bool {
		field = bytes.TrimPrefix(trim(field), []byte("\ufeff"))
		return slices.ContainsFunc(p.header, func(name string) bool {
			return name != "" && len(name) == len(field) && strings.EqualFold(name, string(field))
		})
	}
	if isName(fields[key]) {
		return true
	}
	if bytes.ContainsAny(fields[key], "0123456789") {
		return false
	}
	first := slices.IndexFunc(fields, isName)
	return first >= 0 && slices.ContainsFunc(fields[first+1:], isName)
}

// holdsRecords reports whether a row with line breaks would be several whole rows without its quotation marks.
func (p *part) holdsRecords(d dialect, fields [][]byte) bool {
	if p.options.IsSurelyRecord == nil {
		return false
	}
	records, text := 0, slices.IndexFunc(fields, func(field []byte) bool { return bytes.IndexByte(field, d.newline) >= 0 })
	for line := range bytes.SplitSeq(bytes.Join(fields, []byte{d.delimiter}), []byte{d.newline}) {
		split, values := bytes.Split(line, []byte{d.delimiter}), make([][]byte, len(p.positions))
		further := len(split) - len(p.header)
		if further < 0 || text < 0 || text >= len(p.header) {
			continue
		}
		split = slices.Delete(split, text, text+further) // the free text may hold delimiters
		for i, position := range p.positions {
			if position != inPath {
				values[i] = trim(split[position])
			}
		}
		if p.options.IsSurelyRecord(values) {
			records++
		}
	}
	return records > 1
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
