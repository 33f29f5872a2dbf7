package table

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/parquet-go/parquet-go"
)

func (p *part) openParquet() (err error) {
	defer explainDamage(&err)
	info, err := p.file.Stat()
	if err != nil {
		return err
	}
	if !info.Mode().IsRegular() {
		return errors.New("a pipe can't carry Parquet, which is read from its end; save it as a file")
	}
	file, err := parquet.OpenFile(p.file, info.Size(),
		parquet.SkipBloomFilters(true), parquet.SkipPageIndex(true), parquet.ReadBufferSize(64<<10))
	if err != nil {
		return damaged(err)
	}
	columns := file.Root().Columns()
	for _, column := range columns {
		p.header = append(p.header, column.Name())
	}
	if p.positions, err = p.locate(p.header); err != nil {
		return err
	}
	sources := make([]wantedColumn, len(p.positions))
	for i, position := range p.positions {
		if position == inPath {
			continue
		}
		if sources[i], err = newSource(file, columns[position], p.options.INT96); err != nil && p.options.isSpare(i) {
			sources[i], p.positions[i], p.kinds[i] = wantedColumn{}, inPath, Absent
			continue
		} else if err != nil {
			return err
		}
		p.kinds[i] = kindOf(columns[position])
		if p.options.Wanted[i] == p.options.ID {
			sources[i].spell = idSpeller(p.kinds[i], sources[i].spell)
		}
	}
	p.split = func(send func(piece) bool) (int64, error) {
		var rows int64
		for number, group := range file.RowGroups() {
			firstRow := rows + 1
			rows += group.NumRows()
			sent := send(func(batch *Batch, consume func(*Batch) error) (err error) {
				defer p.readBytes.Add(info.Size() / int64(len(file.RowGroups())))
				defer explainDamage(&err)
				cursors := make([]columnReader, len(sources))
				for i, source := range sources {
					if source.column != nil {
						cursors[i] = source.open(file, number)
						defer cursors[i].close()
					}
				}
				return readGroup(cursors, firstRow, group.NumRows(), batch, consume)
			})
			if !sent {
				break
			}
		}
		return rows, nil
	}
	return nil
}

// A wantedColumn is a wanted column of a Parquet file.
type wantedColumn struct {
	column *parquet.Column
	spell  speller
}

func newSource(file *parquet.File, column *parquet.Column, clock Clock) (wantedColumn, error) {
	if column.Leaf() && column.Type().Kind() == parquet.Int96 && clock == "" {
		var err error
		if clock, err = clockOf(file, column.Name()); err != nil {
			return wantedColumn{}, err
		}
	}
	isDuration, zone := arrowType(file, column.Name())
	if isDuration || isNotedAsDuration(file, column.Name()) {
		return wantedColumn{}, fmt.Errorf("column %s holds durations, whose unit a schema can't give; "+
			"export it as a number of minutes, hours or days", column.Name())
	}
	spell := spellerFor(column, clock, zoneOf(file, column.Name(), zone))
	if spell == nil {
		return wantedColumn{}, fmt.Errorf("column %s holds lists, structures, intervals or times of day; "+
			"export it as text, numbers, booleans or dates", column.Name())
	}
	return wantedColumn{column, spell}, nil
}

// A columnReader reads one column of a row group as text.
type columnReader interface {
	// read fills texts with the next rows' values, which are valid until the next call.
	read(texts [][]byte) error
	close()
}

func (s wantedColumn) open(file *parquet.File, group int) columnReader {
	chunk := &file.Metadata().RowGroups[group].Columns[s.column.Index()].MetaData
	if isLoose(chunk, file.Metadata().CreatedBy) {
		return newLooseCursor(file, chunk, s.column.Optional(), s.spell)
	}
	pages := file.RowGroups()[group].ColumnChunks()[s.column.Index()].Pages()
	return &cursor{pages: pages, raw: rawPages{file: file, chunk: chunk}, spell: s.spell}
}

func damaged(cause any) error {
	return fmt.Errorf("the Parquet file is damaged or cut short (%v); copy or export it again", cause)
}

// explainDamage turns a panic into an error, as the Parquet library panics on
// some malformed files.
func explainDamage(err *error) {
	if cause := recover(); cause != nil {
		*err = damaged(cause)
	}
}

func readGroup(cursors []columnReader, firstRow, rows int64, batch *Batch, consume func(*Batch) error) error {
	for done := int64(0); done < rows; done += batchRows {
		count := min(batchRows, rows-done)
		for i, column := range cursors {
			if column == nil {
				continue // the path gives it
			}
			if err := column.read(batch.Columns[i][:count]); err != nil {
				return damaged(err)
			}
		}
		for row := range count {
			batch.Lines = append(batch.Lines, firstRow+done+row)
		}
		if err := batch.flush(consume); err != nil {
			return err
		}
	}
	return nil
}

// A cursor reads a column through the library. Going through text gives
// a value the same meaning as in CSV, and costs little where a dictionary lets
// each distinct value be spelled once.
type cursor struct {
	pages parquet.Pages
	raw   rawPages // the same pages, for those that the library fails on
	spell speller

	pageNumber int
	page       parquet.Page // nil if all of its rows are null
	left       int          // rows of page

	// A page is read either through values, or through the dictionary.
	values     parquet.ValueReader
	buffer     []parquet.Value
	text       []byte // backs the values that read last returned
	dictionary [][]byte
	entries    [][]byte // what the indexes point to
	indexes    []int32  // of the rows that aren't null
	present    []byte   // for each row; nil if the column can't be null
}

func (c *cursor) close() {
	parquet.Release(c.page)
	c.pages.Close()
}

func (c *cursor) read(texts [][]byte) error {
	c.text = c.text[:0]
	for len(texts) > 0 {
		for c.left == 0 {
			if err := c.nextPage(); err != nil {
				return err
			}
		}
		count := min(len(texts), c.left)
		if c.page == nil {
			clear(texts[:count])
		} else if c.values == nil {
			c.lookUp(texts[:count])
		} else if err := c.spellOut(texts[:count]); err != nil {
			return err
		}
		texts, c.left = texts[count:], c.left-count
	}
	return nil
}

func (c *cursor) nextPage() (err error) {
	parquet.Release(c.page)
	c.pageNumber++
	if c.page, err = c.pages.ReadPage(); err != nil {
		c.page, c.left = nil, c.raw.nullRows(c.pageNumber)
		if c.left > 0 {
			return nil
		}
		return err
	}
	c.left = int(c.page.NumValues())
	dictionary := c.page.Dictionary()
	if dictionary == nil && c.page.Type().Kind() == parquet.Boolean {
		c.indexBooleans()
		return nil
	}
	if dictionary == nil {
		c.values = c.page.Values()
		return nil
	}
	data := c.page.Data()
	c.values, c.indexes, c.present = nil, data.Int32(), c.page.DefinitionLevels()
	var text []byte
	for index := len(c.dictionary); index < dictionary.Len(); index++ {
		start := len(text)
		text = c.spell(slices.Grow(text, roomBytes), dictionary.Index(int32(index)))
		c.dictionary = append(c.dictionary, trim(text[start:]))
	}
	c.entries = c.dictionary
	return nil
}

// roomBytes follow the start of most values, so that a consumer can take them as whole words.
const roomBytes = 16

// indexBooleans gives a page of booleans the indexes into a dictionary of both.
func (c *cursor) indexBooleans() {
	data := c.page.Data()
	bits := data.Boolean()
	c.values, c.indexes, c.present = nil, make([]int32, 8*len(bits)), c.page.DefinitionLevels()
	for i := range c.indexes {
		c.indexes[i] = int32(bits[i/8] >> (i % 8) & 1)
	}
	c.entries = nil
	for _, value := range [...]bool{false, true} {
		c.entries = append(c.entries, c.spell(make([]byte, 0, roomBytes), parquet.BooleanValue(value)))
	}
}

func (c *cursor) lookUp(texts [][]byte) {
	entries, indexes, present := c.entries, c.indexes, c.present[:min(len(texts), len(c.present))]
	if c.present = c.present[len(present):]; bytes.IndexByte(present, 0) < 0 {
		for i, index := range indexes[:len(texts):len(indexes)] {
			texts[i] = entries[index]
		}
		c.indexes = indexes[len(texts):]
		return
	}
	used := 0
	for i := range texts {
		if present[i] == 0 {
			texts[i] = nil
			continue
		}
		texts[i] = entries[indexes[used]]
		used++
	}
	c.indexes = indexes[used:]
}

func (c *cursor) spellOut(texts [][]byte) error {
	if c.buffer == nil {
		c.buffer = make([]parquet.Value, batchRows)
	}
	for len(texts) > 0 {
		count, err := c.values.ReadValues(c.buffer[:len(texts)])
		if count == 0 || err != nil && err != io.EOF {
			return errors.Join(io.ErrUnexpectedEOF, err)
		}
		text := c.text
		for i := range c.buffer[:count] {
			start := len(text)
			if value := &c.buffer[i]; !value.IsNull() {
				text = c.spell(text, *value)
			}
			if texts[i] = text[start:]; !isTrimmed(text[start:]) {
				texts[i] = bytes.TrimSpace(text[start:])
			}
		}
		c.text = text
		texts = texts[count:]
	}
	return nil
}
