package relay

import (
	"errors"

	"github.com/minio/minlz"

	"ration/internal/ledger/internal/pb"
)

// pack encodes a bundle to or from a busy leader. A job's reservation is the same for each of its shards.
func pack(b *Bundle) []byte {
	return pb.Pack(&Bundle{Messages: b.Messages}, func(packed []byte) pb.Encodable {
		if packed != nil {
			b.Messages, b.Packed = nil, packed
		}
		return b
	})
}

// decode treats a bundle that it cannot read as lost. Payloads share their bytes with data.
func decode(data []byte) *Bundle {
	received := &Bundle{}
	err := received.UnmarshalVTUnsafe(data)
	if err == nil && received.Packed != nil {
		data, err = minlz.Decode(nil, received.Packed)
		err = errors.Join(err, received.UnmarshalVTUnsafe(data))
	}
	if err != nil {
		return &Bundle{}
	}
	return received
}
