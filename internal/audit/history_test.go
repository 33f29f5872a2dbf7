package audit

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/audit/receipt"
	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/privacy"
)

func (b *books) record(change apitypes.Change) {
	change.Version = uint64(len(b.changes) + 1)
	b.changes = append(b.changes, change)
}

func (b *books) unconfirmedExport() string {
	var text strings.Builder
	export := b.build()
	export.CatalogUnconfirmed = true
	must(b.t, export.Write(&text, b.key))
	return text.String()
}

func TestAnExportThatNothingTiesToTheClusterFails(t *testing.T) {
	verifyBoth(t, evidence{export: usualBooks(t).export(), untied: true}, CodeNotSeen)
}

func TestAShorterCatalogMustStillBeTheEarlierOne(t *testing.T) {
	b := usualBooks(t)
	earlier := b.export()
	b.changes = b.changes[:len(b.changes)-1]
	b.setCap(privacy.Cap{Rho: 10 * b.limit.Rho})
	verifyBoth(t, evidence{export: b.unconfirmedExport(), earlier: earlier}, CodeRolledBack)
}

func TestOnlyADatasetWithoutChargesCanBeDeleted(t *testing.T) {
	for codes, b := range map[string]*books{"": newBooks(t, epsilonCap(t)), CodeRolledBack: usualBooks(t)} {
		earlier, first := b.export(), b.changes[2]
		b.setCap(privacy.Cap{Rho: 10 * b.limit.Rho})
		second := b.changes[2]
		b.changes[2] = first
		for _, change := range []apitypes.Change{{Kind: "delete_dataset", Dataset: "visits"}, second, b.changes[3]} {
			b.record(change)
		}
		verifyBoth(t, evidence{export: b.export(), earlier: earlier}, strings.Fields(codes)...)
	}
}

func TestNamesInAChangeAreReadAsTheyAreWritten(t *testing.T) {
	b := newBooks(t, privacy.Cap{Rho: privacy.One})
	shown := bytes.TrimSuffix(b.changes[2].Schema, []byte("}"))
	b.limit.Rho *= 10
	b.changes[2].Schema = slices.Concat(shown, []byte(`,"CAP":{"rho":10}}`))
	verifyBoth(t, evidence{export: b.export()}, CodeWrongCap)

	for _, lacking := range []apitypes.Change{{}, {Kind: "add_user"}} {
		b = usualBooks(t)
		b.record(lacking)
		verifyBoth(t, evidence{export: b.export()}, CodeMalformed)
	}
}

func TestAnAnswersLastDayCannotStandAlone(t *testing.T) {
	b := usualBooks(t)
	edited := strings.Replace(b.answers[0], `"from":"1970-01-01","to":"1970-01-07"`, `"to":"1971-01-07"`, 1)
	verifyBoth(t, evidence{export: b.export(), answers: []string{edited}}, CodeMalformed)
}

func TestAnAnswerOfLookupsNeedsNoReceipt(t *testing.T) {
	b := usualBooks(t)
	const browsed = `{"id":"a","state":"answered","columns":["code"],"rows":[["J10"]],"unit":"none: lookups are public","charged":0}`
	verifyBoth(t, evidence{export: b.export(), answers: append(b.answers, browsed)})
	for was, is := range map[string]string{"none: lookups are public": "patient-day", `"charged":0`: `"charged":false`, `"rows"`: `"to":"1970-01-01","rows"`} {
		verifyBoth(t, evidence{export: b.export(), answers: append(b.answers, strings.Replace(browsed, was, is, 1))}, CodeMalformed)
	}
}

func TestAForgottenPurchaseNeedsAWriteOff(t *testing.T) {
	for writtenOff, codes := range map[privacy.Rho][]string{0: {CodeMissingCharge}, tenthRho: nil} {
		b := newBooks(t, epsilonCap(t))
		days := weekOn(0)
		days.Last = days.First
		release := b.release(days, privacy.Ask{Rho: "0.1"})
		release.Cost, release.Noise, release.Nonce, release.Plan = 0, []byte("[]"), nil, nil
		release.Purchases = receipt.AppendPurchases(nil, []receipt.Purchase{{Series: "1.a.0", Day: days.First}})
		b.reply("free", release, nil)
		b.restore(0, 0, writtenOff)
		if report := verifyBoth(t, evidence{export: b.export(), answers: b.answers, key: publicOf(key)}, codes...); codes == nil && len(report.NotSeen) != 1 {
			t.Errorf("not seen: %q", report.NotSeen)
		}
	}
}

func TestAWriteOffMustPayForAForgottenPurchaseOnce(t *testing.T) {
	for writtenOff, codes := range map[privacy.Rho][]string{tenthRho - 1: {CodeMissingCharge}, tenthRho: nil} {
		b := newBooks(t, epsilonCap(t))
		days := weekOn(0)
		days.Last = days.First
		for _, id := range []string{"first", "second"} {
			release := b.release(days, privacy.Ask{Rho: "0.1"})
			release.Cost, release.Noise, release.Nonce, release.Plan = 0, []byte("[]"), nil, nil
			release.Purchases = receipt.AppendPurchases(nil, []receipt.Purchase{{Series: "1.a.0", Day: days.First, Cost: tenthRho}})
			b.reply(id, release, nil)
		}
		b.restore(0, 0, writtenOff)
		if report := verifyBoth(t, evidence{export: b.export(), answers: b.answers, key: publicOf(key)}, codes...); len(report.NotSeen) > 0 {
			t.Errorf("not seen: %q", report.NotSeen)
		}
	}
}

func TestAForgottenPurchaseCountsOnceWhateverElseShowsIt(t *testing.T) {
	for _, byReceipt := range []bool{true, false} {
		b := newBooks(t, epsilonCap(t))
		days, ada := day.Range{First: weekOn(0).First, Last: weekOn(0).First}, b.analyst
		b.analyst.id, b.analyst.name = buyer, budget.BuyerName
		release := b.answer(receipt.PurchaseID("1.a.0", days.First), days, privacy.Ask{Rho: "0.1"})
		var earlier string
		if b.analyst = ada; !byReceipt {
			earlier, b.answers = b.export(), nil
		}
		release.Cost, release.Noise, release.Nonce, release.Plan = 0, []byte("[]"), nil, nil
		release.Purchases = receipt.AppendPurchases(nil, []receipt.Purchase{{Series: "1.a.0", Day: days.First, Cost: tenthRho}})
		b.reply("free", release, nil)
		b.restore(0, 0, tenthRho)
		verifyBoth(t, evidence{export: b.export(), earlier: earlier, answers: b.answers})
	}
}

func TestAForgottenJobMayLieUnderACounterThatALaterChargeFolds(t *testing.T) {
	b := newBooks(t, epsilonCap(t))
	b.answerOnValue("kept", 1)
	b.answerOnValue("forgotten", 2)
	for shard := range shardCount {
		b.restore(shard, 1, tenthRho/2)
	}
	b.answer("later", loaded, privacy.Ask{Rho: "0.001"})
	verifyBoth(t, evidence{export: b.export(), answers: b.answers})
}

// verifyBoth also requires that the verifiers agree.
func TestNoRandomForgeryPassesEitherVerifier(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		random, b := rand.New(rand.NewPCG(seed, 1)), usualBooks(t)
		earlier, export := b.export(), b.export
		log := &b.logs[random.IntN(shardCount)]
		switch at := random.IntN(len(*log)); random.IntN(4) {
		case 0:
			b.setCap(privacy.Cap{Rho: b.limit.Rho + 1 + privacy.Rho(random.Int64N(int64(b.limit.Rho)))})
		case 1:
			*log = slices.Delete(*log, at, at+1)
		case 2:
			(*log)[at].Cost -= 1 + privacy.Rho(random.Int64N(int64((*log)[at].Cost-1)))
		case 3:
			*log = []ledger.Charge{}
		}
		if random.IntN(2) == 0 {
			b.changes, export = b.changes[:len(b.changes)-1], b.unconfirmedExport
		}
		verifyBoth(t, evidence{export: export(), earlier: earlier, answers: b.answers}, CodeRolledBack)
	}
}

func TestAWriteOffMustPayForAForgottenPurchaseThatWasBoughtAgain(t *testing.T) {
	for writtenOff, codes := range map[privacy.Rho][]string{0: {CodeTwoAnswers}, tenthRho - 1: {CodeMissingCharge}, tenthRho: nil} {
		b := newBooks(t, epsilonCap(t))
		days := day.Range{First: weekOn(0).First, Last: weekOn(0).First}
		release := b.release(days, privacy.Ask{Rho: "0.1"})
		release.Cost, release.Noise, release.Nonce, release.Plan = 0, []byte("[]"), nil, nil
		release.Purchases = receipt.AppendPurchases(nil, []receipt.Purchase{{Series: "1.a.0", Day: days.First, Cost: tenthRho}})
		b.reply("free", release, nil)
		b.restore(0, 0, writtenOff)
		ada := b.analyst
		b.analyst.id, b.analyst.name = buyer, budget.BuyerName
		b.answer(receipt.PurchaseID("1.a.0", days.First), days, privacy.Ask{Rho: "0.1"})
		b.analyst = ada
		verifyBoth(t, evidence{export: b.export(), answers: b.answers, key: publicOf(key)}, codes...)
	}
}

func TestALostUsersJobIsNotTheirSuccessors(t *testing.T) {
	b := newBooks(t, epsilonCap(t))
	b.answer("job", loaded, privacy.Ask{Rho: "0.1"})
	answers, lost := b.answers, ledger.TaggedAnalyst(b.analyst.id, 7)
	b.analyst.id = lost
	b.answer("job", loaded, privacy.Ask{Rho: "0.1"})
	marked := func() evidence {
		var text strings.Builder
		export := b.build()
		export.IsLostUser = func(analyst uint32) bool { return analyst == lost }
		must(t, export.Write(&text, b.key))
		return evidence{export: text.String(), answers: answers}
	}
	verifyBoth(t, marked(), CodeBadCharge) // nothing was reported lost
	b.changes = append(b.changes, apitypes.Change{Version: uint64(len(b.changes) + 1), Kind: "report_loss", FoldsAll: true})
	verifyBoth(t, evidence{export: b.export(), answers: answers}, CodeDoubleCharge)
	if gaps := verifyBoth(t, marked()).NotSeen; !strings.Contains(strings.Join(gaps, " "), "whom the catalog has lost") {
		t.Errorf("not seen: %q", gaps)
	}
}
