package ledger

import "time"

// LongestWaitForFree is how long a job waits for a free answer that cannot be read. That leaves it time to pay and run within the promised five minutes.
const LongestWaitForFree = 2 * time.Minute
