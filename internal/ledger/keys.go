package ledger

import (
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/proto"

	pb "ration/internal/ledger/ledgerpb"
)

// The formats of the log's entries, and of the keys and values below.
const (
	// formatV1 logs each answer with its charge: see format1.go.
	formatV1 = 1
	// formatV2 logs a charge before its answer exists.
	formatV2 = 2

	newestFormat = formatV2
)

// The first byte of a key says what it holds. Numbers are big-endian.
const (
	prefixHeader     = 'h' // → Header
	prefixBook       = 'b' // dataset, the book's own key → the book's own record
	prefixRecord     = 'j' // analyst, ID → Record
	prefixCandidate  = 'p' // analyst, ID → Release, while the job waits; format 1 only
	prefixWaiter     = 'w' // ticket → Waiter
	prefixSource     = 'r' // question, and the analyst if reuse is theirs only → Source
	prefixCharges    = 'c' // dataset, page → encoded charges
	prefixOutcomes   = 'o' // home, term, page → two bits an attempt
	prefixIndex      = 'i' // analyst, ID → Listing
	prefixListing    = 'l' // analyst, inverted number → Listing
	prefixUnfinished = 'a' // analyst, ID → Unfinished
	prefixLoad       = 'd' // dataset, version → DayChange
	prefixRevocation = 'v' // user → Revocation
	prefixUnlisted   = 'u' // index shard, analyst, ID → Listing
	prefixForward    = 'f' // shard, term, sequence → Forward
)

// jobKey names a job. IDs belong to the analyst.
type jobKey struct {
	analyst uint32
	id      string
}

func keyOf(job *pb.Job) jobKey { return jobKey{job.Claim.Analyst, job.Id} }

func keyIn(key *pb.JobKey) jobKey { return jobKey{key.GetAnalyst(), key.GetId()} }

// under returns the job's storage key below a prefix.
func (k jobKey) under(prefix ...byte) []byte {
	key := append(make([]byte, 0, len(prefix)+4+len(k.id)), prefix...)
	return append(binary.BigEndian.AppendUint32(key, k.analyst), k.id...)
}

// numberedKey returns a prefix followed by a group and numbers within it.
func numberedKey(prefix byte, group uint32, numbers ...uint64) []byte {
	key := binary.BigEndian.AppendUint32([]byte{prefix}, group)
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

// Encode marshals one of the ledger's messages, which cannot fail.
func Encode(message proto.Message) []byte {
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(message)
	if err != nil {
		panic(fmt.Sprintf("ledger: encoding %T: %v", message, err))
	}
	return data
}

// decode reads what a shard logged or stored, and returns nil for nil. A
// replica that cannot read its own state must stop.
func decode[M any, P interface {
	*M
	proto.Message
}](data []byte) P {
	if data == nil {
		return nil
	}
	message := P(new(M))
	if err := proto.Unmarshal(data, message); err != nil {
		panic(fmt.Sprintf("ledger: decoding %T: %v", message, err))
	}
	return message
}
