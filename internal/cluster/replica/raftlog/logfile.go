package raftlog

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// A log file is a run of frames, then zeros. A frame is
//
//	checksum of the rest (4 bytes), length of the whole (4), sequence number (8),
//	length of the Frame message (4), the Frame message, the data of its entries,
//	and since release 0.3.0 a hash of all that but the checksum (8).
//
// Sequence numbers have no gaps, and a log file is named for its first.
const (
	formatGroups   = 1 // frames have the identity, peers' marks and groups' records
	formatStanding = 2 // they also have the Standing
)

const (
	frameHeadBytes    = 20
	logFileNameFormat = "%016x.log"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

type logFile struct {
	first     uint64 // sequence number
	file      File
	size      int64 // of the frames
	lastFrame int64 // its offset
	padded    int64 // how far the file has been written, zeros included
	entries   int
	// isUnlinked says that it has no name, and goes when it is closed. Only Trim uses it.
	isUnlinked bool
}

func (s *logFile) name() string { return fmt.Sprintf(logFileNameFormat, s.first) }

// encodeFrame returns the frame and where in it the entries' data starts.
func encodeFrame(buffer []byte, sequence uint64, frame *Frame, entries []*pb.Entry) (encoded []byte, dataOffset int, err error) {
	encoded, err = proto.MarshalOptions{}.MarshalAppend(append(buffer[:0], make([]byte, frameHeadBytes)...), frame)
	if err != nil {
		return nil, 0, err
	}
	dataOffset = len(encoded)
	for _, entry := range entries {
		encoded = append(encoded, entry.Data...)
	}
	binary.LittleEndian.PutUint32(encoded[4:], uint32(len(encoded)+hashBytes))
	binary.LittleEndian.PutUint64(encoded[8:], sequence)
	binary.LittleEndian.PutUint32(encoded[16:], uint32(dataOffset-frameHeadBytes))
	encoded = appendHash(encoded, 4)
	binary.LittleEndian.PutUint32(encoded, checksum(encoded[4:]))
	return encoded, dataOffset, nil
}

// decodeFrame reads the frame at the start of data. It returns a nil Frame
// unless that is whole and has the sequence number, and then length is the
// frame's own claim if that is possible, or 0.
func decodeFrame(data []byte, sequence uint64) (frame *Frame, dataOffset, length int) {
	if len(data) < frameHeadBytes {
		return nil, 0, 0
	}
	length = int(binary.LittleEndian.Uint32(data[4:]))
	if length < frameHeadBytes || length > len(data) {
		return nil, 0, 0
	}
	if binary.LittleEndian.Uint32(data) != checksum(data[4:length]) || binary.LittleEndian.Uint64(data[8:]) != sequence {
		return nil, 0, length
	}
	frame, dataOffset = new(Frame), frameHeadBytes+int(binary.LittleEndian.Uint32(data[16:]))
	if dataOffset > length || proto.Unmarshal(data[frameHeadBytes:dataOffset], frame) != nil {
		return nil, 0, length
	}
	return frame, dataOffset, length
}
