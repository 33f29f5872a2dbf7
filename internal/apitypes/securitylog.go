package apitypes

// The kinds of SecurityEvent.
const (
	EventSignIn  = "sign_in"
	EventRead    = "read"
	EventChange  = "change"
	EventRefusal = "refusal"
	EventFailure = "failure" // the node or the cluster could not serve the request then
	EventOmitted = "omitted" // counts events that were not written
	EventStart   = "start"   // of the node
	EventStop    = "stop"
)

// SecurityEventKinds lists them.
var SecurityEventKinds = []string{EventSignIn, EventRead, EventChange, EventRefusal, EventFailure, EventOmitted, EventStart, EventStop}

// EventTime is the layout of a SecurityEvent's time, which is in UTC. Such texts sort as their times do.
const EventTime = "2006-01-02T15:04:05.000000Z"

// A SecurityEvent is one line of the security log.
type SecurityEvent struct {
	Time string `json:"time"` // when the request ended, by its node's clock
	Node uint32 `json:"node"`
	Kind string `json:"kind"`
	User string `json:"user,omitempty"`
	// DeadToken says that the caller had a token which was User's, and is no longer accepted.
	DeadToken    bool   `json:"dead_token,omitempty"`
	Address      string `json:"address,omitempty"`
	ForwardedFor string `json:"forwarded_for,omitempty"` // as the caller or a proxy claims
	Door         string `json:"door,omitempty"`          // http or postgres
	Request      string `json:"request,omitempty"`       // the method and the path
	Status       int    `json:"status,omitempty"`
	Code         string `json:"code,omitempty"`
	SQL          string `json:"sql,omitempty"`

	// An event of the kind omitted counts the user's events since a time, by kind and code, and by address.
	Since     string           `json:"since,omitempty"`
	Omitted   map[string]int64 `json:"omitted,omitempty"`
	Addresses map[string]int64 `json:"addresses,omitempty"`
}

// SecurityLogEnd is the last line of an export of the security log.
type SecurityLogEnd struct {
	Kind   string            `json:"kind"` // end
	Format int               `json:"format"`
	Events int64             `json:"events"`
	Nodes  []SecurityLogNode `json:"nodes"`
}

// SecurityLogNode says how much of a node's log an export covers.
type SecurityLogNode struct {
	Node  uint32 `json:"node"`
	State string `json:"state"` // exported, absent or removed
	// The node has no read from before the first of these times, and no other event from before the second.
	ReadsSince  string `json:"reads_since,omitempty"`
	OthersSince string `json:"others_since,omitempty"`
}
