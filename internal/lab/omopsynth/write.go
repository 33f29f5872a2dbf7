package omopsynth

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"github.com/klauspost/compress/gzip"
	"github.com/parquet-go/parquet-go"

	"ration/internal/day"
)

// TruthFile is the name of the file that has a folder's Truth.
const TruthFile = "truth.json"

// WriteFolder writes a file for each table, as csv, csv.gz or parquet. Of several parts, each table is a subfolder with a file for
// each, and only the first part has the vocabulary and the truth. progress is told of each further number of rows about patients.
func (d *Database) WriteFolder(folder, format string, progress func(rows int)) error {
	if !slices.Contains([]string{"csv", "csv.gz", "parquet"}, format) {
		return fmt.Errorf("the format is csv, csv.gz or parquet, not %q", format)
	}
	part := ""
	if d.spec.Parts > 1 {
		part = fmt.Sprintf("%cpart-%05d", filepath.Separator, d.spec.Part+1)
	}
	err := writeTables(folder, part+"."+format, patientTables, d.batches(), progress)
	if err != nil || d.spec.Part > 0 {
		return err
	}
	truth, err := json.MarshalIndent(d.Truth(), "", "  ")
	return errors.Join(err, os.WriteFile(filepath.Join(folder, TruthFile), append(truth, '\n'), 0o666),
		writeTables(folder, "."+format, vocabularyTables, d.vocabulary.batches(), func(int) {}))
}

// batches returns the steps that generate the part's patients.
func (d *Database) batches() (all []func() tables) {
	const batchRows = 300_000
	size := 1 + int(batchRows/d.rowsPerPatient)
	for first, end := d.part(); first < end; first += size {
		all = append(all, func() tables {
			p := newPatient(d)
			for number := first; number < min(first+size, end); number++ {
				p.generate(number)
			}
			return p.rows
		})
	}
	return all
}

// An output is one table's file.
type output interface {
	// encode prepares some rows, on any goroutine, and returns the step that writes them.
	encode(rows *table) (write func() error)
	close() error
}

// writeTables generates and encodes batches on all cores, and writes them in order.
func writeTables(folder, suffix string, layouts []layout, batches []func() tables, progress func(int)) (err error) {
	var outputs []output
	defer func() {
		for _, out := range outputs {
			err = errors.Join(err, out.close())
		}
	}()
	for i := range layouts {
		out, err := create(filepath.Join(folder, layouts[i].name+suffix), &layouts[i])
		if err != nil {
			return err
		}
		outputs = append(outputs, out)
	}
	var pending []chan []func() error
	for len(pending) > 0 || len(batches) > 0 && err == nil {
		if len(batches) > 0 && err == nil && len(pending) <= runtime.GOMAXPROCS(0) {
			done := make(chan []func() error, 1)
			go func(generate func() tables) { done <- encodeBatch(generate(), outputs, progress) }(batches[0])
			batches, pending = batches[1:], append(pending, done)
			continue
		}
		for _, write := range <-pending[0] {
			err = cmp.Or(err, write())
		}
		pending = pending[1:]
	}
	return err
}

func encodeBatch(rows tables, outputs []output, progress func(int)) (writes []func() error) {
	for i, out := range outputs {
		if rows[i].count() > 0 {
			writes = append(writes, out.encode(&rows[i]))
		}
	}
	count := rows.count()
	return append(writes, func() error {
		progress(count)
		return nil
	})
}

func create(path string, of *layout) (output, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o777); err != nil {
		return nil, err
	}
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	if strings.HasSuffix(path, ".parquet") {
		return newParquetOutput(file, of), nil
	}
	var header []string
	for _, c := range of.columns {
		header = append(header, c.name)
	}
	out := &textOutput{file: file, isPacked: strings.HasSuffix(path, ".gz")}
	if err := out.pack([]byte(strings.Join(header, ",") + "\n"))(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return out, nil
}

// A textOutput writes CSV. No text has a comma or a quotation mark.
type textOutput struct {
	file     *os.File
	isPacked bool // with a gzip member for each batch
}

func (o *textOutput) encode(rows *table) func() error {
	text := make([]byte, 0, 9*len(rows.cells))
	for row := range slices.Chunk(rows.cells, len(rows.columns)) {
		for i, cell := range row {
			switch c := &rows.columns[i]; {
			case cell == null:
			case c.kind == dateKind:
				text = day.Day(cell).Append(text)
			case c.kind == hundredthsKind:
				text = strconv.AppendFloat(text, float64(cell)/100, 'f', -1, 64)
			case c.kind == textKind:
				text = append(text, c.text(cell)...)
			default:
				text = strconv.AppendInt(text, cell, 10)
			}
			text = append(text, ',')
		}
		text[len(text)-1] = '\n'
	}
	return o.pack(text)
}

func (o *textOutput) pack(text []byte) (write func() error) {
	if o.isPacked {
		var packed bytes.Buffer
		packer := gzip.NewWriter(&packed)
		_, _ = packer.Write(text) // writing to memory cannot fail
		packer.Close()
		text = packed.Bytes()
	}
	return func() error {
		_, err := o.file.Write(text)
		return err
	}
}

func (o *textOutput) close() error { return o.file.Close() }

// A parquetOutput writes a row group for each batch.
type parquetOutput struct {
	file   *os.File
	writer *parquet.GenericWriter[any]
}

func newParquetOutput(file *os.File, of *layout) *parquetOutput {
	types := map[kind]parquet.Node{integerKind: parquet.Int(64), dateKind: parquet.Date(), hundredthsKind: parquet.Leaf(parquet.DoubleType), textKind: parquet.String()}
	group := parquet.Group{}
	for _, c := range of.columns {
		group[c.name] = parquet.Optional(types[c.kind])
	}
	return &parquetOutput{file, parquet.NewGenericWriter[any](file, parquet.NewSchema(of.name, group), parquet.Compression(&parquet.Snappy))}
}

func (o *parquetOutput) encode(rows *table) func() error {
	group, values := o.writer.BeginRowGroup(), make([]parquet.Value, rows.count())
	var err error
	for i, c := range rows.columns {
		leaf, _ := o.writer.Schema().Lookup(c.name)
		for row := range values {
			var value parquet.Value
			switch cell := rows.cells[row*len(rows.columns)+i]; {
			case cell == null:
				values[row] = value.Level(0, 0, leaf.ColumnIndex)
				continue
			case c.kind == dateKind:
				value = parquet.Int32Value(int32(cell))
			case c.kind == hundredthsKind:
				value = parquet.DoubleValue(float64(cell) / 100)
			case c.kind == textKind:
				value = parquet.ByteArrayValue([]byte(c.text(cell)))
			default:
				value = parquet.Int64Value(cell)
			}
			values[row] = value.Level(0, 1, leaf.ColumnIndex)
		}
		_, failure := group.ColumnWriters()[leaf.ColumnIndex].WriteRowValues(values)
		err = cmp.Or(err, failure)
	}
	err = cmp.Or(err, group.Flush())
	return func() error {
		if err == nil {
			_, err = group.Commit()
		}
		return err
	}
}

func (o *parquetOutput) close() error { return errors.Join(o.writer.Close(), o.file.Close()) }
