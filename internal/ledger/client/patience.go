package client

import (
	"time"

	"ration/internal/apitypes"
	"ration/internal/ledger"
)

const (
	// A change of leader resends a call at once. Otherwise a resend covers only a lost message,
	// and must not feed an overload. So it comes after firstResend if the shard is silent, and
	// ever later, and after lastResend if the shard is answering other calls.
	firstResend, lastResend = time.Second, 4 * time.Second
	// The home forgets a watcher who does not repeat itself.
	_ = uint(ledger.WatchLife - 3*lastResend)
)

// patience says when a call gives up: once its shard has seemed to have no majority for
// outage, or after total. Until then it is resent.
type patience struct {
	outage, total time.Duration
	// whileHeard lets it go on past total while its shard replies to other calls, since
	// slowness is no lost majority.
	whileHeard bool
}

var (
	// required outlasts an election, so that a lost leader fails no job.
	required = patience{outage: 3 * time.Second, total: 10 * time.Second, whileHeard: true}
	// optional is for shards that a job must not depend on.
	optional = patience{total: 3 * time.Second}
	// preferred is for a shard that a job must not depend on, but is worth an election's wait.
	preferred = patience{outage: 2 * time.Second, total: 3 * time.Second}
	// watching is for a reply that comes only when a job ends.
	watching = patience{outage: apitypes.MaxWait, total: apitypes.MaxWait}
)
