package simulation

import (
	"bytes"
	"slices"

	"ration/internal/day"
	"ration/internal/ledger/client"
	"ration/internal/ledger/internal/pb"
)

// This file has the model's checks on versions of the data, and on the answers made from them.

// A seedUse is the use of one charge's seed.
type seedUse struct {
	version uint64 // of the data that it was added to, or 0 if none yet
	rows    string // names the loads of that data
}

func (m *model) noteLoad(version uint64, first, last int32, appends bool) {
	for d := first; d <= last; d++ {
		b := &m.blocks[d]
		if b.loads == nil {
			b.oldestKept = version
		}
		b.loads = append(b.loads, version)
		if !appends {
			b.folds = append(b.folds, version)
		}
	}
}

func (m *model) bindLoad(version uint64, first, last int32) {
	for d := first; d <= last; d++ {
		m.blocks[d].boundLoad = max(m.blocks[d].boundLoad, version)
	}
}

// loadAsOf returns the version of the day's newest load up to a catalog version, or 0.
func (b *block) loadAsOf(version uint64) uint64 { return newestUpTo(b.loads, version) }

func newestUpTo(loads []uint64, version uint64) uint64 {
	for _, load := range slices.Backward(loads) {
		if load <= version {
			return load
		}
	}
	return 0
}

// superseded returns, with one range for each run, the days whose blocks were replaced
// by a catalog version and are still kept.
func (m *model) superseded(version uint64) (ranges []day.Range) {
	for i := range m.blocks {
		if m.blocks[i].loadAsOf(version) <= m.blocks[i].oldestKept {
			continue
		}
		d := day.Day(i)
		if len(ranges) == 0 || ranges[len(ranges)-1].Last.Run() != d.Run() {
			ranges = append(ranges, day.Range{First: d})
		}
		ranges[len(ranges)-1].Last = d
	}
	return ranges
}

// drop deletes every copy of the days' blocks that were replaced by a version.
func (m *model) drop(days day.Range, version uint64) {
	for d := days.First; d <= days.Last; d++ {
		b := &m.blocks[d]
		if kept := b.loadAsOf(version); kept > b.oldestKept {
			b.oldestKept = kept
			m.count("data: replaced block dropped")
		}
	}
	if m.losesSite && m.disaster != nil {
		return // loads go on while the model follows no log, so it asks for every answer again at the end
	}
	for _, j := range m.jobs {
		if draw := j.final.GetDraw(); draw != nil && !j.stored && !j.abandoned && !j.forgotten && m.dropped(j.claim, draw.DataVersion) {
			failf("version %d of the data is dropped while %v needs it", draw.DataVersion, j)
		}
	}
}

// dropped reports whether any block of a version of a claim's days is gone.
func (m *model) dropped(claim *pb.Claim, version uint64) bool {
	return slices.ContainsFunc(m.blocksOf(claim), func(b block) bool { return b.oldestKept > version })
}

// drew sees a node add a charge's noise to a version of the data.
func (m *model) drew(draw *client.Draw, version uint64, rows string) {
	j, use := m.jobOf(draw.Request.Text), m.seeds[string(draw.Seed[:])]
	switch {
	case use == nil && m.fork != nil:
		use = &seedUse{}
		m.seeds[string(draw.Seed[:])] = use
	case use == nil:
		failf("noise is drawn for %v from a seed that was never charged", j)
	case use.version != 0 && use.rows != rows:
		failf("the seed of %v meets the loads %s and %s", j, use.rows, rows)
	case use.version != 0:
		m.count("recovery: answer computed again")
	}
	use.version, use.rows = version, rows
}

// released sees an analyst get a charge's answer.
func (m *model) released(paid *client.Draw, answer []byte) {
	m.count("reply: an answer")
	if m.fork != nil {
		m.fork.noteDraw(paid)
		return
	}
	m.sameAnswer(m.jobOf(paid.Request.Text), answer)
}

// sameAnswer requires all of a charge's answers to be the same, and from the data that it pins.
func (m *model) sameAnswer(j *job, answer []byte) {
	if j.answer != nil && !bytes.Equal(j.answer, answer) {
		failf("%v has two answers", j)
	}
	j.answer = answer
	draw := j.final.Draw
	if version := m.seeds[string(draw.Seed)].version; version != draw.DataVersion {
		failf("%v pins version %d of the data, and its seed meets version %d", j, draw.DataVersion, version)
	}
}

// mayRest reports whether a charged job may be left until somebody reads it: its token
// is revoked, and none of its blocks has been replaced.
func (m *model) mayRest(j *job) bool {
	replaced := func(b block) bool { return b.loads[len(b.loads)-1] > j.final.Draw.DataVersion }
	return m.submissionOf(j.logged).token.revokedAt != 0 && !slices.ContainsFunc(m.blocksOf(j.claim), replaced)
}

// noteStoredInDisaster sees a resting job finished while the model follows no log. Its rows may then be dropped.
func (m *model) noteStoredInDisaster(stored *pb.Stored) {
	if stored == nil || !m.answerStore[string(stored.AnswerSha256)] {
		return
	}
	for _, j := range m.ids[numberIn([]byte(stored.Job.Id))].jobs {
		j.stored = j.stored || bytes.HasPrefix(j.final.GetDraw().GetNonce(), stored.Nonce)
	}
}
