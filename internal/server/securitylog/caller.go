package securitylog

import (
	"cmp"
	"net"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"ration/internal/apitypes"
)

const (
	// A caller may fill 1/burstParts of a stream at once, and the rest in refillTime.
	burstParts, refillTime = 16, 7 * 24 * time.Hour
	// reportPause is the least time between two counts of a caller's omitted events.
	reportPause    = time.Minute
	mostAddresses  = 16
	otherAddresses = "others"
)

// All strangers have the user "". So there are at most three keys for each of the catalog's users.
type callerKey struct {
	stream    streamID
	user      string
	deadToken bool
}

// A caller is a user's part in one stream. The Log's mutex guards it.
type caller struct {
	callerKey
	budget     *rate.Limiter // of bytes
	queued     int64
	tally      Event // of the kind omitted, or zero while there is nothing to report
	reportedAt time.Time
}

func newCaller(key callerKey, room int64) *caller {
	return &caller{callerKey: key, budget: rate.NewLimiter(rate.Limit(float64(room)/refillTime.Seconds()), int(room/burstParts))}
}

// count notes an event that will not be written.
func (c *caller) count(event Event, at time.Time) {
	if c.tally.Omitted == nil || at.Before(c.reportedAt) { // one that the disk refused may be older than the tally
		c.begin(at.UTC().Format(apitypes.EventTime))
	}
	host, _, _ := net.SplitHostPort(event.Address)
	c.tally.Omitted[strings.TrimSpace(event.Kind+" "+event.Code)]++
	c.countAddress(host, 1)
}

// recount takes back a tally that the disk refused.
func (c *caller) recount(tally Event) {
	c.begin(tally.Since)
	for what, count := range tally.Omitted {
		c.tally.Omitted[what] += count
	}
	for host, count := range tally.Addresses {
		c.countAddress(host, count)
	}
	c.reportedAt = time.Time{}
}

func (c *caller) begin(since string) {
	if c.tally.Omitted == nil {
		c.tally = Event{Kind: apitypes.EventOmitted, User: c.user, DeadToken: c.deadToken, Omitted: map[string]int64{}, Addresses: map[string]int64{}}
	}
	c.tally.Since = min(since, cmp.Or(c.tally.Since, since))
}

func (c *caller) countAddress(host string, count int64) {
	if c.tally.Addresses[host] == 0 && len(c.tally.Addresses) >= mostAddresses {
		host = otherAddresses
	}
	c.tally.Addresses[host] += count
}
