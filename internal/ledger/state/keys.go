package state

import (
	"encoding/binary"

	"ration/internal/ledger/internal/pb"
)

// The formats of the log's entries, and of the keys and values below.
const (
	// FormatV1 logs each answer with its charge: see format1.go.
	FormatV1 = 1
	// FormatV2 logs a charge before its answer exists.
	FormatV2 = 2
	// FormatV3 pins data by its content, reuses only what can be read, and may pack an entry.
	FormatV3 = 3
	// FormatV4 has slices, epochs and ceilings.
	FormatV4 = 4
	// FormatV5 has wide claims and projects.
	FormatV5 = 5

	// NewestFormat is the last that this release can read. See Shard.WriteFormat.
	NewestFormat = FormatV5
)

// The first byte of a key says what it holds. Numbers are big-endian. From format 3
// on, some kinds are keys of the archive, and not of the store itself: see records.
const (
	prefixHeader     = 'h' // → Header
	prefixBook       = 'b' // dataset, the book's own key → the book's own record
	prefixArchive    = 'k' // the archive's own keys, and those of the answerList
	prefixRecord     = 'j' // analyst, ID → Record; archived once final
	prefixYoung      = 'y' // → YoungJobs
	prefixCandidate  = 'p' // analyst, ID → Draw, while the job waits; format 1 only
	prefixWaiter     = 'w' // ticket → Waiter
	prefixOriginal   = 'r' // question, and the analyst if reuse is theirs only → Original; archived
	prefixCharges    = 'c' // dataset, page → encoded charges
	prefixOutcomes   = 'o' // home, term, page → two bits an attempt
	prefixIndex      = 'i' // analyst, ID → a Listing for each claim, unless the job's home is here too; archived
	prefixListing    = 'l' // analyst, inverted number → Listing; written before format 3
	prefixListings   = 'm' // analyst → their newest listings; analyst, page → a full page, archived
	prefixMarks      = 'x' // dataset, page → the marks of that page's answers
	prefixUnfinished = 'a' // analyst, ID → Unfinished, unless it is young
	prefixLoad       = 'd' // dataset, version → DayChange
	prefixRevocation = 'v' // user → Revocation
	prefixUnlisted   = 'u' // index shard, from format 3 on a mark and the time, analyst, ID → Listing
	prefixArrivals   = 'n' // page → Listings, of this home's jobs
	prefixUnvaulted  = 'z' // → Unvaulted, once there is a vault; 0, number → Record
	prefixPurchases  = 't' // dataset, run → how many; dataset, run, place → the time and the ID of a job that bought a shared table
	prefixRepeats    = 'g' // analyst, ID → the number of the job's next computation, unless that is 1
	prefixForward    = 'f' // shard, term, sequence → Forward
)

// storageKey returns a job's storage key below a prefix.
func storageKey(job pb.Key, prefix ...byte) []byte {
	return appendJob(append(make([]byte, 0, len(prefix)+4+len(job.ID)), prefix...), job)
}

func appendJob(key []byte, job pb.Key) []byte {
	return append(binary.BigEndian.AppendUint32(key, job.Analyst), job.ID...)
}

// numberedKey returns a prefix followed by a group and numbers within it.
func numberedKey(prefix byte, group uint32, numbers ...uint64) []byte {
	key := binary.BigEndian.AppendUint32([]byte{prefix}, group)
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}
