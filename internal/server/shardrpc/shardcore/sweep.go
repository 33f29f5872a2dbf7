package shardcore

import (
	"cmp"
	"slices"
	"time"
)

const (
	// One sweep keeps the timers of all calls. There are none while the node is idle.
	sweepInterval = 10 * time.Millisecond
	// directEvery says which resends of a call go round the relays.
	directEvery = 4
)

func (n *Node) sweepSoon() {
	if !n.sweepDue.Load() && n.sweepDue.CompareAndSwap(false, true) {
		n.host.After(sweepInterval, n.sweep)
	}
}

func (n *Node) sweep() {
	n.sweepDue.Store(false)
	now := n.host.Elapsed()
	for shard := range n.shards {
		notices, idle := n.shards[shard].dueNotices(now)
		if notices != nil {
			n.relays.Send(shard, notices)
		}
		if !idle {
			n.sweepCalls(shard, now)
			n.sweepSoon()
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

func (n *Node) sweepCalls(shard int, now time.Duration) {
	calls := n.shards[shard].overdueCalls(now, n.host.Reachable(shard))
	slices.SortFunc(calls, func(a, b overdue) int { return cmp.Compare(a.number, b.number) })
	for _, due := range calls {
		switch {
		case due.failed:
			due.caller.End(nil, ErrNoMajority(shard))
		case due.direct:
			n.relays.SendDirectly(shard, due.message)
		default:
			n.relays.Send(shard, due.message)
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
		case now > pending.deadline || !reachable && now-s.downSince >= pending.patience.Outage:
			delete(s.calls, number)
			calls = append(calls, overdue{call: pending, failed: true})
		case pending.epoch != epoch || now > pending.resendAt:
			pending.epoch, pending.resendAt = epoch, now+pending.patience.Resend
			pending.resends++
			calls = append(calls, overdue{call: pending, direct: pending.resends%directEvery == 0})
		}
	}
	return calls
}
