package audit

import (
	"crypto/sha256"
	"slices"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/ledger"
	"ration/internal/privacy"
	"ration/internal/slicing"
)

const tenthRho = privacy.One / 10

// restore cuts a shard's log short, and writes an amount off on each of its days.
func (b *books) restore(shard, kept int, writtenOff privacy.Rho) {
	b.logs[shard], b.chains[shard] = b.logs[shard][:kept], [sha256.Size]byte{}
	for _, charge := range b.logs[shard] {
		b.chains[shard] = ledger.Chain(b.chains[shard], charge.Append(nil))
	}
	b.kept[shard] = append(b.kept[shard], uint64(kept))
	b.writtenOff[shard] += writtenOff
	b.changes = append(b.changes, apitypes.Change{Version: uint64(len(b.changes) + 1), Kind: "restore", Shard: &shard, Restores: len(b.kept[shard])})
}

func (b *books) answerOnValue(id string, value uint32) {
	release := b.release(loaded, privacy.Ask{Rho: "0.1"})
	release.Sliced = slicing.Part{Slice: slicing.New(1, slicing.Range{First: value, Last: value}), Cost: tenthRho / 2}
	b.reply(id, release, b.charge(id, release))
}

// In usualBooks, shard 2 is home to a job of 0.1 on every day, which is reused, and then to one of 0.2.
func TestAWriteOffPaysForWhatARestoreForgets(t *testing.T) {
	for name, c := range map[string]struct {
		play      func(*books)
		forgotten int
		codes     []string
	}{
		"a forgotten job is paid for again": {forgotten: 1, play: func(b *books) {
			b.restore(2, 1, 2*tenthRho)
			b.answer("last", weekOn(2), privacy.Ask{Rho: "0.2"})
		}},
		"a home forgets a wide job": {forgotten: 2, play: func(b *books) { b.restore(2, 0, 3*tenthRho) }},
		"another shard forgets its part": {play: func(b *books) {
			kept := len(b.logs[0])
			b.answer("new", loaded, privacy.Ask{Rho: "0.1"})
			b.restore(0, kept, tenthRho)
		}},
		"an attempt is spent on one shard and refunded on another": {play: func(b *books) {
			b.charge("unanswered", b.release(loaded, privacy.Ask{Rho: "0.1"}))
			b.remove(0, len(b.logs[0])-1)
			b.restore(2, 2, 0)
		}},
		"a restore starts new counters": {play: func(b *books) {
			b.answerOnValue("before", 1)
			b.restore(1, len(b.logs[1]), tenthRho)
			b.answerOnValue("after", 2)
		}},
		"a forgotten job lies under another's counter": {forgotten: 1, play: func(b *books) {
			b.answerOnValue("kept", 1)
			b.answerOnValue("forgotten", 2)
			b.restore(2, 3, tenthRho/2)
		}},
		"too little is written off": {codes: []string{CodeMissingCharge}, forgotten: 1, play: func(b *books) { b.restore(2, 1, 2*tenthRho-1) }},
		"too little is written off for a part": {codes: []string{CodeMissingCharge}, play: func(b *books) {
			kept := len(b.logs[0])
			b.answer("new", loaded, privacy.Ask{Rho: "0.1"})
			b.restore(0, kept, tenthRho-1)
		}},
		"a sound shard lacks a forgotten job": {codes: []string{CodeMissingCharge}, forgotten: 1, play: func(b *books) {
			b.answer("new", loaded, privacy.Ask{Rho: "0.1"})
			b.remove(0, len(b.logs[0])-1)
			b.restore(2, 2, tenthRho)
		}},
		"a charge from after the restore is lost": {codes: []string{CodeRolledBack}, play: func(b *books) {
			b.restore(2, 2, 5*tenthRho)
			b.answer("later", weekOn(2), privacy.Ask{Rho: "0.1"})
			b.remove(2, 2)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := usualBooks(t)
			earlier := b.export()
			c.play(b)
			report := verifyBoth(t, evidence{export: b.export(), earlier: earlier, answers: b.answers}, c.codes...)
			if report.ForgottenJobs != c.forgotten {
				t.Errorf("%d jobs are forgotten, want %d", report.ForgottenJobs, c.forgotten)
			}
		})
	}
}

func TestAWriteOffCountsAsSpentAndNeverFalls(t *testing.T) {
	b := usualBooks(t)
	b.restore(2, 2, 5*tenthRho)
	earlier := b.export()
	report := verifyBoth(t, evidence{export: earlier})
	if last := report.Blocks[len(report.Blocks)-1]; last.Spent != 6*tenthRho || last.WrittenOff != 5*tenthRho {
		t.Errorf("the last day is %+v", last)
	}
	b.writtenOff[2]--
	verifyBoth(t, evidence{export: b.export(), earlier: earlier}, CodeRolledBack)
}

// Two jobs of 0.1 on different values come to 0.15, and on one value to 0.2.
func TestAWriteOffThatReachesTheCapIsCheckedAgainstTheCap(t *testing.T) {
	for value, codes := range map[uint32][]string{2: nil, 1: {CodeOverCap}} {
		b := newBooks(t, privacy.Cap{Rho: 3 * tenthRho / 2})
		b.answerOnValue("kept", 1)
		b.answerOnValue("forgotten", value)
		for shard := range shardCount {
			b.restore(shard, 1, tenthRho/2)
		}
		verifyBoth(t, evidence{export: b.export(), answers: b.answers}, codes...)
	}
}

// In usualBooks, each of shard 0's days has spent 0.1.
func TestWithNoRestoreOnlyThePriceOfLanesMayBeWrittenOff(t *testing.T) {
	const fee = tenthRho/50 + 1
	b := usualBooks(t)
	b.writtenOff[0] = fee
	verifyBoth(t, evidence{export: b.export()}, CodeWrongTotal)
	b.changes = append(b.changes, apitypes.Change{
		Version: uint64(len(b.changes) + 1), Kind: "pay_for_lanes", Dataset: "visits", From: new(loaded.First), To: new(loaded.Last), PartsPerMillion: 20_000,
	})
	paid := b.export()
	blocks := verifyBoth(t, evidence{export: paid, answers: b.answers}).Blocks
	if !slices.ContainsFunc(blocks, func(block Block) bool { return block.Spent == tenthRho+fee && block.WrittenOff == fee }) {
		t.Errorf("no day's spend has the fee: %+v", blocks)
	}
	b.writtenOff[0] = 0
	verifyBoth(t, evidence{export: b.export(), earlier: paid}, CodeRolledBack)
	b.writtenOff[0] = fee + 1
	verifyBoth(t, evidence{export: b.export()}, CodeWrongTotal)
}
