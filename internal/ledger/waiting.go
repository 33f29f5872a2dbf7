package ledger

import "time"

// LongestWaitForFree is how long a job waits for a free answer that cannot be read. It is then refused, well within the promised five minutes.
const LongestWaitForFree = 2 * time.Minute

// ConnectionMark is the mark of a job that a database connection has sent. Once it waits, it pays only by invitation.
const ConnectionMark = 1<<32 - 1

// AreOtherMarks reports whether a job and a cancellation have different senders. A job with no mark may have lost it in an upgrade.
func AreOtherMarks(job, cancellation uint32) bool {
	return job != 0 && cancellation != 0 && job != cancellation
}

// Staleness says why a waiting job must be planned again before it is tried. The zero value is no reason.
type Staleness struct {
	// OlderSampler says that an upgrade may have mended its query.
	OlderSampler bool
	// FewerValues says that its data may have values which its schema lacks.
	FewerValues bool
	// NoReserve says that its dataset has gained shapes, for which its price leaves no room.
	NoReserve bool
	// MayBeUnready says that its days lack something which it may need: a source's spans, or slabs.
	MayBeUnready bool
	// SharedKeys says that a table's key, which it may take for one patient's, has ceased to be that.
	SharedKeys bool
}

// ComesWithLoads reports whether there is a reason that a load can bring after the job was checked.
func (s Staleness) ComesWithLoads() bool {
	return s.FewerValues || s.NoReserve || s.MayBeUnready || s.SharedKeys
}

// A Finding is a node's answer to its home's check of a waiting job.
type Finding int

const (
	// Unknown says that the node cannot tell yet. The job goes on waiting, and is checked again.
	Unknown Finding = iota
	// Stands says that the node has checked all that it was asked to, and that the job goes on.
	Stands
	// Denied says that the job reads something which its analyst has lost.
	Denied
	// Outdated says that the job can no longer be answered rightly for its price.
	Outdated
	// Unready says that a new job would be refused for something that its days lack. This one goes on waiting.
	Unready
)
