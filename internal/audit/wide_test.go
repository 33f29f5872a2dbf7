package audit

import (
	"encoding/json"
	"math"
	"slices"
	"strings"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/audit/receipt"
	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/privacy"
	"ration/internal/schema"
)

// shareBooks has 24 days a year, of whose caps wide charges may take half.
func shareBooks(t *testing.T) *books {
	t.Parallel()
	b := newBooks(t, epsilonCap(t))
	b.unit.PatientShare = 0.5
	b.protectPatients()
	b.measures = b.measures[:1]
	return b
}

// widely returns a release on a week, whose noise costs a whole patient so much.
func (b *books) widely(rho json.Number) receipt.Release {
	release, days := b.release(weekOn(1), privacy.Ask{Rho: rho}), privacy.Rho(b.unit.WideDivisor())
	release.Wide = budget.Wide{Days: schema.WideDays(release.Days, false), Cost: (release.Cost + days - 1) / days}
	release.Cost = release.Wide.Cost + 1
	return release
}

func (b *books) updateShare(share float64) {
	b.unit.PatientShare = share
	declared, err := json.Marshal(schema.Schema{Name: "visits", Cap: b.limit, Unit: b.unit})
	must(b.t, err)
	b.changes = append(b.changes, apitypes.Change{Version: uint64(len(b.changes) + 1), Kind: "update_dataset", Dataset: "visits", Schema: declared})
}

func TestWideChargesVerifyAndRaiseTheBoundOfAPatientWithOneDay(t *testing.T) {
	b := shareBooks(t)
	first, withSpans := b.widely("0.24"), b.widely("0.24")
	withSpans.Wide.Days = schema.WideDays(withSpans.Days, true)
	b.pay(first)
	b.pay(withSpans)
	b.reply("again", first, nil)
	hold := b.logs[0][0]
	hold.Sequence = 99
	b.holds[0] = append(b.holds[0], hold)
	report := verifyBoth(t, evidence{export: b.export(), answers: b.answers})
	if oldest := report.Blocks[0]; oldest.Day != first.Days.First-364 || oldest.Spent != 2*first.Wide.Cost {
		t.Errorf("the oldest block is %+v", oldest)
	}
	soFar, _ := b.limit.Guarantee(privacy.One/100*48, 1)
	atCap, _ := b.limit.Guarantee(b.dayCap(), 13) // their own day, and half of the other 23
	if one := report.Patients[0]; one.Years != 1 || math.Abs(one.Epsilon-soFar) > 1e-6 || one.EpsilonAtCap != atCap {
		t.Errorf("a patient with one day has %+v, and not %v and %v", one, soFar, atCap)
	}
}

func TestFaultsOfWideCharges(t *testing.T) {
	spoiled := func(spoil func(*budget.Wide)) func(*books) {
		return func(b *books) {
			release := b.widely("0.24")
			spoil(&release.Wide)
			b.pay(release)
		}
	}
	for name, test := range map[string]struct {
		play  func(*books)
		codes []string
	}{
		"363 days before":  {spoiled(func(w *budget.Wide) { w.Days.First++ }), []string{CodeBadCharge, CodeUnderpriced}},
		"363 days after":   {spoiled(func(w *budget.Wide) { w.Days.Last-- }), []string{CodeBadCharge, CodeUnderpriced}},
		"only loaded days": {spoiled(func(w *budget.Wide) { w.Days = loaded }), []string{CodeBadCharge}},
		"a unit too small": {spoiled(func(w *budget.Wide) { w.Cost-- }), []string{CodeUnderpriced}},
		"divided by K though 1 January is kept": {func(b *books) {
			release := b.widely("0.24")
			b.unit.KeepsNewYears = true
			b.setCap(b.limit)
			b.pay(release)
		}, []string{CodeUnderpriced}},
		"past the share": {func(b *books) { b.pay(b.widely("0.4")); b.pay(b.widely("0.4")) }, []string{CodeOverShare}},
		"no share": {func(b *books) {
			b.unit.PatientShare = 0
			b.setCap(b.limit)
			b.pay(b.widely("0.001"))
		}, []string{CodeOverShare}},
		"a share that was raised": {func(b *books) { b.updateShare(0.75); b.pay(b.widely("0.4")); b.pay(b.widely("0.4")) }, nil},
		"past a neighbour's cap": {func(b *books) {
			b.pay(b.widely("0.48"))
			b.answer("daily", weekOn(-2), privacy.Ask{Rho: "0.04"})
		}, []string{CodeOverCap}},
		"a shard that reads no day lacks its part": {func(b *books) { b.pay(b.widely("0.24")); b.logs[2] = nil }, []string{CodeMissingCharge}},
		"a shard takes it for a daily charge": {func(b *books) {
			b.pay(b.widely("0.24"))
			b.logs[1][0].Wide = budget.Wide{}
		}, []string{CodeMissingCharge}},
		"lost charges pass the share": {func(b *books) {
			b.pay(b.widely("0.4"))
			b.logs, b.chains = [shardCount][]ledger.Charge{}, [shardCount][32]byte{}
			b.pay(b.widely("0.4"))
		}, []string{CodeOverShare, CodeMissingCharge}},
		"a restored shard writes its part off": {func(b *books) { b.pay(b.widely("0.24")); b.restore(2, 0, privacy.One/100) }, nil},
		"and writes off too little":            {func(b *books) { b.pay(b.widely("0.24")); b.restore(2, 0, privacy.One/101) }, []string{CodeMissingCharge}},
	} {
		t.Run(name, func(t *testing.T) {
			b := shareBooks(t)
			test.play(b)
			verifyBoth(t, evidence{export: b.export(), answers: b.answers}, test.codes...)
		})
	}
}

func TestABlockMustShowItsWideChargesThoughItIsNotLoaded(t *testing.T) {
	b := shareBooks(t)
	release := b.widely("0.24")
	b.pay(release)
	for _, spoil := range []func(*budget.Block){func(block *budget.Block) { block.Wide = 0 }, func(block *budget.Block) { block.Spent, block.Wide = 0, 0 }} {
		export := b.build()
		last := release.Wide.Days.Last
		blocks := export.Shards[last.Run().Shard(shardCount)].Blocks
		spoil(&blocks[slices.IndexFunc(blocks, func(block budget.Block) bool { return block.Day == last })])
		var text strings.Builder
		must(t, export.Write(&text, b.key))
		verifyBoth(t, evidence{export: text.String()}, CodeWrongTotal)
	}
}

func TestAPartialExportCountsAnAbsentShardsNeighboursAsSpent(t *testing.T) {
	b := shareBooks(t)
	release := b.widely("0.24")
	b.pay(release)
	for absent := range shardCount {
		export := b.build()
		export.Shards[absent] = Empty(true)
		var text strings.Builder
		must(t, export.Write(&text, b.key))
		for _, block := range verifyBoth(t, evidence{export: text.String(), answers: b.answers}).Blocks {
			if isAbsent := block.Day.Run().Shard(shardCount) == absent; isAbsent != (block.Spent == b.dayCap()) {
				t.Fatalf("without shard %d, the report has %+v", absent, block)
			}
		}
	}
}

// listedDays returns the days that have a block.
func (b *books) listedDays() day.Range {
	if !slices.ContainsFunc(b.logs[:], func(log []ledger.Charge) bool { return len(log) > 0 && log[0].Wide.Cost != 0 }) {
		return loaded
	}
	return schema.WideDays(loaded, true)
}
