package table

import (
	"encoding/base64"

	flatbuffers "github.com/google/flatbuffers/go"
	"github.com/parquet-go/parquet-go"
)

// arrowType reports whether a column holds durations, and the zone of its timestamps. Parquet has
// neither, so Arrow and Polars name them only in a copy of their own schema. The numbers
// below are from Arrow's Message.fbs and Schema.fbs. A malformed copy panics.
func arrowType(file *parquet.File, column string) (isDuration bool, zone string) {
	const (
		prefixBytes   = 8 // a marker and a length
		messageHeader = 2
		schemaFields  = 1
		fieldName     = 0
		fieldType     = 2
		fieldDetails  = 3
		timestampZone = 1
		typeTimestamp = 10
		typeDuration  = 18
	)
	note, _ := file.Lookup("ARROW:schema")
	encoded, err := base64.StdEncoding.DecodeString(note)
	if err != nil || len(encoded) <= prefixBytes {
		return false, ""
	}
	if encoded[0] == 0xff {
		encoded = encoded[prefixBytes:]
	} else {
		encoded = encoded[prefixBytes/2:] // Arrow before 0.15 wrote no marker
	}
	slot := func(field flatbuffers.VOffsetT) flatbuffers.VOffsetT { return 4 + 2*field }
	text := func(of flatbuffers.Table, field flatbuffers.VOffsetT) string {
		if at := of.Offset(slot(field)); at != 0 {
			return of.String(of.Pos + flatbuffers.UOffsetT(at))
		}
		return ""
	}
	message := flatbuffers.Table{Bytes: encoded, Pos: flatbuffers.GetUOffsetT(encoded)}
	var described flatbuffers.Table
	message.Union(&described, flatbuffers.UOffsetT(message.Offset(slot(messageHeader))))
	fields := flatbuffers.UOffsetT(described.Offset(slot(schemaFields)))
	for i := range described.VectorLen(fields) {
		at := described.Vector(fields) + flatbuffers.UOffsetT(i*flatbuffers.SizeUOffsetT)
		field := flatbuffers.Table{Bytes: encoded, Pos: described.Indirect(at)}
		if text(field, fieldName) != column {
			continue
		}
		kind := field.GetByteSlot(slot(fieldType), 0)
		if kind == typeTimestamp {
			var details flatbuffers.Table
			field.Union(&details, flatbuffers.UOffsetT(field.Offset(slot(fieldDetails))))
			zone = text(details, timestampZone)
		}
		return kind == typeDuration, zone
	}
	return false, ""
}
