package audit

import (
	"encoding/binary"
	"fmt"
	"math"

	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/slicing"
)

// A verifier keeps nothing in memory for each job. It writes these records to
// sorters, and reads those that belong together side by side. Numbers are
// big-endian, so records sort by their fields in the order of their append.

// shortHash is half of a SHA-256, which still takes 2^128 tries to match.
type shortHash [16]byte

func shorten(hash []byte) shortHash { return shortHash(hash) }

// terms are what every shard of a job, and its receipt, must agree on.
type terms struct {
	days   day.Range
	cost   privacy.Rho
	sliced slicing.Part // see folds.termsOf
	wide   budget.Wide
}

func (t terms) String() string {
	if s := t.sliced; s.Slice != "" {
		return fmt.Sprintf("%s on %s (%s on the values %v of column %d, after fold %d)", t.cost, t.days, s.Cost, s.Slice.Ranges(), s.Slice.Column(), s.Version)
	}
	if t.wide.Cost != 0 {
		return fmt.Sprintf("%s on %s (%s of it on %s)", t.cost, t.days, t.wide.Cost, t.wide.Days)
	}
	return fmt.Sprintf("%s on %s", t.cost, t.days)
}

func (t terms) append(record fields) fields {
	record = record.uint32(uint32(t.days.First)).uint32(uint32(t.days.Last)).uint64(uint64(t.cost)).bool(t.wide.Cost != 0)
	if t.wide.Cost != 0 {
		return record.uint32(uint32(t.wide.Days.First)).uint32(uint32(t.wide.Days.Last)).uint64(uint64(t.wide.Cost))
	}
	if record = record.bool(t.sliced.Slice != ""); t.sliced.Slice == "" {
		return record
	}
	return append(record.uint32(uint32(len(t.sliced.Slice))), t.sliced.Slice...).uint64(uint64(t.sliced.Cost)).uint64(t.sliced.Version)
}

func (f *fields) takeTerms() terms {
	days := day.Range{First: day.Day(int32(f.takeUint32())), Last: day.Day(int32(f.takeUint32()))}
	t := terms{days: days, cost: privacy.Rho(f.takeUint64())}
	if f.takeBool() {
		t.wide = budget.NewWide(int32(f.takeUint32()), int32(f.takeUint32()), int64(f.takeUint64()))
	} else if f.takeBool() {
		t.sliced = slicing.Part{Slice: slicing.Slice(f.take(int(f.takeUint32()))), Cost: privacy.Rho(f.takeUint64()), Version: f.takeUint64()}
	}
	return t
}

type attemptName struct {
	home           uint32
	term, sequence uint64
}

// A part is one shard's charge or hold for a job that spans shards.
type part struct {
	attempt attemptName
	shard   uint32
	analyst uint32
	project uint64
	terms
	charged bool
	settled bool   // so all the attempt's parts must be in the export
	payment []byte // the mention of the home's charge; empty in other parts
}

func (p part) append(record fields) fields {
	record = record.uint32(p.attempt.home).uint64(p.attempt.term).uint64(p.attempt.sequence).uint32(p.shard)
	return append(p.terms.append(record.uint32(p.analyst).uint64(p.project)).bool(p.charged).bool(p.settled), p.payment...)
}

func readPart(f fields) part {
	p := part{
		attempt: attemptName{f.takeUint32(), f.takeUint64(), f.takeUint64()}, shard: f.takeUint32(),
		analyst: f.takeUint32(), project: f.takeUint64(), terms: f.takeTerms(), charged: f.takeBool(), settled: f.takeBool(),
	}
	p.payment = f
	return p
}

// jobAtHome names a job for certain: an ID names one job at each home.
type jobAtHome struct {
	analyst uint32
	id      string
	home    uint32
}

// A record's line says where it comes from. The lines of all the files of answers are
// numbered through, so the ledger's records sort first and the earlier export's last.
const (
	fromLedger  = 0
	fromEarlier = math.MaxUint64
)

// A mention is what a job's home logged, or what a receipt says of that.
type mention struct {
	job  jobAtHome
	line uint64 // of the answers, or fromLedger
	terms
	seal        shortHash
	position    uint64 // in the home's log
	chain       shortHash
	whole       bool      // a charge's other shards each have a charge or a hold
	reuse       bool      // a receipt has no charge of its own
	signature   shortHash // of a receipt
	request     shortHash // of a receipt
	answer      shortHash // as in a sealUse, for a charge
	forgettable bool      // see mayBeForgotten
	project     string    // see projects.nameOf
}

func (m mention) append(record fields) fields {
	record = append(record.uint32(m.job.analyst).uint32(uint32(len(m.job.id))), m.job.id...)
	record = m.terms.append(record.uint32(m.job.home).uint64(m.line))
	record = record.hash(m.seal).uint64(m.position).hash(m.chain).bool(m.whole).bool(m.reuse).hash(m.signature).hash(m.request).hash(m.answer).bool(m.forgettable)
	return append(record, m.project...)
}

func readMention(f fields) mention {
	m := mention{
		job: jobAtHome{f.takeUint32(), string(f.take(int(f.takeUint32()))), f.takeUint32()}, line: f.takeUint64(),
		terms: f.takeTerms(), seal: f.takeHash(), position: f.takeUint64(), chain: f.takeHash(),
		whole: f.takeBool(), reuse: f.takeBool(), signature: f.takeHash(), request: f.takeHash(), answer: f.takeHash(), forgettable: f.takeBool(),
	}
	m.project = string(f)
	return m
}

// A sealUse is a charge for a seal, in this export or the earlier one, or a receipt with it.
type sealUse struct {
	seal shortHash
	line uint64
	terms
	whole       bool // as in a mention
	reuse       bool
	answer      shortHash // its ledger.AnswerMark; zero for a charge that has none
	forgettable bool      // as in a mention
}

func (u sealUse) append(record fields) fields {
	return u.terms.append(record.hash(u.seal).uint64(u.line)).bool(u.whole).bool(u.reuse).hash(u.answer).bool(u.forgettable)
}

func readSealUse(f fields) sealUse {
	return sealUse{f.takeHash(), f.takeUint64(), f.takeTerms(), f.takeBool(), f.takeBool(), f.takeHash(), f.takeBool()}
}

// fields is a record that is being written, or the rest of one that is being read.
type fields []byte

func (f fields) uint32(n uint32) fields  { return binary.BigEndian.AppendUint32(f, n) }
func (f fields) uint64(n uint64) fields  { return binary.BigEndian.AppendUint64(f, n) }
func (f fields) hash(h shortHash) fields { return append(f, h[:]...) }

func (f fields) bool(b bool) fields {
	if b {
		return append(f, 1)
	}
	return append(f, 0)
}

func (f *fields) take(length int) []byte {
	taken := (*f)[:length]
	*f = (*f)[length:]
	return taken
}

func (f *fields) takeUint32() uint32  { return binary.BigEndian.Uint32(f.take(4)) }
func (f *fields) takeUint64() uint64  { return binary.BigEndian.Uint64(f.take(8)) }
func (f *fields) takeHash() shortHash { return shortHash(f.take(len(shortHash{}))) }
func (f *fields) takeBool() bool      { return f.take(1)[0] != 0 }
