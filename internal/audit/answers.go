package audit

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"ration/internal/audit/receipt"
	"ration/internal/canonical"
	"ration/internal/ledger"
	"ration/internal/privacy"
)

const orLater = "Either the ledger lost it, or the answer came after the export began: export again to tell"

// verdict is what one line of the answers comes to without the charges.
type verdict struct {
	opened  *receipt.Opened // nil if the line releases nothing or is not genuine
	problem Problem
}

// readAnswers checks each reply by itself, and sorts its receipt in with the charges.
func (v *verifier) readAnswers(answers io.Reader) error {
	counts := new(AnswerCounts)
	v.report.Answers = counts
	return eachLine(answers, v.judge, func(number int, _ []byte, judged *verdict) bool {
		switch {
		case judged.problem.Code != "":
			v.failAnswer(uint64(number), judged.problem.Code, "%s", judged.problem.Message)
		case judged.opened == nil:
			counts.NotAnswers++
		case judged.opened.Release.Dataset != v.dataset:
			counts.OtherDatasets++
		default:
			v.addReceipt(uint64(number), judged.opened)
		}
		return v.sortError() == nil
	})
}

func (v *verifier) failAnswer(line uint64, code, format string, args ...any) {
	v.fail(code, "line %d of the answers: %s", line, fmt.Sprintf(format, args...))
}

func (v *verifier) addReceipt(line uint64, opened *receipt.Opened) {
	release, place := opened.Release, opened.Charge
	m := mention{
		job:  jobAtHome{v.ids[opened.Analyst], opened.Job, uint32(ledger.Home(release.Days, v.shards))},
		line: line, terms: terms{release.Days, release.Cost}, seal: shorten(opened.Seal[:]),
		reuse: place == nil, signature: shorten(opened.Signature),
	}
	if place != nil {
		m.job.home, m.position, m.chain = uint32(place.Shard), place.Charges, shorten(place.Chain)
	}
	v.addSealUse(sealUse{m.seal, line, m.terms, m.reuse, shorten(release.AnswerSHA256[:])})
	if m.job.analyst != 0 {
		v.addMention(m)
	}
	days, loaded := v.loads[release.DataVersion]
	if m.job.analyst == 0 || !loaded || days.Intersect(release.Days).Len() == 0 {
		v.failAnswer(line, CodeRolledBack, "%s is by a user or on a load that is not in the catalog. %s",
			JobName{opened.Analyst, opened.Job}, orLater)
	}
}

// checkSealUses requires each seal to have one answer, and a whole charge if it is
// reused. Equal releases can be paid for more than once, and any such charge will do.
func (v *verifier) checkSealUses() {
	var seal shortHash
	var paid, shown bool
	var payment terms
	var answer shortHash
	for record := range v.sealUses.drain {
		use := readSealUse(record)
		if use.seal != seal {
			seal, paid, shown = use.seal, false, false
		}
		switch {
		case use.line == fromLedger:
			payment, paid = use.terms, true
		case use.reuse && !paid:
			v.failAnswer(use.line, CodeMissingCharge, "it reuses an answer whose charge is not in the export. %s", orLater)
		case use.reuse && use.terms != payment:
			v.failAnswer(use.line, CodeUnequalCharges, "it has a receipt for %s, and a charge of %s", use.terms, payment)
		case shown && use.answer != answer:
			v.failAnswer(use.line, CodeTwoAnswers, "the charge behind it has paid for two different answers")
		default:
			answer, shown = use.answer, true
		}
	}
}

// checkReceipt compares a receipt with its job's charge, and with the job's receipts on earlier lines.
func (v *verifier) checkReceipt(seen *jobSoFar, m mention) {
	fail := func(code, format string, args ...any) {
		v.failAnswer(m.line, code, "%s %s", v.nameOf(m.job), fmt.Sprintf(format, args...))
	}
	paid, counts := seen.payment, v.report.Answers
	switch own := !m.reuse; {
	case own && (!seen.charged || paid.position != m.position || paid.seal != m.seal):
		fail(CodeMissingCharge, "should be charge %d of shard %d, but that is for something else", m.position, m.job.home)
	case own && paid.cost == m.cost && paid.chain != m.chain:
		fail(CodeRolledBack, "shows that the first %d charges of shard %d were different when it was answered",
			m.position, m.job.home)
	case own && !paid.whole:
		fail(CodeMissingCharge, "lacks its charge on some of %s. %s", m.days, orLater)
	case own && paid.terms != m.terms:
		fail(CodeUnequalCharges, "has a receipt for %s, and a charge of %s", m.terms, paid.terms)
	case seen.answered && seen.signature == m.signature:
		counts.Repeated++
	case seen.answered || m.reuse && seen.charged:
		fail(CodeTwoAnswers, "was given two different answers")
	case own:
		seen.signature, seen.answered = m.signature, true
		counts.Charged++
	default:
		seen.signature, seen.answered = m.signature, true
		counts.Reused++
	}
}

// judge runs on many goroutines, and changes nothing.
func (v *verifier) judge(reader *canonical.Reader, text []byte) verdict {
	if len(bytes.TrimSpace(text)) == 0 {
		return verdict{}
	}
	opened, err := receipt.Open(reader, text, v.keys)
	switch {
	case errors.Is(err, receipt.ErrSignature):
		return verdict{problem: Problem{CodeBadReceipt, err.Error()}}
	case errors.Is(err, receipt.ErrRetiredKey):
		return verdict{problem: Problem{CodeRetiredKey, err.Error()}}
	case errors.Is(err, receipt.ErrAltered):
		return verdict{problem: Problem{CodeAlteredAnswer, err.Error()}}
	case err != nil:
		return verdict{problem: Problem{CodeMalformed, err.Error()}}
	case opened == nil || opened.Release.Dataset != v.dataset:
		return verdict{opened: opened}
	}
	fail := func(code, format string, args ...any) verdict {
		name := JobName{opened.Analyst, opened.Job}
		return verdict{problem: Problem{code, name.String() + " " + fmt.Sprintf(format, args...)}}
	}
	release, place := opened.Release, opened.Charge
	if price := privacy.Price(v.schema.Cap, opened.Noises); price > release.Cost {
		return fail(CodeUnderpriced, "paid %s for noise that costs %s", release.Cost, price)
	}
	switch {
	case place == nil:
	case place.Shard >= v.shards:
		return fail(CodeMissingCharge, "was charged by shard %d, which is not in the export", place.Shard)
	case place.Charges > v.heads[place.Shard].length:
		return fail(CodeRolledBack, "is charge %d of shard %d, whose log ends at %d. %s",
			place.Charges, place.Shard, v.heads[place.Shard].length, orLater)
	}
	return verdict{opened: opened}
}
