// Package pb has what the ledger logs, stores and sends. Nothing outside the ledger
// sees these types: package client gives typed calls in their place.
package pb

import (
	"fmt"
	"slices"
	"sync"

	"github.com/minio/minlz"
	"google.golang.org/protobuf/proto"
)

// Encodable is any of the ledger's messages.
type Encodable interface {
	SizeVT() int
	MarshalVT() ([]byte, error)
	MarshalToSizedBufferVT([]byte) (int, error)
}

// Encode marshals one of the ledger's messages, which cannot fail.
func Encode(message Encodable) []byte {
	data, err := message.MarshalVT()
	if err != nil {
		panic(fmt.Sprintf("ledger: encoding %T: %v", message, err))
	}
	return data
}

// Decode reads what a shard logged or stored, and returns nil for nil. A replica that
// cannot read its own state must stop. The message shares its bytes and strings with data, so
// data must never change, and whoever keeps a small part for long should copy it.
func Decode[M any, P interface {
	*M
	UnmarshalVTUnsafe([]byte) error
}](data []byte) P {
	if data == nil {
		return nil
	}
	message := P(new(M))
	Must(message.UnmarshalVTUnsafe(data))
	return message
}

// Must takes the error of decoding what a node of this cluster has encoded.
func Must(err error) {
	if err != nil {
		panic("ledger: decoding: " + err.Error())
	}
}

// EncodeOrdered is Encode for a message with maps. Equal ones give equal bytes.
func EncodeOrdered(message proto.Message) []byte {
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(message)
	if err != nil {
		panic(fmt.Sprintf("ledger: encoding %T: %v", message, err))
	}
	return data
}

// leastPackedBytes is about where packing starts to save more than it costs.
const leastPackedBytes = 400

var scratch = sync.Pool{New: func() any { return new([]byte) }}

// Pack encodes the message that wrap makes of a compressed one. wrap is given nil if
// compressing is not worth while. A busy leader pays for each byte that it sends or
// receives, and jobs that arrive together have much of their text in common.
func Pack(message Encodable, wrap func(packed []byte) Encodable) []byte {
	size := message.SizeVT()
	if size < leastPackedBytes || size > minlz.MaxBlockSize {
		return Encode(wrap(nil))
	}
	buffer := scratch.Get().(*[]byte)
	defer scratch.Put(buffer)
	*buffer = slices.Grow((*buffer)[:0], size+minlz.MaxEncodedLen(size))
	plain, rest := (*buffer)[:size], (*buffer)[size:size]
	_, _ = message.MarshalToSizedBufferVT(plain)               // no field can fail
	packed, _ := minlz.Encode(rest, plain, minlz.LevelFastest) // it fails only for a larger block
	return Encode(wrap(packed))
}

// EncodeEntry returns a batch as the log has it.
func EncodeEntry(batch *Batch) []byte {
	return Pack(&Batch{Commands: batch.Commands}, func(packed []byte) Encodable {
		if packed == nil {
			return batch
		}
		return &Batch{Format: batch.Format, NowMillis: batch.NowMillis, ClockMillis: batch.ClockMillis, Packed: packed}
	})
}

// DecodeEntry is the inverse of EncodeEntry.
func DecodeEntry(data []byte) *Batch {
	batch := Decode[Batch](data)
	if batch.Packed == nil {
		return batch
	}
	commands, err := minlz.Decode(nil, batch.Packed)
	if err != nil {
		panic("ledger: unpacking an entry: " + err.Error())
	}
	batch.Commands, batch.Packed = Decode[Batch](commands).Commands, nil
	return batch
}

// Decoded returns the batch's commands, for those who are in no hurry.
func (b *Batch) Decoded() (commands []*Command) {
	for _, encoded := range b.Commands {
		commands = append(commands, Decode[Command](encoded))
	}
	return commands
}
