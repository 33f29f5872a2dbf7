package shardrpc

import "time"

// sweepUntilClosed keeps the timers of all calls, and sleeps while there are none.
func (c *Client) sweepUntilClosed() {
	for {
		var tick <-chan time.Time
		busy := false
		for shard := range c.shards {
			busy = c.sweep(shard, time.Now()) || busy
		}
		changed := c.changed
		if busy {
			tick, changed = time.After(sweepInterval), nil
		}
		select {
		case <-tick:
		case <-changed:
		case <-c.closed:
			return
		}
	}
}

// sweep resends and fails one shard's calls, and reports whether it had any.
func (c *Client) sweep(shard int, now time.Time) bool {
	state := &c.shards[shard]
	state.mutex.Lock()
	idle := len(state.calls) == 0 && state.downSince.IsZero() && state.notices == nil
	var notices []byte
	if !now.Before(state.noticesDue) {
		notices, state.notices = state.notices, nil
	}
	state.mutex.Unlock()
	if notices != nil {
		c.post.Send(shard, notices)
	}
	if idle {
		return false
	}
	epoch, reachable := c.route(shard)
	var resend, direct [][]byte
	state.mutex.Lock()
	if reachable {
		state.downSince = time.Time{}
	} else if state.downSince.IsZero() {
		state.downSince = now
	}
	for number, pending := range state.calls {
		if now.After(pending.deadline) || !reachable && now.Sub(state.downSince) >= pending.patience.Outage {
			delete(state.calls, number)
			pending.done <- callResult{err: ErrNoMajority(shard)}
		} else if pending.epoch != epoch || now.After(pending.resendAt) {
			pending.epoch, pending.resendAt, pending.resends = epoch, now.Add(pending.patience.Resend), pending.resends+1
			if pending.resends%directEvery == 0 {
				direct = append(direct, pending.message)
			} else {
				resend = append(resend, pending.message)
			}
		}
	}
	state.mutex.Unlock()
	for _, message := range resend {
		c.post.Send(shard, message)
	}
	for _, message := range direct {
		c.post.SendDirectly(shard, message)
	}
	return true
}
