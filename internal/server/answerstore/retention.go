package answerstore

import (
	"time"

	"ration/internal/catalog"
)

// Each node drops its own copies, by its own clock, once the catalog's retention period has run
// out for them. A read still asks the keepers. So one wrong clock loses no answer, and nothing
// has to be logged for an answer to go.

// clockSlack is how far nodes' clocks may differ before an answer that its keepers have dropped is taken for lost.
const clockSlack = 10 * time.Minute

// hasEnded reports whether a retention period had run out for an answer, by a clock that is some time ahead.
func (k Key) hasEnded(retention catalog.Retention, ahead time.Duration) bool {
	return k.Stripe&lastingBit == 0 && retention.HasEnded(time.UnixMilli(k.Millis).Add(-ahead), time.Now())
}

// expiredBy returns the answers that this node is to drop. It goes by the time at which the view
// was last known to be the newest, since a node that is cut off may have missed a longer period.
func expiredBy(view *catalog.View, confirmed time.Time) selection {
	cutoff := max(view.Retention.Cutoff(confirmed).UnixMilli(), lastingMillis)
	return selection{stripes: everyStripe, firstMillis: lastingMillis, lastMillis: uint64(cutoff) - 1}
}

func (r *round) isExpired(key recordKey) bool {
	return r.expired.firstMillis <= uint64(key.millis) && uint64(key.millis) <= r.expired.lastMillis
}

func (r *round) dropExpired() {
	var page []recordKey
	for r.expired.firstMillis <= r.expired.lastMillis && r.interrupted(0) == nil {
		var err error
		page, _, err = r.shelf.index.page(r.expired, page)
		if r.shelf.checked(err) != nil || r.shelf.remove(page) != nil || len(page) < pageKeys {
			return
		}
	}
}

// isPurgeDue reports whether it is time to rewrite every file that has a dropped answer in it.
func (r *round) isPurgeDue(retention catalog.Retention) bool {
	if retention == (catalog.Retention{}) || time.Since(r.shelf.purgedAt) < r.store.limits.purge {
		return false
	}
	r.shelf.purgedAt = time.Now()
	return true
}
