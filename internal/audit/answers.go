package audit

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"sync"

	"ration/internal/audit/receipt"
	"ration/internal/canonical"
	"ration/internal/ledger"
	"ration/internal/privacy"
)

// verdict is what one line of the answers comes to by itself.
type verdict struct {
	opened  *receipt.Opened // nil if the line releases nothing or is not genuine
	problem Problem
	job     shortHash
}

// jobAtHome names a job for certain: an ID names one job at each home.
type jobAtHome struct {
	job  shortHash
	home uint16
}

func (v *verifier) readAnswers(answers io.Reader) error {
	counts := new(AnswerCounts)
	v.report.Answers = counts
	bySeal := sync.OnceValue(v.indexSeals)
	receipts := map[jobAtHome]shortHash{}
	answerOf := map[shortHash]shortHash{} // by seal
	reusedAt := map[shortHash]uint16{}
	judge := func(reader *canonical.Reader, text []byte) verdict { return v.judge(reader, text, bySeal) }
	err := eachLine(answers, judge, func(number int, _ []byte, judged *verdict) bool {
		opened := judged.opened
		switch {
		case judged.problem.Code != "":
			v.fail(judged.problem.Code, "line %d of the answers: %s", number, judged.problem.Message)
			return true
		case opened == nil:
			counts.NotAnswers++
			return true
		case opened.Release.Dataset != v.dataset:
			counts.OtherDatasets++
			return true
		}
		name, home := JobName{opened.Analyst, opened.Job}, ledger.Home(opened.Release.Days, v.shards)
		key, signature := jobAtHome{judged.job, uint16(home)}, shorten(opened.Signature)
		earlier, seen := receipts[key]
		charged, chargedHere := v.chargedAt(judged.job, home)
		seal, answer := shorten(opened.Seal[:]), shorten(opened.Release.AnswerSHA256[:])
		if first, shown := answerOf[seal]; shown && first != answer {
			v.fail(CodeTwoAnswers, "line %d of the answers: the charge behind %s has paid for two different answers", number, name)
			return true
		}
		answerOf[seal] = answer
		switch {
		case seen && earlier == signature:
			counts.Repeated++
			return true
		case seen || opened.Charge == nil && chargedHere:
			v.fail(CodeTwoAnswers, "line %d of the answers: %s was given two different answers", number, name)
			return true
		case opened.Charge != nil:
			counts.Charged++
		default:
			counts.Reused++
			if other, reused := reusedAt[judged.job]; charged || reused && other != key.home {
				v.shared[name] = true
			}
			reusedAt[judged.job] = key.home
		}
		receipts[key] = signature
		return true
	})
	counts.JobsWithout = v.report.Jobs - counts.Charged
	return err
}

// indexSeals finds the payments for each release. Equal releases can be paid
// for more than once, and any that is whole will do.
func (v *verifier) indexSeals() map[shortHash]*payment {
	bySeal := map[shortHash]*payment{}
	for _, log := range v.paid {
		for i := range log {
			if p := &log[i]; v.isPaid(p) {
				bySeal[p.seal] = p
			}
		}
	}
	return bySeal
}

// isPaid reports whether every block of a job has its charge. A hold whose
// home has charged is one: it can only turn into spend.
func (v *verifier) isPaid(p *payment) bool { return p.attempt < 0 || v.isWhole(&v.attempts[p.attempt]) }

// judge runs on many goroutines, and changes nothing.
func (v *verifier) judge(reader *canonical.Reader, text []byte, bySeal func() map[shortHash]*payment) verdict {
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
	const orLater = "Either the ledger lost it, or the answer came after the export began: export again to tell"
	fail := func(code, format string, args ...any) verdict {
		return verdict{problem: Problem{code, JobName{opened.Analyst, opened.Job}.String() + " " + fmt.Sprintf(format, args...)}}
	}
	release, place := opened.Release, opened.Charge
	if price := privacy.Price(v.schema.Cap, opened.Noises); price > release.Cost {
		return fail(CodeUnderpriced, "paid %s for noise that costs %s", release.Cost, price)
	}
	job, seal := jobKey(v.ids[opened.Analyst], opened.Job), shorten(opened.Seal[:])
	var p *payment
	switch {
	case place == nil:
		if p = bySeal()[seal]; p == nil {
			return fail(CodeMissingCharge, "reuses an answer whose charge is not in the export. %s", orLater)
		}
	case place.Shard >= v.shards:
		return fail(CodeMissingCharge, "was charged by shard %d, which is not in the export", place.Shard)
	case place.Charges > v.heads[place.Shard].length:
		return fail(CodeRolledBack, "is charge %d of shard %d, whose log ends at %d. %s", place.Charges, place.Shard, v.heads[place.Shard].length, orLater)
	default:
		switch p = v.paymentAt(place.Shard, place.Charges); {
		case p == nil || p.job != job || p.seal != seal:
			return fail(CodeMissingCharge, "should be charge %d of shard %d, but that is for something else", place.Charges, place.Shard)
		case p.cost == release.Cost && p.chain != shorten(place.Chain):
			return fail(CodeRolledBack, "shows that the first %d charges of shard %d were different when it was answered", place.Charges, place.Shard)
		case !v.isPaid(p):
			return fail(CodeMissingCharge, "lacks its charge on some of %s. %s", release.Days, orLater)
		}
	}
	if p.cost != release.Cost || p.days != release.Days {
		return fail(CodeUnequalCharges, "has a receipt for %s on %s, and a charge of %s on %s", release.Cost, release.Days, p.cost, p.days)
	}
	if days, loaded := v.loads[release.DataVersion]; v.ids[opened.Analyst] == 0 || !loaded || days.Intersect(release.Days).Len() == 0 {
		return fail(CodeRolledBack, "is by a user or on a load that is not in the catalog. %s", orLater)
	}
	return verdict{opened: opened, job: job}
}
