package query

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"strings"

	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/query/answer"
	"ration/internal/query/expr"
	"ration/internal/schema"
)

// A Search describes stored answers that a job would take free: those that are filed under one of
// the fingerprints, and whose noise is within the limits in every statistic.
type Search struct {
	Fingerprints [][]byte
	Limits       privacy.Scales
}

var mechanisms = []privacy.Mechanism{privacy.Gaussian, privacy.Laplace}

// Up to release 0.3.0, a fingerprint also had the mechanism, and how the cost was divided among the statistics.
const (
	equalCosts  = ""
	equalErrors = "="
	forGroups   = "g"
)

// fingerprint names the plan's question. Both arguments are empty, except in the fingerprints of release 0.3.0.
func (p *Plan) fingerprint(mechanism privacy.Mechanism, division string) [32]byte {
	question := append(make([]byte, 0, 80), p.normalForm[:]...)
	question = binary.BigEndian.AppendUint32(question, uint32(p.Days.First))
	question = binary.BigEndian.AppendUint32(question, uint32(p.Days.Last))
	question = append(append(question, mechanism...), division...)
	if oldest := p.rules.Oldest(); oldest > expr.Sampler010 { // so that no answer of a sampler before that is reused
		question = append(question, byte(oldest))
	}
	return sha256.Sum256(question)
}

// nameQuestion sets the Searches and the Fingerprint of a plan that has been priced.
func (p *pricer) nameQuestion(ask privacy.Ask, measures []privacy.Sensitivity) {
	question := p.fingerprint("", "")
	present := Search{Fingerprints: [][]byte{question[:]}, Limits: p.limitsOf(p.Noises, ask)}

	earlier := Search{Limits: present.Limits}
	// Where time cost more under release 0.3.0, the same rho or epsilon bought more noise. A request
	// that is repeated must still get that answer free.
	if ask.Error == "" && (p.Program == nil || !p.Scan.InLanes()) {
		if _, noises, err := privacy.Calibrate(p.table.Cap, ask, measures, p.dearestTimePrice030()); err == nil {
			for i := range noises {
				noises[i].Scale = max(noises[i].Scale, p.Noises[i].Scale)
			}
			earlier.Limits = p.limitsOf(noises, ask)
		}
	}
	own, divisions := equalCosts, []string{equalCosts}
	if len(measures) > 1 {
		divisions = append(divisions, equalErrors)
	}
	if ask.MinGroupSize > 0 {
		divisions = append(divisions, string(binary.BigEndian.AppendUint64([]byte(forGroups), uint64(ask.MinGroupSize))))
	}
	if ask.Error != "" {
		own = divisions[len(divisions)-1]
	}
	for _, division := range divisions {
		for _, mechanism := range mechanisms {
			fingerprint := p.fingerprint(mechanism, division)
			earlier.Fingerprints = append(earlier.Fingerprints, fingerprint[:])
		}
	}
	p.Searches, p.Fingerprint = []Search{present, earlier}, p.fingerprint(p.Noises[0].Mechanism, own)
}

// formerSearches finds the answers that release 0.6.0 filed for a statement, if a comment made it choose the other planner.
func (s *Statement) formerSearches(dataset *schema.Dataset, asked day.Range, ask privacy.Ask) ([]Search, error) {
	if s.readsComments || !strings.Contains(s.tree.SQL, "--") && !strings.Contains(s.tree.SQL, "/*") {
		return nil, nil
	}
	former := *s
	former.readsComments, former.bound = true, nil
	if former.onlyTable(dataset) == s.onlyTable(dataset) {
		return nil, nil
	}
	plan, err := Prepare(&former, dataset, asked, ask)
	if _, isRefused := errors.AsType[*Error](err); isRefused {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return plan.Searches, nil
}

// limitsOf returns, under each mechanism, the widest scales that are as accurate as some noises.
func (p *pricer) limitsOf(noises []privacy.Noise, ask privacy.Ask) (limits privacy.Scales) {
	for _, mechanism := range mechanisms {
		for _, noise := range noises {
			limits.Add(mechanism, p.asAccurate(mechanism, noise, ask))
		}
	}
	return limits
}

// asAccurate returns the largest scale of a mechanism that would widen no interval if it took a
// noise's place. Unless an error was asked of plain totals, the variance may not grow either.
func (p *pricer) asAccurate(mechanism privacy.Mechanism, noise privacy.Noise, ask privacy.Ask) float64 {
	if mechanism == noise.Mechanism {
		return noise.Scale
	}
	low, high := 0.0, mechanism.Widest(noise.HalfWidth95())
	if ask.Error != "" && ask.MinGroupSize == 0 && !p.PicksRows() {
		return high
	}
	// Laplace margins grow faster than Gaussian ones with the intervals that hold together.
	var alone, joint answer.Aggregate
	for _, a := range p.result.Aggregates {
		joint.Joint, joint.Picked = max(joint.Joint, a.Joint), a.Picked
	}
	variance, margin, jointMargin := noise.Variance(), alone.Margin(noise), joint.Margin(noise)
	const halvings = 16
	for try, i := high, 0; i < halvings && low < high; try, i = (low+high)/2, i+1 {
		other := privacy.Noise{Mechanism: mechanism, Scale: try}
		if other.Variance() <= variance && alone.Margin(other) <= margin && joint.Margin(other) <= jointMargin {
			low = try
		} else {
			high = try
		}
	}
	return low
}
