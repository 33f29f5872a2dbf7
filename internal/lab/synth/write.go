package synth

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"github.com/klauspost/compress/gzip"
	"github.com/parquet-go/parquet-go"

	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/schema"
)

// Rows are some rows of one table. Patients has their numbers, and not hashes.
type Rows struct {
	column.Rows
	Days []day.Day
}

// An output is all that goes into one file. Its batches can be generated in any order, and on any goroutine.
type output struct {
	table   *schema.Schema
	batches []batch
}

type batch struct {
	aboutRows int
	generate  func() Rows
}

func (g *Generator) output() output {
	out := output{table: Schema()}
	for _, part := range g.parts(g.Days()) {
		out.batches = append(out.batches, batch{part.rows, func() Rows {
			rows := Rows{Days: slices.Repeat([]day.Day{part.day}, part.rows)}
			g.generate(part, &rows.Rows)
			return rows
		}})
	}
	return out
}

// WriteFile writes the visits in the format that the path's extension names:
// .csv, .csv.gz or .parquet. It calls progress, if set, with each further
// number of rows written.
func (g *Generator) WriteFile(path string, progress func(rows int)) error {
	return g.output().writeFile(path, progress)
}

func (o output) writeFile(path string, progress func(rows int)) error {
	var write func(io.Writer, func(int)) error
	switch lower := strings.ToLower(path); {
	case strings.HasSuffix(lower, ".csv"):
		write = o.writeCSV
	case strings.HasSuffix(lower, ".csv.gz"):
		write = o.writeGzip
	case strings.HasSuffix(lower, ".parquet"):
		write = o.writeParquet
	default:
		return fmt.Errorf("can't tell which format %s should have; end its name in .csv, .csv.gz or .parquet", path)
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(file, progress), file.Close())
}

// An encoder prepares some rows, on any goroutine, and returns the step that writes them.
type encoder func(group []Rows) (write func() error)

// writeAll encodes groups of about groupRows rows on all cores, and writes them in order.
func (o output) writeAll(groupRows int, encode encoder, progress func(int)) error {
	type encoded struct {
		rows  int
		write func() error
	}
	var pending []chan encoded
	var err error
	writeOldest := func() {
		oldest := <-pending[0]
		if err == nil {
			err = oldest.write()
		}
		if progress != nil {
			progress(oldest.rows)
		}
		pending = pending[1:]
	}
	for batches := o.batches; len(batches) > 0 && err == nil; {
		done, count := make(chan encoded, 1), 0
		for rows := 0; count < len(batches) && rows < groupRows; count++ {
			rows += batches[count].aboutRows
		}
		go func(batches []batch) {
			group, rows := make([]Rows, len(batches)), 0
			for i, batch := range batches {
				group[i] = batch.generate()
				rows += len(group[i].Days)
			}
			done <- encoded{rows, encode(group)}
		}(batches[:count])
		if batches, pending = batches[count:], append(pending, done); len(pending) > runtime.GOMAXPROCS(0) {
			writeOldest()
		}
	}
	for len(pending) > 0 {
		writeOldest()
	}
	return err
}

func (o output) writeCSV(w io.Writer, progress func(int)) error {
	return o.writeText(w, func(text []byte) []byte { return text }, progress)
}

// writeGzip compresses each group as a gzip member of its own.
func (o output) writeGzip(w io.Writer, progress func(int)) error {
	return o.writeText(w, func(text []byte) []byte {
		var packed bytes.Buffer
		packer := gzip.NewWriter(&packed)
		_, _ = packer.Write(text) // writing to memory cannot fail
		packer.Close()
		return packed.Bytes()
	}, progress)
}

func (o output) writeText(w io.Writer, pack func([]byte) []byte, progress func(int)) error {
	header := o.table.Unit.Column + "," + o.table.Day.Column
	for _, c := range o.table.Columns {
		header += "," + c.Name
	}
	if _, err := w.Write(pack([]byte(header + "\n"))); err != nil {
		return err
	}
	return o.writeAll(partRows/2, func(group []Rows) func() error {
		text := make([]byte, 0, 100*(len(group[0].Days)+partRows/2))
		var date string
		for _, rows := range group {
			for i, patient := range rows.Patients {
				if i == 0 || rows.Days[i] != rows.Days[i-1] {
					date = "," + rows.Days[i].String()
				}
				text = append(appendPatient(text, patient), date...)
				for c := range o.table.Columns {
					text = o.table.Columns[c].AppendText(append(text, ','), rows.Codes[c][i])
				}
				text = append(text, '\n')
			}
		}
		text = pack(text)
		return func() error {
			_, err := w.Write(text)
			return err
		}
	}, progress)
}

// appendPatient appends a patient's ID, such as P0012345678.
func appendPatient(text []byte, number uint64) []byte {
	start := len(text)
	text = strconv.AppendUint(text, patientNumbers+number, 10)
	text[start] = 'P'
	return text
}

// parquetSchema gives a Parquet file's columns and types, in the table's order.
func parquetSchema(table *schema.Schema) *parquet.Schema {
	var fields []reflect.StructField
	add := func(example any, tag string) {
		fields = append(fields, reflect.StructField{
			Name: fmt.Sprint("Column", len(fields)), Type: reflect.TypeOf(example), Tag: reflect.StructTag(`parquet:"` + tag + `"`),
		})
	}
	add("", table.Unit.Column+",plain")
	add(int32(0), table.Day.Column+",date,dict")
	for _, c := range table.Columns {
		switch c.Type {
		case schema.Category:
			add("", c.Name+",dict")
		case schema.Boolean:
			add(false, c.Name)
		case schema.Decimal:
			add(int32(0), fmt.Sprintf("%s,decimal(%d:9)", c.Name, c.Places))
		default:
			add(int32(0), c.Name+",dict")
		}
	}
	return parquet.NewSchema(table.Name, parquet.SchemaOf(reflect.New(reflect.StructOf(fields)).Interface()))
}

func (o output) writeParquet(w io.Writer, progress func(int)) error {
	writer := parquet.NewGenericWriter[any](w, parquetSchema(o.table), parquet.Compression(&parquet.Snappy))
	err := o.writeAll(1<<18, func(batches []Rows) func() error {
		group := writer.BeginRowGroup()
		var err error
		for _, rows := range batches {
			err = errors.Join(err, o.writeColumns(group.ColumnWriters(), rows))
		}
		err = errors.Join(err, group.Flush())
		return func() error {
			if err == nil {
				_, err = group.Commit()
			}
			return err
		}
	}, progress)
	return errors.Join(err, writer.Close())
}

func (o output) writeColumns(writers []*parquet.ColumnWriter, rows Rows) error {
	values := make([]parquet.Value, len(rows.Days))
	var ids []byte
	for c, writer := range writers {
		for i := range values {
			var value parquet.Value
			switch c {
			case 0:
				start := len(ids)
				ids = appendPatient(ids, rows.Patients[i])
				value = parquet.ByteArrayValue(ids[start:])
			case 1:
				value = parquet.Int32Value(int32(rows.Days[i]))
			default:
				value = parquetValue(&o.table.Columns[c-2], rows.Codes[c-2][i])
			}
			values[i] = value.Level(0, 0, c)
		}
		if _, err := writer.WriteRowValues(values); err != nil {
			return err
		}
	}
	return nil
}

func parquetValue(c *schema.Column, code uint32) parquet.Value {
	switch c.Type {
	case schema.Category:
		return parquet.ByteArrayValue([]byte(c.Values[code]))
	case schema.Boolean:
		return parquet.BooleanValue(code == 1)
	}
	return parquet.Int32Value(int32(c.Min + int64(code)))
}
