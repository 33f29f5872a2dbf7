package audit

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/privacy"
)

// shortHash is half of a SHA-256. It keeps millions of jobs in memory, and
// still takes 2^128 tries to match a given one.
type shortHash [16]byte

func shorten(hash []byte) shortHash { return shortHash(hash) }

func jobKey(analyst uint32, id string) shortHash {
	var buffer [160]byte
	hash := sha256.Sum256(append(binary.BigEndian.AppendUint32(buffer[:0], analyst), id...))
	return shorten(hash[:])
}

// jobs joins the shards' charges into jobs.
type jobs struct {
	paid     [][]payment // by home, in the order of its log
	attempts []attempt
	named    map[attemptName]int32 // indexes attempts
	// homes has the first home that charged each job ID, and otherHomes the rest.
	homes      map[shortHash]uint16
	otherHomes map[shortHash][]uint16
	// committed counts each job once on all its days, whichever shards show it.
	committed totals
	spent     map[day.Day]privacy.Rho // committed, once the export has ended
	shared    map[JobName]bool        // IDs that name more than one request
}

func newJobs() jobs {
	return jobs{
		named: map[attemptName]int32{}, homes: map[shortHash]uint16{}, otherHomes: map[shortHash][]uint16{},
		committed: totals{}, shared: map[JobName]bool{},
	}
}

// payment is the charge that a job's home logged.
type payment struct {
	position         uint64
	chain, seal, job shortHash
	days             day.Range
	cost             privacy.Rho
	attempt          int32 // -1 for a job within one shard
}

type attemptName struct {
	home           uint32
	term, sequence uint64
}

// attempt gathers the parts of a job that spans shards.
type attempt struct {
	days          day.Range
	cost          privacy.Rho
	analyst       uint32
	lastShard     int32
	charged, held uint16
	atHome        bool // the home's charge is among them
	settled       bool // so all its parts must be in the export
}

func (v *verifier) isWhole(a *attempt) bool {
	return a.atHome && int(a.charged+a.held) >= v.shardsOf(a.days)
}

func (v *verifier) addCharge(charge ledger.Charge, job shortHash) {
	s, index, first := v.shard, int32(-1), true
	if v.shardsOf(charge.Days) > 1 {
		index = v.attemptOf(charge)
		a := &v.attempts[index]
		first = a.charged == 0
		a.charged++
		a.atHome = a.atHome || charge.Seal != nil
		a.settled = a.settled || s.at.length <= s.settled
	}
	if first {
		v.report.Jobs++
		v.committed.add(charge.Days, charge.Cost)
	}
	if charge.Seal == nil {
		return
	}
	v.paid[s.index] = append(v.paid[s.index], payment{
		position: s.at.length, chain: shorten(s.at.chain[:]), seal: shorten(charge.Seal), job: job, days: charge.Days, cost: charge.Cost, attempt: index,
	})
	name := JobName{v.names[charge.Analyst-1], charge.ID}
	switch charged, here := v.chargedAt(job, s.index); {
	case here:
		v.fail(CodeDoubleCharge, "%s is charged twice by shard %d", name, s.index)
	case charged:
		v.otherHomes[job], v.shared[name] = append(v.otherHomes[job], uint16(s.index)), true
	default:
		v.homes[job] = uint16(s.index)
	}
}

// chargedAt reports whether any home has charged a job ID, and whether this one has.
func (v *verifier) chargedAt(job shortHash, home int) (anywhere, here bool) {
	first, anywhere := v.homes[job]
	return anywhere, anywhere && (int(first) == home || slices.Contains(v.otherHomes[job], uint16(home)))
}

// attemptOf notes that this shard has a part of an attempt, and returns its index.
func (v *verifier) attemptOf(part ledger.Charge) int32 {
	name, shard := attemptName{part.Home, part.Term, part.Sequence}, int32(v.shard.index)
	index, known := v.named[name]
	if !known {
		index = int32(len(v.attempts))
		v.named[name] = index
		v.attempts = append(v.attempts, attempt{days: part.Days, cost: part.Cost, analyst: part.Analyst, lastShard: -1})
	}
	a := &v.attempts[index]
	if a.lastShard == shard {
		v.fail(CodeDoubleCharge, "shard %d charges twice for a job of %s on %s", shard, v.names[a.analyst-1], a.days)
	}
	if a.days != part.Days || a.cost != part.Cost || a.analyst != part.Analyst {
		v.fail(CodeUnequalCharges, "shard %d has a job of %s at %s on %s, and shard %d has it as one of %s at %s on %s",
			a.lastShard, v.names[a.analyst-1], a.cost, a.days, shard, v.names[part.Analyst-1], part.Cost, part.Days)
	}
	a.lastShard = shard
	return index
}

func (v *verifier) closeJobs() {
	for i := range v.attempts {
		switch a := &v.attempts[i]; {
		case a.charged == 0:
			v.report.UndecidedJobs++
		case v.isWhole(a):
		case a.settled:
			v.fail(CodeMissingCharge, "a job of %s at %s on %s is charged by only %d of its %d shards",
				v.names[a.analyst-1], a.cost, a.days, a.charged, v.shardsOf(a.days))
		default:
			v.report.JobsDuringExport++
		}
	}
	v.named, v.spent = nil, v.committed.byDay()
	for _, d := range slices.Sorted(maps.Keys(v.spent)) {
		if limit := v.schema.Cap.Rho; v.spent[d] > limit {
			v.fail(CodeOverCap, "the jobs on %s cost %s in all, over its cap of %s", d, v.spent[d], limit)
		}
	}
}

// paymentAt returns the home's charge at a place in a shard's log, or nil.
func (v *verifier) paymentAt(shard int, position uint64) *payment {
	i, found := slices.BinarySearchFunc(v.paid[shard], position, func(p payment, position uint64) int { return cmp.Compare(p.position, position) })
	if !found {
		return nil
	}
	return &v.paid[shard][i]
}
