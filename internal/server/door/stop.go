package door

import "time"

const (
	// FinishTimeout is how long requests get to finish when the node stops.
	// Those that outlast it are waiting for budget or a majority, and are
	// cancelled; their jobs are durable, and the client asks another node.
	FinishTimeout = 3 * time.Second
	// ReplyTimeout is how long cancelled requests then get to say so.
	ReplyTimeout = time.Second
)
