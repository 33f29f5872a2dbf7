package audit

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/audit/receipt"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/slicing"
)

const sixTenths = privacy.One / 10 * 6

// onValue returns a release of ρ = 0.6 over all days, of which all but one unit is on one value.
func (b *books) onValue(value uint32) receipt.Release {
	release := b.release(loaded, privacy.Ask{Rho: "0.6"})
	release.Sliced = slicing.Part{Slice: slicing.New(2, slicing.Range{First: value, Last: value}), Cost: release.Cost - 1}
	for _, change := range b.changes {
		if change.From != nil {
			release.DataVersion = change.Version
		}
	}
	return release
}

func (b *books) pay(release receipt.Release) {
	id := fmt.Sprint("job ", len(b.answers))
	b.reply(id, release, b.charge(id, release))
}

func (b *books) loadAgain(kind string, days day.Range) {
	b.changes = append(b.changes, apitypes.Change{Version: uint64(len(b.changes) + 1), Kind: kind, Dataset: "visits", From: &days.First, To: &days.Last})
}

// slicedBooks has spent 0.6 of a cap of 1 on each of three values.
func slicedBooks(t *testing.T) *books {
	t.Parallel()
	b := newBooks(t, privacy.Cap{Rho: privacy.One})
	for value := range uint32(3) {
		b.pay(b.onValue(value))
	}
	return b
}

func TestDisjointSlicesShareTheCapAcrossAnAppend(t *testing.T) {
	b := slicedBooks(t)
	b.loadAgain("append", loaded)
	release := b.onValue(0)
	release.Sliced.Slice = slicing.New(2, slicing.Range{First: 4, Last: 6}, slicing.Range{First: 9, Last: 15})
	b.pay(release)
	b.reply("again", release, nil)
	hold := b.logs[0][0]
	hold.Sequence, hold.Sliced.Slice = 99, b.onValue(7).Sliced.Slice
	b.holds[0] = append(b.holds[0], hold)
	if report := verifyBoth(t, evidence{export: b.export(), answers: b.answers}); report.Blocks[0].Spent != sixTenths+3 {
		t.Errorf("a day has spent %v", report.Blocks[0].Spent)
	}
}

func TestFaultsOfSlices(t *testing.T) {
	for name, test := range map[string]struct {
		code  string
		spoil func(*books)
	}{
		"a value twice": {CodeOverCap, func(b *books) { b.pay(b.onValue(1)) }},
		"another column": {CodeOverCap, func(b *books) {
			release := b.onValue(5)
			release.Sliced.Slice = slicing.New(1, slicing.Range{First: 5, Last: 5})
			b.pay(release)
		}},
		"after a replaced day": {CodeOverCap, func(b *books) {
			b.loadAgain("load", weekOn(1))
			b.pay(b.onValue(5))
		}},
		"after a fold of all days": {CodeOverCap, func(b *books) {
			b.changes = append(b.changes, apitypes.Change{Version: 6, Kind: "report_loss", FoldsAll: true})
			b.pay(b.onValue(5))
		}},
		"old rows on new counters": {CodeUnderpriced, func(b *books) {
			b.loadAgain("load", weekOn(1))
			release := b.onValue(5)
			release.DataVersion = loadVersion
			b.pay(release)
		}},
		"a shard counts it before the fold": {CodeUnequalCharges, func(b *books) {
			b.loadAgain("load", weekOn(1))
			b.pay(b.onValue(5))
			b.logs[1][3].Sliced.Version--
		}},
		"a shard has another slice": {CodeUnequalCharges, func(b *books) { b.logs[0][0].Sliced.Slice = b.onValue(9).Sliced.Slice }},
		"the receipt has another slice": {CodeUnequalCharges, func(b *books) {
			release := b.onValue(5)
			place := b.charge("moved", release)
			release.Sliced = b.onValue(1).Sliced
			b.reply("moved", release, place)
		}},
		"nothing on the base": {CodeMalformed, func(b *books) { b.logs[0][0].Sliced.Cost++ }},
	} {
		t.Run(name, func(t *testing.T) {
			b := slicedBooks(t)
			test.spoil(b)
			verifyBoth(t, evidence{export: b.export(), answers: b.answers}, test.code)
		})
	}
}

func TestALostSlicedAnswerCountsOnItsSlice(t *testing.T) {
	b := slicedBooks(t)
	export := b.export()
	b.pay(b.onValue(5))
	if block := verifyBoth(t, evidence{export: export, answers: b.answers}, CodeRolledBack).Blocks[0]; block.Lost != 1 {
		t.Errorf("on a fresh value: %+v", block)
	}
	b.pay(b.onValue(5))
	verifyBoth(t, evidence{export: export, answers: b.answers}, CodeRolledBack, CodeOverCap)
}

func TestARecoveredChargeCountsOnItsShardsBase(t *testing.T) {
	b := slicedBooks(t)
	b.setCap(privacy.Cap{Rho: 2 * privacy.One})
	b.logs[0][2].OnBase = true
	verifyBoth(t, evidence{export: b.export(), answers: b.answers})
}

func TestSlicesOfAnAbsentHome(t *testing.T) {
	b := slicedBooks(t)
	partial := func(absent ...int) string {
		export, text := b.build(), new(strings.Builder)
		for shard := range export.Shards {
			if slices.Contains(absent, shard) {
				export.Shards[shard] = Empty(true)
			}
		}
		must(t, export.Write(text, b.key))
		return text.String()
	}
	verifyBoth(t, evidence{export: partial(2), answers: b.answers})
	verifyBoth(t, evidence{export: partial(0, 1, 2), answers: b.answers})
	b.pay(b.onValue(1))
	verifyBoth(t, evidence{export: partial(0, 1, 2), answers: b.answers}, CodeOverCap)
}
