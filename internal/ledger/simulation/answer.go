package simulation

import (
	"context"
	"crypto/sha256"
	"fmt"
	"time"

	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger/client"
	"ration/internal/ledger/internal/pb"
)

// This file stands in for the scans, the noise and the answer store.
// An answer is the hash of a seed and of the loads that it was added to.

const (
	catalogPatience = 5 * time.Second
	answerWait      = 8 * time.Second
)

// releaseAnswer gives an analyst the answer of a job, from wherever it is now.
func (r *request) releaseAnswer(stored *client.Job) error {
	draw := stored.Draw
	if draw.Elsewhere() {
		return client.ErrFinishing
	}
	if draw.Seed == nil {
		r.model.released(draw, draw.Stored.SHA256[:])
		return nil
	}
	computation, _ := r.client.Finisher.Finish(draw, r.workOn(draw))
	answer, err := computation.Wait(context.Background(), answerWait)
	if computation.Stored != nil {
		answer.SHA256 = computation.Stored.SHA256
	}
	if err == nil {
		r.model.released(draw, answer.SHA256[:])
	}
	return err
}

// worker is a client.Worker.
type worker struct{ *process }

func (w worker) WorkOn(draw *client.Draw) client.Work {
	w.model.shownDraw(draw)
	w.count("recovery: charged job passed on")
	return w.workOn(draw)
}

// isUnreadable picks a quarter of all answers, which no node can read for a job that would reuse them.
func isUnreadable(hash []byte) bool { return hash[0]%4 == 0 }

func (w worker) CanRead(answer client.StoredAnswer) (bool, error) {
	w.count("job: stored answer checked for reuse")
	return !isUnreadable(answer.SHA256[:]), nil
}

func (worker) Advanced() bool { return true }

func (worker) CanScan(*catalog.Dataset, day.Range) bool { return true }

func (worker) Hurry() {}

func (worker) Alarm(_ uint32, id string) {
	failf("job %s has two answers, and its home has noticed", id)
}

func (p *process) workOn(draw *client.Draw) client.Work {
	p.model.noteSeed(draw, p.site)
	return func(publish func(client.Answer), end func(client.StoredAnswer, error)) {
		t := p.running
		p.springOnCharge(p.node)
		answer := t.compute(draw)
		if answer == nil {
			end(client.StoredAnswer{}, client.ErrFinishing)
			return
		}
		hash := sha256.Sum256(answer)
		publish(client.Answer{JSON: answer, SHA256: hash})
		t.sleep(t.diskDelay())
		t.model.answerStore[string(hash[:])] = true
		end(client.StoredAnswer{Millis: draw.ChargedMillis, SHA256: hash, Bytes: len(answer), InVault: true}, nil)
	}
}

// compute returns nil if the node's catalog stays behind the charge, or its data is gone.
func (t *task) compute(draw *client.Draw) []byte {
	for deadline := t.now + catalogPatience; t.view.Version < draw.Data.Version; t.sleep(checkInterval) {
		if t.now > deadline {
			return nil
		}
	}
	claim := pb.NewClaim(datasetID, draw.Request.Claim)
	dataset, err := client.PinnedData(t.view, datasetID, claim.Days(), draw.Data)
	if err != nil && t.twins == 0 {
		failf("node %d cannot find the data of %v: %v", t.id, draw, err)
	}
	if err != nil {
		return nil
	}
	spans, version, _ := dataset.Resolve(claim.Days())
	rows := fmt.Sprint(version)
	for _, span := range spans {
		rows += fmt.Sprint(" ", span.Load.ID)
	}
	slowest := pick(t.random, 10*time.Millisecond, 300*time.Millisecond)
	if t.chance(0.03) {
		slowest = 4 * time.Second
	}
	t.sleep(t.between(0, slowest))
	if t.model.dropped(claim, version) {
		return nil
	}
	t.model.drew(draw, version, rows)
	return fmt.Append(nil, *draw.Seed, rows)
}
