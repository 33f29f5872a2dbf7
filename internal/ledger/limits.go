package ledger

import "time"

const (
	// MaxWaitingJobs and MaxWaitingBytes bound one analyst's queue at one home. See also QueueLimit.
	MaxWaitingJobs  = 250_000
	MaxWaitingBytes = 256 << 20
	// AlwaysWaitingJobs is how many short requests an analyst may have there, however little room is left.
	AlwaysWaitingJobs = 100
	// WatchLife is how long a home remembers that a node waits for a job.
	WatchLife = 15 * time.Second
)

// QueueLimit returns how many jobs one analyst may have waiting at a home whose node has this much memory.
// A node may hold every shard, so the shards divide MaxWaitingJobs for each 4 GiB among them.
// MaxWaitingBytes falls in proportion.
func QueueLimit(memoryBytes int64, shards int) int {
	const memoryForMost = 4 << 30
	return int(min(max(memoryBytes/(memoryForMost/MaxWaitingJobs)/int64(shards), AlwaysWaitingJobs), MaxWaitingJobs))
}

// NodeQueueLimit returns how many jobs of all analysts may wait at the leaders on a node with this much memory.
// Each takes about 1.3 KB there, and some on the followers.
func NodeQueueLimit(memoryBytes int64) int64 { return memoryBytes / (4 << 10) }

// Backlog counts what a shard's leader has in hand.
type Backlog struct {
	Waiting    int // jobs that wait for budget
	Deciding   int // jobs between their arrival or grant and their entry
	Held       int // open holds
	Unfinished int // charged jobs whose answers are not stored
	Unvaulted  int // finished jobs whose answers the vault may lack
	InDoubt    int // open holds whose home does not answer
	Granted    int // waiting jobs that a pass has found room for, and that have yet to start
	// OldestHold is the age of the oldest open hold that is not in doubt.
	OldestHold time.Duration
	// Unscheduled is the longest that some dataset's waiting jobs have gone without a pass.
	Unscheduled time.Duration
}
