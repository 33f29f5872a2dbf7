package pgwire

import (
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"ration/internal/server/pgwire/pgcatalog"
)

type column struct {
	name string
	oid  uint32 // PostgreSQL's number for its type
}

type row = pgcatalog.Row

func sizeOf(rows []row) (bytes int) {
	const sliceBytes = 24
	for _, cells := range rows {
		for _, cell := range cells {
			bytes += sliceBytes + len(cell)
		}
	}
	return bytes
}

// areFormats checks a list of formats for some values: none means text, and one applies to all.
func areFormats(formats []int16, values int) bool {
	unknown := func(format int16) bool { return format != pgtype.TextFormatCode && format != pgtype.BinaryFormatCode }
	return (len(formats) <= 1 || len(formats) == values) && !slices.ContainsFunc(formats, unknown)
}

func isBinary(formats []int16, i int) bool {
	return len(formats) > 0 && formats[min(i, len(formats)-1)] == pgtype.BinaryFormatCode
}

func (s *session) sendColumns(columns []column, formats []int16) {
	if columns == nil {
		s.send(&pgproto3.NoData{})
		return
	}
	fields := make([]pgproto3.FieldDescription, len(columns))
	for i, c := range columns {
		fields[i] = pgproto3.FieldDescription{Name: []byte(c.name), DataTypeOID: c.oid, DataTypeSize: -1, TypeModifier: -1}
		if isBinary(formats, i) {
			fields[i].Format = pgtype.BinaryFormatCode
		}
	}
	s.send(&pgproto3.RowDescription{Fields: fields})
}

var sameInBinary = []uint32{pgtype.TextOID, pgtype.VarcharOID, pgtype.NameOID, pgtype.JSONOID}

// encodeRow converts, in place, the cells that the client wants in the binary format.
func encodeRow(cells row, columns []column, formats []int16) error {
	types := codecs.Get().(*pgtype.Map)
	defer codecs.Put(types)
	for i, c := range columns {
		if cells[i] == nil || slices.Contains(sameInBinary, c.oid) || !isBinary(formats, i) {
			continue
		}
		known, _ := types.TypeForOID(c.oid)
		value, err := known.Codec.DecodeValue(types, c.oid, pgtype.TextFormatCode, cells[i])
		if err == nil {
			cells[i], err = types.Encode(c.oid, pgtype.BinaryFormatCode, value, nil)
		}
		if err != nil {
			return refuse(stateBadValue, "a value of %q is out of range for the type %s: read it in the text format", c.name, known.Name)
		}
	}
	return nil
}
