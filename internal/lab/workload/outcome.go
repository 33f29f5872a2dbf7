package workload

// Outcome is one line of an outcomes file, which lists a trace's jobs in
// order, without its retries.
type Outcome struct {
	ID string `json:"id"`
	// GrantedAt is in seconds, and nil for a job that was not answered.
	GrantedAt *float64 `json:"granted_at"`
	// Reused says that the answer was free. Only a replay on a cluster writes it.
	Reused bool `json:"reused,omitempty"`
}
