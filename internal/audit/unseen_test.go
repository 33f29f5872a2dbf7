package audit

import (
	"slices"
	"strings"
	"testing"

	"ration/internal/audit/receipt"
	"ration/internal/day"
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
		later := evidence{export: b.export(), earlier: partial.export, answers: b.answers}
		verifyBoth(t, later)
		later.strict = true
		verifyBoth(t, later, CodeNotSeen)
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

func TestAnAbsentShardsDaysAreHeldToTheirCapByWhatWasReleased(t *testing.T) {
	home, ask := shardCount-1, privacy.Ask{Rho: "0.6"}
	last := day.Range{First: loaded.Last, Last: loaded.Last}
	for _, days := range []day.Range{last, loaded} {
		b := newBooks(t, privacy.Cap{Rho: privacy.Rho(1e12)})
		b.answer("kept", days, ask)
		earlier, kept := b.export(), b.answers
		verifyBoth(t, evidence{export: b.exportWithout(home), earlier: earlier, answers: slices.Concat(kept, kept)})
		b.reply("lost", b.release(last, ask), &receipt.Charge{Chain: make([]byte, 32), Charges: 1, Shard: home})
		for _, e := range []evidence{{answers: b.answers}, {answers: b.answers[1:], earlier: earlier}} {
			e.export = b.exportWithout(home)
			report := verifyBoth(t, e, CodeOverCap)
			if block := report.Blocks[len(report.Blocks)-1]; block.Spent.String() != "1.2" {
				t.Errorf("after a job on %s, the last day is %+v", days, block)
			}
		}
	}
}

func TestAJobWithAnAbsentHomeHasOneAnswer(t *testing.T) {
	home, ask := shardCount-1, privacy.Ask{Rho: "0.1"}
	b := newBooks(t, privacy.Cap{Rho: privacy.Rho(1e12)})
	b.answer("job", weekOn(day.Run(home)), ask)
	b.answer("job", weekOn(day.Run(home)), ask)
	verifyBoth(t, evidence{export: b.exportWithout(home), answers: b.answers}, CodeTwoAnswers)
}

func TestAPartialExportWithAShorterCatalogIsNoRollback(t *testing.T) {
	b := usualBooks(t)
	whole, partial := b.export(), b.exportWithout(0)
	var unconfirmed strings.Builder
	cutOff := b.build()
	cutOff.CatalogUnconfirmed = true
	must(t, cutOff.Write(&unconfirmed, b.key))
	later := b.changes[len(b.changes)-1]
	later.Version++
	b.changes = append(b.changes, later)
	if report := verifyBoth(t, evidence{export: partial, earlier: b.export(), answers: b.answers}); len(report.NotSeen) != 2 {
		t.Errorf("not seen: %q", report.NotSeen)
	}
	if report := verifyBoth(t, evidence{export: unconfirmed.String(), earlier: b.export(), answers: b.answers}); len(report.NotSeen) != 1 {
		t.Errorf("not seen, with every shard: %q", report.NotSeen)
	}
	verifyBoth(t, evidence{export: whole, earlier: b.export()}, CodeRolledBack)
}
