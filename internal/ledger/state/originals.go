package state

import (
	"cmp"
	"slices"

	"ration/internal/ledger/internal/pb"
)

// Most questions only ever have one draw, and most of the others are never looked up. So a draw is
// appended to the archive, and compared with the earlier ones when its key is read. The store
// has the outcome. journal/filing-without-reading.md argues why all replicas read the same.

// maxPassedOver bounds the list of a question's draws, which each charge for that question may rewrite.
const maxPassedOver = 63

// originalsUnder returns a key's draws, oldest first. None is as good as an older one in every way.
func (x *reuseIndex) originalsUnder(key []byte) (originals []*pb.Original) {
	var end uint64
	if newest := pb.Decode[pb.Original](x.store.Get(key)); newest != nil {
		originals, end = append(newest.PassedOver, newest), newest.ArchiveEnd
		newest.PassedOver, newest.ArchiveEnd = nil, 0
	}
	isOutdated := false
	for value := range x.jobTable.records.archive.Since(key, end) {
		draw := pb.Decode[pb.Original](value)
		filing := draw.Filing
		draw.Filing, isOutdated = nil, originals != nil
		if originals == nil {
			originals = []*pb.Original{draw}
		} else if filing != nil { // any other came first, and is in the list
			originals, _ = x.withDraw(originals, draw, vintage{filed: filing.Filed, now: cmp.Or(draw.DataVersion, filing.Filed), erased: filing.Erased}, false)
		}
	}
	if isOutdated {
		x.setOriginals(key, originals)
	}
	return originals
}

// setOriginals stores a list that originalsUnder has just returned, or one in its place.
func (x *reuseIndex) setOriginals(key []byte, originals []*pb.Original) {
	last := len(originals) - 1
	newest := originals[last]
	newest.PassedOver, newest.ArchiveEnd = originals[:last], x.jobTable.records.archive.End()
	x.store.Set(key, pb.Encode(newest))
	newest.PassedOver, newest.ArchiveEnd = nil, 0
}

// offerUnder files a draw under a key.
func (x *reuseIndex) offerUnder(key []byte, job *pb.Job, offered accuracy, history uint64, unreadable bool) {
	rows := vintageOf(job, x.catalogCopy.datasets[job.Claim.Dataset], x.catalogCopy.fork)
	isKnown, repeats := x.offers.note(key, offered, rows.erased, x.catalogCopy.fork.GetThrough())
	if repeats && !unreadable && x.satisfies(offered, offered) {
		return
	}
	draw := &pb.Original{Analyst: job.Claim.Analyst, Id: job.Id, Cost: offered.cost, NoiseSize: offered.noiseSize, Scales: offered.scales, DataHistory: history}
	if rows.now != rows.filed {
		draw.DataVersion = rows.now
	}
	if !isKnown && !unreadable && x.catalogCopy.isPast060() {
		draw.Filing = &pb.Filing{Filed: rows.filed, Erased: rows.erased}
	} else if earlier := x.originalsUnder(key); earlier != nil {
		if originals, isFiled := x.withDraw(earlier, draw, rows, unreadable); isFiled {
			x.setOriginals(key, originals)
		}
		return
	}
	x.jobTable.records.archive.Add(key, pb.Encode(draw))
}

// withDraw makes a draw the newest of a list, in place of all that are no better. It leaves out one that is no better
// than the newest, unless the job paid because it could not read its original, or the newest is from before an erasure.
func (x *reuseIndex) withDraw(earlier []*pb.Original, draw *pb.Original, rows vintage, unreadable bool) (_ []*pb.Original, isFiled bool) {
	offered, newest := accuracy{draw.Cost, draw.NoiseSize, draw.Scales}, earlier[len(earlier)-1]
	if !unreadable && !newest.Unreadable && !rows.outdates(newest) && x.satisfies(x.accuracyOfOriginal(newest, offered), offered) {
		return earlier, false
	}
	var kept []*pb.Original
	if x.format >= FormatV3 {
		kept = slices.DeleteFunc(earlier, func(other *pb.Original) bool { return x.satisfies(offered, x.accuracyOfOriginal(other, offered)) })
	}
	if offered.scales != nil && len(kept) > maxPassedOver {
		kept = kept[1:]
	}
	return append(kept, draw), true
}
