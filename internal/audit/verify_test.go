package audit

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/privacy"
)

// In usualBooks, the wide job is second in shard 0's log and first in the
// others. Shard 2 is its home.
var wideAt = [shardCount]int{1, 0, 0}

func (b *books) remove(shard, at int) { b.logs[shard] = slices.Delete(b.logs[shard], at, at+1) }
func (b *books) repeat(shard, at int) { b.logs[shard] = append(b.logs[shard], b.logs[shard][at]) }

// Each forgery is done with the signing key, and keeps chains and totals right.
// The answers and the earlier export are given only where the fraud needs them to show.
var forgeries = []struct {
	name, code       string
	answers, earlier bool
	forge            func(*books)
}{
	{name: "one shard's part removed", code: CodeMissingCharge, forge: func(b *books) { b.remove(0, wideAt[0]) }},
	{name: "the home's part removed", code: CodeMissingCharge, forge: func(b *books) { b.remove(2, wideAt[2]) }},
	{name: "a part removed and passed off as under way", code: CodeMissingCharge, answers: true, forge: func(b *books) {
		b.remove(0, wideAt[0])
		for shard, log := range b.logs {
			b.late[shard] = len(log)
		}
	}},
	{name: "a whole job removed", code: CodeMissingCharge, answers: true, forge: func(b *books) { b.remove(0, 0) }},
	{name: "a charge whose answer is not shown rewritten", code: CodeRolledBack, answers: true, forge: func(b *books) {
		b.logs[2][0].Millis++
		b.answers = b.answers[4:5]
	}},
	{name: "the source of a reused answer removed", code: CodeMissingCharge, answers: true, forge: func(b *books) {
		for shard, at := range wideAt {
			b.remove(shard, at)
		}
		b.answers = b.answers[5:]
	}},
	{name: "one shard's part lowered", code: CodeUnequalCharges, forge: func(b *books) { b.logs[1][wideAt[1]].Cost-- }},
	{name: "a whole job lowered", code: CodeUnequalCharges, answers: true, forge: func(b *books) { b.logs[2][1].Cost-- }},
	{name: "a job lowered to nothing", code: CodeBadCharge, forge: func(b *books) { b.logs[2][1].Cost = 0 }},
	{name: "a job narrowed", code: CodeRolledBack, answers: true, forge: func(b *books) { b.logs[2][1].Days.First++ }},
	{name: "a job lowered with its receipt", code: CodeUnderpriced, answers: true, forge: func(b *books) {
		release := b.release(loaded, privacy.Ask{Rho: "0.01"})
		release.Cost--
		b.reply("cheap", release, b.charge("cheap", release))
	}},
	{name: "a Laplace job lowered with its receipt", code: CodeUnderpriced, answers: true, forge: func(b *books) {
		release := b.release(loaded, privacy.Ask{Epsilon: "0.5"})
		release.Cost -= 2
		b.reply("cheap", release, b.charge("cheap", release))
	}},
	{name: "a job doubled", code: CodeDoubleCharge, forge: func(b *books) { b.repeat(2, 1) }},
	{name: "one shard's part doubled", code: CodeDoubleCharge, forge: func(b *books) { b.repeat(0, wideAt[0]) }},
	{name: "a part doubled under a new attempt", code: CodeMissingCharge, forge: func(b *books) {
		b.repeat(0, wideAt[0])
		b.logs[0][3].Sequence = 99
	}},
	{name: "a retry charged again", code: CodeDoubleCharge, forge: func(b *books) { b.answer("wide \"é\"", loaded, privacy.Ask{Rho: "0.1"}) }},
	{name: "a part both charged and held", code: CodeDoubleCharge, forge: func(b *books) { b.holds[0] = []ledger.Charge{b.logs[0][wideAt[0]]} }},
	{name: "a part moved to another shard", code: CodeBadCharge, forge: func(b *books) { b.logs[2] = append(b.logs[2], b.logs[0][2]) }},
	{name: "a block over its cap", code: CodeOverCap, forge: func(b *books) { b.answer("greedy", weekOn(2), privacy.Ask{Rho: "1.1"}) }},
	{name: "a block over its cap by a job under way", code: CodeOverCap, forge: func(b *books) {
		b.answer("greedy", loaded, privacy.Ask{Rho: "1.1"})
		b.remove(2, 2)
		b.late = [shardCount]int{1, 1, 0}
	}},
	{name: "the cap raised past its epsilon", code: CodeWrongCap, forge: func(b *books) {
		b.limit.Rho += 10
		b.setCap(b.limit)
	}},
	{name: "the cap raised with its epsilon", code: CodeRolledBack, earlier: true, forge: func(b *books) {
		b.limit.Epsilon++
		b.setCap(b.limit)
	}},
	{name: "a second draw for one charge, given as a reuse", code: CodeTwoAnswers, answers: true, forge: func(b *books) {
		second := b.answer("first", weekOn(0), privacy.Ask{Rho: "0.01"})
		second.AnswerSHA256 = sha256.Sum256([]byte("{" + strings.Replace(answerText, "5.25", "5.5", 1) + "}"))
		b.reply("second", second, nil)
		b.answers[len(b.answers)-1] = strings.Replace(b.answers[len(b.answers)-1], "5.25", "5.5", 1)
	}},
	{name: "a draw on other data than its charge pinned", code: CodeMissingCharge, answers: true, forge: func(b *books) {
		shown := b.release(weekOn(0), privacy.Ask{Rho: "0.01"})
		paid := shown
		paid.DataVersion++
		b.reply("swapped", shown, b.charge("swapped", paid))
	}},
	{name: "an answer to another query, signed on an existing charge", code: CodeMissingCharge, answers: true, forge: func(b *books) {
		paid := b.release(weekOn(0), privacy.Ask{Rho: "0.01"})
		b.request = strings.Replace(requestText, "1 < 2", "1 > 2", 1)
		b.reply("swapped", paid, b.charge("swapped", paid))
	}},
	{name: "an answer by another plan, signed on an existing charge", code: CodeMissingCharge, answers: true, forge: func(b *books) {
		paid := b.release(weekOn(0), privacy.Ask{Rho: "0.01"})
		shown := paid
		shown.Plan = []byte("some other plan.")
		b.reply("swapped", shown, b.charge("swapped", paid))
	}},
	{name: "a second draw shown without the stored one", code: CodeTwoAnswers, answers: true, forge: func(b *books) {
		shown := b.release(loaded, privacy.Ask{Rho: "0.01"})
		stored := shown
		stored.AnswerSHA256[0]++
		b.reply("swapped", shown, b.charge("swapped", stored))
	}},
	{name: "a stored answer replaced", code: CodeTwoAnswers, earlier: true, forge: func(b *books) { b.logs[2][0].Mark[0]++ }},
	{name: "an answer of format 1 altered and signed again", code: CodeMissingCharge, answers: true, forge: func(b *books) {
		paid := b.release(weekOn(0), privacy.Ask{Rho: "0.01"})
		paid.Nonce = nil
		shown := paid
		paid.AnswerSHA256[0]++
		b.reply("swapped", shown, b.charge("swapped", paid))
	}},
	{name: "an answer released with no charge", code: CodeMissingCharge, answers: true, forge: func(b *books) {
		b.reply("free", b.release(weekOn(0), privacy.Ask{Rho: "0.01"}), nil)
	}},
	{name: "a retry given another answer", code: CodeTwoAnswers, answers: true, forge: func(b *books) {
		b.reply("last", b.answer("other", weekOn(2), privacy.Ask{Rho: "0.01"}), nil)
	}},
	{name: "rolled back, by the answers", code: CodeRolledBack, answers: true, forge: func(b *books) { b.remove(2, 1) }},
	{name: "rolled back, by an earlier export", code: CodeRolledBack, earlier: true, forge: func(b *books) { b.remove(2, 1) }},
	{name: "rolled back and grown again, by the answers", code: CodeMissingCharge, answers: true, forge: regrow},
	{name: "rolled back and grown again, by an earlier export", code: CodeRolledBack, earlier: true, forge: regrow},
	{name: "one shard rolled back", code: CodeMissingCharge, forge: func(b *books) { b.logs[0] = b.logs[0][:1] }},
	{name: "the catalog rolled back", code: CodeRolledBack, earlier: true, forge: func(b *books) { b.changes = b.changes[:4] }},
	{name: "a change rewritten", code: CodeRolledBack, earlier: true, forge: func(b *books) { b.changes[3].Actor = "ada" }},
	{name: "a change removed", code: CodeMalformed, forge: func(b *books) { b.changes = slices.Delete(b.changes, 1, 2) }},
	{name: "another key, by the answers", code: CodeBadReceipt, answers: true, forge: func(b *books) { b.key = strangers }},
	{name: "another key, by an earlier export", code: CodeBadEarlier, earlier: true, forge: func(b *books) { b.key = strangers }},
}

func regrow(b *books) {
	b.remove(2, 1)
	b.charge("since", b.release(weekOn(2), privacy.Ask{Rho: "0.2"}))
}

func TestForgeriesAreRejected(t *testing.T) {
	for _, forgery := range forgeries {
		t.Run(forgery.name, func(t *testing.T) {
			t.Parallel()
			var e evidence
			b := usualBooks(t)
			if forgery.earlier {
				e.earlier = b.export()
			}
			forgery.forge(b)
			if e.export = b.export(); forgery.answers {
				e.answers = b.answers
			}
			verifyBoth(t, e, forgery.code)
		})
	}
}

func TestPlainEditsAreRejected(t *testing.T) {
	export := usualBooks(t).export()
	lines := slices.Collect(strings.Lines(export))
	lineWith := func(text string) string {
		return lines[slices.IndexFunc(lines, func(line string) bool { return strings.Contains(line, text) })]
	}
	charge, block, end := lineWith(`"job":"last"`), lineWith(`"spent":"0.3"`), lines[len(lines)-1]
	for name, edit := range map[string]struct {
		old, new string
		codes    []string
	}{
		"charge removed":   {charge, "", []string{CodeBadSignature, CodeBrokenChain, CodeWrongTotal}},
		"charge lowered":   {`"cost":"0.2"`, `"cost":"0.1"`, []string{CodeBadSignature, CodeBrokenChain, CodeWrongTotal}},
		"charge doubled":   {charge, charge + charge, []string{CodeBadSignature, CodeBrokenChain, CodeDoubleCharge}},
		"block over cap":   {`"spent":"0.3"`, `"spent":"1.4"`, []string{CodeBadSignature, CodeOverCap}},
		"block removed":    {block, "", []string{CodeBadSignature, CodeWrongTotal}},
		"block's cap":      {block, strings.Replace(block, `"cap":"1`, `"cap":"2`, 1), []string{CodeBadSignature, CodeWrongCap}},
		"change altered":   {"revoke_tokens", "add_token", []string{CodeBadSignature}},
		"shard removed":    {lineWith(`"shard":1`), "", []string{CodeMalformed}},
		"end removed":      {end, "", []string{CodeIncomplete}},
		"cut within line":  {end, end[:40], []string{CodeMalformed}},
		"line after end":   {end, end + charge, []string{CodeMalformed}},
		"key given twice":  {`"cost":"0.2"`, `"cost":"0.2","cost":"0.1"`, []string{CodeMalformed}},
		"a newer format":   {`"format":4`, `"format":8`, []string{CodeMalformed}},
		"a short mark":     {`"mark":"`, `"mark":"00`, []string{CodeMalformed}},
		"everything gone":  {export, "", []string{CodeIncomplete}},
		"signed by others": {end, endLine(digestOf(export[:len(export)-len(end)]), strangers), []string{CodeBadSignature}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			verifyBoth(t, evidence{export: strings.Replace(export, edit.old, edit.new, 1)}, edit.codes...)
		})
	}
}

func TestExportsOfEarlierFormatsVerify(t *testing.T) {
	b := usualBooks(t)
	current := b.export()
	unmarked := regexp.MustCompile(`,"mark":"\w+"`).ReplaceAllString(current[:strings.Index(current, `{"type":"end"`)], "")
	for _, format := range []string{`"format":1`, `"format":2`} {
		old := strings.Replace(unmarked, `"format":3`, format, 1)
		old += endLine(digestOf(old), key)
		if report := verifyBoth(t, evidence{export: old, answers: b.answers}); report.Answers.Unmarked != 5 {
			t.Errorf("got %+v", report.Answers)
		}
		verifyBoth(t, evidence{export: current, earlier: old, answers: b.answers})
	}
}

func digestOf(text string) []byte {
	digest := sha256.Sum256([]byte(text))
	return digest[:]
}

func TestAnOldExportIsRejectedByWhatCameSince(t *testing.T) {
	b := usualBooks(t)
	old := b.export()
	b.answer("since", loaded, privacy.Ask{Rho: "0.1"})
	verifyBoth(t, evidence{export: b.export(), earlier: old, answers: b.answers, key: key.Public().(ed25519.PublicKey)})
	verifyBoth(t, evidence{export: old, answers: b.answers}, CodeRolledBack)
	verifyBoth(t, evidence{export: old, earlier: b.export()}, CodeRolledBack)
	verifyBoth(t, evidence{export: old, earlier: old[:len(old)/2]}, CodeBadEarlier)
	verifyBoth(t, evidence{export: old, key: strangers.Public().(ed25519.PublicKey)}, CodeWrongKey)
}

func FuzzVerify(f *testing.F) {
	b := usualBooks(f)
	export := b.export()
	f.Add(export, strings.Join(b.answers, "\n"))
	f.Fuzz(func(t *testing.T, edited, answers string) {
		report, err := Verify(strings.NewReader(edited), Options{Answers: []AnswerFile{{"answers", strings.NewReader(answers)}}, Earlier: strings.NewReader(export)})
		must(t, err)
		if signed := export[:strings.Index(export, `{"type":"end"`)]; report.Valid && !strings.HasPrefix(edited, signed) {
			t.Error("an edited export verifies")
		}
	})
}

func BenchmarkVerify(b *testing.B) {
	const jobs = 20_000
	books := newBooks(b, epsilonCap(b))
	for i := range jobs {
		books.answer(fmt.Sprint("job", i), day.Range{First: day.Day(i % 70), Last: day.Day(i%70 + 13)}, privacy.Ask{Rho: "0.000001"})
	}
	export, answers := books.export(), strings.Join(books.answers, "\n")
	for name, answers := range map[string]string{"export": "", "answers": answers} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				var options Options
				if answers != "" {
					options.Answers = []AnswerFile{{"answers", strings.NewReader(answers)}}
				}
				if report, err := Verify(strings.NewReader(export), options); err != nil || !report.Valid {
					b.Fatal(report, err)
				}
			}
			b.ReportMetric(float64(b.N)*jobs/b.Elapsed().Seconds(), "jobs/s")
		})
	}
}
