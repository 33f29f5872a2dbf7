package shape

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"ration/internal/privacy"
)

// A Census has the number of patients whose highest class so far is each one.
type Census [Top + 1]int

// A Counter bounds the number of a bucket's patients in each class or above. It is immutable, and as secret as the rows.
//
// It starts from a fresh count of everybody, which is step 0. A node is a noisy count of the patients who reached a
// class in some steps. Nodes end at steps 0, 1, 2, 4, 8 and so on, each starting after the one before. Between two of
// those, they are a binary tree. For example, step 11 adds up the nodes 0, 1, 2, 3–4, 5–8, 9–10 and 11.
// The exact parts of those nodes add up to the census, so only the nodes' seeds are kept.
type Counter struct {
	// losses is how often the bucket, or one that it was cut from, had lost its record of classes when it last started.
	losses uint32
	// cuts counts those since that start, and steps those since the start or the last cut.
	cuts  uint32
	steps uint64
	// census still has the patients who were erased since step 0, since taking one out would count them again.
	census Census
	// seeds are those of the nodes that the present step adds up, oldest first. Each is a hash of the one that was made
	// before it, so two different histories never share a node after they have parted.
	seeds []privacy.Seed
}

// Start returns the counter of a bucket that has none: a new one, one that an earlier release stored, or one that has lost
// every copy of its counter or of its patients' classes. losses counts such losses in the whole life of those patients'
// rows, this one included. The seed is secret, and no other bucket has the same name.
func Start(seed, bucket []byte, losses uint32, census Census) Counter {
	return Counter{losses: losses, census: census, seeds: []privacy.Seed{derive(seed, "start", binary.BigEndian.AppendUint32(slices.Clone(bucket), losses))}}
}

// A Rise is one patient's highest class before a step, and the class of their rows after it.
type Rise struct{ From, To Class }

// Step returns the counter after a change of the dataset's rows, which has a secret seed of its own.
// A patient whose rows need no higher class may be among the rises, and changes nothing.
func (c Counter) Step(seed []byte, rises []Rise) Counter {
	c.census.raise(rises)
	c.steps++
	c.seeds = append(slices.Clone(c.seeds[:len(nodeEnds(c.steps))-1]), c.nextSeed("step", seed))
	return c
}

// Repeat is Step for a change that the bucket took before it was cut, and that a part now takes again. The whole has counted its rises
// already, so they join the part's fresh count. Only the counter after the last such change may give a shape.
func (c Counter) Repeat(seed []byte, rises []Rise) Counter {
	c.census.raise(rises)
	c.seeds = append(slices.Clone(c.seeds[:len(c.seeds)-1]), c.nextSeed("repeat", seed))
	return c
}

func (c *Census) raise(rises []Rise) {
	for _, rise := range rises {
		c[rise.From]--
		c[max(rise.From, rise.To)]++
	}
	c[None] = 0
}

// Cut returns the counter of one part of the bucket, which has a name of its own. The census is of the highest classes
// that the part's patients have had. It may leave out those who were erased.
func (c Counter) Cut(part []byte, census Census) Counter {
	return Counter{losses: c.losses, cuts: c.cuts + 1, census: census, seeds: []privacy.Seed{c.nextSeed("cut", part)}}
}

func (c Counter) nextSeed(purpose string, data []byte) privacy.Seed {
	return derive(c.seeds[len(c.seeds)-1][:], purpose, data)
}

// derive makes a seed from a secret key. No purpose is the start of another.
func derive(key []byte, purpose string, data []byte) privacy.Seed {
	hash := hmac.New(sha256.New, key)
	hash.Write([]byte(purpose))
	hash.Write(data)
	return privacy.Seed(hash.Sum(nil))
}

// nodeEnds returns the last step of each node that a step adds up, oldest first.
func nodeEnds(step uint64) []uint64 {
	ends := []uint64{step}
	for step > 0 {
		if bits.OnesCount64(step) == 1 {
			step /= 2
		} else {
			step &= step - 1
		}
		ends = append(ends, step)
	}
	slices.Reverse(ends)
	return ends
}

// parts returns n if the node that ends at a step may take one nth of a class's budget.
//
// A patient reaches a class at one step. The nodes that have that step take 3/4 of the budget, and the fresh counts
// of all later cuts take less than 1/4. The whole is first divided among the starts, since each can count a patient anew.
func (c Counter) parts(end uint64) float64 {
	// The first start has 15/16, and the others (1/2 + 1/6 + 1/12 + …)/16.
	ofStart := 16.0 / 15
	if c.losses > 0 {
		ofStart = 16 * float64(c.losses) * (float64(c.losses) + 1)
	}
	switch {
	case end == 0 && c.cuts > 0: // 1/20 + 1/30 + 1/42 + … is 1/4
		return ofStart * (float64(c.cuts) + 3) * (float64(c.cuts) + 4)
	case end <= 2: // no other node has these steps
		return ofStart * 4 / 3
	case bits.OnesCount64(end) == 1: // the root of a tree has 1/4
		return ofStart * 4
	}
	levelsBelowRoot := bits.Len64(end) - 1 // which share 1/2
	return ofStart * 2 * float64(levelsBelowRoot)
}

// noise returns what a node's count of a class gets.
func noise(parts, budget float64) privacy.Noise {
	const moreThanRounding = 1 + 1e-12
	return privacy.Noise{Mechanism: privacy.Gaussian, Sensitivity: 1, Scale: math.Sqrt(parts/(2*budget)) * moreThanRounding}
}

// noisyCounts returns the noisy number of patients in each class or above, and the variance of its noise.
// It is the only way from the census to a shape, unless a bound fails.
func (c Counter) noisyCounts(l *Ladder) (counts Census, variances [Top + 1]float64) {
	counts = c.census.orAbove()
	for i, end := range nodeEnds(c.steps) {
		stream := privacy.NewStream(derive(c.seeds[i][:], "noise", nil))
		for class := None + 1; class <= Top; class++ {
			var draw [1]privacy.Int128
			n := noise(c.parts(end), l.budget(class))
			n.Add(draw[:], stream)
			counts[class] += int(int64(draw[0].Low))
			variances[class] += float64(n.Variance())
		}
	}
	return counts, variances
}

// NoisyPatients returns the noisy count of all who have a class, less three times its noise's deviation. It may be shown wherever a shape may.
func (c Counter) NoisyPatients(l *Ladder) int {
	counts, variances := c.noisyCounts(l)
	return counts[None+1] - int(3*math.Sqrt(variances[None+1]))
}

// orAbove returns the number of patients in each class or above.
func (c Census) orAbove() Census {
	for class := Top - 1; class > None; class-- {
		c[class] += c[class+1]
	}
	c[None] = 0
	return c
}

// margin returns a number that noise of a variance stays above the negative of, except with a chance that falls
// from step to step. Over all classes and the whole life of a patient's rows, those chances add up to under 2⁻⁴⁵.
func (c Counter) margin(variance float64) int {
	const firstHalvings = 50
	halvings := firstHalvings + 2*bits.Len64(c.steps+1) + 2*bits.Len64(uint64(c.cuts)+1) + int(c.losses)
	return int(math.Ceil(math.Sqrt(2 * math.Ln2 * float64(halvings) * variance)))
}
