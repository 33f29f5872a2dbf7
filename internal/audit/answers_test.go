package audit

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/audit/receipt"
	"ration/internal/privacy"
)

func TestAnswersMayBeRespelledRepeatedAndMixed(t *testing.T) {
	b, other := usualBooks(t), newBooks(t, privacy.Cap{Rho: privacy.One})
	other.dataset = "claims"
	b.changes = append(b.changes, apitypes.Change{Version: uint64(len(b.changes) + 1), Kind: "create_dataset", Dataset: other.dataset})
	other.answer("narrow", loaded, privacy.Ask{Rho: "0.5"})
	answers := append(b.answers[1:], other.answers[0], "", `{"id":"w","state":"waiting"}`, `{"state":"refused","reason":{}}`)
	spelling := strings.NewReplacer(`0.000001,`, `1e-06,`, `,3]`, `, 3.0 ]`, `5.25`, `5.2500000000000000`, "😀", `\ud83d\ude00`, `"format":1`, `"format": 1.0`, `"unit"`, `"notes":[],"unit"`)
	for _, answer := range b.answers[1:] {
		var generic any
		must(t, json.Unmarshal([]byte(answer), &generic))
		sorted, err := json.Marshal(generic)
		must(t, err)
		answers = append(answers, string(sorted)+"\r", spelling.Replace(answer))
	}
	report := verifyBoth(t, evidence{export: b.export(), answers: answers})
	if want := (AnswerCounts{Charged: 4, Reused: 1, Repeated: 10, OtherDatasets: 1, NotAnswers: 3, Unmarked: 1, JobsWithout: 1}); *report.Answers != want {
		t.Errorf("got %+v", report.Answers)
	}
}

func TestAlteredAnswersAreRejected(t *testing.T) {
	b := usualBooks(t)
	export, answer := b.export(), b.answers[4]
	for name, edit := range map[string]struct{ old, new, code string }{
		"value":           {`,3]`, `,4]`, CodeAlteredAnswer},
		"interval":        {`5.25`, `5.26`, CodeAlteredAnswer},
		"partial":         {`"partial":[1],`, ``, CodeAlteredAnswer},
		"id":              {`"id":"last"`, `"id":"first"`, CodeAlteredAnswer},
		"charged":         {`"charged":0.2`, `"charged":0.199999999999`, CodeAlteredAnswer},
		"days":            {`"from":"1970-02-26"`, `"from":"1970-02-27"`, CodeAlteredAnswer},
		"receipt's cost":  {`"cost":"0.2"`, `"cost":"0.1"`, CodeBadReceipt},
		"receipt's query": {`1 < 2`, `1 > 2`, CodeBadReceipt},
		"dataset":         {`"visits"`, `"claims"`, CodeBadReceipt},
		"no receipt":      {`"receipt"`, `"memo"`, CodeMalformed},
		"second rows":     {`"unit"`, `"rows":[],"unit"`, CodeMalformed},
		"cut short":       {answer, answer[:100], CodeMalformed},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			verifyBoth(t, evidence{export: export, answers: []string{strings.Replace(answer, edit.old, edit.new, 1)}}, edit.code)
		})
	}
}

func TestAReceiptIsCheckedWithoutItsAnswer(t *testing.T) {
	b := usualBooks(t)
	var receipts []string
	for _, answer := range b.answers {
		var reply struct{ Receipt json.RawMessage }
		must(t, json.Unmarshal([]byte(answer), &reply))
		receipts = append(receipts, `{"receipt":`+string(reply.Receipt)+`}`)
	}
	export := b.export()
	want := *verifyBoth(t, evidence{export: export, answers: b.answers}).Answers
	want.ReceiptsAlone = len(receipts)
	if got := *verifyBoth(t, evidence{export: export, answers: receipts}).Answers; got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
	cheaper := strings.Replace(receipts[4], `"cost":"0.2"`, `"cost":"0.1"`, 1)
	verifyBoth(t, evidence{export: export, answers: []string{cheaper}}, CodeBadReceipt)
	withRows := `{"id":"last","charged":0.2,"unit":"","rows":[[4]],` + receipts[4][1:]
	verifyBoth(t, evidence{export: export, answers: []string{withRows}}, CodeAlteredAnswer)
}

func TestEveryFileOfAnswersIsChecked(t *testing.T) {
	b, other := usualBooks(t), newBooks(t, privacy.Cap{Rho: privacy.One})
	other.dataset = "claims"
	b.changes = append(b.changes, apitypes.Change{Version: uint64(len(b.changes) + 1), Kind: "create_dataset", Dataset: other.dataset})
	other.answer("narrow", loaded, privacy.Ask{Rho: "0.5"})
	export, altered := b.export(), []string{b.answers[0], strings.Replace(b.answers[4], `,3]`, `,4]`, 1)}

	if report := verifyBoth(t, evidence{export: export, answers: b.answers[:2], moreAnswers: b.answers[2:]}); report.Answers.JobsWithout != 0 {
		t.Errorf("got %+v", report.Answers)
	}
	for place, e := range map[string]evidence{
		"line 2 of file 1": {export: export, answers: altered, moreAnswers: b.answers},
		"line 2 of file 2": {export: export, answers: b.answers, moreAnswers: altered},
	} {
		if report := verifyBoth(t, e, CodeAlteredAnswer); !strings.HasPrefix(report.Problems[0].Message, place) {
			t.Errorf("got %v, want %s", report.Problems, place)
		}
	}
	for _, useless := range [][]string{{}, {`{"id":"w","state":"waiting"}`}, other.answers} {
		verifyBoth(t, evidence{export: export, answers: useless, moreAnswers: b.answers}, CodeNoAnswers)
	}
	verifyBoth(t, evidence{export: export, answers: append(b.answers, `{"reply":`+altered[1]+`}`)}, CodeMalformed)
}

// Under a cap given as ρ, and under the smallest and largest (ε, δ), both
// verifiers must accept the price of whatever the planner can sell.
func TestHonestPricesAreAccepted(t *testing.T) {
	small, err := privacy.EpsilonCap(0.1, 1e-12)
	must(t, err)
	large, err := privacy.EpsilonCap(1e6, 0.01)
	must(t, err)
	for i, limit := range []privacy.Cap{{Rho: privacy.MaxRho - 1}, small, large, {Rho: privacy.MaxRho - 1}, epsilonCap(t), large} {
		b, total := newBooks(t, limit), privacy.Rho(0)
		if i >= 3 {
			b.protectPatients()
		}
		for _, amount := range []json.Number{"0.000001", "0.00003", "0.007", "0.5", "3", "777.123456789012", "123456.123456789012"} {
			for kind, ask := range []privacy.Ask{{Rho: amount}, {Epsilon: amount}, {Error: amount}} {
				cost, _, err := privacy.Calibrate(limit, ask, b.measures, privacy.TimePrice{})
				if err == nil && total+cost <= b.dayCap() {
					total += b.answer(fmt.Sprint(kind, "-", amount), loaded, ask).Cost
				}
			}
		}
		if report := verifyBoth(t, evidence{export: b.export(), answers: b.answers}); report.Answers.Charged < 4 {
			t.Errorf("only %d jobs fit %+v", report.Answers.Charged, limit)
		}
	}
}

func TestAPatientsJobMustPayForTheDaysThatMerge(t *testing.T) {
	for _, ask := range []privacy.Ask{{Rho: "0.001"}, {Epsilon: "0.01"}} {
		for _, claimedDays := range []int{0, 15} {
			b := newBooks(t, epsilonCap(t))
			b.protectPatients()
			release := b.release(loaded, ask)
			_, noises, err := privacy.Calibrate(b.limit, ask, b.measures, privacy.TimePrice{})
			must(t, err)
			noises[1].Days = claimedDays
			release.Noise = receipt.AppendNoise(nil, noises)
			b.reply("cheap", release, b.charge("cheap", release))
			verifyBoth(t, evidence{export: b.export(), answers: b.answers}, CodeUnderpriced)
		}
	}
}

func TestAnAnswerAboutADatasetThatWasNeverCreatedIsRejected(t *testing.T) {
	b := usualBooks(t)
	unpaid := b.release(weekOn(0), privacy.Ask{Rho: "0.1"})
	unpaid.Dataset = "vislts"
	b.reply("unpaid", unpaid, nil)
	verifyBoth(t, evidence{export: b.export(), answers: b.answers}, CodeRolledBack)
}

func TestDryRunsAreSkippedAndJoinedRepliesAreRead(t *testing.T) {
	b := usualBooks(t)
	dryRun := `{"id":"dry-run","state":"answered","columns":["}{"],"rows":[["}{"]],"charged":0}`
	report := verifyBoth(t, evidence{export: b.export(), answers: []string{dryRun + strings.Join(b.answers, "")}})
	if got := report.Answers; got.NotAnswers != 1 || got.Charged != 5 {
		t.Errorf("got %+v", got)
	}
}

func TestAFreeJobsReceiptAloneMayNameJustThePaidAnswer(t *testing.T) {
	b := usualBooks(t)
	paid := b.release(weekOn(1), privacy.Ask{Rho: "0.01"})
	noted := paid
	paid.AnswerSHA256 = sha256.Sum256([]byte("the answer without its note"))
	noted.WholeSHA256 = paid.AnswerSHA256[:]
	b.charge("paid", paid)
	b.reply("free", noted, nil)
	alone := func(release receipt.Release) string {
		signed := receipt.Receipt{Analyst: b.analyst.name, Job: "free", Release: release, Request: []byte(b.request)}
		return string(signed.AppendSigned([]byte(`{"receipt":`), b.key)) + "}"
	}
	plain := []string{alone(paid)}
	verifyBoth(t, evidence{export: b.export(), answers: b.answers, moreAnswers: plain})
	verifyBoth(t, evidence{export: b.export(), answers: plain, moreAnswers: b.answers})

	noted.AnswerSHA256[0]++
	verifyBoth(t, evidence{export: b.export(), answers: plain, moreAnswers: append(b.answers, alone(noted))}, CodeTwoAnswers)
	other := b.release(weekOn(1), privacy.Ask{Rho: "0.02"})
	b.charge("other", other)
	verifyBoth(t, evidence{export: b.export(), answers: b.answers, moreAnswers: []string{alone(other)}}, CodeTwoAnswers)
}
