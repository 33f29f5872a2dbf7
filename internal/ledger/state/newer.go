package state

import (
	"google.golang.org/protobuf/encoding/protowire"

	"ration/internal/format"
)

// formatField is where every format of a Batch and of a Header has its number.
const formatField = 1

// CheckEntry returns format.ErrNewer if a later release wrote an entry of a shard's log.
func CheckEntry(data []byte) error { return checkFormat("an entry of the ledger", data) }

// CheckState returns format.ErrNewer if a later release wrote the state that get reads.
func CheckState(get func(key []byte) []byte) error {
	return checkFormat("the ledger's state", get([]byte{prefixHeader}))
}

// checkFormat decodes nothing but the number, since the rest may have another meaning.
func checkFormat(what string, message []byte) error {
	for len(message) > 0 {
		field, kind, length := protowire.ConsumeField(message)
		if length < 0 {
			return nil
		}
		if field == formatField && kind == protowire.VarintType {
			number, _ := protowire.ConsumeVarint(message[protowire.SizeTag(field):])
			if number > NewestFormat {
				return format.Newer(what, number, NewestFormat)
			}
			return nil
		}
		message = message[length:]
	}
	return nil
}
