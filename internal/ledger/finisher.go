package ledger

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	// finishPatience is how long a node has to store an answer, or to say that it
	// is still working. It doubles for each node that does neither, up to maxDoublings.
	finishPatience = 2 * time.Second
	maxDoublings   = 4
	remindInterval = 250 * time.Millisecond
	// remindersPerAnalyst bounds how many of an analyst's jobs the home chases at
	// once, so that a long queue which is granted together floods no node.
	remindersPerAnalyst = 256
)

// finisher sees that every charged job gets its answer stored, even if its
// client and its node have gone. Any node can compute it, and all get the same bytes.
type finisher struct {
	expected   []*unfinishedJob // oldest first, and some that are finished
	remindedAt time.Time
	nextNode   int // takes the nodes in turn
}

// reminder says which node should be finishing a job.
type reminder struct {
	node     uint32 // zero if none is
	dueAt    time.Time
	silences int // reminders that brought no word
}

func (r reminder) patience() time.Duration { return finishPatience << min(r.silences, maxDoublings) }

func newFinisher(s *shard) finisher {
	expected := slices.SortedFunc(maps.Values(s.unfinished.byKey), func(a, b *unfinishedJob) int {
		return cmp.Or(cmp.Compare(a.CatalogVersion, b.CatalogVersion), cmp.Compare(a.Claim.Analyst, b.Claim.Analyst), cmp.Compare(a.Id, b.Id))
	})
	for _, job := range expected {
		job.reminder = reminder{}
	}
	return finisher{expected: expected}
}

// expectAnswer starts to wait for a node, which has been told of the charge. With
// no node, one is asked at once.
func (l *leader) expectAnswer(job *unfinishedJob, node uint32) {
	job.reminder = reminder{node: node}
	if node != 0 {
		job.reminder.dueAt = l.now.Add(finishPatience)
	}
	l.expected = append(l.expected, job)
}

func (l *leader) noteWorking(from caller, key jobKey) {
	if job := l.unfinished.byKey[key]; job != nil {
		job.reminder = reminder{node: from.node, dueAt: l.now.Add(finishPatience)}
	}
}

// remind asks nodes to finish the jobs that are overdue.
func (l *leader) remind() {
	if l.pending(l.remindedAt.Add(remindInterval), remindInterval) {
		return
	}
	l.remindedAt = l.now
	l.expected = slices.DeleteFunc(l.expected, func(job *unfinishedJob) bool { return job.finished })
	var nodes []uint32
	chased := map[uint32]int{}
	for _, job := range l.expected {
		r := &job.reminder
		if chased[job.Claim.Analyst] == remindersPerAnalyst || l.canRest(job) {
			continue
		}
		chased[job.Claim.Analyst]++
		if l.pending(r.dueAt, r.patience()) {
			continue
		}
		if nodes == nil {
			nodes = l.env.Nodes()
		}
		if len(nodes) == 0 {
			return
		}
		if r.silences > 0 || !slices.Contains(nodes, r.node) {
			l.nextNode++
			r.node = nodes[l.nextNode%len(nodes)]
		}
		r.silences++
		r.dueAt = l.now.Add(r.patience())
		message := l.messageTo(r.node)
		message.Unfinished = append(message.Unfinished, l.stored(job.key()))
	}
}

// canRest reports whether a job can be left until somebody reads it: its token is
// revoked, and it keeps no replaced block alive.
func (l *leader) canRest(job *unfinishedJob) bool {
	return l.isRevoked(job.Claim.Analyst, job.RevokedAt) && !l.pinsReplacedData(job)
}
