package audit

import (
	"cmp"
	"maps"
	"slices"

	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/privacy"
)

// jobs joins the shards' charges into jobs.
type jobs struct {
	parts    sorter
	mentions sorter
	sealUses sorter // empty unless there are answers to check
	record   fields // room to write one

	hasAnswers bool
	// committed counts each job once on all its days, whichever shards show it.
	committed totals
	spent     map[day.Day]privacy.Rho // committed, once the export has ended
	shared    map[JobName]bool        // IDs that name more than one request
}

func newJobs(limits sortLimits) jobs {
	return jobs{
		parts: sorter{limits: limits}, mentions: sorter{limits: limits}, sealUses: sorter{limits: limits},
		committed: totals{}, shared: map[JobName]bool{},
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
	s, agreed := v.shard, terms{charge.Days, charge.Cost}
	var payment mention
	if charge.Seal != nil {
		payment = mention{
			job: jobAtHome{charge.Analyst, charge.ID, charge.Home}, line: fromLedger, terms: agreed,
			seal: shorten(charge.Seal), position: s.at.length, chain: shorten(s.at.chain[:]),
		}
	}
	if v.shardsOf(charge.Days) == 1 {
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
		analyst: c.Analyst, terms: terms{c.Days, c.Cost},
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
	v.committed.add(job.days, job.cost)
}

// pay notes a home's charge. A hold on another shard counts towards a whole one: it can only turn into spend.
func (v *verifier) pay(payment mention, whole bool) {
	payment.whole = whole
	v.addMention(payment)
	if whole && v.hasAnswers {
		v.addSealUse(sealUse{seal: payment.seal, line: fromLedger, terms: payment.terms})
	}
}

// attempt gathers the parts of a job that spans shards.
type attempt struct {
	first          part
	lastShard      uint32
	parts, charged int
	settled        bool
	payment        *mention // nil until the home's charge is among the parts
}

// closeJobs joins the parts, and checks what all jobs come to.
func (v *verifier) closeJobs() {
	var a attempt
	for record := range v.parts.drain {
		p := readPart(record)
		if a.parts == 0 || p.attempt != a.first.attempt {
			v.closeAttempt(a)
			a = attempt{first: p}
		}
		v.join(&a, p)
	}
	v.closeAttempt(a)
	v.spent = v.committed.byDay()
	for _, d := range slices.Sorted(maps.Keys(v.spent)) {
		if limit := v.schema.Cap.Rho; v.spent[d] > limit {
			v.fail(CodeOverCap, "the jobs on %s cost %s in all, over its cap of %s", d, v.spent[d], limit)
		}
	}
}

func (v *verifier) join(a *attempt, p part) {
	analyst := v.names[a.first.analyst-1]
	if a.parts > 0 && a.lastShard == p.shard {
		v.fail(CodeDoubleCharge, "shard %d charges twice for a job of %s on %s", p.shard, analyst, a.first.days)
	}
	if p.terms != a.first.terms || p.analyst != a.first.analyst {
		v.fail(CodeUnequalCharges, "shard %d has a job of %s at %s, and shard %d has it as one of %s at %s",
			a.first.shard, analyst, a.first.terms, p.shard, v.names[p.analyst-1], p.terms)
	}
	a.lastShard, a.parts, a.settled = p.shard, a.parts+1, a.settled || p.settled
	if p.charged {
		a.charged++
	}
	if len(p.payment) > 0 {
		a.payment = new(readMention(p.payment))
	}
}

func (v *verifier) closeAttempt(a attempt) {
	if a.parts == 0 {
		return
	}
	if a.charged == 0 {
		v.report.UndecidedJobs++
		return
	}
	v.commit(a.first.terms)
	shards := v.shardsOf(a.first.days)
	whole := a.payment != nil && a.parts >= shards
	if a.payment != nil {
		v.pay(*a.payment, whole)
	}
	switch {
	case whole:
	case a.settled:
		v.fail(CodeMissingCharge, "a job of %s at %s is charged by only %d of its %d shards",
			v.names[a.first.analyst-1], a.first.terms, a.charged, shards)
	default:
		v.report.JobsDuringExport++
	}
}

// jobSoFar is what the earlier mentions of one job have said.
type jobSoFar struct {
	job       jobAtHome
	payment   mention
	charged   bool
	signature shortHash
	answered  bool
}

// checkMentions requires each job to have at most one charge and one receipt, and those to agree.
func (v *verifier) checkMentions() {
	var seen jobSoFar // no analyst has the number 0, so this is no job
	for record := range v.mentions.drain {
		m := readMention(record)
		if m.job != seen.job {
			if m.job.analyst == seen.job.analyst && m.job.id == seen.job.id {
				v.shared[v.nameOf(m.job)] = true
			}
			seen = jobSoFar{job: m.job}
		}
		switch {
		case m.line != fromLedger:
			v.checkReceipt(&seen, m)
		case seen.charged:
			v.fail(CodeDoubleCharge, "%s is charged twice by shard %d", v.nameOf(m.job), m.job.home)
		default:
			seen.payment, seen.charged = m, true
		}
	}
}

func (v *verifier) nameOf(job jobAtHome) JobName { return JobName{v.names[job.analyst-1], job.id} }
