package leader

import (
	"slices"

	"ration/internal/ledger/internal/pb"
)

// The simple protocol makes a call for each job to each of its shards, and one to its
// analyst's index. A job of the usual mix has four other shards, so the home would spend most
// of its time on those. Here all that a home wants of one shard goes in one Round, and the
// reply names only what was refused. A job goes on as soon as its own shards have replied.

// rounds is a home's side of that.
type rounds struct {
	*termState
	mail *mail

	open []*round // by shard: what has yet to be sent, or nil
	// behind has the reservations that met a shard without their version of the catalog.
	behind []reservation
}

type round struct {
	message  pb.Round
	reserved []*attempt                            // one for each of message.Reserves
	listed   []func(rival *pb.Listing, heard bool) // one for each of message.Listings
	// kept has the claims that await the vault. They go beside the round, so that no other claim waits with them.
	kept *round
}

type reservation struct {
	attempt *attempt
	shard   int
}

func newRounds(shards int) rounds { return rounds{open: make([]*round, shards)} }

// roundFor returns the round that goes with the next message to a shard. Unless something
// in it is urgent, it waits a little for that.
func (rs *rounds) roundFor(shard int, urgent bool) *round {
	if rs.open[shard] == nil {
		rs.open[shard] = &round{}
	}
	rs.mail.toShards[shard].urgent = rs.mail.toShards[shard].urgent || urgent
	return rs.open[shard]
}

// askShard has a shard vote on an attempt, which must already be awaiting that.
func (rs *rounds) askShard(a *attempt, shard int) {
	a.votes++
	r := rs.roundFor(shard, true)
	r.message.Reserves, r.reserved = append(r.message.Reserves, a.reserve), append(r.reserved, a)
}

// askToList claims an ID on a shard, and later calls done once.
func (rs *rounds) askToList(shard int, listing *pb.Listing, done func(rival *pb.Listing, heard bool)) {
	rs.roundFor(shard, true).list(listing, done)
}

// askToKeep is askToList for a claim that counts as heard only if no restore can undo it.
func (rs *rounds) askToKeep(shard int, listing *pb.Listing, done func(rival *pb.Listing, heard bool)) {
	r := rs.roundFor(shard, true)
	if r.kept == nil {
		r.kept = &round{message: pb.Round{AwaitsVault: true}}
	}
	r.kept.list(listing, done)
}

func (r *round) list(listing *pb.Listing, done func(rival *pb.Listing, heard bool)) {
	r.message.Listings, r.listed = append(r.message.Listings, listing), append(r.listed, done)
}

// closeRound puts a shard's open round, if it has one, into the message that is about to leave.
func (l *leader) closeRound(shard int) {
	for r := l.open[shard]; r != nil; r = r.kept {
		l.sendRound(shard, r)
	}
	l.open[shard] = nil
}

func (l *leader) sendRound(shard int, r *round) {
	request := &pb.Request{Kind: &pb.Request_Round{Round: &r.message}}
	if len(r.reserved)+len(r.listed) == 0 {
		l.tell(shard, request, true) // a shard that misses an outcome asks for it
		return
	}
	l.await(shard, request, func(reply *pb.Reply) { l.countVotes(shard, r, reply) }).limit = l.timeFor(r)
	l.tell(shard, request, true)
}

// countVotes takes a round's reply, which is nil if its shard gave none.
func (l *leader) countVotes(shard int, r *round, reply *pb.Reply) {
	refusals := map[int]*pb.Refusal{}
	for _, refusal := range reply.GetRefusals() {
		refusals[int(refusal.Reserve)] = refusal
	}
	for i, a := range r.reserved {
		switch refusal := refusals[i]; {
		case refusal.GetBehind() && l.recently(a.startedAt, silence):
			l.behind = append(l.behind, reservation{a, shard})
			continue
		case reply == nil || refusal.GetBehind():
			a.missShard(shard)
		case refusal != nil:
			a.refuse(refusal.Verdict)
		}
		a.votes--
		l.env.Note("vote", a.key, shard)
		l.heard(a)
	}
	if reply != nil && len(r.listed) > 0 {
		l.links[shard].told, l.links[shard].lacking = true, reply.Lacking
	}
	for i, done := range r.listed {
		var rival *pb.Listing
		if at := slices.Index(reply.GetConflicts(), uint32(i)); at >= 0 {
			rival = reply.Listings[at]
		}
		done(rival, reply != nil && !reply.Unshipped)
	}
}

// askAgain repeats the reservations that came too early for their shard.
func (rs *rounds) askAgain() {
	for _, early := range rs.behind {
		early.attempt.votes-- // it is the same vote
		rs.askShard(early.attempt, early.shard)
	}
	rs.behind = nil
}
