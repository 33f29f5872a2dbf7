package query

import (
	"crypto/sha256"
	"encoding/binary"

	"ration/internal/privacy"
	"ration/internal/query/expr"
)

// Alike is a plan's question with its cost given another way, so with another mechanism or
// another division among the statistics. The noises of one fingerprint all rise together.
type Alike struct {
	Fingerprint [32]byte
	// Wants are the fingerprint's widest noises that are as accurate as the plan's own.
	Wants []privacy.Noise
	// Gives, unless nil, are its narrowest that the plan's own are as accurate as.
	Gives []privacy.Noise
}

// The divisions of a cost, as a fingerprint has them.
const (
	equalCosts  = ""
	equalErrors = "="
	forGroups   = "g"
)

// cheaperTime goes before the division if time costs less than it did under release 0.3.0.
const cheaperTime = "t"

func (p *planner) fingerprint(mechanism privacy.Mechanism, division string) [32]byte {
	question := append(make([]byte, 0, 80), p.digest[:]...)
	question = binary.BigEndian.AppendUint32(question, uint32(p.Days.First))
	question = binary.BigEndian.AppendUint32(question, uint32(p.Days.Last))
	question = append(append(question, mechanism...), division...)
	if oldest := p.rules.Oldest(); oldest > expr.Sampler010 { // so that no answer of a sampler before that is reused
		question = append(question, byte(oldest))
	}
	return sha256.Sum256(question)
}

// nameQuestion sets the Fingerprint and the Alikes of a plan that has been priced.
//
// Where time cost more under release 0.3.0, the same rho or epsilon bought more noise, and a request that
// is repeated must still get that answer free. But it must not get an equally noisy one that a smaller
// offer has bought since. So answers at the lower price have fingerprints of their own.
func (p *planner) nameQuestion(ask privacy.Ask, measures []privacy.Sensitivity, forTime privacy.TimePrice) {
	earlierPrice := p.timePrice030()
	if forTime == earlierPrice {
		p.Fingerprint, p.Alikes = p.names("", ask, measures, p.Noises)
		return
	}
	p.Fingerprint, p.Alikes = p.names(cheaperTime, ask, measures, p.Noises)
	_, noises, err := privacy.Calibrate(p.table.Cap, ask, measures, earlierPrice)
	if err != nil { // that release refused this offer, but may have answered a larger one
		noises = p.Noises
	}
	fingerprint, alikes := p.names("", ask, measures, noises)
	p.Alikes = append(p.Alikes, Alike{Fingerprint: fingerprint, Wants: noises})
	for _, alike := range alikes {
		p.Alikes = append(p.Alikes, Alike{Fingerprint: alike.Fingerprint, Wants: alike.Wants})
	}
}

// names returns the fingerprint and the alikes of the question with these noises. Each fingerprint covers the mark.
func (p *planner) names(mark string, ask privacy.Ask, measures []privacy.Sensitivity, noises []privacy.Noise) (_ [32]byte, alikes []Alike) {
	own, division := noises[0].Mechanism, equalCosts
	switch {
	case ask.MinGroupSize > 0:
		division = string(binary.BigEndian.AppendUint64([]byte(forGroups), uint64(ask.MinGroupSize)))
	case ask.Error != "" && len(measures) > 1:
		division = equalErrors
	}

	for _, mechanism := range []privacy.Mechanism{privacy.Gaussian, privacy.Laplace} {
		limits := make([]float64, len(measures))
		for i, noise := range noises {
			limits[i] = p.asAccurate(mechanism, noise, ask)
		}
		if mechanism != own || division != equalCosts {
			alike := Alike{Fingerprint: p.fingerprint(mechanism, mark+equalCosts), Wants: privacy.SharedWithin(mechanism, measures, limits)}
			if mechanism == own && ask.MinGroupSize > 0 { // no other job can guess the size
				alike.Gives = privacy.SharedBeyond(mechanism, measures, limits)
			}
			alikes = append(alikes, alike)
		}
		if len(measures) > 1 && (mechanism != own || division != equalErrors) {
			if wants := privacy.EqualWithin(mechanism, measures, limits); wants != nil {
				alikes = append(alikes, Alike{Fingerprint: p.fingerprint(mechanism, mark+equalErrors), Wants: wants})
			}
		}
	}
	return p.fingerprint(own, mark+division), alikes
}

// asAccurate returns the largest scale of a mechanism that would widen no interval if it took a
// noise's place. Unless an error was asked of plain totals, the variance may not grow either.
func (p *planner) asAccurate(mechanism privacy.Mechanism, noise privacy.Noise, ask privacy.Ask) float64 {
	if mechanism == noise.Mechanism {
		return noise.Scale
	}
	low, high := 0.0, mechanism.Widest(noise.HalfWidth95())
	if ask.Error != "" && ask.MinGroupSize == 0 && !p.hasPickedIntervals() {
		return high
	}
	// Laplace margins grow faster than Gaussian ones with the intervals that hold together.
	var alone, joint aggregate
	for _, a := range p.aggregates {
		joint.joint, joint.picked = max(joint.joint, a.joint), a.picked
	}
	variance, margin, jointMargin := noise.Variance(), alone.margin(noise), joint.margin(noise)
	const halvings = 16
	for try, i := high, 0; i < halvings && low < high; try, i = (low+high)/2, i+1 {
		other := privacy.Noise{Mechanism: mechanism, Scale: try}
		if other.Variance() <= variance && alone.margin(other) <= margin && joint.margin(other) <= jointMargin {
			low = try
		} else {
			high = try
		}
	}
	return low
}
