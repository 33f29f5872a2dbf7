package audit

import (
	"cmp"
	"maps"
	"slices"

	"ration/internal/day"
	"ration/internal/ledger"
)

// jobs joins the shards' charges into jobs.
type jobs struct {
	parts    sorter
	mentions sorter
	sealUses sorter // empty unless there is evidence from outside the export
	record   fields // room to write one

	// onPayment, if set, is told of each home's charge.
	onPayment func(mention)
	// committed counts each job once on all its days, whichever shards show it.
	committed totals
	meter     meter            // of committed
	lost      totals           // what other evidence shows to have been spent beyond that
	shared    map[JobName]bool // IDs that name more than one request
}

func newJobs(limits sortLimits) jobs {
	return jobs{
		parts: sorter{limits: limits}, mentions: sorter{limits: limits}, sealUses: sorter{limits: limits},
		committed: totals{}, meter: meter{}, lost: totals{}, shared: map[JobName]bool{},
	}
}

// sortError is not nil once a sorter has lost records, after which no finding can be trusted.
func (j *jobs) sortError() error { return cmp.Or(j.parts.err, j.mentions.err, j.sealUses.err) }

func (j *jobs) close() {
	j.parts.close()
	j.mentions.close()
	j.sealUses.close()
}

func (v *verifier) addCharge(charge ledger.Charge) {
	s, agreed := v.shard, v.termsOf(charge)
	var payment mention
	if charge.Seal != nil {
		payment = mention{
			job: jobAtHome{charge.Analyst, charge.ID, charge.Home}, line: fromLedger, terms: agreed,
			seal: shorten(charge.Seal), position: s.at.length, chain: shorten(s.at.chain[:]), project: v.projects.nameOf(charge.Project),
		}
		copy(payment.answer[:], charge.Mark)
	}
	if v.shardsOf(agreed.paying()) == 1 {
		v.commit(agreed)
		v.pay(payment, true)
		return
	}
	p := v.partOf(charge)
	p.charged, p.settled = true, s.at.length <= s.settled
	if charge.Seal != nil {
		p.payment = payment.append(nil)
	}
	v.addPart(p)
}

func (v *verifier) partOf(c ledger.Charge) part {
	return part{
		attempt: attemptName{c.Home, c.Term, c.Sequence}, shard: uint32(v.shard.index),
		analyst: c.Analyst, project: c.Project, terms: v.termsOf(c),
	}
}

func (v *verifier) addPart(p part) {
	v.record = p.append(v.record[:0])
	v.parts.add(v.record)
}

func (v *verifier) addMention(m mention) {
	v.record = m.append(v.record[:0])
	v.mentions.add(v.record)
}

func (v *verifier) addSealUse(u sealUse) {
	v.record = u.append(v.record[:0])
	v.sealUses.add(v.record)
}

func (v *verifier) commit(job terms) {
	v.report.Jobs++
	v.countSpend(job)
}

// countSpend counts a job against the cap and the patient share.
func (v *verifier) countSpend(job terms) {
	v.meter.add(&v.folds, job, v.committed)
	v.share.spent.addWide(job)
}

// pay notes a home's charge. A hold on another shard counts towards a whole one: it can only turn into spend.
func (v *verifier) pay(payment mention, whole bool) {
	payment.whole = whole
	v.addMention(payment)
	if v.onPayment != nil {
		v.onPayment(payment)
	}
}

// attempt gathers the parts of a job that spans shards.
type attempt struct {
	first   part
	shards  []uint32 // one for each part
	charged int
	settled bool
	payment *mention // nil until the home's charge is among the parts
}

// closeJobs joins the parts, and adds the fees to what the jobs have spent.
func (v *verifier) closeJobs() {
	var a attempt
	for record := range v.parts.drain {
		p := readPart(record)
		if len(a.shards) == 0 || p.attempt != a.first.attempt {
			v.closeAttempt(a)
			a = attempt{first: p, shards: a.shards[:0]}
		}
		v.join(&a, p)
	}
	v.closeAttempt(a)
	for d, fee := range v.fees {
		v.committed.add(day.Range{First: d, Last: d}, fee)
	}
}

// checkSpend holds each day to its cap. What the ledger lost was still released, so it counts.
func (v *verifier) checkSpend() {
	spent, lost, limit := v.committed.byDay(), v.lost.byDay(), v.schema.DayCap()
	for _, d := range slices.Sorted(maps.Keys(spent)) {
		switch {
		case spent[d] <= limit:
		case lost[d] == 0:
			v.fail(CodeOverCap, "the jobs on %s cost %s in all, over its cap of %s", d, spent[d], limit)
		default:
			v.fail(CodeOverCap, "the jobs on %s cost %s in all, over its cap of %s. The ledger lacks %s of that", d, spent[d], limit, lost[d])
		}
	}
}

func (v *verifier) join(a *attempt, p part) {
	analyst := v.userName(a.first.analyst)
	if len(a.shards) > 0 && a.shards[len(a.shards)-1] == p.shard {
		v.fail(CodeDoubleCharge, "shard %d charges twice for a job of %s on %s", p.shard, analyst, a.first.days)
	}
	if p.terms != a.first.terms || p.analyst != a.first.analyst {
		v.fail(CodeUnequalCharges, "shard %d has a job of %s at %s, and shard %d has it as one of %s at %s",
			a.first.shard, analyst, a.first.terms, p.shard, v.userName(p.analyst), p.terms)
	}
	if p.project != a.first.project {
		v.fail(CodeUnequalCharges, "shards %d and %d charge a job of %s at %s to different projects", a.first.shard, p.shard, analyst, p.terms)
	}
	a.shards, a.settled = append(a.shards, p.shard), a.settled || p.settled
	if p.charged {
		a.charged++
	}
	if len(p.payment) > 0 {
		a.payment = new(readMention(p.payment))
	}
}

func (v *verifier) closeAttempt(a attempt) {
	if len(a.shards) == 0 {
		return
	}
	if v.unseen.days[a.first.days.Last] {
		v.unseen.shown.addJob(a.first.terms)
	}
	if v.isHomeless(a) {
		v.countHomeless(a)
		return
	}
	if a.charged == 0 {
		v.report.UndecidedJobs++
		return
	}
	v.commit(a.first.terms)
	if v.unseen.days[a.first.days.Last] {
		v.unseen.chargedBase.addBase(a.first.terms)
	}
	shards := v.shardsOf(a.first.paying())
	whole := a.payment != nil && len(a.shards) >= shards
	if !whole {
		unseen := v.unseenShards(a.first.paying())
		homeIsUnseen := unseen[ledger.Home(a.first.days, v.shards)]
		whole = (a.payment != nil || homeIsUnseen) && (len(a.shards) >= shards-len(unseen) || a.settled && v.excuseMissingParts(a))
		if homeIsUnseen {
			v.report.JobsOfUnseenHomes++
		}
	}
	if a.payment != nil {
		v.pay(*a.payment, whole)
	}
	switch {
	case whole:
	case a.settled:
		v.fail(CodeMissingCharge, "a job of %s at %s is charged by only %d of its %d shards",
			v.userName(a.first.analyst), a.first.terms, a.charged, shards)
	default:
		v.report.JobsDuringExport++
	}
}

// jobSoFar is what the earlier mentions of one job have said.
type jobSoFar struct {
	job      jobAtHome
	payment  mention
	charged  bool
	receipt  mention
	answered bool
}

func (s *jobSoFar) noteReceipt(m mention) {
	if s.receipt.signature == (shortHash{}) {
		s.receipt, s.answered = m, true
	}
}

// isRepeatedBy reports whether a receipt says what the job's earlier ones do. A free job's receipt with no answer
// may name only the paid answer that it took: release 0.6.0 gave auditors those for answers to which it added a note.
// Such a mention has no signature.
func (s *jobSoFar) isRepeatedBy(m mention) bool {
	if first := s.receipt; first.signature == (shortHash{}) || m.signature == (shortHash{}) {
		return first.reuse && m.reuse && first.seal == m.seal && first.request == m.request
	}
	return s.receipt.signature == m.signature
}

// checkMentions requires each job to have at most one charge and one receipt, and those to agree.
func (v *verifier) checkMentions() {
	var seen jobSoFar               // no analyst has the number 0, so this is no job
	homes := map[shortHash]uint32{} // of the requests that were answered under its ID
	for record := range v.mentions.drain {
		m := readMention(record)
		if m.job != seen.job {
			if m.job.analyst == seen.job.analyst && m.job.id == seen.job.id {
				v.shared[v.nameOf(m.job)] = true
			} else {
				clear(homes)
			}
			seen = jobSoFar{job: m.job}
		}
		switch {
		case m.line != fromLedger:
			v.checkReceipt(&seen, m)
			v.checkOneHome(homes, m)
		case seen.charged:
			v.fail(CodeDoubleCharge, "%s is charged twice by shard %d", v.nameOf(m.job), m.job.home)
		default:
			seen.payment, seen.charged = m, true
		}
	}
}

// checkOneHome fails a retry that another shard took for a new job.
func (v *verifier) checkOneHome(homes map[shortHash]uint32, m mention) {
	if m.forgettable {
		return
	}
	if home, answered := homes[m.request]; answered && home != m.job.home {
		v.failAnswer(m.line, CodeTwoAnswers, "%s was answered by two shards for one request", v.nameOf(m.job))
	}
	homes[m.request] = m.job.home
}

func (v *verifier) nameOf(job jobAtHome) JobName { return JobName{v.userName(job.analyst), job.id} }
