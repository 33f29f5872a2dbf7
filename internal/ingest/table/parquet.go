package table

import (
	"errors"
	"fmt"
	"io"

	"github.com/parquet-go/parquet-go"
)

func (f *File) openParquet(wanted []string) (err error) {
	defer explainDamage(&err)
	file, err := parquet.OpenFile(f.file, f.size, parquet.SkipBloomFilters(true), parquet.SkipPageIndex(true), parquet.ReadBufferSize(64<<10))
	if err != nil {
		return damaged(err)
	}
	columns := file.Root().Columns()
	for _, column := range columns {
		f.Header = append(f.Header, column.Name())
	}
	if f.wanted, err = locate(f.Header, wanted); err != nil {
		return err
	}
	spellers := make([]speller, len(wanted))
	for i, position := range f.wanted {
		if spellers[i] = spellerFor(columns[position]); spellers[i] == nil {
			return fmt.Errorf("column %s holds lists, structures or times of day; export it as text, numbers, booleans or dates", f.Header[position])
		}
	}
	f.readBytes.Store(0)
	f.split = func(send func(piece) bool) error {
		firstRow := int64(1)
		for _, group := range file.RowGroups() {
			first, shareBytes := firstRow, f.size/int64(len(file.RowGroups()))
			firstRow += group.NumRows()
			sent := send(func(batch *Batch, consume func(*Batch) error) (err error) {
				defer f.readBytes.Add(shareBytes)
				defer explainDamage(&err)
				cursors := make([]cursor, len(wanted))
				for i, position := range f.wanted {
					cursors[i] = cursor{pages: group.ColumnChunks()[columns[position].Index()].Pages(), spell: spellers[i]}
					defer cursors[i].close()
				}
				return readGroup(cursors, first, group.NumRows(), batch, consume)
			})
			if !sent {
				break
			}
		}
		return nil
	}
	return nil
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

func readGroup(cursors []cursor, firstRow, rows int64, batch *Batch, consume func(*Batch) error) error {
	for done := int64(0); done < rows; done += batchRows {
		count := min(batchRows, rows-done)
		for i := range cursors {
			if err := cursors[i].read(batch.Columns[i][:count]); err != nil {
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

// A cursor reads one column of a row group as text. Going through text gives
// a value the same meaning as in CSV, and costs little where a dictionary lets
// each distinct value be spelled once.
type cursor struct {
	pages parquet.Pages
	spell speller

	page parquet.Page
	left int // rows of page

	// A page is read either through values, or through the dictionary.
	values     parquet.ValueReader
	buffer     []parquet.Value
	text       []byte // backs the values that read last returned
	dictionary [][]byte
	indexes    []int32 // of the rows that aren't null
	present    []byte  // for each row; nil if the column can't be null
}

func (c *cursor) close() {
	parquet.Release(c.page)
	c.pages.Close()
}

func (c *cursor) read(texts [][]byte) error {
	c.text = c.text[:0]
	for len(texts) > 0 {
		if c.left == 0 {
			if err := c.nextPage(); err != nil {
				return err
			}
		}
		count := min(len(texts), c.left)
		if c.values == nil {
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
	if c.page, err = c.pages.ReadPage(); err != nil {
		return err
	}
	c.left = int(c.page.NumValues())
	dictionary := c.page.Dictionary()
	if dictionary == nil {
		c.values = c.page.Values()
		return nil
	}
	data := c.page.Data()
	c.values, c.indexes, c.present = nil, data.Int32(), c.page.DefinitionLevels()
	var text []byte
	for index := len(c.dictionary); index < dictionary.Len(); index++ {
		start := len(text)
		text = c.spell(text, dictionary.Index(int32(index)))
		c.dictionary = append(c.dictionary, trim(text[start:]))
	}
	return nil
}

func (c *cursor) lookUp(texts [][]byte) {
	used := 0
	for i := range texts {
		if len(c.present) > 0 && c.present[i] == 0 {
			texts[i] = nil
			continue
		}
		texts[i] = c.dictionary[c.indexes[used]]
		used++
	}
	c.indexes, c.present = c.indexes[used:], c.present[min(len(texts), len(c.present)):]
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
		for i, value := range c.buffer[:count] {
			start := len(c.text)
			if !value.IsNull() {
				c.text = c.spell(c.text, value)
			}
			texts[i] = trim(c.text[start:])
		}
		texts = texts[count:]
	}
	return nil
}
