package transport

import (
	"encoding/binary"
	"errors"

	"google.golang.org/grpc/mem"
)

type verb uint8

const (
	verbMessage verb = iota + 1
	verbCall
	verbReply
	verbFailure // a reply whose payload is the text of an error
	verbCancel
	verbPing
	verbPong
	verbSendOn // a message on a detour; its call number is its receiver
	verbSentOn // the same, from the third node; its call number is its sender
)

// A frame is encoded as its verb, kind, call number (8 bytes), payload length
// (4 bytes) and payload. One gRPC message is a batch of frames.
type frame struct {
	verb    verb
	kind    Kind
	call    uint64
	payload []byte
}

const frameHeaderBytes = 14

func (f frame) size() int { return frameHeaderBytes + len(f.payload) }

// batchCodec encodes a *[]frame. Protobuf would copy every payload twice more.
type batchCodec struct{}

// Name is also the version of the wire format.
func (batchCodec) Name() string { return "ration1" }

func (batchCodec) Marshal(value any) (mem.BufferSlice, error) {
	frames := *value.(*[]frame)
	headers := make([]byte, 0, frameHeaderBytes*len(frames))
	pieces := make(mem.BufferSlice, 0, 2*len(frames))
	for _, f := range frames {
		headers = append(headers, byte(f.verb), byte(f.kind))
		headers = binary.LittleEndian.AppendUint64(headers, f.call)
		headers = binary.LittleEndian.AppendUint32(headers, uint32(len(f.payload)))
		pieces = append(pieces, mem.SliceBuffer(headers[len(headers)-frameHeaderBytes:]))
		if len(f.payload) > 0 {
			pieces = append(pieces, mem.SliceBuffer(f.payload))
		}
	}
	return pieces, nil
}

var errShortBatch = errors.New("batch ends inside a frame")

func (batchCodec) Unmarshal(pieces mem.BufferSlice, value any) error {
	frames := value.(*[]frame)
	for data := pieces.Materialize(); len(data) > 0; {
		if len(data) < frameHeaderBytes {
			return errShortBatch
		}
		end := frameHeaderBytes + int(binary.LittleEndian.Uint32(data[10:]))
		if end > len(data) {
			return errShortBatch
		}
		*frames = append(*frames, frame{verb(data[0]), Kind(data[1]), binary.LittleEndian.Uint64(data[2:]), data[frameHeaderBytes:end:end]})
		data = data[end:]
	}
	return nil
}
