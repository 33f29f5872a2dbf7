package ingest

import (
	"encoding/binary"
	"errors"
	"fmt"

	"ration/internal/column"
	"ration/internal/schema"
)

// keyColumns follow the declared columns in the uploaded rows of a table that has a key.
// They hold the high and the low half of the key's hash, which is 0 for a row without a key.
const keyColumns = 2

func uploadedColumns(table *schema.Schema) int {
	if !table.DeclaresKey() {
		return len(table.Columns)
	}
	return len(table.Columns) + keyColumns
}

// AppendDay adds the next day to the body of an upload: the length of its
// encoded rows as a little-endian uint32, and then those.
func AppendDay(body []byte, rows column.Rows) ([]byte, error) {
	encoded, err := rows.MarshalBinary()
	return append(binary.LittleEndian.AppendUint32(body, uint32(len(encoded))), encoded...), err
}

// CutDay takes the first day from the body of an upload.
func CutDay(body []byte) (rows column.Rows, rest []byte, err error) {
	if len(body) < 4 || int64(binary.LittleEndian.Uint32(body)) > int64(len(body)-4) {
		return rows, nil, errors.New("the upload ends inside a day")
	}
	end := 4 + int(binary.LittleEndian.Uint32(body))
	err = rows.UnmarshalBinary(body[4:end])
	return rows, body[end:], err
}

// CheckUploaded refuses rows that don't fit a table. It returns their declared columns, and their keys if the table has a key.
func CheckUploaded(table *schema.Schema, uploaded column.Rows) (rows column.Rows, keys []uint64, err error) {
	if len(uploaded.Codes) != uploadedColumns(table) {
		return rows, nil, errors.New("they don't have the schema's columns")
	}
	rows = column.Rows{Patients: uploaded.Patients, Codes: uploaded.Codes[:len(table.Columns)]}
	for c, codes := range rows.Codes {
		if len(codes) > 0 && column.Largest(codes) > table.Columns[c].Null() {
			return rows, nil, fmt.Errorf("%s has a code outside its declared values", table.Columns[c].Name)
		}
	}
	if table.IsUndated() {
		keys = rows.Patients
	}
	if halves := uploaded.Codes[len(table.Columns):]; len(halves) > 0 {
		keys = make([]uint64, len(rows.Patients))
		for row := range keys {
			keys[row] = uint64(halves[0][row])<<32 | uint64(halves[1][row])
		}
	}
	return rows, keys, nil
}
