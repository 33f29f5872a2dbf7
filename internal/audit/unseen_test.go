package audit

import (
	"strings"
	"testing"

	"ration/internal/audit/receipt"
	"ration/internal/privacy"
)

func TestAStrictAuditFailsOnWhatItDidNotSee(t *testing.T) {
	b := usualBooks(t)
	verifyBoth(t, evidence{export: b.export(), answers: b.answers, key: publicOf(key), strict: true})
	for _, lacking := range []evidence{{answers: b.answers}, {answers: b.answers[1:], key: publicOf(key)}, {key: publicOf(key)}} {
		lacking.export = b.export()
		if report := verifyBoth(t, lacking); len(report.NotSeen) != 1 {
			t.Errorf("not seen: %q", report.NotSeen)
		}
		lacking.strict = true
		verifyBoth(t, lacking, CodeNotSeen)
	}
}

func (b *books) exportWithout(shard int) string {
	var text strings.Builder
	export := b.build()
	export.Shards[shard] = Empty(true)
	must(b.t, export.Write(&text, b.key))
	return text.String()
}

func TestAnAbsentShardsDaysCountAsSpentAndTheRestIsChecked(t *testing.T) {
	for absent := range shardCount {
		b := usualBooks(t)
		partial := evidence{export: b.exportWithout(absent), earlier: b.export(), answers: b.answers}
		report := verifyBoth(t, partial)
		if len(report.NotSeen) != 1 || report.Answers.Unseen == 0 || len(report.Blocks) != loaded.Len() {
			t.Errorf("without shard %d: %q and %+v", absent, report.NotSeen, report.Answers)
		}
		for _, block := range report.Blocks {
			if isAbsent := block.Day.Run().Shard(shardCount) == absent; isAbsent != (block.Spent == b.dayCap()) {
				t.Fatalf("without shard %d: %+v", absent, block)
			}
		}
		verifyBoth(t, evidence{export: b.export(), earlier: partial.export})
		partial.strict = true
		verifyBoth(t, partial, CodeNotSeen)

		other := (absent + 1) % shardCount
		b.remove(other, wideAt[other])
		verifyBoth(t, evidence{export: b.exportWithout(absent)}, CodeMissingCharge)
	}
}

func TestAnAnswerWithAnAbsentHomeMustBePaidOnTheShardsThatAreShown(t *testing.T) {
	b, home := newBooks(t, epsilonCap(t)), shardCount-1
	wide := b.release(loaded, privacy.Ask{Rho: "0.9"})
	b.reply("wide", wide, &receipt.Charge{Chain: make([]byte, 32), Charges: 1, Shard: home})
	report := verifyBoth(t, evidence{export: b.exportWithout(home), answers: b.answers}, CodeMissingCharge)
	if report.Blocks[0].Spent != wide.Cost {
		t.Errorf("the first day is %+v", report.Blocks[0])
	}
}
