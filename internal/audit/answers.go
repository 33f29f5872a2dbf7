package audit

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"ration/internal/audit/receipt"
	"ration/internal/canonical"
	"ration/internal/ledger"
	"ration/internal/privacy"
)

const orLater = "Either the ledger lost it, or the answer came after the export began: export again to tell"

// verdict is what one line of the answers comes to without the charges.
type verdict struct {
	opened    *receipt.Opened // nil if the line releases nothing or is not genuine
	problem   Problem
	forgotten []forgottenPurchase
}

// answerLines numbers the lines of all the files of answers through.
type answerLines struct {
	fileNames   []string
	linesBefore []uint64 // each file
	lines       uint64
}

// readAnswers checks each reply by itself, and sorts its receipt in with the charges.
func (v *verifier) readAnswers(file AnswerFile) error {
	if v.report.Answers == nil {
		v.report.Answers = new(AnswerCounts)
	}
	v.fileNames, v.linesBefore = append(v.fileNames, file.Name), append(v.linesBefore, v.lines)
	checked := false
	err := eachLine(file, v.judgeLine, func(_ int, _ []byte, verdicts *[]verdict) bool {
		v.lines++
		for _, judged := range *verdicts {
			checked = v.takeReply(judged) || checked
		}
		return v.sortError() == nil
	})
	if !checked {
		v.fail(CodeNoAnswers, "%s has no answer about %s, so it checks nothing", file.Name, v.dataset)
	}
	return err
}

// takeReply reports whether the reply says anything about this dataset.
func (v *verifier) takeReply(judged verdict) bool {
	counts, opened := v.report.Answers, judged.opened
	v.noteForgottenPurchases(judged.forgotten)
	switch {
	case judged.problem.Code != "":
		v.failAnswer(v.lines, judged.problem.Code, "%s", judged.problem.Message)
		if opened != nil && opened.Purchases == nil {
			v.addSealUse(v.sealUseOf(v.lines, opened))
		}
	case opened == nil:
		counts.NotAnswers++
		return false
	case opened.Release.Dataset != v.dataset:
		counts.OtherDatasets++
		return false
	case v.unseen.days[opened.Release.Days.Last]:
		counts.Unseen++
		v.addReceipt(v.lines, opened)
	default:
		if opened.Alone {
			counts.ReceiptsAlone++
		}
		v.addReceipt(v.lines, opened)
	}
	return true
}

func (v *verifier) failAnswer(line uint64, code, format string, args ...any) {
	next, _ := slices.BinarySearch(v.linesBefore, line)
	v.fail(code, "line %d of %s: %s", line-v.linesBefore[next-1], v.fileNames[next-1], fmt.Sprintf(format, args...))
}

// signedTerms returns the terms of a release.
func (v *verifier) signedTerms(release receipt.Release) terms {
	if release.Sliced.Slice != "" {
		release.Sliced.Version = release.CatalogVersion
	}
	return v.folds.termsOf(release.Days, release.Cost, release.Sliced, release.Wide)
}

func (v *verifier) sealUseOf(line uint64, opened *receipt.Opened) sealUse {
	release := opened.Release
	return sealUse{
		seal: shorten(opened.Seal[:]), line: line, terms: v.signedTerms(release),
		reuse: opened.Charge == nil, answer: ledger.AnswerMark(release.Nonce, release.PaidSHA256()), forgettable: v.mayBeForgotten(opened),
	}
}

func (v *verifier) addReceipt(line uint64, opened *receipt.Opened) {
	release, place, request := opened.Release, opened.Charge, sha256.Sum256(opened.Request)
	m := mention{
		job:  jobAtHome{v.ids[opened.Analyst], opened.Job, uint32(ledger.Home(release.Days, v.shards))},
		line: line, terms: v.signedTerms(release), seal: shorten(opened.Seal[:]),
		reuse: place == nil, signature: shorten(opened.Signature), request: shorten(request[:]), forgettable: v.mayBeForgotten(opened), project: opened.Project,
	}
	if m.reuse && opened.Alone && release.WholeSHA256 == nil && opened.Purchases == nil {
		m.signature = shortHash{}
	}
	if place != nil {
		m.job.home, m.position, m.chain = uint32(place.Shard), place.Charges, shorten(place.Chain)
	}
	if opened.Purchases == nil {
		v.addSealUse(v.sealUseOf(line, opened))
	}
	if m.job.analyst == buyer && m.forgettable {
		v.restores.purchases[forgottenPurchase{purchaseName{opened.Job, release.Days.First}, release.Cost}] = true
	}
	if m.job.analyst != 0 {
		v.addMention(m)
	}
	days, loaded := v.loads[release.DataVersion]
	if m.job.analyst == 0 || !loaded || days.Intersect(release.Days).Len() == 0 {
		v.failAnswer(line, CodeRolledBack, "%s is by a user or on a load that is not in the catalog. %s",
			JobName{opened.Analyst, opened.Job}, orLater)
	}
}

// sealSoFar is what the earlier uses of one seal have said.
type sealSoFar struct {
	seal         shortHash
	payment      terms
	counted      terms     // the most that is known to have been spent on it
	logged, paid bool      // by its home, and by all its shards
	answer       shortHash // zero until a charge or a receipt has named it
}

func (s *sealSoFar) contradicts(use sealUse) bool {
	return s.answer != use.answer && s.answer != shortHash{} && use.answer != shortHash{}
}

// checkSealUses requires each seal to have one answer, and a whole charge if it is
// reused. Equal releases can be paid for more than once, and any such charge will do.
func (v *verifier) checkSealUses() {
	var seen sealSoFar
	for record := range v.sealUses.drain {
		use := readSealUse(record)
		if use.seal != seen.seal {
			seen = sealSoFar{seal: use.seal}
		}
		switch {
		case use.line == fromLedger:
			seen.counted, seen.answer, seen.logged = use.terms, cmp.Or(seen.answer, use.answer), true
			if use.whole {
				seen.payment, seen.paid = use.terms, true
			}
		case use.line == fromEarlier && v.earlier == nil:
		case v.unseen.days[use.days.Last]:
			if seen.counted != use.terms {
				v.countUnseen(use.terms)
			}
			v.noteUnlogged(&seen, use)
		case !seen.logged && (use.forgettable || use.line == fromEarlier && v.lostEarlierHead(ledger.Home(use.days, v.shards))):
			v.countForgotten(&seen, use)
		case use.line != fromEarlier:
			v.countLost(&seen, use.terms)
			v.checkUse(&seen, use)
		default:
			v.countLost(&seen, use.terms)
			if seen.contradicts(use) {
				v.fail(CodeTwoAnswers, "a job at %s had another answer in the earlier export", use.terms)
			}
		}
	}
}

// noteUnlogged follows a use of a seal whose home's charge cannot be in the export.
func (v *verifier) noteUnlogged(seen *sealSoFar, use sealUse) {
	if seen.contradicts(use) {
		v.fail(CodeTwoAnswers, "one charge at %s has paid for two different answers", use.terms)
	}
	seen.counted, seen.answer = use.terms, cmp.Or(seen.answer, use.answer)
}

// countLost adds to the days' spend whatever a signed release cost beyond what is counted for it.
func (v *verifier) countLost(seen *sealSoFar, signed terms) {
	lost := signed
	if signed.days == seen.counted.days && signed.wide.Days == seen.counted.wide.Days {
		lost.wide.Cost = max(0, signed.wide.Cost-seen.counted.wide.Cost)
		lost.cost = max(signed.cost-seen.counted.cost, lost.wide.Cost)
	}
	if lost.cost > 0 {
		lost.sliced.Cost = min(lost.cost, signed.sliced.Cost)
		v.share.spent.addWide(lost)
		v.meter.add(&v.folds, lost, v.committed, v.lost)
		v.report.LostJobs++
		seen.counted = signed
	}
}

func (v *verifier) checkUse(seen *sealSoFar, use sealUse) {
	switch {
	case use.reuse && !seen.paid:
		v.failAnswer(use.line, CodeMissingCharge, "it reuses an answer whose charge is not in the export. %s", orLater)
	case use.reuse && use.terms != seen.payment:
		v.failAnswer(use.line, CodeUnequalCharges, "it has a receipt for %s, and a charge of %s", use.terms, seen.payment)
	case seen.contradicts(use):
		v.failAnswer(use.line, CodeTwoAnswers, "the charge behind it has paid for two different answers")
	default:
		if seen.answer == (shortHash{}) {
			v.report.Answers.Unmarked++
		}
		seen.answer = use.answer
	}
}

// checkReceipt compares a receipt with its job's charge, and with the job's receipts on earlier lines.
func (v *verifier) checkReceipt(seen *jobSoFar, m mention) {
	fail := func(code, format string, args ...any) {
		v.failAnswer(m.line, code, "%s %s", v.nameOf(m.job), fmt.Sprintf(format, args...))
	}
	paid, counts := seen.payment, v.report.Answers
	switch own := !m.reuse; {
	case v.unseen.days[m.days.Last]:
		if seen.answered && !seen.isRepeatedBy(m) {
			fail(CodeTwoAnswers, "was given two different answers")
		}
		seen.noteReceipt(m)
	case m.forgettable && m.reuse:
		counts.Reused++ // its home may have forgotten that, and answered the job again
	case m.forgettable && paid.seal != m.seal:
		counts.Forgotten++
	case own && (!seen.charged || paid.position != m.position || paid.seal != m.seal):
		fail(CodeMissingCharge, "should be charge %d of shard %d, but that is for something else", m.position, m.job.home)
	case own && paid.cost == m.cost && paid.chain != m.chain:
		fail(CodeRolledBack, "shows that the first %d charges of shard %d were different when it was answered",
			m.position, m.job.home)
	case own && !paid.whole:
		fail(CodeMissingCharge, "lacks its charge on some of %s. %s", m.days, orLater)
	case own && paid.terms != m.terms:
		fail(CodeUnequalCharges, "has a receipt for %s, and a charge of %s", m.terms, paid.terms)
	case own && paid.project != m.project && paid.project != lostProject:
		fail(CodeUnequalCharges, "has a receipt for the project %q, and a charge for %q", m.project, paid.project)
	case seen.answered && seen.isRepeatedBy(m):
		seen.noteReceipt(m)
		counts.Repeated++
	case seen.answered || m.reuse && seen.charged:
		fail(CodeTwoAnswers, "was given two different answers")
	case own:
		seen.noteReceipt(m)
		counts.Charged++
	default:
		seen.noteReceipt(m)
		counts.Reused++
	}
}

// joint is where one reply ends and the next begins. It cannot occur within JSON.
var joint = regexp.MustCompile(`\}\{"[a-z]`)

// judgeLine also takes raw replies that were joined, as they end in no newline.
func (v *verifier) judgeLine(reader *canonical.Reader, text []byte) (verdicts []verdict) {
	start := 0
	for _, at := range joint.FindAllIndex(text, -1) {
		verdicts, start = append(verdicts, v.judge(reader, text[start:at[0]+1])), at[0]+1
	}
	return append(verdicts, v.judge(reader, text[start:]))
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
	case opened != nil && !v.datasets[opened.Release.Dataset]:
		return verdict{problem: Problem{CodeRolledBack, fmt.Sprintf("it is about %q, which is not in the catalog. %s", opened.Release.Dataset, orLater)}}
	case opened == nil || opened.Release.Dataset != v.dataset:
		return verdict{opened: opened}
	}
	fail := func(code, format string, args ...any) verdict {
		name := JobName{opened.Analyst, opened.Job}
		return verdict{opened: opened, problem: Problem{code, name.String() + " " + fmt.Sprintf(format, args...)}}
	}
	if opened.Purchases != nil {
		code, fault, forgotten := v.faultOfPurchases(opened)
		if fault != "" {
			return fail(code, "%s", fault)
		}
		return verdict{opened: opened, forgotten: forgotten}
	}
	if v.projects.forbids(opened) {
		return fail(CodeNotInProject, "was charged to the project %q, which was not open to that analyst then", opened.Project)
	}
	place := opened.Charge
	if v.schema.Unit.ProtectsPatient() && slices.ContainsFunc(opened.Noises, func(n privacy.Noise) bool { return n.Days == 0 }) {
		return fail(CodeUnderpriced, "was priced for a patient-day, and the cap is a patient's")
	}
	price, paid := privacy.Price(v.schema.Cap, opened.Noises), opened.Release.Cost
	if wide := opened.Release.Wide; wide.Cost != 0 && price <= privacy.MaxRho {
		days := privacy.Rho(max(1, v.schema.Unit.WideDivisor()))
		price, paid = (price+days-1)/days, wide.Cost
	}
	if price > paid {
		return fail(CodeUnderpriced, "paid %s for noise that costs %s", paid, price)
	}
	if release := opened.Release; (terms{days: release.Days, wide: release.Wide}).missesADay() {
		return fail(CodeUnderpriced, "read %s, and its wide charge on %s is not on exactly the days within a year of those", release.Days, release.Wide.Days)
	}
	if release := opened.Release; release.Sliced.Slice != "" {
		fold := v.signedTerms(release).sliced.Version
		if _, isLoad := v.loads[fold]; isLoad && fold > release.DataVersion {
			return fail(CodeUnderpriced, "read rows from before load %d, and was charged on the counters of those after it", fold)
		}
	}
	switch {
	case place == nil:
	case place.Shard >= v.shards:
		return fail(CodeMissingCharge, "was charged by shard %d, which is not in the export", place.Shard)
	case place.Charges > v.heads[place.Shard].length && !v.unseen.days[opened.Release.Days.Last] && !v.mayBeForgotten(opened):
		return fail(CodeRolledBack, "is charge %d of shard %d, whose log ends at %d. %s",
			place.Charges, place.Shard, v.heads[place.Shard].length, orLater)
	}
	return verdict{opened: opened}
}
