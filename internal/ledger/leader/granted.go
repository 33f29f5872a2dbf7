package leader

import (
	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
)

// grantedJobs are the jobs that passes have granted, until they start. They stand in lines
// that take turns, so that a long one which awaits a slow shard holds up no other.
type grantedJobs struct {
	lines map[line][]*pb.Waiter // none is empty
	turns []line
	count int
}

// line names an analyst's jobs that need the same shards. At one home, their number says which.
type line struct {
	analyst uint32
	shards  int
}

func (g *grantedJobs) add(waiter *pb.Waiter, shards int) {
	var name line
	if shards > 1 { // else a grant's jobs may fit only in its order
		name = line{waiter.Claim.Analyst, len(ledger.ShardsOf(waiter.Claim.Charged(), shards))}
	}
	if g.lines[name] == nil {
		g.turns = append(g.turns, name)
	}
	g.lines[name] = append(g.lines[name], waiter)
	g.count++
}

func (g *grantedJobs) next() *pb.Waiter {
	name := g.turns[0]
	waiters := g.lines[name]
	g.turns = g.turns[1:]
	if len(waiters) > 1 {
		g.lines[name], g.turns = waiters[1:], append(g.turns, name)
	} else {
		delete(g.lines, name)
	}
	g.count--
	return waiters[0]
}
