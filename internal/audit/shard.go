package audit

import (
	"maps"
	"slices"

	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/ledger"
)

// shardLog is the shard whose lines are being read.
type shardLog struct {
	index       int
	settled     uint64
	at          mark
	spent, held totals
	base        totals // the part of spent that is on no slice
	wide        totals // the part of base that is wide
	meter       meter  // of the charges and then the holds, so held is what the holds would add to spent
	blocks      map[day.Day]budget.Block
	encoded     []byte
	foldsAt     []uint64 // the length of the log at each restore that was not exact
	foldedAt    uint64   // the length of the log when a restore last cleared the meter
}

func (v *verifier) openShard(head mark, settled uint64) {
	v.shard = &shardLog{index: len(v.heads), settled: settled, spent: totals{}, base: totals{}, wide: totals{}, held: totals{}, meter: meter{}, blocks: map[day.Day]budget.Block{}}
	v.heads = append(v.heads, head)
}

func (v *verifier) charge(charge ledger.Charge) {
	s := v.shard
	v.passRestore()
	s.encoded = charge.Exported().Append(s.encoded[:0])
	s.at = mark{s.at.length + 1, ledger.Chain(s.at.chain, s.encoded)}
	v.report.Charges++
	if v.earlier != nil && !v.lostEarlierHead(s.index) {
		if was := v.earlier.heads[s.index]; was.length == s.at.length && was != s.at {
			v.fail(CodeRolledBack, "the first %d charges of shard %d are not those of the earlier export", was.length, s.index)
		}
	}
	if fault := v.faultOf(charge, int(charge.Home) == s.index); fault != "" {
		v.fail(CodeBadCharge, "charge %d of shard %d %s", s.at.length, s.index, fault)
		return
	}
	if isLostUser(charge.Analyst) {
		v.unseen.ofLostUsers++
	}
	v.count(charge, s.spent)
	job := terms{days: charge.Days, cost: charge.Cost, wide: charge.Wide}
	if !charge.OnBase {
		job.sliced = charge.Sliced
	}
	s.base.addBase(job)
	s.wide.addWide(job)
	v.addCharge(charge)
	v.notePurchase(charge)
	v.projects.count(charge, v.userName(charge.Analyst), s.index, v.shards)
}

// count adds a charge or a hold to one of the shard's totals.
func (v *verifier) count(charge ledger.Charge, into totals) {
	if charge.OnBase {
		into.add(charge.Days, charge.Cost)
	} else {
		v.shard.meter.add(&v.folds, v.termsOf(charge), into)
	}
}

// passRestore starts new counters if a restore came after the charges so far.
func (v *verifier) passRestore() {
	if s := v.shard; s.foldedAt != s.at.length && slices.Contains(s.foldsAt, s.at.length) {
		s.meter, s.foldedAt = meter{}, s.at.length
	}
}

func (v *verifier) termsOf(c ledger.Charge) terms {
	return v.folds.termsOf(c.Days, c.Cost, c.Sliced, c.Wide)
}

func (v *verifier) hold(hold ledger.Charge) {
	v.report.Holds++
	v.passRestore()
	fault := v.faultOf(hold, false)
	if fault == "" && v.shardsOf(hold.Claim().Charged()) == 1 {
		fault = "is for a job within one shard"
	}
	if fault != "" {
		v.fail(CodeBadCharge, "a hold of shard %d %s", v.shard.index, fault)
		return
	}
	v.count(hold, v.shard.held)
	v.addPart(v.partOf(hold))
	v.projects.count(hold, v.userName(hold.Analyst), v.shard.index, v.shards)
}

// faultOf says why a charge or a hold cannot be in this shard, if it cannot.
func (v *verifier) faultOf(c ledger.Charge, sealed bool) string {
	charged := c.Claim().Charged()
	runsToShard := (v.shard.index - charged.First.Run().Shard(v.shards) + v.shards) % v.shards
	switch {
	case c.Cost < 1:
		return "costs nothing"
	case v.userName(c.Analyst) == "":
		return "is by a user who was never added"
	case c.Days.Intersect(v.loaded) != c.Days:
		return "covers days that were never loaded"
	case terms{days: c.Days, wide: c.Wide}.missesADay():
		return "is wide, and not on exactly the days within a year of those that it reads"
	case runsToShard >= v.shardsOf(charged) || int(c.Home) != ledger.Home(c.Days, v.shards):
		return "belongs to another shard"
	case sealed != (c.Seal != nil):
		return "has a seal where there is none, or none where there is one"
	}
	return v.projects.faultOf(c, v.userName(c.Analyst))
}

// shardsOf counts the shards that meter days.
func (v *verifier) shardsOf(days day.Range) int {
	return min(v.shards, int(days.Last.Run()-days.First.Run())+1)
}

func (v *verifier) block(block budget.Block) {
	s := v.shard
	if _, twice := s.blocks[block.Day]; twice || block.Day.Run().Shard(v.shards) != s.index {
		v.fail(CodeWrongTotal, "%s is listed twice, or under the wrong shard", block.Day)
		return
	}
	if len(v.kept[s.index]) == 0 && v.lanesFee > 0 && block.WrittenOff <= budget.FeeOn(block.Spent-block.WrittenOff, v.lanesFee) {
		v.fees[block.Day] = block.WrittenOff
	}
	s.blocks[block.Day], v.days = block, append(v.days, block.Day)
	if v.restores.stated[block.Day] = block.Spent; len(v.kept[s.index]) > 0 {
		v.writtenOff[block.Day] = block.WrittenOff
	}
	if v.share.stated = max(v.share.stated, block.Wide); block.Wide > v.wideLimit() {
		v.fail(CodeOverShare, "%s has %s spent on wide charges, over the patient share of %s", block.Day, block.Wide, v.wideLimit())
	}
	switch limit := v.schema.DayCap(); {
	case block.Cap != limit:
		v.fail(CodeWrongCap, "%s has a cap of %s, and the dataset's is %s", block.Day, block.Cap, limit)
	case block.Unlocked > limit || block.Spent > block.Unlocked-block.Held:
		v.fail(CodeOverCap, "%s has %s spent and %s held, with %s unlocked of a cap of %s", block.Day, block.Spent, block.Held, block.Unlocked, limit)
	}
}

// closeShard compares what the shard says of itself with what its lines add up to.
func (v *verifier) closeShard() {
	s := v.shard
	if s == nil {
		return
	}
	if head := v.heads[s.index]; s.at != head || s.settled > head.length {
		v.fail(CodeBrokenChain, "the %d charges listed for shard %d are not the %d that its hash chain covers", s.at.length, s.index, head.length)
	}
	if v.earlier != nil && s.at.length < v.earlier.heads[s.index].length && !v.lostEarlierHead(s.index) {
		v.fail(CodeRolledBack, "shard %d has %d charges, and had %d in the earlier export", s.index, s.at.length, v.earlier.heads[s.index].length)
	}
	spent, held, base, wide := s.spent.byDay(), s.held.byDay(), s.base.byDay(), s.wide.byDay()
	days := slices.Concat(slices.Collect(maps.Keys(spent)), slices.Collect(maps.Keys(held)), slices.Collect(maps.Keys(s.blocks)))
	slices.Sort(days)
	for _, d := range slices.Compact(days) {
		if d.Run().Shard(v.shards) != s.index {
			continue
		}
		v.restores.onSlices[d] = spent[d] - base[d]
		if block := s.blocks[d]; block.Spent-v.writtenOff[d]-v.fees[d] != spent[d] || block.Held != held[d] {
			v.fail(CodeWrongTotal, "%s shows %s spent and %s held, but its charges come to %s and its holds to %s", d, block.Spent, block.Held, spent[d], held[d])
		} else if block.Wide < wide[d] || block.Wide-wide[d] > v.writtenOff[d] {
			v.fail(CodeWrongTotal, "%s shows %s spent on wide charges, but those come to %s", d, block.Wide, wide[d])
		}
	}
}
