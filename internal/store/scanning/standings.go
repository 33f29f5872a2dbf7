package scanning

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"ration/internal/cluster/transport"
)

const (
	// A holder that has said nothing for standingLife is asked before it gets a scan, since it may be busy or dead.
	// A dispatcher gives an idle partner one scan unasked for longer.
	standingLife, partnerLife = 150 * time.Millisecond, time.Second
	// A dispatcher that has died would swallow all scans, so it gets none unasked after dispatcherLife. Half of that is longer than most charges.
	dispatcherLife = 250 * time.Millisecond
	// A holder that may be better than the known ones has this long to answer, and less if one of those is idle.
	answerPatience, patienceBesideIdle = 50 * time.Millisecond, 5 * time.Millisecond
	// A holder that is spared, or slow, counts as having this many more scans for each core. So it gets none while another is idle.
	// Spared nodes are not spread evenly over the groups, so a group may have only one or two others.
	sparedScans = 0.75
	// One that is cold for the scan, or is spared while another is cold, counts as having this many more.
	coldScans   = 1.5
	unreadyCost = 1e9
)

// A Standing is what a holder has said of itself. A zero one says nothing.
type Standing struct {
	Scans, Cores int64
	Slowness     float64 // is 0 until it has measured that
	IsUnready    bool    // as after a restart
}

// Standings knows how busy some holders are, from the scans that this node gives them and from their replies. It is safe for concurrent use.
// journal/dispatchers.md argues why its choices tell nothing of the rows.
type Standings struct {
	mutex   sync.Mutex
	holders map[transport.NodeID]*holder
	changed chan struct{} // if not nil, is closed at the next answer
}

type holder struct {
	Standing // whose Scans are those of other callers
	node     transport.NodeID
	given    int64 // the scans that this node has under way there
	// It last gave its standing at said, and any sign of life at seen.
	said, seen, asked time.Time
	isAwaited         bool
}

// Candidates are the holders that could take one scan.
type Candidates struct {
	Nodes       []transport.NodeID
	Cold        []transport.NodeID // those that would wait for its columns
	ArePartners bool               // and so get their long scans from this node
	Spared      func(transport.NodeID) bool
	Ask         func(transport.NodeID) Standing // runs on a goroutine of its own
}

// Pick returns the first of the holders on which a scan adds least to all waits, and whether that seems to have a free core.
// It leaves out those that don't answer, unless none does. The scan counts there until End.
func (s *Standings) Pick(ctx context.Context, c Candidates) (_ transport.NodeID, isIdle bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	holders := make([]*holder, len(c.Nodes))
	for i, node := range c.Nodes {
		holders[i] = s.holder(node)
	}
	for now := time.Now(); ; { // which stands still, so that no answer grows old while another is awaited
		best, rivals := c.compare(holders, now)
		patience := time.Duration(math.MaxInt64)
		if best != nil && !best.IsUnready {
			if patience = answerPatience; best.queue(now) == 0 && !c.Spared(best.node) && len(c.Cold) == 0 {
				patience = patienceBesideIdle
			}
		}
		var wait time.Duration
		for _, rival := range rivals {
			wait = max(wait, s.ask(rival, c.Ask, now, patience))
		}
		if wait <= 0 || !s.await(ctx, wait) {
			best = cmp.Or(best, holders[0])
			isIdle = best.queue(now) == 0
			best.given++
			return best.node, isIdle
		}
	}
}

// compare returns the cheapest holder whose standing is known, or nil, and the others that may prove cheaper.
//
// A scan shares a core with those that it finds, so it waits for each of them, and each waits for it.
// A holder whose speed is unknown counts as the slowest, so that it draws no more than its share.
func (c Candidates) compare(holders []*holder, now time.Time) (best *holder, rivals []*holder) {
	slowest := slices.MaxFunc(holders, func(a, b *holder) int { return cmp.Compare(a.Slowness, b.Slowness) }).Slowness
	cost := func(h *holder) float64 {
		scans := float64(h.queue(now))
		isSpared := c.Spared(h.node)
		if isSpared {
			scans += sparedScans
		}
		if slices.Contains(c.Cold, h.node) || isSpared && len(c.Cold) > 0 {
			scans += coldScans
		}
		if c.knows(h, now) && h.IsUnready {
			scans += unreadyCost
		}
		return (1 + 2*scans) * cmp.Or(h.Slowness, slowest, 1)
	}
	for _, h := range holders {
		if c.knows(h, now) && (best == nil || cost(h) < cost(best)) {
			best = h
		}
	}
	for _, h := range holders {
		if !c.knows(h, now) && (best == nil || cost(h) < cost(best)) {
			rivals = append(rivals, h)
		}
	}
	return best, rivals
}

func (c Candidates) knows(h *holder, now time.Time) bool {
	age := now.Sub(h.said)
	return age < standingLife || c.ArePartners && h.given == 0 && age < partnerLife
}

// queue returns the holder's scans for each core, as far as they are known.
func (h *holder) queue(now time.Time) int64 {
	scans := h.given
	if now.Sub(h.said) < standingLife {
		scans += h.Scans
	}
	return scans / max(1, h.Cores)
}

// End notes the reply to a scan that Pick has placed.
func (s *Standings) End(node transport.NodeID, said Standing) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	h := s.holder(node)
	if h.given--; !h.isAwaited {
		h.asked = time.Time{} // so that one which says nothing is asked
	}
	s.note(h, said)
}

// Seen notes a sign of life.
func (s *Standings) Seen(node transport.NodeID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.holder(node).seen = time.Now()
}

// Expect asks a dispatcher now, without waiting, if Answers would soon have to.
func (s *Standings) Expect(node transport.NodeID, ask func(transport.NodeID) Standing) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if h := s.holder(node); time.Since(h.seen) >= dispatcherLife/2 {
		s.ask(h, ask, time.Now(), 0)
	}
}

// Answers reports whether a dispatcher has just been seen, or else soon answers a question.
func (s *Standings) Answers(ctx context.Context, node transport.NodeID, ask func(transport.NodeID) Standing) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for h, now := s.holder(node), time.Now(); now.Sub(h.seen) >= dispatcherLife; {
		if wait := s.ask(h, ask, now, answerPatience); wait <= 0 || !s.await(ctx, wait) {
			return false
		}
	}
	return true
}

// The methods below need the mutex.

func (s *Standings) holder(node transport.NodeID) *holder {
	if s.holders == nil {
		s.holders = map[transport.NodeID]*holder{}
	}
	if s.holders[node] == nil {
		s.holders[node] = &holder{node: node}
	}
	return s.holders[node]
}

// ask puts the question unless that has just been done, and returns for how much longer the answer is worth a wait.
func (s *Standings) ask(h *holder, ask func(transport.NodeID) Standing, now time.Time, patience time.Duration) time.Duration {
	if !h.isAwaited && now.Sub(h.asked) >= standingLife {
		h.isAwaited, h.asked = true, time.Now()
		go func() {
			said := ask(h.node)
			s.mutex.Lock()
			defer s.mutex.Unlock()
			h.isAwaited = false
			s.note(h, said)
		}()
	}
	if !h.isAwaited {
		return 0
	}
	return patience - time.Since(h.asked)
}

func (s *Standings) note(h *holder, said Standing) {
	if h.said, h.seen = (time.Time{}), (time.Time{}); said.Cores > 0 {
		said.Scans = max(0, said.Scans-h.given)
		h.Standing, h.said, h.seen = said, time.Now(), time.Now()
	}
	if s.changed != nil {
		close(s.changed)
		s.changed = nil
	}
}

// await lets go of the mutex until a holder has answered, or a time is over. It is false if the context has ended.
func (s *Standings) await(ctx context.Context, longest time.Duration) bool {
	if s.changed == nil {
		s.changed = make(chan struct{})
	}
	changed := s.changed
	s.mutex.Unlock()
	defer s.mutex.Lock()
	select {
	case <-changed:
	case <-time.After(longest):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
