package synth

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"strconv"
	"strings"

	"github.com/klauspost/compress/gzip"
	"github.com/parquet-go/parquet-go"

	"ration/internal/column"
	"ration/internal/schema"
)

// WriteFile writes the visits in the format that the path's extension names:
// .csv, .csv.gz or .parquet. It calls progress, if set, with each further
// number of rows written.
func (g *Generator) WriteFile(path string, progress func(rows int)) error {
	var write func(io.Writer, func(int)) error
	switch lower := strings.ToLower(path); {
	case strings.HasSuffix(lower, ".csv"):
		write = g.WriteCSV
	case strings.HasSuffix(lower, ".csv.gz"):
		write = g.writeGzip
	case strings.HasSuffix(lower, ".parquet"):
		write = g.writeParquet
	default:
		return fmt.Errorf("can't tell which format %s should have; end its name in .csv, .csv.gz or .parquet", path)
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(file, progress), file.Close())
}

// An encoder prepares the rows of some parts, on any goroutine, and returns
// the step that writes them.
type encoder func(parts []part) (write func() error)

// writeAll encodes groups of at least groupRows rows on all cores, and writes
// them in order.
func (g *Generator) writeAll(groupRows int, encode encoder, progress func(int)) error {
	type group struct {
		rows  int
		write chan func() error
	}
	var pending []group
	var err error
	writeOldest := func() {
		if write := <-pending[0].write; err == nil {
			err = write()
		}
		if progress != nil {
			progress(pending[0].rows)
		}
		pending = pending[1:]
	}
	for parts := g.parts(g.Days()); len(parts) > 0 && err == nil; {
		next, count := group{write: make(chan func() error, 1)}, 0
		for ; count < len(parts) && next.rows < groupRows; count++ {
			next.rows += parts[count].rows
		}
		go func(parts []part) { next.write <- encode(parts) }(parts[:count])
		if parts, pending = parts[count:], append(pending, next); len(pending) > runtime.GOMAXPROCS(0) {
			writeOldest()
		}
	}
	for len(pending) > 0 {
		writeOldest()
	}
	return err
}

// WriteCSV writes the visits as CSV with a header. See WriteFile for progress.
func (g *Generator) WriteCSV(w io.Writer, progress func(rows int)) error {
	return g.writeText(w, func(text []byte) []byte { return text }, progress)
}

// writeGzip compresses each group as a gzip member of its own.
func (g *Generator) writeGzip(w io.Writer, progress func(int)) error {
	return g.writeText(w, func(text []byte) []byte {
		var packed bytes.Buffer
		packer := gzip.NewWriter(&packed)
		_, _ = packer.Write(text) // writing to memory cannot fail
		packer.Close()
		return packed.Bytes()
	}, progress)
}

func (g *Generator) writeText(w io.Writer, pack func([]byte) []byte, progress func(int)) error {
	visits := Schema()
	header := visits.Unit.Column + "," + visits.Day.Column
	for _, c := range visits.Columns {
		header += "," + c.Name
	}
	if _, err := w.Write(pack([]byte(header + "\n"))); err != nil {
		return err
	}
	return g.writeAll(partRows/2, func(parts []part) func() error {
		text := make([]byte, 0, 100*(parts[0].rows+partRows/2))
		for _, part := range parts {
			var rows column.Rows
			g.generate(part, &rows)
			date := "," + part.day.String()
			for i, patient := range rows.Patients {
				text = append(appendPatient(text, patient), date...)
				for c := range visits.Columns {
					text = visits.Columns[c].AppendText(append(text, ','), rows.Codes[c][i])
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

// parquetRow gives a Parquet file's columns and types, in the schema's order.
type parquetRow struct {
	PatientID    string `parquet:"patient_id,plain"`
	VisitDate    int32  `parquet:"visit_date,date,dict"`
	Age          int32  `parquet:"age,dict"`
	Sex          string `parquet:"sex,dict"`
	Region       string `parquet:"region,dict"`
	Facility     string `parquet:"facility,dict"`
	VisitType    string `parquet:"visit_type,dict"`
	Diagnosis    string `parquet:"diagnosis,dict"`
	Payer        string `parquet:"payer,dict"`
	LengthOfStay int32  `parquet:"length_of_stay,dict"`
	WaitMinutes  int32  `parquet:"wait_minutes,dict"`
	Cost         int32  `parquet:"cost,decimal(2:9)"`
	Readmitted   bool   `parquet:"readmitted"`
}

func (g *Generator) writeParquet(w io.Writer, progress func(int)) error {
	visits := Schema()
	writer := parquet.NewGenericWriter[parquetRow](w, parquet.Compression(&parquet.Snappy))
	err := g.writeAll(1<<18, func(parts []part) func() error {
		group := writer.BeginRowGroup()
		var err error
		for _, part := range parts {
			err = errors.Join(err, g.writeColumns(group.ColumnWriters(), visits, part))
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

func (g *Generator) writeColumns(writers []*parquet.ColumnWriter, visits *schema.Schema, p part) error {
	var rows column.Rows
	g.generate(p, &rows)
	values := make([]parquet.Value, p.rows)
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
				value = parquet.Int32Value(int32(p.day))
			default:
				value = parquetValue(&visits.Columns[c-2], rows.Codes[c-2][i])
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
