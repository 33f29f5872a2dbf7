package ingest

import (
	"encoding/binary"
	"errors"

	"ration/internal/column"
)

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
