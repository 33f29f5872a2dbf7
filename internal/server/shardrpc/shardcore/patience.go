package shardcore

import (
	"net/http"
	"time"

	"ration/internal/apitypes"
	"ration/internal/ledger"
)

// Resends cover lost messages, and are slow so as not to feed an overload. A change
// of leader resends at once.
const resendInterval = time.Second

// Patience says when a call gives up: once its shard has seemed to have no
// majority for Outage, or after Total in any case. Until then it is resent.
type Patience struct{ Outage, Total, Resend time.Duration }

var (
	// Required outlasts an election, so that a lost leader fails no job.
	Required = Patience{Outage: 3 * time.Second, Total: 10 * time.Second, Resend: resendInterval}
	// Optional is for shards that a job must not depend on.
	Optional = Patience{Total: 3 * time.Second, Resend: resendInterval}
	// Preferred is for a shard that a job must not depend on, but is worth an election's wait.
	Preferred = Patience{Outage: 2 * time.Second, Total: 3 * time.Second, Resend: resendInterval}
	// Watching is for a reply that comes only when a waiting job ends.
	Watching = Patience{Outage: apitypes.MaxWait, Total: apitypes.MaxWait, Resend: ledger.WatchLife / 3}
)

// ErrNoMajority is how a call fails whose shard does not answer.
func ErrNoMajority(shard int) error {
	return apitypes.Errorf(http.StatusServiceUnavailable, "no_majority",
		"This node cannot reach a majority of the replicas of ledger shard %d. "+
			"Retry with the same ID, through another node if you can.", shard)
}
