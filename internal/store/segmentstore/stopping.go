package segmentstore

import (
	"sync/atomic"
	"time"
)

const (
	// LongestFinish bounds FinishScans. The longest delay of a first scan is about 4 s.
	LongestFinish = 15 * time.Second
	// replyTime lets a scan's result reach its caller, and its job begin the next scan or store its answer.
	replyTime = time.Second
)

// gathers counts the scans that a node has begun for itself or for others, whichever nodes read their rows.
type gathers struct {
	underWay   atomic.Int64
	isStopping atomic.Bool
}

func (g *gathers) begin() (end func()) {
	g.underWay.Add(1)
	return func() { g.underWay.Add(-1) }
}

// FinishScans is for a node that is about to stop. It turns other nodes' new scans away unread, and waits a while for those that have begun.
// A scan that is cut off is repeated with a far longer delay, which the next restart would then meet too.
func (s *Store) FinishScans() {
	s.gathers.isStopping.Store(true)
	var lastSeen time.Time
	for began := time.Now(); time.Since(began) < LongestFinish; time.Sleep(replyTime / 20) {
		if s.gathers.underWay.Load() > 0 {
			lastSeen = time.Now()
		} else if time.Since(lastSeen) > replyTime {
			return
		}
	}
}
