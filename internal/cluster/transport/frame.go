package transport

import (
	"encoding/binary"
	"errors"
	"io"
	"sync"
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
	verbSendOn   // a message on a detour; its call number is its receiver, and on a second hop has its sender in the high half
	verbSentOn   // the same, from the third node; its call number is its sender
	verbWarn     // the node in its call number has gone quiet
	verbLateness // its call number is the sender's lateness, in nanoseconds
	verbInquire  // asks whether the receiver is working on a call
	verbDisown   // says that the sender is not
	verbAskClock // its call number is the sender's uptime
	verbClock    // answers with that call number, and a reading of the sender's clock
	verbInstance // opens an accepted link; its call number is the sender's instance
	verbReplaced // says that the receiver's address leads to another process
)

// A frame is encoded as its verb, kind, call number (8 bytes), payload length
// (4 bytes) and payload. After the byte that names its lane and the clocks, a connection carries nothing else.
type frame struct {
	verb    verb
	kind    Kind
	call    uint64
	payload []byte
}

const (
	frameHeaderBytes = 14
	// recordBytes is the most that TLS puts in a record, and so in one system call.
	recordBytes = 16 << 10
)

func (f frame) size() int { return frameHeaderBytes + len(f.payload) }

// records are shared, since a node has hundreds of connections and writes to few at once.
var records = sync.Pool{New: func() any { return new([recordBytes]byte) }}

// writeFrames fills each record before it writes it.
func writeFrames(w io.Writer, frames []frame) (err error) {
	record := records.Get().(*[recordBytes]byte)
	defer records.Put(record)
	filled := 0
	add := func(data []byte) {
		for len(data) > 0 && err == nil {
			copied := copy(record[filled:], data)
			filled, data = filled+copied, data[copied:]
			if filled == recordBytes {
				_, err = w.Write(record[:])
				filled = 0
			}
		}
	}
	for _, f := range frames {
		header := [frameHeaderBytes]byte{byte(f.verb), byte(f.kind)}
		binary.LittleEndian.PutUint64(header[2:], f.call)
		binary.LittleEndian.PutUint32(header[10:], uint32(len(f.payload)))
		add(header[:])
		add(f.payload)
	}
	if filled > 0 && err == nil {
		_, err = w.Write(record[:filled])
	}
	return err
}

// A frameReader needs no buffer, since TLS has one.
type frameReader struct {
	from   io.Reader
	header [frameHeaderBytes]byte
}

var errLongFrame = errors.New("a frame is longer than any that a node sends")

func (r *frameReader) next() (frame, error) {
	if _, err := io.ReadFull(r.from, r.header[:]); err != nil {
		return frame{}, err
	}
	length := binary.LittleEndian.Uint32(r.header[10:])
	if length > MaxPayloadBytes {
		return frame{}, errLongFrame
	}
	f := frame{verb(r.header[0]), Kind(r.header[1]), binary.LittleEndian.Uint64(r.header[2:]), make([]byte, length)}
	_, err := io.ReadFull(r.from, f.payload)
	return f, err
}
