package audit

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"ration/internal/privacy"
)

func TestAnswersMayBeRespelledRepeatedAndMixed(t *testing.T) {
	b, other := usualBooks(t), newBooks(t, privacy.Cap{Rho: privacy.One})
	other.dataset = "claims"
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
	if want := (AnswerCounts{Charged: 4, Reused: 1, Repeated: 10, OtherDatasets: 1, NotAnswers: 3, JobsWithout: 1}); *report.Answers != want {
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

// Under a cap given as ρ, and under the smallest and largest (ε, δ), both
// verifiers must accept the price of whatever the planner can sell.
func TestHonestPricesAreAccepted(t *testing.T) {
	small, err := privacy.EpsilonCap(0.1, 1e-12)
	must(t, err)
	large, err := privacy.EpsilonCap(1e6, 0.01)
	must(t, err)
	for _, limit := range []privacy.Cap{{Rho: privacy.MaxRho - 1}, small, large} {
		b, total := newBooks(t, limit), privacy.Rho(0)
		for _, amount := range []json.Number{"0.000001", "0.00003", "0.007", "0.5", "3", "777.123456789012", "123456.123456789012"} {
			for kind, ask := range []privacy.Ask{{Rho: amount}, {Epsilon: amount}, {Error: amount}} {
				cost, _, err := privacy.Calibrate(limit, ask, measures)
				if err == nil && total+cost <= limit.Rho {
					total += b.answer(fmt.Sprint(kind, "-", amount), loaded, ask).Cost
				}
			}
		}
		if report := verifyBoth(t, evidence{export: b.export(), answers: b.answers}); report.Answers.Charged < 4 {
			t.Errorf("only %d jobs fit %+v", report.Answers.Charged, limit)
		}
	}
}
