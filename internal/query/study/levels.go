package study

import (
	"math"
	"slices"
)

// A text's first level has no term. Its patients are told apart only by all the other levels' terms together, along an axis whose curvature
// is about that of one term over the number of levels. So noise hides that axis long before it hides any term.
// But a patient has one level, so a text's entries all follow from its levels' own curvatures, which are read far better.

// A levelled is a text of three or more levels, in a reading.
type levelled struct {
	// from is the place of its first term among the entries, and slopes are those of its terms.
	from   int
	slopes []float64
	// curvatures has each level's, from the first, and noises their variances.
	curvatures, noises []float64
}

// textsOf returns a design's, with nothing read yet.
func (d design) textsOf(s scaling) (texts []levelled) {
	for _, t := range d.texts {
		l := levelled{from: t.first - 1}
		for _, slope := range s.slopes[t.first:][:t.count] {
			l.slopes = append(l.slopes, float64(slope)/radius)
		}
		texts = append(texts, l)
	}
	return texts
}

// readLevels finds the levels' curvatures that best explain a pass's total, moments and entries, by least squares.
func (m *model) readLevels(l *levelled, s scaling, pass Noisy, scoreWeight, unit float64) {
	size := len(l.slopes)
	// A patient of each level adds a pattern to the pass's vector.
	patterns, released := make([][]float64, 1+size), []float64{pass.Vector[1]}
	for k := l.from; k < l.from+size; k++ {
		released = append(append(released, pass.Vector[m.firstMoment()+k]), pass.Vector[m.firstEntry()+k*(k+1)/2:][l.from:k+1]...)
	}
	for level := range patterns {
		z, pattern := make([]float64, size), []float64{scoreWeight * totalWeight}
		for k := range z {
			if z[k] = -float64(s.shifts[1+l.from+k]); level == 1+k {
				z[k] += float64(s.slopes[1+l.from+k])
			}
			pattern = append(pattern, scoreWeight*momentWeight*z[k])
			for _, other := range z[:k] {
				pattern = append(pattern, offDiagonal*other*z[k])
			}
			pattern = append(pattern, onDiagonal*z[k]*z[k])
		}
		patterns[level] = pattern
	}
	products, seen := make([][]float64, len(patterns)), make([]float64, len(patterns))
	for level, pattern := range patterns {
		seen[level] = dot(pattern, released) / unit
		for _, other := range patterns {
			products[level] = append(products[level], dot(pattern, other))
		}
	}
	l.curvatures, l.noises = make([]float64, len(patterns)), make([]float64, len(patterns))
	for _, a := range axesOf(products) {
		along := dot(a.direction, seen) / a.value
		for level, part := range a.direction {
			l.curvatures[level] += float64(part * along)
			l.noises[level] += square(part*pass.Deviation/unit) / a.value
		}
	}
}

// total returns the levels' curvature, which is never so small that a share of it could be over 1.
func (l levelled) total() (total float64) {
	for _, curvature := range l.curvatures {
		total += curvature
	}
	return max(total, slices.Max(l.curvatures), -slices.Min(l.curvatures), math.SmallestNonzeroFloat32)
}

// setEntries writes those between its own terms.
func (l levelled) setEntries(entries [][]float64) {
	total := l.total()
	for j, slope := range l.slopes {
		row := entries[l.from+j][l.from:]
		for k, other := range l.slopes {
			row[k] = -float64(slope*l.curvatures[1+j]) * float64(other*l.curvatures[1+k]) / total
		}
		row[j] += float64(square(slope) * l.curvatures[1+j])
	}
}

// apart returns how far a step, without its constant, moves each level's predictor from their mean.
func (l levelled) apart(step []float64) []float64 {
	moves := make([]float64, len(l.curvatures))
	for j, slope := range l.slopes {
		moves[1+j] = slope * step[l.from+j]
	}
	mean := dot(moves, l.curvatures) / l.total()
	for level := range moves {
		moves[level] -= mean
	}
	return moves
}

// noiseBetween returns the variance that noise gives the entries' product with two vectors, over that which it would have if no text were read by its levels.
func (c *curvature) noiseBetween(a, b []float64) float64 {
	plain := float64(dot(a, a)*dot(b, b)) + square(dot(a, b))
	if c.texts == nil || !(c.noise*plain > 0) {
		return 1
	}
	outside, inside := plain, 0.0
	for _, l := range c.texts {
		ownA, ownB := a[l.from:][:len(l.slopes)], b[l.from:][:len(l.slopes)]
		outside -= float64(dot(ownA, ownA)*dot(ownB, ownB)) + square(dot(ownA, ownB))
		byA, byB := l.apart(a), l.apart(b)
		for level, noise := range l.noises {
			inside += float64(noise * square(byA[level]*byB[level]))
		}
	}
	return (max(outside, 0) + inside/c.noise) / plain
}

// isFirstLost reports whether noise hides a text's first level, against which all its terms are measured.
func (c *curvature) isFirstLost(l levelled) bool {
	const clear, leastPart = 4, 0.75
	// The first level's own curvature bounds how well it can be told from the others' mean. If the inverse says better, that comes from its floor.
	contrast, others := make([]float64, 1+len(c.entries)), l.total()-l.curvatures[0]
	for j, slope := range l.slopes {
		contrast[1+l.from+j] = slope * l.curvatures[1+j] / others
	}
	isToldApart := l.curvatures[0] > others || l.curvatures[0]*dot(contrast, c.inverse(contrast, c.edge)) > leastPart // the others may have nobody
	return !(l.curvatures[0] > clear*math.Sqrt(l.noises[0]) && isToldApart)
}
