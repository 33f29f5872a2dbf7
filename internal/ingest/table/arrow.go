package table

import (
	"encoding/base64"

	flatbuffers "github.com/google/flatbuffers/go"
	"github.com/parquet-go/parquet-go"
)

// isDuration reports whether a column holds durations. Parquet has no such type, so Arrow and
// Polars write bare integers, and name the type only in a copy of their own schema. The numbers
// below are from Arrow's Message.fbs and Schema.fbs. A malformed copy panics.
func isDuration(file *parquet.File, column string) bool {
	const (
		prefixBytes   = 8 // a marker and a length
		messageHeader = 2
		schemaFields  = 1
		fieldName     = 0
		fieldType     = 2
		typeDuration  = 18
	)
	note, _ := file.Lookup("ARROW:schema")
	encoded, err := base64.StdEncoding.DecodeString(note)
	if err != nil || len(encoded) <= prefixBytes {
		return false
	}
	if encoded[0] == 0xff {
		encoded = encoded[prefixBytes:]
	} else {
		encoded = encoded[prefixBytes/2:] // Arrow before 0.15 wrote no marker
	}
	slot := func(field flatbuffers.VOffsetT) flatbuffers.VOffsetT { return 4 + 2*field }
	message := flatbuffers.Table{Bytes: encoded, Pos: flatbuffers.GetUOffsetT(encoded)}
	var described flatbuffers.Table
	message.Union(&described, flatbuffers.UOffsetT(message.Offset(slot(messageHeader))))
	fields := flatbuffers.UOffsetT(described.Offset(slot(schemaFields)))
	for i := range described.VectorLen(fields) {
		at := described.Vector(fields) + flatbuffers.UOffsetT(i*flatbuffers.SizeUOffsetT)
		field := flatbuffers.Table{Bytes: encoded, Pos: described.Indirect(at)}
		if field.GetByteSlot(slot(fieldType), 0) == typeDuration &&
			field.String(field.Pos+flatbuffers.UOffsetT(field.Offset(slot(fieldName)))) == column {
			return true
		}
	}
	return false
}
