package client

import (
	"cmp"
	"slices"
	"time"
)

const (
	// One sweep keeps the timers of all calls. There are none while the node is idle.
	sweepInterval = 10 * time.Millisecond
	// directEvery says which resends of a call go round the relays.
	directEvery = 2
)

func (c *caller) sweepSoon() {
	if !c.sweepDue.Load() && c.sweepDue.CompareAndSwap(false, true) {
		c.host.After(sweepInterval, c.sweep)
	}
}

func (c *caller) sweep() {
	c.sweepDue.Store(false)
	now := c.host.Elapsed()
	for shard := range c.shards {
		notices, idle := c.shards[shard].dueNotices(now)
		if notices != nil {
			c.relays.Send(shard, notices, false)
		}
		if !idle {
			c.sweepCalls(shard, now)
			c.sweepSoon()
		}
	}
}

// dueNotices takes the notices that have waited long enough. It also reports
// whether the shard needs no more sweeps.
func (s *shardCalls) dueNotices(now time.Duration) (notices []byte, idle bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now >= s.noticesDue {
		notices, s.notices = s.notices, nil
	}
	return notices, len(s.calls) == 0 && s.downSince == 0 && s.notices == nil
}

// overdue is a call that must now fail, or be sent again.
type overdue struct {
	*call
	failed, direct bool
}

func (c *caller) sweepCalls(shard int, now time.Duration) {
	calls := c.shards[shard].overdueCalls(now, c.host.Reachable(shard))
	slices.SortFunc(calls, func(a, b overdue) int { return cmp.Compare(a.number, b.number) })
	for _, due := range calls {
		switch {
		case due.failed:
			due.end(nil, c.explainSilence(shard))
		case due.direct:
			c.relays.SendDirectly(shard, due.message)
		default:
			c.relays.Send(shard, due.message, true)
		}
	}
}

func (s *shardCalls) overdueCalls(now time.Duration, reachable bool) (calls []overdue) {
	epoch := s.epoch.Load()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if reachable {
		s.downSince = 0
	} else if s.downSince == 0 {
		s.downSince = now
	}
	for number, pending := range s.calls {
		switch {
		case s.isOverdue(pending, now) || !reachable && now-s.downSince >= pending.patience.outage:
			delete(s.calls, number)
			calls = append(calls, overdue{call: pending, failed: true})
		case pending.epoch != epoch || pending.resendAt == 0:
			pending.epoch, pending.sentAt, pending.resendAt = epoch, now, now+firstResend
			calls = append(calls, overdue{call: pending})
		case now > pending.resendAt && (!s.heardWithin(firstResend, now) || now-pending.sentAt >= lastResend):
			pending.sentAt = now
			pending.resends++
			pending.resendAt = now + min(firstResend<<min(pending.resends, 8), lastResend)
			calls = append(calls, overdue{call: pending, direct: pending.resends%directEvery == 0})
		}
	}
	return calls
}

func (s *shardCalls) isOverdue(pending *call, now time.Duration) bool {
	heard := s.heardWithin(pending.patience.total, now)
	return now > pending.deadline && (!pending.patience.whileHeard || pending.behind || !heard)
}

func (s *shardCalls) heardWithin(period, now time.Duration) bool {
	return now-time.Duration(s.heardAt.Load()) < period
}
