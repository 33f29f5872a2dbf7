package leader

import (
	"time"

	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/state"
)

// relistingPause, after each round of listings, leaves both shards time for jobs.
const relistingPause = 50 * time.Millisecond

// relisting is a leader's work on state.Shard.NextRelisting.
type relisting struct {
	untold []*pb.Listing
	next   *pb.Relisting // to log once those are told
	isBusy bool
	dueAt  time.Time
	isOwn  bool // this leader has logged one
}

// relist takes a step in telling this home's jobs again to the indexes that were restored.
func (x *indexer) relist() {
	r := &x.relisting
	if r.isBusy || x.pending(r.dueAt, relistingPause) {
		return
	}
	if r.dueAt = x.now.Add(relistingPause); r.next == nil {
		r.untold, r.next = x.NextRelisting(r.isOwn)
	}
	if r.next == nil {
		return
	}
	for shard := range x.mail.links { // the index may have forgotten their jobs too, so they are asked until they say otherwise
		x.mail.links[shard].told = false
	}
	if r.isBusy = true; len(r.untold) == 0 {
		x.proposals.propose(&pb.Command{Kind: &pb.Command_Told{Told: &pb.Told{Relisting: r.next}}}, func(state.Result) { *r = relisting{isOwn: true} })
		return
	}
	round := r.untold[:min(len(r.untold), listingsPerRound)]
	r.untold = r.untold[len(round):]
	finishOne := countdown(len(round), func() { r.isBusy, r.dueAt = false, x.now.Add(relistingPause) })
	for _, listing := range round {
		index := ledger.IndexShard(listing.Analyst, x.shards)
		told := func(_ *pb.Listing, heard bool) {
			if !heard {
				r.untold = append(r.untold, listing)
			}
			finishOne()
		}
		if listing.MissedMillis = 1; x.mail.reachable(index) {
			x.rounds.askToList(index, listing, told)
		} else {
			told(nil, false)
		}
	}
}
