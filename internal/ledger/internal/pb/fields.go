package pb

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// A busy leader is bound by memory: a job that is kept as a tree of messages costs it a dozen
// allocations, and as many cache misses each time that it is touched. So it keeps jobs encoded,
// and decodes them into the same place each time. This file puts encoded messages into others, and
// takes them out, without a tree in between. It names concrete types, since a message that is
// passed as an Encodable moves to the heap.

// The numbers of fields, as the .proto files give them.
const (
	commandDecide, commandStored = 1, 10
	decideJob, recordJob         = 1, 1
	jobIndexing                  = 9
	messageReplies               = 3
)

// closingBytes is room for a field's start, and for the few numbers that end a Message.
const closingBytes = 12

// appendField appends the start of a field whose contents have this size.
func appendField(data []byte, number protowire.Number, size int) []byte {
	data = slices.Grow(data, protowire.SizeTag(number)+protowire.SizeBytes(size))
	return protowire.AppendVarint(protowire.AppendTag(data, number, protowire.BytesType), uint64(size))
}

// extend makes room for a message. Marshalling into that cannot fail.
func extend(data []byte, size int) []byte { return slices.Grow(data, size)[:len(data)+size] }

// Append appends the encoded record.
func (r *Record) Append(data []byte) []byte {
	data = extend(data, r.SizeVT())
	_, _ = r.MarshalToSizedBufferVT(data)
	return data
}

// AppendReply adds a reply to an encoded Message.
func AppendReply(message []byte, reply *Reply) []byte {
	size := reply.SizeVT()
	message = slices.Grow(message, size+closingBytes)
	message = extend(appendField(message, messageReplies, size), size)
	_, _ = reply.MarshalToSizedBufferVT(message)
	return message
}

// DecideCommand encodes the Command for a Decide that lacks its job, given an encoded Job.
func DecideCommand(decide *Decide, job []byte) []byte {
	rest := decide.SizeVT()
	command := appendField(nil, commandDecide, protowire.SizeTag(decideJob)+protowire.SizeBytes(len(job))+rest)
	command = extend(append(appendField(command, decideJob, len(job)), job...), rest)
	_, _ = decide.MarshalToSizedBufferVT(command)
	return command
}

// StoredCommand encodes the Command for an encoded Stored.
func StoredCommand(stored []byte) []byte {
	return append(appendField(nil, commandStored, len(stored)), stored...)
}

// DecideIn returns the encoded Decide in an encoded Command, or nil if it is of another kind.
func DecideIn(command []byte) []byte { return firstField(command, commandDecide) }

// StoredIn returns the encoded Stored in an encoded Command, or nil if it is of another kind.
func StoredIn(command []byte) []byte { return firstField(command, commandStored) }

func firstField(message []byte, wanted protowire.Number) []byte {
	number, _, length := protowire.ConsumeTag(message)
	if number != wanted {
		return nil
	}
	contents, _ := protowire.ConsumeBytes(message[length:])
	return contents
}

// WithoutJob returns the rest of an encoded Record, whose first field is its job.
func WithoutJob(record []byte) []byte {
	return record[protowire.SizeTag(recordJob)+protowire.SizeBytes(len(firstField(record, recordJob))):]
}

// WithIndexing returns a copy of an encoded Job that says how it is indexed. The last value of a field stands.
func WithIndexing(job []byte, indexing Indexing) []byte {
	return protowire.AppendVarint(protowire.AppendTag(slices.Clip(job), jobIndexing, protowire.VarintType), uint64(indexing))
}
