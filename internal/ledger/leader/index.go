package leader

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/state"
)

// listingsPerRound bounds how many jobs a home tells one index of at a time.
const listingsPerRound = 512

// claimID has a new job's ID claimed beside its holds, on each shard that may know it for another request.
// That is its analyst's index, the shards with jobs that the index may have missed, and the homes of the
// ID's other intents. The index goes first, so that one of two requests that race wins.
func (l *leader) claimID(a *attempt, job *pb.Job) {
	if job.MovedFrom != nil {
		l.takeOverID(a, job)
		return
	}
	if rivals := l.RivalsOf(job); len(rivals) > 0 {
		a.rival = rivals[0]
		return
	}
	index, lacksIntent := ledger.IndexShard(a.key.Analyst, l.shards), l.intents.lacksIntent(a)
	if lacksIntent && a.intent.IsOwnId {
		l.claimForGood(a, job.Listing(l.shards), index)
		return
	}
	a.unclaimed = slices.Clone(a.intent.GetHomes())
	// They are chosen now, since one that catches the index up later may do so after this claim.
	others := l.shardsAfter(index, func(shard int) bool {
		link := &l.links[shard]
		mayBeUnlisted := shard != l.index && (!link.told || slices.Contains(link.lacking, uint32(index))) && l.reachable(shard)
		return mayBeUnlisted || slices.Contains(a.unclaimed, uint32(shard))
	})
	if job.Indexing == pb.Indexing_INDEXING_HERE && len(others) == 0 {
		return // its own entry claims it
	}
	a.awaited++
	listing := job.Listing(l.shards)
	if a.intent.GetTicket() != 0 && !lacksIntent && !a.intent.IsOwnId { // a bound ID has an intent only if the index has just failed it
		l.claimEverywhere(a, listing, index)
		return
	}
	l.claimOn([]int{index}, a, listing, func(heard bool) {
		switch {
		case heard:
			l.claimOn(others, a, listing, func(bool) { l.heard(a) })
		case lacksIntent: // or its analyst's list could not find it
			a.needsIntent = true
			l.heard(a)
		default:
			l.claimEverywhere(a, listing, index)
		}
	})
}

// takeOverID is claimID for a job that an update has moved from a home which had claimed its ID. Every shard must log the
// new claim. One that has the job refuses to, and any other will then turn away the request's earlier meanings.
func (l *leader) takeOverID(a *attempt, job *pb.Job) {
	listing, earlier := job.Listing(l.shards), int(*job.MovedFrom)
	mustClaimOn := func(shard int, done func()) {
		l.claimOn([]int{shard}, a, listing, func(heard bool) {
			if !heard {
				a.rival = cmp.Or(a.rival, &pb.Listing{Digest: listing.Digest, Home: uint32(earlier)})
			}
			done()
		})
	}
	a.awaited++
	mustClaimOn(earlier, func() { // it usually has the job, and nothing is then logged
		finishOne := countdown(l.shards-1, func() { l.heard(a) })
		for _, shard := range l.shardsAfter(earlier, func(int) bool { return true }) {
			mustClaimOn(shard, finishOne)
		}
	})
}

// claimEverywhere stands in for an index that does not answer. A job may depend on no shard but its own,
// so it goes ahead unless a shard that answers has the ID for another request. Here too one goes first.
func (l *leader) claimEverywhere(a *attempt, listing *pb.Listing, index int) {
	a.encoded = pb.WithIndexing(a.encoded, pb.Indexing_INDEXING_LATER)
	l.unlisting[index]++
	a.then(func() { l.unlisting[index]-- })
	others := l.shardsAfter(index, func(shard int) bool { return !l.isDown(shard) })
	first := min(1, len(others))
	l.claimOn(others[:first], a, listing, func(bool) {
		l.claimOn(others[first:], a, listing, func(bool) { l.heard(a) })
	})
}

// shardsAfter goes round the shards but for an index, and returns those that are wanted.
func (t *termState) shardsAfter(index int, wanted func(shard int) bool) (shards []int) {
	for i := 1; i < t.shards; i++ {
		if shard := (index + i) % t.shards; wanted(shard) {
			shards = append(shards, shard)
		}
	}
	return shards
}

// claimOn claims an attempt's ID on some shards at once, unless it has met a conflict. done is told if any replied.
func (l *leader) claimOn(shards []int, a *attempt, listing *pb.Listing, done func(heard bool)) {
	shards = slices.DeleteFunc(slices.Clone(shards), func(shard int) bool { return a.rival != nil || l.isDown(shard) })
	heardAny := false
	finishOne := countdown(len(shards), func() { done(heardAny) })
	for _, shard := range shards {
		l.askToList(shard, listing, func(rival *pb.Listing, heard bool) {
			a.rival, heardAny = cmp.Or(a.rival, rival), heardAny || heard
			a.unclaimed = slices.DeleteFunc(a.unclaimed, func(home uint32) bool { return heard && int(home) == shard })
			finishOne()
		})
	}
}

// yield ends an attempt whose ID names another request. The home logs that one's claim before it says so, since
// a later copy of this request may not ask the shard that knew. Like a missed job's, the claim conflicts with nothing.
func (l *leader) yield(a *attempt) {
	l.resolveAttempt(a, false)
	if job := pb.Decode[pb.Job](a.encoded); job.MayTakeOver(a.rival) {
		job.MovedFrom = new(a.rival.Home)
		encoded := pb.Encode(job)
		job.Wholes = a.wholes
		l.start(&attempt{encoded: encoded, submitter: a.submitter, given: a.given, intent: a.intent, cannotWait: a.cannotWait, after: a.after}, job)
		return
	}
	rival := &pb.Listing{Analyst: a.key.Analyst, Id: a.key.ID, Digest: a.rival.Digest, Home: a.rival.Home, MovedAt: a.rival.MovedAt, MissedMillis: 1}
	l.propose(&pb.Command{Kind: &pb.Command_List{List: rival}}, func(state.Result) {
		l.endAttempt(a, state.Result{Status: pb.Status_STATUS_CONFLICT})
	})
}

// lackingIndexes lists the indexes that have missed some job of this home's, or are about to.
func (x *indexer) lackingIndexes() (indexes []uint32) {
	for index := range x.shards {
		if x.HasUnlisted(index) || x.MayHaveForgotten(index) || x.mail.isDown(index) || x.unlisting[index] > 0 {
			indexes = append(indexes, uint32(index))
		}
	}
	return indexes
}

// catchUpIndexes tells each index that is back of the jobs that it missed.
func (x *indexer) catchUpIndexes() {
	x.relist()
	for index := range x.shards {
		if x.listing[index] > 0 || !x.mail.reachable(index) {
			continue
		}
		for listing := range x.Unlisted(index) {
			x.listing[index]++
			missed := proto.CloneOf(listing)
			missed.MissedMillis = cmp.Or(missed.MissedMillis, 1) // earlier formats noted no time
			x.rounds.askToList(index, missed, func(_ *pb.Listing, heard bool) {
				if !heard {
					x.listing[index]--
					return
				}
				x.proposals.propose(&pb.Command{Kind: &pb.Command_Listed{Listed: listing}}, func(state.Result) { x.listing[index]-- })
			})
			if x.listing[index] == listingsPerRound {
				break
			}
		}
	}
}
