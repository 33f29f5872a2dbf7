package clustersim

import (
	"crypto/sha256"
	"fmt"
	"time"

	"ration/internal/ledger"
	pb "ration/internal/ledger/ledgerpb"
	"ration/internal/server/shardrpc/shardcore"
)

// This file stands in for compute.go and answer.go of package pipeline, and for the answer
// store. An answer is the hash of a seed and of the version of the data that it was added to.

const (
	catalogPatience = 5 * time.Second
	answerWait      = 8 * time.Second
)

// A computation is a node's one piece of work on a charge.
type computation struct {
	ended   bool
	answer  []byte // nil if it failed
	waiting []*task
}

// releaseAnswer gives an analyst the answer of a charge, from wherever it is now.
func (t *task) releaseAnswer(paid *pb.Record) error {
	answer := paid.Release.AnswerSha256
	if paid.Release.Seed != nil {
		c := t.compute(paid)
		c.waiting = append(c.waiting, t)
		t.waitAtMost(answerWait, func() bool { return c.ended })
		answer = c.answer
	}
	if answer == nil {
		return errFinishing
	}
	t.model.released(paid, answer)
	return nil
}

func (p *process) finishOverdue(record *pb.Record) {
	p.model.shown(p.jobOf(record.Job), record)
	if p.computations[string(record.Release.Nonce)] == nil {
		p.count("recovery: charged job passed on")
		p.compute(record)
		return
	}
	p.count("recovery: node still working")
	j := p.jobOf(record.Job)
	p.client.Notify(j.home, &pb.Request{Kind: &pb.Request_Working{Working: j.id.key()}})
}

// compute starts to make and store a charge's answer, unless this node is doing so already.
func (p *process) compute(record *pb.Record) *computation {
	nonce := string(record.Release.Nonce)
	if running := p.computations[nonce]; running != nil {
		return running
	}
	c := &computation{}
	p.computations[nonce] = c
	p.springOnCharge(p.node)
	p.spawn(func(t *task) {
		c.answer = t.draw(record)
		c.ended = true
		for _, waiting := range c.waiting {
			waiting.wakeAfter(0)
		}
		if c.answer != nil {
			t.storeAnswer(record, c.answer)
		}
		delete(p.computations, nonce)
	})
	return c
}

// draw returns nil if the node's catalog stays behind the charge, or its data is gone.
func (t *task) draw(record *pb.Record) []byte {
	for deadline := t.now + catalogPatience; t.view.Version < record.Release.DataVersion; t.sleep(checkInterval) {
		if t.now > deadline {
			return nil
		}
	}
	dataset, err := shardcore.PinnedData(t.view, record)
	if err != nil {
		failf("node %d cannot find the data of %v: %v", t.id, record, err)
	}
	claim := record.Job.Claim
	version, _ := dataset.Version(ledger.Days(claim.First, claim.Last))
	slowest := pick(t.world, 10*time.Millisecond, 300*time.Millisecond)
	if t.chance(0.03) {
		slowest = 4 * time.Second
	}
	t.sleep(t.between(0, slowest))
	if t.model.dropped(claim, version) {
		return nil
	}
	t.model.drew(record, version)
	answer := sha256.Sum256(fmt.Append(nil, record.Release.Seed, version))
	return answer[:]
}

func (t *task) storeAnswer(record *pb.Record, answer []byte) {
	t.sleep(t.diskDelay())
	t.model.answerStore[string(answer)] = true
	j := t.jobOf(record.Job)
	t.client.Notify(j.home, &pb.Request{Kind: &pb.Request_Stored{Stored: &pb.Stored{
		Job: j.id.key(), Nonce: record.Release.Nonce, AnswerSha256: answer, AnswerBytes: uint32(len(answer)),
	}}})
}
