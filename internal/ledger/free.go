package ledger

import (
	"errors"
	"time"
)

// LongestWaitForFree is how long a job waits for a free answer that cannot be read. That leaves it time to pay and run within the promised five minutes.
const LongestWaitForFree = 2 * time.Minute

// ErrOutOfReach is for a whole answer of which no copy can be read.
var ErrOutOfReach = errors.New("no copy of the answer is within reach")

// ConnectionMark is the mark of a job that a database connection has sent. See leader/unawaited.go.
const ConnectionMark = 1<<32 - 1
